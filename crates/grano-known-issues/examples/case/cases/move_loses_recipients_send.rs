//! A move loses no one-way message of a peer who has just been handed the object, and has yet to reach its host.

use grano::testing::Network;
use grano::{Fallible, Ref, Result};

use crate::forwards::{Doc, lines};
use crate::pages::pair;
use crate::stage::{check, is_control, offer, pause};

struct Bot;

#[grano::object]
impl Bot {
    pub fn review(&self, doc: Ref<Doc>) -> Result<()> {
        doc.oneway().append(1, 0)
    }
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (nodes, alice, bob) = (pair(&network).await?, network.peer().await, network.peer().await);
    let carol = nodes[0].peer("carol").await?;
    let (doc, bot) = (offer(&carol, Doc, &alice).await?, offer(&bob, Bot, &alice).await?);
    let _earlier = if is_control() { Some(offer(&carol, Doc, &bob).await?) } else { None };

    network.cut(&bob, &carol);
    bot.review(&doc).await?;
    let (moved, ()) = tokio::join!(nodes[0].move_peer(&carol, nodes[1].key()), async {
        pause(2_000).await;
        network.heal();
    });
    moved?;
    pause(30_000).await;
    check!(!lines().is_empty(), "the move lost the recipient's message");
    Ok(())
}
