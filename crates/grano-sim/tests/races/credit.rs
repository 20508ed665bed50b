//! Credit, large messages and unsent replies.

use crate::*;

#[test]
fn two_gifters_who_wait_for_credit_do_not_deadlock() {
    stage(|s, object| {
        let (bobs, alice) = (s.open(BOB, CAROL), s.open(BOB, ALICE));
        s.wait(0.1);
        s.throttle(CAROL, Some(0.0));
        for on in [object, bobs, object, bobs] {
            s.send(on, Op::Create, &[], WINDOW);
        }
        s.send(alice, Op::Echo, &[bobs], 0);
        let copies = [s.share(), s.copy_of(bobs).unwrap()];
        let calls = copies.map(|copy| s.echo(copy));
        s.wait(1.0);
        s.throttle(CAROL, None);
        s.wait(1.0);
        assert_eq!(calls.map(|call| s.outcome(call)), [Some(Ok(())); 2]);
    });
}

#[test]
fn a_promise_passed_home_in_a_waiting_call_stays_behind_its_own_messages() {
    stage(|s, object| {
        let (_, promise) = s.pipeline(object, Op::Create, &[]);
        s.send(object, Op::Create, &[], WINDOW);
        let write = s.send(promise, Op::Create, &[], WINDOW);
        s.send(object, Op::Echo, &[promise], 0);
        while s.copy_of(promise).is_none() {
            s.wait(0.0001);
        }
        let copy = s.copy_of(promise).unwrap();
        assert_eq!(s.try_out(copy), Ok(()));
        assert!(s.delivered(write));
    });
}

#[test]
fn a_release_does_not_overtake_a_call_that_waits_for_credit() {
    stage(|s, object| {
        s.throttle(CAROL, Some(0.0));
        s.send(object, Op::Create, &[], WINDOW);
        let call = s.call(object, Op::Echo, &[object]);
        s.release(object);
        s.wait(5.0);
        s.throttle(CAROL, None);
        s.wait(1.0);
        assert_eq!(s.outcome(call), Some(Ok(())));
    });
}

#[test]
fn a_slow_tenant_stalls_only_its_own_senders() {
    stage(|s, object| {
        let neighbour = s.open(ALICE, Tenant(2, 1));
        s.throttle(CAROL, Some(0.0));
        (0..200).for_each(|_| _ = s.send(object, Op::Create, &[], SMALL));
        assert_eq!(s.try_out(neighbour), Ok(()));
        assert!(s.peer(CAROL).unwrap().stats().inbox_bytes < 2 * WINDOW);
    });
}

#[test]
fn messages_parked_on_a_promise_leave_credit_for_the_call_that_resolves_it() {
    stage(|s, object| {
        let (_, promise) = s.pipeline(object, Op::Later, &[]);
        (0..100).for_each(|_| _ = s.send(promise, Op::Create, &[], 30_000));
        assert_eq!(s.try_out(object), Ok(()));
    });
}

#[test]
fn large_replies_wait_at_their_host_within_a_bound_and_the_last_still_comes() {
    stage(|s, object| {
        s.cut(2, 0, secs(2.0));
        let calls = [(); 40].map(|()| s.call(object, Op::Fetch, &[]));
        s.wait(1.0);
        assert!(s.stats(2).budget_bytes < 16 << 20, "{}", s.stats(2).budget_bytes);
        assert!(!s.delivered(calls[39]));
        s.wait(2.0);
        assert!(calls.iter().all(|call| s.outcome(*call) == Some(Ok(()))));
    });
}

#[test]
fn a_recipient_does_not_pass_calls_that_wait_for_their_replies_to_leave() {
    stage(|s, object| {
        s.cut(2, 0, secs(2.0));
        let calls = [(); 20].map(|()| s.call(object, Op::Fetch, &[]));
        s.wait(0.1);
        assert!(!s.delivered(calls[19]));
        let copy = s.share();
        assert_eq!((s.try_out(copy), s.delivered(calls[19])), (Ok(()), true));
    });
}

/// Alice's call on a promise for the object is queued ahead of her earlier write, and waits for replies to leave.
fn share_before_a_piped_call(recipient: Tenant) {
    stage(|s, object| {
        s.bob = s.open(ALICE, recipient);
        s.wait(0.1);
        s.cut(2, 0, secs(2.0));
        let (_, promise) = s.pipeline(object, Op::This, &[]);
        (0..20).for_each(|_| _ = s.call(object, Op::Fetch, &[]));
        s.wait(0.1);
        let write = s.lose(0.05, |s| s.send(object, Op::Echo, &[], 0));
        s.world.send(s.bob, Op::Echo, &[object], 0);
        s.echo(promise);
        s.wait(0.008);
        let copy = s.copy_of(object).unwrap();
        let read = s.send(copy, Op::Echo, &[], 0);
        s.wait(0.2);
        assert_eq!((s.delivered(write), s.delivered(read)), (true, true));
    });
}

#[test]
fn a_recipient_does_not_pass_a_write_that_a_later_piped_call_holds_up() {
    share_before_a_piped_call(BOB);
}

#[test]
fn a_neighbour_does_not_pass_a_write_that_a_later_piped_call_holds_up() {
    share_before_a_piped_call(Tenant(0, 1));
}

#[test]
fn calls_that_pass_a_busy_object_home_leave_the_session_its_credit() {
    stage(|s, object| {
        let other = s.another();
        s.call(object, Op::Write, &[]);
        (0..100).for_each(|_| _ = s.send(object, Op::Create, &[], SMALL));
        (0..100).for_each(|_| _ = s.send(other, Op::Echo, &[object], SMALL));
        s.wait(0.2);
        assert_eq!(s.try_out(other), Ok(()));
    });
}

#[test]
fn a_large_message_that_carries_its_own_promised_target_does_not_deadlock() {
    stage(|s, object| {
        let (_, promise) = s.pipeline(object, Op::Create, &[]);
        s.post(promise, Op::Echo, &[promise], Manner { padding: WINDOW, ..Manner::default() });
        let next = s.echo(promise);
        s.wait(2.0);
        assert_eq!(s.outcome(next), Some(Ok(())));
    });
}

#[test]
fn a_share_on_another_link_stays_behind_messages_that_wait_for_credit() {
    stage(|s, object| {
        // The link to Carol has numbered more messages than the link to Bob.
        (0..10).for_each(|_| _ = s.echo(object));
        s.call(object, Op::Write, &[]);
        let writes = [WINDOW, 0].map(|padding| s.send(object, Op::Create, &[], padding));
        let copy = s.share();
        let read = s.echo(copy);
        s.wait(0.5);
        s.wake_methods();
        s.wait(0.5);
        assert!(s.delivered(writes[1]) && s.delivered(read));
    });
}

#[test]
fn a_broken_session_leaves_no_part_of_an_upload_behind() {
    stage(|s, object| {
        s.open(Tenant(0, 1), CAROL);
        s.send(object, Op::Echo, &[], 20 * WINDOW);
        s.wait(0.002);
        s.remove_peer(ALICE);
        s.wait(3.0);
        assert!(s.stats(2).budget_bytes < SMALL, "{}", s.stats(2).budget_bytes);
    });
}
