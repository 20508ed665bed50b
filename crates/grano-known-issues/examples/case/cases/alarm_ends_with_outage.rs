//! An alarm that is set under a standing share rings, also if the sharer's node is away for 7 s just then.
//!
//! Alice has taken Dave's page out of Carol's folder.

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
    let fetched = alice.open::<Page>(&team).get("plan").await?;
    fetched.read().await?;

    network.isolate(&nodes[0]);
    let (answer, ()) = tokio::join!(fetched.add_later("Wake up.", 30), async {
        pause(if is_control() { 2_000 } else { 7_000 }).await;
        network.heal();
    });
    pause(120_000).await;
    let has_rung = !alice.open::<Page>(&plan).read().await?.is_empty();
    let was_refused = answer.as_ref().is_err_and(|error| error.did_not_run());
    check!(has_rung || was_refused, "the alarm never rang, and its caller got {answer:?}");
    Ok(())
}
