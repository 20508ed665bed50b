//! Damage to the real store's files: it is noticed, or it does no harm.

use std::{fs, path::Path};

use grano_ledger::Leadership;

use crate::{
    cluster::{Cluster, get, put},
    files::{contents, copy},
};

const JOURNAL: &str = "ledger/0.jnl";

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
async fn a_cut_journal_is_noticed_whatever_became_of_the_counts() {
    let cluster = Cluster::new(&[]);
    cluster.start(0);
    write_versions(&cluster.leadership(0).await).await;
    cluster.stop(0).await;
    let bytes = journal(&cluster.path(0));
    fs::write(cluster.path(0).join(JOURNAL), &bytes[..bytes.len() / 2]).unwrap();
    for count in ["ledger.synced", "ledger/synced"] {
        fs::write(cluster.path(0).join(count), "").unwrap();
        let before = contents(&cluster.path(0));
        let error = cluster.try_start(0).err().expect("writes are missing").to_string();
        assert!(error.contains("is damaged"), "{error}");
        assert_eq!(contents(&cluster.path(0)), before);
    }
}

/// The disk may have written any of the pages that were not synced.
#[tokio::test]
async fn a_power_cut_may_lose_any_page_of_an_unsynced_write() {
    const PAGE: usize = 4096;
    let cluster = Cluster::new(&[]);
    cluster.start(0);
    let leadership = cluster.leadership(0).await;
    write_versions(&leadership).await;
    let synced = journal(&cluster.path(0)).len();
    copy(&cluster.path(0), &cluster.path("synced"));
    leadership.write(put("large", [b'x'; 5 * PAGE])).await.unwrap();
    leadership.write(put("later", "")).await.unwrap();
    cluster.stop(0).await;
    let whole = journal(&cluster.path(0));

    for page in synced / PAGE..whole.len().div_ceil(PAGE) {
        copy(&cluster.path("synced"), &cluster.path(0));
        let mut torn = whole.clone();
        torn[synced.max(page * PAGE)..whole.len().min((page + 1) * PAGE)].fill(0);
        fs::write(cluster.path(0).join(JOURNAL), torn).unwrap();
        // The second start reads what the first wrote over the torn part.
        for expected in ["third", "fourth"] {
            cluster.try_start(0).unwrap_or_else(|error| panic!("page {page}: {error}"));
            let leadership = cluster.leadership(0).await;
            assert_eq!(get(&leadership, "grant").unwrap(), expected);
            match get(&leadership, "large") {
                Some(large) => assert_eq!(large.as_bytes(), [b'x'; 5 * PAGE]),
                None => assert_eq!(get(&leadership, "later"), None),
            }
            leadership.write(put("grant", "fourth")).await.unwrap();
            cluster.stop(0).await;
        }
    }
}

#[tokio::test]
async fn a_missing_lock_file_is_no_damage() {
    let cluster = Cluster::new(&[]);
    cluster.start(0);
    write_versions(&cluster.leadership(0).await).await;
    cluster.stop(0).await;
    fs::remove_file(cluster.path(0).join("ledger/lock")).unwrap();
    cluster.start(0);
    assert_eq!(get(&cluster.leadership(0).await, "grant").unwrap(), "third");
}
