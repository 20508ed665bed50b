//! A share works, also if it is redeemed just as the idle link to its host is being closed.

use grano::testing::Network;
use grano::{Fallible, Ref, Result};

use crate::stage::{check, is_control, offer, pause};

struct Doc;

#[grano::object]
impl Doc {
    pub fn read(&self) {}
}

struct Bot;

#[grano::object]
impl Bot {
    pub async fn review(&self, doc: Ref<Doc>) -> Result<()> {
        doc.read().await
    }
}

// A link is closed after 600 idle seconds. A cut of a second stands for the time that packets travel.
pub async fn run() -> Fallible<()> {
    for idle_ms in (595_000..640_000).step_by(500) {
        let network = Network::new();
        let (alice, bob, carol) = (network.peer().await, network.peer().await, network.peer().await);
        let (doc, bot) = (offer(&carol, Doc, &alice).await?, offer(&bob, Bot, &alice).await?);
        bot.review(&doc).await?;
        pause(if is_control() { idle_ms - 300_000 } else { idle_ms }).await;

        network.cut(&bob, &carol);
        let review = bot.review(&doc);
        pause(1000).await;
        network.heal();
        let review = review.await;
        check!(review.is_ok(), "a share failed on a link that had idled for {idle_ms} ms: {review:?}");
    }
    Ok(())
}
