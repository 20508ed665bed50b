//! Messages that have passed a facet, and still wait at its target when it or their sender stops, moves or is removed.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use grano::testing::{Network, give};
use grano::{Forward, Node, Peer, Ref, Result, Trace};
use tokio::time::{sleep, timeout};

use crate::rehoming::Estate;

const SECOND: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
struct Doc(Arc<Mutex<Vec<u32>>>);

#[grano::object]
impl Doc {
    pub async fn append(&mut self, line: u32, seconds: u32) {
        self.0.lock().unwrap().push(line);
        sleep(seconds * SECOND).await;
    }
}

#[derive(Trace)]
struct Facet(Ref<Doc>);

#[grano::object]
impl Facet {
    pub fn append(&self, line: u32, seconds: u32) -> Forward<()> {
        self.0.forward().append(line, seconds)
    }
}

impl Doc {
    fn lines(&self) -> Vec<u32> {
        self.0.lock().unwrap().clone()
    }

    /// A reference through facets on this many further nodes, or else through one beside the document.
    async fn behind(&self, facets: usize, network: &Network, holder: &Peer) -> Result<Ref<Doc>> {
        let mut host = network.peer().await;
        let mut doc = host.host(self.clone());
        if facets == 0 {
            doc = host.host(Facet(doc)).cast();
        }
        for _ in 0..facets {
            let next = network.peer().await;
            (doc, host) = (next.host(Facet(give(&host, &doc, &next).await?)).cast(), next);
        }
        give(&host, &doc, holder).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_stop_counts_the_forwards_that_it_gives_up_on_and_no_others() -> Result<()> {
    for (facets, is_kept) in [(0, true), (0, false), (1, true), (1, false), (2, true)] {
        for (seconds, started) in [(30, 2), (100, 1)] {
            let (network, doc) = (Network::new(), Doc::default());
            let node = network.node(Node::builder()).await?;
            let alice = node.transient_peer();
            let facet = doc.behind(facets, &network, &alice).await?;
            facet.oneway().append(0, seconds)?;
            facet.oneway().append(1, 1000)?;
            let _facet = is_kept.then_some(facet);
            sleep(5 * SECOND).await;
            let count: usize = node.shutdown().await.iter().map(|it| it.unconfirmed).sum();
            sleep(120 * SECOND).await;
            assert_eq!((doc.lines().len(), count > 0), (started, started < 2), "{facets} {is_kept}");
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_stop_counts_no_forward_that_starts_as_the_facets_node_stops() -> Result<()> {
    for lead in 0..10 {
        let (network, doc) = (Network::new(), Doc::default());
        let nodes = [network.node(Node::builder()).await?, network.node(Node::builder()).await?];
        let ([alice, erin], dave) = (nodes.each_ref().map(Node::transient_peer), network.peer().await);
        let target = give(&dave, &dave.host(doc.clone()), &erin).await?;
        let facet = give(&erin, &erin.host(Facet(target)), &alice).await?;
        (0..10).try_for_each(|line| facet.oneway().append(line, 1))?;
        let (_, hers) = tokio::join!(nodes[1].shutdown(), async {
            sleep(lead * SECOND / 30).await;
            nodes[0].shutdown().await
        });
        assert_eq!((doc.lines().len(), hers.len()), (10, 0), "{lead}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn no_forward_starts_after_its_senders_removal() -> Result<()> {
    for (facets, is_kept) in [(1, true), (1, false), (0, true), (0, false), (2, true)] {
        for (home, is_cut_off) in [(0, false), (1, false), (1, true)] {
            let (it, doc) = (Estate::new(2).await?, Doc::default());
            let carol = it.nodes[0].peer("carol").await?;
            let facet = doc.behind(facets, &it.network, &carol).await?;
            (0..100).try_for_each(|line| facet.oneway().append(line, 1))?;
            let _facet = is_kept.then_some(facet);
            sleep(5 * SECOND).await;
            if home == 1 {
                it.send(&carol, 1).await?;
            }
            if is_cut_off {
                it.network.cut(&it.nodes[0], &it.nodes[1]);
            }
            assert!(it.nodes[home].remove_peer("carol").await?);
            let before = doc.lines().len();
            sleep(20 * SECOND).await;
            assert!(before < 100);
            assert_eq!(doc.lines().len(), before, "{facets} {is_kept} {home} {is_cut_off}");
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_moved_tenants_forwards_start_though_her_homes_were_cut_off_or_she_came_back() -> Result<()> {
    for (facets, is_kept, cut) in
        [(0, true, 22), (0, false, 22), (1, true, 60), (1, false, 60), (2, true, 60)]
    {
        for comes_back in [false, true] {
            let (it, doc) = (Estate::new(2).await?, Doc::default());
            let carol = it.nodes[0].peer("carol").await?;
            let facet = doc.behind(facets, &it.network, &carol).await?;
            (0..60).try_for_each(|line| facet.oneway().append(line, 1))?;
            let facet = is_kept.then_some(facet);
            let carol = it.send(&carol, 1).await?;
            if comes_back {
                it.send(&carol, 0).await?;
            }
            it.network.cut(&it.nodes[0], &it.nodes[1]);
            sleep(cut * SECOND).await;
            it.network.heal();
            sleep(70 * SECOND).await;
            assert_eq!(doc.lines(), Vec::from_iter(0..60), "{facets} {is_kept} {comes_back}");
            assert!(facet.is_none_or(|it| it.oneway().append(0, 0).is_err()), "her old reference has broken");
        }
    }
    Ok(())
}

/// Calls until it sees a break, and watches for one too. Returns what had started by then.
async fn lines_at_break(doc: &Doc, facet: &Ref<Doc>) -> Vec<u32> {
    let call = async {
        sleep(SECOND).await;
        let mut calls = FuturesUnordered::new();
        loop {
            calls.push(facet.append(0u32, 0u32).into_future());
            while let Ok(Some(result)) = timeout(SECOND / 10, calls.next()).await {
                if result.is_err_and(|why| why.is_broken()) {
                    return;
                }
            }
            sleep(SECOND / 10).await;
        }
    };
    tokio::select! { () = call => {}, _ = facet.broken() => {} }
    doc.lines()
}

#[tokio::test(start_paused = true)]
async fn no_forward_starts_once_its_caller_has_heard_of_the_facets_stop_or_move() -> Result<()> {
    for moves in [false, true] {
        let (it, doc) = (Estate::new(3).await?, Doc::default());
        let (bob, carol) = (it.nodes[0].peer("bob").await?, it.network.peer().await);
        let facet = bob.host(Facet(give(&carol, &carol.host(doc.clone()), &bob).await?));
        let facet = give(&bob, &facet, &it.alice).await?.cast::<Doc>();
        let _calls = Vec::from_iter((1..10u32).map(|line| facet.append(line, 1u32)));
        sleep(SECOND).await;
        let leave = async {
            if moves {
                return it.send(&bob, 1).await.map(drop);
            }
            it.nodes[0].shutdown().await;
            Ok(())
        };
        let (left, by_then) = tokio::join!(leave, lines_at_break(&doc, &facet));
        left?;
        sleep(30 * SECOND).await;
        assert_eq!(doc.lines(), by_then, "{moves}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn no_forward_starts_once_its_caller_has_heard_of_her_removal_or_the_facets() -> Result<()> {
    let each =
        |is_beside| [(false, false), (false, true), (true, false), (true, true)].map(|it| (is_beside, it));
    for case @ (is_beside, (is_call, removes_facet)) in [true, false].into_iter().flat_map(each) {
        let (network, doc) = (Network::new(), Doc::default());
        let nodes = [network.node(Node::builder()).await?, network.node(Node::builder()).await?];
        let home = &nodes[usize::from(!is_beside)];
        let (alice, bob, carol) = (home.transient_peer(), nodes[0].transient_peer(), network.peer().await);
        let facet = bob.host(Facet(give(&carol, &carol.host(doc.clone()), &bob).await?));
        let (facet, mut calls) = (give(&bob, &facet, &alice).await?, Vec::new());
        for line in 1..5u32 {
            if is_call { calls.push(facet.append(line, 1u32)) } else { facet.oneway().append(line, 1u32)? }
        }
        sleep(SECOND / 2).await;
        let (node, leaver) = if removes_facet { (&nodes[0], &bob) } else { (home, &alice) };
        let told = async {
            facet.broken().await;
            doc.lines()
        };
        let (removed, by_then) = tokio::join!(node.remove_transient_peer(leaver), told);
        removed?;
        sleep(30 * SECOND).await;
        assert_eq!(doc.lines(), by_then, "{case:?}");
    }
    Ok(())
}

/// A facet of Bob's that leads through those of more neighbours to `doc` on `far`.
async fn facet_of(bob: &Peer, doc: &Doc, far: &Node, more: usize, node: &Node) -> Result<Ref<Facet>> {
    let mut host = far.transient_peer();
    let mut front = host.host(doc.clone());
    for next in (0..more).map(|_| node.transient_peer()) {
        (front, host) = (next.host(Facet(give(&host, &front, &next).await?)).cast(), next);
    }
    Ok(bob.host(Facet(give(&host, &front, bob).await?)))
}

/// A neighbour's reference to that.
async fn through_neighbours(doc: &Doc, far: &Node, more: usize, node: &Node, bob: &Peer) -> Result<Ref<Doc>> {
    Ok(give(bob, &facet_of(bob, doc, far, more, node).await?, &node.transient_peer()).await?.cast())
}

#[tokio::test(start_paused = true)]
async fn no_forwarded_call_starts_once_a_move_has_broken_a_neighbour_s_reference() -> Result<()> {
    for case @ (more, is_cut) in [(1, false), (0, false), (1, true), (0, true)] {
        let (it, doc) = (Estate::new(2).await?, Doc::default());
        let (far, bob) = (it.network.node(Node::builder()).await?, it.nodes[0].peer("bob").await?);
        let hers = through_neighbours(&doc, &far, more, &it.nodes[0], &bob).await?;
        let _calls = [hers.append(0u32, if is_cut { 7u32 } else { 30 }), hers.append(1u32, 0u32)];
        sleep(SECOND).await;
        if is_cut {
            it.network.cut(&it.nodes[0], &far);
        }
        let (moved, by_then) = tokio::join!(it.send(&bob, 1), async {
            hers.broken().await;
            doc.lines()
        });
        moved?;
        sleep(60 * SECOND).await;
        assert_eq!(doc.lines(), by_then, "{case:?}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_move_recalls_no_one_way_forward_of_a_neighbour_s() -> Result<()> {
    for more in [0, 1] {
        let (it, doc) = (Estate::new(2).await?, Doc::default());
        let (far, bob) = (it.network.node(Node::builder()).await?, it.nodes[0].peer("bob").await?);
        let hers = through_neighbours(&doc, &far, more, &it.nodes[0], &bob).await?;
        let _busy = hers.append(0u32, 15u32);
        hers.oneway().append(1u32, 0u32)?;
        sleep(SECOND).await;
        it.send(&bob, 1).await?;
        sleep(60 * SECOND).await;
        assert_eq!(doc.lines(), [0, 1], "{more}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_facet_forwards_calls_again_when_its_move_is_called_off_after_the_cut() -> Result<()> {
    let (it, doc) = (Estate::new(2).await?, Doc::default());
    let (far, bob) = (it.network.node(Node::builder()).await?, it.nodes[0].peer("bob").await?);
    let hers = through_neighbours(&doc, &far, 1, &it.nodes[0], &bob).await?;
    let (_busy, stalled) = (hers.append(0u32, 30u32), hers.append(1u32, 0u32));
    sleep(SECOND).await;
    let (moved, ()) = tokio::join!(it.nodes[0].move_peer(&bob, it.nodes[1].key()), async {
        sleep(2 * SECOND).await;
        it.network.cut(&it.nodes[0], &it.nodes[1]);
    });
    assert!(moved.is_err() && stalled.await.is_err());
    let hers = through_neighbours(&doc, &far, 1, &it.nodes[0], &bob).await?;
    hers.append(2u32, 0u32).await?;
    sleep(60 * SECOND).await;
    assert_eq!(doc.lines(), [0, 2]);
    Ok(())
}

/// A keeper that serves Bob, whose home is cut off, and a node outside their group.
struct Takeover {
    network: Network,
    nodes: Vec<Node>,
    keeper: usize,
    bob: Peer,
    far: Node,
    _folder: tempfile::TempDir,
}

async fn take_over() -> Result<Takeover> {
    let (network, served) = (Network::new(), Arc::new(Mutex::new(None)));
    let keys = [(); 3].map(|()| network.key());
    let contact = |at: usize| grano::Contact { key: keys[at].public(), hints: vec!["test.invalid:1".into()] };
    let (folder, mut nodes) = (tempfile::tempdir().unwrap(), Vec::new());
    for (at, key) in keys.iter().enumerate() {
        let (served, data) = (served.clone(), folder.path().join(at.to_string()));
        let builder = Node::builder().key(key.clone()).data_dir(data).restore_with(move |bob, _| {
            *served.lock().unwrap() = Some((at, bob));
            async { Ok(Doc::default()) }
        });
        let builder = match at {
            0 => builder.keepers([contact(1), contact(2)]),
            _ => builder.keeps_for([contact(0)]),
        };
        nodes.push(network.node(builder).await?);
    }
    sleep(20 * SECOND).await;
    let grant = nodes[0].peer("bob").await?.mint::<Doc>("doc").outright().await?;
    network.isolate(&nodes[0]);
    sleep(30 * SECOND).await;
    let far = network.node(Node::builder()).await?;
    far.transient_peer().open::<Doc>(grant.ticket()).await?;
    let (keeper, bob) = served.lock().unwrap().take().expect("a keeper serves him");
    Ok(Takeover { network, nodes, keeper, bob, far, _folder: folder })
}

#[tokio::test(start_paused = true)]
async fn no_forwarded_call_starts_once_a_hand_back_has_broken_a_neighbour_s_reference() -> Result<()> {
    let (Takeover { network, nodes, keeper, bob, far, _folder }, doc) = (take_over().await?, Doc::default());
    let hers = through_neighbours(&doc, &far, 1, &nodes[keeper], &bob).await?;
    let _calls = [hers.append(0u32, 100u32), hers.append(1u32, 0u32)];
    sleep(SECOND).await;
    network.heal();
    timeout(90 * SECOND, hers.broken()).await.expect("the ledger is handed back");
    sleep(120 * SECOND).await;
    assert_eq!(doc.lines(), [0]);
    Ok(())
}

async fn lose_a_keeper_s_lease(is_from_ticket: bool) -> Result<()> {
    let flags = |bits: usize| [1, 2, 4, 8].map(|bit| bits & bit > 0);
    for case @ [has_two_facets, is_call, is_far_cut, keeps_calling] in (0..16).map(flags) {
        let (Takeover { network, nodes, keeper, bob, far, _folder }, doc) =
            (take_over().await?, Doc::default());
        let facet = facet_of(&bob, &doc, &far, has_two_facets.into(), &nodes[keeper]).await?;
        let alice = nodes[keeper].transient_peer();
        let hers = match is_from_ticket {
            true => alice.open(bob.mint_for(&facet, "facet").outright().await?.ticket()).await?,
            false => give(&bob, &facet, &alice).await?,
        };
        let hers = hers.cast::<Doc>();
        // One each second, so that some would start just after any break.
        let mut calls = Vec::new();
        for line in 1..100u32 {
            if is_call { calls.push(hers.append(line, 1u32)) } else { hers.oneway().append(line, 1u32)? }
        }
        sleep(SECOND).await;
        network.cut(&nodes[1], &nodes[2]);
        let cut = async {
            sleep(5 * SECOND).await;
            if is_far_cut {
                network.cut(&nodes[keeper], &far);
            }
            std::future::pending().await
        };
        let told = async {
            if keeps_calling {
                return lines_at_break(&doc, &hers).await;
            }
            hers.broken().await;
            doc.lines()
        };
        let by_then = tokio::select! { lines = told => lines, never = cut => never };
        sleep(120 * SECOND).await;
        assert!(by_then.len() < 99);
        assert_eq!(doc.lines(), by_then, "{case:?}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn no_forward_starts_once_a_keeper_s_lost_lease_has_broken_a_neighbour_s_reference() -> Result<()> {
    lose_a_keeper_s_lease(false).await
}

#[tokio::test(start_paused = true)]
async fn nor_does_one_on_a_reference_from_a_ticket() -> Result<()> {
    lose_a_keeper_s_lease(true).await
}

#[derive(Trace)]
struct Shelf(Ref<Facet>);

#[grano::object]
impl Shelf {
    pub fn facet(&self) -> Ref<Facet> {
        self.0.clone()
    }
}

#[tokio::test(start_paused = true)]
async fn nor_does_one_through_the_share_of_a_node_that_only_the_facet_s_has_lost() -> Result<()> {
    for case @ (more, keeps_calling) in [(0, false), (0, true), (1, false), (1, true)] {
        let (network, doc) = (Network::new(), Doc::default());
        let (node, far) = (network.node(Node::builder()).await?, network.node(Node::builder()).await?);
        let (alice, bob, carol) = (node.transient_peer(), node.transient_peer(), network.peer().await);
        let facet = give(&bob, &facet_of(&bob, &doc, &far, more, &node).await?, &carol).await?;
        let (shelf, _revoker) = carol.host(Shelf(facet)).revocable()?;
        let hers = give(&carol, &shelf, &alice).await?.facet().await?.cast::<Doc>();
        let _calls = Vec::from_iter((1..30u32).map(|line| hers.append(line, 1u32)));
        sleep(SECOND).await;
        network.cut(&node, &carol);
        let by_then = if keeps_calling {
            lines_at_break(&doc, &hers).await
        } else {
            hers.broken().await;
            doc.lines()
        };
        sleep(120 * SECOND).await;
        assert_eq!(doc.lines(), by_then, "{case:?}");
    }
    Ok(())
}
