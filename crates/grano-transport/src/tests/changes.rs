//! A busy link whose path changes.

use std::time::Duration;

use super::nodes::Nodes;
use super::path::{Conditions, Pair};
use super::{CLEAN, ms};

/// Makes calls of 5 MB a second, and returns how long one more then takes.
fn load(nodes: &mut Nodes, millis: u64) -> Duration {
    let mut calls = Vec::new();
    for _ in 0..millis / 4 {
        calls.push(nodes.call(20_000));
        nodes.run(ms(4));
    }
    nodes.wait_for(nodes.call(20_000))
}

/// Raises a firewall amid an upload, and lifts it once TCP has carried the link for `millis`.
fn past_a_firewall(delay: Duration, millis: u64) -> Nodes {
    let mut nodes = Nodes::new(1_000_000_000);
    nodes.delay = delay;
    nodes.wait_for(nodes.call(8 << 20));
    let upload = nodes.call(8 << 20);
    nodes.run(ms(10));
    nodes.mtu = 0;
    nodes.run(ms(600));
    nodes.stream = Some(Default::default());
    nodes.wait_for(upload);
    load(&mut nodes, millis);
    (nodes.stream, nodes.mtu) = (None, 1472);
    nodes
}

#[test]
fn what_went_into_a_firewall_is_not_counted_as_lost() {
    // Either end's probe may be the first to pass.
    for millis in (1000..1250).step_by(48) {
        let mut nodes = past_a_firewall(ms(4), millis);
        load(&mut nodes, 500);
        assert_eq!(nodes.ends.each_ref().map(|end| end.transport.totals().lost), [0; 2], "after {millis} ms");
    }
}

#[test]
fn a_path_that_is_longer_after_an_outage_is_not_taken_for_a_queue() {
    for millis in (1000..1250).step_by(48) {
        let mut nodes = past_a_firewall(ms(1), millis);
        (nodes.delay, nodes.loss) = (ms(8), 0.02);
        let took = load(&mut nodes, 3000);
        assert!(took < ms(100), "after {millis} ms a call took {took:?}");
        assert!(!nodes.links_broken());
    }
}

#[test]
fn a_longer_path_to_a_new_address_is_not_taken_for_a_queue() {
    let mut pair = Pair::new(1, Conditions { rtt: ms(1), ..CLEAN });
    (0..100).for_each(|_| pair.offer(0, 48_000, false));
    pair.finish();
    pair.conditions = Conditions { rtt: ms(11), jitter: ms(5), loss: 0.02, ..CLEAN };
    pair.change_address(0);
    (0..200).for_each(|_| pair.offer(0, 48_000, false));
    let slowest = pair.finish().into_iter().max().unwrap();
    assert!(slowest < ms(2000), "9.6 MB took {slowest:?}");
}
