//! A move loses no forward for its tenant, also one that is held back because its facet has just been taken over.

use grano::testing::Network;
use grano::{Fallible, Ref};

use crate::pages::{Page, make, pair, ring};
use crate::stage::{check, is_control, pause};

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (nodes, far, alice) = (ring(&network).await?, pair(&network).await?, network.peer().await);
    let dave = far[0].peer("dave").await?;
    let (plan, team) = (make(&dave, "plan").await?, make(&nodes[0].peer("carol").await?, "team").await?);
    alice.open::<Page>(&team).put("plan", alice.open::<Page>(&plan).await?).await?;
    alice.open::<Page>(&team).add_to("plan", "1").await?;

    network.isolate(&nodes[0]);
    pause(if is_control() { 30_000 } else { 6_000 }).await;
    let facet = network.peer().await.open::<Page>(&team).await?;
    facet.oneway().add_to("plan", "2")?;
    pause(1_500).await;
    far[0].move_peer(&dave, far[1].key()).await?;
    let flushed = Ref::flush(&facet).await;
    let lines = alice.open::<Page>(&plan).read().await?;
    check!(lines.len() == 2, "the move lost her forward, and her flush gave {flushed:?}");
    Ok(())
}
