//! The northern worker has an object, and starts what comes for it on the southern link without going there.

use super::*;

/// An object that the northern worker has claimed, with message 0 waiting. The south's reference to it, and its log.
fn claimed(star: &Star) -> (Cap, Log) {
    let (_, [north, south], log) = star.hub_log();
    north.send(note(0, &[])).unwrap();
    star.read(NORTH);
    (south, log)
}

fn run_north(star: &Star) {
    star.as_owner(NORTH, || star.hub.run(1000));
}

#[test]
fn messages_start_while_their_links_owner_is_in_the_middle_of_a_batch() {
    let star = Star::new();
    let (south, log) = claimed(&star);
    let reply = south.call(note(1, &[]));
    south.send(note(2, &[])).unwrap();
    star.read(SOUTH);
    south.send(note(3, &[])).unwrap();
    let early = log.clone();
    star.while_frozen(SOUTH, move |star| {
        run_north(star);
        assert_eq!(early.read(), [0, 1, 2]);
    });
    star.settle(&[NORTH, SOUTH]);
    now_or_never(reply).unwrap().unwrap();
    assert_eq!(log.read(), [0, 1, 2, 3]);
}

#[test]
fn a_call_is_either_cancelled_or_starts() {
    for starts_first in [false, true] {
        let star = Star::new();
        let (south, log) = claimed(&star);
        let (reply, calls) = turn::with_options(Default::default(), || south.call(note(1, &[])));
        star.read(SOUTH);
        calls[0].cancel();
        star.while_frozen(SOUTH, move |star| _ = starts_first.then(|| run_north(star)));
        run_north(&star);
        star.settle(&[NORTH, SOUTH]);
        let outcome = now_or_never(reply).unwrap().map(drop).map_err(|error| error.kind());
        let expected = if starts_first { (Ok(()), vec![0, 1]) } else { (Err(ErrorKind::Cancelled), vec![0]) };
        assert_eq!((outcome, log.read()), expected);
    }
}

#[test]
fn a_break_counts_no_message_that_started_as_lost_and_none_starts_after_it() {
    for starts_first in [false, true] {
        let star = Star::new();
        let ((south, log), Spoke { vat, peer, .. }) = (claimed(&star), &star.spokes[SOUTH]);
        south.send(note(1, &[])).unwrap();
        star.read(SOUTH);
        let mut report = pin!(south.report_break());
        vat.remove_peer(peer);
        vat.run(1000);
        star.while_frozen(SOUTH, move |star| _ = starts_first.then(|| run_north(star)));
        run_north(&star);
        star.settle(&[SOUTH, NORTH]);
        let lost = now_or_never(report.as_mut()).unwrap().lost();
        let expected = if starts_first { (0, vec![0, 1]) } else { (1, vec![0]) };
        assert_eq!((lost.not_started, log.read()), expected);
    }
}

#[test]
fn nothing_starts_behind_a_refusal_until_its_sender_has_heard_of_that() {
    let star = Star::new();
    let (south, log) = claimed(&star);
    let refused = south.call(Payload::call(UNKNOWN));
    south.send(note(1, &[])).unwrap();
    star.read(SOUTH);
    run_north(&star);
    assert_eq!(log.read(), [0]);
    star.settle(&[SOUTH, NORTH]);
    assert_eq!(now_or_never(refused).unwrap().unwrap_err().kind(), ErrorKind::Invalid);
    assert_eq!(log.read(), [0, 1]);
}

#[test]
fn nothing_starts_once_its_link_has_ended() {
    let star = Star::new();
    let (south, log) = claimed(&star);
    south.send(note(1, &[])).unwrap();
    star.read(SOUTH);
    star.as_owner(SOUTH, || star.hub.links().abandon(star.spokes[SOUTH].at_hub.0, "it is a test"));
    run_north(&star);
    assert_eq!(log.read(), [0]);
}
