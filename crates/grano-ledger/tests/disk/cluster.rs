//! Nodes in one process, each with its own folder. Node 0 is the home of the group under test.

use std::{
    collections::HashMap,
    path::PathBuf,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use grano_ledger::{
    Batch, BoxFuture, Config, Folder, Leadership, Ledger, Member, MemberId, Result, Transport,
};

pub struct Cluster {
    root: tempfile::TempDir,
    running: Arc<Mutex<HashMap<MemberId, Ledger>>>,
    pub keepers: Vec<u8>,
    /// Node 2 gets two megabytes a second.
    pub is_last_slow: Arc<AtomicBool>,
}

struct Wire {
    from: MemberId,
    running: Arc<Mutex<HashMap<MemberId, Ledger>>>,
    is_last_slow: Arc<AtomicBool>,
    /// Held while a request is on the slow path.
    slow_path: Arc<tokio::sync::Mutex<()>>,
}

impl Transport for Wire {
    fn call(&self, to: &Member, request: Vec<u8>) -> BoxFuture<'static, Result<Vec<u8>, String>> {
        assert!(request.len() <= grano_ledger::MAX_MESSAGE);
        if to.id == member(2).id && self.is_last_slow.load(Relaxed) && request.len() > 4096 {
            let (from, path) = (self.from, self.slow_path.clone());
            let ledger = self.running.lock().unwrap().get(&to.id).cloned();
            return Box::pin(async move {
                let turn = path.lock().await;
                tokio::time::sleep(Duration::from_micros(request.len() as u64 / 2)).await;
                drop(turn);
                Ok(ledger.ok_or("it is down")?.handle(from, request).await)
            });
        }
        let reply = self.running.lock().unwrap().get(&to.id).map(|ledger| ledger.handle(self.from, request));
        Box::pin(async { Ok(reply.ok_or("it is down")?.await) })
    }
}

pub fn member(node: u8) -> Member {
    Member { id: MemberId([node + 1; 32]), hints: vec![format!("node{node}")] }
}

pub fn put(key: &str, value: impl AsRef<[u8]>) -> Batch {
    let mut batch = Batch::new();
    batch.put(key.as_bytes(), value.as_ref());
    batch
}

pub fn get(leadership: &Leadership, key: &str) -> Option<String> {
    leadership.get(key.as_bytes()).unwrap().map(|value| String::from_utf8(value).unwrap())
}

/// The limit only turns a hang into a failure.
pub async fn eventually<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(120), future).await.expect("it never happened")
}

pub async fn until(condition: impl Fn() -> bool) {
    eventually(async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    })
    .await
}

impl Cluster {
    pub fn new(keepers: &[u8]) -> Self {
        let (running, is_last_slow) = Default::default();
        Self { root: tempfile::tempdir().unwrap(), running, keepers: keepers.to_vec(), is_last_slow }
    }

    pub async fn of_three() -> (Self, Leadership) {
        let cluster = Self::new(&[1, 2]);
        (0..3).for_each(|node| drop(cluster.start(node)));
        let leadership = cluster.leadership(0).await;
        // It serves once one keeper has joined, but only both can vouch for it.
        until(|| cluster.ledger(0).status()[0].absent.is_empty()).await;
        (cluster, leadership)
    }

    pub fn path(&self, name: impl ToString) -> PathBuf {
        self.root.path().join(name.to_string())
    }

    pub fn open(&self, node: u8, config: Config) -> Result<Ledger> {
        let (running, is_last_slow) = (self.running.clone(), self.is_last_slow.clone());
        let wire = Wire { from: config.me.id, running, is_last_slow, slow_path: Arc::default() };
        let ledger = Ledger::open(Some(Folder::open(self.path(node))?), config, Arc::new(wire))?;
        self.running.lock().unwrap().insert(member(node).id, ledger.clone());
        Ok(ledger)
    }

    /// Takeover is off, so that a stall of a busy test machine cannot end a leadership.
    pub fn try_start(&self, node: u8) -> Result<Ledger> {
        let mut config = Config { takeover: false, ..Config::new(member(node)) };
        match node {
            0 => config.keepers = self.keepers.iter().copied().map(member).collect(),
            _ => config.keeps_for = vec![member(0)],
        }
        self.open(node, config)
    }

    pub fn start(&self, node: u8) -> Ledger {
        self.try_start(node).unwrap()
    }

    pub fn ledger(&self, node: u8) -> Ledger {
        self.running.lock().unwrap()[&member(node).id].clone()
    }

    pub async fn stop(&self, node: u8) {
        let ledger = self.running.lock().unwrap().remove(&member(node).id);
        ledger.unwrap().shutdown().await;
    }

    pub async fn wipe(&self, node: u8) {
        self.stop(node).await;
        std::fs::remove_dir_all(self.path(node)).unwrap();
    }

    /// The next leadership of node 0's group that `node` gains.
    pub async fn leadership(&self, node: u8) -> Leadership {
        loop {
            let leadership = eventually(self.ledger(node).next_leadership()).await.unwrap();
            if leadership.home() == member(0).id {
                return leadership;
            }
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let running = std::mem::take(&mut *self.running.lock().unwrap());
        let stop = || {
            let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
            running.values().for_each(|ledger| runtime.block_on(ledger.shutdown()));
        };
        std::thread::scope(|scope| drop(scope.spawn(stop)));
    }
}
