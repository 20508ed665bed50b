//! `holders` lists no ticket of a facet whose object only has the same key.

use grano::testing::Network;
use grano::{Fallible, Peer};

use crate::pages::{Page, builder, make};
use crate::stage::{check, is_control};

#[derive(grano::Data)]
struct Chart;

#[grano::object]
impl Chart {}

struct ChartViewer;

#[grano::object]
impl ChartViewer {}

pub async fn run() -> Fallible<()> {
    let restore =
        |host: Peer, key: String| async move { host.load::<Chart>(&key).await.map(|_| ChartViewer) };
    let network = Network::new();
    let node = network.node(builder().saved::<Chart>().restore_with(restore)).await?;
    let (carol, key) = (node.peer("carol").await?, if is_control() { "sales" } else { "plan" });
    make(&carol, "plan").await?;
    carol.create(key, Chart).await?;
    let grant = carol.mint::<ChartViewer>(key).outright().await?;
    let holders = carol.holders::<Page>("plan").await?;
    check!(holders.iter().all(|it| it.share.id != grant.id()), "the page's holders include a chart's viewer");
    Ok(())
}
