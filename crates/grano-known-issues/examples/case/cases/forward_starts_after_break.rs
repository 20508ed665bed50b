//! A call that has failed as `OutcomeUnknown` does not start from then on.
//!
//! Alice's forward waits at a busy document while her link to the facet breaks.

use grano::testing::{Network, give};
use grano::{ErrorKind, Fallible};

use crate::forwards::{Doc, Facet, lines};
use crate::stage::{check, is_control, pause};

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (alice, carol) = (network.peer().await, network.peer().await);
    let doc = carol.host(Doc);
    doc.oneway().append(1, 60_000)?;
    let facet = give(&carol, &if is_control() { doc.cast() } else { carol.host(Facet(doc)) }, &alice).await?;
    let call = facet.append(2, 0);
    pause(500).await;
    network.isolate(&alice);
    if call.await.map_err(|error| error.kind()) != Err(ErrorKind::OutcomeUnknown) || lines() != [1] {
        return Err("her call was not cut off while it waited".into());
    }
    pause(60_000).await;
    check!(lines() == [1], "her call started after its OutcomeUnknown");
    Ok(())
}
