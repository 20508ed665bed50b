//! What a message becomes once it is decoded is bounded, and is charged for as long as a method may keep it.

use std::future::pending;

use grano::testing::Network;
use grano::{Bytes, ErrorKind, Node, Ref, Reply, Result, Value};
use tokio::time::sleep;

use crate::heap::{self, TURN};
use crate::support::{offer, secs};

struct Desk;

#[grano::object]
impl Desk {
    pub fn count(&self, items: Vec<Value>) -> usize {
        items.len()
    }

    pub async fn keep(&self, _items: Vec<Value>) {
        pending().await
    }

    pub fn keep_text(&self, text: String) -> Reply<String> {
        Reply::later(async move {
            pending::<()>().await;
            Ok(text)
        })
    }
}

/// The same methods, with types that take no room.
#[grano::object]
trait Cheap {
    fn count(&self, items: Vec<()>) -> usize;
    fn keep(&self, items: Vec<()>);
}

#[grano::object]
trait Packed {
    fn count(&self, items: Bytes) -> usize;
}

async fn desk(network: &Network, budget: usize) -> Result<(Ref<Desk>, [Node; 2])> {
    let (near, far) =
        (network.node(Node::builder()).await?, network.node(Node::builder().memory_budget(budget)).await?);
    Ok((offer(&far.transient_peer(), Desk, &near.transient_peer()).await?, [near, far]))
}

#[tokio::test(start_paused = true)]
async fn a_message_that_would_grow_to_a_gigabyte_is_refused() -> Result<()> {
    let (_turn, network, count) = (TURN.lock(), Network::new(), 30_000_000);
    let (desk, _nodes) = desk(&network, 2 << 30).await?;
    let (cheap, packed) = (desk.clone().cast::<dyn Cheap>(), desk.clone().cast::<dyn Packed>());
    assert_eq!(cheap.count(vec![(); 1_000_000]).await?, 1_000_000);
    for reply in [cheap.count(vec![(); count]), packed.count(Bytes::from(vec![0; count]))] {
        let (outcome, peak) = heap::growth(async { Ok(reply.await) }).await?;
        assert_eq!(outcome.unwrap_err().kind(), ErrorKind::Invalid);
        // This allocator counts both copies of a list that grows.
        assert!(peak < 1024, "the heap grew by {peak} MiB");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn arguments_that_methods_keep_count_against_the_budget() -> Result<()> {
    let _turn = TURN.lock();
    let ways: [fn(&Ref<Desk>); 2] = [
        |desk| drop(desk.clone().cast::<dyn Cheap>().keep(vec![(); 30_000])),
        |desk| drop(desk.keep_text("x".repeat(1 << 20))),
    ];
    for call in ways {
        let network = Network::new();
        let (desk, _nodes) = desk(&network, 32 << 20).await?;
        let calls = async {
            for _ in 0..100 {
                call(&desk);
                sleep(secs(1) / 10).await;
            }
            Ok(())
        };
        let peak = heap::growth(calls).await?.1;
        assert!(peak < 48, "the heap grew by {peak} MiB");
    }
    Ok(())
}
