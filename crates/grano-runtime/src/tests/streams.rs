//! Links on TCP that move among a node's workers.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use grano_vat::{Cap, Config};

use super::crew::{call_until, restless, watch};
use super::relay::Relay;
use super::support::{Node, PATIENCE, echo, eventually};
use crate::crew::FIRST;
use crate::{DialPolicy, NetConfig};

/// Alice, Carol, and all that joins them. It passes only TCP, in pieces that end within records.
async fn pair() -> (Node, Node, Relay) {
    let mut relay = Relay::bind().await;
    relay.piece = 997;
    let (advertise, dial_policy) = (relay.hints.clone(), DialPolicy::PublicOnly);
    let carol = Node::with(NetConfig { advertise, dial_policy, ..restless() });
    relay.forward_to(carol.driver.local_addr());
    (Node::with(restless()), carol, relay)
}

/// Keeps more in flight than sockets take, and checks each reply, until the link has moved `moves` times at each end.
async fn load(root: &Cap, ends: [&Node; 2], moves: u64, mut between: impl FnMut(u64)) {
    let (mut replies, mut answered, end) = (VecDeque::new(), 0, Instant::now() + PATIENCE);
    while ends.iter().any(|node| node.driver.stats().links_moved < moves) {
        assert!(Instant::now() < end, "the link has stopped moving");
        while replies.len() < 40 {
            let mut bytes = vec![0; [1, 300, 5000, 70_000][rand::random_range(0..4)]];
            rand::fill(&mut bytes[..]);
            replies.push_back(echo(root, &bytes));
        }
        assert_eq!(replies.pop_front().unwrap().await, Ok(answered));
        answered += 1;
        between(answered);
    }
    for (number, reply) in (answered..).zip(replies) {
        assert_eq!(reply.await, Ok(number));
    }
}

#[tokio::test]
async fn a_connection_moves_with_its_half_read_and_half_written_records() {
    let (alice, carol, _relay) = pair().await;
    let root = alice.reach(&carol);
    root.settled().await.unwrap();
    let handshakes = || [&alice, &carol].map(|node| node.driver.stats().handshakes);
    eventually("it connected", || handshakes() == [1; 2]).await;
    load(&root, [&alice, &carol], 12, |_| {}).await;
    // A new connection would have mended whatever a move had lost.
    assert_eq!(handshakes(), [1; 2]);
    assert_eq!(carol.driver.stats().tcp_connections, 1);
}

#[tokio::test]
async fn connections_that_fail_at_any_worker_lose_and_repeat_nothing() {
    let (alice, carol, relay) = pair().await;
    let (root, mut resets) = (alice.reach(&carol), 0);
    let reset = |_| {
        if carol.driver.stats().links_moved > 2 * (resets + 1) {
            resets += 1;
            relay.reset();
        }
    };
    load(&root, [&alice, &carol], 12, reset).await;
    assert!(carol.driver.stats().handshakes > 1);
    let is_single = |node: &Node| node.driver.stats().tcp_connections == 1;
    eventually("one connection was left", || is_single(&alice) && is_single(&carol)).await;
}

#[tokio::test]
async fn a_stalled_connection_at_a_further_worker_is_replaced_within_the_lease() {
    let (alice, carol, relay) = pair().await;
    let (workers, root) = (watch(&carol), alice.reach(&carol));
    call_until(&root, || workers.lock().pop_last() > Some(FIRST)).await;
    relay.stall();
    let end = Instant::now() + Config::default().lease + Duration::from_secs(1);
    call_until(&root, || Instant::now() > end || alice.driver.stats().handshakes > 1).await;
    assert!(alice.driver.stats().handshakes > 1);
}

#[tokio::test]
async fn a_node_that_closes_says_goodbye_on_a_further_workers_connection() {
    let (alice, carol, _relay) = pair().await;
    let (workers, root) = (watch(&carol), alice.reach(&carol));
    call_until(&root, || workers.lock().pop_last() > Some(FIRST)).await;
    let closed = Instant::now();
    carol.driver.close();
    eventually("the reference broke", || root.failure().is_some()).await;
    assert!(closed.elapsed() < Config::default().lease / 2, "it broke only by silence");
    eventually("the connection ended", || alice.driver.stats().tcp_connections == 0).await;
}
