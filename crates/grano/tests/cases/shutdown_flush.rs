//! An orderly shutdown, on a healthy network, first sends what it has accepted.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use grano::Node;
use grano::testing::{Network, give};
use tokio::time::Instant;

use crate::support::{case, eventually, offer, secs, site};

/// Counts the methods that have run.
struct Store(Arc<AtomicUsize>);

#[grano::object]
impl Store {
    pub async fn put(&mut self, _record: String) {
        self.0.fetch_add(1, SeqCst);
        tokio::time::sleep(Duration::from_millis(2)).await;
    }

    pub async fn compact(&mut self) {
        tokio::time::sleep(secs(30)).await;
    }

    pub fn get(&self, size: usize) -> Vec<u8> {
        let record = vec![7; size];
        self.0.fetch_add(1, SeqCst);
        record
    }
}

// A user sends 200 one-way messages to an object that takes 2 ms over each, and then calls `shutdown()`.
// Every send that returned `Ok` arrives.
#[test]
fn accepted_sends_arrive() {
    case(async {
        let ((client, alice), (_c, carol)) = (site().await?, site().await?);
        let arrived = Arc::new(AtomicUsize::new(0));
        let store = offer(&carol, Store(arrived.clone()), &alice).await?;

        let accepted = (0..200).filter(|_| store.oneway().put("a record").is_ok()).count();
        client.shutdown().await;

        eventually(secs(5), || arrived.load(SeqCst) == accepted).await;
        assert_eq!(arrived.load(SeqCst), accepted, "messages that arrived, and sends that returned `Ok`");
        Ok(())
    });
}

// A host answers 50 calls with 1 MiB each, and calls `shutdown()` once the methods have returned.
// The caller gets every reply.
#[test]
fn finished_replies_arrive() {
    case(async {
        let ((_a, alice), (server, carol)) = (site().await?, site().await?);
        let answered = Arc::new(AtomicUsize::new(0));
        let store = offer(&carol, Store(answered.clone()), &alice).await?;

        let replies: Vec<_> = (0..50).map(|_| store.get(1 << 20)).collect();
        assert!(eventually(secs(10), || answered.load(SeqCst) == 50).await, "the methods did not all run");
        server.shutdown().await;

        let mut lost = Vec::new();
        for reply in replies {
            lost.extend(reply.await.err());
        }
        assert!(lost.is_empty(), "{} of 50 replies were lost: {:?}", lost.len(), lost[0]);
        Ok(())
    });
}

#[tokio::test(start_paused = true)]
async fn sends_behind_a_long_method_arrive_and_calls_are_not_waited_for() -> grano::Result<()> {
    for is_call in [false, true] {
        let (network, arrived) = (Network::new(), Arc::new(AtomicUsize::new(0)));
        let (client, carol) = (network.node(Node::builder()).await?, network.peer().await);
        let store = give(&carol, &carol.host(Store(arrived.clone())), &client.transient_peer()).await?;
        store.oneway().compact()?;
        if is_call {
            drop(store.put("a record"))
        } else {
            store.oneway().put("a record")?
        }

        let began = Instant::now();
        client.shutdown().await;
        assert_eq!((arrived.load(SeqCst), began.elapsed() < secs(10)), (usize::from(!is_call), is_call));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn sends_that_wait_at_their_host_outlast_its_short_pause() -> grano::Result<()> {
    let (network, arrived) = (Network::new(), Arc::new(AtomicUsize::new(0)));
    let (client, carol) = (network.node(Node::builder()).await?, network.peer().await);
    let store = give(&carol, &carol.host(Store(arrived.clone())), &client.transient_peer()).await?;
    store.oneway().compact()?;
    store.oneway().put("a record")?;
    tokio::time::sleep(secs(5)).await;
    network.pause(&carol);
    tokio::join!(client.shutdown(), async {
        tokio::time::sleep(secs(3)).await;
        network.heal();
    });
    assert_eq!(arrived.load(SeqCst), 1);
    Ok(())
}

/// Their host has given all their credit back, so only they can keep their session.
#[tokio::test(start_paused = true)]
async fn sends_on_a_dropped_reference_arrive_at_a_shutdown_and_end_with_their_sender() -> grano::Result<()> {
    for is_removed in [false, true] {
        let (network, arrived) = (Network::new(), Arc::new(AtomicUsize::new(0)));
        let (client, carol) = (network.node(Node::builder()).await?, network.peer().await);
        let alice = client.transient_peer();
        let store = give(&carol, &carol.host(Store(arrived.clone())), &alice).await?;
        store.oneway().put("x".repeat(30_000))?;
        store.oneway().compact()?;
        (0..4).try_for_each(|_| store.oneway().put("x".repeat(30_000)))?;
        drop(store);
        tokio::time::sleep(secs(10)).await;
        if is_removed {
            client.remove_transient_peer(&alice).await?;
        } else {
            client.shutdown().await;
        }
        tokio::time::sleep(secs(30)).await;
        assert_eq!(arrived.load(SeqCst), if is_removed { 1 } else { 5 });
    }
    Ok(())
}
