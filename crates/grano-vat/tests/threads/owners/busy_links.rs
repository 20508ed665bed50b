//! The northern worker has messages from the southern link, whose owner is in the middle of a batch.

use grano_vat::probe::misplaced_steps;

use super::clearance::{claimed, run_north};
use super::*;

const BURST: u64 = 40;

#[test]
fn messages_that_wait_for_a_busy_link_leave_it_no_step_twice() {
    let star = Star::new();
    let (south, log) = claimed(&star);
    (1..BURST).for_each(|number| south.send(note(number, &[])).unwrap());
    let (_cancelled, calls) = turn::with_options(Default::default(), || south.call(note(0, &[])));
    star.read(SOUTH);
    // This withdraws the clearance, so each message must ask the link.
    calls[0].cancel();
    star.read(SOUTH);
    south.send(note(BURST, &[])).unwrap();
    star.while_frozen(SOUTH, run_north_and_check);
    star.settle(&[NORTH, SOUTH]);
    assert_eq!(log.read(), Vec::from_iter(0..=BURST));
}

fn run_north_and_check(star: &Star) {
    run_north(star);
    assert_eq!(misplaced_steps(&star.hub), None);
}

/// Each burst takes a good part of the session's window.
#[test]
fn bursts_at_busy_objects_give_their_credit_back_though_their_link_is_busy() {
    let star = Star::new();
    let (_, [_, idle], idle_log) = star.hub_log();
    let mut long = Payload::call(&"x".repeat(8000));
    long.bytes.extend([0; 8]);
    let mut pauses = Vec::new();
    for round in 0..8 {
        let (object, [_, south], _) = star.hub_log();
        pauses.push(star.as_owner(NORTH, || object.pause()));
        (0..BURST).for_each(|_| south.send(long.clone()).unwrap());
        star.read(SOUTH);
        idle.send(note(round, &[])).unwrap();
        star.while_frozen(SOUTH, run_north);
        star.settle(&[SOUTH, NORTH]);
        assert_eq!(idle_log.read(), Vec::from_iter(0..=round));
    }
}
