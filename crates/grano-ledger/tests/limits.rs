//! A process that runs into its limits. They cover the whole process, so these tests take turns.

#[expect(dead_code, reason = "the tests in `disk` use the rest")]
#[path = "disk/cluster.rs"]
mod cluster;

use std::{
    fs::{self, File},
    os::fd::AsRawFd,
    time::Duration,
};

use cluster::{Cluster, eventually, get, member, put, until};
use futures_util::FutureExt;
use grano_ledger::{Error, Leadership, Phase};
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

/// A runtime takes descriptors too, so it is made and dropped within the turn.
fn in_turn(test: impl Future<Output = ()>) {
    static TURN: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
    let _turn = TURN.lock();
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(test);
}

/// Lowers a limit until it is dropped.
struct Lowered(Resource, Rlimit);

impl Lowered {
    fn to(resource: Resource, limit: u64) -> Self {
        let before = getrlimit(resource);
        setrlimit(resource, Rlimit { current: Some(limit), ..before }).unwrap();
        Self(resource, before)
    }
}

impl Drop for Lowered {
    fn drop(&mut self) {
        setrlimit(self.0, self.1).unwrap();
    }
}

fn megabyte(row: u8) -> Vec<u8> {
    vec![row; 1 << 20]
}

fn has_rows(leadership: &Leadership, rows: u8) -> bool {
    (0..rows).all(|row| leadership.get(row.to_string().as_bytes()).unwrap() == Some(megabyte(row)))
}

#[test]
fn the_ledger_works_on_while_others_hold_every_descriptor() {
    in_turn(async {
        let cluster = Cluster::new(&[]);
        let ledger = cluster.start(0);
        let leadership = cluster.leadership(0).await;

        let limit = Lowered::to(Resource::Nofile, 256);
        let others: Vec<_> = std::iter::from_fn(|| File::open("/dev/null").ok()).collect();
        for row in 0..80 {
            eventually(leadership.write(put(&row.to_string(), megabyte(row)))).await.unwrap();
        }
        assert!(has_rows(&leadership, 80));
        drop((others, limit));

        assert_eq!(ledger.failed().now_or_never(), None);
        cluster.stop(0).await;
        cluster.start(0);
        assert!(has_rows(&cluster.leadership(0).await, 80));
    });
}

/// With a limit below every descriptor's number, closing a spare one gives nothing back.
#[test]
fn with_no_descriptor_to_be_had_writes_wait_and_memory_stays_bounded() {
    in_turn(async {
        let cluster = Cluster::new(&[]);
        cluster.start(0);
        let leadership = cluster.leadership(0).await;

        let limit = Lowered::to(Resource::Nofile, 0);
        let mut rows = 0;
        let waiting = loop {
            assert!(rows < 60, "writes that cannot be flushed were let in without end");
            let mut commit = leadership.write(put(&rows.to_string(), megabyte(rows)));
            rows += 1;
            match tokio::time::timeout(Duration::from_secs(1), &mut commit).await {
                Ok(outcome) => outcome.unwrap(),
                Err(_) => break commit,
            }
        };
        assert!(has_rows(&leadership, rows - 1));
        drop(limit);

        eventually(waiting).await.unwrap();
        cluster.stop(0).await;
        cluster.start(0);
        assert!(has_rows(&cluster.leadership(0).await, rows));
    });
}

/// Each number of free descriptors stops a flush or a compaction at a different step.
#[test]
fn a_flush_that_runs_out_of_descriptors_at_any_step_loses_nothing_and_leaves_nothing() {
    in_turn(async {
        let cluster = Cluster::new(&[]);
        // These have the lowest numbers, so that they can be given up one at a time.
        let mut low: Vec<_> = (0..12).map(|_| File::open("/dev/null").unwrap()).collect();
        let highest = low.last().unwrap().as_raw_fd();
        cluster.start(0);
        let leadership = cluster.leadership(0).await;

        let limit = Lowered::to(Resource::Nofile, highest as u64 + 1);
        let writing = async {
            for row in 0..60 {
                leadership.write(put(&row.to_string(), megabyte(row))).await.unwrap();
            }
        };
        let freeing = async {
            while let Some(file) = low.pop() {
                tokio::time::sleep(Duration::from_millis(300)).await;
                drop(file);
            }
            drop(limit);
        };
        eventually(async { tokio::join!(writing, freeing) }).await;

        cluster.stop(0).await;
        let tables = fs::read_dir(cluster.path(0).join("ledger/keyspaces/1/tables")).unwrap();
        let bytes: u64 = tables.map(|table| table.unwrap().metadata().unwrap().len()).sum();
        assert!(bytes < 125 << 20, "60 MiB of records and their log take {bytes} bytes");
        cluster.start(0);
        assert!(has_rows(&cluster.leadership(0).await, 60));
    });
}

#[test]
fn a_member_whose_disk_is_full_says_so_and_does_not_stall_anothers_restart() {
    in_turn(async {
        let _survive_the_signal = signal(SignalKind::from_raw(Signal::XFSZ.as_raw())).unwrap();
        let (cluster, leadership) = Cluster::of_three().await;
        leadership.write(put("grant", "open")).await.unwrap();

        // Only keeper 2 writes enough to reach the limit, to a group of its own.
        let keeper = cluster.ledger(2);
        let own = eventually(keeper.next_leadership()).await.unwrap();
        assert_eq!(own.home(), member(2).id);
        let limit = Lowered::to(Resource::Fsize, 2 << 20);
        while own.write(put("filler", megabyte(0))).await.is_ok() {}
        drop(limit);
        let error = eventually(keeper.failed()).await;
        assert!(matches!(&error, Error::Storage(why) if why.contains("File too large")), "{error}");
        until(|| keeper.status().iter().all(|group| matches!(group.phase, Phase::Failed(_)))).await;

        cluster.stop(0).await;
        cluster.start(0);
        let leadership = cluster.leadership(0).await;
        assert_eq!(get(&leadership, "grant").unwrap(), "open");
        eventually(leadership.write(put("grant", "revoked"))).await.unwrap();
    });
}
