//! The recipient of a reference comes after the giver's earlier messages on it.
//!
//! Alice sends many lines through a facet, and then hands the facet to its target, which sends one more.

use grano::Fallible;
use grano::testing::{Network, give};

use crate::forwards::{Doc, Facet, lines};
use crate::stage::{check, is_control, offer, pause};

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (alice, carol) = (network.peer().await, network.peer().await);
    let own = carol.host(Doc);
    let (doc, facet) = (give(&carol, &own, &alice).await?, offer(&carol, Facet(own), &alice).await?);
    // In the control no forward has to wait for room.
    let count = if is_control() { 3_000 } else { 9_000 };
    (0..count).try_for_each(|line| facet.oneway().append(line, 1))?;
    pause(200).await;
    doc.append_through(facet.cast::<Doc>(), count).await?;
    pause(60_000).await;
    let passed = lines().iter().rev().position(|&line| line == count).ok_or("its line never came")?;
    check!(passed == 0, "the recipient's message passed {passed} of the giver's");
    Ok(())
}
