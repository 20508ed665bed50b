//! A move loses no call of a saved method that has dropped its reply, which counts as a one-way message.
//!
//! Carol's page keeps telling Dave's. He moves, and an idle holder is a second late in answering his node.

use grano::Fallible;
use grano::testing::Network;

use crate::pages::{Page, builder, make, pair};
use crate::stage::{check, is_control, pause};

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (nodes, other) = (pair(&network).await?, network.node(builder()).await?);
    let (dave, alice, idle) = (nodes[0].peer("dave").await?, network.peer().await, network.peer().await);
    let plan = make(&dave, "plan").await?;
    let team = alice.open::<Page>(&make(&other.peer("carol").await?, "team").await?).await?;
    team.put("plan", alice.open::<Page>(&plan).await?).await?;
    team.tell("plan").await?;
    let _held = idle.open::<Page>(&plan).await?;
    pause(1_000).await;

    network.cut(&idle, &dave);
    let moving =
        async { if is_control() { Ok(()) } else { nodes[0].move_peer(&dave, nodes[1].key()).await } };
    let mut confirmed = 1;
    let (moved, ()) = tokio::join!(moving, async {
        for _ in 0..10 {
            confirmed += usize::from(team.tell("plan").await.is_ok());
            pause(100).await;
        }
        // The last is still on its way at the cut.
        network.heal();
        network.mute(&other, &dave);
        confirmed += usize::from(team.tell("plan").await.is_ok());
        pause(3_000).await;
        network.heal();
    });
    moved?;
    pause(30_000).await;
    let lost = confirmed - alice.open::<Page>(&plan).read().await?.len();
    check!(lost == 0, "the move lost {lost} of a saved method's messages");
    Ok(())
}
