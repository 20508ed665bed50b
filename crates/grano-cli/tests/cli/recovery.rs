//! How soon holders are served again after a crash. Each bound is well below the wait that it rules out.

use std::time::{Duration, Instant};

use grano::{Connection, Node, Reconnecting, Ref, Ticket};
use grano_cli::stock::Document;
use rustix::process::{Signal, kill_process};
use tokio::task::block_in_place;

use crate::site::{Site, eventually};

async fn holder(site: &Site) -> (Node, Reconnecting<Document>) {
    site.furnish("node0", "carol", "document", "plan");
    let ticket: Ticket = site.read("plan.ticket").trim().parse().unwrap();
    let client = Node::builder().threads(1).start().await.unwrap();
    let kept = client.transient_peer().keep_open(&ticket);
    (client, kept)
}

/// How long a reference takes to break once its host has been killed, and `meanwhile` is run before it restarts.
async fn stall(meanwhile: &str) -> Duration {
    let mut site = Site::running(1);
    let (_client, kept) = holder(&site).await;
    let old = kept.get().await.unwrap();
    let killed = Instant::now();
    site.stop(0, Signal::KILL);
    let call = Ref::flush(&old);
    block_in_place(|| site.sh(meanwhile));
    site.start(0);
    assert!(call.await.is_err());
    Ref::flush(&kept.get().await.unwrap()).await.unwrap();
    killed.elapsed()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_killed_and_started_again_frees_its_holders_at_once() {
    let stall = stall("sleep 0.3").await;
    println!("holders stalled for {stall:.2?}");
    assert!(stall < Duration::from_secs(6), "{stall:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_process_with_another_lock_says_no_goodbye_for_it() {
    let stall = stall("mv node0/data/LOCK old-lock").await;
    assert!(stall > Duration::from_secs(7), "{stall:?}");
}

#[test]
fn a_member_that_is_killed_beside_a_dead_keeper_comes_back() {
    let mut site = Site::running(3);
    site.furnish("node0", "carol", "document", "plan");
    site.stop(2, Signal::KILL);
    for (line, node) in [0, 1, 0].into_iter().enumerate() {
        site.run(&format!("call plan.ticket append line{line}")).text();
        let killed = Instant::now();
        site.stop(node, Signal::KILL);
        site.start(node);
        eventually("a write commits", || site.run("ticket mint carol document plan").code == 0);
        println!("node {node} was back beside a dead keeper in {:.2?}", killed.elapsed());
    }
    assert_eq!(site.run("call plan.ticket read").text().trim(), "line0\nline1\nline2");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_holder_follows_a_takeover_before_its_old_reference_has_broken() {
    let mut site = Site::running(3);
    let (_client, mut kept) = holder(&site).await;
    let Ok(Connection::Opened(old)) = kept.next().await else { panic!("it did not open") };
    let killed = Instant::now();
    site.stop(0, Signal::KILL);
    assert!(matches!(kept.next().await, Ok(Connection::Broke(_))));
    Ref::flush(&kept.get().await.unwrap()).await.unwrap();
    println!("the holder was at a keeper in {:.2?}", killed.elapsed());
    assert_eq!(Ref::failure(&old), None);
}

#[test]
fn three_nodes_that_are_told_to_stop_together_wait_for_no_hand_over() {
    let mut site = Site::running(3);
    site.furnish("node0", "carol", "document", "plan");
    for skew in [0, 3, 10, 30, 100] {
        let began = Instant::now();
        for node in 0..3 {
            kill_process(site.pid(node), Signal::TERM).unwrap();
            std::thread::sleep(Duration::from_millis(skew));
        }
        (0..3).for_each(|node| assert_eq!(site.await_exit(node).code, 0));
        println!("three nodes stopped in {:.2?}", began.elapsed());
        assert!(began.elapsed() < Duration::from_secs(8), "{:?}", began.elapsed());
        (0..3).for_each(|node| site.start(node));
        (0..3).for_each(|node| site.await_ready(node));
    }
}
