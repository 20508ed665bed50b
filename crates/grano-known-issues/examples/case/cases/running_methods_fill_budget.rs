//! One tenant's methods that are already running cannot fill the node's memory budget, and get a neighbour refused.

use grano::testing::Network;
use grano::{Fallible, Node, Ref, Result, Trace};

use crate::stage::{check, is_control, offer, pause};

struct Disk;

#[grano::object]
impl Disk {
    pub async fn write(&mut self, _content: Vec<u8>) {
        pause(100).await;
    }
}

#[derive(Trace)]
struct Camera(Ref<Disk>);

#[grano::object]
impl Camera {
    pub async fn shoot(&self) -> Result<()> {
        pause(1000).await;
        self.0.write(vec![7u8; 1 << 20]).await
    }
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let host = network.node(Node::builder().memory_budget(64 << 20)).await?;
    let (bob, carol) = (network.peer().await, host.transient_peer());
    let camera = carol.host(Camera(carol.host(Disk)));
    let neighbours = offer(&host.transient_peer(), Disk, &bob).await?;

    (0..if is_control() { 5 } else { 200 }).try_for_each(|_| camera.oneway().shoot())?;
    pause(2000).await;
    let outcome = neighbours.write(vec![7u8]).await;
    check!(outcome.is_ok(), "a call to her neighbour gave {outcome:?}");
    Ok(())
}
