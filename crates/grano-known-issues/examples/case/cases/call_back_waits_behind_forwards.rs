//! Flow control does not make a target wait for itself.
//!
//! Alice sends many lines through Carol's facet to a document of her own, which calls that facet meanwhile.

use grano::testing::{Network, give};
use grano::{Fallible, Ref, Result};
use tokio::time::timeout;

use crate::stage::{check, is_control, pause, secs};

#[derive(grano::Trace)]
struct Desk(Ref<Diary>);

#[grano::object]
impl Desk {
    pub fn append(&self, line: u64) -> grano::Forward<()> {
        self.0.forward().append(line)
    }

    pub fn ping(&self) {}
}

struct Diary;

#[grano::object]
impl Diary {
    pub fn append(&mut self, _line: u64) {}

    pub async fn ask(&mut self, desk: Ref<Desk>) -> Result<()> {
        pause(1_000).await;
        desk.ping().await
    }
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (alice, carol) = (network.peer().await, network.peer().await);
    let diary = alice.host(Diary);
    let desk = give(&carol, &carol.host(Desk(give(&alice, &diary, &carol).await?)), &alice).await?;
    let asking = diary.ask(&desk);
    (0..if is_control() { 1_000u64 } else { 9_000 }).try_for_each(|line| desk.oneway().append(line))?;
    check!(timeout(secs(600), asking).await.is_ok(), "the target and the facet have waited for each other");
    Ok(())
}
