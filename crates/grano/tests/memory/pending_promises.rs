//! Passing a pending promise costs nothing once its recipient has dropped it.

use crate::heap::{self, TURN};
use crate::support::{case, eventually, offer, secs, site, site_with};
use grano::{ErrorKind, Node, Promise, Quotas, Ref, Result};

struct Sink;

#[grano::object]
impl Sink {
    pub fn discard(&self, _reference: Ref<Sink>) {}

    pub fn ping(&self) {}
}

/// Passes `promise` this many thousand times, or until a quota says no.
async fn pass(sink: &Ref<Sink>, promise: &Promise<Sink>, thousands: usize) -> Result<()> {
    for _ in 0..thousands {
        for reply in (0..1000).map(|_| sink.discard(promise)).collect::<Vec<_>>() {
            match reply.await {
                Err(error) if error.kind() == ErrorKind::Overloaded => return Ok(()),
                outcome => outcome?,
            }
        }
    }
    Ok(())
}

async fn assert_released(before: isize) {
    let kept_mib = || (heap::used() - before) >> 20;
    assert!(eventually(secs(20), || kept_mib() < 12).await, "{} MiB were still held after 20 s", kept_mib());
}

// A user with a quota of 10,000 exports passes one pending promise 300,000 times to a method that drops it.
// Either the quota stops that, or the memory is given back within 20 s.
#[test]
fn dropped_copies_are_released_or_limited() {
    let _turn = TURN.lock();
    case(async {
        let quotas = || Quotas { exports: 10_000, exports_per_session: 10_000, ..Quotas::default() };
        let (_a, alice) = site_with(Node::builder().quotas(quotas())).await?;
        let (_c, carol) = site_with(Node::builder().quotas(quotas())).await?;
        let sink = offer(&carol, Sink, &alice).await?;
        let (promise, _resolver) = Promise::pending();

        pass(&sink, &promise, 1).await?;
        let before = heap::used();
        pass(&sink, &promise, 300).await?;
        assert_released(before).await;
        Ok(())
    });
}

// The same 200,000 times between two tenants of one node, where no quota applies.
#[test]
fn dropped_copies_within_a_node_are_released() {
    let _turn = TURN.lock();
    case(async {
        let (node, alice) = site().await?;
        let sink = offer(&node.transient_peer(), Sink, &alice).await?;
        let (promise, _resolver) = Promise::<Sink>::pending();
        let pass_as_alice = |thousands| {
            let (sink, promise) = (sink.clone(), promise.clone());
            alice.spawn(async move { pass(&sink, &promise, thousands).await })
        };

        pass_as_alice(1).await??;
        let before = heap::used();
        pass_as_alice(200).await??;
        assert_released(before).await;
        Ok(())
    });
}

// One tenant passes a pending promise 1,100,000 times to a method that drops it, or until it is refused.
// The references of another tenant, between the same two nodes, keep working.
#[test]
fn other_tenants_keep_their_link() {
    let _turn = TURN.lock();
    case(async {
        let ((near, alice), (far, carol)) = (site().await?, site().await?);
        let sink = offer(&carol, Sink, &alice).await?;
        let bystander = offer(&far.transient_peer(), Sink, &near.transient_peer()).await?;
        let (promise, _resolver) = Promise::pending();

        let _ = pass(&sink, &promise, 1100).await;
        assert_eq!(bystander.ping().await, Ok(()), "the other tenant's call");
        Ok(())
    });
}
