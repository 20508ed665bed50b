//! Large values: their room, and damage to them.

use std::{
    fs,
    os::unix::fs::{FileExt, MetadataExt},
    time::{Duration, Instant},
};

use super::{
    journal::{KEPT, UNFLUSHED},
    remains::Remnant,
    *,
};

fn name(key: u8) -> Vec<u8> {
    [keys::RECORDS, &[key]].concat()
}

fn value(key: u8) -> Vec<u8> {
    [vec![key; (1 << 20) + usize::from(key)], crate::BULK.into()].concat()
}

fn until(what: &str, holds: impl Fn() -> bool) {
    let end = Instant::now() + Duration::from_secs(90);
    while !holds() {
        assert!(Instant::now() < end, "never happened: {what}");
        thread::sleep(Duration::from_millis(20));
    }
}

/// A store whose first journal is kept for the values from 1 to 64, and that journal.
fn filled(folder: &Path) -> (Box<dyn Store>, std::path::PathBuf) {
    let store: Box<dyn Store> = Box::new(FileStore::open(folder, OnDamage::Fail).unwrap());
    (1..=64).for_each(|key| store.write_blocking(vec![(name(key), Some(value(key)))]).unwrap());
    let kept = journal::path(&folder.join(STORE), 0, KEPT);
    until("a flush", || kept.exists());
    (store, kept)
}

#[test]
fn room_comes_back_once_no_view_needs_it() {
    let folder = tempfile::tempdir().unwrap();
    let (store, kept) = filled(folder.path());
    let view = store.view().unwrap();
    store
        .write_blocking((1..=64).step_by(2).map(|key| (name(key), (key < 9).then(Vec::new))).collect())
        .unwrap();
    thread::sleep(Duration::from_secs(7));
    assert!((1..=64).all(|key| view.get(&name(key)).unwrap() == Some(value(key))));
    drop(view);
    until("holes", || kept.metadata().unwrap().blocks() * 512 < 33 << 20);
    store.close();

    let store: &dyn Store = &FileStore::open(folder.path(), OnDamage::Fail).unwrap();
    assert!((2..=64).step_by(2).all(|key| store.get(&name(key)).unwrap() == Some(value(key))));
    store.write_blocking((1..=64).map(|key| (name(key), None)).collect()).unwrap();
    until("the file's deletion", || !kept.exists());
    store.close();
    FileStore::check(folder.path()).unwrap();
}

#[test]
fn a_value_that_looks_like_a_place_is_only_a_value() {
    let folder = tempfile::tempdir().unwrap();
    let lookalike = large::Place::of(&value(1), 0, 0).to_bytes();
    for puts in [vec![(name(1), Some(lookalike.clone())), (name(2), Some(value(2)))], Vec::new()] {
        let store: &dyn Store = &FileStore::open(folder.path(), OnDamage::Fail).unwrap();
        store.write_blocking(puts).unwrap();
        assert!([1, 2].map(|key| store.get(&name(key)).unwrap().unwrap()) == [lookalike.clone(), value(2)]);
        store.close();
    }
}

#[test]
fn a_crash_may_undo_the_renaming_of_a_flushed_journal() {
    let folder = tempfile::tempdir().unwrap();
    let (store, kept) = filled(folder.path());
    store.write_blocking(vec![(name(1), None)]).unwrap();
    until("a hole", || kept.metadata().unwrap().blocks() * 512 < 64 << 20);
    store.close();
    fs::rename(&kept, kept.with_extension(UNFLUSHED)).unwrap();
    let store = FileStore::open(folder.path(), OnDamage::Fail).unwrap();
    assert!((1..=64).all(|key| store.get(&name(key)).unwrap() == (key > 1).then(|| value(key))));
    store.close();
}

#[tokio::test]
async fn damage_is_found_and_a_salvage_loses_only_that_value() {
    let folder = tempfile::tempdir().unwrap();
    let (store, kept) = filled(folder.path());
    store.close();
    fs::File::options().write(true).open(&kept).unwrap().write_all_at(&[0], 5 << 19).unwrap();
    assert!(FileStore::open(folder.path(), OnDamage::Fail).is_err());
    let (mut lost, mut saved) = (Vec::new(), 0);
    remains::read(&folder.path().join(STORE), &mut |remnant| {
        match remnant {
            Remnant::Put((key, found)) => saved += usize::from(found == Some(value(key[1]))),
            Remnant::Lost(key) => lost.push(key),
            Remnant::Gap(_) => panic!("no table is damaged"),
        }
        Ok(())
    })
    .unwrap();
    assert_eq!((lost, saved), (vec![name(3)], 63));

    fs::remove_file(kept).unwrap();
    assert!(FileStore::open(folder.path(), OnDamage::Fail).is_err());
    let store = FileStore::open(folder.path(), OnDamage::Replace).unwrap();
    assert!(store.failed().await.repairable);
    store.close();
}
