//! Saved objects and grants on a test network whose clock is paused.

use std::time::Duration;

use grano::testing::{Network, give};
use grano::{ErrorKind, Result};
use tokio::time::sleep;

use crate::objects::{Shelf, builder};
use crate::sites::Cluster;

const MINUTE: Duration = Duration::from_secs(60);

#[tokio::test(start_paused = true)]
async fn the_clock_waits_for_saves() -> Result<()> {
    let (network, folder) = (Network::new(), tempfile::tempdir().unwrap());
    let start = || network.node(builder().data_dir(folder.path().join("data")));
    let (alice, node) = (network.peer().await, start().await?);
    let carol = node.peer("carol").await?;
    let shelf = give(&carol, &carol.create("shelf", Shelf::default()).await?, &alice).await?;
    let grant = carol.mint::<Shelf>("shelf").outright().await?;
    for count in 1..=50 {
        assert_eq!(shelf.bump().await?, count);
    }
    node.shutdown().await;

    let _node = start().await?;
    assert_eq!(alice.open::<Shelf>(grant.ticket()).bump().await?, 51);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn the_clock_waits_for_keepers() -> Result<()> {
    let cluster = Cluster::in_memory(true).await;
    let shelf = cluster.carol().await.create("shelf", Shelf::default()).await?;
    for count in 1..=10 {
        assert_eq!(shelf.bump().await?, count);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_grant_expires_by_it_also_across_a_restart() -> Result<()> {
    let (network, folder) = (Network::new(), tempfile::tempdir().unwrap());
    let start = || network.node(builder().data_dir(folder.path().join("data")));
    let (alice, node) = (network.peer().await, start().await?);
    let carol = node.peer("carol").await?;
    carol.create("shelf", Shelf::default()).await?;
    let short = carol.mint::<Shelf>("shelf").expires_in(MINUTE).outright().await?;
    sleep(2 * MINUTE).await;
    let long = carol.mint::<Shelf>("shelf").expires_in(2 * MINUTE).outright().await?;
    assert_eq!(alice.open::<Shelf>(short.ticket()).await.unwrap_err().kind(), ErrorKind::Refused);
    node.shutdown().await;

    let _node = start().await?;
    assert_eq!(alice.open::<Shelf>(short.ticket()).await.unwrap_err().kind(), ErrorKind::Refused);
    let shelf = alice.open::<Shelf>(long.ticket()).await?;
    assert_eq!(shelf.bump().await?, 1);
    sleep(2 * MINUTE).await;
    assert!(shelf.bump().await.is_err());
    Ok(())
}
