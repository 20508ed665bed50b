//! `Stream::resuming` outlasts an outage of the log's node, also if a facet forwards `follow` there.

use grano::testing::Network;
use grano::{Fallible, Stream};

use crate::pages::{Page, builder, make};
use crate::stage::{check, is_control, pause};

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let nodes = [network.node(builder()).await?, network.node(builder()).await?];
    let (carol, dave) = (nodes[0].peer("carol").await?, nodes[1].peer("dave").await?);
    let (team, plan, alice) = (make(&carol, "team").await?, make(&dave, "plan").await?, network.peer().await);
    alice.open::<Page>(&team).put("plan", alice.open::<Page>(&plan).await?).await?;
    let own = dave.load::<Page>("plan").await?;
    own.add("one").await?;
    let mut lines = Stream::resuming(0, move |after| match is_control() {
        true => alice.open::<Page>(&plan).follow(after),
        false => alice.open::<Page>(&team).follow_entry("plan", after),
    });
    lines.next().await?;

    network.isolate(&nodes[1]);
    own.add("two").await?;
    let (next, ()) = tokio::join!(lines.next(), async {
        pause(60_000).await;
        network.heal();
    });
    check!(next.is_ok(), "the resuming stream ended with {:?}", next.map_err(|error| error.kind()));
    Ok(())
}
