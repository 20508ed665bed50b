//! Messages start in order, whichever threads send, read and run them.

use crate::*;

/// More than a session's credit.
const WINDOW: usize = 1_100_000;

#[test]
fn send_order_a_message_stays_behind_one_whose_thread_is_fetching_a_certificate() {
    needs(&[Rule::KeepPlace], || {
        for carried in 0..2 {
            stage(|world, object| {
                let daves = open(world, ALICE, DAVE);
                world.keep_errands(ALICE.0, true);
                let first = as_worker(SECOND, || world.send(object, Op::Echo, &[daves], 0));
                world.empty_trays(ALICE.0);
                (0..carried).for_each(|_| world.carry_errand(ALICE.0, 0));
                assert_eq!(world.errands(ALICE.0), [["Certify", "Write"][carried]]);
                let second = echo(world, object);
                world.advance(secs(1.0));
                assert!(!world.delivered(second));
                release(world, ALICE);
                assert!(world.delivered(first) && world.delivered(second));
            });
        }
    });
}

#[test]
fn start_order_a_message_that_finds_its_object_free_passes_none_that_is_queued() {
    needs(&[Rule::QueueBehindBacklog], || {
        at_every_interlude(CAROL, echo, |world, object, first| {
            let queued = echo(world, object);
            world.advance(TRIP);
            let last = echo(world, object);
            world.only_read(CAROL.0, TRIP);
            release(world, CAROL);
            assert_eq!([first, queued, last].map(|call| world.outcome(call)), [Some(Ok(())); 3]);
        });
    });
}

/// Its worker would go on with its batch after the link had moved, and the claim must stay that worker's.
#[test]
fn start_order_a_worker_that_takes_a_link_over_passes_nothing_that_the_last_has_read() {
    needs(&[Rule::ClaimObjects, Rule::OpenMailFirst], || {
        let send = |world: &mut World, object| [echo(world, object), echo(world, object)];
        at_every_interlude(CAROL, send, |world, object, [first, second]| {
            let [third, fourth] = [SECOND, FIRST].map(|reader| {
                world.read_on(CAROL.0, reader);
                let call = echo(world, object);
                world.only_read(CAROL.0, TRIP);
                world.hold_thread(CAROL.0, usize::MAX);
                call
            });
            release(world, CAROL);
            assert_eq!([first, second, third, fourth].map(|call| world.outcome(call)), [Some(Ok(())); 4]);
        });
    });
}

#[test]
fn barrier_at_carol_one_worker_runs_bobs_read_only_behind_the_write_that_another_has_read() {
    needs(&[Rule::ClaimObjects], || {
        stage(|world, object| {
            let (bob, _link) = (open(world, ALICE, BOB), open(world, BOB, CAROL));
            let write = world.send(object, Op::Echo, &[], 0);
            world.only_read(CAROL.0, TRIP);
            world.read_on(CAROL.0, SECOND);
            world.send(bob, Op::Echo, &[object], 0);
            world.only_read(CAROL.0, TRIP);
            let read = echo(world, world.copy_of(object).unwrap());
            world.only_read(CAROL.0, TRIP);
            world.hold_thread(CAROL.0, usize::MAX);
            assert_eq!((world.stats(CAROL.0).certificates_redeemed, world.delivered(write)), (1, false));
            assert!(!world.delivered(read));
            release(world, CAROL);
            assert!(world.delivered(write) && world.delivered(read));
        });
    });
}

#[test]
fn barrier_at_alice_a_share_stays_behind_a_write_that_waits_for_credit_or_for_a_certificate() {
    for waits_for_credit in [false, true] {
        needs(&[Rule::PassInTurn], || {
            stage(|world, object| {
                let (bob, daves) = (open(world, ALICE, BOB), open(world, ALICE, DAVE));
                world.keep_errands(ALICE.0, true);
                let pause = world.call(object, Op::Write, &[]);
                if waits_for_credit {
                    world.send(object, Op::Echo, &[], WINDOW);
                }
                let write = world.send(object, Op::Echo, &[daves], 0);
                let held = world.errands(ALICE.0).len();
                as_worker(SECOND, || world.send(bob, Op::Echo, &[object], 0));
                world.empty_trays(ALICE.0);
                while world.errands(ALICE.0).len() > held {
                    world.carry_errand(ALICE.0, held);
                }
                world.advance(secs(0.5));
                let read = echo(world, world.copy_of(object).unwrap());
                world.advance(secs(0.5));
                world.wake_methods();
                release(world, ALICE);
                assert_eq!([pause, write, read].map(|it| world.delivered(it)), [true; 3]);
            });
        });
    }
}

#[test]
fn barrier_at_alice_a_share_that_waits_for_credit_is_certified_only_at_the_front() {
    stage(|world, object| {
        let bob = open(world, ALICE, BOB);
        world.call(bob, Op::Write, &[]);
        (0..3).for_each(|_| _ = world.send(bob, Op::Echo, &[], WINDOW));
        world.send(bob, Op::Echo, &[object], 0);
        world.advance(secs(40.0));
        assert_eq!(world.stats(ALICE.0).certificates_issued, 0);
        world.wake_methods();
        world.advance(secs(2.0));
        let read = echo(world, world.copy_of(object).unwrap());
        world.advance(secs(0.5));
        assert_eq!(world.outcome(read), Some(Ok(())));
    });
}

#[test]
fn pipelining_a_direct_call_passes_none_that_was_piped_on_the_answer() {
    needs(&[Rule::FollowPiped], || {
        let send = |world: &mut World, object| {
            let (_, promise) = world.pipeline(object, Op::Create, &[]);
            (promise, world.send(promise, Op::Echo, &[], 0))
        };
        at_every_interlude(CAROL, send, |world, _, (promise, piped)| {
            world.read_on(CAROL.0, SECOND);
            world.withhold(ALICE.0, CAROL.0, secs(2.0));
            let lost = world.send(promise, Op::Echo, &[], 0);
            world.advance(TRIP);
            let direct = echo(world, promise);
            world.advance(TRIP);
            release(world, CAROL);
            world.advance(secs(3.0));
            assert_eq!([piped, lost, direct].map(|it| world.delivered(it)), [true; 3]);
        });
    });
}

#[test]
fn pipelining_a_lane_that_a_promises_has_joined_follows_the_last_batch_of_both() {
    for (is_piped_lost, rule) in [(true, Rule::FollowPiped), (false, Rule::MergeLanes)] {
        needs(&[rule], || {
            stage(|world, desk| {
                let own = world.host(CAROL);
                let object = fetch(world, desk, own);
                let (question, promise) = world.pipeline(desk, Op::Later, &[]);
                let (kept, lost) = if is_piped_lost { (object, promise) } else { (promise, object) };
                world.advance(TRIP);
                // Nothing is acknowledged when the answer comes.
                world.set_delay(ALICE.0, CAROL.0, secs(0.5));
                let first = world.send(kept, Op::Echo, &[], 0);
                world.advance(TRIP);
                world.withhold(ALICE.0, CAROL.0, secs(2.0));
                let second = world.send(lost, Op::Echo, &[], 0);
                world.advance(TRIP);
                world.answer(question, Some(own));
                world.advance(TRIP);
                assert!(!world.cap(promise).is_pending());
                let third = echo(world, lost);
                world.advance(secs(5.0));
                assert_eq!([first, second, third].map(|it| world.delivered(it)), [true; 3]);
            });
        });
    }
}

/// A saved object's method pauses it when it panics, so that nobody sees half a change.
#[test]
fn saved_objects_no_turn_is_claimed_until_the_last_can_no_longer_pause_its_object() {
    needs(&[Rule::PauseHoldsObject], || {
        let send = |world: &mut World, desk| {
            let own = world.host(CAROL);
            let object = fetch(world, desk, own);
            (own, world.pipeline(object, Op::Create, &[]).0, echo(world, object))
        };
        let paused = std::cell::Cell::new(0);
        at_every_interlude(CAROL, send, |world, _, (own, first, next)| {
            if world.is_in_method(first) {
                world.advance(TRIP);
                let pause = as_worker(SECOND, || world.cap(own).pause());
                release(world, CAROL);
                assert!(!world.delivered(next));
                drop(pause);
                paused.update(|times| times + 1);
            }
        });
        assert!(paused.get() > 0);
    });
}

/// A neighbour has no link, and so no barrier.
#[test]
fn one_queue_a_neighbour_on_another_worker_passes_nothing_that_its_giver_has_sent() {
    needs(&[Rule::ClaimObjects], || {
        stage(|world, _| {
            let (own, neighbour) = (world.host(CAROL), open(world, CAROL, Tenant(CAROL.0, 1)));
            let write = as_worker(SECOND, || world.send(own, Op::Echo, &[], 0));
            world.send(neighbour, Op::Echo, &[own], 0);
            world.hold_thread(CAROL.0, usize::MAX);
            let read = echo(world, world.copy_of(own).unwrap());
            world.hold_thread(CAROL.0, usize::MAX);
            assert!(!world.delivered(read));
            release(world, CAROL);
            assert!(world.delivered(write) && world.delivered(read));
        });
    });
}
