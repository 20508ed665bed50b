//! Links that move among a node's workers.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

use grano_vat::{Cap, Config, Payload, WorkerId, current_worker};
use parking_lot::Mutex;

use super::support::{Latch, Node, PATIENCE, echo, eventually, object};
use crate::NetConfig;
use crate::crew::FIRST;

pub(super) fn restless() -> NetConfig {
    NetConfig { threads: 4, has_restless_workers: true, ..NetConfig::default() }
}

/// Gives a node a root that notes which workers have run it.
pub(super) fn watch(node: &Node) -> Arc<Mutex<BTreeSet<WorkerId>>> {
    let workers = Arc::new(Mutex::new(BTreeSet::new()));
    let seen = workers.clone();
    node.peer.set_root(node.peer.host(object(move || _ = seen.lock().insert(current_worker()))));
    workers
}

pub(super) async fn call_until(root: &Cap, is_done: impl Fn() -> bool) {
    let end = Instant::now() + PATIENCE;
    while !is_done() {
        assert!(Instant::now() < end, "the link never went where it should");
        root.call(Payload::call("ping")).await.unwrap();
    }
}

#[tokio::test]
async fn calls_keep_their_order_while_both_ends_move() {
    let (alice, carol) = (Node::with(restless()), Node::with(restless()));
    let (root, mut sent, end) = (alice.reach(&carol), 0, Instant::now() + PATIENCE);
    while [&alice, &carol].iter().any(|node| node.driver.stats().links_moved < 20) {
        assert!(Instant::now() < end, "the link has stopped moving");
        let replies: Vec<_> = (0..20).map(|n| echo(&root, &vec![n as u8; n * n * 20])).collect();
        for reply in replies {
            assert_eq!(reply.await, Ok(sent));
            sent += 1;
        }
    }
    assert_eq!(carol.driver.vat().link_stats().len(), 1);
}

#[tokio::test]
async fn a_node_that_restarts_is_heard_though_another_worker_had_its_address() {
    // Her crash below ends only her first worker.
    let alice = Node::with(NetConfig { has_restless_workers: false, ..NetConfig::default() });
    let carol = Node::with(restless());
    let (workers, root) = (watch(&carol), alice.reach(&carol));
    call_until(&root, || workers.lock().last() > Some(&FIRST)).await;
    // It says no goodbye.
    alice.driver.runtime.stop();
    eventually("its threads ended", || alice.driver.runtime.env.pool.threads() == 0).await;
    alice.driver.runtime.shard.lock().take();
    let (net, key) = (NetConfig::new(alice.driver.local_addr()), alice.key.clone());
    drop((root, alice));
    let alice = Node::keyed(net, Config::default(), key);
    workers.lock().clear();
    call_until(&alice.reach(&carol), || workers.lock().len() == 4).await;
}

#[tokio::test]
async fn a_blocked_method_does_not_hold_up_a_further_workers_link() {
    let (carol, alice, latch) = (Node::with(restless()), Node::start(), Arc::new(Latch::default()));
    let (dave, blocks) = (carol.driver.vat().add_peer(super::support::new_key()), latch.clone());
    dave.set_root(dave.host(object(move || _ = (current_worker() != FIRST).then(|| blocks.enter()))));
    let (slow, quick) = (alice.peer.root_of(&carol.contact(), dave.key()), alice.reach(&carol));
    eventually("a further worker ran it", || {
        slow.send(Payload::call("block")).unwrap();
        latch.entered.load(std::sync::atomic::Ordering::SeqCst) > 0
    })
    .await;
    let moved = carol.driver.stats().links_moved;
    call_until(&quick, || carol.driver.stats().links_moved > moved + 3).await;
    latch.open();
}

#[tokio::test]
async fn a_node_that_closes_ends_every_workers_threads() {
    let (carol, alice) = (Node::with(restless()), Node::start());
    let (workers, root) = (watch(&carol), alice.reach(&carol));
    call_until(&root, || workers.lock().len() == 4).await;
    carol.driver.close();
    eventually("the threads ended", || carol.driver.crew.envs().all(|env| env.pool.threads() == 0)).await;
    eventually("the reference broke", || root.failure().is_some()).await;
}

#[tokio::test]
async fn a_crowds_link_goes_to_a_further_worker_at_once_and_stays_there() {
    let net = NetConfig { threads: 2, has_restless_workers: false, ..NetConfig::default() };
    let carol = Node::keyed(net, Config { eager_links: 0, ..Config::default() }, super::support::new_key());
    let (workers, alice) = (watch(&carol), Node::start());
    let root = alice.reach(&carol);
    call_until(&root, || workers.lock().contains(&WorkerId(1))).await;
    // Two workers that are this idle would become one by then.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    workers.lock().clear();
    root.call(Payload::call("ping")).await.unwrap();
    assert_eq!(*workers.lock(), [WorkerId(1)].into());
    drop((root, alice));
    eventually("its connection ended", || carol.driver.stats().connections == 0).await;
}
