//! Bursts far beyond a link's credit hold nothing up for good, and a break loses none of that credit.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::try_join_all;
use grano::testing::{Network, give};
use grano::{Forward, Node, Peer, Quotas, Ref, Result, Trace};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

/// More than the whole pool.
const BURST: u32 = 20_000;

#[derive(Clone, Trace)]
struct Log {
    #[trace(skip)]
    lines: Arc<AtomicU32>,
    #[trace(skip)]
    door: Arc<Semaphore>,
}

impl Log {
    fn new() -> Log {
        Log { lines: Arc::default(), door: Arc::new(Semaphore::new(0)) }
    }

    async fn host(&self, host: &Peer, holder: &Peer) -> Result<Ref<Log>> {
        give(host, &host.host(self.clone()), holder).await
    }
}

#[grano::object]
impl Log {
    pub fn append(&mut self, line: u32) {
        assert_eq!(self.lines.fetch_add(1, Relaxed), line);
    }

    pub fn lines(&self) -> u32 {
        self.lines.load(Relaxed)
    }

    pub async fn hold(&mut self) {
        _ = self.door.acquire().await;
    }

    pub fn open(&self) {
        self.door.close();
    }

    pub async fn bounce(&self, other: Ref<Log>, left: u32) -> Result<()> {
        if left > 0 { other.bounce(grano::this::<Log>(), left - 1).await } else { Ok(()) }
    }

    pub async fn read(&self, other: Ref<Log>) -> Result<u32> {
        other.lines().await
    }
}

#[derive(Trace)]
struct Facet(Ref<Log>);

#[grano::object]
impl Facet {
    pub fn append(&self, line: u32) -> Forward<()> {
        self.0.forward().append(line)
    }
}

fn flood(log: &Ref<Log>) -> Result<()> {
    (0..BURST).try_for_each(|line| log.oneway().append(line))
}

async fn within<T>(seconds: u64, work: impl IntoFuture<Output = T>) -> T {
    timeout(Duration::from_secs(seconds), work).await.expect("it was held up")
}

#[tokio::test(start_paused = true)]
async fn a_method_gets_the_message_that_it_waits_for_behind_a_burst() -> Result<()> {
    let (network, log) = (Network::new(), Log::new());
    let (carol, alice) = (network.peer().await, network.peer().await);
    let (held, other) = (log.host(&carol, &alice).await?, log.host(&carol, &alice).await?);
    held.oneway().hold()?;
    flood(&held)?;
    within(1, other.open()).await?;
    assert_eq!(within(2, held.lines()).await?, BURST);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn calls_back_and_forth_all_end() -> Result<()> {
    let network = Network::new();
    let (carol, alice) = (network.peer().await, network.peer().await);
    let (hers, own) = (Log::new().host(&carol, &alice).await?, alice.host(Log::new()));
    within(10, try_join_all((0..BURST).map(|_| hers.bounce(&own, 3)))).await?;
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_recipient_sees_a_whole_burst_that_came_before_its_share() -> Result<()> {
    let network = Network::new();
    let (carol, alice, bob) = (network.peer().await, network.peer().await, network.peer().await);
    let (log, reader) = (Log::new().host(&carol, &alice).await?, Log::new().host(&bob, &alice).await?);
    flood(&log)?;
    assert_eq!(within(2, reader.read(&log)).await?, BURST);
    Ok(())
}

/// A one-way message that finds the inbox full breaks its session, and with it go those that had not started.
#[tokio::test(start_paused = true)]
async fn a_write_that_its_recipient_misses_is_counted_as_lost_and_never_starts() -> Result<()> {
    let (network, state) = (Network::new(), Log::new());
    let host =
        network.node(Node::builder().quotas(Quotas { inbox_bytes: 40_000, ..Quotas::default() })).await?;
    let (carol, alice, bob) = (host.transient_peer(), network.peer().await, network.peer().await);
    let (log, reader) = (state.host(&carol, &alice).await?, Log::new().host(&bob, &alice).await?);
    log.oneway().hold()?;
    log.oneway().append(0u32)?;
    let breaking = async {
        sleep(Duration::from_secs(1)).await;
        (1..1000u32).for_each(|line| log.oneway().append(line).unwrap());
        sleep(Duration::from_secs(1)).await;
        state.door.close();
    };
    let (seen, ()) = tokio::join!(reader.read(&log), breaking);
    assert_eq!(seen?, 0);
    assert_eq!(log.oneway().append(1000u32).unwrap_err().lost().total(), 1000);
    sleep(Duration::from_secs(60)).await;
    assert_eq!(state.lines.load(Relaxed), 0, "it came after the recipient's call");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_burst_passes_a_facet_that_forwards_it_back_over_the_same_link() -> Result<()> {
    let (network, state) = (Network::new(), Log::new());
    let (carol, alice) = (network.peer().await, network.peer().await);
    let facet = give(&carol, &carol.host(Facet(state.host(&alice, &carol).await?)), &alice).await?;
    (0..BURST).try_for_each(|line| facet.oneway().append(line))?;
    within(10, facet.append(BURST)).await?;
    assert_eq!(state.lines.load(Relaxed), BURST + 1);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_stop_at_either_end_delivers_a_burst_that_waits_for_credit() -> Result<()> {
    for stopping in 0..2 {
        let (network, state) = (Network::new(), Log::new());
        let nodes = [network.node(Node::builder()).await?, network.node(Node::builder()).await?];
        let [carol, alice] = nodes.each_ref().map(Node::transient_peer);
        let log = state.host(&carol, &alice).await?;
        flood(&log)?;
        assert_eq!(within(10, nodes[stopping].shutdown()).await.len(), 0);
        assert_eq!(state.lines.load(Relaxed), BURST);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn sessions_that_break_with_messages_at_both_ends_leave_their_link_its_credit() -> Result<()> {
    let network = Network::new();
    let (host, gateway) = (network.node(Node::builder()).await?, network.node(Node::builder()).await?);
    let (carol, alice) = (host.transient_peer(), gateway.transient_peer());
    let steady = Log::new().host(&carol, &alice).await?;
    for round in 0..8 {
        let (tenant, sender) = (host.transient_peer(), gateway.transient_peer());
        let log = Log::new().host(&tenant, &sender).await?;
        tenant.throttle(Some(0.));
        flood(&log)?;
        // At first it holds the link's credit, and later it has a quota of its own.
        sleep(Duration::from_millis(if round < 4 { 50 } else { 1000 })).await;
        let (node, peer) = [(&host, &tenant), (&gateway, &sender)][round % 2];
        node.remove_transient_peer(peer).await?;
        within(1, steady.lines()).await?;
    }
    flood(&steady)?;
    assert_eq!(within(2, steady.lines()).await?, BURST);
    Ok(())
}
