//! A forward on a promise does not hold up the call that would resolve that promise.
//!
//! Alice holds a revocable reference to a facet. She writes through it, and then has it choose its target.

use grano::testing::{Network, give};
use grano::{Fallible, Forward, Promise, Ref, Resolver, Trace};
use tokio::time::timeout;

use crate::forwards::Doc;
use crate::stage::{check, is_control, secs};

#[derive(Trace)]
struct Draft(Ref<Doc>, #[trace(skip)] Option<Resolver<Doc>>);

#[grano::object]
impl Draft {
    pub fn append(&self, line: u64) -> Forward<()> {
        self.0.forward().append(line, 0)
    }

    pub fn choose(&mut self) {
        self.1.take().expect("it chooses once").resolve(Ok(Ref::new(Doc)));
    }
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (alice, carol) = (network.peer().await, network.peer().await);
    let (target, resolver) = Promise::<Doc>::pending();
    let plain = carol.host(Draft(target.into_ref(), Some(resolver)));
    let (gated, _revoker) = plain.revocable()?;
    let draft = give(&carol, if is_control() { &plain } else { &gated }, &alice).await?;
    let (first, second) = (draft.append(1), draft.choose());
    let answers = timeout(secs(600), async { tokio::try_join!(first, second) }).await;
    check!(answers.is_ok(), "her two calls have waited for each other for 10 minutes");
    Ok(())
}
