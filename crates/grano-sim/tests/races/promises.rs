//! Pipelining, and promises that cross links.

use crate::*;

#[test]
fn pipelined_calls_take_one_round_trip() {
    stage(|s, mut object| {
        (0..20).for_each(|_| object = s.pipeline(object, Op::Create, &[]).1);
        let last = s.echo(object);
        s.wait(0.0135);
        assert_eq!(s.outcome(last), Some(Ok(())));
    });
}

#[test]
fn declined_messages_are_sent_afresh_and_in_order() {
    stage(|s, object| {
        let (daves, argument) = (s.open(CAROL, DAVE), s.bob);
        let (question, promise) = s.pipeline(object, Op::Later, &[]);
        let (_, nested) = s.pipeline(promise, Op::Create, &[argument]);
        let mut calls = vec![s.echo(nested), s.echo(promise)];
        s.wait(0.1);
        s.answer(question, Some(daves));
        for _ in 0..20 {
            s.wait(0.002);
            calls.extend([s.echo(promise), s.echo(nested)]);
        }
        s.wait(0.2);
        assert!(calls.iter().all(|call| s.outcome(*call) == Some(Ok(()))));
        let copy = s.copy_of(argument).unwrap();
        assert_eq!(s.try_out(copy), Ok(()), "its certificate names the new recipient");
    });
}

#[test]
fn two_links_of_a_promise_chain_that_shorten_together_keep_order() {
    stage(|s, _| {
        let carols = s.open(BOB, CAROL);
        let (inner_question, inner) = s.pipeline(carols, Op::Later, &[]);
        let (outer_question, outer) = s.world.pipeline(s.bob, Op::Later, &[]);
        let daves = s.open(CAROL, DAVE);
        let mut calls = vec![s.echo(outer)];
        s.wait(0.1);
        s.answer(outer_question, Some(inner));
        s.answer(inner_question, Some(daves));
        for _ in 0..30 {
            s.wait(0.002);
            calls.push(s.echo(outer));
        }
        s.wait(0.2);
        assert!(calls.iter().all(|call| s.outcome(*call) == Some(Ok(()))));
    });
}

#[test]
fn a_lost_piped_message_is_passed_by_no_call_share_or_finish() {
    stage(|s, object| {
        let (_, promise) = s.pipeline(object, Op::Create, &[]);
        s.wait(0.002);
        let piped = s.lose(2.0, |s| s.send(promise, Op::Echo, &[], 0));
        s.wait(0.1);
        assert!(!s.cap(promise).is_pending());
        s.object = promise;
        let copy = s.share();
        let calls = [s.echo(promise), s.echo(copy)];
        s.wait(1.5);
        assert!(!calls.iter().any(|call| s.delivered(*call)));
        s.wait(1.0);
        assert!(s.delivered(piped) && calls.iter().all(|call| s.delivered(*call)));
    });
}

#[test]
fn a_lost_piped_message_that_is_declined_leaks_nothing() {
    stage(|s, object| {
        let (daves, argument) = (s.open(CAROL, DAVE), s.host(ALICE));
        let (question, promise) = s.pipeline(object, Op::Later, &[]);
        s.wait(0.1);
        let piped = s.lose(1.0, |s| s.call(promise, Op::Echo, &[argument]));
        s.release(argument);
        s.answer(question, Some(daves));
        s.wait(0.2);
        assert_eq!(s.outcome(piped), Some(Ok(())));
        let copy = s.copy_of(argument).unwrap();
        s.release(copy);
        s.wait(2.0);
        assert!(s.is_freed(argument));
    });
}

#[test]
fn promises_that_are_resolved_to_each_other_across_nodes_break() {
    stage(|s, object| {
        let bob = s.bob;
        let [(to_carol, carols), (to_bob, bobs)] = [object, bob].map(|on| s.pipeline(on, Op::Later, &[]));
        s.send(object, Op::Echo, &[bobs], 0);
        s.send(bob, Op::Echo, &[carols], 0);
        let call = s.echo(carols);
        s.wait(0.1);
        for (question, other) in [(to_carol, bobs), (to_bob, carols)] {
            let copy = s.copy_of(other);
            s.answer(question, copy);
        }
        s.wait(3.0);
        assert_eq!(s.outcome(call), Some(Err(Failed)));
    });
}

#[test]
fn a_node_that_leaves_waits_for_a_promise_that_has_its_one_way_message() {
    // Alice has no link with Dave's node.
    for (holder, host) in [(ALICE, BOB), (ALICE, CAROL), (ALICE, DAVE), (Tenant(0, 1), CAROL)] {
        stage(|s, _| {
            let (far, inbox, next) = (s.open(BOB, host), s.open(BOB, ALICE), s.open(ALICE, holder));
            s.wait(0.1);
            let promise = s.promise(far);
            s.send(inbox, Op::Echo, &[promise], 0);
            s.wait(0.1);
            let alices = s.copy_of(promise).unwrap();
            s.send(next, Op::Echo, &[alices], 0);
            s.wait(0.1);
            let held = s.copy_of(alices).unwrap();
            let message = s.send(held, Op::Echo, &[], 0);
            s.leave(0);
            s.wait(2.0);
            s.keep_word(promise);
            s.wait(1.0);
            assert!(s.delivered(message), "from {holder:?} to {host:?}");
            assert!(s.peer(ALICE).is_none(), "it has left");
        });
    }
}

#[test]
fn calls_that_nobody_answers_do_not_delay_the_next() {
    stage(|s, object| {
        (0..1000).for_each(|_| _ = s.call(object, Op::Later, &[]));
        let last = s.echo(object);
        s.wait(0.015);
        assert_eq!(s.outcome(last), Some(Ok(())));
    });
}
