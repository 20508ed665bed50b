//! Bob's node meets Carol's, and its first packets carry his redemption and his calls.

use grano_sim::{Carrier, Climate};
use grano_vat::Config;

use crate::*;

/// The one-way delay between Bob and Carol.
const FAR: f64 = 0.05;

fn strangers_in(setup: Setup, script: impl FnOnce(&mut Stage)) {
    stage_in(Setup { carrier: Carrier::Datagrams(Climate::default()), ..setup }, |s, _| {
        [(BOB, CAROL), (CAROL, BOB)].into_iter().for_each(|(from, to)| s.set_delay(from.0, to.0, secs(FAR)));
        script(s);
    });
}

fn strangers_with(configs: Vec<Config>, script: impl FnOnce(&mut Stage)) {
    strangers_in(Setup { configs, ..Setup::default() }, script);
}

fn strangers(script: impl FnOnce(&mut Stage)) {
    strangers_in(Setup::default(), script);
}

impl Stage {
    /// Alice shares the object, and Bob calls it.
    fn share_and_call(&mut self, manner: Manner) -> MessageId {
        let copy = self.share();
        let (call, _) = self.post(copy, Op::Echo, &[], manner);
        self.wait(0.001);
        call
    }

    /// The same, but his first flight takes `seconds`.
    fn fly_slowly(&mut self, seconds: f64, manner: Manner) -> MessageId {
        self.set_delay(BOB.0, CAROL.0, secs(seconds));
        let call = self.share_and_call(manner);
        self.set_delay(BOB.0, CAROL.0, secs(FAR));
        call
    }

    fn assert_answered(&mut self, call: MessageId, round_trips: f64) {
        self.wait(round_trips * 2.0 * FAR + 0.005);
        assert_eq!(self.outcome(call), Some(Ok(())));
    }

    /// Bob's fast and slow meetings.
    fn meetings(&self) -> (usize, usize) {
        (self.stats(BOB.0).meetings_fast, self.stats(BOB.0).meetings_slow)
    }
}

#[test]
fn a_stranger_answers_in_one_round_trip_however_long_the_giver_has_been_quiet() {
    for quiet in 0..40 {
        strangers(|s| {
            s.wait(f64::from(quiet) * 0.23);
            let call = s.share_and_call(Manner::default());
            s.assert_answered(call, 1.0);
            assert_eq!(s.meetings(), (1, 0));
        });
    }
}

#[test]
fn a_first_meeting_loses_no_time_to_one_lost_datagram() {
    for (from, to) in [(BOB, CAROL), (CAROL, BOB)] {
        for count in 0..10 {
            strangers(|s| {
                s.lose_datagram(from.0, to.0, count);
                let call = s.share_and_call(Manner::default());
                s.assert_answered(call, 1.0);
            });
        }
    }
}

#[test]
fn a_reference_that_has_just_come_by_a_first_flight_is_passed_on_by_another() {
    strangers(|s| {
        let (dave, copy) = (s.open(BOB, DAVE), s.share());
        s.wait(2.0 * FAR + 0.005);
        s.send(dave, Op::Echo, &[copy], 0);
        s.wait(0.03);
        assert_eq!(s.stats(DAVE.0).meetings_fast, 1);
    });
}

#[test]
fn nodes_that_have_just_parted_meet_again_in_one_round_trip() {
    let config = Config { idle_link: secs(0.2), ..Config::default() };
    strangers_with(vec![config; 4], |s| {
        for meetings in 1..4 {
            let call = s.share_and_call(Manner::default());
            s.assert_answered(call, 1.0);
            let copy = s.copy_of(s.object).unwrap();
            s.release(copy);
            while s.stats(BOB.0).links_broken < meetings || s.stats(CAROL.0).links_broken < meetings {
                s.wait(0.01);
            }
        }
    });
}

#[test]
fn a_call_of_any_size_goes_with_the_flight_or_after_the_response() {
    for padding in (0..3500).step_by(11) {
        strangers(|s| {
            let call = s.share_and_call(Manner { padding, ..Manner::default() });
            s.assert_answered(call, if padding < 2300 { 1.0 } else { 2.0 });
        });
    }
}

#[test]
fn eight_references_in_one_message_go_in_one_flight_even_if_a_datagram_is_lost() {
    for count in 0..8 {
        strangers(|s| {
            let (objects, bob) = ([(); 8].map(|()| s.another()), s.bob);
            s.lose_datagram(BOB.0, CAROL.0, count);
            s.send(bob, Op::Echo, &objects, 0);
            s.wait(2.0 * FAR + 0.01);
            assert!(objects.iter().all(|it| s.cap(s.copy_of(*it).unwrap()).identity().is_some()));
        });
    }
}

#[test]
fn a_flight_that_ran_before_a_restart_is_neither_run_again_nor_called_refused() {
    strangers(|s| {
        s.cut(CAROL.0, BOB.0, secs(0.1));
        let call = s.share_and_call(Manner::default());
        let opened = s.open(BOB, CAROL);
        s.wait(0.08);
        assert_eq!(
            s.peer(CAROL).unwrap().stats().delivered,
            2,
            "Alice's open and Bob's call, but not his open"
        );
        s.restart(CAROL.0);
        s.wait(1.0);
        assert_eq!((s.try_out(opened), s.outcome(call)), (Ok(()), None));
        s.wait(9.5);
        assert_eq!(s.outcome(call), Some(Err(OutcomeUnknown)));
    });
}

#[test]
fn a_flight_that_is_held_up_carries_no_call_past_its_deadline() {
    strangers(|s| {
        let call = s.fly_slowly(3.0, Manner { within: Some(secs(1.0)), ..Manner::default() });
        s.harmless_outage(BOB.0, CAROL.0, secs(3.1));
        s.wait(5.0);
        assert_eq!((s.outcome(call), s.delivered(call)), (Some(Err(Cancelled)), false));
    });
}

#[test]
fn a_late_flight_is_delivered_only_until_its_beacon_is_a_lease_old() {
    strangers(|s| {
        s.throttle(CAROL, Some(0.0));
        let call = s.fly_slowly(4.0, Manner::default());
        [(BOB, CAROL), (CAROL, BOB)].into_iter().for_each(|(from, to)| s.cut(from.0, to.0, secs(20.0)));
        s.wait(4.1);
        assert_eq!(s.stats(CAROL.0).certificates_redeemed, 1);
        s.wait(6.3);
        assert_eq!((s.outcome(call), s.stats(CAROL.0).links), (Some(Err(OutcomeUnknown)), 1));
        s.throttle(CAROL, None);
        s.wait(1.0);
        assert!(!s.delivered(call));
    });
}

#[test]
fn a_dead_recipient_with_a_long_lease_keeps_nothing_longer_than_the_hosts_own() {
    let mut configs = vec![Config::default(); 4];
    (configs[BOB.0].lease, configs[BOB.0].cert_ttl) = (secs(40.0), secs(1.0));
    strangers_with(configs, |s| {
        s.share();
        s.kill(BOB.0);
        s.wait(10.2);
        assert_eq!((s.stats(CAROL.0).certificates_redeemed, s.stats(CAROL.0).links), (1, 1));
    });
}

#[test]
fn a_beacon_that_is_too_old_costs_a_round_trip_and_no_more() {
    let mut configs = vec![Config::default(); 4];
    configs[BOB.0].lease = secs(1.0);
    strangers_with(configs, |s| {
        s.wait(0.8);
        let call = s.share_and_call(Manner::default());
        s.assert_answered(call, 2.0);
        assert_eq!(s.meetings(), (0, 1));
    });
}

#[test]
fn an_outage_of_four_seconds_just_after_a_flight_breaks_nothing() {
    for quiet in 0..20 {
        strangers(|s| {
            s.wait(f64::from(quiet) * 0.3);
            let call = s.share_and_call(Manner::default());
            s.harmless_outage(BOB.0, CAROL.0, secs(4.0));
            s.wait(4.5);
            s.assert_answered(call, 2.0);
            s.wait(10.0);
            assert_eq!(s.stats(CAROL.0).links_broken, 0);
        });
    }
}

#[test]
fn a_flight_that_crosses_its_hosts_dial_makes_one_link() {
    for step in 0..15 {
        strangers(|s| {
            let dial = |s: &mut Stage| s.open(CAROL, BOB);
            let opened = (step < 7).then(|| dial(s));
            s.wait(f64::from(step % 7) * 0.01);
            let call = s.share_and_call(Manner::default());
            s.wait(f64::from(step % 7) * 0.01);
            let opened = opened.unwrap_or_else(|| dial(s));
            s.assert_answered(call, 2.0);
            assert_eq!((s.try_out(opened), s.stats(CAROL.0).links_broken), (Ok(()), 0));
        });
    }
}

#[test]
fn a_dead_nodes_flight_takes_no_link_from_its_successor() {
    strangers(|s| {
        let call = s.fly_slowly(1.0, Manner::default());
        s.restart(BOB.0);
        let opened = s.open(CAROL, BOB);
        s.wait(2.0);
        assert_eq!((s.try_out(opened), s.delivered(call)), (Ok(()), false));
    });
}

#[test]
fn a_flight_that_comes_after_its_link_has_ended_makes_no_other() {
    strangers(|s| {
        let call = s.fly_slowly(2.0, Manner::default());
        // The dial that gets through is then a new one.
        s.harmless_outage(BOB.0, CAROL.0, secs(0.7));
        s.wait(1.0);
        s.assert_answered(call, 1.0);
        s.abandon_link(BOB.0, CAROL.0);
        s.wait(1.5);
        assert_eq!((s.stats(CAROL.0).links, s.stats(CAROL.0).links_broken), (1, 1));
    });
}

#[test]
fn a_link_that_is_given_up_reports_nothing_while_its_flight_may_arrive() {
    strangers(|s| {
        let call = s.fly_slowly(3.0, Manner::default());
        s.abandon_link(BOB.0, CAROL.0);
        s.wait(9.9);
        assert_eq!((s.delivered(call), s.outcome(call)), (true, None));
        s.wait(0.5);
        assert_eq!(s.outcome(call), Some(Err(OutcomeUnknown)));
    });
}

#[test]
fn a_flight_from_a_forged_address_draws_little_to_it() {
    // Mallory draws an address for each copy, and the call runs early only if it has the redemption's.
    let mut ran_early = 0;
    for seed in 0..40 {
        strangers_in(Setup { seed, ..Setup::default() }, |s| {
            s.race_datagrams(CAROL.0, 8);
            let copy = s.share();
            let call = s.call(copy, Op::Fetch, &[]);
            s.wait(FAR + 0.005);
            ran_early += usize::from(s.delivered(call));
            s.wait(2.0);
            assert_eq!(s.outcome(call), Some(Ok(())));
        });
    }
    assert!(ran_early > 0);
}

#[test]
fn a_long_deadline_goes_with_the_flight() {
    strangers(|s| {
        s.wait(2.0);
        let call = s.share_and_call(Manner { within: Some(secs(30.0)), ..Manner::default() });
        s.assert_answered(call, 1.0);
    });
}

#[test]
fn a_flight_that_is_sent_again_keeps_its_deadline() {
    strangers(|s| {
        s.throttle(CAROL, Some(0.0));
        s.harmless_outage(BOB.0, CAROL.0, secs(6.0));
        let call = s.share_and_call(Manner { within: Some(secs(11.0)), ..Manner::default() });
        s.wait(12.0);
        s.throttle(CAROL, None);
        s.wait(1.0);
        assert_eq!((s.meetings(), s.outcome(call)), ((0, 1), Some(Err(Cancelled))));
    });
}

/// A break would then hide the gap.
#[test]
fn a_refusal_that_is_in_doubt_is_not_acknowledged_as_heard() {
    let mut configs = vec![Config::default(); 4];
    configs[CAROL.0].quotas.inbox_bytes = 100;
    strangers_with(configs, |s| {
        // Her own dial makes Carol turn the flight down, and Alice's lost call keeps the redemption waiting.
        s.open(CAROL, BOB);
        s.cut(ALICE.0, CAROL.0, secs(1.0));
        let object = s.object;
        s.echo(object);
        let copy = s.share();
        let [first, refused] = [(); 2].map(|()| s.echo(copy));
        s.wait(0.5);
        assert_eq!((s.outcome(refused), s.stats(CAROL.0).sessions_broken), (None, 1));
        s.wait(10.0);
        assert_eq!([first, refused].map(|call| s.outcome(call)), [Some(Err(OutcomeUnknown)); 2]);
    });
}

#[test]
fn a_short_deadline_is_not_counted_from_an_old_beacon() {
    strangers(|s| {
        s.wait(1.0);
        let call = s.share_and_call(Manner { within: Some(secs(0.5)), ..Manner::default() });
        s.assert_answered(call, 2.0);
    });
}
