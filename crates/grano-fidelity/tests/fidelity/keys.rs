//! Keys whose `Ord` disagrees with their bytes.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use grano::{Result, Table};
use proptest::prelude::*;
use proptest::strategy::ValueTree;
use proptest::test_runner::TestRunner;
use serde::{Deserialize, Serialize};

use crate::rollbacks::refused;
use crate::support::{Disk, Holder, accepted};

/// Equal whatever its case.
#[derive(Clone, Debug, grano::Data, Serialize, Deserialize)]
pub struct Name(pub String);

impl Ord for Name {
    fn cmp(&self, other: &Self) -> Ordering {
        self.0.to_lowercase().cmp(&other.0.to_lowercase())
    }
}

impl PartialOrd for Name {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Name {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Name {}

#[derive(Clone, Debug, grano::Data, Serialize, Deserialize)]
pub enum Step {
    Insert(Name, u8),
    Remove(Name),
    Raise(Name),
    RetainBelow(u8),
}

#[derive(Default, Serialize, Deserialize)]
pub struct Directory {
    pub rows: Table<Name, u8>,
}

/// For a `Table` and for the `BTreeMap` that it must match.
macro_rules! take {
    ($rows:expr, $steps:expr) => {
        for step in $steps {
            match step {
                Step::Insert(name, value) => _ = $rows.insert(name, value),
                Step::Remove(name) => _ = $rows.remove(&name),
                Step::Raise(name) => $rows.get_mut(&name).into_iter().for_each(|value| *value |= 1),
                Step::RetainBelow(limit) => $rows.retain(|_, value| *value < limit),
            }
        }
    };
}

#[grano::object]
impl Directory {
    pub fn take(&mut self, steps: Vec<Step>) {
        take!(self.rows, steps);
    }

    pub fn show(&self) -> String {
        format!("{:?}", self.rows)
    }
}

#[tokio::test]
async fn rows_come_back_as_they_were_however_their_keys_were_spelled() -> Result<()> {
    let name = || "[a-cA-C]{2}".prop_map(Name);
    let step = prop_oneof![
        6 => (name(), any::<u8>()).prop_map(|(name, value)| Step::Insert(name, value)),
        3 => name().prop_map(Step::Remove),
        2 => name().prop_map(Step::Raise),
        1 => any::<u8>().prop_map(Step::RetainBelow),
    ];
    let (turn, mut runner) = (prop::collection::vec(step, 1..8), TestRunner::deterministic());
    let (mut disk, mut model) = (Disk::new(), BTreeMap::<Name, u8>::new());
    let mut directory = disk.create(Directory::default()).await?;
    for _ in 0..8 {
        for _ in 0..20 {
            let steps = turn.new_tree(&mut runner).unwrap().current();
            directory.take(&steps).await?;
            take!(model, steps);
        }
        directory = disk.restart::<Directory>().await?;
        assert_eq!(directory.show().await?, format!("{model:?}"));
    }
    Ok(())
}

#[tokio::test]
async fn keys_that_differ_only_in_what_is_not_saved_are_refused() -> Result<()> {
    #[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
    struct Key(u8, #[serde(skip)] u8);
    let table = |keys: [Key; 2]| Table::from_iter(keys.map(|key| (key, ())));
    assert_eq!(
        accepted([table([Key(1, 0), Key(2, 0)]), table([Key(1, 0), Key(1, 1)])]).await?,
        [true, false]
    );
    Ok(())
}

#[tokio::test]
async fn none_and_some_none_are_two_keys() -> Result<()> {
    assert_eq!(accepted([Table::from_iter([(None, 1), (Some(None), 2), (Some(Some(0)), 3)])]).await?, [true]);
    Ok(())
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct User {
    user: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Device {
    user: u8,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    device: Option<u8>,
}

#[tokio::test]
async fn a_row_that_older_code_has_edited_is_not_overwritten_by_one_with_another_key() -> Result<()> {
    let (mut disk, key) = (Disk::new(), |device| Device { user: 1, device });
    disk.create(Holder { value: Table::from_iter([(key(Some(2)), 100u8)]) }).await?;
    disk.with(|rows: &mut Table<User, u8>| rows.insert(User { user: 1 }, 101)).await?;
    let carol = disk.start::<Holder<Table<Device, u8>>>().await?;
    for count in [5, 6] {
        Holder::with(&carol, "it", move |rows: &mut Table<Device, u8>| rows.insert(key(None), count)).await?;
    }
    assert_eq!(disk.copy::<Table<_, _>>().await?, Table::from_iter([(key(None), 6u8), (key(Some(2)), 101)]));
    disk.with(move |rows: &mut Table<Device, u8>| rows.remove(&key(None))).await?;
    assert_eq!(disk.copy::<Table<_, _>>().await?, Table::from_iter([(key(Some(2)), 101u8)]));
    Ok(())
}

#[tokio::test]
async fn a_table_is_not_rebuilt_by_code_that_sees_two_of_its_rows_as_one() -> Result<()> {
    // Which row older code sees depends on the keys' hashes.
    for user in 0..4 {
        let rows = Table::from_iter([None, Some(2)].map(|device| (Device { user, device }, 7u8)));
        refused(rows, |rows: &mut Table<User, u8>| *rows = rows.clone(), "takes for equal").await?;
    }
    Ok(())
}
