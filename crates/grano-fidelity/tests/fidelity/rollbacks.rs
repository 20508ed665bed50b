//! Older code changes an object that newer code has saved, in shapes where it could misplace what it does not know.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::mem::replace;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Instant, UNIX_EPOCH};

use grano::{Result, Table};
use serde::{Deserialize, Serialize};

use crate::support::{Age, Data, Disk, Holder};

/// Gives the older code something else to change, so that each of its methods is saved.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Counted<T> {
    count: u8,
    value: T,
}

/// Saves `newer`, lets older code make a change, and gives its outcome and what the newer code then finds.
async fn roll_back<New: Data + Clone, Old: Data>(
    newer: New,
    change: fn(&mut Old),
) -> Result<(Result<()>, New)> {
    let mut disk = Disk::new();
    disk.create(Holder { value: Counted { count: 0, value: newer } }).await?;
    let outcome = disk
        .with(move |older: &mut Counted<Old>| {
            older.count += 1;
            change(&mut older.value);
        })
        .await;
    Ok((outcome, disk.copy::<Counted<New>>().await?.value))
}

pub async fn kept<New: Data + Clone, Old: Data>(newer: New, change: fn(&mut Old)) -> Result<New> {
    let (outcome, found) = roll_back(newer, change).await?;
    outcome.map(|()| found)
}

pub async fn refused<New: Data + Clone + PartialEq, Old: Data>(
    newer: New,
    change: fn(&mut Old),
    name: &str,
) -> Result<()> {
    let (outcome, found) = roll_back(newer.clone(), change).await?;
    assert!(outcome.as_ref().is_err_and(|error| error.message().contains(name)), "{outcome:?} for {newer:?}");
    assert_eq!(found, newer);
    Ok(())
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

macro_rules! types {
    ($($item:item)*) => {$(
        #[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        $item
    )*};
}

types! {
    pub enum OldRole { Reader, #[serde(other)] Other }
    pub enum Role { Reader, Owner, Banned, #[serde(other)] Other }

    #[derive(Default)]
    struct OldFile { text: u8 }
    #[derive(Default)]
    struct File { text: u8, #[serde(default)] readers: u8 }

    #[serde(tag = "type")]
    enum Tagged<T> { It { it: T } }

    #[serde(bound = "T: Default + PartialEq + Serialize + serde::de::DeserializeOwned")]
    struct Skipping<T> { #[serde(default, skip_serializing_if = "is_default")] settings: T }

    struct OldContact { mail: Option<String>, visits: u8 }
    struct Contact { #[serde(alias = "mail")] email: Option<String>, visits: u8 }
}

use Role::{Banned, Other, Owner, Reader};

fn file(text: u8, readers: u8) -> File {
    File { text, readers }
}

#[tokio::test]
async fn variants_stay_with_their_items() -> Result<()> {
    let list = vec![Owner, Reader, Banned, Other];
    assert_eq!(kept(list.clone(), |_: &mut Vec<OldRole>| ()).await?, list);
    let set: HashSet<_> = (0..20u8).zip([Owner, Banned].into_iter().cycle()).collect();
    assert_eq!(kept(set.clone(), |_: &mut HashSet<(u8, OldRole)>| ()).await?, set);
    let tagged = Tagged::It { it: set };
    assert_eq!(kept(tagged.clone(), |_: &mut Tagged<HashSet<(u8, OldRole)>>| ()).await?, tagged);
    Ok(())
}

#[tokio::test]
async fn items_that_look_alike_are_told_apart_by_their_order_or_not_changed() -> Result<()> {
    type Old = Vec<OldRole>;
    let list = || vec![Owner, Banned, Reader];
    assert_eq!(kept(list(), |it: &mut Old| it.push(OldRole::Other)).await?, [Owner, Banned, Reader, Other]);
    refused(list(), |it: &mut Old| it.reverse(), "Owner").await?;
    refused(list(), |it: &mut Old| it.insert(0, OldRole::Other), "Owner").await?;
    refused(BTreeSet::from([Owner, Other]), |_: &mut BTreeSet<OldRole>| (), "Owner").await
}

#[tokio::test]
async fn a_row_is_not_moved_onto_another() -> Result<()> {
    let rows = Table::from_iter([(1u8, file(1, 10)), (2, file(2, 20))]);
    let rename = |rows: &mut Table<u8, OldFile>| _ = rows.remove(&1).map(|draft| rows.insert(2, draft));
    refused(rows.clone(), rename, "readers").await?;
    let edit_too =
        |rows: &mut Table<u8, OldFile>| _ = rows.remove(&1).map(|_| rows.insert(2, OldFile { text: 9 }));
    refused(rows, edit_too, "readers").await
}

#[tokio::test]
async fn a_field_is_not_given_to_another_variant() -> Result<()> {
    types! {
        #[serde(tag = "type")]
        enum Old { Open { at: u8 }, Closed { at: u8 } }
        #[serde(tag = "type")]
        enum New { Open { at: u8, by: Option<u8> }, Closed { at: u8, by: Option<u8> } }
    }
    refused(New::Open { at: 1, by: Some(2) }, |it| *it = Old::Closed { at: 1 }, "by").await
}

#[tokio::test]
async fn a_struct_that_is_skipped_at_its_default_keeps_its_new_fields() -> Result<()> {
    type Old = Skipping<OldFile>;
    let [skipped, written] = [0, 1].map(|text| Skipping { settings: file(text, 7) });
    assert_eq!(kept(skipped.clone(), |_: &mut Old| ()).await?, skipped);
    let tagged = Tagged::It { it: skipped.clone() };
    assert_eq!(kept(tagged.clone(), |_: &mut Tagged<Old>| ()).await?, tagged);
    refused(skipped, |it: &mut Old| it.settings.text = 1, "settings").await?;
    refused(written, |it: &mut Old| it.settings.text = 0, "readers").await?;

    let optional = Skipping { settings: Some(file(1, 7)) };
    assert_eq!(kept(optional, |it: &mut Skipping<Option<OldFile>>| it.settings = None).await?.settings, None);
    Ok(())
}

#[tokio::test]
async fn a_value_that_is_written_differently_each_time_erases_nothing() -> Result<()> {
    let newer = || (Age(Instant::now()), file(1, 7), Owner);
    let (_, found, role) = kept(newer(), |_: &mut (Age, OldFile, OldRole)| ()).await?;
    assert_eq!((found, role), (file(1, 7), Owner));
    let Tagged::It { it } =
        kept(Tagged::It { it: newer() }, |_: &mut Tagged<(Age, OldFile, OldRole)>| ()).await?;
    assert_eq!((it.1, it.2), (file(1, 7), Owner));
    Ok(())
}

#[tokio::test]
async fn a_table_that_newer_code_has_removed_or_renamed_erases_nothing() -> Result<()> {
    #[derive(Debug, Serialize, Deserialize)]
    struct Old {
        #[serde(default)]
        drafts: Table<u8, u8>,
    }
    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    struct Removed {
        #[serde(default, skip_serializing)]
        drafts: Table<u8, u8>,
        invoices: Table<u8, u8>,
    }
    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    struct Renamed {
        #[serde(default, alias = "drafts")]
        notes: Table<u8, u8>,
    }
    let rows = || Table::from_iter([(1, 2)]);
    assert_eq!(
        kept(Removed { drafts: Table::new(), invoices: rows() }, |_: &mut Old| ()).await?.invoices,
        rows()
    );
    assert_eq!(kept(Renamed { notes: rows() }, |_: &mut Old| ()).await?.notes, rows());
    refused(Renamed { notes: rows() }, |it: &mut Old| _ = it.drafts.insert(3, 4), "notes").await
}

#[tokio::test]
async fn no_row_is_acknowledged_in_a_table_that_the_record_cannot_name() -> Result<()> {
    #[derive(Debug, Serialize, Deserialize)]
    struct Old {
        limits: BTreeMap<OldRole, u8>,
        files: Table<u8, u8>,
        #[serde(default)]
        audit: Table<u8, u8>,
    }
    #[derive(Debug, Serialize, Deserialize)]
    struct New {
        limits: BTreeMap<Role, u8>,
        files: Table<u8, u8>,
    }
    let mut disk = Disk::new();
    disk.create(Holder { value: New { limits: [(Owner, 1)].into(), files: Table::new() } }).await?;
    let carol = disk.start::<Holder<Old>>().await?;
    Holder::with(&carol, "it", |it: &mut Old| it.files.insert(1, 1)).await?;
    let error = Holder::with(&carol, "it", |it: &mut Old| it.audit.insert(1, 1)).await.unwrap_err();
    assert!(error.message().contains("Owner"), "{error}");
    Ok(())
}

#[tokio::test]
async fn a_rename_is_listed_though_another_type_skips_a_field_of_the_former_name() -> Result<()> {
    types! {
        struct Billing { #[serde(default, skip_serializing_if = "Option::is_none")] mail: Option<String> }
    }
    let newer = (Billing { mail: None }, Contact { email: Some("ann".into()), visits: 0 });
    refused(newer, |it: &mut (Billing, OldContact)| it.1.mail = Some("bob".into()), "email").await
}

#[tokio::test]
async fn a_renamed_field_survives_and_its_former_name_is_not_written() -> Result<()> {
    let contact = |visits| Contact { email: Some("ann".into()), visits };
    assert_eq!(kept(contact(0), |it: &mut OldContact| it.visits += 1).await?, contact(1));
    refused(contact(0), |it: &mut OldContact| it.mail = Some("bob".into()), "email").await?;
    let set_mail = |Tagged::It { it }: &mut Tagged<OldContact>| it.mail = Some("bob".into());
    refused(Tagged::It { it: contact(0) }, set_mail, "email").await?;
    let set_mail = |it: &mut Table<u8, OldContact>| it.get_mut(&0).unwrap().mail = Some("bob".into());
    refused(Table::from_iter([(0u8, contact(0))]), set_mail, "email").await?;

    let unset = Contact { email: None, visits: 0 };
    refused(unset, |it: &mut OldContact| it.mail = Some(String::new()), "email").await
}

#[tokio::test]
async fn a_field_that_changed_its_type_with_its_name_is_not_written_under_both() -> Result<()> {
    types! {
        struct Old { #[serde(default)] tag: u8 }
        #[serde(untagged)]
        enum Tags { One(u8), Many(Vec<u8>) }
        struct New { #[serde(alias = "tag")] tags: Tags }
    }
    let newer = || New { tags: Tags::Many(vec![1, 2]) };
    assert_eq!(kept(newer(), |_: &mut Old| ()).await?, newer());
    refused(newer(), |it: &mut Old| it.tag = 3, "tags").await
}

#[tokio::test]
async fn a_field_may_be_added_or_renamed_while_another_is_deleted_outright() -> Result<()> {
    types! {
        struct Added { text: u8, #[serde(default)] size: u8 }
        struct Before { files: Vec<File> }
        struct Renamed { #[serde(alias = "files")] all: Vec<OldFile> }
    }
    let mut disk = Disk::new();
    disk.create(Holder { value: (file(1, 7), Before { files: vec![file(2, 8)] }) }).await?;
    disk.with(|it: &mut (Added, Renamed)| it.0.size = 3).await?;
    assert_eq!(disk.copy::<(Added, Renamed)>().await?.0.size, 3);

    types! { struct Both { all: Vec<File> } }
    assert_eq!(disk.copy::<(File, Both)>().await?, (file(1, 7), Both { all: vec![file(2, 8)] }));
    Ok(())
}

#[tokio::test]
async fn two_values_of_one_field_are_both_kept_until_a_version_merges_them() -> Result<()> {
    types! {
        struct Old { number: u8, allow: Option<bool> }
        struct Unlisted { number: u8, allowed: Option<bool> }
        struct Renamed { number: u8, #[serde(alias = "allow")] allowed: Option<bool> }
        struct Merging { number: u8, allowed: Option<bool>, #[serde(default)] allow: Option<bool> }
    }
    let mut disk = Disk::new();
    disk.create(Holder { value: Unlisted { number: 1, allowed: Some(true) } }).await?;
    disk.with(|it: &mut Old| it.allow = Some(false)).await?;
    assert!(disk.copy::<Renamed>().await.unwrap_err().message().contains("`allowed`"));

    assert_eq!(disk.copy::<Merging>().await?, Merging { number: 1, allowed: Some(true), allow: Some(false) });
    disk.with(|it: &mut Merging| it.allowed = it.allow.take()).await?;
    assert_eq!(disk.copy::<Renamed>().await?.allowed, Some(false));
    Ok(())
}

#[tokio::test]
async fn a_field_is_retired_from_the_items_of_a_set_that_cannot_be_told_apart() -> Result<()> {
    types! {
        struct Noted { stops: Vec<u8>, note: String }
        struct Route { stops: Vec<u8>, #[serde(default, skip_serializing)] note: String }
    }
    let routes = [([1, 2], "out"), ([2, 1], "back")];
    let routes = routes.map(|(stops, note)| Noted { stops: stops.into(), note: note.into() });
    let mut disk = Disk::new();
    disk.create(Holder { value: (0u8, BTreeSet::from(routes)) }).await?;
    disk.with(|it: &mut (u8, BTreeSet<Route>)| it.0 = 1).await
}

/// A release wrote a field's former name beside its present one.
#[tokio::test]
async fn a_field_that_is_stored_under_both_names_loads_if_one_is_only_its_default() -> Result<()> {
    fn ten() -> u8 {
        10
    }
    types! { struct Quota { #[serde(default = "ten", alias = "limit")] most: u8 } }
    for (limit, most, loaded) in
        [(10, 0, Some(0)), (10, 5, Some(5)), (5, 5, Some(5)), (0, 5, None), (4, 5, None)]
    {
        let mut disk = Disk::new();
        let stored = BTreeMap::from([("limit".to_owned(), limit), ("most".to_owned(), most)]);
        disk.create(Holder { value: vec![stored] }).await?;
        match (disk.copy::<Vec<Quota>>().await, loaded) {
            (Ok(found), Some(most)) => assert_eq!(found, [Quota { most }]),
            (Err(error), None) => assert!(error.message().contains("`most`"), "{error}"),
            (found, _) => panic!("{limit} and {most} gave {found:?}"),
        }
    }

    let mut disk = Disk::new();
    let stored = BTreeMap::from([("mail".to_owned(), Some(0)), ("email".to_owned(), None)]);
    types! { struct Optional { #[serde(alias = "mail")] email: Option<u8> } }
    disk.create(Holder { value: stored }).await?;
    assert_eq!(disk.copy::<Optional>().await?.email, Some(0));
    Ok(())
}

#[tokio::test]
async fn a_default_that_was_made_up_is_saved_before_it_is_shown() -> Result<()> {
    types! { struct Numbered { text: u8, #[serde(default = "rand::random")] id: u64 } }
    type New = Holder<(Numbered, Table<u8, Numbered>)>;
    let mut disk = Disk::new();
    disk.create(Holder { value: (OldFile::default(), Table::from_iter([(1u8, OldFile::default())])) })
        .await?;
    let shown = disk.restart::<New>().await?.show().await?;
    assert_eq!(disk.restart::<New>().await?.show().await?, shown);
    Ok(())
}

#[tokio::test]
async fn what_a_tuple_gains_or_a_migration_makes_up_is_saved_before_it_is_shown() -> Result<()> {
    types! {
        struct Longer(u8, u8, #[serde(default = "rand::random")] u64);
        #[serde(from = "Stored")]
        struct Migrated { id: u64 }
        #[serde(untagged)]
        enum Stored { Old(u8), New { id: u64 } }
    }
    impl From<Stored> for Migrated {
        fn from(stored: Stored) -> Self {
            Self { id: if let Stored::New { id } = stored { id } else { rand::random() } }
        }
    }
    type New = Holder<(Table<u8, Longer>, Table<u8, Migrated>)>;
    let mut disk = Disk::new();
    disk.create(Holder { value: (Table::from_iter([(1u8, (2u8, 3u8))]), Table::from_iter([(1u8, 2u8)])) })
        .await?;
    let shown = disk.restart::<New>().await?.show().await?;
    assert_eq!(disk.restart::<New>().await?.show().await?, shown);
    Ok(())
}

#[tokio::test]
async fn a_time_that_a_migration_adds_is_saved_before_it_is_shown() -> Result<()> {
    /// As a clock's seconds do, it stays the same throughout one load.
    static NOW: AtomicUsize = AtomicUsize::new(0);
    NOW.store(UNIX_EPOCH.elapsed().unwrap().as_secs() as usize, Relaxed);
    types! {
        #[serde(from = "Stored")]
        struct Invite { to: String, since: usize }
        #[serde(untagged)]
        enum Stored { New { to: String, since: usize }, Old(String) }
    }
    impl From<Stored> for Invite {
        fn from(stored: Stored) -> Self {
            match stored {
                Stored::New { to, since } => Self { to, since },
                Stored::Old(to) => Self { to, since: NOW.load(Relaxed) },
            }
        }
    }
    type New = Holder<(Table<u8, Invite>, Vec<Invite>)>;
    let (mut disk, ann) = (Disk::new(), || "ann".to_owned());
    disk.create(Holder { value: (Table::from_iter([(1u8, ann())]), vec![ann()]) }).await?;
    let shown = disk.restart::<New>().await?.show().await?;
    NOW.fetch_add(1, Relaxed);
    assert_eq!(disk.restart::<New>().await?.show().await?, shown);
    Ok(())
}

#[tokio::test]
async fn older_code_that_reads_a_value_loosely_does_not_write_it_by_reading() -> Result<()> {
    types! {
        #[serde(from = "Stored")]
        struct Old { per_hour: u64, burst: u8 }
        #[serde(untagged)]
        enum Stored { Custom { per_hour: u64, burst: u8 }, Plan(u8) }
    }
    impl From<Stored> for Old {
        fn from(stored: Stored) -> Self {
            match stored {
                Stored::Custom { per_hour, burst } => Self { per_hour, burst },
                Stored::Plan(_) => Self { per_hour: 10_000_000_000, burst: 10 },
            }
        }
    }
    let mut disk = Disk::new();
    disk.create(Holder { value: 7u8 }).await?;
    disk.restart::<Holder<Old>>().await?.show().await?;
    assert_eq!(disk.copy::<u8>().await?, 7);
    Ok(())
}

#[tokio::test]
async fn older_code_that_reads_a_time_as_the_present_does_not_write_it_by_reading() -> Result<()> {
    types! {
        #[serde(from = "Stored")]
        struct Old { until: u64 }
        #[serde(untagged)]
        enum Stored { Known { until: u64 }, Unknown([u64; 1]) }
    }
    impl From<Stored> for Old {
        fn from(stored: Stored) -> Self {
            match stored {
                Stored::Known { until } => Self { until },
                Stored::Unknown(_) => Self { until: UNIX_EPOCH.elapsed().unwrap().as_secs() },
            }
        }
    }
    let mut disk = Disk::new();
    disk.create(Holder { value: [1_600_000_000u64] }).await?;
    disk.restart::<Holder<Old>>().await?.show().await?;
    assert_eq!(disk.copy::<[u64; 1]>().await?, [1_600_000_000]);
    Ok(())
}

#[tokio::test]
async fn an_id_is_kept_beside_a_field_that_may_be_its_new_name() -> Result<()> {
    /// As with a clock, the default is the same throughout one load.
    static STARTS: AtomicUsize = AtomicUsize::new(0);
    fn starts() -> usize {
        STARTS.load(Relaxed)
    }
    types! {
        struct Numbered { text: u8, #[serde(default = "starts")] id: usize }
        struct Renamed { text: u8, #[serde(alias = "id")] readers: usize }
        struct Declared { text: u8, id: usize, #[serde(default, skip_serializing)] readers: u8 }
    }
    type Rows<T> = Table<u8, Tagged<T>>;
    let mut disk = Disk::new();
    disk.create(Holder { value: Table::from_iter([(1u8, Tagged::It { it: file(1, 70) })]) }).await?;
    for start in 1..4 {
        STARTS.store(start, Relaxed);
        let edit = |rows: &mut Rows<Numbered>| {
            rows.get_mut(&1).map(|Tagged::It { it }| {
                it.text += 1;
                it.id
            })
        };
        assert_eq!(disk.with(edit).await?, Some(1));
    }
    let renumber = |rows: &mut Rows<Numbered>| _ = rows.get_mut(&1).map(|Tagged::It { it }| it.id = 9);
    assert!(disk.with(renumber).await.unwrap_err().message().contains("\"readers\""));
    assert_eq!(disk.copy::<Rows<Renamed>>().await?[&1], Tagged::It { it: Renamed { text: 4, readers: 70 } });
    let renumber =
        |rows: &mut Rows<Declared>| rows.get_mut(&1).map(|Tagged::It { it }| replace(&mut it.id, 9));
    assert_eq!(disk.with(renumber).await?, Some(1));
    assert_eq!(disk.with(renumber).await?, Some(9));
    Ok(())
}

#[tokio::test]
async fn a_default_that_was_made_up_and_cannot_be_saved_is_not_shown() -> Result<()> {
    types! { struct Numbered { text: u8, #[serde(default = "rand::random")] id: u64 } }
    let mut disk = Disk::new();
    disk.create(Holder { value: (BTreeMap::from([(file(1, 7), 0u8)]), OldFile::default()) }).await?;
    let loaded = disk.restart::<Holder<(BTreeMap<OldFile, u8>, Numbered)>>().await;
    assert!(loaded.expect_err("the key cannot be carried").message().contains("makes up a value"));
    Ok(())
}

#[tokio::test]
async fn unknown_fields_are_kept_however_many_a_flattened_type_has() -> Result<()> {
    types! {
        struct Open<T> { #[serde(flatten)] rest: T }
        struct Old { #[serde(alias = "field0")] first: u32 }
    }
    let newer = Open { rest: BTreeMap::from_iter((0..400).map(|at| (format!("field{at}"), at))) };
    let mut found = kept(newer.clone(), |_: &mut Open<Old>| ()).await?;
    found.rest.remove("first").map(|first| found.rest.insert("field0".into(), first));
    assert_eq!(found, newer);
    Ok(())
}

#[tokio::test]
async fn a_migration_of_a_large_map_in_a_tagged_type_drops_no_unknown_field() -> Result<()> {
    types! {
        #[serde(untagged)]
        enum Stored<T> { Old(BTreeMap<String, T>), New(Vec<T>) }
        #[serde(from = "Stored<OldFile>")]
        struct Listed(Vec<OldFile>);
    }
    impl From<Stored<OldFile>> for Listed {
        fn from(stored: Stored<OldFile>) -> Self {
            Self(match stored {
                Stored::Old(map) => map.into_values().collect(),
                Stored::New(list) => list,
            })
        }
    }
    let files = |last| {
        let fields = |at| {
            BTreeMap::from_iter(
                [("text".to_owned(), 1u8)].into_iter().chain((at == 2999).then(|| (String::from(last), 1))),
            )
        };
        Stored::Old((0..3000).map(|at| (format!("{at:04}"), fields(at))).collect())
    };
    assert!(
        matches!(kept(files("text"), |_: &mut Listed| ()).await?, Stored::New(list) if list.len() == 3000)
    );
    refused(files("readers"), |_: &mut Listed| (), "readers").await
}

#[tokio::test]
async fn a_migration_reads_the_state_only_a_few_times() -> Result<()> {
    const COUNT: usize = 1000;
    static READS: AtomicUsize = AtomicUsize::new(0);
    types! {
        #[serde(from = "String")]
        struct Address(String);
    }
    impl From<String> for Address {
        fn from(text: String) -> Self {
            READS.fetch_add(1, Relaxed);
            Self(text.to_lowercase())
        }
    }
    let addresses = || (0..COUNT).map(|number| format!("Ann{number}"));
    let stored = (Vec::from_iter(addresses()), BTreeMap::from_iter(addresses().zip(0..COUNT)), Owner);
    type Migrated = (Vec<Address>, BTreeMap<Address, usize>, OldRole);
    let (list, _, role) = kept(stored, |_: &mut Migrated| ()).await?;
    assert_eq!((&*list[0], role), ("ann0", Owner));
    let passes = READS.load(Relaxed) / (2 * COUNT);
    assert!(passes < 200, "{passes}");
    Ok(())
}
