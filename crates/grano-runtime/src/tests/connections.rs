//! Dialling, and links whose connections fail.

use grano_vat::ErrorKind;

use super::relay::Relay;
use super::support::{Node, echo, eventually};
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
    for number in 0..2000 {
        assert_eq!(echo(&cap, b"ping").await.unwrap(), number);
    }
    for node in [alice, carol] {
        let packets = node.driver.stats().packets_sent;
        assert!((2000..2100).contains(&packets), "{packets}");
    }
}

#[tokio::test]
async fn crossed_dials_end_in_one_connection() {
    for _ in 0..20 {
        let (alice, carol) = (Node::start(), Node::start());
        let (there, back) = (alice.reach(&carol), carol.reach(&alice));
        for number in 0..10 {
            let (first, second) = (echo(&there, b"there"), echo(&back, b"back"));
            assert_eq!((first.await.unwrap(), second.await.unwrap()), (number, number));
        }
        let single = |node: &Node| node.driver.stats().connections == 1;
        eventually("one connection was left", || single(&alice) && single(&carol)).await;
        assert_eq!(echo(&there, b"still").await.unwrap(), 10);
    }
}

/// Two nodes that can only meet through a relay.
async fn relayed() -> (Node, Node, Relay) {
    let (alice, relay) = (Node::start(), Relay::bind().await);
    // Keeps Carol from dialling back.
    let dial_policy = DialPolicy::PublicOnly;
    let carol = Node::with(NetConfig { advertise: relay.hints.clone(), dial_policy, ..NetConfig::default() });
    relay.forward_to(carol.driver.local_addr());
    (alice, carol, relay)
}

#[tokio::test]
async fn lost_packets_lose_and_repeat_nothing() {
    let (alice, carol, relay) = relayed().await;
    let mut packets = 0u32;
    relay.lose(move |_, _| {
        packets += 1;
        packets.is_multiple_of(7)
    });
    let cap = alice.reach(&carol);
    for round in 0..20 {
        let replies = [10, 2000, 20_000, 300_000, 5].map(|size| echo(&cap, &vec![7; size]));
        for (number, reply) in (0..).zip(replies) {
            assert_eq!(reply.await.unwrap(), round * 5 + number);
        }
    }
    assert_eq!(alice.driver.stats().handshakes, 1);
}

#[tokio::test]
async fn a_stalled_connection_is_replaced_within_the_lease() {
    let (alice, carol, relay) = relayed().await;
    let cap = alice.reach(&carol);
    assert_eq!(echo(&cap, b"before").await.unwrap(), 0);
    // Nothing passes until a new handshake, which has a long header, begins.
    let mut is_stalled = true;
    relay.lose(move |_, packet| {
        is_stalled &= packet[0] & 0x80 == 0;
        is_stalled
    });
    assert_eq!(echo(&cap, b"after").await.unwrap(), 1);
    assert!(alice.driver.stats().dials > 1);
}

#[tokio::test]
async fn the_first_call_leaves_in_the_third_flight() {
    let (alice, carol, relay) = relayed().await;
    // Alice hears Carol's first packet and no other.
    let mut has_answered = false;
    relay.lose(move |is_alice, _| !is_alice && std::mem::replace(&mut has_answered, true));
    let _reply = echo(&alice.reach(&carol), b"first");
    eventually("the call arrived", || carol.peer.stats().delivered > 0).await;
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
async fn junk_breaks_nothing() {
    let (alice, carol) = (Node::start(), Node::start());
    let (cap, address) = (alice.reach(&carol), carol.driver.local_addr());
    assert_eq!(echo(&cap, b"").await.unwrap(), 0);
    let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    for length in (0..1500).step_by(25) {
        socket.send_to(&(0..length).map(|_| rand::random()).collect::<Vec<u8>>(), address).unwrap();
    }
    assert_eq!(echo(&cap, b"").await.unwrap(), 1);
}
