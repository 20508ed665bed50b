//! What a saved object's turn puts into a channel is not seen before its save, or after its panic.

use std::time::Duration;

use grano::testing::Network;
use grano::{Bytes, Data, ErrorKind, Node, NodeBuilder, Peer, Ref, Result, Stream, This, Unsaved};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::sites::Cluster;

type Item = Result<Option<u32>>;

#[derive(Default, Data)]
struct Meter {
    level: u32,
    echo: u32,
    inner: Inner,
}

#[derive(Default, Data)]
struct Inner {
    #[trace(skip)]
    watchers: Unsaved<Vec<mpsc::Sender<Item>>>,
}

#[grano::object]
impl Meter {
    pub fn set(&mut self, level: u32) {
        self.level = level;
        self.inner.watchers.iter().for_each(|watcher| _ = watcher.try_send(Ok(Some(level))));
        assert!(level < 100, "as the test asked");
    }

    pub fn levels(&self) -> (u32, u32) {
        (self.level, self.echo)
    }

    pub fn watch(&mut self) -> Stream<u32> {
        let (watcher, levels) = mpsc::channel(8);
        self.inner.watchers.push(watcher);
        levels.into()
    }

    pub async fn watch_later(this: &This<Self>) -> Result<Stream<u32>> {
        this.update(Self::watch).await
    }

    /// Passes the next level on, and keeps it.
    pub async fn relay(this: &This<Self>, to: Ref<Meter>) -> Result<()> {
        let level = this.update(Self::watch).await?.next().await?.unwrap();
        to.oneway().set(level % 100)?;
        this.update(|meter| meter.echo = level).await
    }

    /// Passes every level on, and rests after each.
    pub async fn mirror(this: &This<Self>, to: Ref<Meter>) -> Result<()> {
        let (watcher, mut levels) = mpsc::channel(8);
        this.update(|meter| meter.inner.watchers.push(watcher)).await?;
        while let Some(Ok(Some(level))) = levels.recv().await {
            to.oneway().set(level % 100)?;
            sleep(Duration::from_secs(30)).await;
        }
        Ok(())
    }

    pub fn download(&self) -> Stream<Bytes> {
        Stream::iter(vec![Bytes::from(vec![0; 1 << 20]); 5])
    }
}

pub fn register(builder: NodeBuilder) -> NodeBuilder {
    builder.saved::<Meter>()
}

async fn start(network: &Network) -> Result<(Node, Peer, Ref<Meter>)> {
    let node = network.node(register(Node::builder().temporary())).await?;
    let carol = node.peer("carol").await?;
    carol.create("meter", Meter::default()).await.map(|meter| (node, carol, meter))
}

#[tokio::test(start_paused = true)]
async fn a_stream_gives_nothing_that_a_panic_undid_and_a_download_goes_on() -> Result<()> {
    let network = Network::new();
    let (_node, _, meter) = start(&network).await?;
    let download = meter.download().await?;
    for is_async in [false, true] {
        let mut levels = if is_async { meter.watch_later() } else { meter.watch() }.await?;
        meter.set(1).await?;
        assert_eq!(levels.next().await?, Some(1));
        meter.set(101).await.unwrap_err();
        assert_eq!(levels.next().await.map_err(|it| it.kind()), Err(ErrorKind::NotDelivered));
    }
    assert_eq!(download.write_to(tokio::io::sink()).await?, 5 << 20);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stream_gives_an_item_only_once_it_is_saved() -> Result<()> {
    let cluster = Cluster::in_memory(false).await;
    let meter = cluster.carol().await.create("meter", Meter::default()).await?;
    let mut levels = meter.watch().await?;
    cluster.network().isolate(cluster.node(0));
    let setting = meter.set(1);
    timeout(Duration::from_millis(500), levels.next()).await.unwrap_err();
    cluster.network().heal();
    assert_eq!(levels.next().await?, Some(1));
    setting.await
}

#[tokio::test(start_paused = true)]
async fn an_async_method_neither_sends_nor_saves_what_a_panicking_turn_told_it() -> Result<()> {
    let network = Network::new();
    let (_node, carol, meter) = start(&network).await?;
    let other = carol.host(Meter::default());
    for level in [1, 102] {
        let relaying = meter.relay(&other);
        // The clock is paused, so this ends once the method waits.
        sleep(Duration::from_secs(1)).await;
        assert_eq!([meter.set(level).await.is_ok(), relaying.await.is_ok()], [level == 1; 2]);
        assert_eq!([meter.levels().await?, other.levels().await?], [(1, 1), (1, 0)]);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn nor_does_one_that_is_still_busy_with_what_an_earlier_turn_told_it() -> Result<()> {
    let network = Network::new();
    let (_node, carol, meter) = start(&network).await?;
    let other = carol.host(Meter::default());
    let mirroring = meter.mirror(&other);
    meter.levels().await?;
    sleep(Duration::from_secs(1)).await;
    meter.set(1).await?;
    sleep(Duration::from_secs(1)).await;
    assert!(meter.set(102).await.is_err() && mirroring.await.is_err());
    sleep(Duration::from_secs(60)).await;
    assert_eq!(other.levels().await?, (1, 0));
    Ok(())
}
