//! A timed post that has fallen due arrives, even if its sender is deleted while its receiver is away.

use grano::Fallible;
use grano::testing::Network;

use crate::pages::{Page, make, pair};
use crate::stage::{check, is_control, pause};

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let nodes = pair(&network).await?;
    let (carol, dave) = (nodes[0].peer("carol").await?, nodes[1].peer("dave").await?);
    let (team, plan, alice) = (make(&carol, "team").await?, make(&dave, "plan").await?, network.peer().await);
    alice.open::<Page>(&team).put("plan", alice.open::<Page>(&plan).await?).await?;

    network.cut(&nodes[0], &nodes[1]);
    pause(30_000).await;
    alice.open::<Page>(&team).add_soon_to("plan", "paid").await?;
    pause(20_000).await;
    if !is_control() {
        carol.delete::<Page>("team").await?;
    }
    network.heal();
    pause(60_000).await;
    check!(alice.open::<Page>(&plan).read().await? == ["paid"], "the post has never arrived");
    Ok(())
}
