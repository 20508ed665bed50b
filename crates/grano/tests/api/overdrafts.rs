//! A tenant's running methods, whose calls cannot be refused, leave room for its neighbours.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use grano::testing::{Network, give};
use grano::{Bytes, Node, Ref, Result, Trace};
use tokio::time::sleep;

const SECOND: Duration = Duration::from_secs(1);
const BUDGET: usize = 64 << 20;
const SHOTS: usize = 200;

#[derive(Clone, Default, Trace)]
struct Disk(#[trace(skip)] Arc<AtomicUsize>);

#[grano::object]
impl Disk {
    pub async fn write(&mut self, _content: Bytes) {
        sleep(SECOND / 4).await;
        self.0.fetch_add(1, SeqCst);
    }
}

#[derive(Trace)]
struct Camera(Ref<Disk>);

#[grano::object]
impl Camera {
    pub async fn shoot(&self) -> Result<()> {
        sleep(SECOND).await;
        self.0.write(Bytes::from(vec![7; 1 << 20])).await
    }
}

#[tokio::test(start_paused = true)]
async fn methods_of_one_way_messages_wait_while_their_calls_overfill_an_inbox() -> Result<()> {
    let (network, disk) = (Network::new(), Disk::default());
    let node = network.node(Node::builder().memory_budget(BUDGET)).await?;
    let (bob, carol, dave) = (network.peer().await, node.transient_peer(), node.transient_peer());
    let camera = carol.host(Camera(carol.host(disk.clone())));
    let neighbours = give(&dave, &dave.host(Disk::default()), &bob).await?;

    (0..SHOTS).try_for_each(|_| camera.oneway().shoot())?;
    for _ in 0..2 * SHOTS {
        neighbours.write(Bytes::new()).await?;
        assert!(node.stats().budget_bytes < BUDGET / 2);
    }
    assert_eq!(disk.0.load(SeqCst), SHOTS);
    Ok(())
}
