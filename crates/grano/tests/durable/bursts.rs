//! A burst of saves slows its sender, and nobody else.

use std::time::Duration;

use futures_util::future::try_join_all;
use grano::{Bytes, Node, NodeBuilder, Result, Table};

use crate::objects::Shelf;
use crate::sites::{Cluster, Site};

#[derive(Default, grano::Data)]
struct Store {
    /// Written whole by every save.
    cover: Bytes,
    count: u32,
    files: Table<u32, Bytes>,
}

#[grano::object]
impl Store {
    pub fn bump(&mut self) -> u32 {
        self.count += 1;
        self.count
    }

    pub fn put(&mut self, name: u32, content: Bytes) {
        self.files.insert(name, content);
    }

    pub fn files(&self) -> usize {
        self.files.len()
    }
}

fn filler(size: usize) -> Bytes {
    vec![7; size].into()
}

fn with_cover(size: usize) -> Store {
    Store { cover: filler(size), ..Store::default() }
}

fn builder(site: &Site) -> NodeBuilder {
    Node::builder().threads(2).data_dir(site.data()).saved::<Store>()
}

#[tokio::test]
async fn pipelined_large_puts_are_all_saved() -> Result<()> {
    let site = Site::new();
    let (host, client) = (builder(&site).start().await?, Node::builder().threads(2).start().await?);
    let carol = host.peer("carol").await?;
    carol.create("store", Store::default()).await?;
    let grant = carol.mint::<Store>("store").outright().await?;
    let store = client.transient_peer().open::<Store>(grant.ticket()).await?;
    let (content, mut puts) = (filler(7_000_000), Vec::new());
    for name in 0..20 {
        store.ready().await;
        puts.push(store.put(name, &content));
    }
    try_join_all(puts).await?;
    assert_eq!(store.files().await?, 20);
    Ok(())
}

#[tokio::test]
async fn small_calls_that_each_save_much_are_all_saved() -> Result<()> {
    let site = Site::new();
    let host = builder(&site).start().await?;
    let store = host.peer("carol").await?.create("store", with_cover(1 << 20)).await?;
    assert_eq!(try_join_all((0..150).map(|_| store.bump())).await?, Vec::from_iter(1..=150));
    Ok(())
}

#[tokio::test]
async fn calls_that_wait_for_the_ledger_are_not_shed() -> Result<()> {
    let cluster = Cluster::in_memory(false).await;
    let shelf = cluster.carol().await.create("shelf", Shelf::default()).await?;
    for keeper in [1, 2] {
        cluster.network().cut(cluster.node(0), cluster.node(keeper));
    }
    let text = "x".repeat(1 << 20);
    let puts = Vec::from_iter((0..10).map(|_| shelf.put("file", &text)));
    let mut bumps = Vec::from_iter((0..100).map(|_| shelf.bump()));
    // Longer than `queue_delay`, after which a slow method's queue would take no more.
    tokio::time::sleep(Duration::from_millis(2500)).await;
    bumps.push(shelf.bump());
    cluster.network().heal();
    try_join_all(puts).await?;
    assert_eq!(try_join_all(bumps).await?, Vec::from_iter(1..=101));
    Ok(())
}

#[tokio::test]
async fn a_tenants_burst_neither_fails_nor_holds_up_its_neighbours() -> Result<()> {
    let site = Site::new();
    let host = builder(&site).start().await?;
    let (carol, dave) = (host.peer("carol").await?, host.peer("dave").await?);
    let names = Vec::from_iter((0..16).map(|n| n.to_string()));
    let busy = try_join_all(names.iter().map(|name| carol.create(name, with_cover(6 << 20)))).await?;
    let (small, large) = (carol.create("small", Store::default()).await?, with_cover(1 << 20));
    let large = dave.create("large", large).await?;

    let bumps = Vec::from_iter(busy.iter().flat_map(|store| [store.bump(), store.bump(), store.bump()]));
    let burst = tokio::spawn(try_join_all(bumps));
    let mut passed = 0;
    while !burst.is_finished() {
        tokio::try_join!(small.bump(), large.bump(), dave.mint::<Store>("large").outright())?;
        passed += 1;
    }
    burst.await.unwrap()?;
    // Behind the whole burst there would be one round, and behind each of its objects, three.
    assert!(passed > 4, "the neighbours saved only {passed} times during the burst");
    Ok(())
}
