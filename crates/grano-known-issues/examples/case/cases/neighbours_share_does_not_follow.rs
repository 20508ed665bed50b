//! A reference to a type that follows outlasts its tenant's move, also if it came through a neighbour's share.

use grano::Fallible;

use super::share_does_not_follow::through_share;
use crate::ring::Ring;
use crate::stage::check;

pub async fn run() -> Fallible<()> {
    let ring = Ring::start().await?;
    let tally = through_share(&ring, 0).await?;
    ring.nodes[0].move_peer(&ring.nodes[0].peer("carol").await?, ring.nodes[1].key()).await?;
    let outcome = tally.add().await;
    check!(outcome.is_ok(), "after the move a call gave {outcome:?}");
    Ok(())
}
