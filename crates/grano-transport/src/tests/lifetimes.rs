//! How long links and their keys last.

use std::time::Duration;

use super::ms;
use super::nodes::Nodes;

#[test]
fn a_quiet_link_changes_its_keys_every_few_minutes() {
    let mut nodes = Nodes::new(1_000_000);
    nodes.run(Duration::from_secs(600));
    assert!(nodes.wait_for(nodes.call(100)) < ms(50));
    let totals = nodes.ends.each_ref().map(|end| end.transport.totals());
    assert_eq!(totals.map(|it| (it.handshakes, it.connections)), [(4, 1); 2]);
    assert!(!nodes.links_broken());
}

#[test]
fn new_keys_do_not_shrink_the_window() {
    let mut nodes = Nodes::new(100_000_000);
    let mut warm = Duration::MAX;
    for _ in 0..10 {
        warm = nodes.wait_for(nodes.call(1 << 20));
    }
    nodes.run(Duration::from_secs(200));
    assert_eq!(nodes.ends[0].transport.totals().handshakes, 2);
    assert!(nodes.wait_for(nodes.call(1 << 20)) < warm + ms(20));
}

#[test]
fn a_link_outlives_a_path_that_slows_to_a_crawl() {
    let mut nodes = Nodes::new(100_000_000);
    nodes.wait_for(nodes.call(8 << 20));
    let upload = nodes.call(4 << 20);
    nodes.run(ms(2));
    nodes.rate = 20_000;
    let took = nodes.wait_for(upload);
    assert!(!nodes.links_broken());
    assert!(took > Duration::from_secs(20), "it was through after {took:?}");
}

#[test]
fn an_upload_does_not_fill_a_deep_queue_until_its_own_lease_lapses() {
    for queue in [4, 8, 30] {
        let mut nodes = Nodes::new(16_000);
        nodes.queue = Duration::from_secs(queue);
        nodes.wait_for(nodes.call(100));
        let took = nodes.wait_for(nodes.call(4_000_000));
        assert!(!nodes.links_broken(), "with a queue of {queue} s");
        assert!(took < Duration::from_secs(320), "it took {took:?}");
    }
}

#[test]
fn an_upload_outlives_a_policer_on_a_short_path() {
    for rate in [4_000, 8_000, 16_000, 50_000, 200_000] {
        let mut nodes = Nodes::new(rate);
        (nodes.queue, nodes.is_policed) = (ms(1000), true);
        nodes.wait_for(nodes.call(100));
        let took = nodes.wait_for(nodes.call(1_000_000));
        assert!(!nodes.links_broken(), "at {rate} bytes a second");
        assert!(took < Duration::from_secs(3_000_000 / rate), "it took {took:?} at {rate} bytes a second");
    }
}

/// Only the first datagram after each acknowledgement passes, and a probe's copy must not be that one.
#[test]
fn an_upload_outlives_a_slow_path_with_hardly_a_queue() {
    for (rate, queue) in [(3500, 300), (4000, 300), (5000, 100), (8000, 100)] {
        let mut nodes = Nodes::new(rate);
        nodes.queue = ms(queue);
        let calls: Vec<_> = (0..6).map(|_| nodes.call(30_000)).collect();
        calls.into_iter().for_each(|call| _ = nodes.wait_for(call));
        assert!(!nodes.links_broken(), "at {rate} bytes a second");
    }
}

#[test]
fn datagrams_do_not_repeat_what_tcp_carried_past_a_firewall() {
    let mut nodes = Nodes::new(100_000_000);
    nodes.wait_for(nodes.call(8 << 20));
    // A whole window goes into the firewall before TCP takes over.
    nodes.mtu = 0;
    let upload = nodes.call(4 << 20);
    nodes.run(ms(600));
    nodes.stream = Some(Default::default());
    nodes.wait_for(upload);
    nodes.run(ms(2000));
    (nodes.stream, nodes.mtu, nodes.rate) = (None, 1252, 100_000);
    nodes.run(ms(1000));
    let took = nodes.wait_for(nodes.call(100));
    assert!(!nodes.links_broken());
    assert!(took < ms(1000), "the next call took {took:?}");
}

#[test]
fn a_link_outlives_batches_that_each_take_longer_than_a_lease() {
    let mut nodes = Nodes::new(4000);
    let calls: Vec<_> = (0..6).map(|_| nodes.call(30_000)).collect();
    calls.into_iter().for_each(|call| _ = nodes.wait_for(call));
    assert!(!nodes.links_broken());
}

#[test]
fn pulses_keep_no_link_alive_while_its_next_batch_stands_still() {
    let mut nodes = Nodes::new(1_000_000);
    nodes.wait_for(nodes.call(100));
    let link = nodes.ends[0].vat.links().link_ids()[0];
    let far = nodes.ends[1].vat.links().link_ids()[0];
    let _call = nodes.call(30_000);
    // From now on only pulses pass.
    nodes.rate = 1;
    for step in 0..200 {
        for (from, to) in [((0, link), (1, far)), ((1, far), (0, link))] {
            let pulse = nodes.ends[from.0].vat.links().pulse(from.1);
            // The batch starts afresh again and again, and never gets further.
            let parts = (0..10).map(|batch| (batch, step % 5 * 1000));
            for (pulse, part) in parts.filter_map(|part| Some((pulse?, part))) {
                nodes.ends[to.0].vat.links().take_pulse(to.1, pulse, part);
            }
        }
        nodes.run(ms(100));
    }
    assert!(nodes.links_broken());
}
