//! Nothing that a tenant has sent through a facet starts after her removal, also if she has moved first.

use grano::Fallible;
use grano::testing::Network;

use crate::forwards::{Doc, Facet, lines};
use crate::pages::pair;
use crate::stage::{check, is_control, offer, pause};

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (nodes, erin, dave) = (pair(&network).await?, network.peer().await, network.peer().await);
    let carol = nodes[0].peer("carol").await?;
    let facet = offer(&erin, Facet(offer(&dave, Doc, &erin).await?), &carol).await?;
    (0..60).try_for_each(|line| facet.oneway().append(line, 1_000))?;
    pause(500).await;
    if !is_control() {
        nodes[0].move_peer(&carol, nodes[1].key()).await?;
    }
    nodes[usize::from(!is_control())].remove_peer("carol").await?;
    let before = lines().len();
    pause(10_000).await;
    check!(lines().len() == before, "her forwards started after her removal");
    Ok(())
}
