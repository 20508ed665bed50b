//! Equality, and waiting for a host to confirm it.

use std::collections::HashSet;

use crate::*;

#[test]
#[expect(clippy::mutable_key_type, reason = "that a reference keeps its hash is what this tests")]
fn a_gift_hashes_alike_for_life_and_is_equal_only_once_confirmed() {
    stage(|s, _| {
        let (first, second) = (s.share(), s.share());
        let set = HashSet::from([s.cap(first)]);
        assert!(s.cap(second).is_pending() && !set.contains(&s.cap(second)));
        s.wait(0.1);
        assert!(set.contains(&s.cap(second)));
    });
}

#[test]
fn only_a_compared_gift_of_something_held_waits_for_its_confirmation() {
    stage(|s, object| {
        let bob = s.bob;
        s.set_delay(1, 2, secs(0.2));
        let (first, _) = s.post(bob, Op::Echo, &[object], compared());
        s.wait(0.01);
        assert!(s.delivered(first), "Bob has nothing to compare it with");
        let held = s.copy_of(object).unwrap();
        s.wait(1.0);
        let (plain, (second, _)) =
            (s.call(bob, Op::Echo, &[object]), s.post(bob, Op::Echo, &[object], compared()));
        s.wait(0.1);
        assert!(s.delivered(plain) && !s.delivered(second));
        while !s.delivered(second) {
            s.wait(0.001);
        }
        assert_eq!(s.cap(s.copy_of(object).unwrap()), s.cap(held));
    });
}

#[test]
fn a_false_claim_equals_nothing_and_holds_a_message_up_no_longer_than_a_certificate_lasts() {
    for receiver in [BOB, Tenant(0, 1)] {
        stage(|s, object| {
            s.bob = s.open(ALICE, receiver);
            s.wait(0.1);
            let (held, target) = (s.share(), s.bob);
            s.wait(0.1);
            let lie = s.claim(object, false).unwrap();
            let (call, _) = s.post(target, Op::Echo, &[lie], compared());
            s.wait(29.0);
            assert_eq!(s.outcome(call), None);
            s.wait(3.0);
            assert_eq!(s.outcome(call), Some(Ok(())));
            let copy = s.cap(s.copy_of(lie).unwrap());
            assert!(copy != s.cap(held) && copy.failure().is_some());
        });
    }
}

/// Alice's promise for Carol's object comes back to her by way of `others`, and she sends that copy to the
/// object itself. The first promise resolves at a barrier behind that message, which waits for the last.
fn send_a_promise_that_has_been_round(others: &[Tenant]) {
    stage(|s, object| {
        let stops = [&[ALICE], others, &[ALICE]].concat();
        let ways: Vec<_> = stops.windows(2).map(|pair| s.open(pair[0], pair[1])).collect();
        s.wait(0.1);
        let first = s.claim(object, true).unwrap();
        let last = ways.into_iter().fold(first, |copy, way| {
            s.send(way, Op::Echo, &[copy], 0);
            s.wait(0.05);
            s.copy_of(copy).unwrap()
        });
        let (call, _) = s.post(object, Op::Echo, &[last], compared());
        s.wait(0.1);
        assert_eq!(s.outcome(call), None);
        s.keep_word(first);
        s.wait(0.3);
        assert_eq!(s.outcome(call), Some(Ok(())), "by way of {others:?}");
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

/// Bob writes through a gift whose barrier `block` holds up, and passes an equal reference to Dave, who reads.
/// Neither call has ended after `seconds`, and a second later both have run.
fn share_behind_a_gift(block: fn(&mut Stage, HandleId), seconds: f64) {
    stage(|s, object| {
        let (held, dave) = (s.share(), s.open(BOB, DAVE));
        s.wait(0.1);
        block(s, object);
        let gift = s.share();
        let write = s.echo(gift);
        s.wait(0.1);
        s.send(dave, Op::Echo, &[held], 0);
        s.wait(0.1);
        let daves = s.copy_of(held).unwrap();
        let read = s.echo(daves);
        s.wait(seconds - 0.2);
        assert_eq!((s.outcome(write), s.outcome(read)), (None, None));
        s.wait(1.0);
        assert_eq!((s.outcome(write), s.outcome(read)), (Some(Ok(())), Some(Ok(()))));
    });
}

#[test]
fn a_gift_that_holds_up_a_share_outlasts_an_outage_of_its_giver_s_link() {
    share_behind_a_gift(|s, object| _ = s.lose(6.0, |s| s.echo(object)), 5.5);
}

#[test]
fn a_gift_outlasts_a_message_before_it_whose_argument_is_never_confirmed() {
    let stall = |s: &mut Stage, object| {
        let never_resolved = s.claim(object, false).unwrap();
        s.post(object, Op::Echo, &[never_resolved], compared());
    };
    share_behind_a_gift(stall, 29.5);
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
            let (share, _) = s.post(bob, Op::Echo, &[given], compared());
            s.wait(45.0);
            assert_eq!(s.outcome(share), None, "from {giver:?}");
            s.wake_methods();
            s.wait(1.0);
            let bobs = s.copy_of(given).unwrap();
            assert_eq!(s.try_out(bobs), Ok(()));
        });
    }
}

#[test]
fn a_share_of_a_neighbour_s_object_follows_what_was_sent_on_an_equal_promise() {
    stage(|s, object| {
        let neighbour = Tenant(2, 1);
        let (own, inbox, to_bob) =
            (s.open(CAROL, neighbour), s.open(ALICE, neighbour), s.open(neighbour, BOB));
        s.wait(0.1);
        s.send(inbox, Op::Echo, &[object], 0);
        s.wait(0.1);
        let held = s.copy_of(object).unwrap();
        // The object comes home to Carol behind a lost batch, and she passes that promise next door.
        let other = s.another();
        s.lose(0.5, |s| s.echo(object));
        s.send(other, Op::Echo, &[object], 0);
        s.wait(0.01);
        let carols = s.copy_of(object).unwrap();
        s.send(own, Op::Echo, &[carols], 0);
        s.wait(0.01);
        let twin = s.copy_of(carols).unwrap();
        let write = s.echo(twin);
        s.send(to_bob, Op::Echo, &[held], 0);
        s.wait(0.05);
        let bobs = s.copy_of(held).unwrap();
        let read = s.echo(bobs);
        s.wait(0.1);
        assert!(!s.delivered(write) && !s.delivered(read));
        s.wait(1.0);
        assert!(s.delivered(write) && s.delivered(read));
    });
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

#[test]
fn a_message_does_not_wait_for_a_claim_that_was_sent_after_it_and_came_first() {
    stage(|s, object| {
        let (other, lie) = (s.another(), s.claim(object, false).unwrap());
        let (first, _) = s.lose(0.5, |s| s.post(other, Op::Echo, &[object], compared()));
        s.call(object, Op::Echo, &[lie]);
        s.wait(1.0);
        assert_eq!(s.outcome(first), Some(Ok(())));
    });
}

#[test]
fn a_claim_that_came_first_still_waits_to_be_compared_with_what_was_sent_before_it() {
    stage(|s, object| {
        let (bob, claim) = (s.bob, s.claim(object, false).unwrap());
        let (first, _) = s.lose(0.5, |s| s.post(bob, Op::Echo, &[object], compared()));
        let (second, _) = s.post(bob, Op::Echo, &[claim], compared());
        s.wait(2.0);
        assert!(s.delivered(first) && !s.delivered(second));
    });
}
