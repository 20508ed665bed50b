//! A tenant's move refuses no one-way message between two others.
//!
//! Dave keeps sending on the promises of Erin's slow folder, which is on another node. His neighbour Carol moves.

use grano::testing::Network;
use grano::{Fallible, Ref, Result};

use crate::forwards::Doc;
use crate::pages::pair;
use crate::stage::{check, is_control, offer, pause};

struct SlowFolder;

#[grano::object]
impl SlowFolder {
    pub async fn create(&self) -> Ref<Doc> {
        pause(300).await;
        Ref::new(Doc)
    }
}

async fn keep_sending(folder: Ref<SlowFolder>) -> Result<()> {
    for line in 0..100 {
        folder.create().oneway().append(line, 0)?;
        pause(100).await;
    }
    Ok(())
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (nodes, erin) = (pair(&network).await?, network.peer().await);
    let (carol, dave) = (nodes[0].peer("carol").await?, nodes[0].peer("dave").await?);
    let sending = dave.spawn(keep_sending(offer(&erin, SlowFolder, &dave).await?));
    pause(500).await;
    if !is_control() {
        nodes[0].move_peer(&carol, nodes[1].key()).await?;
    }
    let sent = sending.await?;
    check!(sent.is_ok(), "the bystander's send gave {sent:?}");
    Ok(())
}
