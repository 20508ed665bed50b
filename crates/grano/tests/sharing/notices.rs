//! What was sent to a listener before a revocation starts before that returns, or never.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use grano::testing::{Network, give};
use grano::{Bytes, ErrorKind, Node, Peer, Promise, Ref, Reply, Result, Revoker, Trace};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep};

const SECOND: Duration = Duration::from_secs(1);

struct Listener(Arc<AtomicUsize>);

#[grano::object]
impl Listener {
    pub async fn stay_busy(&mut self, seconds: u32) {
        sleep(seconds * SECOND).await;
    }

    pub fn hear(&mut self, _news: Bytes) {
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

    pub fn publish(&self, count: usize) -> Result<()> {
        let news = Bytes::from(vec![0; 16 << 10]);
        (0..count).try_for_each(|_| self.0.iter().try_for_each(|listener| listener.oneway().hear(&news)))
    }

    pub fn is_revoked(&self) -> Reply<bool> {
        let heard = self.0[0].hear(Bytes::new());
        Reply::later(async move { Ok(heard.await.is_err_and(|error| error.kind() == ErrorKind::Revoked)) })
    }
}

/// Alice holds a share of Carol's feed.
struct Stage {
    network: Network,
    nodes: [Node; 2],
    carol: Peer,
    alice: Peer,
    feed: Ref<Feed>,
    share: Ref<Feed>,
    revoker: Revoker,
    listener: Ref<Listener>,
    heard: Arc<AtomicUsize>,
}

impl Stage {
    async fn new(is_near: bool) -> Result<Self> {
        let network = Network::new();
        let nodes = [network.node(Node::builder()).await?, network.node(Node::builder()).await?];
        let (carol, alice) = (nodes[0].transient_peer(), nodes[usize::from(!is_near)].transient_peer());
        let (feed, heard) = (carol.host(Feed::default()), Arc::<AtomicUsize>::default());
        let ((share, revoker), listener) = (feed.revocable()?, alice.host(Listener(heard.clone())));
        let share = give(&carol, &share, &alice).await?;
        Ok(Self { network, nodes, carol, alice, feed, share, revoker, listener, heard })
    }

    /// Returns how long that took, and how many notices have started. No more may afterwards.
    async fn revoke(&self) -> (Duration, usize) {
        let began = Instant::now();
        self.revoker.revoke().await;
        let outcome = (began.elapsed(), self.heard.load(SeqCst));
        self.network.heal();
        sleep(40 * SECOND).await;
        assert_eq!(self.heard.load(SeqCst), outcome.1, "a notice started after the revocation");
        outcome
    }
}

#[tokio::test(start_paused = true)]
async fn a_revocation_waits_a_little_for_notices_and_then_drops_them() -> Result<()> {
    for is_near in [true, false] {
        // So many that some wait at their sender.
        for (busy, sent, expected) in [(1, 1, 1), (1, 300, 300), (20, 1, 0), (20, 300, 0)] {
            let it = Stage::new(is_near).await?;
            it.share.subscribe(&it.listener).await?;
            it.listener.oneway().stay_busy(busy)?;
            it.feed.publish(sent).await?;
            let (took, heard) = it.revoke().await;
            assert!(took < 3 * SECOND && heard == expected, "{is_near}, {busy}: {took:?}, {heard} of {sent}");
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_dropped_call_says_revoked_and_another_shares_notices_still_arrive() -> Result<()> {
    for is_near in [true, false] {
        let it = Stage::new(is_near).await?;
        it.share.subscribe(&it.listener).await?;
        give(&it.carol, &it.feed.revocable()?.0, &it.alice).await?.subscribe(&it.listener).await?;
        let (busy, is_revoked) = (it.listener.stay_busy(60), it.feed.is_revoked());
        it.feed.publish(3).await?;
        sleep(30 * SECOND).await;
        it.revoker.revoke().await;
        assert!(is_revoked.await?);
        busy.await?;
        sleep(SECOND).await;
        assert_eq!(it.heard.load(SeqCst), 3);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_silent_listener_costs_a_lease_only_if_a_notice_may_still_start() -> Result<()> {
    for (rest, limit) in [(Duration::ZERO, SECOND * 102 / 10), (20 * SECOND, SECOND)] {
        let it = Stage::new(false).await?;
        it.share.subscribe(&it.listener).await?;
        it.listener.oneway().stay_busy(6)?;
        it.feed.publish(1).await?;
        sleep(SECOND + rest).await;
        it.network.isolate(&it.nodes[1]);
        let (took, heard) = it.revoke().await;
        assert!(took <= limit && heard == 1, "{took:?}, {heard}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_notice_that_waits_on_a_promise_is_not_sent_after_the_revocation() -> Result<()> {
    for is_near in [true, false] {
        let (it, (promise, resolver)) = (Stage::new(is_near).await?, Promise::<Listener>::pending());
        it.share.subscribe(&promise).await?;
        it.feed.publish(1).await?;
        it.revoker.revoke().await;
        resolver.resolve(Ok(it.listener.clone()));
        sleep(SECOND).await;
        assert_eq!(it.heard.load(SeqCst), 0);
    }
    Ok(())
}

#[derive(Trace)]
struct Folder(Ref<Feed>);

#[grano::object]
impl Folder {
    pub fn feed(&self) -> Ref<Feed> {
        self.0.clone()
    }
}

impl Stage {
    /// The feed is Dave's, on the first node, and Carol has shared a folder with it in. So his node holds her gate.
    async fn with_third_node(is_near: bool) -> Result<Self> {
        Self::with_third_node_from(Node::builder().grace(Duration::ZERO), is_near).await
    }

    async fn with_third_node_from(builder: grano::NodeBuilder, is_near: bool) -> Result<Self> {
        let network = Network::new();
        let daves = network.node(builder).await?;
        let nodes = [daves, network.node(Node::builder()).await?];
        let (dave, alice) = (nodes[0].transient_peer(), nodes[usize::from(!is_near)].transient_peer());
        let (carol, feed, heard) =
            (network.peer().await, dave.host(Feed::default()), Arc::<AtomicUsize>::default());
        let (folder, revoker) = carol.host(Folder(give(&dave, &feed, &carol).await?)).revocable()?;
        let share = give(&carol, &folder, &alice).await?.feed().await?;
        let listener = alice.host(Listener(heard.clone()));
        share.subscribe(&listener).await?;
        Ok(Self { network, nodes, carol, alice, feed, share, revoker, listener, heard })
    }
}

#[tokio::test(start_paused = true)]
async fn a_silent_third_nodes_notice_does_not_start_after_the_revocation() -> Result<()> {
    // With `loses_alice`, his node goes on renewing her link for most of his term, and can then stop nothing.
    for (is_near, loses_alice) in [(true, false), (false, false), (false, true)] {
        let it = Stage::with_third_node(is_near).await?;
        it.listener.oneway().stay_busy(13)?;
        it.feed.publish(1).await?;
        it.network.cut(&it.carol, &it.nodes[0]);
        let second_cut = async {
            sleep(7 * SECOND).await;
            loses_alice.then(|| it.network.isolate(&it.nodes[0]));
        };
        let ((took, heard), ()) = tokio::join!(it.revoke(), second_cut);
        assert!(took <= SECOND * 103 / 10 && heard == 0, "{took:?}, {heard}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn nor_does_that_of_one_which_has_stopped_and_could_not_tell_the_listener() -> Result<()> {
    let it = Stage::with_third_node(false).await?;
    it.listener.oneway().stay_busy(7)?;
    it.feed.publish(1).await?;
    sleep(SECOND / 2).await;
    it.network.cut(&it.alice, &it.nodes[0]);
    let revoking = async {
        sleep(2 * SECOND).await;
        assert_eq!(it.heard.load(SeqCst), 0, "it has yet to start");
        it.revoker.revoke().await;
        it.heard.load(SeqCst)
    };
    let (_, heard) = tokio::join!(it.nodes[0].shutdown(), revoking);
    sleep(40 * SECOND).await;
    assert_eq!(it.heard.load(SeqCst), heard, "a notice started after the revocation");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn nor_does_that_of_one_which_has_crashed_and_is_back() -> Result<()> {
    let folder = tempfile::tempdir().unwrap();
    let daves = || Node::builder().data_dir(folder.path().join("data"));
    let mut it = Stage::with_third_node_from(daves(), false).await?;
    it.listener.oneway().stay_busy(6)?;
    it.feed.publish(1).await?;
    sleep(SECOND / 2).await;
    it.nodes.iter().for_each(|node| it.network.isolate(node));
    it.nodes[0] = it.network.node(Node::builder()).await?;
    sleep(SECOND / 10).await;
    let back = it.network.node(daves()).await?;
    it.network.heal();
    it.network.isolate(&it.alice);
    let dave = back.transient_peer();
    // So Carol hears of the restart.
    let _ = give(&dave, &dave.host(Feed::default()), &it.carol).await;
    assert_eq!(it.heard.load(SeqCst), 0, "it has yet to start");
    it.revoker.revoke().await;
    // Alice must not hear of the restart meanwhile.
    let heard = it.heard.load(SeqCst);
    sleep(40 * SECOND).await;
    assert_eq!(it.heard.load(SeqCst), heard, "a notice started after the revocation");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_third_nodes_notices_outwait_a_busy_listener_and_short_outages() -> Result<()> {
    for is_near in [true, false] {
        let it = Stage::with_third_node(is_near).await?;
        it.listener.oneway().stay_busy(45)?;
        it.feed.publish(300).await?;
        for other in [&it.carol, &it.alice].repeat(2) {
            it.network.cut(other, &it.nodes[0]);
            sleep(4 * SECOND).await;
            it.network.heal();
            sleep(7 * SECOND).await;
        }
        sleep(2 * SECOND).await;
        assert_eq!(it.heard.load(SeqCst), 300);
    }
    Ok(())
}

/// Paths fail one way at a time, and nodes stall, before and during the revocation.
#[tokio::test(start_paused = true)]
async fn no_third_nodes_notice_starts_after_the_revocation_under_random_faults() -> Result<()> {
    let mut delivered = 0;
    for seed in 0..60 {
        let random = &mut StdRng::seed_from_u64(seed);
        let (it, delay) = (Stage::with_third_node(seed % 4 == 0).await?, random.random_range(0_u32..120));
        let places = [it.carol.clone(), it.alice.clone(), it.nodes[0].transient_peer()];
        let faults = async {
            for _ in 0..12 {
                let [one, other] = [(); 2].map(|()| &places[random.random_range(0_usize..3)]);
                match random.random_range(0_u8..12) {
                    0..5 => it.network.mute(one, other),
                    5 => it.network.pause(&it.nodes[random.random_range(0_usize..2)]),
                    6 => it.network.heal(),
                    7..9 => drop(it.listener.stay_busy(random.random_range(0_u32..16))),
                    _ => drop(it.feed.publish(random.random_range(1_usize..4))),
                }
                sleep(random.random_range(0_u32..30) * SECOND / 10).await;
            }
            it.network.heal();
        };
        let revocation = async {
            it.listener.oneway().stay_busy(seed as u32 % 25).unwrap();
            drop(it.feed.publish(1));
            sleep(delay * SECOND / 10).await;
            let began = Instant::now();
            it.revoker.revoke().await;
            (began.elapsed(), it.heard.load(SeqCst))
        };
        let ((), (took, heard)) = tokio::join!(faults, revocation);
        sleep(200 * SECOND).await;
        assert_eq!(it.heard.load(SeqCst), heard, "seed {seed}");
        assert!(took <= SECOND * 103 / 10, "seed {seed}: {took:?}");
        delivered += heard;
    }
    assert!(delivered > 0);
    Ok(())
}

#[derive(Trace)]
struct Shelf(Ref<Feed>);

#[grano::object]
impl Shelf {
    pub fn feed(&self) -> Ref<Feed> {
        self.0.clone()
    }
}

#[tokio::test(start_paused = true)]
async fn a_sharers_fault_drops_her_share_s_notices_and_breaks_no_other_reference() -> Result<()> {
    for seconds in [13u32, 20, 40] {
        let (network, heard) = (Network::new(), Arc::new(AtomicUsize::new(0)));
        let (alice, carol, dave) = (network.peer().await, network.peer().await, network.peer().await);
        let (listener, own) = (alice.host(Listener(heard.clone())), dave.host(Feed::default()));
        let (hers, his) = (give(&dave, &own, &alice).await?, give(&alice, &listener, &dave).await?);
        let (shelf, _revoker) = carol.host(Shelf(give(&dave, &own, &carol).await?)).revocable()?;
        let feed = give(&carol, &shelf, &alice).await?.feed().await?;
        feed.subscribe(&listener).await?;
        listener.oneway().stay_busy(seconds)?;
        feed.publish(3usize).await?;
        let is_revoked = own.is_revoked();
        network.isolate(&carol);
        assert!(feed.broken().await.is_broken(), "she can tell that she may have missed some");
        assert!(!is_revoked.await?);
        sleep(60 * SECOND).await;
        assert_eq!(heard.load(SeqCst), 0);
        hers.publish(0usize).await?;
        his.hear(Bytes::new()).await?;
        assert_eq!(heard.load(SeqCst), 1);
    }
    Ok(())
}
