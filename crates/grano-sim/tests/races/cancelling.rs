//! Deadlines and cancellation.

use grano_sim::Wants;

use crate::*;

#[test]
fn a_call_that_is_withdrawn_while_it_waits_for_credit_holds_up_nothing() {
    stage(|s, object| {
        s.throttle(CAROL, Some(0.0));
        (0..50).for_each(|_| _ = s.send(object, Op::Echo, &[], SMALL));
        let (cancelled, _) = s.post(object, Op::Echo, &[], cancellable());
        let (late, _) =
            s.post(object, Op::Echo, &[], Manner { within: Some(secs(0.1)), ..Manner::default() });
        let next = s.echo(object);
        s.cancel(cancelled, false);
        s.wait(0.5);
        assert_eq!(s.outcome(cancelled), Some(Err(Cancelled)));
        s.throttle(CAROL, None);
        s.wait(0.5);
        assert_eq!([late, next].map(|call| s.outcome(call)), [Some(Err(Cancelled)), Some(Ok(()))]);
    });
}

#[test]
fn a_cancel_does_not_overtake_its_call_and_only_the_host_says_that_it_did_not_run() {
    stage(|s, object| {
        s.throttle(CAROL, Some(0.0));
        let (call, _) = s.lose(1.0, |s| s.post(object, Op::Echo, &[], cancellable()));
        s.cancel(call, false);
        s.wait(0.5);
        assert_eq!(s.outcome(call), None);
        s.wait(1.0);
        s.throttle(CAROL, None);
        assert_eq!((s.try_out(object), s.outcome(call)), (Ok(()), Some(Err(Cancelled))));
        assert!(!s.delivered(call));
    });
}

#[test]
fn a_caller_whose_cancel_is_lost_is_not_told_that_the_call_did_not_run() {
    stage(|s, object| {
        s.throttle(CAROL, Some(0.0));
        let calls = [(); 2].map(|()| s.post(object, Op::Echo, &[], cancellable()).0);
        s.wait(0.1);
        s.lose(1.0, |s| {
            calls.into_iter().zip([false, true]).for_each(|(call, gives_up)| s.cancel(call, gives_up))
        });
        s.throttle(CAROL, None);
        assert_eq!(s.try_out(object), Ok(()));
        assert_eq!(calls.map(|call| s.outcome(call)), [Some(Ok(())), Some(Err(TimedOut))]);
        assert!(s.delivered(calls[1]));
    });
}

/// Alice has given up on a call, whose Cancel is held back for `delay`. Carol answers it 0.5 s later.
fn give_up_under_piped_messages(s: &mut Stage, object: HandleId, delay: f64) -> [MessageId; 2] {
    let (question, promise) =
        s.post(object, Op::Later, &[], Manner { wants: Wants::Promise, ..cancellable() });
    let piped = [s.send(promise.unwrap(), Op::Echo, &[], 0), s.echo(promise.unwrap())];
    s.wait(0.1);
    s.lose(delay, |s| s.cancel(question, true));
    s.wait(0.5);
    s.answer(question, None);
    piped
}

#[test]
fn what_is_piped_on_a_call_that_is_given_up_fails_at_once_and_does_not_run() {
    stage(|s, object| {
        let piped = give_up_under_piped_messages(s, object, 0.0);
        assert_eq!(s.outcome(piped[1]), Some(Err(TimedOut)));
        s.wait(2.0);
        assert_eq!(piped.map(|it| s.delivered(it)), [false; 2]);
    });
}

#[test]
fn a_piped_call_that_runs_before_its_host_hears_of_the_giving_up_gets_its_answer() {
    stage(|s, object| {
        let piped = give_up_under_piped_messages(s, object, 1.0);
        s.wait(2.0);
        assert_eq!((s.outcome(piped[1]), piped.map(|it| s.delivered(it))), (Some(Ok(())), [true; 2]));
    });
}

#[test]
fn a_call_that_reaches_its_host_after_its_deadline_does_not_start() {
    stage(|s, object| {
        s.set_delay(ALICE.0, CAROL.0, secs(0.3));
        // Long enough for the host to forget the stamps that came quickly.
        s.wait(40.0);
        let calls = [0.1, 0.5].map(|within| {
            s.post(object, Op::Echo, &[], Manner { within: Some(secs(within)), ..Manner::default() }).0
        });
        s.wait(1.0);
        assert_eq!(calls.map(|call| s.outcome(call)), [Some(Err(Cancelled)), Some(Ok(()))]);
    });
}
