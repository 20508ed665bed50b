//! What `d110e4e` could store beside plain values: fields that it carried, parked or doubled, and what locks held.
//!
//! `d110e4e_writer.rs` wrote the backup, which must never be written again by a later version.

use std::collections::BTreeMap;

use grano::{Data, Ref, Removed, Rest, Result, Table, Unsaved};

use crate::references::Listener;
use crate::support::{Disk, Runs, assert_says, runs};

fn restored() -> Result<Disk> {
    Disk::restored(include_bytes!("d110e4e.backup"))
}

/// It is the same when it is migrated, and after a restart.
async fn assert_opens_as<O: Runs>(disk: &mut Disk, expected: &str) -> Result<()> {
    for _ in 0..2 {
        assert_eq!(disk.show::<O>().await?, expected);
    }
    Ok(())
}

async fn refusal<O: Runs>(disk: &mut Disk) -> grano::Error {
    disk.with(|_: &mut O| ()).await.expect_err("it loaded")
}

runs!(carried_old, Carried { title: String });
runs!(carried_count, Carried { title: String, comments: u64 });
runs!(carried_new, Carried {
    title: String,
    #[serde(default)]
    tags: Vec<String>,
    #[serde(default)]
    comments: Table<u8, String>,
    listener: grano::UntilRestart<Option<Ref<Listener>>>,
});

#[tokio::test]
async fn carried_fields_and_tables_open_and_are_carried_on() -> Result<()> {
    let whole = r#"Carried { title: "Roof", tags: ["new"], comments: {1: "Ship it."}, listener: Some(Ref<fidelity::references::Listener>) }"#;
    assert_opens_as::<carried_new::Carried>(&mut restored()?, whole).await?;

    let disk = &mut restored()?;
    assert_says(refusal::<carried_count::Carried>(disk).await, "`comments`: expected u64, found a table");
    assert_opens_as::<carried_old::Carried>(disk, r#"Carried { title: "Roof" }"#).await?;
    assert_opens_as::<carried_new::Carried>(disk, whole).await
}

#[derive(Debug, Data)]
pub struct Item {
    name: String,
}

#[derive(Debug, Data)]
pub struct OpenItem {
    name: String,
    rest: Rest,
}

#[derive(Debug, Data)]
pub struct PricedItem {
    name: String,
    #[serde(default)]
    price: u32,
}

#[derive(Debug, Data)]
#[serde(tag = "kind")]
pub enum Plan {
    Free,
    Paid { seats: u8 },
}

runs!(deep_closed, Deep { edits: u8, list: Vec<Item>, rows: Table<u8, Item>, plan: Plan, ratio: f64 });
runs!(deep_narrow, Deep { edits: u8, list: Vec<OpenItem>, rows: Table<u8, OpenItem>, plan: Plan, ratio: f32 });
runs!(deep_open, Deep { edits: u8, list: Vec<OpenItem>, rows: Table<u8, OpenItem>, plan: Plan, ratio: f64 });
runs!(deep_new, Deep { edits: u8, list: Vec<PricedItem>, rows: Table<u8, PricedItem>, plan: Plan, ratio: f64 });

#[tokio::test]
async fn what_was_carried_deeper_opens_with_its_type_or_a_rest_and_is_never_dropped() -> Result<()> {
    let whole = r#"Deep { edits: 1, list: [PricedItem { name: "nail", price: 2 }], rows: {1: PricedItem { name: "saws", price: 30 }}, plan: Paid { seats: 3 }, ratio: 0.1 }"#;
    assert_opens_as::<deep_new::Deep>(&mut restored()?, whole).await?;

    let disk = &mut restored()?;
    assert_says(refusal::<deep_closed::Deep>(disk).await, "`list`: unknown field `price`");
    assert_says(refusal::<deep_narrow::Deep>(disk).await, "does not fit in an f32");
    disk.with(|it: &mut deep_open::Deep| it.rows.get_mut(&1).map(drop)).await?;
    assert_opens_as::<deep_new::Deep>(disk, whole).await
}

fn another() -> u64 {
    78
}

runs!(
    parked_old,
    Parked {
        edits: u8,
        #[serde(default = "another")]
        id: u64
    }
);
runs!(
    parked_new,
    Parked {
        edits: u8,
        #[serde(alias = "id")]
        number: u64
    }
);

#[tokio::test]
async fn a_parked_default_comes_back_only_to_code_that_lacks_the_new_name() -> Result<()> {
    assert_opens_as::<parked_old::Parked>(&mut restored()?, "Parked { edits: 1, id: 77 }").await?;
    assert_opens_as::<parked_new::Parked>(&mut restored()?, "Parked { edits: 1, number: 5 }").await
}

runs!(doubled, Doubled { edits: u8, #[serde(alias = "title")] name: Option<String> });
runs!(clashing, Clashing { #[serde(alias = "title")] name: Option<String> });
runs!(clashing_both, Clashing { title: Option<String>, name: Option<String> });

#[tokio::test]
async fn a_field_under_two_names_opens_as_one_unless_that_would_lose_a_value() -> Result<()> {
    let disk = &mut restored()?;
    assert_opens_as::<doubled::Doubled>(disk, r#"Doubled { edits: 1, name: Some("new") }"#).await?;
    assert_says(refusal::<clashing::Clashing>(disk).await, "`name` has two values");
    assert_opens_as::<clashing_both::Clashing>(disk, r#"Clashing { title: Some("old"), name: Some("new") }"#)
        .await
}

#[derive(Debug, Data)]
pub struct CountedItem {
    name: String,
    #[serde(default)]
    count: u32,
}

runs!(grown, Grown { rows: Table<u8, CountedItem>, fax: Removed<String>, log: Removed<Table<u8, u8>> });

#[tokio::test]
async fn rows_that_were_not_rewritten_open_beside_those_that_were() -> Result<()> {
    let disk = &mut restored()?;
    for _ in 0..2 {
        let rows =
            |it: &mut grown::Grown| Vec::from_iter(it.rows.values().map(|row| (row.name.clone(), row.count)));
        assert_eq!(
            disk.with(rows).await?,
            Vec::from_iter((0..100).map(|key| (key.to_string(), u32::from(key == 7))))
        );
    }
    Ok(())
}

/// Its `place` used to be written even as `None`, so each row has another place in the ledger now.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Data)]
pub struct Seat {
    row: u8,
    place: Option<u8>,
}

runs!(unlocked, Locked { lock: Table<Seat, u32>, count: u32, cache: Unsaved<u8>, gone: Removed<u8> });

#[tokio::test]
async fn what_locks_and_atomics_held_opens_without_them() -> Result<()> {
    let disk = &mut restored()?;
    let remove = |it: &mut unlocked::Locked| (it.count, it.lock.remove(&Seat { row: 1, place: None }));
    assert_eq!(disk.with(remove).await?, (3, Some(4)));
    assert_eq!(
        disk.with(|it: &mut unlocked::Locked| format!("{:?}", it.lock)).await?,
        "{Seat { row: 2, place: None }: 4}"
    );
    Ok(())
}

runs!(open_by_serde, #[derive(PartialEq, serde::Serialize, serde::Deserialize)] #[data(serde)] Open {
    rows: Table<u8, u8>,
    #[serde(flatten)]
    properties: BTreeMap<String, u8>,
});
runs!(open_declared, #[data(version = 2, from = open_by_serde::Open)] Open { rows: Table<u8, u8>, properties: BTreeMap<String, u8> });

impl From<open_by_serde::Open> for open_declared::Open {
    fn from(open_by_serde::Open { rows, properties }: open_by_serde::Open) -> Self {
        Self { rows, properties }
    }
}

#[tokio::test]
async fn a_table_in_a_type_that_only_serde_can_read_opens() -> Result<()> {
    let whole = r#"Open { rows: {1: 1}, properties: {"colour": 2} }"#;
    assert_opens_as::<open_by_serde::Open>(&mut restored()?, whole).await?;
    assert_opens_as::<open_declared::Open>(&mut restored()?, whole).await
}

runs!(
    carried_later,
    #[data(version = 2)]
    Carried { title: String }
);

#[tokio::test]
async fn a_program_that_no_longer_reads_version_1_leaves_it_alone() -> Result<()> {
    let disk = &mut restored()?;
    assert_says(refusal::<carried_later::Carried>(disk).await, "first run a release that migrates it");
    assert_opens_as::<carried_old::Carried>(disk, r#"Carried { title: "Roof" }"#).await
}
