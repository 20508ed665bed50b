//! A method that waits on its object's channel ends when that object is deleted.

use grano::testing::Network;
use grano::{Error, Fallible, Node, Result, This, Unsaved, Watch};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::stage::{check, is_control, secs};

#[derive(Default, grano::Data)]
struct Tank {
    saved: Watch<u32>,
    channel: Unsaved<watch::Sender<u32>>,
}

#[grano::object]
impl Tank {
    pub async fn next(this: &This<Self>) -> Result<()> {
        if is_control() {
            return this.read(|tank| tank.saved.watch()).await?.changed().await.map(drop);
        }
        this.read(|tank| tank.channel.subscribe()).await?.changed().await.map_err(Error::failed)
    }
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let node = network.node(Node::builder().temporary().saved::<Tank>()).await?;
    let carol = node.peer("carol").await?;
    carol.create("tank", Tank::default()).await?;
    let grant = carol.mint::<Tank>("tank").outright().await?;
    let tank = network.peer().await.open::<Tank>(grant.ticket()).await?;
    let mut poll = tank.next();
    assert!(timeout(secs(100), &mut poll).await.is_err(), "nothing has changed");
    carol.delete::<Tank>("tank").await?;
    check!(timeout(secs(100), poll).await.is_ok(), "the call still waits for a deleted object");
    Ok(())
}
