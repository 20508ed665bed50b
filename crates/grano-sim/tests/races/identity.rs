//! Identities, and references that have yet to settle.

use crate::*;

#[test]
fn c52_a_gift_has_an_identity_only_once_its_host_has_answered() {
    stage(|s, object| {
        let (first, second) = (s.share(), s.share());
        assert!(s.cap(second).is_pending() && s.cap(second).identity().is_none());
        s.wait(0.1);
        let identity = s.cap(object).identity().unwrap();
        assert_eq!([first, second].map(|gift| s.cap(gift).identity()), [Some(identity); 2]);
    });
}

#[test]
fn c77_no_message_waits_for_a_gift_or_a_promise_among_its_arguments() {
    for receiver in [BOB, Tenant(0, 1)] {
        stage(|s, object| {
            s.bob = s.open(ALICE, receiver);
            s.wait(0.1);
            let (_held, target) = (s.share(), s.bob);
            s.set_delay(receiver.0, 2, secs(1.0));
            let promise = s.promise(object);
            let calls = [object, promise].map(|argument| s.call(target, Op::Echo, &[argument]));
            s.wait(0.02);
            assert_eq!(calls.map(|call| s.outcome(call)), [Some(Ok(())); 2]);
            assert_eq!(s.cap(s.copy_of(promise).unwrap()).identity(), None);
        });
    }
}

/// Alice's promise for Carol's object comes back to her by way of `others`, and she sends that copy to the
/// object itself. The first promise resolves at a barrier behind that message.
fn send_a_promise_that_has_been_round(others: &[Tenant]) {
    stage(|s, object| {
        let stops = [&[ALICE], others, &[ALICE]].concat();
        let ways: Vec<_> = stops.windows(2).map(|pair| s.open(pair[0], pair[1])).collect();
        s.wait(0.1);
        let first = s.promise(object);
        let last = ways.into_iter().fold(first, |copy, way| {
            s.send(way, Op::Echo, &[copy], 0);
            s.wait(0.05);
            s.copy_of(copy).unwrap()
        });
        let call = s.call(object, Op::Echo, &[last]);
        s.wait(0.1);
        assert_eq!(s.outcome(call), Some(Ok(())), "by way of {others:?}");
        s.keep_word(first);
        s.wait(0.3);
        assert_eq!(s.try_out(s.copy_of(last).unwrap()), Ok(()));
    });
}

#[test]
fn a_message_does_not_wait_for_a_promise_that_waits_at_a_barrier_behind_it() {
    let (beside_bob, beside_carol) = (Tenant(1, 1), Tenant(2, 1));
    for others in [&[CAROL][..], &[BOB], &[BOB, DAVE], &[BOB, beside_bob], &[beside_carol, CAROL, DAVE]] {
        send_a_promise_that_has_been_round(others);
    }
}

#[test]
fn a_gift_with_a_write_on_it_outlasts_an_outage_of_its_giver_s_link_and_holds_up_no_other_share() {
    stage(|s, object| {
        let (held, dave) = (s.share(), s.open(BOB, DAVE));
        s.wait(0.1);
        s.lose(6.0, |s| s.echo(object));
        let gift = s.share();
        let write = s.echo(gift);
        s.wait(0.1);
        s.send(dave, Op::Echo, &[held], 0);
        s.wait(0.1);
        let daves = s.copy_of(held).unwrap();
        assert_eq!(s.try_out(daves), Ok(()));
        s.wait(5.1);
        assert_eq!(s.outcome(write), None);
        s.wait(1.0);
        assert_eq!(s.outcome(write), Some(Ok(())));
    });
}

#[test]
fn a_share_outlasts_its_giver_s_wait_for_credit() {
    for giver in [ALICE, Tenant(0, 1)] {
        stage(|s, object| {
            let (next_door, bob) = (s.open(ALICE, giver), s.open(giver, BOB));
            let _held = s.share();
            s.call(object, Op::Write, &[]);
            (0..40).for_each(|_| _ = s.send(object, Op::Echo, &[], WINDOW));
            s.send(next_door, Op::Echo, &[object], 0);
            s.wait(0.1);
            let given = s.copy_of(object).unwrap();
            s.call(bob, Op::Echo, &[given]);
            s.wait(45.0);
            let bobs = s.copy_of(given).unwrap();
            assert!(s.cap(bobs).is_pending(), "from {giver:?}");
            s.wake_methods();
            s.wait(1.0);
            assert_eq!(s.try_out(bobs), Ok(()));
        });
    }
}

#[test]
fn a_gift_that_is_itself_passed_on_outlasts_an_outage() {
    stage(|s, object| {
        let dave = s.open(BOB, DAVE);
        s.lose(5.0, |s| s.echo(object));
        let gift = s.share();
        let write = s.echo(gift);
        s.wait(0.1);
        s.send(dave, Op::Echo, &[gift], 0);
        s.wait(6.0);
        let daves = s.copy_of(gift).unwrap();
        assert_eq!((s.outcome(write), s.try_out(daves)), (Some(Ok(())), Ok(())));
    });
}
