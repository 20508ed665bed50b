//! A hand-off only waits for its giver's earlier writes, also if a slow path takes 45 s over them.

use grano::{Fallible, Ref, Result};

use crate::stage::{check, is_control, offer, shell, site};

struct Doc;

#[grano::object]
impl Doc {
    pub fn write(&self, _content: &[u8]) {}
}

struct Bot;

#[grano::object]
impl Bot {
    pub async fn review(&self, doc: Ref<Doc>) -> Result<()> {
        doc.write(vec![7u8]).await
    }
}

pub async fn run() -> Fallible<()> {
    let ((_a, alice), (_b, bob), (_c, carol)) = (site().await?, site().await?, site().await?);
    let (doc, bot) = (offer(&carol, Doc, &alice).await?, offer(&bob, Bot, &alice).await?);
    shell(
        "ip link set lo mtu 1500 gso_max_segs 1; tc qdisc add dev lo root tbf rate 128kbit burst 4k limit 8k",
    );
    let writes: Vec<_> =
        (0..if is_control() { 1 } else { 600 }).map(|_| doc.write(vec![7u8; 1000])).collect();
    let review = bot.review(&doc).await;
    futures_util::future::try_join_all(writes).await?;
    check!(review.is_ok(), "every write arrived, and the hand-off failed: {review:?}");
    Ok(())
}
