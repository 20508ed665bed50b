//! Two connections on a modelled path, in virtual time. The simulator runs whole transports under real vats.

mod changes;
mod copies;
mod crowd;
mod latecomers;
mod lifetimes;
pub mod nodes;
mod path;
mod quiet;
mod upkeep;

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use grano_vat::{MAX_BATCH, Time};

use self::path::{Conditions, Pair};
use crate::PacketCause::Parity;
use crate::datagram::{BASE_SIZE, Place};
use crate::link::Link;
use crate::reassembly::{Held, Reassembly};
use crate::rtt::Rtt;

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub fn some_link() -> grano_vat::LinkId {
    nodes::Nodes::new(1).ends[0].vat.links().link_ids()[0]
}

fn at(batch: u64, offset: usize, is_last: bool) -> Place {
    Place { batch, version: 0, offset: offset as u32, is_last }
}

const CLEAN: Conditions =
    Conditions { rtt: ms(40), loss: 0.0, repeats: 0.0, jitter: ms(0), mtu: 1472, rate: None, toll: ms(0) };
const LOSSY: Conditions = Conditions { loss: 0.01, ..CLEAN };
/// 10 Mbit/s, and a queue as long as the round trip.
const NARROW: Conditions = Conditions { rate: Some((1_250_000, ms(40))), ..CLEAN };

#[test]
fn every_batch_arrives_whole_on_any_path() {
    for seed in 0..60 {
        let loss = [0.0, 0.001, 0.01, 0.03, 0.1, 0.3][seed as usize % 6];
        let (jitter, mtu) = (ms(seed % 4 * 10), [BASE_SIZE, 1472, 65_000][seed as usize / 20]);
        let mut pair = Pair::new(seed, Conditions { loss, repeats: 0.05, jitter, mtu, ..CLEAN });
        for round in 0..300 {
            pair.offer(round % 2, [1, 100, 1150, 1500, 9000, 70_000, 30][round % 7], round % 3 == 0);
            pair.run(ms(round as u64 % 5));
        }
        pair.finish();
    }
}

/// The delays of 10,000 batches beyond the path's own, sorted. The window has opened before the first.
fn excess(conditions: Conditions, lag: Duration, gap: Duration, is_hand_off: bool) -> Vec<Duration> {
    let mut pair = Pair::new(1, conditions);
    pair.ends[0].shared.lag = lag;
    for _ in 0..10_500 {
        pair.offer(0, 400, is_hand_off);
        pair.run(gap);
    }
    let mut delays: Vec<_> =
        pair.finish().into_iter().skip(500).map(|delay| delay - conditions.rtt / 2).collect();
    delays.sort();
    delays
}

#[test]
fn parity_repairs_a_loss_without_a_round_trip() {
    assert_eq!(excess(LOSSY, ms(0), ms(100), true)[9990], ms(0));
    assert!(excess(LOSSY, ms(0), ms(1) / 2, true)[9990] <= ms(1));
    assert!(excess(LOSSY, ms(0), ms(1), false)[9990] <= ms(4));
    assert_eq!(excess(LOSSY, ms(2), ms(100), true)[9990], ms(0));
    assert!(excess(LOSSY, ms(2), ms(100), false)[9990] >= ms(40));
}

#[test]
fn a_path_that_has_proved_clean_gets_no_parity_until_it_loses_again() {
    let mut pair = Pair::new(1, CLEAN);
    let mut parities = |loss| {
        let before = pair.ends[0].shared.sent[Parity as usize];
        pair.conditions.loss = loss;
        for _ in 0..3000 {
            pair.offer(0, 400, true);
            pair.run(ms(1));
        }
        pair.ends[0].shared.sent[Parity as usize] - before
    };
    assert!(parities(0.0) > 1000);
    assert_eq!(parities(0.0), 0);
    assert!(parities(0.01) > 1000);
    assert!(parities(0.01) > 1000, "losses that were rebuilt still count");
}

#[test]
fn random_loss_does_not_shrink_the_window() {
    let mut pair = Pair::new(1, LOSSY);
    (0..1000).for_each(|_| pair.offer(0, 48_000, false));
    let slowest = pair.finish().into_iter().max().unwrap();
    assert!(slowest < ms(1000), "48 MB took {slowest:?}");
}

#[test]
fn a_lossy_path_that_gets_longer_is_not_taken_for_a_queue() {
    for (seed, outage) in (0..10).flat_map(|seed| [(seed, ms(0)), (seed, ms(1000))]) {
        let mut pair = Pair::new(seed, Conditions { rtt: ms(2), loss: 0.02, ..CLEAN });
        let mut load = |rtt, loss, span: Duration| {
            (pair.conditions.rtt, pair.conditions.loss) = (rtt, loss);
            for _ in 0..span.as_millis() / 10 {
                pair.offer(0, 50_000, false);
                pair.run(ms(10));
            }
        };
        load(ms(2), 0.02, ms(1000));
        load(ms(2), 1.0, outage);
        load(ms(16), 0.02, ms(4000));
        let last = pair.finish().pop().unwrap();
        assert!(last < ms(200), "with seed {seed} and an outage of {outage:?}, the last batch took {last:?}");
    }
}

/// Its ends get busy, and so read their sockets later.
#[test]
fn a_short_lossy_path_carries_a_surge() {
    for (seed, later) in (0..3).flat_map(|seed| [(seed, ms(1)), (seed, ms(3))]) {
        let mut pair = Pair::new(seed, Conditions { rtt: ms(2), ..LOSSY });
        for step in 0..3000 {
            let is_surge = step >= 1000;
            pair.conditions.rtt = if is_surge && step % 100 < 90 { ms(2) + later } else { ms(2) };
            pair.offer(0, if is_surge { 20_000 } else { 10_000 }, false);
            pair.run(ms(1));
        }
        let slowest = pair.finish().into_iter().max().unwrap();
        assert!(slowest < ms(50), "with seed {seed} and {later:?}, a batch took {slowest:?}");
    }
}

#[test]
fn a_shallow_queue_on_a_short_path_is_not_flooded() {
    let mut pair = Pair::new(1, Conditions { rtt: ms(2), rate: Some((25_000_000, ms(2))), ..CLEAN });
    (0..1000).for_each(|_| pair.offer(0, 48_000, false));
    let slowest = pair.finish().into_iter().max().unwrap();
    assert!(slowest < ms(2400), "48 MB took {slowest:?}");
    assert!(pair.dropped * 20 < pair.sent, "{} of {} were dropped", pair.dropped, pair.sent);
}

#[test]
fn a_bottleneck_is_filled_without_parity_and_hand_offs_pass_the_backlog() {
    let mut pair = Pair::new(1, NARROW);
    (0..250).for_each(|_| pair.offer(0, 48_000, false));
    pair.run(ms(2000));
    let parities = pair.ends[0].shared.sent[Parity as usize];
    for _ in 0..50 {
        pair.offer_ahead(0, 400);
        pair.run(ms(100));
    }
    assert_eq!(pair.ends[0].shared.sent[Parity as usize], parities);
    let delays = pair.finish();
    // They wait in the path's own queue, which now and then drops one.
    assert!(delays[250..].iter().filter(|delay| **delay <= ms(62)).count() >= 47, "{:?}", &delays[250..]);
    assert!(delays[250..].iter().all(|delay| *delay < ms(200)), "one repair is enough");
    assert!(delays[249] < ms(11_000), "12 MB took {:?}", delays[249]);
    assert!(pair.dropped * 50 < pair.sent, "{} of {} were dropped", pair.dropped, pair.sent);
}

/// The toll is one link's part of a node with many. A lease lapses once batches take 5 s each way.
#[test]
fn an_end_that_is_short_of_cpu_is_sent_fewer_datagrams_and_keeps_up() {
    for is_hand_off in [false, true] {
        let mut pair = Pair::new(1, LOSSY);
        let mut load = |toll, gap, count| {
            pair.conditions.toll = toll;
            for _ in 0..count {
                (0..2).for_each(|end| pair.offer(end, 40, is_hand_off));
                pair.run(gap);
            }
        };
        load(ms(0), ms(500), 10);
        load(ms(50), ms(20), 3000);
        let slowest = pair.finish().into_iter().max().unwrap();
        assert!(slowest < ms(5000), "a batch took {slowest:?}");
    }
}

#[test]
fn a_policer_is_not_flooded() {
    let mut pair = Pair::new(1, Conditions { rate: Some((1_250_000, ms(3))), ..CLEAN });
    (0..250).for_each(|_| pair.offer(0, 48_000, false));
    let slowest = pair.finish().into_iter().max().unwrap();
    assert!(slowest < ms(14_000), "12 MB took {slowest:?}");
    assert!(pair.dropped * 4 < pair.sent, "{} of {} were dropped", pair.dropped, pair.sent);
}

#[test]
fn the_datagram_size_follows_the_path_up_and_down() {
    let mut pair = Pair::new(1, CLEAN);
    for (mtu, found) in [(1472, 1472), (1400, 1372), (1252, BASE_SIZE)] {
        pair.conditions.mtu = mtu;
        for _ in 0..300 {
            pair.offer(0, 5000, false);
            pair.run(ms(10));
        }
        pair.offer(0, 5000, false);
        assert_eq!(pair.last_sizes[0], found);
        pair.finish();
    }
}

#[test]
fn a_link_comes_back_promptly_after_an_outage() {
    let mut pair = Pair::new(1, CLEAN);
    pair.conditions.loss = 1.0;
    (0..10).for_each(|_| pair.offer(0, 400, false));
    pair.run(ms(4000));
    assert!(pair.sent < 40, "{} datagrams went into the void", pair.sent);
    pair.conditions.loss = 0.0;
    assert!(pair.finish().into_iter().all(|delay| delay < ms(4350)));
    assert_eq!(pair.ends[0].shared.lost, 0, "an outage says nothing about the path");
}

/// A slow reader's buffer takes only the first datagram after each acknowledgement.
#[test]
fn the_oldest_batch_gets_through_a_queue_that_drops_every_probe() {
    let sent_within = |pair: &mut Pair, span| -> Vec<_> {
        let step = |_| {
            pair.run(ms(1));
            pair.intercept()
        };
        (0..span).flat_map(step).collect()
    };
    for wait in [500, 750, 1000, 1250] {
        let mut pair = Pair::new(1, CLEAN);
        pair.ends[0].shared.lag = ms(2);
        (0..2).for_each(|_| pair.offer(0, 100, false));
        let second = sent_within(&mut pair, wait).swap_remove(1);
        pair.deliver(1, second);
        let acknowledgement = sent_within(&mut pair, 2).pop().unwrap();
        pair.deliver(0, acknowledgement);
        pair.offer(0, 100, false);
        let first = pair.intercept().swap_remove(0);
        pair.deliver(1, first);
        assert!(pair.ends[1].link.has(1), "after {wait} ms");
    }
}

#[test]
fn a_batch_that_the_link_had_no_room_for_comes_again() {
    let mut pair = Pair::new(1, LOSSY);
    pair.ends[1].link.is_full = true;
    [100, 5000, 100, 50_000].into_iter().for_each(|size| pair.offer(0, size, false));
    pair.run(ms(1000));
    pair.ends[1].link.is_full = false;
    assert!(pair.finish().into_iter().all(|delay| delay >= ms(1000)));
}

#[test]
fn pieces_that_never_make_a_batch_take_bounded_room() {
    let (mut reassembly, mut link) = (Reassembly::default(), path::Batches::default());
    assert!(!reassembly.add(&mut link, at(5, MAX_BATCH, true), &[0]));
    let kept = (2..)
        .take_while(|batch| reassembly.add(&mut link, at(batch * 2, 1 << 20, false), &[0; 1000]))
        .count();
    assert!((10_000..20_000).contains(&kept), "{kept}");
    // The batch that the link needs next still fits.
    assert!(
        reassembly.add(&mut link, at(1, 1, true), &[1; 7])
            && reassembly.add(&mut link, at(1, 0, false), &[1; 3])
    );
    assert!(link.has(1));
}

#[test]
fn jitter_is_not_taken_for_a_queue() {
    for loss in [0.001, 0.03] {
        let mut pair = Pair::new(1, Conditions { rtt: ms(1), jitter: ms(20), loss, ..CLEAN });
        (0..100).for_each(|_| pair.offer(0, 48_000, false));
        let slowest = pair.finish().into_iter().max().unwrap();
        assert!(slowest < ms(2000), "4.8 MB took {slowest:?} at a loss of {loss}");
    }
}

#[test]
fn a_batch_is_put_together_from_overlapping_pieces_in_any_order() {
    let (mut reassembly, mut link) = (Reassembly::default(), path::Batches::default());
    let batch: Vec<u8> = (0..8_000_000_usize).map(|index| (index % 251) as u8).collect();
    // If each piece copied all that lay after it, this would be 320 GB.
    for offset in (0..batch.len()).step_by(100).rev() {
        let end = batch.len().min(offset + if offset % 700 == 0 { 150 } else { 100 });
        assert!(reassembly.add(&mut link, at(1, offset, end == batch.len()), &batch[offset..end]));
    }
    assert!(link.arrived[&1].0 == batch);
}

#[test]
fn strangers_together_cannot_take_all_the_room_for_pieces() {
    let (held, mut link) = (Held::default(), path::Batches::default());
    let mut fill = |_| {
        let mut reassembly = Reassembly::new(held.clone());
        (2..).take_while(|batch| reassembly.add(&mut link, at(batch * 2, 1, false), &[0; 50_000])).count();
        reassembly
    };
    let strangers: Vec<_> = (0..100).map(&mut fill).collect();
    assert!(held.load(Relaxed) < 257 << 20);
    let mut honest = Reassembly::new(held.clone());
    assert!(
        honest.add(&mut link, at(1, 0, false), &[1; 50_000])
            && honest.add(&mut link, at(1, 50_000, true), &[1; 50_000])
    );
    assert!(link.has(1));
    drop(strangers);
    assert_eq!(held.load(Relaxed), 0);
}

#[test]
fn a_pause_of_the_other_end_does_not_slow_the_next_repair() {
    let mut rtt = Rtt::new(ms(4000));
    rtt.record(ms(40), Time(1));
    rtt.record(ms(4000), Time(2));
    assert!(rtt.smoothed + 4 * rtt.variation < ms(250) && rtt.latest() < ms(250));
}
