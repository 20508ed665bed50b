//! Certificates and their barriers.

use crate::*;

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
fn a_recipient_goes_ahead_of_a_write_only_if_a_break_has_lost_it_for_good() {
    stage(|s, object| {
        s.cut(2, 0, secs(12.0));
        s.throttle(CAROL, Some(0.0));
        let write = s.send(object, Op::Echo, &[], 0);
        let copy = s.share();
        let read = s.echo(copy);
        s.wait(12.0);
        assert_eq!(s.cap(object).failure().map(|error| error.kind()), Some(NotDelivered));
        s.throttle(CAROL, None);
        s.wait(60.0);
        assert_eq!(s.outcome(read), Some(Ok(())), "the write had been queued, so the barrier was open");
        assert!(!s.delivered(write));
    });
}

#[test]
fn a_certificate_that_was_redeemed_in_time_waits_for_a_slow_write_past_its_expiry() {
    let mut setup = Setup::default();
    setup.configs.iter_mut().for_each(|config| config.cert_ttl = secs(2.0));
    let mut s = Stage::with(setup);
    let object = s.object;
    s.lose(7.0, |s| s.send(object, Op::Echo, &[], 0));
    let copy = s.share();
    let read = s.echo(copy);
    s.wait(9.0);
    assert_eq!(s.outcome(read), Some(Ok(())));
    assert_eq!(s.finish(), Vec::<String>::new());
}

#[test]
fn a_copy_that_waits_at_its_barrier_holds_up_no_share_of_an_equal_reference() {
    stage(|s, object| {
        let (settled, dave) = (s.share(), s.open(BOB, DAVE));
        s.wait(1.0);
        s.lose(7.0, |s| s.send(object, Op::Echo, &[], 0));
        let waiting = s.share();
        let stuck = s.echo(waiting);
        s.wait(0.1);
        s.send(dave, Op::Echo, &[settled], 0);
        s.wait(0.1);
        let daves = s.copy_of(settled).unwrap();
        assert_eq!(s.try_out(daves), Ok(()));
        assert_eq!(s.outcome(stuck), None);
    });
}

#[test]
fn a_share_hurries_the_calls_that_its_recipient_must_wait_for() {
    stage(|s, object| {
        let vat = s.peer(ALICE).unwrap().vat().clone();
        let link = vat.links().open_link(&s.peer(CAROL).unwrap().vat().key()).unwrap();
        let (bob, urgency) = (s.bob, || vat.links().status(link).unwrap().urgency);
        s.echo(object);
        assert_eq!(urgency(), Some(Urgency::Normal));
        s.send(bob, Op::Echo, &[object], 0);
        assert_eq!(urgency(), Some(Urgency::Urgent));
        s.wait(0.1);
        s.send(bob, Op::Echo, &[object], 0);
        assert_ne!(urgency(), Some(Urgency::Urgent));
    });
}

#[test]
fn a_reference_that_comes_again_is_shared_behind_a_lost_write_on_the_dropped_one() {
    stage(|s, _| {
        let own = s.host(CAROL);
        let first = s.fetch(own);
        let write = s.lose(3.0, |s| s.send(first, Op::Echo, &[], 0));
        s.release(first);
        s.wait(0.5);
        s.object = s.fetch(own);
        let copy = s.share();
        let read = s.echo(copy);
        s.wait(0.5);
        assert!(!s.delivered(read));
        s.wait(2.0);
        assert!(s.delivered(write) && s.delivered(read));
    });
}

#[test]
fn a_share_stays_behind_a_write_through_other_gates() {
    stage(|s, _| {
        let own = s.host(CAROL);
        let [written, shared] = [(); 2].map(|()| {
            let (_, gated) = s.gate(own, false).unwrap();
            s.fetch(gated)
        });
        assert_ne!(probe::export_id(&s.cap(written)), probe::export_id(&s.cap(shared)));
        let write = s.lose(1.0, |s| s.send(written, Op::Echo, &[], 0));
        s.object = shared;
        let copy = s.share();
        let read = s.echo(copy);
        s.wait(0.5);
        assert!(!s.delivered(read));
        s.wait(1.0);
        assert!(s.delivered(write) && s.delivered(read));
    });
}

#[test]
fn a_reference_handed_to_a_neighbour_outlives_its_giver() {
    stage(|s, object| {
        s.bob = s.open(ALICE, Tenant(0, 1));
        s.wait(0.1);
        let write = s.lose(0.1, |s| s.send(object, Op::Echo, &[], 0));
        let copy = s.share();
        assert_eq!((s.try_out(copy), s.delivered(write)), (Ok(()), true));
        s.remove_peer(ALICE);
        s.wait(45.0);
        assert_eq!(s.try_out(copy), Ok(()));
    });
}

#[test]
fn a_held_call_is_not_passed_once_its_host_has_forgotten_who_was_handed_the_object() {
    stage(|s, object| {
        let (dave, desk) = (s.open(ALICE, DAVE), s.open(CAROL, BOB));
        let (question, carols) = s.pipeline(desk, Op::Later, &[]);
        s.wait(0.1);
        let carol = s.peer(CAROL).unwrap();
        let mut drain = carol.vat().begin_move(grano_vat::Tenure::new(), std::slice::from_ref(&carol));
        drain.skip_to_hold();
        let held = s.echo(object);
        let copy = s.share();
        s.wait(0.1);
        s.world.send(dave, Op::Echo, &[object; 1100], 0);
        s.wait(0.5);
        s.answer(question, Some(copy));
        let follower = s.echo(carols);
        s.wait(0.1);
        assert!(s.delivered(follower) && s.delivered(held));
    });
}
