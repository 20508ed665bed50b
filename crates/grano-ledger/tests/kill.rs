//! A process that is killed while it writes, flushes, compacts and recovers.

use std::{
    env,
    io::{BufRead, BufReader},
    path::Path,
    process::{Command, Stdio},
    sync::Arc,
    time::Duration,
};

use grano_ledger::{Batch, BoxFuture, Config, Folder, Leadership, Ledger, Member, Transport};

/// Set in the copy of this test that is the victim.
const VICTIM_FOLDER: &str = "LEDGER_VICTIM_FOLDER";
const SLOTS: u64 = 64;

struct NoNetwork;

impl Transport for NoNetwork {
    fn call(&self, _: &Member, _: Vec<u8>) -> BoxFuture<'static, Result<Vec<u8>, String>> {
        panic!("a node with no keepers calls nobody")
    }
}

fn value(write: u64) -> Vec<u8> {
    write.to_be_bytes().repeat(1 << (write % 17))
}

/// Checks that the records are those of the writes up to some number, and returns that number.
async fn open(folder: &Path) -> (Ledger, Leadership, u64) {
    let folder = Folder::open(folder).unwrap();
    let ledger = Ledger::open(Some(folder), Config::new(Member::default()), Arc::new(NoNetwork)).unwrap();
    let leadership = ledger.next_leadership().await.unwrap();
    let last =
        leadership.get(b"last").unwrap().map_or(0, |last| u64::from_be_bytes(last.try_into().unwrap()));
    for write in (1..=last).rev().take(SLOTS as usize) {
        assert!(
            leadership.get(&(write % SLOTS).to_be_bytes()).unwrap() == Some(value(write)),
            "write {write}"
        );
    }
    (ledger, leadership, last)
}

async fn write_until_killed(folder: &Path) {
    let (_ledger, leadership, last) = open(folder).await;
    for write in last + 1.. {
        let mut batch = Batch::new();
        batch.put(&(write % SLOTS).to_be_bytes(), &value(write));
        batch.put(b"last", &write.to_be_bytes());
        leadership.write(batch).await.unwrap();
        println!("\nacknowledged {write}");
    }
}

#[tokio::test]
async fn a_kill_at_any_moment_loses_nothing_acknowledged() {
    if let Some(folder) = env::var_os(VICTIM_FOLDER) {
        return write_until_killed(folder.as_ref()).await;
    }
    let (folder, mut rng) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(1));
    let mut acknowledged = 0;
    for round in 0..24 {
        let mut victim = Command::new(env::current_exe().unwrap());
        victim.arg("--nocapture").env(VICTIM_FOLDER, folder.path()).stdout(Stdio::piped());
        let mut victim = victim.spawn().unwrap();
        let lines = BufReader::new(victim.stdout.take().unwrap()).lines().map(Result::unwrap);
        let mut writes = lines.filter_map(|line| line.strip_prefix("acknowledged ")?.parse::<u64>().ok());
        // Every other kill comes while it is starting.
        if round % 2 == 1 {
            let first = writes.next().expect("it should start");
            assert!(first > acknowledged, "round {round}: it went back from {acknowledged} to {first}");
            acknowledged = writes.nth(rng.usize(..150)).unwrap();
        }
        std::thread::sleep(Duration::from_micros(rng.u64(..30_000)));
        victim.kill().unwrap();
        victim.wait().unwrap();
        acknowledged = writes.last().unwrap_or(acknowledged);
    }
    let (ledger, _, last) = open(folder.path()).await;
    assert!(last >= acknowledged);
    ledger.shutdown().await;
}
