//! Asking for a node that an earlier dial has found to be down.

use std::net::SocketAddr;
use std::time::Duration;

use grano_vat::{LinkStatus, PublicKey, Time};

use super::ms;
use crate::route::{Datagrams, Found, Route, Step};

const NODE: PublicKey = PublicKey([1; 32]);
const TRIP: u64 = 30;

/// Each with its time in milliseconds.
#[derive(Debug, PartialEq)]
enum Outcome {
    Reached(u64),
    GaveUp(u64),
}

/// Dials a node that refuses TCP until `up_at`, and loses every datagram. `asked` counts those who want it by then.
fn dial(up_at: u64, asked: impl Fn(u64) -> u64) -> Outcome {
    let address = SocketAddr::from(([192, 0, 2, 1], 1));
    let datagrams = Datagrams {
        proven: None,
        busy: None,
        is_relayed: false,
        is_turned_away: false,
        put_off_until: Time(0),
    };
    let (mut route, mut dialled) = (Route::new(NODE, Time(0)), None);
    for millis in 0..10_000 {
        let now = Time(0) + ms(millis);
        if let Some(at) = dialled.take_if(|at| millis == *at + 2 * TRIP) {
            if at + TRIP >= up_at {
                return Outcome::Reached(millis);
            }
            route.detach((), false, now);
            route.failed(address, "refused".into(), false);
        }
        let status = LinkStatus {
            remote: NODE,
            is_bound: false,
            is_stranger: false,
            sponsor: None,
            is_closed: false,
            is_fenced: false,
            urgency: None,
            silence: ms(millis),
            until_overdue: Duration::ZERO,
            heartbeat: ms(1000),
            is_patient: false,
            asked: asked(millis),
        };
        loop {
            match route.next_step(&status, now, datagrams, (0, 8)) {
                Step::Wait(_) => break,
                Step::Resolve => {
                    route.resolved(Found { addresses: Ok(vec![address.into()]), is_partial: false }, now)
                }
                Step::FallBack(..) => {
                    route.dialled((), address, now);
                    dialled = Some(millis);
                }
                Step::Dial(_) | Step::Close(_) => {}
                Step::GiveUp(_) => return Outcome::GaveUp(millis),
            }
        }
    }
    panic!("it has lasted a lease");
}

#[test]
fn whoever_asks_for_a_node_that_is_back_reaches_it_though_an_earlier_dial_was_refused() {
    for up_at in (1_000..4_000).step_by(10) {
        // A dial that has ended before he asks is not his.
        if let Outcome::GaveUp(at) = dial(up_at, |now| 1 + u64::from(now >= up_at)) {
            assert!(at < up_at, "he asked at {up_at} ms, and was failed at {at}");
        }
    }
}

#[test]
fn a_stream_of_askers_is_failed_only_by_a_refusal_that_has_just_come() {
    for up_at in (1_000..6_000).step_by(10) {
        if let Outcome::GaveUp(at) = dial(up_at, |now| now) {
            assert!(at < up_at + TRIP, "the node was back at {up_at} ms, and they were failed at {at}");
        }
    }
}

#[test]
fn a_node_that_stays_down_is_given_up_within_seconds_however_many_ask() {
    for _ in 0..100 {
        assert!(matches!(dial(u64::MAX, |_| 1), Outcome::GaveUp(2_000..4_000)));
        assert!(matches!(dial(u64::MAX, |now| now), Outcome::GaveUp(2_000..5_500)));
    }
}
