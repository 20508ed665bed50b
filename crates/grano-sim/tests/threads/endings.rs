//! A thread is held up anywhere on a message's way to its method, while that way ends or others go on.

use std::cell::Cell;

use crate::*;

#[test]
fn breaks_nothing_of_a_batch_starts_after_its_break_has_been_reported() {
    needs(&[Rule::LastCheck], || {
        let send = |world: &mut World, object| [(); 2].map(|()| echo(world, object));
        at_every_interlude(CAROL, send, |world, object, calls| {
            world.cut(ALICE.0, CAROL.0, secs(30.0));
            world.cut(CAROL.0, ALICE.0, secs(30.0));
            world.advance(secs(25.0));
            assert!(world.cap(object).failure().is_some());
            let started = calls.map(|call| world.delivered(call));
            release(world, CAROL);
            assert_eq!(calls.map(|call| world.delivered(call)), started);
        });
    });
}

#[test]
fn breaks_a_cancel_and_a_start_never_both_win() {
    needs(&[Rule::CheckCancelled], || {
        let send = |world: &mut World, object| {
            world.post(object, Op::Echo, &[], Manner { cancellable: true, ..Manner::default() }).0
        };
        let cancelled = Cell::new(0);
        at_every_interlude(CAROL, send, |world, _, call| {
            world.cancel(call, false);
            world.read_on(CAROL.0, SECOND);
            world.only_read(CAROL.0, TRIP);
            world.advance(TRIP);
            release(world, CAROL);
            let outcome = if world.delivered(call) { Ok(()) } else { Err(ErrorKind::Cancelled) };
            assert_eq!(world.outcome(call), Some(outcome));
            cancelled.update(|times| times + usize::from(outcome.is_err()));
        });
        assert!(cancelled.get() > 0);
    });
}

#[test]
fn revocation_it_is_not_acknowledged_while_a_method_that_it_let_in_runs() {
    needs(&[Rule::AwaitClearedTurns, Rule::LastCheck], || {
        let send = |world: &mut World, desk| {
            let own = world.host(CAROL);
            let (gate, gated) = world.gate(own, false).unwrap();
            let object = fetch(world, desk, gated);
            (gate, world.pipeline(object, Op::Create, &[]).0)
        };
        at_every_interlude(CAROL, send, |world, _, (gate, call)| {
            let had_started = world.delivered(call);
            world.revoke(gate);
            world.advance(secs(1.0));
            assert!(!(world.is_drained(gate) && world.is_in_method(call)));
            release(world, CAROL);
            assert_eq!((world.is_drained(gate), world.delivered(call)), (true, had_started));
        });
    });
}

/// So every start is marked, and not only those behind a gate.
#[test]
fn revocation_a_peers_removal_waits_for_a_method_behind_no_gate() {
    needs(&[Rule::RemovalAwaitsTurns], || {
        let send = |world: &mut World, object| world.pipeline(object, Op::Create, &[]).0;
        at_every_interlude(CAROL, send, |world, _, call| {
            let carol = world.peer(CAROL).unwrap();
            as_worker(SECOND, || world.remove_peer(CAROL));
            world.advance(secs(1.0));
            let (was_removed, had_started) = (carol.is_removed(), world.delivered(call));
            assert!(!(was_removed && world.is_in_method(call)));
            release(world, CAROL);
            assert!(carol.is_removed() && (!was_removed || world.delivered(call) == had_started));
        });
    });
}

#[test]
fn neighbours_a_method_that_blocks_keeps_none_of_its_batchs_messages_or_replies() {
    needs(&[Rule::NeighboursGoOn], || {
        let send = |world: &mut World, _| {
            let objects = [CAROL, CAROL, Tenant(CAROL.0, 1)].map(|host| open(world, ALICE, host));
            objects.map(|object| echo(world, object))
        };
        at_every_interlude(CAROL, send, |world, _, calls| {
            world.advance(secs(0.5));
            assert!(calls.iter().filter(|&&call| world.outcome(call).is_none()).count() <= 1);
        });
    });
}

#[test]
fn breaks_a_one_way_message_that_is_starting_is_not_counted_as_not_started() {
    needs(&[Rule::UndecidedIsInexact], || {
        at_every_interlude(CAROL, World::send_apart, |world, _, message| {
            as_worker(SECOND, || world.remove_peer(ALICE));
            world.read_on(CAROL.0, SECOND);
            world.advance(secs(1.0));
            release(world, CAROL);
            assert!(!(world.fate(message).unwrap().not_started == 1 && world.delivered(message)));
        });
    });
}
