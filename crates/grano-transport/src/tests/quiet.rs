//! What a quiet link sends besides its messages, and what a node that is behind is spared.

use std::time::Duration;

use grano_vat::Purpose;

use super::path::Pair;
use super::{CLEAN, ms};
use crate::PacketCause;

/// A pair whose path has lost a datagram lately, and whose round trip is well known.
fn acquainted() -> Pair {
    let mut pair = Pair::new(1, CLEAN);
    for loss in [1.0].into_iter().chain([0.0; 30]) {
        pair.conditions.loss = loss;
        (0..2).for_each(|end| pair.offer(end, 100, false));
        pair.conditions.loss = 0.0;
        pair.run(ms(300));
    }
    pair
}

/// Makes a call whose reply has `length` bytes, and loses the reply's datagram `lost`. Returns how long it took.
fn call(pair: &mut Pair, length: usize, lost: Option<usize>) -> Duration {
    pair.offer_for(0, 100, Purpose::Call);
    pair.run(CLEAN.rtt / 2);
    let reply = pair.offer_for(1, length, Purpose::Reply);
    lost.into_iter().for_each(|nth| pair.lose(nth));
    pair.run(ms(500));
    CLEAN.rtt / 2 + pair.delay(1, reply)
}

#[test]
fn a_call_and_its_reply_are_two_packets() {
    let mut pair = acquainted();
    let before = pair.sent;
    (0..100).for_each(|_| assert_eq!(call(&mut pair, 100, None), CLEAN.rtt));
    assert_eq!(pair.sent - before, 200);
}

#[test]
fn any_lost_part_of_a_reply_costs_about_one_round_trip() {
    for (length, lost) in [(100, 0), (2000, 0), (2000, 1), (3000, 1), (3000, 2)] {
        let took = call(&mut acquainted(), length, Some(lost));
        assert!(
            took > CLEAN.rtt && took < 2 * CLEAN.rtt + ms(15),
            "{took:?} without part {lost} of {length}"
        );
    }
}

#[test]
fn a_long_reply_has_parity_even_on_a_quiet_link() {
    for lost in 0..6 {
        assert_eq!(call(&mut acquainted(), 6000, Some(lost)), CLEAN.rtt, "without part {lost}");
    }
}

#[test]
fn a_lost_reply_is_missed_even_if_a_later_datagram_acknowledges_its_call() {
    let mut pair = acquainted();
    pair.offer_for(0, 100, Purpose::Call);
    pair.run(CLEAN.rtt / 2);
    let reply = pair.offer_for(1, 100, Purpose::Reply);
    pair.lose(0);
    pair.offer_for(1, 50, Purpose::Upkeep);
    pair.run(ms(500));
    assert!(pair.delay(1, reply) < 2 * CLEAN.rtt);
}

#[test]
fn heartbeats_acknowledge_each_other_and_a_lost_one_is_repeated() {
    let mut pair = acquainted();
    let before = pair.sent;
    for beat in 0..20 {
        pair.offer_for(beat % 2, 50, Purpose::Upkeep);
        pair.run(ms(1300));
    }
    assert_eq!(pair.sent - before, 20);
    let beat = pair.offer_for(0, 50, Purpose::Upkeep);
    pair.lose(0);
    pair.run(ms(2000));
    assert!(pair.delay(0, beat) < ms(1600));
}

#[test]
fn a_hand_off_takes_along_a_copy_of_the_message_before_it() {
    let mut pair = acquainted();
    let write = pair.offer_for(0, 200, Purpose::OneWay);
    pair.lose(0);
    pair.run(ms(5));
    pair.offer_for(0, 400, Purpose::HandOff);
    pair.run(ms(100));
    assert_eq!(pair.delay(0, write), CLEAN.rtt / 2 + ms(5));
}

/// Gives twenty hand-offs, far apart, and returns the acknowledgements that left alone. The other end has heartbeats.
fn acknowledgements_of_gifts(pair: &mut Pair) -> u64 {
    let count = |pair: &Pair| pair.ends[1].shared.sent[PacketCause::Acknowledgement as usize];
    let before = count(pair);
    for _ in 0..20 {
        pair.give(0, 400);
        pair.run(ms(600));
        pair.offer_for(1, 50, Purpose::Upkeep);
        pair.run(ms(100));
    }
    count(pair) - before
}

/// A pair on a lossy path, where parity has not failed for long.
fn trusting_parity() -> Pair {
    let mut pair = acquainted();
    assert_eq!(acknowledgements_of_gifts(&mut pair), 20, "it must first be seen to work");
    for _ in 0..300 {
        pair.give(0, 400);
        pair.run(ms(50));
    }
    pair.offer_for(1, 50, Purpose::Upkeep);
    pair.run(ms(100));
    pair
}

#[test]
fn a_gift_with_a_copy_needs_no_acknowledgement_until_both_are_lost() {
    let mut pair = trusting_parity();
    assert_eq!(acknowledgements_of_gifts(&mut pair), 0);
    let gift = pair.give(0, 400);
    assert_eq!(pair.intercept().len(), 2);
    pair.run(ms(2000));
    assert!(pair.delay(0, gift) < ms(1600));
    assert_eq!(acknowledgements_of_gifts(&mut pair), 20);
}

#[test]
fn a_hand_off_with_a_call_is_repaired_promptly_however_well_parity_has_worked() {
    let mut pair = trusting_parity();
    let call = pair.offer_for(0, 400, Purpose::HandOff);
    pair.intercept();
    pair.run(ms(2000));
    assert!(pair.delay(0, call) < 3 * CLEAN.rtt);
}

#[test]
fn one_way_messages_need_no_acknowledgement_on_a_path_that_has_proved_clean() {
    let mut pair = Pair::new(1, CLEAN);
    let mut packets = |count| {
        let before = pair.sent;
        for _ in 0..count {
            pair.offer_for(0, 200, Purpose::OneWay);
            pair.run(ms(600));
            pair.offer_for(1, 50, Purpose::Upkeep);
            pair.run(ms(100));
        }
        pair.sent - before
    };
    packets(10);
    assert_eq!(packets(100), 300);
    packets(2000);
    assert_eq!(packets(100), 200);
}

#[test]
fn a_few_long_replies_draw_no_probes_for_the_datagram_size() {
    let mut pair = acquainted();
    let before = pair.sent;
    (0..15).for_each(|_| assert_eq!(call(&mut pair, 2000, None), CLEAN.rtt));
    assert_eq!(pair.sent - before, 15 * 3);
}

#[test]
fn silence_from_a_node_that_said_it_was_behind_draws_few_probes_and_no_stall() {
    let [(usual, has_stalled), (patient, has_stalled_anyway)] = [0, 60_000].map(|lag| {
        let mut pair = acquainted();
        pair.ends[1].shared.lag = ms(lag);
        call(&mut pair, 100, None);
        let before = pair.ends[0].shared.sent[PacketCause::Repair as usize];
        pair.conditions.loss = 1.0;
        pair.offer_for(0, 100, Purpose::Call);
        pair.run(ms(2000));
        let seen = (pair.ends[0].shared.sent[PacketCause::Repair as usize] - before, pair.is_stalled(0));
        pair.run(ms(2000));
        assert!(pair.is_stalled(0), "no lag explains any silence");
        assert!(pair.ends[0].shared.lag.is_zero(), "it slows only its own link");
        seen
    });
    assert!(usual >= 8 && has_stalled, "{usual}");
    assert!((1..=2).contains(&patient) && !has_stalled_anyway, "{patient}");
}

/// How long a host that is behind keeps its reply, if nothing but the call's acknowledgement takes it along.
fn reply_is_held(pair: &mut Pair, then_rest: Duration) -> Duration {
    pair.offer_for(0, 100, Purpose::Call);
    pair.run(CLEAN.rtt / 2);
    let reply = pair.hold(1, 100, Purpose::Reply);
    while !pair.ends[0].link.arrived.contains_key(&reply) {
        pair.run(ms(1));
    }
    pair.run(then_rest);
    pair.delay(1, reply) - CLEAN.rtt / 2
}

#[test]
fn a_node_that_is_behind_answers_at_once_but_only_once_in_a_hold_and_not_at_the_limit() {
    for (lag, expected) in [(150, [8, 110, 8]), (256, [264, 264, 264])] {
        let mut pair = acquainted();
        pair.ends[1].shared.lag = ms(lag);
        call(&mut pair, 100, None);
        let before = pair.sent;
        assert_eq!([0, 200, 200].map(|rest| reply_is_held(&mut pair, ms(rest))), expected.map(ms));
        assert_eq!(pair.sent - before, 6);
    }
}

#[test]
fn a_patient_link_sends_little_into_silence() {
    let probes = |is_patient: bool, purpose| {
        let mut pair = acquainted();
        if is_patient {
            pair.ends[0].connection.sender.be_patient();
        }
        let before = pair.ends[0].shared.sent[PacketCause::Repair as usize];
        pair.conditions.loss = 1.0;
        pair.offer_for(0, 50, purpose);
        pair.run(ms(5000));
        pair.ends[0].shared.sent[PacketCause::Repair as usize] - before
    };
    assert!(probes(false, Purpose::Upkeep) > 12 && probes(false, Purpose::Call) > 16);
    assert_eq!((probes(true, Purpose::Upkeep), probes(true, Purpose::Call)), (3, 7));
}
