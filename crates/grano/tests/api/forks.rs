//! A facet with several targets forwards to one at a time.

use std::sync::Arc;
use std::time::Duration;

use grano::testing::{Network, give};
use grano::{Bytes, ErrorKind, Forward, Node, Peer, Ref, Reply, Trace};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

const SECOND: Duration = Duration::from_secs(1);

#[derive(Clone, Default, Trace)]
struct Doc(#[trace(skip)] Arc<Mutex<Vec<u32>>>);

#[grano::object]
impl Doc {
    pub fn append(&mut self, line: u32) {
        self.0.lock().push(line);
    }

    pub async fn stay_busy(&mut self, millis: u64) {
        sleep(Duration::from_millis(millis)).await;
    }

    pub async fn consult(&mut self, fork: Ref<Fork>) {
        sleep(SECOND).await;
        fork.ping().await.unwrap();
    }

    pub fn watch(&self, line: u32) -> Reply<()> {
        self.0.lock().push(line);
        Reply::later(std::future::pending())
    }
}

#[derive(Trace)]
struct Fork(Vec<Ref<Doc>>);

#[grano::object]
impl Fork {
    pub fn append(&self, index: usize, line: u32) -> Forward<()> {
        self.0[index].forward().append(line)
    }

    pub fn watch(&self, index: usize, line: u32) -> Forward<()> {
        self.0[index].forward().watch(line)
    }

    pub fn ping(&self) {}

    /// No document has such a method.
    pub fn take(&self, length: usize, _body: Bytes) -> Forward<()> {
        self.0[0].clone().cast::<Fork>().forward().take(0usize, Bytes::from(vec![0; length]))
    }
}

/// Stands for a document.
#[derive(Trace)]
struct Facet(Ref<Doc>);

#[grano::object]
impl Facet {
    pub fn append(&self, line: u32) -> Forward<()> {
        self.0.forward().append(line)
    }

    pub fn watch(&self, line: u32) -> Forward<()> {
        self.0.forward().watch(line)
    }

    pub fn take(&self, _length: usize, body: Bytes) -> Forward<()> {
        self.0.clone().cast::<Fork>().forward().take(0usize, body)
    }
}

/// The nodes of the busy document, and of the facets between it and the fork, which is on node 0.
const PLACINGS: [&[usize]; 6] = [&[0], &[1], &[0, 0], &[1, 0], &[1, 1], &[2, 1]];

/// Carol's fork leads to a document that is busy for 100 s, to an idle one, and to a revoked one.
struct Stage {
    network: Network,
    nodes: Vec<Node>,
    lines: Doc,
    carol: Peer,
    fork: Ref<Fork>,
}

impl Stage {
    async fn new(placing: &[usize]) -> Stage {
        let (network, mut nodes, lines) = (Network::new(), Vec::new(), Doc::default());
        for _ in 0..5 {
            nodes.push(network.node(Node::builder()).await.unwrap());
        }
        let (mut host, carol) = (nodes[placing[0]].transient_peer(), nodes[0].transient_peer());
        let mut busy = host.host(lines.clone());
        busy.oneway().stay_busy(100_000u64).unwrap();
        for next in placing[1..].iter().map(|&node| nodes[node].transient_peer()) {
            (busy, host) = (next.host(Facet(give(&host, &busy, &next).await.unwrap())).cast(), next);
        }
        let (revoked, revoker) = carol.host(lines.clone()).revocable().unwrap();
        revoker.revoke().await;
        let busy = give(&host, &busy, &carol).await.unwrap();
        let fork = carol.host(Fork(vec![busy, carol.host(lines.clone()), revoked]));
        Stage { network, nodes, lines, carol, fork }
    }

    async fn holder(&self, node: usize) -> (Peer, Ref<Fork>) {
        let holder = self.nodes[node].transient_peer();
        let fork = give(&self.carol, &self.fork, &holder).await.unwrap();
        (holder, fork)
    }

    fn lines(&self) -> Vec<u32> {
        self.lines.0.lock().clone()
    }
}

#[tokio::test(start_paused = true)]
async fn a_forward_waits_for_its_own_caller_s_earlier_ones_to_start_and_not_to_end() {
    for (placing, of_alice) in PLACINGS.into_iter().flat_map(|it| [(it, 0), (it, 3)]) {
        let stage = Stage::new(placing).await;
        let ((_alice, hers), (_bob, his)) = (stage.holder(of_alice).await, stage.holder(4).await);
        let (_poll, second) = (hers.watch(0usize, 1u32), hers.append(1usize, 2u32));
        sleep(SECOND).await;
        timeout(SECOND, his.append(1usize, 10u32)).await.expect("he waits for her").unwrap();
        timeout(110 * SECOND, second).await.expect("it waits for the poll's end").unwrap();
        assert_eq!(stage.lines(), [10, 1, 2], "{placing:?} {of_alice}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_break_leaves_no_gap_across_targets() {
    for (placing, is_call) in PLACINGS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let stage = Stage::new(placing).await;
        let (alice, hers) = stage.holder(3).await;
        let _call = if is_call {
            Ok(Some(hers.append(0usize, 1u32)))
        } else {
            hers.oneway().append(0usize, 1u32).map(|()| None)
        };
        hers.oneway().append(1usize, 2u32).unwrap();
        sleep(SECOND).await;
        stage.network.isolate(&alice);
        sleep(120 * SECOND).await;
        assert!(stage.lines().is_empty(), "{placing:?} {is_call}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_loss_is_told_in_its_turn_and_ends_nobody_else_s_forwards() {
    for (placing, of_alice) in PLACINGS.into_iter().flat_map(|it| [(it, 0), (it, 3)]) {
        for is_too_large in [false, true] {
            let (stage, case) = (Stage::new(placing).await, format!("{placing:?} {of_alice} {is_too_large}"));
            let ((alice, hers), (_bob, his)) = (stage.holder(of_alice).await, stage.holder(4).await);
            hers.oneway().append(0usize, 1u32).unwrap();
            let _poll = hers.watch(0usize, 2u32);
            sleep(SECOND).await;
            let lost = hers.oneway();
            if is_too_large { lost.take(65usize << 20, Bytes::new()) } else { lost.append(2usize, 3u32) }
                .unwrap();
            hers.oneway().append(1usize, 4u32).unwrap();
            let (flush, ping) = (Ref::flush(&hers), hers.ping());
            his.append(1usize, 10u32).await.unwrap();
            assert_eq!(ping.await.unwrap_err().kind(), ErrorKind::Failed, "{case}");

            let told = async {
                tokio::select! { why = hers.broken() => why, flush = flush => flush.unwrap_err() }
            };
            assert!(timeout(110 * SECOND, told).await.expect(&case).is_broken(), "{case}");
            assert_eq!(stage.lines(), [10, 1, 2], "{case}");
            let anew = give(&stage.carol, &stage.fork, &alice).await.unwrap();
            anew.oneway().append(0usize, 5u32).unwrap();
            Ref::flush(&anew).await.unwrap();
            assert_eq!(stage.lines(), [10, 1, 2, 5], "{case}");
        }
    }
}

/// The target's refusal comes when her later forwards already wait there.
#[tokio::test(start_paused = true)]
async fn no_forward_starts_after_the_break_that_a_refused_one_causes() {
    let (network, lines) = (Network::new(), Doc::default());
    let [alice, carol, dave] = [network.peer().await, network.peer().await, network.peer().await];
    let doc = dave.host(lines.clone());
    let fork = carol.host(Fork(vec![give(&dave, &doc, &carol).await.unwrap()]));
    let (hers, direct) =
        (give(&carol, &fork, &alice).await.unwrap(), give(&dave, &doc, &carol).await.unwrap());
    hers.append(0usize, 0u32).await.unwrap();
    doc.oneway().stay_busy(3_000u64).unwrap();
    hers.oneway().take(0usize, Bytes::new()).unwrap();
    sleep(SECOND).await;
    direct.oneway().stay_busy(30_000u64).unwrap();
    hers.oneway().append(0usize, 1u32).unwrap();
    hers.broken().await;
    let by_then = lines.0.lock().clone();
    sleep(60 * SECOND).await;
    assert_eq!(*lines.0.lock(), by_then);
}

#[tokio::test(start_paused = true)]
async fn a_backlog_that_keeps_changing_target_takes_little_longer_than_one_that_does_not() {
    const LINES: u32 = 10_000;
    for (of_alice, of_bob) in [(0, 3), (3, 4)] {
        let stage = Stage::new(&[0]).await;
        let docs = [Doc::default(), Doc::default()];
        let (dave, mut targets) = (stage.nodes[0].transient_peer(), Vec::new());
        for doc in &docs {
            targets.push(give(&dave, &dave.host(doc.clone()), &stage.carol).await.unwrap());
        }
        let fork = stage.carol.host(Fork(targets));
        let callers = [of_alice, of_bob].map(|node| stage.nodes[node].transient_peer());
        let hers = give(&stage.carol, &fork, &callers[0]).await.unwrap();
        let his = give(&stage.carol, &fork, &callers[1]).await.unwrap();
        let time = async |targets: u32| {
            let began = std::time::Instant::now();
            for line in 0..2 * LINES {
                let sender = if line % 2 == 0 { &hers } else { &his };
                sender.oneway().append((line / 2 % targets) as usize, line).unwrap();
            }
            Ref::flush(&hers).await.and(Ref::flush(&his).await).unwrap();
            began.elapsed()
        };
        let (changing, steady) = (time(2).await, time(1).await);
        assert_eq!(docs.map(|it| it.0.lock().len() as u32), [3 * LINES, LINES]);
        assert!(changing < 20 * steady, "{changing:?} against {steady:?}");
    }
}

/// Its call comes while her messages wait for the other document.
#[tokio::test(start_paused = true)]
async fn a_target_s_call_passes_a_backlog_once_that_waits_for_the_target() {
    let stage = Stage::new(&[0]).await;
    let (slow, asking) = (stage.carol.host(stage.lines.clone()), stage.carol.host(stage.lines.clone()));
    let fork = stage.carol.host(Fork(vec![slow.clone(), asking.clone()]));
    let alice = stage.nodes[0].transient_peer();
    let hers = give(&stage.carol, &fork, &alice).await.unwrap();
    let (_busy, consulted) = (slow.stay_busy(5_000u64), asking.consult(&fork));
    sleep(SECOND / 2).await;
    (0..4u32).try_for_each(|line| hers.oneway().append(line as usize % 2, line)).unwrap();
    timeout(10 * SECOND, consulted).await.expect("a deadlock").unwrap();
    Ref::flush(&hers).await.unwrap();
    assert_eq!(stage.lines(), [0, 1, 2, 3]);
}

#[tokio::test(start_paused = true)]
async fn no_forward_starts_at_a_neighbour_once_a_facet_s_removal_has_broken_its_reference() {
    for (of_alice, removed) in [(0, 0), (0, 1), (3, 0), (3, 1)] {
        let stage = Stage::new(&[0]).await;
        let [bob, dave] = [(); 2].map(|()| stage.nodes[0].transient_peer());
        let doc = stage.carol.host(stage.lines.clone());
        let inner = dave.host(Facet(give(&stage.carol, &doc, &dave).await.unwrap()));
        let outer = bob.host(Facet(give(&dave, &inner, &bob).await.unwrap().cast()));
        let alice = stage.nodes[of_alice].transient_peer();
        let hers = give(&bob, &outer, &alice).await.unwrap();
        doc.oneway().stay_busy(30_000u64).unwrap();
        let _call = hers.append(1u32);
        hers.oneway().append(2u32).unwrap();
        sleep(SECOND).await;
        stage.nodes[0].remove_transient_peer([&bob, &dave][removed]).await.unwrap();
        let lost = hers.broken().await.lost();
        let by_then = stage.lines();
        sleep(60 * SECOND).await;
        assert_eq!(stage.lines(), by_then, "{of_alice} {removed}");
        assert!(by_then.contains(&2) || lost.total() == 1, "{of_alice} {removed}");
    }
}

#[derive(grano::Data)]
struct Herald;

#[grano::object]
impl Herald {
    pub fn announce(&mut self, fork: Ref<Fork>, index: usize) {
        drop(fork.append(index, 1u32));
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_passes_a_saved_method_s_lost_forward_on_the_reference_that_its_facet_was_made_with() {
    let (network, lines) = (Network::new(), Doc::default());
    let node = network.node(Node::builder().temporary().saved::<Herald>()).await.unwrap();
    let carol = node.peer("carol").await.unwrap();
    let (revoked, revoker) = carol.host(lines.clone()).revocable().unwrap();
    revoker.revoke().await;
    let fork = carol.host(Fork(vec![revoked, carol.host(lines.clone())]));
    let herald = carol.create("herald", Herald).await.unwrap();
    for index in [0usize, 1] {
        herald.announce(&fork, index).await.unwrap();
        sleep(30 * SECOND).await;
    }
    let refusal = fork.append(1usize, 2u32).await.unwrap_err();
    assert!(refusal.message().contains("fetch the facet again"), "{refusal}");
    assert!(Ref::flush(&fork).await.is_err() && lines.0.lock().is_empty());

    fork.ping().await.unwrap();
    give(&carol, &fork, &carol).await.unwrap().append(1usize, 3u32).await.unwrap();
    assert_eq!(*lines.0.lock(), [3]);
}

/// With the document's node cut off, nothing can tell it of the removal.
#[tokio::test(start_paused = true)]
async fn no_forward_starts_on_another_node_once_a_facet_s_removal_has_broken_a_neighbour_s_reference() {
    for (facets, is_cut, busy) in
        [(2, false, 30_000u64), (2, true, 5_000), (1, true, 5_000), (1, false, 30_000)]
    {
        let stage = Stage::new(&[0]).await;
        let mut host = stage.nodes[1].transient_peer();
        let doc = host.host(stage.lines.clone());
        let mut front = doc.clone();
        for next in (0..facets).map(|_| stage.nodes[0].transient_peer()) {
            (front, host) = (next.host(Facet(give(&host, &front, &next).await.unwrap())).cast(), next);
        }
        let hers = give(&host, &front, &stage.nodes[0].transient_peer()).await.unwrap();
        doc.oneway().stay_busy(busy).unwrap();
        let _call = hers.append(1u32);
        hers.oneway().append(2u32).unwrap();
        sleep(SECOND).await;
        is_cut.then(|| stage.network.cut(&stage.nodes[0], &stage.nodes[1]));
        let at_break = async { (hers.broken().await.lost(), stage.lines()) };
        let removal = timeout(11 * SECOND, stage.nodes[0].remove_transient_peer(&host));
        let ((lost, by_then), removed) = tokio::join!(at_break, removal);
        removed.expect("it waits for a lease at most").unwrap();
        sleep(60 * SECOND).await;
        assert_eq!(stage.lines(), by_then, "{facets} {is_cut}");
        assert!(by_then.contains(&2) || lost.total() == 1, "{facets} {is_cut}");
    }
}
