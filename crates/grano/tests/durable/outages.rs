//! A home with `takeover` off, while it hears from neither keeper.

use std::time::Duration;

use futures_util::FutureExt;
use grano::{ErrorKind, Result};
use tokio::task::unconstrained;
use tokio::time::{sleep, timeout};

use crate::objects::{Note, Reader, Shelf, eventually};
use crate::sites::Cluster;

fn cut_keepers_off(cluster: &Cluster) {
    for keeper in [1, 2] {
        cluster.network().cut(cluster.node(0), cluster.node(keeper));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn readers_are_served_while_an_unloaded_objects_save_waits() -> Result<()> {
    let cluster = Cluster::in_memory(false).await;
    let (alice, carol) = (&cluster.alice, cluster.carol().await);
    let own = carol.create("shelf", Shelf::default()).await?;
    let (grant, facet) =
        (carol.mint::<Shelf>("shelf").outright().await?, carol.mint::<Reader>("shelf").outright().await?);
    own.bump().await?;

    cut_keepers_off(&cluster);
    // A save that is refused unloads the object at once, as giving up on the one before it would after 30 s.
    let (_waiting, _refused) = (own.bump(), own.put_huge("huge"));
    own.broken().await;
    let open = async || timeout(Duration::from_secs(25), alice.open::<Shelf>(grant.ticket())).await.unwrap();
    let shelf = open().await?;
    assert_eq!(shelf.count().await?, 1);
    assert_eq!(shelf.bump().await.unwrap_err().kind(), ErrorKind::Failed);
    let (shelf, reader) = (open().await?, alice.open::<Reader>(facet.ticket()).await?);
    assert_eq!((shelf.count().await?, reader.count().await?), (1, 1));

    cluster.network().heal();
    eventually("the save that waited is seen", async || shelf.count().await.is_err()).await;
    assert_eq!(open().await?.bump().await?, 3);
    assert_eq!(alice.open::<Reader>(facet.ticket()).count().await?, 3);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn revocations_that_fill_the_queue_undo_no_neighbours_write() -> Result<()> {
    let cluster = Cluster::in_memory(false).await;
    let (carol, dave) = (cluster.carol().await, cluster.node(0).peer("dave").await?);
    let shelf = dave.create("shelf", Shelf::default()).await?;
    let grant = carol.mint::<Note>(&"k".repeat(250)).outright().await?.id();

    cut_keepers_off(&cluster);
    // None commits, so each queues the same deletion again.
    let refusal =
        std::iter::repeat_with(|| unconstrained(carol.revoke(grant)).now_or_never()).flatten().next();
    assert_eq!(refusal.unwrap().unwrap_err().kind(), ErrorKind::Overloaded);
    let saving = shelf.put("name", "x".repeat(1000));
    sleep(Duration::from_millis(500)).await;
    cluster.network().heal();
    saving.await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_retry_outlasts_an_object_that_is_loaded_only_for_reading() -> Result<()> {
    let cluster = Cluster::in_memory(false).await;
    let (alice, carol) = (&cluster.alice, cluster.carol().await);
    let own = carol.create("shelf", Shelf::default()).await?;
    let grant = carol.mint::<Shelf>("shelf").outright().await?;

    cut_keepers_off(&cluster);
    let (_waiting, _refused) = (own.bump(), own.put_huge("huge"));
    own.broken().await;
    let failures = std::cell::Cell::new(0);
    let attempt = || async {
        let outcome = async { alice.open::<Shelf>(grant.ticket()).await?.bump().await }.await;
        if outcome.as_ref().is_err_and(|error| error.kind() == ErrorKind::Failed)
            && failures.replace(failures.get() + 1) == 2
        {
            cluster.network().heal();
        }
        outcome
    };
    assert_eq!(grano::retry(attempt).await?, 2);
    Ok(())
}
