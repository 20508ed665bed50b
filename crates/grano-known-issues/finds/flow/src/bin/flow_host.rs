//! Prints a ticket for each of TENANTS tenants, and serves. All settings are the defaults, unless BUDGET is set.
use grano::{Bytes, Forward, Node, Ref, Reply, Result};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::sleep;

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

#[derive(Default)]
struct Doc(AtomicU64);

#[grano::object]
impl Doc {
    pub fn append(&self, _data: Bytes) {
        self.0.fetch_add(1, Relaxed);
    }

    /// Such calls overlap.
    pub async fn store(&self, data: Bytes, ms: u64) {
        self.0.fetch_add(1, Relaxed);
        sleep(Duration::from_millis(ms)).await;
        drop(data)
    }

    /// Such calls run one at a time.
    pub async fn store_alone(&mut self, data: Bytes, ms: u64) {
        self.store(data, ms).await
    }

    pub fn get(&self, size: u64) -> Bytes {
        Bytes::from(vec![1; size as usize])
    }

    /// Like `get`, from a disk that takes a moment.
    pub async fn load(&self, size: u64) -> Bytes {
        sleep(Duration::from_millis(setting("LOAD_MS", 0))).await;
        self.get(size)
    }

    pub async fn fetch(&self, other: Ref<Doc>, size: u64) -> Result<u64> {
        Ok(other.load(size).await?.len() as u64)
    }

    pub fn relay(&self, other: Ref<Doc>, size: u64) -> Reply<Bytes> {
        Reply::later(other.get(size))
    }

    pub fn facet(&self, other: Ref<Doc>) -> Ref<Facet> {
        Ref::new(Facet(other))
    }

    pub fn started(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

#[derive(grano::Trace)]
struct Facet(Ref<Doc>);

#[grano::object]
impl Facet {
    pub fn store_alone(&self, data: Bytes, ms: u64) -> Forward<()> {
        self.0.forward().store_alone(data, ms)
    }

    pub fn get(&self, size: u64) -> Forward<Bytes> {
        self.0.forward().get(size)
    }
}

#[derive(grano::Trace)]
struct Folder(Vec<Ref<Doc>>);

#[grano::object]
impl Folder {
    pub fn list(&self) -> Vec<Ref<Doc>> {
        self.0.clone()
    }
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let mut builder = Node::builder().temporary();
    if setting("BUDGET", 0) > 0 {
        builder = builder.memory_budget(setting("BUDGET", 0) as usize);
    }
    let node = builder.listen(&*format!("127.0.0.1:{}", setting("LISTEN", 0))).await?;
    let mut kept = Vec::new();
    for n in 0..setting("TENANTS", 1) {
        let tenant = node.peer(&format!("t{n}")).await?;
        let folder = tenant.host(Folder((0..setting("DOCS", 1)).map(|_| tenant.host(Doc::default())).collect()));
        println!("{}", tenant.mint_for(&folder, "folder").first_contact().outright().await?.ticket());
        kept.push((tenant, folder));
    }
    sleep(Duration::from_secs(300)).await;
    Ok(())
}
