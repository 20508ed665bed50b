use std::{fs, os::unix::fs::PermissionsExt};

use grano_ledger::{Batch, Config, Folder, restore};

use crate::cluster::{Cluster, get, member, put};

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

    fs::write(path.join("FORMAT"), "grano data folder, format 2\n").unwrap();
    assert!(refusal(Folder::open(&path)).contains("has format 2, but this grano reads only up to 1"));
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
    ledger.backup(&cluster.path("backup")).unwrap();
    leadership.write(put("grant", "revoked")).await.unwrap();
    assert!(refusal(restore(&cluster.path("backup"), &cluster.path(0))).contains("not empty"));
    cluster.wipe(0).await;

    restore(&cluster.path("backup"), &cluster.path(0)).unwrap();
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
    ledger.backup(&cluster.path("backup")).unwrap();
    let good = fs::read(cluster.path("backup")).unwrap();
    let mut flipped = good.clone();
    flipped[good.len() / 2] ^= 1;
    for (bytes, cause) in
        [(&flipped[..], "damaged"), (&good[..good.len() - 1], "cut short"), (b"hello", "not a grano")]
    {
        fs::write(cluster.path("bad"), bytes).unwrap();
        assert!(refusal(restore(&cluster.path("bad"), &cluster.path("new"))).contains(cause));
        assert!(!cluster.path("new").exists());
    }
}
