//! After a first burst, the messages of a sender who awaits `ready()` wait about 0.2 s.
//!
//! Alice sends so for a minute, through a facet whose target takes 10 ms for each.

use grano::Fallible;
use grano::testing::{Network, give};
use tokio::time::Instant;

use crate::forwards::{Doc, Facet, lines};
use crate::stage::{check, is_control, pause, secs};

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (alice, carol) = (network.peer().await, network.peer().await);
    let doc = carol.host(Doc);
    let facet = give(&carol, &if is_control() { doc.cast() } else { carol.host(Facet(doc)) }, &alice).await?;
    let (began, mut sent) = (Instant::now(), 0);
    while began.elapsed() < secs(60) {
        facet.ready().await;
        facet.oneway().append(sent, 10)?;
        sent += 1;
        pause(1).await;
    }
    let waiting = sent - lines().len() as u64;
    check!(waiting < 200, "{waiting} of a polite sender's messages wait");
    Ok(())
}
