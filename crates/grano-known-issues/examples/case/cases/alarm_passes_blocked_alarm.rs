//! An object's alarms ring in order of time, also if a sharer's node is away for a minute.

use grano::Fallible;
use grano::testing::Network;

use crate::pages::{Page, builder, make};
use crate::stage::{check, is_control, pause};

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let nodes = [network.node(builder()).await?, network.node(builder()).await?];
    let (carol, dave) = (nodes[0].peer("carol").await?, nodes[1].peer("dave").await?);
    let (team, plan, alice) = (make(&carol, "team").await?, make(&dave, "plan").await?, network.peer().await);
    alice.open::<Page>(&team).put("plan", alice.open::<Page>(&plan).await?).await?;
    alice.open::<Page>(&team).get("plan").add_later("first", 20).await?;
    alice.open::<Page>(&plan).add_later("second", 21).await?;

    network.isolate(&nodes[0]);
    pause(if is_control() { 30_000 } else { 80_000 }).await;
    network.heal();
    pause(60_000).await;
    let lines = alice.open::<Page>(&plan).read().await?;
    check!(lines == ["first", "second"], "the alarms rang as {lines:?}");
    Ok(())
}
