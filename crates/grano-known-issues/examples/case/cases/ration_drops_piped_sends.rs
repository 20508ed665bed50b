//! Overload refuses a message before it is accepted, and drops none afterwards.
//!
//! Alice overloads Carol with calls. Meanwhile she sends lines on a promise that is pipelined on another.

use grano::Fallible;
use grano::testing::Network;

use crate::forwards::{Doc, Folder, lines};
use crate::stage::{check, is_control, offer, pause};

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (alice, carol) = (network.peer().await, network.peer().await);
    let busy = offer(&carol, Doc, &alice).await?;
    let folder = offer(&carol, Folder(vec![carol.host(Doc)]), &alice).await?;
    carol.throttle(Some(2_000.0));
    tokio::spawn(async move {
        for _ in 0..1_600 {
            (0..if is_control() { 1 } else { 25 }).for_each(|_| drop(busy.compute(0)));
            pause(5).await;
        }
    });

    let mut accepted = 0;
    for line in 0..1_000 {
        folder.ready().await;
        let copy = folder.copy();
        copy.ready().await;
        let doc = copy.get(0);
        doc.ready().await;
        accepted += usize::from(doc.oneway().append(line, 0).is_ok());
        pause(5).await;
    }
    pause(60_000).await;
    let lost = accepted - lines().len();
    check!(lost == 0, "{lost} of {accepted} accepted messages are lost");
    Ok(())
}
