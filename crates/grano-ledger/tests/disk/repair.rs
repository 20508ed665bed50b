//! Damage that is found while the node runs.

use std::{
    fs::{self, File},
    ops::Range,
    os::unix::fs::FileExt,
    path::PathBuf,
};

use futures_util::FutureExt;
use grano_ledger::{Error, LOST, Leadership, lost_range};

use crate::{
    cluster::{Cluster, eventually, get, put, until},
    files::{TABLES, contents, walk},
    rows::{ROWS, fill, first_table, has_table, read_all, value},
};

/// Flips a bit of the record `row42`, which comes after its log entry in the table.
fn damage_a_record(cluster: &Cluster) {
    damage_row(cluster, 0, |copies| copies.last());
}

fn damage_row(cluster: &Cluster, node: u8, pick: fn(&[usize]) -> Option<&usize>) {
    let table = first_table(cluster, node);
    let (bytes, row) = (fs::read(&table).unwrap(), value(42));
    let copies: Vec<_> = (0..bytes.len()).filter(|&offset| bytes[offset..].starts_with(&row[..16])).collect();
    let offset = *pick(&copies).unwrap();
    File::options().write(true).open(table).unwrap().write_all_at(b"1", offset as u64).unwrap();
}

async fn expect_repair(cluster: &Cluster, damaged: &Leadership) {
    let error = eventually(damaged.ended()).await;
    assert!(matches!(&error, Error::Storage(why) if why.contains("is damaged")), "{error}");
    // Another member's restart must not have to wait for an operator.
    cluster.stop(1).await;
    cluster.start(1);
    let leadership = cluster.leadership(0).await;
    read_all(&leadership).unwrap();
    leadership.write(put("after", "")).await.unwrap();
    assert!(!leadership.may_be_stale() && cluster.path(0).join("ledger.damaged.1").exists());
    assert_eq!(cluster.ledger(0).failed().now_or_never(), None);
}

#[tokio::test]
async fn keepers_repair_damage_that_a_read_finds_with_no_restart() {
    let (cluster, leadership) = Cluster::of_three().await;
    fill(&cluster, &leadership).await;
    damage_a_record(&cluster);
    // The table takes over from memory a moment after its manifest is on the disk.
    until(|| read_all(&leadership).is_err()).await;
    expect_repair(&cluster, &leadership).await;
}

#[tokio::test]
async fn keepers_repair_damage_that_a_compaction_finds_with_no_restart() {
    let (cluster, leadership) = Cluster::of_three().await;
    fill(&cluster, &leadership).await;
    damage_a_record(&cluster);
    eventually(async { while leadership.write(put("filler", vec![1; 1 << 20])).await.is_ok() {} }).await;
    expect_repair(&cluster, &leadership).await;
}

#[tokio::test]
async fn keepers_repair_damage_that_nothing_reads() {
    let (cluster, leadership) = Cluster::of_three().await;
    fill(&cluster, &leadership).await;
    cluster.stop(0).await;
    damage_a_record(&cluster);
    cluster.start(0);
    until(|| cluster.path(0).join("ledger.damaged.1").exists()).await;
    while read_all(&cluster.leadership(0).await).is_err() {}
}

#[tokio::test]
async fn a_repair_that_a_shutdown_cuts_short_goes_on_at_the_next_start() {
    let (cluster, leadership) = Cluster::of_three().await;
    fill(&cluster, &leadership).await;
    damage_a_record(&cluster);
    until(|| read_all(&leadership).is_err()).await;
    cluster.stop(0).await;
    cluster.start(0);
    assert!(cluster.path(0).join("ledger.damaged.1").exists());
    read_all(&cluster.leadership(0).await).unwrap();
}

#[tokio::test]
async fn a_keeper_that_cannot_repair_its_damage_leaves_the_group_to_the_other() {
    let (cluster, leadership) = Cluster::of_three().await;
    fill(&cluster, &leadership).await;
    // A drain that runs out of time on a busy machine carries on in the background.
    let _ = cluster.ledger(0).drain().await;
    let (keeper, damaged) = tokio::select! { found = cluster.leadership(1) => (1, found), found = cluster.leadership(2) => (2, found) };
    until(|| has_table(&cluster, keeper)).await;
    damage_row(&cluster, keeper, |copies| copies.last());
    until(|| read_all(&damaged).is_err()).await;
    read_all(&cluster.leadership(3 - keeper).await).unwrap();

    cluster.wipe(0).await;
    cluster.start(0);
    read_all(&cluster.leadership(0).await).unwrap();
}

#[tokio::test]
async fn with_no_keepers_damage_that_a_compaction_finds_costs_only_those_records() {
    let cluster = Cluster::new(&[]);
    cluster.start(0);
    let leadership = cluster.leadership(0).await;
    fill(&cluster, &leadership).await;
    damage_a_record(&cluster);
    for _ in 0..80 {
        leadership.write(put("filler", vec![1; 1 << 20])).await.unwrap();
    }
    assert!(leadership.get(b"row42").unwrap_err().to_string().contains("is damaged"));
    assert_eq!(get(&leadership, "row7").unwrap().as_bytes(), value(7));
}

#[tokio::test]
async fn with_no_keepers_a_damaged_record_is_refused_at_the_start_unless_the_operator_consents() {
    let cluster = Cluster::new(&[]);
    cluster.start(0);
    fill(&cluster, &cluster.leadership(0).await).await;
    cluster.stop(0).await;
    damage_a_record(&cluster);
    let before = contents(&cluster.path(0));
    let Err(error) = cluster.try_start(0) else { panic!("it started") };
    assert!(
        error.to_string().contains("is damaged") && error.to_string().contains("ledger.salvage"),
        "{error}"
    );
    assert_eq!(contents(&cluster.path(0)), before);

    fs::write(cluster.path(0).join("ledger.salvage"), "").unwrap();
    cluster.start(0);
    let leadership = cluster.leadership(0).await;
    assert_eq!(lost_rows(&leadership), [42]);
    assert_eq!(get(&leadership, "row7").unwrap().as_bytes(), value(7));
}

#[tokio::test]
async fn a_salvage_does_without_log_entries_that_were_applied() {
    let cluster = Cluster::new(&[]);
    cluster.start(0);
    fill(&cluster, &cluster.leadership(0).await).await;
    cluster.stop(0).await;
    damage_row(&cluster, 0, |copies| copies.first());
    let refusal = cluster.try_start(0).err().unwrap().to_string();

    fs::write(cluster.path(0).join("ledger.salvage"), "").unwrap();
    for round in ["first", "second"] {
        cluster.start(0);
        let leadership = cluster.leadership(0).await;
        read_all(&leadership).unwrap();
        leadership.write(put(round, "saved")).await.unwrap();
        assert_eq!(get(&leadership, "first").unwrap(), "saved");
        cluster.stop(0).await;
    }
    assert!(refusal.contains("ledger.salvage"), "{refusal}");
}

/// A node with no keepers that serves in spite of a damaged record, and has no log entry that holds it.
async fn salvaged() -> Cluster {
    let cluster = Cluster::new(&[]);
    cluster.start(0);
    fill(&cluster, &cluster.leadership(0).await).await;
    cluster.stop(0).await;
    damage_a_record(&cluster);
    damage_row(&cluster, 0, |copies| copies.first());
    fs::write(cluster.path(0).join("ledger.salvage"), "").unwrap();
    cluster
}

fn lost_ranges(leadership: &Leadership) -> Vec<Range<Vec<u8>>> {
    let marks = leadership.scan(LOST, None, 100).unwrap();
    marks.iter().map(|(_, value)| lost_range(value).unwrap()).collect()
}

/// Checks that the records are marked stale, and that each row is right or is said to be lost.
fn lost_rows(leadership: &Leadership) -> Vec<usize> {
    assert!(leadership.may_be_stale());
    let ranges = lost_ranges(leadership);
    let is_lost = |row: &usize| {
        let key = format!("row{row}").into_bytes();
        let found = leadership.get(&key).unwrap();
        assert!(
            found == Some(value(*row)) || found.is_none() && ranges.iter().any(|it| it.contains(&key)),
            "row {row}"
        );
        found.is_none()
    };
    (0..ROWS).filter(is_lost).collect()
}

#[tokio::test]
async fn a_salvaged_node_can_be_backed_up() {
    let cluster = salvaged().await;
    let ledger = cluster.start(0);
    cluster.leadership(0).await.write(put("since", "kept")).await.unwrap();
    ledger.catch_up().await.unwrap().backup(&cluster.path("backup")).unwrap();
    assert!(
        !cluster.path(0).join("ledger.salvage").exists() && cluster.path(0).join("ledger.damaged.1").exists()
    );

    cluster.wipe(0).await;
    grano_ledger::restore(&cluster.path("backup"), &cluster.path(0), grano_ledger::Purpose::Live).unwrap();
    cluster.start(0);
    let leadership = cluster.leadership(0).await;
    assert_eq!((lost_rows(&leadership), get(&leadership, "since").unwrap()), (vec![42], "kept".into()));
}

#[tokio::test]
async fn a_salvaged_node_can_be_given_keepers() {
    let mut cluster = salvaged().await;
    cluster.keepers = vec![1, 2];
    let ledger = [0, 1, 2].map(|node| cluster.start(node))[0].clone();
    let leadership = cluster.leadership(0).await;
    until(|| ledger.status()[0].members.len() == 3).await;
    eventually(leadership.write(put("key", ""))).await.unwrap();
}

#[tokio::test]
async fn a_salvage_loses_little_wherever_a_table_is_damaged() {
    // The first header and block; and from the end, the list of contents, the metadata, the filter and the index.
    for offset in [2, 100, -10, -100, -600, -1500, -2500, -5000, -9000i64] {
        let cluster = Cluster::new(&[]);
        cluster.start(0);
        fill(&cluster, &cluster.leadership(0).await).await;
        cluster.stop(0).await;
        let table = File::options().write(true).open(first_table(&cluster, 0)).unwrap();
        table
            .write_all_at(b"DAMAGE", offset.rem_euclid(table.metadata().unwrap().len() as i64) as u64)
            .unwrap();
        fs::write(cluster.path(0).join("ledger.salvage"), "").unwrap();
        cluster.start(0);
        let lost = lost_rows(&cluster.leadership(0).await);
        assert!(lost.len() <= 1, "at {offset}: {lost:?}");
        cluster.stop(0).await;
    }
}

#[tokio::test]
async fn no_older_value_shows_through_where_a_salvage_has_lost_a_block() {
    for (is_in_header, has_list) in [(false, false), (true, false), (false, true), (true, true)] {
        let cluster = Cluster::new(&[]);
        cluster.start(0);
        let leadership = cluster.leadership(0).await;
        leadership.write(put("row42", "revoked since")).await.unwrap();
        let neighbours = || ('a'..='t').map(|letter| format!("row42{letter}"));
        for key in neighbours() {
            leadership.write(put(&key, "never changed")).await.unwrap();
        }
        let tables = || walk(&cluster.path(0).join(TABLES));
        while !has_table(&cluster, 0) {
            leadership.write(put("filler", vec![1; 1 << 18])).await.unwrap();
        }
        fill(&cluster, &leadership).await;
        until(|| fs::read(cluster.path(0).join("ledger/keyspaces/1/current")).unwrap()[0] > 1).await;
        cluster.stop(0).await;
        let table = tables().pop().unwrap();
        let bytes = fs::read(&table).unwrap();
        let find = |bytes: &[u8], part: &[u8]| bytes.windows(part.len()).rposition(|it| it == part).unwrap();
        let record = find(&bytes, &value(42)[..16]);
        let offset = if is_in_header { find(&bytes[..record], b"LSM") } else { record };
        File::options().write(true).open(table).unwrap().write_all_at(b"1", offset as u64).unwrap();
        if !has_list {
            damage_lists_of_keys(&cluster);
        }
        fs::write(cluster.path(0).join("ledger.salvage"), "").unwrap();
        cluster.start(0);
        let leadership = cluster.leadership(0).await;
        assert_eq!(lost_rows(&leadership), [42]);
        // The damaged table never had these, though its filter may be wrong about a few.
        assert!(neighbours().filter(|key| get(&leadership, key).is_some()).count() >= 17);
        if has_list {
            assert!(neighbours().all(|key| get(&leadership, &key).is_some()));
            assert_eq!(lost_ranges(&leadership), [b"row42".to_vec()..b"row42\0".to_vec()]);
        }
    }
}

fn lists_of_keys(cluster: &Cluster) -> PathBuf {
    cluster.path(0).join(TABLES).with_file_name("keys")
}

fn damage_lists_of_keys(cluster: &Cluster) {
    for list in walk(&lists_of_keys(cluster)) {
        File::options().write(true).open(list).unwrap().write_all_at(b"DAMAGE", 20).unwrap();
    }
}

#[tokio::test]
async fn a_damaged_or_missing_list_of_keys_is_written_again() {
    let cluster = Cluster::new(&[]);
    cluster.start(0);
    fill(&cluster, &cluster.leadership(0).await).await;
    cluster.stop(0).await;
    let list = walk(&lists_of_keys(&cluster)).pop().unwrap();
    let (sound, stray) = (fs::read(&list).unwrap(), list.with_file_name("stray"));
    for is_missing in [false, true] {
        damage_lists_of_keys(&cluster);
        fs::write(&stray, "").unwrap();
        if is_missing {
            fs::remove_dir_all(lists_of_keys(&cluster)).unwrap();
        }
        cluster.start(0);
        until(|| fs::read(&list).is_ok_and(|bytes| bytes == sound)).await;
        cluster.stop(0).await;
        assert!(!stray.exists());
    }
}

#[tokio::test]
async fn a_damaged_value_that_was_replaced_since_is_no_loss() {
    let cluster = Cluster::new(&[]);
    cluster.start(0);
    let leadership = cluster.leadership(0).await;
    fill(&cluster, &leadership).await;
    leadership.write(put("row42", "newer")).await.unwrap();
    cluster.stop(0).await;
    damage_a_record(&cluster);
    fs::write(cluster.path(0).join("ledger.salvage"), "").unwrap();
    cluster.start(0);
    let leadership = cluster.leadership(0).await;
    assert!(leadership.may_be_stale());
    assert_eq!((lost_ranges(&leadership), get(&leadership, "row42").unwrap()), (vec![], "newer".into()));
}

#[tokio::test]
async fn a_store_is_not_set_aside_for_keepers_that_have_yet_to_join() {
    let mut cluster = Cluster::new(&[]);
    cluster.start(0);
    fill(&cluster, &cluster.leadership(0).await).await;
    cluster.stop(0).await;
    damage_a_record(&cluster);
    cluster.keepers = vec![1, 2];
    let before = contents(&cluster.path(0));
    assert!(cluster.try_start(0).is_err_and(|error| error.to_string().contains("ledger.salvage")));
    assert_eq!(contents(&cluster.path(0)), before);
}
