//! A reference to a type that follows outlasts a drain, also if it is to expire later.

use grano::{Fallible, Ref};

use crate::ring::Ring;
use crate::stage::{check, is_control, secs};

pub async fn run() -> Fallible<()> {
    let ring = Ring::start(true).await?;
    let tally = if is_control() { ring.tally.clone() } else { Ref::expires_in(&ring.tally, secs(1000)) };
    tally.add().await?;
    ring.nodes[0].drain().await?;
    let outcome = tally.add().await;
    check!(outcome.is_ok(), "after the drain a call gave {outcome:?}");
    Ok(())
}
