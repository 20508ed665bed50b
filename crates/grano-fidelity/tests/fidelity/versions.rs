//! Only a migration makes values up, and what it makes is saved before anybody sees it.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use futures_util::future::try_join_all;
use grano::{Data, Node, Removed, Result, Table, Unsaved};
use serde::{Deserialize, Deserializer};

use crate::support::{Disk, assert_says, eventually, run, runs};

/// Another number each time, as a clock or a generated id is.
fn fresh() -> u64 {
    static NEXT: AtomicU64 = AtomicU64::new(1);
    NEXT.fetch_add(1, SeqCst)
}

fn time_or_flag<'de, D: Deserializer<'de>>(from: D) -> Result<Option<u64>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged)]
    enum Stored {
        Time(Option<u64>),
        Flag(bool),
    }
    Ok(match Stored::deserialize(from)? {
        Stored::Time(time) => time,
        Stored::Flag(flag) => flag.then(fresh),
    })
}

runs!(flag, Invite { accepted: bool });
runs!(unraised, Invite { #[serde(deserialize_with = "time_or_flag")] accepted: Option<u64> });
runs!(raised, #[data(version = 2, since = 1)] Invite { #[serde(deserialize_with = "time_or_flag")] accepted: Option<u64> });

#[tokio::test]
async fn a_time_that_a_migration_makes_up_stays() -> Result<()> {
    let mut disk = Disk::new();
    disk.create(flag::Invite { accepted: true }).await?;
    assert_says(
        disk.refusal::<unraised::Invite>().await,
        "`Invite.accepted` is not what version 1 has stored",
    );
    let first = disk.show::<raised::Invite>().await?;
    disk.node().close().await;
    assert_says(&first, "Some(");
    assert_eq!(disk.show::<raised::Invite>().await?, first);
    Ok(())
}

#[derive(Debug, Data)]
pub struct Line {
    text: String,
}

#[derive(Debug, Data)]
pub struct NumberedLine {
    text: String,
    #[serde(default = "fresh")]
    id: u64,
}

runs!(first, Book { pages: u32, lines: Table<u8, Line>, notes: BTreeMap<u8, u8>, fax: Option<String>, log: Table<u8, u8> });
runs!(second, #[data(version = 2, since = 1)] Book {
    pages: u32,
    lines: Table<u8, NumberedLine>,
    notes: Table<u8, u8>,
    fax: Removed<Option<String>>,
    log: Removed<Table<u8, u8>>,
});
runs!(third, #[data(version = 3, from = second::Book)] Book { pages: u8, lines: Table<u8, NumberedLine>, notes: Table<u8, String> });
runs!(third_alone, #[data(version = 3, since = 1)] Book { pages: u8, lines: Table<u8, NumberedLine>, notes: Table<u8, String> });
runs!(forgetful, #[data(version = 2, since = 1)] Book { pages: u32, lines: Table<u8, Line>, notes: BTreeMap<u8, u8>, log: Table<u8, u8> });

impl TryFrom<second::Book> for third::Book {
    type Error = &'static str;

    fn try_from(old: second::Book) -> Result<Self, Self::Error> {
        let notes = old.notes.into_iter().map(|(key, note)| (key, note.to_string())).collect();
        Ok(Self { pages: old.pages.try_into().map_err(|_| "it is too long")?, lines: old.lines, notes })
    }
}

async fn library(pages: impl IntoIterator<Item = u32>) -> Result<Disk> {
    let mut disk = Disk::new();
    let carol = disk.start::<first::Book>().await?;
    let create = async |pages: u32| {
        let (lines, log) = (Table::from_iter([(1, Line { text: "a".into() })]), Table::from_iter([(1, 1)]));
        let book = first::Book { pages, lines, notes: [(2, 7)].into(), fax: Some("555".into()), log };
        carol.create(&pages.to_string(), book).await
    };
    try_join_all(pages.into_iter().map(create)).await?;
    Ok(disk)
}

#[tokio::test]
async fn a_program_migrates_across_several_versions_and_rows_keep_their_new_ids() -> Result<()> {
    let mut disk = library([5]).await?;
    let show =
        |it: &mut third::Book| (it.pages, it.lines[&1].text.clone(), it.lines[&1].id, it.notes[&2].clone());
    let before = run(&disk.start::<third::Book>().await?, "5", show).await?;
    assert_eq!((before.0, &*before.1, &*before.3), (5, "a", "7"));
    assert_eq!(run(&disk.start::<third::Book>().await?, "5", show).await?, before);
    assert_says(disk.refusal::<second::Book>().await, "it is stored at version 3");
    Ok(())
}

#[tokio::test]
async fn objects_that_nobody_opens_are_migrated_and_then_the_old_version_can_go() -> Result<()> {
    let mut disk = library(0..200).await?;
    assert_says(
        disk.refusal::<third_alone::Book>().await,
        "version 1 stores `Book.fax`, which this program does not name",
    );
    let mut starts = async || {
        disk.start::<third::Book>().await.unwrap();
        // Each of these runs is cut short, unless it is the last.
        tokio::time::sleep(std::time::Duration::from_millis(fresh() * 20 % 2000)).await;
        disk.node().close().await;
        disk.start::<third_alone::Book>().await.is_ok()
    };
    eventually("no object is left at version 1", &mut starts).await;
    let carol = disk.start::<third_alone::Book>().await?;
    for pages in 0..200 {
        let look = |it: &mut third_alone::Book| (it.pages, it.lines.len(), it.notes[&2].clone());
        assert_eq!(run(&carol, &pages.to_string(), look).await?, (pages, 1, "7".into()));
    }
    Ok(())
}

#[tokio::test]
async fn one_object_that_cannot_be_migrated_stops_only_its_type_and_nothing_is_written() -> Result<()> {
    let mut disk = library([1, 2, 300, 4]).await?;
    disk.stop().await;
    let builder = Node::builder().data_dir(disk.folder.path().join("data"));
    let node = builder.saved::<third::Book>().saved::<flag::Invite>().start().await?;
    let carol = node.peer("carol").await?;
    let error = carol.load::<third::Book>("1").await.unwrap_err();
    assert_says(&error, r#"since Book "300" of "carol" cannot be migrated to version 3"#);
    assert_says(&error, "it is too long");
    let new = third::Book { pages: 0, lines: Table::new(), notes: Table::new() };
    assert_says(carol.create("new", new).await.unwrap_err(), "no Book is served");
    assert_eq!(Vec::from_iter(node.load_check().failures.iter().map(|it| &*it.object.key)), ["300"]);
    carol.create("other", flag::Invite { accepted: true }).await?;
    node.shutdown().await;

    let carol = disk.start::<first::Book>().await?;
    for key in ["1", "2", "300", "4"] {
        assert_eq!(run(&carol, key, |it: &mut first::Book| it.log.len()).await?, 1);
    }

    let carol = disk.start::<third::Book>().await?;
    assert!(carol.load::<third::Book>("1").await.is_err());
    carol.delete::<third::Book>("300").await?;
    assert_eq!(run(&carol, "1", |it: &mut third::Book| it.pages).await?, 1);
    Ok(())
}

#[tokio::test]
async fn the_check_does_not_pass_while_more_than_it_listed_cannot_be_migrated() -> Result<()> {
    let mut disk = library(300..325).await?;
    let carol = disk.start::<third::Book>().await?;
    eventually("the trial lists ten", async || disk.node().load_check().failures.len() == 10).await;
    for pages in 300..325 {
        let check = disk.node().load_check();
        assert!(check.is_pending || !check.failures.is_empty(), "it passed before {pages} was deleted");
        carol.delete::<third::Book>(&pages.to_string()).await?;
    }
    let passes = |check: grano::LoadCheck| !check.is_pending && check.failures.is_empty();
    eventually("the check passes", async || passes(disk.node().load_check())).await;
    Ok(())
}

runs!(
    zero,
    Limit {
        #[serde(default)]
        most: u64
    }
);
runs!(
    five,
    #[data(version = 2, since = 1)]
    Limit {
        #[serde(default = "fresh")]
        most: u64
    }
);
runs!(
    renamed,
    #[data(version = 2, since = 1)]
    Limit {
        #[serde(default)]
        max: u64
    }
);

#[tokio::test]
async fn a_blank_that_was_left_out_is_not_read_as_another_value() -> Result<()> {
    let mut disk = Disk::new();
    disk.create(zero::Limit { most: 0 }).await?;
    assert_says(disk.refusal::<five::Limit>().await, "leaves `Limit.most` out while it is blank");
    assert_says(
        disk.refusal::<renamed::Limit>().await,
        "stores `Limit.most`, which this program does not name",
    );
    assert_says(library([1]).await?.refusal::<forgetful::Book>().await, "make it `grano::Removed<_>`");
    Ok(())
}

#[derive(Debug, Data)]
pub struct Cached {
    #[serde(skip)]
    hits: u32,
}

runs!(
    skipping,
    Door {
        #[serde(skip)]
        knocks: u32
    }
);
runs!(skipping_in_rows, Door { rows: Table<u8, Vec<Cached>> });
runs!(declaring, Door { knocks: Unsaved<u32> });

#[tokio::test]
async fn a_field_that_would_not_come_back_must_say_so() -> Result<()> {
    let mut disk = Disk::new();
    assert_says(disk.refusal::<skipping::Door>().await, "serde skips the field `knocks`");
    assert_says(disk.refusal::<skipping_in_rows::Door>().await, "make it `grano::Unsaved<_>`");
    disk.create(declaring::Door { knocks: Unsaved(3) }).await?;
    assert_eq!(disk.with(|it: &mut declaring::Door| *it.knocks).await?, 0);
    Ok(())
}

runs!(titled, Post { title: String, pins: [u8; 4] });
runs!(
    without_alias,
    #[data(version = 2, since = 1)]
    Post {
        #[serde(default)]
        name: String,
        pins: [u8; 4]
    }
);
runs!(more_pins, Post { title: String, pins: [u8; 8] });

#[tokio::test]
async fn a_forgotten_alias_or_a_longer_array_refuses_the_start() -> Result<()> {
    let mut disk = Disk::new();
    disk.create(titled::Post { title: "Roof".into(), pins: [0; 4] }).await?;
    assert_says(
        disk.refusal::<without_alias::Post>().await,
        "stores `Post.title`, which this program does not name",
    );
    assert_says(disk.refusal::<more_pins::Post>().await, "`Post.pins` is not what version 1 has stored");
    Ok(())
}

fn in_cents<'de, D: Deserializer<'de>>(from: D) -> Result<u64, D::Error> {
    u64::deserialize(from).map(|dollars| dollars * 100)
}

runs!(dollars, Account { balance: u64 });
runs!(
    cents,
    #[data(version = 2, from = dollars::Account)]
    Account { balance: u64 }
);
runs!(
    tidied,
    #[data(version = 2, since = 1)]
    Account { balance: u64 }
);
runs!(
    tidied_3,
    #[data(version = 3, since = 1)]
    Account { balance: u64 }
);
runs!(
    by_serde,
    #[data(version = 3, since = 1)]
    Account {
        #[serde(deserialize_with = "in_cents")]
        balance: u64
    }
);
runs!(
    chained,
    #[data(version = 3, from = cents::Account)]
    Account { balance: u64 }
);

impl From<dollars::Account> for cents::Account {
    fn from(old: dollars::Account) -> Self {
        // The one conversion that is not the trial's fails, so that the migration stays unfinished.
        static CONVERSIONS: AtomicU64 = AtomicU64::new(0);
        assert!(
            old.balance != 7 || CONVERSIONS.fetch_add(1, SeqCst) == 0 || IS_MENDED.load(SeqCst),
            "on purpose"
        );
        Self { balance: old.balance * 100 }
    }
}

static IS_MENDED: AtomicBool = AtomicBool::new(false);

impl From<cents::Account> for chained::Account {
    fn from(cents::Account { balance }: cents::Account) -> Self {
        Self { balance }
    }
}

#[tokio::test]
async fn an_unfinished_migration_is_finished_the_same_way_or_not_at_all() -> Result<()> {
    let mut disk = Disk::new();
    let carol = disk.start::<dollars::Account>().await?;
    for balance in [5, 7] {
        carol.create(&balance.to_string(), dollars::Account { balance }).await?;
    }
    let carol = disk.start::<cents::Account>().await?;
    assert_eq!(run(&carol, "5", |it: &mut cents::Account| it.balance).await?, 500);

    let unfinished = "its migration from version 1 has not ended";
    assert_says(disk.refusal::<tidied::Account>().await, unfinished);
    assert_says(disk.refusal::<tidied_3::Account>().await, unfinished);
    assert_says(disk.refusal::<by_serde::Account>().await, unfinished);
    IS_MENDED.store(true, SeqCst);
    let carol = disk.start::<chained::Account>().await?;
    for (key, cents) in [("5", 500), ("7", 700)] {
        assert_eq!(run(&carol, key, |it: &mut chained::Account| it.balance).await?, cents);
    }
    Ok(())
}

runs!(
    cents_only,
    #[data(version = 2)]
    Account { balance: u64 }
);
runs!(
    since_cents,
    #[data(version = 3, since = 2)]
    Account { balance: u64 }
);
runs!(
    mills,
    #[data(version = 3, from = dollars::Account)]
    Account { balance: u64 }
);

impl From<dollars::Account> for mills::Account {
    fn from(old: dollars::Account) -> Self {
        Self { balance: old.balance * 1000 }
    }
}

#[tokio::test]
async fn a_program_reads_only_the_versions_that_it_declares() -> Result<()> {
    let mut disk = Disk::new();
    disk.create(dollars::Account { balance: 5 }).await?;
    assert_says(disk.refusal::<cents_only::Account>().await, "it is stored at version 1");
    assert_says(disk.refusal::<since_cents::Account>().await, "first run a release that migrates it");
    assert_eq!(disk.with(|it: &mut mills::Account| it.balance).await?, 5000);

    let mut disk = Disk::new();
    disk.create(cents_only::Account { balance: 500 }).await?;
    assert_says(disk.refusal::<mills::Account>().await, "it is stored at version 2");
    assert_eq!(disk.with(|it: &mut since_cents::Account| it.balance).await?, 500);
    Ok(())
}

#[tokio::test]
async fn a_program_that_raises_two_types_migrates_neither_if_one_fails() -> Result<()> {
    let mut disk = library([300]).await?;
    disk.create(flag::Invite { accepted: true }).await?;
    disk.stop().await;
    let builder = || Node::builder().data_dir(disk.folder.path().join("data"));
    let newer = || builder().saved::<third::Book>().saved::<raised::Invite>().start();

    let node = newer().await?;
    let error = node.peer("carol").await?.load::<raised::Invite>("it").await.unwrap_err();
    assert_says(error, r#"no Invite is served, and none has been changed, since Book "300""#);
    node.shutdown().await;

    let node = builder().saved::<first::Book>().saved::<flag::Invite>().start().await?;
    let carol = node.peer("carol").await?;
    assert!(run(&carol, "it", |it: &mut flag::Invite| it.accepted).await?);
    run(&carol, "300", |it: &mut first::Book| it.pages = 30).await?;
    node.shutdown().await;

    let node = newer().await?;
    assert!(run(&node.peer("carol").await?, "it", |it: &mut raised::Invite| it.accepted.is_some()).await?);
    Ok(())
}

#[tokio::test]
async fn nor_does_it_make_the_first_object_of_the_other() -> Result<()> {
    let mut disk = library([300]).await?;
    disk.stop().await;
    let builder = || Node::builder().data_dir(disk.folder.path().join("data"));
    let node = builder().saved::<third::Book>().saved::<raised::Invite>().start().await?;
    let error = node.peer("carol").await?.create("it", raised::Invite { accepted: None }).await.unwrap_err();
    assert_says(error, "no Invite is served");
    node.shutdown().await;
    builder().saved::<first::Book>().saved::<flag::Invite>().start().await.map(drop)
}

#[tokio::test]
async fn a_type_with_no_object_left_is_migrated_too() -> Result<()> {
    let mut disk = Disk::new();
    disk.create(dollars::Account { balance: 5 }).await?;
    disk.start::<dollars::Account>().await?.delete::<dollars::Account>("it").await?;
    disk.start::<cents::Account>().await?;
    eventually("the check ends", async || !disk.node().load_check().is_pending).await;
    // Writes commit in order.
    disk.node().peer("dave").await?;
    disk.start::<cents_only::Account>().await.map(drop)
}
