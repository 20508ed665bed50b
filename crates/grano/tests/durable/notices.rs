//! A notice that waits at a busy listener while its sender goes to another home, which then revokes her.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures_util::future::try_join_all;
use grano::testing::Network;
use grano::{Fleet, Grant, Node, Peer, Ref, Result, Trace};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::sites::Cluster;

const SECOND: Duration = Duration::from_secs(1);

struct Listener(Arc<AtomicUsize>);

#[grano::object]
impl Listener {
    pub async fn stay_busy(&mut self, seconds: u32) {
        sleep(seconds * SECOND).await;
    }

    pub fn count(&self) -> usize {
        self.0.load(SeqCst)
    }

    pub fn hear(&mut self) {
        self.0.fetch_add(1, SeqCst);
    }
}

#[derive(Default, Trace)]
struct Feed(Vec<Ref<Listener>>);

#[grano::object]
impl Feed {
    pub fn subscribe(&mut self, listener: Ref<Listener>) {
        self.0.push(listener);
    }

    pub fn greet(&self, listener: Ref<Listener>) -> Result<()> {
        listener.oneway().hear()
    }

    pub fn publish(&self) -> Result<()> {
        self.0.iter().try_for_each(|listener| listener.oneway().hear())
    }
}

/// One notice from Carol, at a listener of Alice's.
struct Notice {
    grant: Grant,
    heard: Arc<AtomicUsize>,
    is_free_at: Instant,
    _feed: Ref<Feed>,
}

impl Notice {
    async fn send(carol: &Peer, alice: &Peer, busy_for: u32) -> Result<Self> {
        let (own, heard) = (carol.host(Feed::default()), Arc::<AtomicUsize>::default());
        let grant = carol.mint_for(&own, "news").outright().await?;
        let (feed, listener) =
            (alice.open::<Feed>(grant.ticket()).await?, alice.host(Listener(heard.clone())));
        feed.subscribe(&listener).await?;
        listener.oneway().stay_busy(busy_for)?;
        feed.publish().await?;
        sleep(SECOND / 4).await;
        Ok(Self { grant, heard, is_free_at: Instant::now() + busy_for * SECOND, _feed: feed })
    }

    /// Returns how long that took, and whether the notice has started. It may not afterwards.
    async fn revoke_at(&self, carol: &Peer) -> Result<(Duration, bool)> {
        let began = Instant::now();
        carol.revoke(self.grant.id()).await?;
        let (took, heard) = (began.elapsed(), self.heard.load(SeqCst));
        sleep_until(self.is_free_at + 2 * SECOND).await;
        assert_eq!(self.heard.load(SeqCst), heard, "a notice started after the revocation");
        Ok((took, heard > 0))
    }
}

#[tokio::test(start_paused = true)]
async fn after_a_move_a_notice_starts_before_a_revocation_or_never() -> Result<()> {
    for (busy_for, is_near) in [(0, false), (4, false), (50, false), (0, true), (4, true), (50, true)] {
        let network = Network::new();
        let start = || network.node(Node::builder().temporary().restore(|_| Ok(Feed::default())));
        let nodes = [start().await?, start().await?];
        let fleet = Fleet { seeds: nodes.iter().map(Node::contact).collect(), nodes: Vec::new() };
        nodes.iter().for_each(|node| node.set_fleet(fleet.clone()));
        let alice = if is_near { nodes[0].transient_peer() } else { network.peer().await };
        let carol = nodes[0].peer("carol").await?;
        let notice = Notice::send(&carol, &alice, busy_for).await?;

        nodes[0].move_peer(&carol, nodes[1].key()).await?;
        let (took, is_heard) = notice.revoke_at(&nodes[1].peer("carol").await?).await?;
        assert!(is_heard || busy_for > 6, "{busy_for} s, {is_near}");
        assert!(took < SECOND || busy_for > 0, "an idle listener cost {took:?}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn so_it_does_after_a_hand_over() -> Result<()> {
    for busy_for in [0, 4, 25, 50] {
        let cluster = Cluster::in_memory(true).await;
        let notice = Notice::send(&cluster.carol().await, &cluster.alice, busy_for).await?;
        cluster.node(0).drain().await?;
        let (took, is_heard) = notice.revoke_at(&cluster.await_takeover().await).await?;
        assert!(is_heard || busy_for > 6, "{busy_for} s");
        assert!(took < SECOND || busy_for > 0, "an idle listener cost {took:?}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn so_it_does_after_a_takeover() -> Result<()> {
    let case = async |(busy_for, still_reaches_alice)| {
        let cluster = Cluster::in_memory(true).await;
        let notice = Notice::send(&cluster.carol().await, &cluster.alice, busy_for).await?;
        let (network, home) = (cluster.network(), cluster.node(0));
        match still_reaches_alice {
            true => [1, 2].into_iter().for_each(|keeper| network.cut(home, cluster.node(keeper))),
            false => network.isolate(home),
        }
        notice.revoke_at(&cluster.await_takeover().await).await
    };
    try_join_all([(7, false), (8, false), (7, true), (8, true), (28, true), (50, true)].map(case))
        .await
        .map(drop)
}

#[tokio::test(start_paused = true)]
async fn so_it_does_if_the_home_fails_before_it_can_record_its_first_notice() -> Result<()> {
    for crashes in [false, true] {
        let cluster = Cluster::in_memory(true).await;
        let (carol, alice, heard) = (cluster.carol().await, &cluster.alice, Arc::<AtomicUsize>::default());
        let own = carol.host(Feed::default());
        let grant = carol.mint_for(&own, "news").outright().await?;
        let (feed, listener) =
            (alice.open::<Feed>(grant.ticket()).await?, alice.host(Listener(heard.clone())));
        listener.oneway().stay_busy(8)?;
        let notice = Notice { grant, heard, is_free_at: Instant::now() + 8 * SECOND, _feed: feed.clone() };

        let (network, home) = (cluster.network(), cluster.node(0));
        [1, 2].into_iter().for_each(|keeper| network.cut(home, cluster.node(keeper)));
        let _ = timeout(SECOND / 4, feed.greet(&listener)).await;
        if crashes {
            network.isolate(home);
        }
        notice.revoke_at(&cluster.await_takeover().await).await?;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_reply_does_not_pass_a_terms_first_notice_and_waits_for_one_write() -> Result<()> {
    let cluster = Cluster::in_memory(true).await;
    let (carol, alice) = (cluster.carol().await, &cluster.alice);
    let own = carol.host(Feed::default());
    let feed = alice.open::<Feed>(carol.mint_for(&own, "news").outright().await?.ticket()).await?;
    let (listener, write) = (alice.host(Listener(Arc::default())), SECOND / 50);
    (0..3).for_each(|index| cluster.network().set_sync_time(cluster.node(index), write));
    for (count, limit) in [(1, 3 * write), (2, write)] {
        let began = Instant::now();
        feed.greet(&listener).await?;
        assert!(began.elapsed() < limit, "call {count} took {:?}", began.elapsed());
        assert_eq!(listener.count().await?, count);
    }
    Ok(())
}
