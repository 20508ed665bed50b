//! What a caller sends by a facet's ticket does not pass her earlier forwards, also after a takeover of its node.
//!
//! Carol's node is cut off while the forward of Alice's call is on its way. Alice writes again, through the keeper.

use grano::Fallible;
use grano::testing::Network;
use tokio::time::timeout;

use crate::pages::{Page, builder, make, ring};
use crate::stage::{check, is_control, pause, secs};

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (nodes, far, alice) = (ring(&network).await?, network.node(builder()).await?, network.peer().await);
    let target = alice.open::<Page>(&make(&far.peer("dave").await?, "plan").await?).await?;
    let mut facet = alice.keep_open::<Page>(&make(&nodes[0].peer("carol").await?, "team").await?);
    facet.next().await?;
    let first = facet.get().await?;
    first.put("plan", &target).await?;
    first.add_to("plan", "1").await?;

    network.cut(&nodes[0], &far);
    let _old = first.add_to("plan", "2");
    pause(20).await;
    network.isolate(&nodes[0]);
    println!("{:?}", timeout(secs(if is_control() { 2 } else { 30 }), facet.next()).await);
    if is_control() {
        network.heal();
    }
    facet.get().await?.add_to("plan", "3").await?;
    network.heal();
    pause(5_000).await;
    let lines = target.read().await?;
    check!(lines.is_sorted(), "her old forward ran after her confirmed write: {lines:?}");
    Ok(())
}
