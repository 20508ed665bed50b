//! A ledger's files stay within a multiple of its records, whatever its members do and however often it restarts.

use std::{fs, os::unix::fs::MetadataExt, path::Path, sync::atomic::Ordering::Relaxed};

use grano_ledger::Leadership;

use crate::cluster::{Cluster, eventually, put, until};

/// Files come and go meanwhile.
fn megabytes(path: &Path) -> u64 {
    fn bytes(path: &Path) -> u64 {
        let inside = fs::read_dir(path).into_iter().flatten().flatten().map(|entry| bytes(&entry.path()));
        fs::metadata(path).map_or(0, |file| file.blocks() * 512) + inside.sum::<u64>()
    }
    bytes(path) >> 20
}

/// Returns the most that the home's folder took meanwhile.
async fn overwrite(cluster: &Cluster, leadership: &Leadership, times: usize) -> u64 {
    let (mut noise, mut most) = (vec![0; 1 << 20], 0);
    for _ in 0..times {
        fastrand::fill(&mut noise);
        eventually(leadership.write(put("file", &noise))).await.unwrap();
        most = most.max(megabytes(&cluster.path(0)));
    }
    most
}

async fn await_in_step(cluster: &Cluster) {
    let applied = |node| cluster.ledger(node).status().into_iter().map(|it| it.applied).max();
    until(|| applied(2) == applied(0)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn overwrites_beside_a_dead_keeper_leave_no_pile() {
    let (cluster, leadership) = Cluster::of_three().await;
    cluster.stop(2).await;
    let most = overwrite(&cluster, &leadership, 700).await;
    assert!(most < 550, "one megabyte took {most}");
    cluster.start(2);
    await_in_step(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_do_they_beside_a_slow_one_which_then_catches_up() {
    let (cluster, leadership) = Cluster::of_three().await;
    cluster.is_last_slow.store(true, Relaxed);
    let most = overwrite(&cluster, &leadership, 700).await;
    assert!(most < 550, "one megabyte took {most}");
    // To send it each of those would take minutes.
    cluster.stop(1).await;
    overwrite(&cluster, &leadership, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn short_runs_compact_their_log_too() {
    let (cluster, mut most) = (Cluster::new(&[]), 0);
    for _ in 0..30 {
        cluster.start(0);
        most = overwrite(&cluster, &cluster.leadership(0).await, 12).await;
        cluster.stop(0).await;
    }
    assert!(most < 250, "one megabyte takes {most}");
}
