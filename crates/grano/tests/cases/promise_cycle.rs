//! Promises that can never reach an object break.

use crate::support::{case, offer, secs, site};
use grano::{Promise, Ref, Resolver};
use tokio::time::timeout;

struct Bell;

#[grano::object]
impl Bell {
    pub fn ring(&self) {}
}

/// Makes one promise, and resolves it when told to.
#[derive(Default, grano::Trace)]
struct Pledge(#[trace(skip)] Option<Resolver<Bell>>);

#[grano::object]
impl Pledge {
    pub fn make(&mut self) -> Promise<Bell> {
        let (promise, resolver) = Promise::pending();
        self.0 = Some(resolver);
        promise
    }

    pub fn resolve(&mut self, to: Ref<Bell>) {
        self.0.take().unwrap().resolve(Ok(to));
    }
}

// Alice resolves her promise to Bob's, and Bob, on another node, resolves his to hers.
// A call on the promise fails within 30 s.
#[test]
fn two_promises_resolved_to_each_other() {
    case(async {
        let ((_a, alice), (_b, bob)) = (site().await?, site().await?);
        let pledge = offer(&bob, Pledge::default(), &alice).await?;

        let (hers, resolver) = Promise::<Bell>::pending();
        let his = pledge.make();
        pledge.resolve(&hers).await?;
        resolver.resolve(Ok(his.into_ref()));

        let outcome = timeout(secs(30), hers.ring()).await;
        assert!(matches!(outcome, Ok(Err(_))), "the call did not fail in 30 s: {outcome:?}");
        Ok(())
    });
}
