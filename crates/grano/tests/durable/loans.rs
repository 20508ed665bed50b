//! A grant through which another node's object went out, while its ledger restarts or moves.
//!
//! Dave's tally is on Carol's desk, which she shares with Alice. Dave never hears that the ledger has left her home.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use grano::testing::{Network, give};
use grano::{Config, ErrorKind, Grant, Peer, Ref, Reply, Result, Trace};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::objects::{Cabinet, Note, Shelf, Tally, eventually};
use crate::sites::{Cluster, Site};
use crate::tickets::assert_refused;

#[derive(Trace)]
struct Desk {
    tally: Ref<Tally>,
    #[trace(skip)]
    news: watch::Sender<u32>,
}

#[grano::object]
impl Desk {
    pub fn tally(&self) -> &Ref<Tally> {
        &self.tally
    }

    pub fn keep(&mut self, tally: Ref<Tally>) {
        self.tally = tally;
    }

    /// A long poll.
    pub fn news(&self) -> Reply<u32> {
        let mut news = self.news.subscribe();
        Reply::later(async move {
            news.changed().await.map_err(grano::Error::failed)?;
            Ok(*news.borrow())
        })
    }
}

struct Scene {
    cluster: Cluster,
    dave: Peer,
    count: Arc<AtomicU64>,
    news: watch::Sender<u32>,
    own: Ref<Desk>,
    grant: Grant,
    desk: Ref<Desk>,
}

impl Scene {
    async fn new() -> Result<Self> {
        let cluster = Cluster::in_memory(true).await;
        let (carol, dave) = (cluster.carol().await, cluster.network().peer().await);
        let (count, news) = (Arc::<AtomicU64>::default(), watch::Sender::default());
        let tally = give(&dave, &dave.host(Tally(count.clone())), &carol).await?;
        let own = carol.host(Desk { tally, news: news.clone() });
        let grant = carol.mint_for(&own, "desk").outright().await?;
        let desk = cluster.alice.open(grant.ticket()).await?;
        Ok(Self { cluster, dave, count, news, own, grant, desk })
    }

    async fn tally(&self) -> Result<Ref<Tally>> {
        let tally = self.desk.tally().await?;
        tally.add().await?;
        Ok(tally)
    }

    fn cut_dave_off_from_the_home(&self) {
        self.cluster.network().cut(self.cluster.node(0), &self.dave);
    }

    fn depose_the_home(&self) {
        for keeper in [1, 2] {
            self.cluster.network().cut(self.cluster.node(0), self.cluster.node(keeper));
        }
    }

    async fn restart(&mut self) -> Peer {
        self.cluster.close(0).await;
        self.cluster.start(0).await;
        self.cluster.await_home().await;
        self.cluster.carol().await
    }

    async fn hand_over(&self) -> Result<Peer> {
        self.cluster.node(0).drain().await?;
        Ok(self.cluster.await_takeover().await)
    }

    async fn hand_back(&self) {
        self.cluster.network().heal();
        self.cluster.await_home().await;
    }

    /// Alice keeps calling. Nothing starts once either of two revocations at `carol` has returned.
    async fn revoke_at(&self, carol: &Peer, tally: &Ref<Tally>) -> Result<()> {
        let revoke = async |after| {
            sleep(after).await;
            carol.revoke(self.grant.id()).await?;
            let count = self.count.load(SeqCst);
            assert!(tally.add().await.is_err());
            Result::<_>::Ok(count)
        };
        let other_work = async {
            let note = carol.mint::<Note>("plan").outright().await?;
            self.cluster.alice.open::<Note>(note.ticket()).key().await
        };
        let calling = async {
            while tally.add().await.is_ok() {
                sleep(Duration::from_millis(5)).await;
            }
            Ok(())
        };
        let (first, repeat, ..) =
            tokio::try_join!(revoke(Duration::ZERO), revoke(Duration::from_secs(1)), other_work, calling)?;
        assert_eq!([first, repeat], [self.count.load(SeqCst); 2]);
        assert_refused(&self.cluster.alice, self.grant.ticket()).await;
        Ok(())
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_deletion_waits_for_a_revocation_of_its_grant_that_is_under_way() -> Result<()> {
    let it = Scene::new().await?;
    let carol = it.cluster.carol().await;
    carol.create("shelf", Shelf::default()).await?;
    let grant = carol.mint::<Shelf>("shelf").outright().await?;
    let note = give(&it.dave, &it.dave.host(Cabinet), &carol).await?.note("plan").await?;
    carol.load::<Shelf>("shelf").await?.hold(&note).await?;
    let note = it.cluster.alice.open::<Shelf>(grant.ticket()).held().await?.remove(0);
    note.key().await?;

    it.cut_dave_off_from_the_home();
    let deleting = async {
        eventually("the grant is gone", async || carol.grant(grant.id()).await == Ok(None)).await;
        assert!(carol.delete::<Shelf>("shelf").await?);
        assert!(note.key().await.is_err());
        Ok(())
    };
    tokio::try_join!(carol.revoke(grant.id()), deleting).map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revocation_outlasts_held_gates_at_a_silent_host() -> Result<()> {
    let it = Scene::new().await?;
    let tally = it.tally().await?;
    it.cut_dave_off_from_the_home();
    it.revoke_at(&it.cluster.carol().await, &tally).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revocation_outlasts_held_gates_after_two_restarts() -> Result<()> {
    let mut it = Scene::new().await?;
    let tally = it.tally().await?;
    it.cut_dave_off_from_the_home();
    it.restart().await;
    let carol = it.restart().await;
    it.revoke_at(&carol, &tally).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revocation_outlasts_held_gates_after_a_hand_over() -> Result<()> {
    let it = Scene::new().await?;
    let tally = it.tally().await?;
    it.cut_dave_off_from_the_home();
    it.revoke_at(&it.hand_over().await?, &tally).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revocation_outlasts_held_gates_that_a_deposed_home_could_renew() -> Result<()> {
    let it = Scene::new().await?;
    let tally = it.tally().await?;
    it.depose_the_home();
    it.revoke_at(&it.cluster.await_takeover().await, &tally).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revocation_outlasts_held_gates_of_a_long_lease_with_no_keepers() -> Result<()> {
    let (network, site) = (Network::new(), Site::new());
    let lasting = |builder: grano::NodeBuilder| builder.lease(Duration::from_secs(22));
    let (node, daves_node) =
        (network.node(lasting(site.builder())).await?, network.node(lasting(grano::Node::builder())).await?);
    let (carol, dave, alice) = (node.peer("carol").await?, daves_node.transient_peer(), network.peer().await);
    let tally = give(&dave, &dave.host(Tally::default()), &carol).await?;
    let desk = carol.host(Desk { tally, news: watch::Sender::default() });
    let grant = carol.mint_for(&desk, "desk").outright().await?;
    let tally = alice.open::<Desk>(grant.ticket()).tally().await?;
    tally.add().await?;
    network.cut(&node, &dave);
    node.close().await;

    // The lease that counts is the one that the gate was lent under.
    let node = network.node(site.builder().lease(Duration::from_secs(1))).await?;
    assert!(node.peer("carol").await?.revoke(grant.id()).await?);
    assert_eq!(tally.add().await.unwrap_err().kind(), ErrorKind::NotDelivered);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_ledger_that_has_lent_no_gate_revokes_at_once_after_a_move() -> Result<()> {
    let mut it = Scene::new().await?;
    let spare = it.cluster.carol().await.mint::<Note>("plan").outright().await?;
    // One that has lent waits for 18 s.
    let revoke = async |carol: Peer, grant: &Grant| {
        timeout(Config::default().lease, carol.revoke(grant.id())).await.expect("it waits for nothing")
    };
    assert!(revoke(it.restart().await, &spare).await?);
    assert!(revoke(it.hand_over().await?, &it.grant).await?);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_ledger_whose_holders_have_closed_its_gates_revokes_at_once_after_a_move() -> Result<()> {
    let it = Scene::new().await?;
    let tally = it.tally().await?;
    let carol = it.hand_over().await?;
    assert!(
        timeout(Config::default().lease, carol.revoke(it.grant.id())).await.expect("it waits for nothing")?
    );
    assert!(tally.add().await.is_err());
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_long_hold_refuses_no_neighbours_send_to_a_holder_of_gates_that_keeps_up() -> Result<()> {
    let it = Scene::new().await?;
    let (_lent, neighbour) = (it.tally().await?, it.cluster.node(0).transient_peer());
    let other = give(&it.dave, &it.dave.host(Tally(Arc::default())), &neighbour).await?;
    let poll = it.desk.news();
    eventually("the poll has started", async || it.news.receiver_count() > 0).await;
    let answering = async {
        sleep(Duration::from_secs(2)).await;
        it.news.send_replace(1);
        poll.await
    };
    let sending = async {
        while other.oneway().add().is_ok() {
            sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::select! {
        moved = async { tokio::try_join!(it.cluster.node(0).drain(), answering) } => moved.map(drop),
        () = sending => panic!("a send was refused"),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_deposed_home_answers_no_long_poll_that_a_keeper_has_revoked() -> Result<()> {
    let it = Scene::new().await?;
    let poll = it.desk.news();
    eventually("the poll waits", async || it.news.receiver_count() == 1).await;
    it.depose_the_home();
    it.cluster.await_takeover().await.revoke(it.grant.id()).await?;
    it.news.send_replace(7);
    assert_eq!(poll.await.unwrap_err().kind(), ErrorKind::OutcomeUnknown);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_move_of_the_ledger_is_a_break_and_no_revocation() -> Result<()> {
    let it = Scene::new().await?;
    let (shared, count) = (it.tally().await?, Arc::<AtomicU64>::default());
    it.desk.keep(it.cluster.alice.host(Tally(count.clone()))).await?;
    let listener = it.own.tally().await?;
    let telling = async {
        while listener.oneway().add().is_ok() {
            sleep(Duration::from_millis(1)).await;
        }
        Ok(count.load(SeqCst))
    };
    let (told, _carol) = tokio::try_join!(telling, it.hand_over())?;
    for tally in [&listener, &shared] {
        assert_eq!(tally.broken().await.kind(), ErrorKind::NotDelivered);
        assert_eq!(tally.add().await.unwrap_err().kind(), ErrorKind::NotDelivered);
    }
    sleep(Duration::from_millis(200)).await;
    assert_eq!(count.load(SeqCst), told, "a message started after its reference had broken");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn removing_a_named_peer_outlasts_the_gates_that_it_lent() -> Result<()> {
    let it = Scene::new().await?;
    let tally = it.tally().await?;
    it.cut_dave_off_from_the_home();
    assert!(it.cluster.node(0).remove_peer("carol").await?);
    assert_eq!(tally.add().await.unwrap_err().kind(), ErrorKind::NotDelivered);
    assert_eq!(it.count.load(SeqCst), 1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_expired_grant_ends_at_a_host_that_cannot_hear_of_it() -> Result<()> {
    let (it, life) = (Scene::new().await?, Duration::from_secs(6));
    let grant = it.cluster.carol().await.mint_for(&it.own, "desk").expires_in(life).outright().await?;
    let (end, tally) = (Instant::now() + life, it.cluster.alice.open::<Desk>(grant.ticket()).tally().await?);
    tally.add().await?;
    it.cut_dave_off_from_the_home();
    tokio::time::sleep_until(end).await;
    assert_eq!(tally.add().await.unwrap_err().kind(), ErrorKind::Revoked);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_removal_outlasts_the_peers_objects_at_a_deposed_keeper() -> Result<()> {
    let cluster = Cluster::in_memory(true).await;
    cluster.carol().await;
    cluster.network().isolate(cluster.node(0));
    let kept = cluster.await_takeover().await;
    let tally = give(&kept, &kept.host(Tally::default()), &cluster.alice).await?;
    let keeper = cluster.server().unwrap();
    cluster.network().heal();
    [0, 3 - keeper]
        .into_iter()
        .for_each(|other| cluster.network().cut(cluster.node(keeper), cluster.node(other)));

    assert!(cluster.node(0).remove_peer("carol").await?);
    assert!(tally.add().await.is_err_and(|error| error.is_broken()));
    Ok(())
}

struct Doc;

#[grano::object]
impl Doc {
    pub fn read(&self) {}
}

struct Mount(grano::Ticket);

#[grano::object]
impl Mount {
    pub fn get(&self) -> grano::Promise<Doc> {
        Peer::current().unwrap().open(&self.0)
    }
}

#[tokio::test]
async fn a_lone_node_whose_holders_have_closed_its_gates_revokes_at_once_after_a_restart() -> Result<()> {
    let (site, others) = (crate::sites::Site::new(), grano::Node::builder().temporary().start().await?);
    let (dave, alice) = (others.peer("dave").await?, grano::Node::builder().start().await?);
    let doc = dave.host(Doc);
    let entry = dave.mint_for(&doc, "doc").outright().await?.into_ticket();
    let node = site.start().await;
    let carol = node.peer("carol").await?;
    let mount = carol.host(Mount(entry));
    let grant = carol.mint_for(&mount, "mount").outright().await?;
    let held = alice.transient_peer().open::<Mount>(grant.ticket()).get().await?;
    held.read().await?;
    node.shutdown().await;

    let node = site.start().await;
    let carol = node.peer("carol").await?;
    tokio::time::timeout(Duration::from_secs(3), carol.revoke(grant.id()))
        .await
        .expect("it waits for nobody")?;
    assert!(held.read().await.is_err());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_hand_over_passes_on_what_is_left_of_the_wait_for_an_earlier_terms_gates() -> Result<()> {
    for (after, moves_on) in [(0, false), (9, false), (4, true)] {
        let it = Scene::new().await?;
        let tally = it.tally().await?;
        it.depose_the_home();
        it.cluster.await_takeover().await;
        let began = Instant::now();
        sleep(Duration::from_secs(after)).await;
        it.hand_back().await;
        let carol = if moves_on { it.hand_over().await? } else { it.cluster.carol().await };
        it.revoke_at(&carol, &tally).await?;
        assert!((18..21).contains(&began.elapsed().as_secs()), "{:?} after {after} s", began.elapsed());
    }
    Ok(())
}

struct Warden;

#[grano::object]
impl Warden {
    pub async fn revoke(&self, id: grano::GrantId) -> Result<bool> {
        Peer::current().unwrap().revoke(id).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_method_that_waits_for_an_earlier_terms_gates_keeps_no_hold_waiting() -> Result<()> {
    let it = Scene::new().await?;
    let tally = it.tally().await?;
    it.depose_the_home();
    let carol = it.cluster.await_takeover().await;
    let warden = give(&carol, &carol.host(Warden), &it.cluster.alice).await?;
    let revoking = warden.revoke(it.grant.id());
    sleep(Duration::from_secs(1)).await;
    timeout(Duration::from_secs(3), it.hand_back()).await.expect("the hold is short");
    assert!(revoking.await.is_err());
    it.revoke_at(&it.cluster.carol().await, &tally).await
}
