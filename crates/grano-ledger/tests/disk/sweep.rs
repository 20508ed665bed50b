//! Each kind of damage, to each file and folder of a real data folder in turn.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use grano_ledger::{Config, Error};
use tokio::task::JoinSet;

use crate::{
    cluster::{Cluster, member, put},
    files::{contents, copy, walk},
    rows::{fill, first_table, read_all},
};

#[derive(Clone, Copy, Debug)]
enum Damage {
    Delete,
    Empty,
    Halve,
    Zero,
    FlipFirst,
    FlipMiddle,
    FlipLast,
}

impl Damage {
    fn apply(self, path: &Path) {
        if path.is_dir() {
            return fs::remove_dir_all(path).unwrap();
        }
        let length = fs::metadata(path).unwrap().len();
        let resize = |length| File::options().write(true).open(path).unwrap().set_len(length).unwrap();
        match self {
            Self::Delete => fs::remove_file(path).unwrap(),
            Self::Empty => resize(0),
            Self::Halve => resize(length / 2),
            Self::Zero => [0, length].into_iter().for_each(resize),
            Self::FlipFirst => flip(path, 0),
            Self::FlipMiddle => flip(path, length / 2),
            Self::FlipLast => flip(path, length - 1),
        }
    }
}

fn flip(path: &Path, offset: u64) {
    let (file, mut byte) = (File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 0x80], offset).unwrap();
}

/// Fills and stops node 0, keeps a copy of its folder as `good`, and lists what can be done to it.
async fn prepare(cluster: &Cluster) -> Vec<(PathBuf, Damage)> {
    use Damage::*;
    fill(cluster, &cluster.leadership(0).await).await;
    cluster.stop(0).await;
    let mut cases = Vec::new();
    for path in walk(&cluster.path(0)) {
        // A journal's unused end would soak up the damage.
        if path.extension().is_some_and(|extension| extension == "jnl") {
            let bytes = fs::read(&path).unwrap();
            fs::write(&path, &bytes[..bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)])
                .unwrap();
        }
        let has_bytes = path.is_file() && fs::metadata(&path).unwrap().len() > 0;
        let kinds = if has_bytes {
            &[Delete, Empty, Halve, Zero, FlipFirst, FlipMiddle, FlipLast][..]
        } else {
            &[Delete]
        };
        cases.extend(kinds.iter().map(|&damage| (path.clone(), damage)));
    }
    copy(&cluster.path(0), &cluster.path("good"));
    assert!(cases.len() > 60);
    cases
}

/// Starts node 0, which has no keepers, and says whether that was refused.
async fn is_whole_or_refused_untouched(cluster: &Cluster, case: &str) -> bool {
    let before = contents(&cluster.path(0));
    let Err(error) = cluster.try_start(0) else {
        read_all(&cluster.leadership(0).await).unwrap_or_else(|error| panic!("{case}: {error}"));
        cluster.stop(0).await;
        return false;
    };
    assert!(error.to_string().contains("is damaged"), "{case}: {error}");
    assert_eq!(contents(&cluster.path(0)), before, "{case}: the refused start changed the folder");
    true
}

#[tokio::test]
async fn with_no_keepers_a_damaged_folder_opens_whole_or_is_refused_untouched() {
    let cluster = Cluster::new(&[]);
    cluster.start(0);
    let mut refused = 0;
    for (path, damage) in prepare(&cluster).await {
        copy(&cluster.path("good"), &cluster.path(0));
        damage.apply(&path);
        let case = format!("{damage:?} {}", path.display());
        refused += u32::from(is_whole_or_refused_untouched(&cluster, &case).await);
    }
    assert!(refused > 20, "only {refused} were refused");
}

/// A repair waits seconds for an election, so the cases are shared between several clusters.
const CLUSTERS: usize = 10;

#[tokio::test(flavor = "multi_thread")]
async fn keepers_repair_any_damage_that_a_start_finds() {
    (0..CLUSTERS).map(repair_a_share).collect::<JoinSet<_>>().join_all().await;
}

async fn repair_a_share(share: usize) {
    let cluster = Cluster::new(&[1, 2]);
    (0..3).for_each(|node| drop(cluster.start(node)));
    for (path, damage) in prepare(&cluster).await.into_iter().skip(share).step_by(CLUSTERS) {
        // With another lock file, each start would wait out the last one's lease.
        fs::rename(cluster.path(0).join("LOCK"), cluster.path("LOCK")).unwrap();
        copy(&cluster.path("good"), &cluster.path(0));
        fs::rename(cluster.path("LOCK"), cluster.path(0).join("LOCK")).unwrap();
        damage.apply(&path);
        cluster.try_start(0).unwrap_or_else(|error| panic!("{damage:?} {}: {error}", path.display()));
        let mut leadership = cluster.leadership(0).await;
        if read_all(&leadership).is_err() {
            leadership = cluster.leadership(0).await;
            read_all(&leadership).unwrap();
        }
        assert!(!leadership.may_be_stale());
        cluster.stop(0).await;
    }
}

#[tokio::test]
async fn with_its_pointer_missing_a_store_keeps_its_tables() {
    let cluster = Cluster::new(&[]);
    cluster.start(0);
    prepare(&cluster).await;
    let pointer = "ledger/keyspaces/1/current";
    fs::remove_file(cluster.path(0).join(pointer)).unwrap();
    assert!(is_whole_or_refused_untouched(&cluster, pointer).await);
    fs::copy(cluster.path("good").join(pointer), cluster.path(0).join(pointer)).unwrap();
    cluster.start(0);
    read_all(&cluster.leadership(0).await).unwrap();
}

/// The newer tables are not in the older manifest, so a start that went ahead would delete them.
#[tokio::test]
async fn an_older_manifest_is_refused_before_it_costs_the_newer_tables() {
    let cluster = Cluster::new(&[]);
    cluster.start(0);
    let tree = cluster.path(0).join("ledger/keyspaces/1");
    let older = ["current", "v0"].map(|name| (tree.join(name), fs::read(tree.join(name)).unwrap()));
    prepare(&cluster).await;
    older.into_iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    assert!(is_whole_or_refused_untouched(&cluster, "an older manifest").await);
}

#[tokio::test]
async fn another_nodes_folder_is_refused_untouched() {
    let cluster = Cluster::new(&[]);
    cluster.start(0);
    cluster.leadership(0).await.write(put("grant", "open")).await.unwrap();
    cluster.stop(0).await;
    let before = contents(&cluster.path(0));
    assert!(matches!(cluster.open(0, Config::new(member(7))), Err(Error::Folder(_))));
    assert_eq!(contents(&cluster.path(0)), before);
}

/// Read as it stands, it asks for more memory than the machine has.
#[tokio::test]
async fn a_damaged_count_in_a_tables_list_of_contents_does_not_abort_the_process() {
    let cluster = Cluster::new(&[]);
    cluster.start(0);
    prepare(&cluster).await;
    let table = first_table(&cluster, 0);
    let list = fs::read(&table).unwrap().windows(4).rposition(|bytes| bytes == b"TOC!").unwrap();
    File::options().write(true).open(table).unwrap().write_all_at(&[0xff; 4], list as u64 + 4).unwrap();
    assert!(is_whole_or_refused_untouched(&cluster, "a table's list of contents").await);
}
