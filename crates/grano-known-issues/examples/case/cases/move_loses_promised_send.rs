//! A tenant's move loses no one-way message that its node has accepted.
//!
//! Dave sends on a promise, which settles on an object of his neighbour Carol 20 s after her move began.

use grano::testing::{Network, give};
use grano::{Fallible, Fleet, Node, Promise, Ref};

use crate::stage::{Worker, check, is_control, pause};

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let start = || network.node(Node::builder().temporary());
    let nodes = [start().await?, start().await?];
    let fleet = Fleet { seeds: nodes.iter().map(Node::contact).collect(), nodes: Vec::new() };
    nodes.iter().for_each(|node| node.set_fleet(fleet.clone()));
    let (carol, dave) = (nodes[0].peer("carol").await?, nodes[0].peer("dave").await?);
    let worker = give(&carol, &carol.host(Worker), &dave).await?;
    let (promise, resolver) = Promise::<Worker>::pending();
    let flushed = dave.spawn(async move {
        promise.oneway().work()?;
        Ref::flush(&promise.into_ref()).await
    });
    pause(100).await;

    let moving =
        async { if is_control() { Ok(()) } else { nodes[0].move_peer(&carol, nodes[1].key()).await } };
    tokio::try_join!(moving, async {
        pause(20_000).await;
        resolver.resolve(Ok(worker));
        Ok(())
    })?;
    check!(flushed.await?.is_ok(), "his accepted message never started");
    Ok(())
}
