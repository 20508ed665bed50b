//! A reference to a type that follows outlasts a drain, also if it came through the share of a tenant on another node.

use grano::testing::give;
use grano::{Fallible, Ref, Trace};

use crate::ring::{Ring, Tally};
use crate::stage::{check, is_control};

#[derive(Trace)]
struct Shelf(Ref<Tally>);

#[grano::object]
impl Shelf {
    pub fn take(&self) -> Ref<Tally> {
        self.0.clone()
    }
}

/// The tally, as Alice gets it from a tenant of this node.
pub async fn through_share(ring: &Ring, node: usize) -> Fallible<Ref<Tally>> {
    let dave = ring.nodes[node].peer("dave").await?;
    let shelf = dave.host(Shelf(give(&ring.alice, &ring.tally, &dave).await?));
    let shelf = ring.alice.open::<Shelf>(dave.mint_for(&shelf, "shelf").outright().await?.ticket());
    let tally = if is_control() { ring.tally.clone() } else { shelf.take().await? };
    tally.add().await?;
    Ok(tally)
}

pub async fn run() -> Fallible<()> {
    let ring = Ring::start().await?;
    let tally = through_share(&ring, 1).await?;
    ring.nodes[0].drain().await?;
    let outcome = tally.add().await;
    check!(outcome.is_ok(), "after the drain a call gave {outcome:?}");
    Ok(())
}
