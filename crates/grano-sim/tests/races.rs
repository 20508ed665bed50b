//! Known races, each staged step by step. The shadow judges every one as well as the assertions do.

use std::time::Duration;

use grano_core::ErrorKind::{self, NotDelivered, OutcomeUnknown, Refused, Revoked};
use grano_core::{Urgency, probe};
use grano_sim::{Fraud, HandleId, MessageId, Op, Setup, Tenant, World};

const ALICE: Tenant = Tenant(0, 0);
const BOB: Tenant = Tenant(1, 0);
const CAROL: Tenant = Tenant(2, 0);
const DAVE: Tenant = Tenant(3, 0);
/// More than a session's credit.
const WINDOW: usize = 1_100_000;

fn secs(seconds: f64) -> Duration {
    Duration::from_secs_f64(seconds)
}

/// Alice holds one of Carol's objects and one of Bob's. Leases are 10 s, and certificates last 30 s.
struct Stage {
    world: World,
    object: HandleId,
    bob: HandleId,
}

impl std::ops::Deref for Stage {
    type Target = World;
    fn deref(&self) -> &World {
        &self.world
    }
}

impl std::ops::DerefMut for Stage {
    fn deref_mut(&mut self) -> &mut World {
        &mut self.world
    }
}

impl Stage {
    fn new() -> Stage {
        let mut world = World::new(Setup::default());
        let (object, bob) = (world.open(ALICE, CAROL), world.open(ALICE, BOB));
        world.advance(secs(0.1));
        Stage { world, object, bob }
    }

    fn wait(&mut self, seconds: f64) {
        self.advance(secs(seconds));
    }

    /// Alice shares the object, and Bob has just received it.
    fn share(&mut self) -> HandleId {
        self.world.send(self.bob, Op::Echo, &[self.object], 0);
        self.wait(0.008);
        self.copy_of(self.object).unwrap()
    }

    fn echo(&mut self, on: HandleId) -> MessageId {
        self.call(on, Op::Echo, &[])
    }

    fn try_out(&mut self, on: HandleId) -> Result<(), ErrorKind> {
        let call = self.echo(on);
        self.wait(0.2);
        self.outcome(call).expect("an outcome within 0.2 s")
    }
}

/// Runs `script`, then heals the world and demands that everything ends and is freed.
fn stage(script: impl FnOnce(&mut Stage, HandleId)) {
    let mut stage = Stage::new();
    let object = stage.object;
    script(&mut stage, object);
    assert_eq!(stage.finish(), Vec::<String>::new());
}

#[test]
fn a_share_takes_three_trips_once_the_nodes_have_met() {
    stage(|s, _| {
        s.open(BOB, Tenant(2, 1));
        s.wait(0.1);
        let start = s.now();
        s.world.send(s.bob, Op::Echo, &[s.object], 0);
        while s.copy_of(s.object).is_none() {
            s.wait(0.0001);
        }
        let copy = s.copy_of(s.object).unwrap();
        let call = s.echo(copy);
        while s.outcome(call).is_none() {
            s.wait(0.0001);
        }
        // A trip takes 5 to 6.25 ms, so a fourth would make it 20.
        assert!(s.now() - start < secs(0.0195), "{:?}", s.now() - start);
    });
}

#[test]
fn the_gifter_drops_her_reference_while_the_certificate_travels() {
    stage(|s, object| {
        s.set_delay(1, 2, secs(1.0));
        let copy = s.share();
        s.release(object);
        let call = s.echo(copy);
        s.wait(5.0);
        assert_eq!(s.outcome(call), Some(Ok(())));
    });
}

#[test]
fn the_gifter_dies_and_her_certificate_still_works_after_her_link_breaks() {
    stage(|s, object| {
        let mut note = s.certify(object, BOB).unwrap();
        s.kill(0);
        s.wait(25.0);
        let copy = s.redeem(&mut note, None).unwrap();
        assert_eq!(s.try_out(copy), Ok(()));
    });
}

#[test]
fn an_unredeemed_certificate_pins_its_object_only_until_it_expires() {
    stage(|s, object| {
        let mut note = s.certify(object, BOB).unwrap();
        s.release(object);
        s.wait(29.5);
        assert!(!s.is_freed(object));
        s.wait(2.0);
        assert!(s.is_freed(object));
        let late = s.redeem(&mut note, None).unwrap();
        assert_eq!(s.try_out(late), Err(Refused));
    });
}

#[test]
fn a_thief_neither_redeems_nor_burns_a_certificate_and_a_replay_fails() {
    stage(|s, object| {
        let mut note = s.certify(object, BOB).unwrap();
        for fraud in [Fraud::Steal(DAVE), Fraud::Steal(Tenant(1, 1)), Fraud::Alter] {
            let stolen = s.redeem(&mut note, Some(fraud)).unwrap();
            assert_eq!(s.try_out(stolen), Err(Refused));
        }
        let copy = s.redeem(&mut note, None).unwrap();
        assert_eq!(s.try_out(copy), Ok(()));
        for pause in [0.0, 29.0, 0.3, 0.3, 0.3] {
            s.wait(pause);
            let replay = s.redeem(&mut note, None).unwrap();
            assert_eq!(s.try_out(replay), Err(Refused));
        }
    });
}

#[test]
fn a_certificate_outlives_the_link_that_it_came_on() {
    stage(|s, object| {
        let mut note = s.certify(object, BOB).unwrap();
        s.restart(1);
        let copy = s.redeem(&mut note, None).unwrap();
        assert_eq!(s.try_out(copy), Ok(()));
    });
}

#[test]
fn a_handed_reference_is_equal_before_it_is_redeemed() {
    stage(|s, _| {
        let (first, second) = (s.share(), s.share());
        assert!(s.cap(second).is_pending());
        assert_eq!(s.cap(first), s.cap(second));
    });
}

#[test]
fn the_recipient_sees_the_gifters_earlier_write() {
    stage(|s, object| {
        s.set_delay(0, 2, secs(1.0));
        let write = s.send(object, Op::Echo, &[], 0);
        let copy = s.share();
        let read = s.echo(copy);
        s.wait(0.5);
        assert!(!s.delivered(read));
        s.wait(1.0);
        assert!(s.delivered(write) && s.delivered(read));
    });
}

#[test]
fn a_barrier_fails_when_the_gifters_write_never_comes() {
    stage(|s, object| {
        s.cut(0, 2, secs(100.0));
        s.send(object, Op::Echo, &[], 0);
        let copy = s.share();
        let read = s.echo(copy);
        let other = s.open(BOB, CAROL);
        assert_eq!(s.try_out(other), Ok(()), "only the redemption waits, not its session");
        s.wait(11.0);
        assert_eq!(s.outcome(read), Some(Err(NotDelivered)));
    });
}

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
        (0..5).for_each(|_| _ = s.send(object, Op::Create, &[], WINDOW));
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
fn a_paused_host_does_not_deliver_after_the_break_is_reported() {
    stage(|s, object| {
        s.set_delay(0, 2, Duration::ZERO);
        s.throttle(CAROL, Some(0.0));
        let call = s.echo(object);
        s.wait(0.01);
        s.throttle(CAROL, None);
        s.pause(2, secs(20.0));
        s.wait(15.0);
        assert_eq!(s.outcome(call), Some(Err(OutcomeUnknown)));
        s.wait(15.0);
        assert!(!s.delivered(call));
    });
}

#[test]
fn four_second_outages_break_nothing() {
    for phase in 0..25 {
        stage(|s, object| {
            s.wait(5.0 + f64::from(phase) / 10.0);
            for outage in 0..4 {
                let call = s.echo(object);
                match outage {
                    0 => s.pause(2, secs(4.0)),
                    1 => s.cut(0, 2, secs(4.0)),
                    2 => s.cut(2, 0, secs(4.0)),
                    _ => [(0, 2), (2, 0)].into_iter().for_each(|(from, to)| s.cut(from, to, secs(4.0))),
                }
                s.reset(0, 2);
                s.wait(7.0);
                assert_eq!(s.outcome(call), Some(Ok(())));
            }
        });
    }
}

#[test]
fn a_restarted_host_is_usable_at_once_while_the_old_link_waits_out_its_fence() {
    stage(|s, object| {
        s.restart(2);
        s.wait(0.5);
        let (old, new) = (s.echo(object), s.open(ALICE, CAROL));
        assert_eq!(s.try_out(new), Ok(()));
        assert_eq!(
            probe::export_id(&s.cap(new)),
            probe::export_id(&s.cap(object)),
            "the numbering starts again"
        );
        assert_eq!(s.outcome(old), None, "a restart is no proof that the old process is gone");
        s.wait(10.0);
        assert_eq!(s.outcome(old), Some(Err(NotDelivered)));
    });
}

#[test]
fn crossed_dials_make_one_link() {
    stage(|s, _| {
        let handles = [s.open(CAROL, DAVE), s.open(DAVE, CAROL)];
        assert_eq!(handles.map(|handle| s.try_out(handle)), [Ok(()); 2]);
        assert_eq!((s.stats(3).links, s.stats(3).links_broken), (1, 0));
    });
}

#[test]
fn a_slow_first_hello_gets_no_grace_period() {
    stage(|s, _| {
        let promise = s.open(ALICE, DAVE);
        let call = s.echo(promise);
        s.wait(0.008);
        s.cut(0, 3, secs(15.0));
        s.wait(14.0);
        assert_eq!(s.outcome(call), Some(Err(OutcomeUnknown)));
        s.wait(10.0);
        assert_eq!(s.peer(DAVE).unwrap().stats().delivered, 0);
    });
}

#[test]
fn a_session_breaks_alone_only_after_the_other_side_has_purged() {
    stage(|s, object| {
        let bystander = s.open(Tenant(0, 1), CAROL);
        s.wait(0.1);
        s.throttle(CAROL, Some(0.0));
        let queued = s.echo(object);
        s.wait(0.1);
        s.remove_peer(ALICE);
        assert_eq!(s.outcome(queued), None);
        s.wait(0.1);
        assert_eq!(s.outcome(queued), Some(Err(OutcomeUnknown)));
        s.throttle(CAROL, None);
        assert_eq!(s.try_out(bystander), Ok(()));
        assert!(!s.delivered(queued));
    });
}

#[test]
fn a_frame_of_a_broken_session_does_not_open_the_next() {
    stage(|s, _| {
        s.set_delay(0, 2, secs(0.5));
        s.open(ALICE, CAROL);
        s.wait(0.1);
        s.remove_peer(CAROL);
        s.add_peers(2);
        s.wait(2.0);
        assert_eq!(s.peer(CAROL).unwrap().stats().delivered, 0);
        s.set_delay(0, 2, secs(0.005));
        let fresh = s.open(ALICE, CAROL);
        assert_eq!(s.try_out(fresh), Ok(()));
    });
}

#[test]
fn a_certificate_made_while_the_break_notice_travels_is_covered_by_lingering() {
    stage(|s, object| {
        s.cut(2, 0, secs(4.0));
        s.remove_peer(CAROL);
        s.wait(3.9);
        s.certify(object, BOB).unwrap();
        s.wait(28.0);
        assert!(!s.is_freed(object));
    });
}

#[test]
fn a_link_that_breaks_does_not_prolong_the_lingering_of_an_earlier_break() {
    stage(|s, object| {
        s.open(Tenant(0, 1), CAROL);
        s.wait(0.1);
        s.remove_peer(ALICE);
        s.wait(15.0);
        s.kill(0);
        s.wait(20.0);
        assert!(s.is_freed(object));
    });
}

#[test]
fn a_reference_passed_home_across_its_break_is_broken_not_refused() {
    stage(|s, object| {
        let neighbour = s.open(ALICE, Tenant(2, 1));
        s.wait(0.1);
        s.send(neighbour, Op::Echo, &[object], 0);
        s.remove_peer(CAROL);
        s.wait(0.1);
        let copy = s.copy_of(object).unwrap();
        assert_eq!(s.try_out(copy), Err(NotDelivered));
    });
}

#[test]
fn an_empty_session_is_dropped_without_losing_a_message_that_crosses() {
    stage(|s, object| {
        s.release(object);
        for step in 0..20 {
            s.wait(f64::from(step) * 0.05);
            let next = s.open(ALICE, CAROL);
            assert_eq!(s.try_out(next), Ok(()));
            s.release(next);
        }
        s.wait(2.0);
        assert_eq!(s.stats(2).sessions, 0);
    });
}

#[test]
fn a_copy_of_a_node_cannot_continue_its_link() {
    stage(|s, object| {
        s.impersonate(0, 2);
        let lost = s.send(object, Op::Echo, &[], 0);
        s.wait(0.1);
        let next = s.echo(object);
        s.wait(12.0);
        assert!(!s.delivered(lost) && !s.delivered(next) && s.cap(object).failure().is_some());
    });
}

#[test]
fn a_drop_that_crosses_a_new_export_frees_nothing() {
    stage(|s, mut object| {
        for _ in 0..50 {
            let (_, again) = s.pipeline(object, Op::This, &[]);
            s.release(std::mem::replace(&mut object, again));
            s.wait(0.004);
        }
        s.wait(1.0);
        assert_eq!(s.try_out(object), Ok(()));
        assert_eq!((s.stats(2).exports, s.stats(0).releases_sent), (1, 50));
    });
}

#[test]
fn a_released_identifier_reaches_nothing_when_its_slot_is_reused() {
    stage(|s, object| {
        let id = probe::export_id(&s.cap(object)).unwrap();
        s.release(object);
        s.wait(1.0);
        let next = s.open(ALICE, CAROL);
        s.wait(0.1);
        assert_eq!(probe::export_id(&s.cap(next)).unwrap() as u32, id as u32);
        let forged = s.forge(next, id);
        assert_eq!(s.try_out(forged), Err(Refused));
    });
}

#[test]
fn a_refused_message_leaks_none_of_its_references() {
    stage(|s, object| {
        let (argument, forged) = (s.host(ALICE), s.forge(object, 999));
        s.call(forged, Op::Echo, &[argument]);
        s.release(argument);
        s.wait(1.0);
        assert!(s.is_freed(argument));
    });
}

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
fn revocation_reaches_every_derived_copy_and_queued_message() {
    stage(|s, object| {
        let own = s.host(CAROL);
        let (gate, gated) = s.gate(own, false).unwrap();
        let (question, alices) = s.pipeline(object, Op::Later, &[]);
        s.wait(0.1);
        s.answer(question, Some(gated));
        let (_, itself) = s.pipeline(alices, Op::This, &[]);
        s.wait(0.1);
        s.world.send(s.bob, Op::Echo, &[alices], 0);
        s.send(object, Op::Echo, &[itself], 0);
        let mut in_flight = s.certify(alices, DAVE).unwrap();
        s.wait(0.1);
        s.throttle(CAROL, Some(0.0));
        let queued = s.echo(alices);
        s.wait(0.1);
        s.revoke(gate);
        s.throttle(CAROL, None);
        let (bobs, home) = (s.copy_of(alices).unwrap(), s.copy_of(itself).unwrap());
        let daves = s.redeem(&mut in_flight, None).unwrap();
        assert_eq!([alices, itself, bobs, home, daves].map(|copy| s.try_out(copy)), [Err(Revoked); 5]);
        assert_eq!((s.outcome(queued), s.try_out(own)), (Some(Err(Revoked)), Ok(())));
    });
}

#[test]
fn only_gated_messages_wait_for_the_ledgers_lease() {
    stage(|s, _| {
        let own = s.host(CAROL);
        let (_, gated) = s.gate(own, true).unwrap();
        let waiting = s.echo(gated);
        assert_eq!((s.try_out(own), s.outcome(waiting)), (Ok(()), None));
        s.extend_tenure(2, secs(5.0));
        s.wait(0.2);
        assert_eq!(s.outcome(waiting), Some(Ok(())));
    });
}

#[test]
fn a_share_hurries_the_calls_that_its_recipient_must_wait_for() {
    stage(|s, object| {
        let link = s.peer(ALICE).unwrap().core().open_link(&s.peer(CAROL).unwrap().core().key()).unwrap();
        let bob = s.bob;
        s.echo(object);
        assert_eq!(link.urgency(), Some(Urgency::Normal));
        s.send(bob, Op::Echo, &[object], 0);
        assert_eq!(link.urgency(), Some(Urgency::Urgent));
        s.wait(0.1);
        s.send(bob, Op::Echo, &[object], 0);
        assert_ne!(link.urgency(), Some(Urgency::Urgent));
    });
}

#[test]
fn messages_that_wait_for_the_ledgers_lease_leave_their_session_its_credit() {
    stage(|s, object| {
        let own = s.host(CAROL);
        let (_, gated) = s.gate(own, true).unwrap();
        let (question, alices) = s.pipeline(object, Op::Later, &[]);
        s.wait(0.1);
        s.answer(question, Some(gated));
        s.wait(0.1);
        let stalled = [(); 3].map(|()| s.send(alices, Op::Create, &[], WINDOW));
        assert_eq!(s.try_out(object), Ok(()));
        assert!(!stalled.iter().any(|message| s.delivered(*message)));
    });
}
