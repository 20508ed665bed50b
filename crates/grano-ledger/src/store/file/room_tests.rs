//! The store's work on a disk that is nearly full, with no thread of its own to interfere.

use std::{collections::BTreeMap, path::Path, sync::Arc};

use tokio::sync::SetOnce;

use super::{
    Count,
    evacuation::Evacuation,
    fault::{Fault, Health},
    journal::{self, UNFLUSHED},
    recover,
    writer::Writer,
};

fn open(folder: &Path) -> Writer {
    let path = folder.join("ledger");
    let recovered = recover::open(&path).unwrap();
    let count = Count::open(&path, recovered.written).unwrap();
    let (is_kept, is_damaged) = Default::default();
    Writer::new(recovered, Arc::new(Health { path, is_kept, is_damaged, count, failure: SetOnce::new() }))
}

fn flush(writer: &Writer) -> Result<(), Fault> {
    writer.seal().and_then(|_| writer.tables.flush())
}

fn contents(writer: &Writer) -> BTreeMap<Vec<u8>, Vec<u8>> {
    let mut all = BTreeMap::new();
    let snapshot = writer.tables.snapshot();
    snapshot.scan(b"k", b"l", &mut |key, value| all.insert(key.to_vec(), value.to_vec()).is_none()).unwrap();
    all
}

#[test]
fn starts_whose_flush_fails_leave_two_journals_and_lose_nothing() {
    let folder = tempfile::tempdir().unwrap();
    for start in 0..6 {
        let writer = open(folder.path());
        assert_eq!(contents(&writer).len(), usize::from(start));
        writer.write_now(vec![(vec![b'k', start], Some(vec![start]))]);
        writer.seal().unwrap();
        if start == 4 {
            writer.tables.flush().unwrap();
        }
        assert_eq!(journal::list(&writer.health.path, UNFLUSHED).unwrap().len(), 2);
    }
}

#[test]
fn an_evacuation_changes_no_record_whichever_tables_it_drops() {
    let (folder, mut random) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(1));
    let (mut writer, mut model, mut dropped) = (open(folder.path()), BTreeMap::new(), 0);
    for _ in 0..1500 {
        match random.u8(..100) {
            ..6 => flush(&writer).unwrap(),
            6..9 => _ = writer.tables.compact(random.u8(..4) == 0, Box::new(|| true)).unwrap(),
            9..13 => {
                flush(&writer).unwrap();
                let plan = random.choice(Evacuation::all(&writer.tables).unwrap());
                dropped += plan.map_or(0, |plan| plan.run(&writer, || flush(&writer)).unwrap().into());
            }
            13 => {
                writer.sync_now().unwrap();
                drop(writer);
                writer = open(folder.path());
            }
            _ => {
                let (key, value) = (vec![b'k', random.u8(..40)], random.bool().then(|| vec![random.u8(..)]));
                writer.write_now(vec![(key.clone(), value.clone())]);
                model.remove(&key);
                model.extend(value.map(|value| (key, value)));
            }
        }
        assert_eq!(contents(&writer), model);
    }
    assert!(dropped > 10, "{dropped}");
}

#[test]
fn it_frees_what_scattered_removals_have_left() {
    let (folder, mut random) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(1));
    let (writer, key) = (open(folder.path()), |number: u16| [&b"k"[..], &number.to_be_bytes()].concat());
    let mut noise = || Some(Vec::from_iter((0..4096).map(|_| random.u8(..))));
    writer.write_now((0..1000).map(|number| (key(number), noise())).collect());
    flush(&writer).unwrap();
    writer.tables.compact(true, Box::new(|| true)).unwrap();
    writer.write_now((0..1000).filter(|number| number % 3 != 0).map(|number| (key(number), None)).collect());
    flush(&writer).unwrap();

    let (before, plan) = (contents(&writer), Evacuation::all(&writer.tables).unwrap().remove(0));
    assert!(plan.run(&writer, || flush(&writer)).unwrap());
    assert_eq!(contents(&writer), before);
    let files = std::fs::read_dir(recover::tree(&writer.health.path).join("tables")).unwrap();
    let bytes: u64 = files.map(|file| file.unwrap().metadata().unwrap().len()).sum();
    assert!(bytes < 1500 << 10, "334 records of 4 KiB take {bytes} bytes");
}
