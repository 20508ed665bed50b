//! Dialling, and links whose connections fail.

use std::time::Duration;

use grano_vat::{Config, ErrorKind, Payload};

use super::relay::{Relay, intrude};
use super::support::{Node, echo, eventually, new_key, relayed};
use crate::PacketCause::{Call, Reply};
use crate::{DialPolicy, NetConfig};

#[tokio::test]
async fn calls_of_every_size_come_back_in_order() {
    let (alice, carol) = (Node::start(), Node::start());
    let cap = alice.reach(&carol);
    let sizes = [0, 1, 100, 16_380, 70_000, 3_000_000, 5];
    let replies = sizes.map(|size| echo(&cap, &(0..size).map(|_| rand::random()).collect::<Vec<u8>>()));
    for (number, reply) in (0..).zip(replies) {
        assert_eq!(reply.await.unwrap(), number);
    }
    assert_eq!(alice.driver.stats().dials, 1);
}

/// Anything more, such as an acknowledgement of its own, would look like a stream, and could be held.
#[tokio::test]
async fn a_caller_who_waits_for_each_reply_costs_one_packet_each_way() {
    let (alice, carol) = (Node::start(), Node::start());
    let cap = alice.reach(&carol);
    let sent = || [&alice, &carol].map(|node| node.driver.stats());
    for numbers in [0..2100, 2100..4100] {
        let before = sent();
        for number in numbers.clone() {
            assert_eq!(echo(&cap, b"ping").await.unwrap(), number);
        }
        for (before, after) in before.into_iter().zip(sent()) {
            // There is parity besides, until the path has proved clean.
            let parity = if numbers.start == 0 { after.repeats } else { 0 };
            assert!(parity <= 2010, "{parity}");
            let (packets, calls) =
                (after.packets_sent - before.packets_sent - parity, numbers.end - numbers.start);
            assert!((calls - 1..calls + 100).contains(&packets), "{packets}");
        }
    }
}

#[tokio::test]
async fn packets_are_counted_by_their_cause() {
    let (alice, carol) = (Node::start(), Node::start());
    let cap = alice.reach(&carol);
    for _ in 0..50 {
        echo(&cap, b"ping").await.unwrap();
    }
    let sent = |node: &Node| [Call, Reply].map(|cause| node.driver.stats().packets_sent_for(cause));
    // The first call opens a session, as a hand-off does.
    let is_counted = || matches!((sent(&alice), sent(&carol)), ([49..=50, 0], [0, 49..=50]));
    eventually("each call and reply was counted", is_counted).await;
}

#[tokio::test]
async fn an_idle_link_ends_unless_it_has_needed_tcp() {
    let start = || {
        Node::keyed(
            NetConfig::default(),
            Config { idle_link: Duration::from_secs(1), ..Config::default() },
            new_key(),
        )
    };
    let (alice, bob, carol, relay) = (start(), start(), start(), Relay::bind().await);
    relay.forward_to(carol.driver.local_addr());
    echo(&alice.reach_at(&carol, &relay.hints), b"over TCP").await.unwrap();
    for number in 0..2 {
        assert_eq!(echo(&alice.reach(&bob), b"in datagrams").await.unwrap(), number);
        eventually("the idle link ended", || bob.driver.stats().connections == 0).await;
    }
    assert_eq!(carol.driver.vat().stats().links_broken, 0);
}

#[tokio::test]
async fn crossed_dials_end_in_one_connection() {
    let mut pairs = Vec::new();
    for _ in 0..20 {
        let (alice, carol) = (Node::start(), Node::start());
        let (there, back) = (alice.reach(&carol), carol.reach(&alice));
        for number in 0..10 {
            let (first, second) = (echo(&there, b"there"), echo(&back, b"back"));
            assert_eq!((first.await.unwrap(), second.await.unwrap()), (number, number));
        }
        pairs.push((alice, carol, there));
    }
    for (alice, carol, there) in pairs {
        let single = |node: &Node| node.driver.stats().connections == 1;
        eventually("one connection was left", || single(&alice) && single(&carol)).await;
        assert_eq!(echo(&there, b"still").await.unwrap(), 10);
    }
}

#[tokio::test]
async fn lost_connections_lose_and_repeat_nothing() {
    let (alice, carol, relay) = relayed().await;
    let cap = alice.reach(&carol);
    for round in 0..4 {
        let mut replies = (0..200).map(|_| echo(&cap, &[7; 2000])).collect::<Vec<_>>().into_iter();
        assert_eq!(replies.next().unwrap().await.unwrap(), round * 200);
        relay.reset();
        for (number, reply) in (1..).zip(replies) {
            assert_eq!(reply.await.unwrap(), round * 200 + number);
        }
    }
    assert_eq!(echo(&cap, b"last").await.unwrap(), 800);
    assert!(alice.driver.stats().handshakes > 1);
}

#[tokio::test]
async fn a_stalled_connection_is_replaced_within_the_lease() {
    let (alice, carol, relay) = relayed().await;
    let cap = alice.reach(&carol);
    assert_eq!(echo(&cap, b"before").await.unwrap(), 0);
    relay.stall();
    tokio::time::sleep(Duration::from_millis(50)).await;
    assert_eq!(echo(&cap, b"after").await.unwrap(), 1);
    assert!(alice.driver.stats().handshakes > 1);
}

#[tokio::test]
async fn a_node_with_another_key_is_told_nothing() {
    let (alice, carol, impostor) = (Node::start(), Node::start(), Node::start());
    let error = echo(&alice.reach_at(&carol, &impostor.contact().hints), b"secret").await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::NotDelivered);
    assert!(error.message().contains("another node answered"), "{error}");
    assert_eq!(impostor.driver.stats().handshakes, 0);
    assert!(impostor.driver.vat().link_stats().is_empty());
}

#[tokio::test]
async fn bad_hints_are_passed_over_and_names_are_resolved() {
    let (alice, carol, impostor, silent) = (Node::start(), Node::start(), Node::start(), Relay::bind().await);
    let by_name = format!("localhost:{}", carol.driver.local_addr().port());
    let hints = ["no port".to_owned(), silent.hints[0].clone(), impostor.contact().hints[0].clone(), by_name];
    assert_eq!(echo(&alice.reach_at(&carol, &hints), b"found").await.unwrap(), 0);
}

#[tokio::test]
async fn more_names_than_may_be_looked_up_at_once_are_all_reached() {
    let (alice, hosts) = (Node::start(), [(); 40].map(|()| Node::start()));
    let by_name = |host: &Node| [format!("localhost:{}", host.driver.local_addr().port())];
    for reply in hosts.each_ref().map(|host| echo(&alice.reach_at(host, &by_name(host)), b"")) {
        assert_eq!(reply.await.unwrap(), 0);
    }
}

#[tokio::test]
async fn the_dial_policy_binds_hints_but_not_trusted_contacts() {
    let (keeper, stranger) = (Node::start(), Node::start());
    let (dial_policy, trusted) = (DialPolicy::PublicOnly, vec![keeper.contact()]);
    let alice = Node::with(NetConfig { dial_policy, trusted, ..NetConfig::default() });

    let error = echo(&alice.reach(&stranger), b"").await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::NotDelivered);
    assert!(error.message().contains("dial policy"), "{error}");
    assert_eq!(alice.driver.stats().dials, 0);

    // Trust covers the operator's addresses for that key, not any that a stranger offers for it.
    assert_eq!(echo(&alice.reach_at(&keeper, &stranger.contact().hints), b"").await.unwrap(), 0);
    assert_eq!(stranger.driver.stats().packets_received, 0);
}

#[tokio::test]
async fn a_silent_node_is_dialled_back_only_if_it_holds_something() {
    for is_holder in [false, true] {
        let (lease, relay) = (Duration::from_secs(3), Relay::bind().await);
        let elsewhere = Relay::bind().await;
        let advertise = elsewhere.hints.clone();
        let alice = Node::configured(NetConfig { advertise, ..NetConfig::default() }, lease);
        let carol =
            Node::configured(NetConfig { advertise: relay.hints.clone(), ..NetConfig::default() }, lease);
        relay.forward_to(carol.driver.local_addr());
        let root = alice.reach(&carol);
        echo(&root, b"").await.unwrap();
        let _held = if is_holder { Some(root.call(Payload::call("create")).await.unwrap()) } else { None };
        relay.refuse_streams();
        echo(&root, b"").await.unwrap_err();
        assert_eq!(carol.driver.stats().dials > 0, is_holder);
    }
}

#[tokio::test]
async fn junk_and_silence_end_only_their_own_connection() {
    let (alice, carol) = (Node::start(), Node::start());
    let (cap, address) = (alice.reach(&carol), carol.driver.local_addr());
    assert_eq!(echo(&cap, b"").await.unwrap(), 0);
    tokio::join!(intrude(address, b"GET / HTTP/1.1\r\n\r\n"), intrude(address, b""));
    eventually("both were counted", || carol.driver.stats().handshakes_failed >= 2).await;
    assert_eq!(echo(&cap, b"").await.unwrap(), 1);
}
