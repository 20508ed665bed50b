//! If a one-way forward is lost, its sender's reference breaks.
//!
//! Carol sends through a facet that she has made, and whose target has been revoked.

use grano::testing::{Network, give};
use grano::{Fallible, Ref};

use crate::forwards::{Doc, Facet};
use crate::stage::{check, is_control};

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (alice, carol) = (network.peer().await, network.peer().await);
    let (doc, revoker) = carol.host(Doc).revocable()?;
    revoker.revoke().await;
    let own = carol.host(Facet(doc));
    let facet = if is_control() { give(&carol, &own, &alice).await? } else { own };
    facet.oneway().append(1, 0)?;
    let flush = Ref::flush(&facet).await;
    check!(flush.as_ref().is_err_and(|why| why.is_broken()), "her reference did not break: {flush:?}");
    Ok(())
}
