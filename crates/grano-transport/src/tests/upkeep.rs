//! The packets that real vats spend on credit and leases.

use grano_vat::{Call, Config, Method, Payload, Servant};

use super::ms;
use super::nodes::Nodes;
use crate::PacketCause;

struct Sink;

impl Servant for Sink {
    fn method(&self, _: &str) -> Option<Method> {
        Some(Method { index: 0, exclusive: false, is_async: false })
    }

    fn call(&self, call: Call) {
        call.responder.reply(Ok(Payload::default()));
    }

    fn type_name(&self) -> &'static str {
        "Sink"
    }
}

/// A link with the little credit that it gets at a host with hundreds.
fn linked() -> Nodes {
    let mut config = Config::default();
    (config.credit_pool, config.idle_link) = (64, ms(600_000));
    let mut nodes = Nodes::with_config(1 << 30, &config);
    let host = &nodes.ends[1].peer;
    host.set_root(host.host(Box::new(Sink)));
    nodes.wait_for(nodes.call(100));
    nodes.run(ms(5000));
    nodes
}

fn sent(nodes: &Nodes, end: usize, cause: PacketCause) -> u64 {
    nodes.ends[end].transport.totals().sent[cause as usize]
}

fn all_sent(nodes: &Nodes) -> u64 {
    nodes.ends.iter().flat_map(|end| end.transport.totals().sent).sum()
}

fn send(nodes: &Nodes, count: usize) {
    (0..count).for_each(|_| nodes.target.send(Payload::call("anything")).unwrap());
}

#[test]
fn credit_for_a_trickle_of_one_way_messages_takes_no_packet() {
    let mut nodes = linked();
    let before = sent(&nodes, 1, PacketCause::OneWay);
    for _ in 0..100 {
        send(&nodes, 4);
        nodes.run(ms(700));
        assert_eq!(nodes.ends[0].vat.link_stats()[0].waiting_messages, 0);
    }
    assert_eq!(sent(&nodes, 1, PacketCause::OneWay) - before, 0);
}

#[test]
fn credit_for_a_burst_does_not_wait_for_a_heartbeat() {
    let mut nodes = linked();
    send(&nodes, 200);
    let took = nodes.wait_for(nodes.call(100));
    assert!(took < ms(200), "{took:?}");
}

/// The packets of half a minute, from 5 s after so many heartbeats were lost, one every 5 s.
fn packets_after_lost_heartbeats(count: usize) -> u64 {
    let mut nodes = linked();
    // On this path the lease grows stale before a probe has repaired it.
    nodes.delay = ms(70);
    nodes.run(ms(5000));
    for _ in 0..count {
        let before = all_sent(&nodes);
        nodes.loss = 1.0;
        while all_sent(&nodes) == before {
            nodes.run(ms(1));
        }
        nodes.loss = 0.0;
        nodes.run(ms(5000));
    }
    let before = all_sent(&nodes);
    nodes.run(ms(30_000));
    all_sent(&nodes) - before
}

#[test]
fn one_lost_heartbeat_does_not_quicken_a_link_but_several_do() {
    let [usual, after_one, after_three] = [0, 1, 3].map(packets_after_lost_heartbeats);
    assert!((24..=26).contains(&usual) && after_one <= usual + 2, "{usual} and {after_one}");
    assert!(after_three > 40, "{after_three}");
}

#[test]
fn a_long_path_keeps_time_in_hand_for_repairs_from_the_start() {
    for delay in [150, 200, 300] {
        let mut nodes = Nodes::new(1 << 30);
        nodes.delay = ms(delay);
        nodes.wait_for(nodes.call(100));
        for _ in 0..1500 {
            nodes.run(ms(10));
            for end in &nodes.ends {
                let age = Config::default().lease - end.vat.link_stats()[0].lease_left;
                assert!(age < ms(2500 + 2 * delay), "{age:?} with {delay} ms each way");
            }
        }
    }
}
