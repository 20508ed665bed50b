//! Damage to the real store's files: it is noticed, or it does no harm.

use std::{fs, path::Path};

use grano_ledger::{Error, Leadership, Phase};

use crate::cluster::{Cluster, get, put, until};

const JOURNAL: &str = "ledger/0.jnl";

fn copy(from: &Path, to: &Path) {
    let _ = fs::remove_dir_all(to);
    assert!(
        std::process::Command::new("cp")
            .arg("-a")
            .arg("--sparse=always")
            .args([from, to])
            .status()
            .unwrap()
            .success()
    );
}

fn journal(folder: &Path) -> Vec<u8> {
    let mut bytes = fs::read(folder.join(JOURNAL)).unwrap();
    bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).unwrap() + 1);
    bytes
}

async fn write_versions(leadership: &Leadership) {
    for version in ["first", "second", "third"] {
        leadership.write(put("grant", version)).await.unwrap();
    }
}

/// The bytes cover one whole journal record and its header, in the middle of acknowledged writes.
#[tokio::test]
async fn a_flipped_byte_in_the_journal_never_loses_a_write_in_silence() {
    let cluster = Cluster::new(&[]);
    cluster.start(0);
    write_versions(&cluster.leadership(0).await).await;
    cluster.stop(0).await;
    let good = journal(&cluster.path(0));
    fs::write(cluster.path(0).join(JOURNAL), &good).unwrap();
    copy(&cluster.path(0), &cluster.path("good"));

    let middle = good.windows(6).position(|window| window == b"second").unwrap();
    let mut refused = 0;
    for offset in middle - 180..middle + 40 {
        copy(&cluster.path("good"), &cluster.path(0));
        let mut bad = good.clone();
        bad[offset] ^= 1 << (offset % 3);
        fs::write(cluster.path(0).join(JOURNAL), bad).unwrap();
        match cluster.try_start(0) {
            Ok(_) => {
                assert_eq!(get(&cluster.leadership(0).await, "grant").unwrap(), "third", "offset {offset}");
                cluster.stop(0).await;
            }
            Err(error) => {
                assert!(error.to_string().contains("is damaged"), "offset {offset}: {error}");
                assert!(cluster.try_start(0).is_err(), "offset {offset}: the second start hid the damage");
                refused += 1;
            }
        }
    }
    assert!(refused > 150, "only {refused} flips were noticed");
}

/// The store leaves such a gap itself when it cuts short a damaged journal that is not its newest.
#[tokio::test]
async fn a_gap_in_the_journal_is_noticed_though_the_last_write_is_there() {
    let cluster = Cluster::new(&[]);
    cluster.start(0);
    write_versions(&cluster.leadership(0).await).await;
    cluster.stop(0).await;
    let bytes = journal(&cluster.path(0));
    let ends: Vec<_> = (4..bytes.len()).filter(|&end| bytes[..end].ends_with(b"FJL\x03")).collect();
    let (start, end) = (ends[ends.len() - 3], ends[ends.len() - 2]);
    fs::write(cluster.path(0).join(JOURNAL), [&bytes[..start], &bytes[end..]].concat()).unwrap();
    let error = cluster.try_start(0).err().unwrap().to_string();
    assert!(error.contains("missing from the middle"), "{error}");
}

#[tokio::test]
async fn a_torn_write_that_was_never_acknowledged_is_dropped() {
    let cluster = Cluster::new(&[]);
    cluster.start(0);
    write_versions(&cluster.leadership(0).await).await;
    cluster.stop(0).await;
    let mut bytes = journal(&cluster.path(0));
    bytes.extend_from_within(..40);
    fs::write(cluster.path(0).join(JOURNAL), bytes).unwrap();
    cluster.start(0);
    assert_eq!(get(&cluster.leadership(0).await, "grant").unwrap(), "third");
}

#[tokio::test]
async fn a_home_that_lost_the_end_of_its_journal_is_repaired_by_its_keepers() {
    let (cluster, leadership) = Cluster::of_three().await;
    write_versions(&leadership).await;
    cluster.stop(0).await;
    let bytes = journal(&cluster.path(0));
    fs::write(cluster.path(0).join(JOURNAL), &bytes[..bytes.len() / 2]).unwrap();
    cluster.start(0);
    let leadership = cluster.leadership(0).await;
    assert_eq!((get(&leadership, "grant").unwrap(), leadership.may_be_stale()), ("third".into(), false));
    assert!(cluster.path(0).join("ledger.damaged.1").exists());
}

#[tokio::test]
async fn a_corrupt_table_stops_the_node_and_a_restart_repairs_it() {
    let (cluster, leadership) = Cluster::of_three().await;
    let value = |n: usize| format!("{n:08}").repeat(10_000);
    for n in 0..150 {
        leadership.write(put(&format!("key{n}"), value(n))).await.unwrap();
    }
    let tables = || fs::read_dir(cluster.path(0).join("ledger/keyspaces/1/tables")).unwrap();
    let find_record = || {
        tables().find_map(|table| {
            let path = table.unwrap().path();
            let bytes = fs::read(&path).ok()?;
            Some((path, bytes.windows(5).rposition(|window| window == b"key42")?, bytes))
        })
    };
    until(|| find_record().is_some()).await;
    cluster.stop(0).await;
    let (path, offset, mut bytes) = find_record().unwrap();
    bytes[offset + 1] ^= 1;
    fs::write(path, bytes).unwrap();

    let ledger = cluster.start(0);
    let leadership = cluster.leadership(0).await;
    match leadership.get(b"key42") {
        // The journal still held the record, or the start noticed and has repaired it already.
        Ok(found) => assert_eq!(found.unwrap(), value(42).as_bytes()),
        Err(error) => {
            assert!(matches!(&error, Error::Storage(why) if why.contains("is damaged")), "{error}");
            until(|| matches!(ledger.status()[0].phase, Phase::Failed(Error::Storage(_)))).await;
        }
    }
    cluster.stop(0).await;
    cluster.start(0);
    let leadership = cluster.leadership(0).await;
    assert!((0..150).all(|n| get(&leadership, &format!("key{n}")) == Some(value(n))));
}
