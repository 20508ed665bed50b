//! An object's alarms ring in order of time, also if a restore's grants are reopened one by one.

use grano::Fallible;
use grano::testing::Network;

use crate::pages::{Page, builder, make};
use crate::stage::{check, is_control, pause, shell};

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (node, alice) = (network.node(builder().data_dir("data")).await?, network.peer().await);
    let dave = node.peer("dave").await?;
    let (hers, his) = (make(&dave, "plan").await?, dave.mint::<Page>("plan").outright().await?.into_ticket());
    alice.open::<Page>(&hers).add_later("first", 20).await?;
    alice.open::<Page>(&his).add_later("second", 21).await?;
    node.backup("backup").await?;
    node.shutdown().await;
    shell("rm -r data");
    grano::restore_backup("backup", "data", grano::Purpose::Live)?;

    let node = network.node(builder().data_dir("data")).await?;
    let dave = node.peer("dave").await?;
    dave.reopen(his.grant_id()).await?;
    pause(if is_control() { 0 } else { 120_000 }).await;
    dave.reopen(hers.grant_id()).await?;
    pause(120_000).await;
    let lines = alice.open::<Page>(&his).read().await?;
    check!(lines == ["first", "second"], "the alarms rang as {lines:?}");
    Ok(())
}
