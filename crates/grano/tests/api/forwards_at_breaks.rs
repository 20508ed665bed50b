//! A forward is its caller's message: it starts neither after her break, nor past a refusal that she has not heard of.

use std::sync::Arc;
use std::time::Duration;

use grano::testing::{Network, give};
use grano::{ErrorKind, Forward, Node, Peer, Quotas, Ref, Reply, Trace};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

const SECOND: Duration = Duration::from_secs(1);
const RUNNING_METHODS: usize = 32;

/// The nodes of the document and of the facets in front of it. Alice is on node 3.
const PLACINGS: [&[usize]; 7] = [&[0, 0], &[0, 1], &[3, 1], &[0, 0, 0], &[0, 0, 1], &[0, 1, 1], &[0, 1, 2]];

#[derive(Clone, Default, Trace)]
struct Doc(#[trace(skip)] Arc<Mutex<Vec<u32>>>);

#[grano::object]
impl Doc {
    pub fn append(&mut self, line: u32) {
        self.0.lock().push(line);
    }

    pub fn watch(&self, line: u32) -> Reply<()> {
        self.0.lock().push(line);
        Reply::later(std::future::pending())
    }

    pub async fn stay_busy(&mut self, millis: u64) {
        sleep(Duration::from_millis(millis)).await;
    }
}

#[derive(Trace)]
struct Facet(Ref<Facet>);

#[grano::object]
impl Facet {
    pub fn append(&self, line: u32) -> Forward<()> {
        self.0.forward().append(line)
    }

    pub fn watch(&self, line: u32) -> Forward<()> {
        self.0.forward().watch(line)
    }

    /// The document has no such method.
    pub fn print(&self) -> Forward<()> {
        self.0.forward().print()
    }
}

struct Stage {
    network: Network,
    nodes: Vec<Node>,
    hosts: Vec<Peer>,
    lines: Doc,
    doc: Ref<Doc>,
    alice: Peer,
    /// Alice's reference to the first facet, and that of Bob, who is on another node.
    hers: Ref<Facet>,
    his: Ref<Facet>,
}

impl Stage {
    async fn new(placing: &[usize]) -> Stage {
        let (network, mut nodes, lines) = (Network::new(), Vec::new(), Doc::default());
        let quotas = Quotas { running_methods: RUNNING_METHODS, ..Quotas::default() };
        for _ in 0..5 {
            nodes.push(network.node(Node::builder().quotas(quotas.clone())).await.unwrap());
        }
        let hosts = Vec::from_iter(placing.iter().map(|&node| nodes[node].transient_peer()));
        let doc = hosts[0].host(lines.clone());
        let mut front = doc.clone().cast::<Facet>();
        for pair in hosts.windows(2) {
            front = pair[1].host(Facet(give(&pair[0], &front, &pair[1]).await.unwrap()));
        }
        let (host, alice, bob) =
            (hosts.last().unwrap(), nodes[3].transient_peer(), nodes[4].transient_peer());
        let (hers, his) =
            (give(host, &front, &alice).await.unwrap(), give(host, &front, &bob).await.unwrap());
        hers.append(0u32).await.unwrap();
        lines.0.lock().clear();
        Stage { network, nodes, hosts, lines, doc, alice, hers, his }
    }

    /// Has the document refuse each `watch` as overloaded, for as long as the result is kept.
    async fn fill(&self) -> Vec<Reply<()>> {
        let polls = Vec::from_iter((0..RUNNING_METHODS).map(|_| self.doc.watch(0u32)));
        sleep(SECOND).await;
        self.lines.0.lock().clear();
        polls
    }

    fn lines(&self) -> Vec<u32> {
        self.lines.0.lock().clone()
    }
}

#[tokio::test(start_paused = true)]
async fn no_forward_starts_after_its_caller_s_link_has_broken_and_others_go_on() {
    for placing in PLACINGS.into_iter().filter(|it| it[0] != 3) {
        let stage = Stage::new(placing).await;
        let (_busy, call) = (stage.doc.stay_busy(30_000u64), stage.hers.append(1u32));
        stage.hers.oneway().append(2u32).unwrap();
        sleep(SECOND).await;
        stage.his.oneway().append(10u32).unwrap();
        stage.network.isolate(&stage.alice);
        assert_eq!(call.await.unwrap_err().kind(), ErrorKind::OutcomeUnknown);
        Ref::flush(&stage.his).await.unwrap();
        stage.his.append(11u32).await.unwrap();
        assert_eq!(stage.lines(), [10, 11], "{placing:?}");
    }
}

/// The document's link outlasts hers, but no word of her break can cross it.
#[tokio::test(start_paused = true)]
async fn a_forward_s_term_ends_at_a_target_that_hears_nothing() {
    for placing in [&[0, 1][..], &[0, 1, 2]] {
        let stage = Stage::new(placing).await;
        let (_busy, call) = (stage.doc.stay_busy(12_000u64), stage.hers.append(1u32));
        sleep(SECOND).await;
        stage.network.isolate(&stage.alice);
        sleep(6 * SECOND).await;
        stage.network.mute(&stage.hosts[1], &stage.hosts[0]);
        assert_eq!(call.await.unwrap_err().kind(), ErrorKind::OutcomeUnknown);
        sleep(30 * SECOND).await;
        assert!(stage.lines().is_empty(), "{placing:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_session_s_break_is_told_only_once_the_target_has_heard_of_it() {
    for placing in [&[0, 1][..], &[0, 1, 2]] {
        let stage = Stage::new(placing).await;
        let (_busy, call) = (stage.doc.stay_busy(2_000u64), stage.hers.append(1u32));
        sleep(SECOND).await;
        stage.network.mute(&stage.hosts[1], &stage.hosts[0]);
        let at_break = async { (call.await.unwrap_err().kind(), stage.lines()) };
        let ((kind, at_break), _) =
            tokio::join!(at_break, stage.nodes[3].remove_transient_peer(&stage.alice));
        sleep(30 * SECOND).await;
        assert_eq!((kind, at_break), (ErrorKind::OutcomeUnknown, stage.lines()), "{placing:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_stop_waits_for_the_start_of_one_way_forwards_and_not_for_their_end() {
    for placing in PLACINGS.into_iter().filter(|it| it[0] != 3) {
        for leaver in [3, *placing.last().unwrap()].into_iter().filter(|&it| it != 0) {
            let (stage, began) = (Stage::new(placing).await, Instant::now());
            let _busy = stage.doc.stay_busy(20_000u64);
            stage.hers.oneway().append(1u32).unwrap();
            stage.hers.oneway().watch(2u32).unwrap();
            sleep(SECOND).await;
            stage.nodes[leaver].shutdown().await;
            assert_eq!(stage.lines(), [1, 2], "{placing:?} {leaver}");
            assert!(leaver != 3 || began.elapsed() < 25 * SECOND, "{placing:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_forwarded_call_starts_after_a_stop_has_failed_it() {
    for placing in [&[0, 1][..], &[0, 1, 2]] {
        for leaver in [3, *placing.last().unwrap()] {
            let stage = Stage::new(placing).await;
            let (_busy, call) = (stage.doc.stay_busy(200_000u64), stage.hers.append(1u32));
            sleep(SECOND).await;
            stage.nodes[leaver].shutdown().await;
            call.await.unwrap_err();
            sleep(200 * SECOND).await;
            assert!(stage.lines().is_empty(), "{placing:?} {leaver}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_forward_passes_a_refusal_that_its_caller_never_hears_of() {
    for (placing, fits) in
        PLACINGS.into_iter().filter(|it| it[0] != 3).flat_map(|it| [(it, true), (it, false)])
    {
        let stage = Stage::new(placing).await;
        let _polls = stage.fill().await;
        stage.network.mute(stage.hosts.last().unwrap(), &stage.alice);
        let first = if fits { stage.hers.watch(9u32) } else { stage.hers.print() };
        let second = stage.hers.append(1u32);
        stage.hers.oneway().append(2u32).unwrap();
        sleep(SECOND).await;
        stage.his.append(10u32).await.unwrap();
        assert!(first.await.unwrap_err().is_broken() && second.await.unwrap_err().is_broken());
        sleep(30 * SECOND).await;
        assert_eq!(stage.lines(), [10], "{placing:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn forwards_behind_a_refusal_go_on_in_order_once_it_is_heard() {
    for (placing, fits) in PLACINGS.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let stage = Stage::new(placing).await;
        let recipient = stage.nodes[4].transient_peer();
        let _polls = stage.fill().await;
        stage.network.mute(stage.hosts.last().unwrap(), &stage.alice);
        let first = if fits { stage.hers.watch(9u32) } else { stage.hers.print() };
        let second = stage.hers.append(1u32);
        stage.hers.oneway().append(2u32).unwrap();
        let last = async { give(&stage.alice, &stage.hers, &recipient).await?.append(3u32).await };
        let outage = async {
            sleep(3 * SECOND).await;
            assert!(stage.lines().is_empty(), "{placing:?}");
            stage.network.heal();
        };
        tokio::join!(last, outage).0.unwrap();
        let kind = if fits { ErrorKind::Overloaded } else { ErrorKind::Invalid };
        assert_eq!(first.await.unwrap_err().kind(), kind);
        // Behind an overload, it is refused too if it was already on its way.
        match second.await {
            Ok(()) => assert_eq!(stage.lines(), [1, 2, 3], "{placing:?}"),
            Err(why) => {
                assert!(fits, "{placing:?}");
                assert_eq!((why.kind(), stage.lines()), (ErrorKind::Overloaded, vec![2, 3]), "{placing:?}")
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_call_behind_an_invalid_one_waits_until_that_has_been_heard() {
    for placing in PLACINGS {
        let stage = Stage::new(placing).await;
        stage.network.mute(stage.hosts.last().unwrap(), &stage.alice);
        let (first, second) = (stage.hers.print(), stage.hers.append(1u32));
        sleep(3 * SECOND).await;
        assert!(stage.lines().is_empty(), "{placing:?}");
        stage.network.heal();
        let results = (first.await.unwrap_err().kind(), second.await);
        assert_eq!(results, (ErrorKind::Invalid, Ok(())), "{placing:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn nobody_waits_for_a_silent_caller_to_hear_that_her_call_was_refused_as_an_overload() {
    for placing in PLACINGS {
        let stage = Stage::new(placing).await;
        let _polls = stage.fill().await;
        stage.network.mute(stage.hosts.last().unwrap(), &stage.alice);
        let first = stage.hers.watch(9u32);
        let second = stage.hers.append(1u32);
        // She shares a node with that document, so the facet cannot reach it either.
        if placing[0] != 3 {
            sleep(SECOND / 2).await;
            timeout(SECOND / 2, stage.his.append(10u32)).await.expect("he waits for her").unwrap();
            assert_eq!(stage.lines(), [10], "{placing:?}");
        }
        stage.network.heal();
        assert_eq!(first.await.unwrap_err().kind(), ErrorKind::Overloaded, "{placing:?}");
        assert_eq!(second.await.is_ok(), stage.lines().contains(&1), "{placing:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn one_way_forwards_start_though_their_sender_has_let_go_and_perhaps_stops() {
    for (placing, stops) in [([0, 0], false), ([0, 1], false), ([0, 0], true), ([0, 1], true)] {
        let Stage { network: _network, nodes, hosts: _hosts, lines, doc, hers, .. } =
            Stage::new(&placing).await;
        let _busy = doc.stay_busy(if stops { 50_000u64 } else { 200_000 });
        hers.oneway().append(1u32).unwrap();
        drop(hers);
        sleep(15 * SECOND).await;
        if stops {
            nodes[3].shutdown().await;
        }
        sleep(200 * SECOND).await;
        assert_eq!(*lines.0.lock(), [1], "{placing:?} {stops}");
    }
}

/// Her long poll keeps her known at the document's node.
#[tokio::test(start_paused = true)]
async fn short_waits_for_a_caller_to_hear_of_refusals_do_not_add_up_to_a_break() {
    for placing in PLACINGS.into_iter().filter(|it| it[0] != 3) {
        let stage = Stage::new(placing).await;
        let _poll = stage.hers.watch(0u32);
        sleep(SECOND).await;
        let _polls = stage.fill().await;
        for round in 0..12 {
            stage.network.mute(stage.hosts.last().unwrap(), &stage.alice);
            let refused = stage.hers.watch(9u32);
            stage.hers.oneway().append(1u32).unwrap();
            sleep(SECOND / 2).await;
            let his = stage.his.append(2u32);
            sleep(2 * SECOND).await;
            stage.network.heal();
            let results = (refused.await.unwrap_err().kind(), Ref::flush(&stage.hers).await, his.await);
            assert_eq!(results, (ErrorKind::Overloaded, Ok(()), Ok(())), "{placing:?} {round}");
            sleep(5 * SECOND).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn whoever_is_given_a_broken_reference_gets_its_identity_and_not_its_counts() {
    for is_removal in [false, true] {
        let stage = Stage::new(&[0, 1]).await;
        stage.doc.oneway().stay_busy(100_000u64).unwrap();
        stage.hers.oneway().append(1u32).unwrap();
        sleep(SECOND).await;
        if is_removal {
            stage.nodes[1].remove_transient_peer(&stage.hosts[1]).await.unwrap();
        } else {
            stage.network.isolate(&stage.hosts[1]);
        }
        assert_eq!(stage.hers.broken().await.lost().total(), 1);
        let recipient = stage.nodes[3].transient_peer();
        let gift = give(&stage.alice, &stage.hers, &recipient).await.unwrap();
        assert_eq!(gift.broken().await.lost().total(), 0, "{is_removal}");
        assert_eq!(Ref::identity(&gift).await.unwrap(), Ref::identity(&stage.hers).await.unwrap());
    }
}
