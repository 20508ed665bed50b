//! Facets that forward to facets, and forwards whose caller's session breaks.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::try_join_all;
use grano::testing::{Network, give};
use grano::{Bytes, Forward, Node, Peer, Ref, Reply, Trace};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

const SECOND: Duration = Duration::from_secs(1);

#[derive(Clone, Default, Trace)]
struct Hop {
    next: Option<Ref<Hop>>,
    #[trace(skip)]
    arrived: Arc<Mutex<Vec<usize>>>,
    /// Each waiting poll holds a copy.
    #[trace(skip)]
    polls: Arc<Mutex<Arc<()>>>,
}

#[grano::object]
impl Hop {
    pub fn point_at(&mut self, next: Ref<Hop>) {
        self.next = Some(next);
    }

    pub fn pass(&self, number: usize, hops: usize, body: Bytes) -> Forward<()> {
        match &self.next {
            Some(next) if hops > 0 => next.forward().pass(number, hops - 1, body),
            _ => {
                self.arrived.lock().push(number);
                Forward::now(())
            }
        }
    }

    pub fn poll(&self) -> Forward<()> {
        let here = || grano::this::<Self>().forward().wait();
        self.next.as_ref().map_or_else(here, |next| next.forward().poll())
    }

    pub fn wait(&self) -> Reply<()> {
        let waiting = self.polls.lock().clone();
        Reply::later(async move {
            let _waiting = waiting;
            std::future::pending().await
        })
    }

    pub async fn stay_busy(&mut self, seconds: u32) {
        sleep(seconds * SECOND).await;
    }
}

/// One object at each of these peers, which points at the one before.
async fn chain(peers: &[Peer], hop: &Hop) -> Vec<Ref<Hop>> {
    let hops: Vec<_> = peers.iter().map(|peer| peer.host(hop.clone())).collect();
    for at in 1..peers.len() {
        hops[at].point_at(give(&peers[at - 1], &hops[at - 1], &peers[at]).await.unwrap()).await.unwrap();
    }
    hops
}

#[tokio::test(start_paused = true)]
async fn a_break_leaves_no_gap_behind_two_facets_and_ends_the_polls_there() {
    let (network, hop) = (Network::new(), Hop::default());
    let peers = [network.peer().await, network.peer().await, network.peer().await];
    let (hops, alice) = (chain(&peers, &hop).await, network.peer().await);
    let front = give(&peers[2], &hops[2], &alice).await.unwrap();
    let polls = || Arc::strong_count(&hop.polls.lock()) - 1;
    let _started = front.poll();
    sleep(SECOND).await;
    assert_eq!(polls(), 1);

    let (_busy, _queued) = (hops[0].stay_busy(30u32), front.poll());
    let call = front.pass(0usize, 2usize, Bytes::default());
    front.oneway().pass(1usize, 2usize, Bytes::default()).unwrap();
    sleep(SECOND).await;
    network.isolate(&alice);
    assert!(call.await.unwrap_err().is_broken());
    sleep(60 * SECOND).await;
    assert_eq!((hop.arrived.lock().clone(), polls()), (vec![], 0));
}

#[tokio::test(start_paused = true)]
async fn a_forward_that_waited_for_room_does_not_start_in_her_next_session() {
    for is_one_way in [false, true] {
        let (network, hop) = (Network::new(), Hop::default());
        let (carol, alice) = (network.peer().await, network.peer().await);
        let hops = chain(&[carol.clone(), carol.clone()], &hop).await;
        let (front, _busy) = (give(&carol, &hops[1], &alice).await.unwrap(), hops[0].stay_busy(30u32));
        let page = Bytes::from(vec![0; 2 << 20]);
        for number in 0..2usize {
            if is_one_way {
                front.oneway().pass(number, 1usize, page.clone()).unwrap();
            } else {
                drop(front.pass(number, 1usize, page.clone()));
            }
        }
        sleep(SECOND).await;
        network.isolate(&alice);
        front.broken().await;
        network.heal();
        sleep(5 * SECOND).await;

        let front = give(&carol, &hops[1], &alice).await.unwrap();
        front.pass(2usize, 1usize, Bytes::default()).await.unwrap();
        sleep(5 * SECOND).await;
        assert_eq!(*hop.arrived.lock(), [2]);
    }
}

#[tokio::test(start_paused = true)]
async fn facets_of_one_node_that_forward_to_each_other_do_not_wait_for_ever() {
    const BURST: usize = 100;
    for (size, length, is_far) in [(1, 2, false), (1, 3, true), (2, 2, true), (3, 1, false), (3, 4, true)] {
        let (network, hop) = (Network::new(), Hop::default());
        let node = network.node(Node::builder()).await.unwrap();
        let peers: Vec<_> = (0..size).map(|_| node.transient_peer()).collect();
        let hops = chain(&peers, &hop).await;
        hops[0].point_at(give(&peers[size - 1], &hops[size - 1], &peers[0]).await.unwrap()).await.unwrap();
        let alice = if is_far { network.peer().await } else { node.transient_peer() };
        let held = peers.iter().zip(&hops).map(|(peer, hop)| give(peer, hop, &alice));
        let (held, page) = (try_join_all(held).await.unwrap(), Bytes::from(vec![0; 100 << 10]));

        let pass = |number: usize| held[number / BURST].pass(number, length as usize, page.clone());
        let calls = try_join_all((0..size * BURST).map(|number| pass(number).into_future()));
        timeout(60 * SECOND, calls).await.expect("they wait for each other").unwrap();
        for first in 0..size {
            let arrived = hop.arrived.lock().clone().into_iter().filter(|number| number / BURST == first);
            assert!(arrived.eq(first * BURST..(first + 1) * BURST));
        }
    }
}

/// Bob's message waits for his own forward, and then for Alice's later one, since she has handed him the facet too.
#[tokio::test(start_paused = true)]
async fn a_recipient_does_not_pass_his_giver_when_she_comes_to_wait_for_a_later_forward() {
    let (network, hop) = (Network::new(), Hop::default());
    let [alice, bob, carol, dave] =
        [network.peer().await, network.peer().await, network.peer().await, network.peer().await];
    let (hops, slower) = (chain(&[carol.clone(), carol.clone()], &hop).await, carol.host(Hop::default()));
    let (alices, bobs) = (give(&carol, &hops[1], &alice).await, give(&carol, &hops[1], &bob).await);
    let (alices, bobs, page) = (alices.unwrap(), bobs.unwrap(), Bytes::from(vec![0; 2 << 20]));
    let _busy = (hops[0].stay_busy(10u32), slower.stay_busy(20u32));
    let send_three = |on: &Ref<Hop>, first: usize| {
        (first..first + 3).try_for_each(|it| on.oneway().pass(it, 1usize, page.clone()))
    };

    send_three(&bobs, 0).unwrap();
    let last = give(&bob, &bobs, &dave).await.unwrap().pass(3usize, 1usize, Bytes::default());
    sleep(SECOND).await;
    hops[1].point_at(&slower).await.unwrap();
    send_three(&alices, 10).unwrap();
    let _again = give(&alice, &alices, &bob).await.unwrap();
    sleep(SECOND).await;
    hops[1].point_at(&hops[0]).await.unwrap();

    last.await.unwrap();
    assert_eq!(Vec::from_iter(hop.arrived.lock().iter().copied().filter(|&it| it < 10)), [0, 1, 2, 3]);
}

#[tokio::test(start_paused = true)]
async fn a_far_recipient_does_not_pass_messages_from_the_facet_s_own_node_that_are_parked_later() {
    let (network, hop) = (Network::new(), Hop::default());
    let (carol, dave) = (network.peer().await, network.peer().await);
    let (hops, page) = (chain(&[carol.clone(), carol.clone()], &hop).await, Bytes::from(vec![0; 2 << 20]));
    let daves = give(&dave, &dave.host(Hop::default()), &carol).await.unwrap();
    let _busy = (hops[0].stay_busy(20u32), hops[1].stay_busy(10u32));
    let hers = give(&carol, &hops[1], &carol).await.unwrap();
    (0..3usize).try_for_each(|number| hers.oneway().pass(number, 1usize, page.clone())).unwrap();
    daves.point_at(&hers).await.unwrap();
    daves.pass(3usize, 2usize, Bytes::default()).await.unwrap();
    assert_eq!(*hop.arrived.lock(), [0, 1, 2, 3]);
}

#[tokio::test(start_paused = true)]
async fn facets_of_several_nodes_that_forward_to_each_other_finish_a_burst_in_bounded_memory() {
    const BURST: usize = 300;
    for (homes, length) in [(&[0, 1][..], 3usize), (&[0, 1, 2], 3), (&[0, 0, 1], 5)] {
        let (network, hop, size) = (Network::new(), Hop::default(), homes.len());
        let nodes = try_join_all(homes.iter().map(|_| network.node(Node::builder()))).await.unwrap();
        let peers: Vec<_> = homes.iter().map(|&home: &usize| nodes[home].transient_peer()).collect();
        let (hops, alice) = (chain(&peers, &hop).await, network.peer().await);
        hops[0].point_at(give(&peers[size - 1], &hops[size - 1], &peers[0]).await.unwrap()).await.unwrap();
        let held = peers.iter().zip(&hops).map(|(peer, hop)| give(peer, hop, &alice));
        let (held, page) = (try_join_all(held).await.unwrap(), Bytes::from(vec![0; 100_000]));

        let pass = |number: usize| held[number / BURST].pass(number, length, page.clone());
        let mut calls = try_join_all((0..size * BURST).map(|number| pass(number).into_future()));
        let (mut ticks, mut most) = (0, 0);
        while timeout(SECOND / 10, &mut calls).await.map(Result::unwrap).is_err() {
            (ticks, most) = (ticks + 1, peers.iter().map(|it| it.stats().waiting_bytes).fold(most, Ord::max));
            assert!(ticks < 1200, "{homes:?} wait for each other");
        }
        assert!(most < 32 << 20, "{homes:?}: {most}");
        for first in 0..size {
            let arrived = hop.arrived.lock().clone().into_iter().filter(|number| number / BURST == first);
            assert!(arrived.eq(first * BURST..(first + 1) * BURST));
        }
    }
}
