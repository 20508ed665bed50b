//! If a call runs, so has every earlier one on its reference, unless its caller was told otherwise.
//!
//! Alice hears nothing from Carol. She makes two calls through a facet, whose target refuses the first.

use grano::Fallible;
use grano::testing::{Network, give};

use crate::forwards::{Doc, Facet, lines};
use crate::stage::{check, is_control};

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (alice, carol) = (network.peer().await, network.peer().await);
    let doc = carol.host(Doc);
    let facet = give(&carol, &if is_control() { doc.cast() } else { carol.host(Facet(doc)) }, &alice).await?;
    network.mute(&carol, &alice);
    let (first, _second) = tokio::join!(facet.print(), facet.append(2, 0));
    let is_told = first.as_ref().is_err_and(|error| error.did_not_run());
    check!(is_told || lines().is_empty(), "the second call ran, though the first gave {first:?}");
    Ok(())
}
