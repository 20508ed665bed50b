//! The node's own disk work waits behind no tenant's blocking work.

use std::sync::Arc;

use grano::{Node, Ref, Result};
use parking_lot::RwLock;
use tokio::time::timeout;

use crate::support::{eventually, secs, start};

struct Doc;

#[grano::object]
impl Doc {
    pub fn ping(&self) {}
}

#[test]
fn an_object_loads_while_methods_and_a_neighbours_loads_block_their_threads() -> Result<()> {
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.worker_threads(2).max_blocking_threads(8).enable_all().build().unwrap();
    let (gate, begun) = (Arc::new(RwLock::new(())), Arc::new(()));
    let closed = gate.write();
    let block = {
        let (gate, begun) = (gate.clone(), Arc::downgrade(&begun));
        move || drop((begun.upgrade(), gate.read()))
    };
    let load = block.clone();
    let restore = move |key: &str| Ok(if key == "quick" { Doc } else { (load(), Doc).1 });
    let outcome = runtime.block_on(async {
        let node = start(Node::builder().temporary().restore(restore)).await?;
        let (carol, mallory) = (node.peer("carol").await?, node.peer("mallory").await?);
        let quick = carol.mint::<Doc>("quick").outright().await?.into_ticket();
        let mints = (0..1100).map(async |key: u32| mallory.mint::<Doc>(&key.to_string()).outright().await);
        let slow = futures_util::future::try_join_all(mints).await?;

        (0..8).for_each(|_| drop(tokio::task::spawn_blocking(block.clone())));
        for ticket in slow.into_iter().map(|it| it.into_ticket()) {
            let mallory = mallory.clone();
            tokio::spawn(async move { mallory.open::<Doc>(&ticket).await });
        }
        assert!(eventually(secs(20), || Arc::strong_count(&begun) > 8).await);
        tokio::time::sleep(secs(1)).await;
        let opened = async { Ref::<Doc>::clone(&carol.open(&quick).await?).ping().await };
        timeout(secs(20), opened).await.map_err(|_| grano::Error::failed("her document did not load"))?
    });
    drop(closed);
    outcome
}
