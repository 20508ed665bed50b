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
