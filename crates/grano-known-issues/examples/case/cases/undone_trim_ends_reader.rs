//! A `forget_before` that a panic undoes takes nothing from a log's readers.

use grano::Fallible;
use grano::testing::Network;

use crate::pages::{Page, builder, make};
use crate::stage::{check, is_control, pause};

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (node, alice) = (network.node(builder()).await?, network.peer().await);
    let ticket = make(&node.peer("carol").await?, "plan").await?;
    let plan = alice.open::<Page>(&ticket).await?;
    // They are large, so that the reader is sent only the first few.
    for _ in 0..100 {
        plan.add("x".repeat(100_000)).await?;
    }
    let mut lines = grano::Stream::resuming(0, move |after| alice.open::<Page>(&ticket).follow(after));
    lines.next().await?;
    assert!(plan.trim_and_panic(if is_control() { 0 } else { 90 }).await.is_err());
    pause(2_000).await;
    for _ in 1..100 {
        let error = lines.next().await.err();
        check!(error.is_none(), "the log has every line, and its reader got {error:?}");
    }
    Ok(())
}
