use std::collections::BTreeMap;

use futures_util::future::try_join_all;
use grano::{ErrorKind, Result};
use grano_vat::untyped::Raw;

use crate::objects::{Note, Reader, Shelf, eventually, files_of};
use crate::tickets::{assert_refused, pair};

#[tokio::test]
async fn state_comes_back_after_a_restart() -> Result<()> {
    let (site, [host, _client], carol, alice) = pair().await?;
    let files = [("old".to_owned(), "gone".to_owned())].into_iter().collect();
    let shelf = carol.create("shelf", Shelf { files, ..Shelf::default() }).await?;
    let (grant, reader) =
        (carol.mint_for(&shelf, "shelf").outright().await?, carol.mint::<Reader>("shelf").outright().await?);
    let note = alice.open::<Note>(carol.mint::<Note>("four").outright().await?.ticket()).await?;
    let shelf = alice.open::<Shelf>(grant.ticket());
    shelf.clear().await?;
    let mut expected: BTreeMap<_, _> =
        (0..3000).map(|n| (format!("file {n}"), format!("text {n}"))).collect();
    expected.insert("long ".repeat(10_000), "a name longer than any key of the ledger".into());
    try_join_all(expected.iter().map(|(name, text)| shelf.put(name, text))).await?;
    shelf.remove("file 7").await?;
    expected.remove("file 7");
    shelf.extend("file 8", " and more").await?;
    expected.insert("file 8".into(), "text 8 and more".into());
    assert_eq!(shelf.bump_after_asking(&note).await?, 4);
    assert_eq!(shelf.bump_and_panic().await.unwrap_err().kind(), ErrorKind::Failed);
    assert_eq!(shelf.count_later().await?, 4);
    host.close().await;

    let _host = site.start().await;
    let shelf = alice.open::<Shelf>(grant.ticket()).await?;
    assert_eq!(files_of(&shelf).await?, expected);
    assert_eq!(shelf.bump().await?, 5);
    assert_eq!(alice.open::<Reader>(reader.ticket()).count().await?, 5);
    Ok(())
}

#[tokio::test]
async fn saved_references_come_back_broken_and_tickets_usable() -> Result<()> {
    let (site, [host, _client], carol, _) = pair().await?;
    let ticket = carol.mint::<Note>("plan").outright().await?.into_ticket();
    let note = carol.open::<Note>(&ticket).await?;
    let state =
        Shelf { held: grano::UntilRestart(vec![note; 50_000]), ticket: Some(ticket), ..Shelf::default() };
    assert_eq!(carol.create("shelf", state).await?.count_broken().await?, (0, 50_000));
    host.shutdown().await;

    let host = site.start().await;
    let shelf = host.peer("carol").await?.load::<Shelf>("shelf").await?;
    assert_eq!(shelf.count_broken().await?, (50_000, 50_000));
    assert_eq!(shelf.follow_ticket().await?, "plan");
    Ok(())
}

#[tokio::test]
async fn a_turn_that_saves_nothing_does_not_overtake_one_that_does() -> Result<()> {
    let (_site, _nodes, carol, _) = pair().await?;
    let shelf = carol.create("shelf", Shelf::default()).await?;
    let note = carol.open::<Note>(carol.mint::<Note>("log").outright().await?.ticket()).await?;
    let turns = (1..=500).flat_map(|n| [shelf.bump_and_tell(&note), shelf.tell(&note, 1000 + n)]);
    try_join_all(turns).await?;
    assert_eq!(note.lines().await?, Vec::from_iter((1..=500).flat_map(|n| [n, 1000 + n])));
    Ok(())
}

#[tokio::test]
async fn a_put_writes_only_its_own_row() -> Result<()> {
    let (_site, _nodes, carol, _) = pair().await?;
    let shelf = carol.create("shelf", Shelf::default()).await?;
    // Together these are several times what one write can carry.
    for n in 0..30 {
        shelf.put(n.to_string(), "x".repeat(1 << 20)).await?;
    }
    assert_eq!(shelf.bump().await?, 1);
    Ok(())
}

#[tokio::test]
async fn a_change_that_cannot_be_saved_is_undone_with_all_after_it() -> Result<()> {
    let (_site, _nodes, carol, _) = pair().await?;
    let shelf = carol.create("shelf", Shelf::default()).await?;
    let grant = carol.mint::<Reader>("shelf").outright().await?;
    let old_reader = carol.open::<Reader>(grant.ticket()).await?;
    let (before, huge, after) = (shelf.put("a", "kept"), shelf.put_huge("b"), shelf.put("c", "lost"));
    before.await?;
    let error = huge.await.unwrap_err();
    assert!(error.to_string().contains("undone"), "{error}");
    assert!(after.await.is_err());
    assert!(shelf.count().await.unwrap_err().is_broken());
    assert!(old_reader.count().await.unwrap_err().is_broken());
    assert_eq!(carol.open::<Reader>(grant.ticket()).count().await?, 0);
    let files = files_of(&carol.load("shelf").await?).await?;
    assert_eq!(files, BTreeMap::from([("a".into(), "kept".into())]));
    Ok(())
}

#[tokio::test]
async fn a_deleted_object_stays_deleted() -> Result<()> {
    let (_site, _nodes, carol, alice) = pair().await?;
    let shelf = carol.create("shelf", Shelf::default()).await?;
    carol.create("other", Shelf::default()).await?;
    assert!(
        carol.create("shelf", Shelf::default()).await.unwrap_err().to_string().contains("already exists")
    );
    assert!(carol.mint::<Shelf>("never made").outright().await.is_err());
    assert!(carol.mint_for(&shelf, "other").outright().await.is_err());
    let grant = carol.mint::<Shelf>("shelf").outright().await?;

    let writer =
        carol.spawn(async move { while try_join_all((0..20).map(|_| shelf.bump())).await.is_ok() {} });
    assert!(carol.delete::<Shelf>("shelf").await?);
    writer.await?;
    assert!(!carol.delete::<Shelf>("shelf").await?);
    assert_refused(&alice, grant.ticket()).await;
    assert!(carol.grants().await?.is_empty());
    assert_refused(&alice, carol.mint::<Reader>("shelf").outright().await?.ticket()).await;
    assert_eq!(carol.saved_objects().await?.iter().map(|name| &*name.key).collect::<Vec<_>>(), ["other"]);
    assert!(carol.create("shelf", Shelf::default()).await.unwrap_err().to_string().contains("deleted"));
    Ok(())
}

#[tokio::test]
async fn an_unused_object_leaves_memory_and_a_cleared_table_leaves_the_ledger() -> Result<()> {
    let (site, [host, _client], carol, _) = pair().await?;
    let idle = carol.raw().stats().objects;
    let shelf = carol.create("shelf", Shelf::default()).await?;
    shelf.put("big", "x".repeat(1 << 20)).await?;
    shelf.clear().await?;
    shelf.put("small", "kept").await?;
    drop(shelf);
    eventually("the shelf is unloaded", async || carol.raw().stats().objects == idle).await;
    assert_eq!(files_of(&carol.load("shelf").await?).await?.len(), 1);

    // The log may still hold one copy of the big row. The records must not hold a second.
    let backup = site.scratch.path().join("backup");
    host.backup(&backup).await?;
    assert!(std::fs::metadata(backup).unwrap().len() < 3 << 19);
    Ok(())
}

#[tokio::test]
async fn a_saved_object_hears_at_once_that_a_send_is_on_a_broken_reference() -> Result<()> {
    let (_site, _nodes, carol, _) = pair().await?;
    let shelf = carol.create("shelf", Shelf::default()).await?;
    let grant = carol.mint::<Note>("log").outright().await?;
    let note = carol.open::<Note>(grant.ticket()).await?;
    carol.revoke(grant.id()).await?;
    assert!(shelf.tell(&note, 1).await.is_err());
    assert!(shelf.bump_and_tell(&note).await.is_err());
    Ok(())
}
