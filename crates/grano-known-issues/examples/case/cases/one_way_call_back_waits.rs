//! A call back through a facet ends, by a reply or an error, also if a one-way message's method has made it.

use grano::Fallible;
use grano::testing::{Network, give};
use tokio::time::timeout;

use crate::router::{self, Author, Pad};
use crate::stage::{check, is_control, secs};

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (alice, carol) = (network.peer().await, network.peer().await);
    let (router, first) = router::host(&carol, &Pad::default());
    let (router, first) = (give(&carol, &router, &alice).await?, give(&carol, &first, &alice).await?);

    let consulted = first.consult(alice.host(Author(router, !is_control())));
    check!(timeout(secs(1800), consulted).await.is_ok(), "the call back still waits after half an hour");
    Ok(())
}
