use std::{
    fs,
    io::Write,
    os::{fd::AsRawFd, unix::fs::PermissionsExt},
    path::Path,
    process::Command,
};

use grano_ledger::{Batch, Config, Folder, Phase, Provenance, restore};

use crate::cluster::{Cluster, get, member, put, until};

fn refusal<T>(result: grano_ledger::Result<T>) -> String {
    result.err().expect("it should be refused").to_string()
}

#[test]
fn a_folder_is_private_locked_and_versioned() {
    let cluster = Cluster::new(&[]);
    let path = cluster.path("data");
    fs::create_dir(&path).unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o1777)).unwrap();
    assert!(refusal(Folder::open(&path)).contains("shared between users"));
    fs::set_permissions(&path, fs::Permissions::from_mode(0o755)).unwrap();
    let folder = Folder::open(&path).unwrap();
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o700);
    assert!(refusal(Folder::open(&path)).contains("another node is running"));
    drop(folder);
    drop(Folder::open(&path).unwrap());

    fs::write(path.join("FORMAT"), "grano data folder, format 9\n").unwrap();
    assert!(refusal(Folder::open(&path)).contains("has format 9, but this grano reads only up to 8"));
}

#[tokio::test]
async fn a_folder_serves_only_the_node_that_made_it() {
    let cluster = Cluster::new(&[]);
    cluster.start(0);
    cluster.stop(0).await;
    assert!(refusal(cluster.open(0, Config::new(member(7)))).contains("belongs to node 0101"));
    cluster.start(0);
}

#[test]
fn keepers_come_in_distinct_pairs() {
    for (keepers, cause) in
        [(&[1][..], "two keepers or none"), (&[1, 1], "listed twice"), (&[0, 1], "its own keeper")]
    {
        assert!(refusal(Cluster::new(keepers).try_start(0)).contains(cause));
    }
}

#[tokio::test]
async fn a_restore_with_no_keepers_is_stale_until_that_is_dealt_with() {
    let cluster = Cluster::new(&[]);
    let ledger = cluster.start(0);
    let leadership = cluster.leadership(0).await;
    fs::write(cluster.path(0).join("node.key"), "secret").unwrap();
    leadership.write(put("grant", "open")).await.unwrap();
    ledger.catch_up().await.unwrap().backup(&cluster.path("backup")).unwrap();
    leadership.write(put("grant", "revoked")).await.unwrap();
    assert!(
        refusal(restore(&cluster.path("backup"), &cluster.path(0), grano_ledger::Purpose::Live))
            .contains("not empty")
    );
    cluster.wipe(0).await;

    restore(&cluster.path("backup"), &cluster.path(0), grano_ledger::Purpose::Live).unwrap();
    assert_eq!(fs::read(cluster.path(0).join("node.key")).unwrap(), b"secret");
    for (clear, expect_stale) in [(false, true), (true, true), (false, false)] {
        cluster.start(0);
        let leadership = cluster.leadership(0).await;
        assert_eq!(
            (get(&leadership, "grant").unwrap(), leadership.may_be_stale()),
            ("open".into(), expect_stale)
        );
        if clear {
            let mut batch = Batch::new();
            batch.clear_stale();
            leadership.write(batch).await.unwrap();
        }
        cluster.stop(0).await;
    }
}

#[tokio::test]
async fn a_damaged_backup_is_refused_before_anything_is_written() {
    let cluster = Cluster::new(&[]);
    let ledger = cluster.start(0);
    cluster.leadership(0).await.write(put("grant", "open")).await.unwrap();
    ledger.catch_up().await.unwrap().backup(&cluster.path("backup")).unwrap();
    let good = fs::read(cluster.path("backup")).unwrap();
    let mut flipped = good.clone();
    flipped[good.len() / 2] ^= 1;
    for (bytes, cause) in
        [(&flipped[..], "damaged"), (&good[..good.len() - 1], "cut short"), (b"hello", "not a grano")]
    {
        fs::write(cluster.path("bad"), bytes).unwrap();
        assert!(
            refusal(restore(&cluster.path("bad"), &cluster.path("new"), grano_ledger::Purpose::Live))
                .contains(cause)
        );
        assert!(!cluster.path("new").exists());
    }
}

#[tokio::test]
async fn a_restore_from_a_pipe_is_refused_before_it_touches_the_folder() {
    let cluster = Cluster::new(&[]);
    let ledger = cluster.start(0);
    cluster.leadership(0).await;
    ledger.catch_up().await.unwrap().backup(&cluster.path("backup")).unwrap();
    let (reader, mut writer) = std::io::pipe().unwrap();
    writer.write_all(&fs::read(cluster.path("backup")).unwrap()).unwrap();
    drop(writer);
    let pipe = format!("/dev/fd/{}", reader.as_raw_fd());
    let why = refusal(restore(pipe.as_ref(), &cluster.path("new"), grano_ledger::Purpose::Live));
    assert!(!cluster.path("new").exists() && why.contains("a pipe"), "{why}");
}

#[tokio::test]
async fn a_backup_in_parts_is_of_one_instant_and_needs_no_room_in_the_folder() {
    let cluster = Cluster::new(&[]);
    let ledger = cluster.start(0);
    let leadership = cluster.leadership(0).await;
    let write_all = async |fill: &str| {
        for key in ["a", "b", "c"] {
            leadership.write(put(key, fill.repeat(1 << 20))).await.unwrap();
        }
    };
    write_all("1").await;
    let changed = || fs::metadata(cluster.path(0)).unwrap().modified().unwrap();
    let before = changed();
    let mut parts = ledger.catch_up().await.unwrap().begin_backup().unwrap().map(Result::unwrap);
    let first = parts.next().unwrap();
    write_all("2").await;
    fs::write(cluster.path("backup"), [first, parts.flatten().collect()].concat()).unwrap();
    assert_eq!(changed(), before);

    cluster.wipe(0).await;
    fs::create_dir_all(cluster.path(0).join("lost+found")).unwrap();
    restore(&cluster.path("backup"), &cluster.path(0), grano_ledger::Purpose::Live).unwrap();
    cluster.start(0);
    let leadership = cluster.leadership(0).await;
    assert!(["a", "b", "c"].iter().all(|key| get(&leadership, key) == Some("1".repeat(1 << 20))));
}

#[tokio::test]
async fn a_backup_does_not_hold_an_earlier_one_that_was_left_in_the_folder() {
    let cluster = Cluster::new(&[]);
    let ledger = cluster.start(0);
    cluster.leadership(0).await.write(put("key", vec![1; 1 << 20])).await.unwrap();
    let size = async |name| {
        let path = cluster.path(0).join(name);
        ledger.catch_up().await.unwrap().backup(&path).unwrap();
        fs::metadata(path).unwrap().len()
    };
    assert!(size("monday").await + 1000 > size("tuesday").await);
}

/// Writes over the files that are there, as `cp` does.
fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
}

#[tokio::test]
async fn a_witness_tells_the_latest_folder_from_any_other() {
    let cluster = Cluster::new(&[]);
    let (data, witness) = (cluster.path(0), cluster.path("witness"));
    let run = async || {
        cluster.open(0, Config { witness: Some(witness.clone()), ..Config::new(member(0)) }).unwrap();
        let is_stale = cluster.leadership(0).await.may_be_stale();
        copy(&data, &cluster.path("live"));
        cluster.stop(0).await;
        is_stale
    };
    let judge = |name: &str| Provenance::of(&cluster.path(name), Some(&witness)).unwrap();
    assert_eq!(judge("0"), Provenance::New);
    assert!(!run().await);
    assert_eq!(
        [judge("0"), judge("live"), judge("none")],
        [Provenance::Latest, Provenance::Copied, Provenance::Lost]
    );

    // It moves to another disk. The original is then as a snapshot would be: intact, but old.
    fs::rename(&data, cluster.path("original")).unwrap();
    copy(&cluster.path("original"), &data);
    copy(&witness, &cluster.path("old witness"));
    assert!(!run().await);
    assert_eq!(judge("original"), Provenance::Copied);

    copy(&cluster.path("original"), &cluster.path("whole"));
    let whole = Provenance::of(&cluster.path("whole"), Some(&cluster.path("old witness")));
    assert_eq!(whole.unwrap(), Provenance::Copied, "a witness that was copied along vouches for nothing");
    fs::write(&witness, "damaged").unwrap();
    assert!(run().await);
}

#[tokio::test]
async fn an_old_store_is_stale_though_the_seal_beside_it_is_the_latest() {
    for has_witness in [false, true] {
        let cluster = Cluster::new(&[]);
        let run = async || {
            let witness = has_witness.then(|| cluster.path("witness"));
            cluster.open(0, Config { witness, ..Config::new(member(0)) }).unwrap();
            let is_stale = cluster.leadership(0).await.may_be_stale();
            cluster.stop(0).await;
            is_stale
        };
        assert!(!run().await);
        copy(&cluster.path(0), &cluster.path("old"));
        assert!(!run().await);
        for name in ["ledger", "ledger.synced"] {
            copy(&cluster.path("old").join(name), &cluster.path(0).join(name));
        }
        assert!(run().await);
    }
}

#[tokio::test]
async fn old_copies_of_every_member_are_stale() {
    let (cluster, leadership) = Cluster::of_three().await;
    leadership.write(put("grant", "open")).await.unwrap();
    for node in 0..3 {
        until(|| cluster.ledger(node).status().iter().any(|it| it.home == member(0).id && it.applied > 0))
            .await;
    }
    for node in 0..3 {
        cluster.stop(node).await;
        fs::rename(cluster.path(node), cluster.path(format!("old{node}"))).unwrap();
        copy(&cluster.path(format!("old{node}")), &cluster.path(node));
    }
    (0..3).for_each(|node| drop(cluster.start(node)));
    assert!(cluster.leadership(0).await.may_be_stale());
}

#[tokio::test]
async fn a_group_whose_folders_all_went_missing_is_not_founded_again_unasked() {
    let cluster = Cluster::new(&[1, 2]);
    let start = || {
        let (keepers, witness) = (vec![member(1), member(2)], Some(cluster.path("witness")));
        (1..3).for_each(|node| drop(cluster.start(node)));
        cluster.open(0, Config { keepers, witness, ..Config::new(member(0)) }).unwrap()
    };
    start();
    cluster.leadership(0).await.write(put("grant", "open")).await.unwrap();
    for node in 0..3 {
        cluster.wipe(node).await;
    }
    let home = start();
    until(|| home.status()[0].phase == Phase::Lost).await;
    home.force(member(0).id).await.unwrap();
    assert_eq!(get(&cluster.leadership(0).await, "grant"), None);
}

#[tokio::test]
async fn a_home_calls_no_keeper_that_its_configuration_disowns() {
    let (mut cluster, leadership) = Cluster::of_three().await;
    leadership.write(put("grant", "open")).await.unwrap();
    for (keepers, expected) in [(vec![], None), (vec![3, 4], None), (vec![1, 4], Some("open".into()))] {
        cluster.stop(0).await;
        cluster.keepers = keepers;
        let home = cluster.start(0);
        match expected {
            None => until(|| home.status()[0].phase == Phase::Estranged(vec![member(1), member(2)])).await,
            found => assert_eq!(get(&cluster.leadership(0).await, "grant"), found),
        }
    }
}
