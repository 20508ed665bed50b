//! A forward that waits for a busy target holds up only its own sender.
//!
//! Alice's forwards wait at a folder. Dave fetches from it many times, and she shares it with a friend.

use grano::Fallible;
use grano::testing::{Network, give};
use tokio::time::timeout;

use crate::forwards::{Doc, Folder};
use crate::stage::{check, is_control, pause, secs};

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (alice, carol) = (network.peer().await, network.peer().await);
    let (busy, idle) = (carol.host(Doc), carol.host(Doc));
    busy.oneway().append(0, 600_000)?;
    let folder = carol.host(Folder(vec![busy, idle]));
    let alices = give(&carol, &folder, &alice).await?;
    let bobs = give(&carol, &folder, &network.peer().await).await?;
    let daves = give(&carol, &folder, &network.peer().await).await?;

    for line in 0..5_000 {
        alices.ready().await;
        alices.oneway().append_to(0, line)?;
    }
    pause(500).await;
    for _ in 0..if is_control() { 500 } else { 1_100 } {
        daves.get(0).await?;
    }
    let _friends = give(&alice, &alices, &network.peer().await).await?;
    pause(500).await;
    let answer = timeout(secs(20), bobs.append_to(1, 0)).await;
    check!(answer.is_ok(), "a bystander's call for an idle document has waited 20 s");
    Ok(answer??)
}
