//! Objects live exactly as long as someone can reach them.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Mutex;
use std::time::Duration;

use futures_util::future::join_all;
use grano::testing::{Network, give};
use grano::{Node, Object, Peer, Ref, Trace};
use grano_vat::untyped::{AsCap, Raw};
use tokio::time::{Instant, sleep};

use crate::support::{Bot, Census, Doc, PATIENCE, Site, eventually, identity, offer, pair};

const MINUTE: Duration = Duration::from_secs(60);

#[derive(Trace)]
struct Cell {
    next: Vec<Ref<Cell>>,
    _census: Census,
}

#[grano::object]
impl Cell {
    fn on(peer: &Peer, census: &Census) -> Ref<Cell> {
        peer.host(Cell { next: Vec::new(), _census: census.clone() })
    }

    pub fn link(&mut self, next: Ref<Cell>) {
        self.next.push(next);
    }

    pub fn next(&self) -> &Ref<Cell> {
        &self.next[0]
    }

    pub async fn rest_then_walk(&self, rest: Duration) -> grano::Result<bool> {
        sleep(rest).await;
        Ok(identity(&self.next[0].next()).await == identity(&grano::this::<Self>()).await)
    }
}

async fn ring(peer: &Peer, census: &Census, size: usize) -> Ref<Cell> {
    let first = Cell::on(peer, census);
    let last = (1..size)
        .fold(first.clone(), |next, _| peer.host(Cell { next: vec![next], _census: census.clone() }));
    first.link(last).await.unwrap();
    first
}

#[tokio::test]
async fn an_object_is_freed_when_its_last_holder_lets_go() {
    let brief = Node::builder().cert_ttl(Duration::from_secs(5));
    let ((alice, bob), carol, census) = (pair().await, Site::with(brief).await, Census::default());
    let (bot, doc) =
        (bob.offer(Bot::default(), &alice).await, carol.offer(Doc::counted(&census), &alice).await);
    let watcher = tokio::spawn(doc.broken());
    bot.keep(doc.fork().await.unwrap()).await.unwrap();
    drop(doc.fork().fork());
    drop(doc);
    eventually("only Bob's document was left", || census.alive() == 1).await;
    assert_eq!(bot.first().append("still here").await.unwrap(), 1);

    bot.forget().await.unwrap();
    eventually("every document was freed", || census.alive() == 0).await;
    watcher.abort();
}

#[tokio::test(start_paused = true)]
async fn what_a_crashed_holder_held_is_freed_within_a_minute() {
    let (network, census) = (Network::new(), Census::default());
    let (alice, carol) = (network.peer().await, network.peer().await);
    let _doc = offer(&carol, Doc::counted(&census), &alice).await;
    sleep(10 * MINUTE).await;
    assert_eq!(census.alive(), 1);
    network.isolate(&alice);
    sleep(MINUTE).await;
    assert_eq!(census.alive(), 0);
}

#[tokio::test]
async fn a_chain_of_a_million_objects_is_freed_while_others_get_their_turns() {
    const LENGTH: usize = 1_000_000;
    struct Observer(Census);
    #[grano::object]
    impl Observer {
        pub fn alive(&self) -> usize {
            self.0.alive() - 1
        }
    }
    // The test network runs a node on one thread, so a turn in mid-chain shows that the freeing paused.
    let (network, census) = (Network::new(), Census::default());
    let carol = network.peer().await;
    let observer = carol.host(Observer(census.clone()));
    let link = |next, _| carol.host(Cell { next: vec![next], _census: census.clone() });
    drop((1..LENGTH).fold(Cell::on(&carol, &census), link));

    let mut alive = LENGTH;
    while alive > 0 {
        let now = observer.alive().await.unwrap();
        assert!(alive - now <= LENGTH / 10, "{} objects were freed between two turns", alive - now);
        alive = now;
    }
}

#[tokio::test]
async fn a_release_over_sockets_frees_a_chain_of_a_million_objects_and_breaks_nothing() {
    const LENGTH: usize = 1_000_000;
    let ((alice, carol), census) = (pair().await, Census::default());
    let doc = carol.offer(Doc::default(), &alice).await;
    let link = |next, _| carol.peer.host(Cell { next: vec![next], _census: census.clone() });
    let chain = (1..LENGTH).fold(Cell::on(&carol.peer, &census), link);
    let held = give(&carol.peer, &chain, &alice.peer).await.unwrap();
    drop(chain);
    assert_eq!((doc.append("held").await.unwrap(), census.alive()), (1, LENGTH));

    drop(held);
    let deadline = Instant::now() + PATIENCE;
    for count in (2..).take_while(|_| census.alive() > 0) {
        assert_eq!(doc.append("meanwhile").await.unwrap(), count);
        assert!(Instant::now() < deadline, "{} objects are left", census.alive());
    }
}

#[tokio::test(start_paused = true)]
async fn cycles_within_a_peer_are_freed_within_a_minute() {
    let (network, census) = (Network::new(), Census::default());
    let (alice, carol) = (network.peer().await, network.peer().await);
    let mut rings = Vec::new();
    for size in [1, 2, 100_000] {
        let ring = ring(&carol, &census, size).await;
        // The cycle also keeps another peer's object alive.
        ring.link(give(&alice, &Cell::on(&alice, &census), &carol).await.unwrap()).await.unwrap();
        rings.push(ring);
    }
    sleep(MINUTE).await;
    assert_eq!(census.alive(), 100_006);
    drop(rings);
    sleep(MINUTE).await;
    assert_eq!(census.alive(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_crashed_holders_cycle_is_freed_within_a_minute_under_the_longest_timing() {
    for (lease, cert_ttl) in [(1000, 56_750), (10_000, 45_500), (46_000, 500), (10_000, 40_000)] {
        // The crash falls at each point between two passes of the collector.
        for wait in (0..12).map(|step| Duration::from_millis(step * 930)) {
            let (network, census) = (Network::new(), Census::default());
            let [lease, cert_ttl] = [lease, cert_ttl].map(Duration::from_millis);
            let peer = async || {
                let node = network.node(Node::builder().lease(lease).cert_ttl(cert_ttl)).await.unwrap();
                (node.transient_peer(), node)
            };
            let ((alice, _home), (carol, _host)) = (peer().await, peer().await);
            let held = give(&carol, &ring(&carol, &census, 2).await, &alice).await.unwrap();
            sleep(wait).await;
            // These leave the host a lease that is as fresh as can be.
            held.next().await.unwrap().next().await.unwrap().next().await.unwrap();
            network.isolate(&alice);
            assert_eq!(census.alive(), 2);
            sleep(MINUTE).await;
            assert_eq!(census.alive(), 0, "lease {lease:?}, certificates {cert_ttl:?}, after {wait:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_cycle_lives_while_anything_reaches_it() {
    let (network, census) = (Network::new(), Census::default());
    let (alice, carol) = (network.peer().await, network.peer().await);
    let held_here = ring(&carol, &census, 2).await;
    let held_afar = give(&carol, &ring(&carol, &census, 2).await, &alice).await.unwrap();
    let held_by_an_object = Cell::on(&carol, &census);
    held_by_an_object.link(ring(&carol, &census, 2).await).await.unwrap();
    let running = ring(&carol, &census, 2).await.rest_then_walk(5 * MINUTE);

    assert!(running.await.unwrap());
    for ring in [held_here, held_afar, held_by_an_object.next().await.unwrap()] {
        assert_eq!(identity(&ring.next().next()).await, identity(&ring).await);
    }
    drop(held_by_an_object);
    sleep(MINUTE).await;
    assert_eq!(census.alive(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_cycle_through_a_revocable_reference_is_freed() {
    let (network, census) = (Network::new(), Census::default());
    let cell = Cell::on(&network.peer().await, &census);
    cell.link(cell.revocable().unwrap().0).await.unwrap();
    drop(cell);
    sleep(MINUTE).await;
    assert_eq!(census.alive(), 0);
}

#[tokio::test]
async fn the_derive_finds_references_inside_containers_and_only_there() {
    #[derive(Trace)]
    enum Entry {
        Empty,
        Pair(u8, Box<(String, Ref<Doc>)>),
        Nested { entries: Vec<Entry> },
    }
    #[derive(Trace)]
    struct Index {
        by_address: Mutex<HashMap<IpAddr, [Option<Ref<Doc>>; 2]>>,
        entry: Entry,
        #[trace(skip)]
        _skipped: Ref<Doc>,
    }

    #[grano::object]
    impl Index {}
    #[derive(Trace)]
    struct Data {
        _by_address: HashMap<IpAddr, Vec<String>>,
    }

    let site = Site::new().await;
    let [one, two, skipped] = [(); 3].map(|()| site.peer.host(Doc::default()));
    let index = Index {
        by_address: Mutex::new([([127, 0, 0, 1].into(), [None, Some(one.clone())])].into()),
        entry: Entry::Nested {
            entries: vec![Entry::Empty, Entry::Pair(1, Box::new(("two".into(), two.clone())))],
        },
        _skipped: skipped,
    };
    let index = site.peer.host(index);
    let found: Vec<_> =
        index.as_cap().inspect().unwrap().holds.into_iter().map(Ref::<Doc>::from_cap).collect();
    assert_eq!(join_all(found.iter().map(identity)).await, [identity(&one).await, identity(&two).await]);

    // Objects without references cost the collector nothing, with or without the derive.
    assert!(<Index as Trace>::holds_references());
    assert!(!<Data as Trace>::holds_references());
    assert!(!<Doc as Object>::holds_references());
}

#[tokio::test(start_paused = true)]
async fn a_link_that_breaks_after_a_session_does_not_keep_its_exports_twice_as_long() {
    for wait in (30..50).map(|halves| Duration::from_millis(halves * 500)) {
        let (network, census) = (Network::new(), Census::default());
        let node = network.node(Node::builder()).await.unwrap();
        let (alice, neighbour, carol) = (node.transient_peer(), node.transient_peer(), network.peer().await);
        let _keeps_the_link = offer(&carol, Doc::default(), &neighbour).await;
        let _doc = offer(&carol, Doc::counted(&census), &alice).await;
        node.raw().remove_peer(alice.raw());
        sleep(wait).await;
        network.mute(&node, &carol);
        sleep(MINUTE - wait).await;
        assert_eq!(census.alive(), 0, "the link was cut after {wait:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_promise_passed_within_a_node_outlives_its_giver() {
    let network = Network::new();
    let node = network.node(Node::builder()).await.unwrap();
    let (alice, bob, carol) = (node.transient_peer(), node.transient_peer(), network.peer().await);
    let (doc, bot) = (offer(&carol, Doc::default(), &alice).await, bob.host(Bot::default()));
    bot.keep(doc.fork()).await.unwrap();
    assert_eq!(bot.first().append("before").await.unwrap(), 1);
    node.raw().remove_peer(alice.raw());
    sleep(MINUTE).await;
    assert_eq!(bot.first().append("after").await.unwrap(), 2);
}

mod neighbours {
    use std::sync::Arc;
    use std::time::Duration;

    use grano::testing::{Network, give};
    use grano::{ErrorKind, Node, Ref, Result};

    struct Session {
        _resource: Arc<()>,
    }

    #[grano::object]
    impl Session {
        pub fn ping(&self) {}

        pub fn itself(&self) -> Ref<Session> {
            grano::this()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_neighbours_dead_references_keep_no_object_and_a_live_one_does() -> Result<()> {
        let (network, resource) = (Network::new(), Arc::new(()));
        let node = network.node(Node::builder()).await?;
        let [carol, alice, bob] = [(); 3].map(|()| node.transient_peer());
        let session = carol.host(Session { _resource: resource.clone() });
        let (share, revoker) = session.revocable()?;
        let (hers, his) =
            (give(&carol, &share, &alice).await?, give(&carol, &session.revocable()?.0, &bob).await?);
        let returned = hers.itself().into_ref();
        returned.ping().await?;
        revoker.revoke().await;
        drop((session, share));

        tokio::time::sleep(Duration::from_secs(60)).await;
        his.ping().await?;
        drop(his);
        tokio::time::sleep(Duration::from_secs(10)).await;
        assert_eq!(Arc::strong_count(&resource), 1);
        assert_eq!(Ref::identity(&hers).await?, Ref::identity(&returned).await?);
        assert_eq!(hers.ping().await.unwrap_err().kind(), ErrorKind::Revoked);
        Ok(())
    }
}
