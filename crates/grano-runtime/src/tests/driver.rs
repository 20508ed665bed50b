//! Starting and stopping a node.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::thread::{self, ThreadId};

use grano_vat::{Config, Contact, Payload};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::support::{Node, echo, eventually, new_key, object};
use crate::{Driver, NetConfig};

#[tokio::test]
async fn shutdown_breaks_references_and_frees_the_port() {
    let (alice, carol) = (Node::start(), Node::start());
    let cap = alice.reach(&carol);
    echo(&cap, b"").await.unwrap();
    let listen = carol.driver.local_addr();
    let taken = Driver::start(NetConfig::new(listen), Config::default(), new_key()).err().unwrap();
    assert!(taken.to_string().contains(&listen.to_string()), "{taken}");

    carol.driver.shutdown();
    let successor = Node::with(NetConfig::new(listen));
    assert!(cap.when_broken().await.is_broken());
    let Contact { hints, .. } = successor.contact();
    assert_eq!(echo(&alice.reach_at(&successor, &hints), b"").await.unwrap(), 0);
}

#[tokio::test]
async fn shutdown_delivers_what_was_accepted_even_on_a_link_not_yet_dialled() {
    for is_from_own_task in [false, true] {
        let (alice, carol, count) = (Arc::new(Node::start()), Node::start(), Arc::new(AtomicU64::new(0)));
        let counting = count.clone();
        carol.peer.set_root(carol.peer.host(object(move || _ = counting.fetch_add(1, SeqCst))));
        let cap = alice.reach(&carol);
        for _ in 0..1000 {
            let mut payload = Payload::call("count");
            payload.bytes.extend([0; 10_000]);
            cap.send(payload).unwrap();
        }
        if is_from_own_task {
            let node = alice.clone();
            alice.peer.spawn(async move { node.driver.shutdown() }).await;
        } else {
            alice.driver.shutdown();
        }
        eventually("all were delivered", || count.load(SeqCst) == 1000).await;
        eventually("the threads ended", || alice.driver.runtime.env.pool.threads() == 0).await;
    }
}

#[test]
fn the_limit_on_descriptors_is_left_alone() {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let lower = current.map(|limit| limit - 1);
    setrlimit(Resource::Nofile, Rlimit { current: lower, maximum }).unwrap();
    let _node = Node::start();
    assert_eq!(getrlimit(Resource::Nofile).current, lower);
}

#[tokio::test]
async fn a_task_that_is_woken_after_the_end_is_not_dropped_by_its_waker() {
    struct Tell(std::sync::mpsc::Sender<ThreadId>);
    impl Drop for Tell {
        fn drop(&mut self) {
            self.0.send(thread::current().id()).unwrap();
        }
    }
    let (node, (dropper, dropped)) = (Node::start(), std::sync::mpsc::channel());
    let (tell, (wake, woken)) = (Tell(dropper), tokio::sync::oneshot::channel::<()>());
    node.peer.spawn(async move { (woken.await, tell) }).detach();
    node.peer.spawn(async {}).await;
    node.driver.close();
    eventually("the node stopped", || node.driver.runtime.shard.lock().is_none()).await;
    drop(wake);
    assert_ne!(dropped.recv().unwrap(), thread::current().id());
}
