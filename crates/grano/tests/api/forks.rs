//! A facet with several targets.

use std::sync::Arc;
use std::time::Duration;

use grano::testing::{Network, give};
use grano::{Forward, Node, Ref, Trace};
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

    pub async fn consult(&mut self, author: Ref<Author>) {
        author.advise().await.unwrap();
    }
}

#[derive(Trace)]
struct Author(Ref<Fork>);

#[grano::object]
impl Author {
    pub async fn advise(&self) {
        sleep(SECOND).await;
        self.0.append(1usize, 2u32).await.unwrap();
    }
}

#[derive(Trace)]
struct Fork(Vec<Ref<Doc>>);

#[grano::object]
impl Fork {
    pub fn append(&self, index: usize, line: u32) -> Forward<()> {
        self.0[index].forward().append(line)
    }
}

#[tokio::test(start_paused = true)]
async fn a_busy_target_may_await_a_later_forward_to_another() {
    let (network, lines) = (Network::new(), Doc::default());
    let (alice, carol) = (network.peer().await, network.peer().await);
    let docs = vec![carol.host(lines.clone()), carol.host(lines.clone())];
    let fork = give(&carol, &carol.host(Fork(docs.clone())), &alice).await.unwrap();
    let author = give(&alice, &alice.host(Author(fork.clone())), &carol).await.unwrap();
    let consulted = docs[0].consult(author);
    fork.oneway().append(0usize, 1u32).unwrap();
    timeout(600 * SECOND, consulted).await.expect("a deadlock").unwrap();
    Ref::flush(&fork).await.unwrap();
    assert_eq!(*lines.0.lock(), [2, 1]);
}

#[tokio::test(start_paused = true)]
async fn a_loss_ends_its_sender_s_forwards_at_other_targets_on_the_facet_s_node_and_nobody_else_s() {
    for is_neighbour in [false, true] {
        let (network, lines) = (Network::new(), Doc::default());
        let node = network.node(Node::builder()).await.unwrap();
        let alice = if is_neighbour { node.transient_peer() } else { network.peer().await };
        let (bob, carol) = (network.peer().await, node.transient_peer());
        let busy = carol.host(lines.clone());
        busy.oneway().stay_busy(30_000u64).unwrap();
        let (revoked, revoker) = carol.host(lines.clone()).revocable().unwrap();
        revoker.revoke().await;
        let fork = carol.host(Fork(vec![busy, revoked]));
        let (hers, his) =
            (give(&carol, &fork, &alice).await.unwrap(), give(&carol, &fork, &bob).await.unwrap());
        hers.oneway().append(0usize, 1u32).unwrap();
        let call = hers.append(0usize, 2u32);
        his.oneway().append(0usize, 10u32).unwrap();
        sleep(SECOND).await;
        hers.oneway().append(1usize, 3u32).unwrap();
        hers.broken().await;
        let anew = give(&carol, &fork, &alice).await.unwrap();
        anew.oneway().append(0usize, 4u32).unwrap();
        Ref::flush(&anew).await.unwrap();
        assert_eq!(*lines.0.lock(), [10, 4], "{is_neighbour}");
        call.await.unwrap_err();
    }
}
