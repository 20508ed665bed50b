//! A host stops listing a saved reference once the tenant that held it has been removed.

use grano::Fallible;
use grano::testing::Network;

use crate::pages::{Page, builder, make};
use crate::stage::{check, is_control, pause};

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let nodes = [network.node(builder()).await?, network.node(builder()).await?];
    let (carol, dave) = (nodes[0].peer("carol").await?, nodes[1].peer("dave").await?);
    let (team, plan, me) = (make(&carol, "team").await?, make(&dave, "plan").await?, network.peer().await);
    me.open::<Page>(&team).put("plan", me.open::<Page>(&plan).await?).await?;
    if is_control() {
        carol.delete::<Page>("team").await?;
    } else {
        nodes[0].remove_peer("carol").await?;
    }
    pause(600_000).await;
    let holders = dave.holders::<Page>("plan").await?;
    check!(
        holders.iter().all(|it| it.saved_by.is_none()),
        "10 minutes later she is still listed as a holder"
    );
    Ok(())
}
