//! Measures three nodes on this machine, each with its own folder, syncing on, keeping for each other.
//!
//! `cargo run --release -p grano-ledger --example ledger_speed [FOLDER]`
//!
//! The folder picks the disk. It defaults to the current one, since `/tmp` is often in memory.

mod tcp;

use std::{
    collections::VecDeque,
    error::Error,
    fs,
    io::Write,
    path::PathBuf,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use grano_ledger::{Batch, Config, Folder, Leadership, Ledger, Member, MemberId};
use rustix::time::{ClockId, clock_gettime};
use xxhash_rust::xxh3::xxh3_128_with_seed;

type Result<T = (), E = Box<dyn Error>> = std::result::Result<T, E>;

const LONE_WRITES: u64 = 3000;
const RECORDS: u64 = 1_000_000;
const IN_FLIGHT: usize = 2000;

struct Node {
    config: Config,
    folder: PathBuf,
    slot: Arc<Mutex<Option<Ledger>>>,
}

impl Node {
    fn start(&self) -> Result<Ledger> {
        let transport = Arc::new(tcp::Tcp { me: self.config.me.id, idle: Arc::default() });
        let ledger = Ledger::open(Some(Folder::open(&self.folder)?), self.config.clone(), transport)?;
        Ok(self.slot.lock().unwrap().insert(ledger).clone())
    }

    async fn serve(&self) -> Result<Leadership> {
        self.start()?;
        self.leadership(self.config.me.id).await
    }

    async fn leadership(&self, home: MemberId) -> Result<Leadership> {
        let ledger = self.slot.lock().unwrap().clone().ok_or("the node is down")?;
        loop {
            let leadership = ledger.next_leadership().await.ok_or("the ledger stopped")?;
            if leadership.home() == home && !leadership.is_ended() {
                return Ok(leadership);
            }
        }
    }

    async fn stop(&self) {
        let ledger = self.slot.lock().unwrap().take();
        ledger.expect("the node is running").shutdown().await;
    }
}

/// Records the size of a grant, new for each run: a random 32-byte key and a random 96-byte value.
struct Records(u64);

impl Records {
    fn nth(&self, n: u64) -> Vec<u8> {
        (0..8)
            .flat_map(|part| xxh3_128_with_seed(&(n * 8 + part).to_be_bytes(), self.0).to_be_bytes())
            .collect()
    }

    fn batch(&self, n: u64) -> Batch {
        let (mut batch, record) = (Batch::new(), self.nth(n));
        batch.put(&record[..32], &record[32..]);
        batch
    }

    fn check(&self, leadership: &Leadership) -> Result {
        let started = Instant::now();
        for n in 0..RECORDS {
            let record = self.nth(n);
            if leadership.get(&record[..32])?.as_deref() != Some(&record[32..]) {
                return Err(format!("record {n} is lost").into());
            }
        }
        println!("  every record read back, {:.1?} each", started.elapsed() / RECORDS as u32);
        Ok(())
    }
}

fn cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn process_status(field: &str) -> Result<String> {
    let status = fs::read_to_string("/proc/self/status")?;
    Ok(status.lines().find_map(|line| line.strip_prefix(field)).ok_or("no such field")?.trim().to_owned())
}

async fn three_nodes(root: &tempfile::TempDir) -> Result<Vec<Node>> {
    let (mut members, mut slots) = (Vec::new(), Vec::new());
    for n in 1..=3 {
        let (listener, slot) = (tokio::net::TcpListener::bind("127.0.0.1:0").await?, Arc::default());
        members.push(Member { id: MemberId([n; 32]), hints: vec![listener.local_addr()?.to_string()] });
        tokio::spawn(tcp::serve(listener, Arc::clone(&slot)));
        slots.push(slot);
    }
    let node = |(me, slot): (&Member, _)| {
        let others: Vec<_> = members.iter().filter(|&other| other != me).cloned().collect();
        let config = Config { keepers: others.clone(), keeps_for: others, ..Config::new(me.clone()) };
        Node { config, folder: root.path().join(me.id.to_string()), slot }
    };
    Ok(members.iter().zip(slots).map(node).collect())
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result {
    let root = tempfile::tempdir_in(std::env::args().nth(1).unwrap_or(".".into()))?;
    let nodes = three_nodes(&root).await?;
    let (home, records) = (&nodes[0], Records(fastrand::u64(..)));
    let started = Instant::now();
    nodes[1..].iter().try_for_each(|node| node.start().map(drop))?;
    let leadership = home.serve().await?;
    println!("first start: serving after {:.2?}", started.elapsed());

    tokio::time::sleep(Duration::from_secs(2)).await;
    let cpu = cpu_seconds();
    tokio::time::sleep(Duration::from_secs(5)).await;
    println!("idle: {:.2}% of a core for each node", (cpu_seconds() - cpu) / 5.0 / 3.0 * 100.0);

    // A bare synced append after each write shows what the disk itself is doing at the time.
    let (mut waits, mut bare_waits, mut bare) = (Vec::new(), Vec::new(), tempfile::tempfile_in(&root)?);
    for n in 0..LONE_WRITES {
        tokio::time::sleep(Duration::from_millis(1)).await;
        let started = Instant::now();
        leadership.write(records.batch(n)).await?;
        waits.push(started.elapsed());
        tokio::time::sleep(Duration::from_millis(1)).await;
        let started = Instant::now();
        bare.write_all(&records.nth(n)).and_then(|()| bare.sync_data())?;
        bare_waits.push(started.elapsed());
    }
    for (name, mut waits) in [("lone write", waits), ("  bare synced append", bare_waits)] {
        waits.sort();
        println!("{name}: p50 {:.2?}, p99 {:.2?}", waits[waits.len() / 2], waits[waits.len() * 99 / 100]);
    }

    let (started, cpu, mut commits) = (Instant::now(), cpu_seconds(), VecDeque::new());
    for n in LONE_WRITES..RECORDS {
        commits.push_back(leadership.write(records.batch(n)));
        if commits.len() == IN_FLIGHT {
            commits.pop_front().expect("it is full").await?;
        }
    }
    futures_util::future::try_join_all(commits).await?;
    let count = (RECORDS - LONE_WRITES) as f64;
    let (rate, cost) = (count / started.elapsed().as_secs_f64(), (cpu_seconds() - cpu) / count * 1e6);
    println!(
        "{IN_FLIGHT} writes in flight: {rate:.0} writes/s, {cost:.1} µs of CPU each on all three nodes together"
    );
    println!("  peak memory of all three: {}", process_status("VmHWM:")?);
    records.check(&leadership)?;

    for wipe in [false, true] {
        home.stop().await;
        if wipe {
            fs::remove_dir_all(&home.folder)?;
        }
        let started = Instant::now();
        let leadership = home.serve().await?;
        leadership.write(Batch::new()).await?;
        println!(
            "{}: serving {RECORDS} records after {:.2?}",
            if wipe { "wipe" } else { "restart" },
            started.elapsed()
        );
        records.check(&leadership)?;
    }
    let started = Instant::now();
    home.stop().await;
    let id = home.config.me.id;
    let leadership =
        tokio::select! { won = nodes[1].leadership(id) => won?, won = nodes[2].leadership(id) => won? };
    leadership.write(Batch::new()).await?;
    println!("takeover: a keeper serves {:.2?} after the home stops", started.elapsed());
    records.check(&leadership)?;
    for node in &nodes[1..] {
        node.stop().await;
    }
    Ok(())
}
