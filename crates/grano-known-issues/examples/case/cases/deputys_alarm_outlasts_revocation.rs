//! An alarm that a guest has had an object's post set ends with that guest's access. In the control she sets it herself.

use grano::testing::Network;
use grano::{Data, Fallible, Node, Ref, Result, SavedRef, This};

use crate::stage::{check, is_control, pause, secs};

#[derive(Default, Data)]
struct Clock {
    other: Option<SavedRef<Clock>>,
    ticks: u32,
}

#[grano::object]
impl Clock {
    pub async fn link(this: &This<Self>, other: Ref<Clock>) -> Result<()> {
        let other = Ref::save(&other).await?;
        this.update(|clock| clock.other = Some(other)).await
    }

    pub fn start_other(&mut self) -> Result<()> {
        self.other.iter().try_for_each(|other| other.post().tick().send())
    }

    pub fn tick(&mut self) -> Result<()> {
        self.ticks += 1;
        grano::post::<Self>().tick().after(secs(1)).send()
    }

    pub fn ticks(&self) -> u32 {
        self.ticks
    }
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let node = network.node(Node::builder().temporary().saved::<Clock>().allow_saved_refs::<Clock>()).await?;
    let carol = node.peer("carol").await?;
    let shared = carol.create("shared", Clock::default()).await?;
    let inner = carol.create("inner", Clock::default()).await?;
    shared.link(&inner).await?;
    let grant = carol.mint::<Clock>(if is_control() { "inner" } else { "shared" }).outright().await?;
    let guests = network.peer().await.open::<Clock>(grant.ticket());
    if is_control() { guests.tick() } else { guests.start_other() }.await?;
    pause(5000).await;
    carol.revoke(grant.id()).await?;
    let before = inner.ticks().await?;
    assert!(before > 1, "no alarm has rung");
    pause(10_000).await;
    check!(inner.ticks().await? == before, "the alarm rings on after its guest was revoked");
    Ok(())
}
