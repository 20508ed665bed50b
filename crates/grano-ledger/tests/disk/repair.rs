//! Damage that is found while the node runs.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
};

use futures_util::FutureExt;
use grano_ledger::{Error, Leadership};

use crate::{
    cluster::{Cluster, eventually, get, put, until},
    files::contents,
    rows::{fill, first_table, has_table, read_all, value},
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
    assert!(leadership.get(b"row42").unwrap_err().to_string().contains("is damaged"));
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

#[tokio::test]
async fn a_salvaged_node_can_be_backed_up_once_what_is_damaged_is_trash() {
    let cluster = salvaged().await;
    let ledger = cluster.start(0);
    let leadership = cluster.leadership(0).await;
    let back_up = || ledger.begin_backup()?.without_trash(b"trash ")?.save(&cluster.path("backup"));
    for key in ["before", "zebra", "trash row5"] {
        leadership.write(put(key, "kept")).await.unwrap();
    }
    assert!(back_up().unwrap_err().to_string().contains("is damaged"));
    leadership.write(put("trash row", "")).await.unwrap();
    back_up().unwrap();

    cluster.wipe(0).await;
    grano_ledger::restore(&cluster.path("backup"), &cluster.path(0)).unwrap();
    cluster.start(0);
    let leadership = cluster.leadership(0).await;
    assert_eq!(["before", "zebra"].map(|key| get(&leadership, key).unwrap()), ["kept"; 2]);
}

#[tokio::test]
async fn a_salvaged_node_goes_on_writing_beside_keepers_that_cannot_copy_it() {
    let mut cluster = salvaged().await;
    cluster.keepers = vec![1, 2];
    let ledger = [0, 1, 2].map(|node| cluster.start(node))[0].clone();
    let leadership = cluster.leadership(0).await;
    for _ in 0..20 {
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        eventually(leadership.write(put("key", ""))).await.unwrap();
    }
    assert_eq!(ledger.status()[0].members.len(), 1);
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
