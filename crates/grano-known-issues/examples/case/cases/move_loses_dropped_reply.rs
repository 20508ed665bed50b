//! A move loses no call of a saved method that has dropped its reply, which counts as a one-way message.
//!
//! Carol's page tells Dave's while his move waits for a running call. That message is on its way at the cut.

use grano::Fallible;
use grano::testing::Network;

use crate::forwards::Doc;
use crate::pages::{Page, builder, make, pair};
use crate::stage::{check, is_control, offer, pause};

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (nodes, other) = (pair(&network).await?, network.node(builder()).await?);
    let (dave, alice) = (nodes[0].peer("dave").await?, network.peer().await);
    let plan = make(&dave, "plan").await?;
    let team = alice.open::<Page>(&make(&other.peer("carol").await?, "team").await?).await?;
    team.put("plan", alice.open::<Page>(&plan).await?).await?;
    team.tell("plan").await?;
    let _running = offer(&dave, Doc, &alice).await?.append(0, 2_000);
    pause(100).await;

    let (moved, told) = tokio::join!(nodes[0].move_peer(&dave, nodes[1].key()), async {
        pause(1_000).await;
        if !is_control() {
            network.mute(&other, &dave);
        }
        let told = team.tell("plan").await;
        pause(3_000).await;
        network.heal();
        told
    });
    moved?;
    pause(30_000).await;
    let lines = alice.open::<Page>(&plan).read().await?;
    check!(told.is_err() || lines.len() == 2, "the move lost one of a saved method's messages");
    Ok(())
}
