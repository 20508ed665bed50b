//! A log's reader hears that it was replaced, also if the object keeps the old one in another field.

use grano::Fallible;
use grano::testing::Network;
use tokio::time::timeout;

use crate::pages::{Page, builder, make};
use crate::stage::{check, is_control, secs};

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (node, alice) = (network.node(builder()).await?, network.peer().await);
    let plan = alice.open::<Page>(&make(&node.peer("carol").await?, "plan").await?).await?;
    plan.add("old").await?;
    let mut lines = plan.follow(grano::Position::from(0)).await?;
    lines.next().await?;
    plan.rotate().await?;
    if is_control() {
        plan.rotate().await?;
    }
    plan.add("new").await?;
    check!(
        timeout(secs(600), lines.next()).await.is_ok(),
        "the reader gets neither the new line nor an error"
    );
    Ok(())
}
