//! Keys whose `Ord` disagrees with their bytes.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use grano::{Data, Result, Table, Value};
use proptest::prelude::*;
use proptest::strategy::ValueTree;
use proptest::test_runner::TestRunner;

use crate::support::{Disk, accepted, assert_says, runs};

/// Equal whatever its case.
#[derive(Clone, Debug, Data)]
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

#[derive(Clone, Debug, Data)]
pub enum Step {
    Insert(Name, u8),
    Remove(Name),
    Raise(Name),
    RetainBelow(u8),
}

#[derive(Default, Data)]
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
    #[derive(Clone, Debug, PartialEq, Eq, Data)]
    struct Key {
        saved: u8,
        hidden: grano::Unsaved<u8>,
    }
    impl Ord for Key {
        fn cmp(&self, other: &Self) -> Ordering {
            (self.saved, *self.hidden).cmp(&(other.saved, *other.hidden))
        }
    }
    impl PartialOrd for Key {
        fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
            Some(self.cmp(other))
        }
    }
    let key = |(saved, hidden)| (Key { saved, hidden: grano::Unsaved(hidden) }, ());
    let tables = [[(1, 0), (2, 0)], [(1, 0), (1, 1)]].map(|keys| Table::from_iter(keys.map(key)));
    assert_eq!(accepted(tables).await?, [true, false]);
    Ok(())
}

#[tokio::test]
async fn none_and_some_none_are_two_keys() -> Result<()> {
    assert_eq!(accepted([Table::from_iter([(None, 1), (Some(None), 2), (Some(Some(0)), 3)])]).await?, [true]);
    Ok(())
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Data)]
pub struct Seat {
    row: u8,
    place: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Data)]
pub struct Reordered {
    place: u8,
    row: u8,
}

runs!(before, Hall { seats: Table<Seat, u8> });
runs!(after, Hall { seats: Table<Reordered, u8> });

#[tokio::test]
async fn rows_are_found_after_their_keys_fields_have_changed_places() -> Result<()> {
    let mut disk = Disk::new();
    disk.create(before::Hall { seats: (1..3).map(|row| (Seat { row, place: 9 }, row)).collect() }).await?;
    disk.with(|it: &mut after::Hall| it.seats.remove(&Reordered { place: 9, row: 1 })).await?;
    disk.with(|it: &mut before::Hall| it.seats.insert(Seat { row: 2, place: 9 }, 7)).await?;
    assert_eq!(disk.show::<after::Hall>().await?, "Hall { seats: {Reordered { place: 9, row: 2 }: 7} }");
    Ok(())
}

runs!(exact, Guests { rows: Table<String, u8> });
runs!(caseless, Guests { rows: Table<Name, u8> });

#[tokio::test]
async fn code_that_takes_two_rows_for_one_is_refused() -> Result<()> {
    let mut disk = Disk::new();
    disk.create(exact::Guests { rows: Table::from_iter([("ann".into(), 1), ("ANN".into(), 2)]) }).await?;
    assert_says(disk.show::<caseless::Guests>().await.unwrap_err(), "takes two saved keys for one");
    Ok(())
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Data)]
pub enum Means {
    Cash,
    Credit,
    Debit,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Data)]
pub enum Fewer {
    Cash,
    #[serde(alias = "Credit", alias = "Debit")]
    Card,
}

runs!(apart, Till { rows: Table<Means, u32>, map: BTreeMap<Means, u32> });
runs!(aliased, #[data(version = 2, since = 1)] Till { rows: Table<Fewer, u32>, map: BTreeMap<Fewer, u32> });

#[tokio::test]
async fn a_migration_that_takes_two_keys_for_one_fails_its_trial() -> Result<()> {
    let (both, one) = ([(Means::Credit, 20), (Means::Debit, 300)], [(Means::Cash, 1), (Means::Debit, 300)]);
    for (rows, map) in [(both.clone(), one.clone()), (one, both)] {
        let (mut disk, till) = (Disk::new(), apart::Till { rows: Table::from_iter(rows), map: map.into() });
        let saved = format!("{till:?}");
        disk.create(till).await?;
        assert_says(disk.show::<aliased::Till>().await.unwrap_err(), "takes two saved keys for one");
        assert_eq!(disk.show::<apart::Till>().await?, saved);

        disk.with(|it: &mut apart::Till| (it.rows.remove(&Means::Credit), it.map.remove(&Means::Credit)))
            .await?;
        assert_says(disk.show::<aliased::Till>().await?, "{Cash: 1, Card: 300}");
    }
    Ok(())
}

#[test]
fn a_message_whose_keys_would_merge_is_refused() -> Result<()> {
    let map = Value::of(&BTreeMap::from([(Means::Credit, 20), (Means::Debit, 300)]))?;
    assert_says(map.to::<BTreeMap<Fewer, u32>>().unwrap_err(), "takes two of its keys for one");
    assert_says(map.to::<Table<Fewer, u32>>().unwrap_err(), "takes two of its keys for one");
    let set = |items: &[Means]| Value::of(&items)?.to::<BTreeSet<Fewer>>();
    assert_says(
        set(&[Means::Debit, Means::Debit, Means::Credit]).unwrap_err(),
        "takes two of its keys for one",
    );
    assert_eq!(set(&[Means::Debit, Means::Cash, Means::Debit])?, [Fewer::Cash, Fewer::Card].into());
    Ok(())
}

#[test]
fn so_is_one_whose_keys_serde_would_merge_but_not_one_with_parts_that_it_passes_over() -> Result<()> {
    use serde_json::json;

    #[derive(Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
    enum Means {
        Cash,
        #[serde(alias = "Debit")]
        Card,
    }

    fn readable<'de, D: serde::Deserializer<'de>>(from: D) -> std::result::Result<Vec<Means>, D::Error> {
        let items: Vec<serde_json::Value> = serde::Deserialize::deserialize(from)?;
        Ok(items.into_iter().flat_map(serde_json::from_value).collect())
    }

    #[derive(Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
    #[serde(default)]
    struct Day {
        takings: BTreeMap<Means, u32>,
        taken: BTreeSet<Means>,
        #[serde(deserialize_with = "readable")]
        offered: Vec<Means>,
        #[serde(skip_serializing_if = "Option::is_none")]
        note: Option<String>,
    }

    #[derive(Debug, PartialEq, serde::Serialize, serde::Deserialize)]
    #[serde(untagged)]
    enum Untagged {
        Days(Vec<Day>),
    }

    let read = |day: serde_json::Value| {
        let days = Value::of(&grano::Serde(json!([{ "takings": { "Cash": 1, "Card": 2 } }, day])))?;
        let plain = days.to::<grano::Serde<Vec<Day>>>().map(drop);
        assert_eq!(days.to::<grano::Buffered<Untagged>>().is_ok(), plain.is_ok());
        plain
    };
    for merged in [
        json!({ "takings": { "Card": 20, "Debit": 300 } }),
        json!({ "takings": { "Card": 20, "Cash": 20, "Debit": 20 }, "clerk": { "Debit": 1 } }),
        json!({ "taken": ["Debit", "Cash", "Card"] }),
    ] {
        assert_says(read(merged).unwrap_err(), "takes two of its keys for one");
    }
    read(json!({ "takings": { "Cash": 20, "Debit": 20 }, "taken": ["Debit", "Cash", "Debit"] }))?;
    read(json!({ "offered": ["Cash", "Cheque", "Debit"], "note": null, "clerk": null, "tills": [1, 2] }))
}

#[test]
fn no_number_of_harmless_differences_hides_a_merge_or_gets_a_message_refused() -> Result<()> {
    use serde_json::{Value as Json, json};

    /// It is read in any case.
    #[derive(Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
    #[serde(from = "String")]
    struct Name(String);

    impl From<String> for Name {
        fn from(name: String) -> Self {
            Self(name.to_lowercase())
        }
    }

    #[derive(Debug, PartialEq, serde::Serialize, serde::Deserialize)]
    struct Row {
        #[serde(skip_serializing_if = "Option::is_none")]
        note: Option<String>,
    }

    #[derive(Debug, PartialEq, serde::Serialize, serde::Deserialize)]
    struct Book {
        rows: BTreeMap<Name, Row>,
        tags: BTreeSet<u32>,
        takings: BTreeMap<Name, u32>,
    }

    let names = || (0..1000).map(|number| format!("NAME{number}"));
    let read = |takings: Json| {
        let rows = Json::from_iter(names().map(|name| (name, json!({ "note": null, "newer": [1, 2] }))));
        let tags = Json::from_iter((0..1000).chain(0..1000));
        Value::of(&json!({ "rows": rows, "tags": tags, "takings": takings }))?.to::<grano::Serde<Book>>()
    };
    assert_eq!(read(json!({ "Card": 20, "cash": 20 }))?.takings.len(), 2);
    assert_says(read(json!({ "Card": 20, "card": 20 })).unwrap_err(), "takes two of its keys for one");
    let many = names().chain(["name999".into()]).map(|name| (name, 20));
    assert_says(read(many.collect()).unwrap_err(), "too many to show");
    Ok(())
}
