//! Lost batches, leases, and the ends of sessions and links.

use crate::*;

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
fn a_host_that_restarts_in_place_says_goodbye_for_its_old_process() {
    stage(|s, object| {
        s.restart_in_place(2);
        let call = s.echo(object);
        s.wait(1.0);
        assert!(matches!(s.outcome(call), Some(Err(_))), "{:?}", s.outcome(call));
    });
}

#[test]
fn it_says_goodbye_too_if_it_dials_first() {
    stage(|s, object| {
        s.pause(2, secs(1.0));
        let call = s.echo(object);
        s.wait(0.001);
        s.restart_in_place(2);
        let new = s.open(CAROL, ALICE);
        assert_eq!(s.try_out(new), Ok(()));
        assert_eq!(s.outcome(call), Some(Err(OutcomeUnknown)));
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
        s.set_delay(0, 2, secs(0.005));
        s.wait(2.0);
        assert_eq!(s.peer(CAROL).unwrap().stats().delivered, 0);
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
fn a_lost_batch_holds_up_only_what_follows_it() {
    stage(|s, object| {
        let other = s.another();
        let write = s.lose(1.0, |s| s.send(object, Op::Echo, &[], 0));
        let read = s.echo(object);
        assert_eq!(s.try_out(other), Ok(()));
        assert!(!s.delivered(write) && !s.delivered(read));
        s.wait(1.0);
        assert_eq!(s.outcome(read), Some(Ok(())));
    });
}

#[test]
fn a_new_session_does_not_overtake_the_lost_end_of_the_last() {
    stage(|s, _| {
        s.lose(1.0, |s| s.remove_peer(ALICE));
        s.add_peers(0);
        let fresh = s.open(ALICE, CAROL);
        s.wait(2.0);
        assert_eq!(s.try_out(fresh), Ok(()));
    });
}

#[test]
fn a_lost_frame_that_comes_after_its_sessions_break_is_not_delivered() {
    stage(|s, object| {
        let call = s.lose(1.0, |s| s.echo(object));
        s.remove_peer(CAROL);
        s.add_peers(2);
        s.wait(2.0);
        assert_eq!((s.outcome(call), s.delivered(call)), (Some(Err(NotDelivered)), false));
        let fresh = s.open(ALICE, CAROL);
        assert_eq!(s.try_out(fresh), Ok(()));
    });
}

#[test]
fn heartbeats_that_pass_a_batch_which_never_arrives_renew_no_lease() {
    stage(|s, object| {
        let call = s.lose(100.0, |s| s.echo(object));
        s.wait(25.0);
        assert_eq!(s.outcome(call), Some(Err(OutcomeUnknown)));
    });
}

#[test]
fn stamps_that_pass_a_lost_break_prolong_no_certificate_beyond_the_lingering() {
    stage(|s, object| {
        s.withhold(2, 0, secs(100.0));
        s.remove_peer(CAROL);
        s.wait(7.0);
        s.certify(object, BOB).unwrap();
        s.wait(60.0);
        assert!(s.is_freed(object));
    });
}

#[test]
fn a_goodbye_does_not_overtake_what_a_leaving_node_had_accepted() {
    stage(|s, object| {
        let first = s.lose(2.0, |s| s.send(object, Op::Echo, &[], 0));
        let rest = [WINDOW, WINDOW, 0].map(|padding| s.send(object, Op::Echo, &[], padding));
        s.leave(0);
        s.wait(3.0);
        assert!(s.peer(ALICE).is_none(), "it has left");
        assert!(s.delivered(first) && rest.iter().all(|message| s.delivered(*message)));
    });
}

#[test]
fn a_leaving_node_waits_out_any_outage_that_its_lease_outlasts() {
    stage(|s, object| {
        s.cut(0, 2, secs(6.0));
        s.cut(2, 0, secs(6.0));
        let sent = s.send(object, Op::Echo, &[], 0);
        s.leave(0);
        s.wait(9.0);
        assert!(s.delivered(sent));
        assert!(s.peer(ALICE).is_none(), "it has left");
    });
}

#[test]
fn a_leaving_node_waits_out_an_outage_for_a_call_that_has_arrived_and_not_started() {
    stage(|s, object| {
        s.throttle(CAROL, Some(0.0));
        let call = s.echo(object);
        s.wait(3.0);
        s.harmless_outage(0, 2, secs(2.0));
        s.leave(0);
        s.wait(4.0);
        s.throttle(CAROL, None);
        s.wait(2.0);
        assert!(s.delivered(call));
        assert!(s.peer(ALICE).is_none(), "it has left");
    });
}

#[test]
fn a_copy_that_finds_its_batches_accepted_from_another_reads_no_call() {
    stage(|s, object| {
        s.impersonate(2, 0);
        let answered = s.echo(object);
        s.wait(0.1);
        let next = s.echo(object);
        s.wait(12.0);
        assert_eq!((s.outcome(answered), s.delivered(next)), (Some(Err(OutcomeUnknown)), false));
    });
}

#[test]
fn a_link_that_has_had_trouble_keeps_time_in_hand_for_repairs() {
    for phase in 0..25 {
        stage(|s, object| {
            for outage in [4.0, 7.0] {
                [(0, 2), (2, 0)].into_iter().for_each(|(from, to)| s.cut(from, to, secs(outage)));
                s.wait(20.0 + f64::from(phase) / 10.0);
            }
            assert_eq!(s.try_out(object), Ok(()));
        });
    }
}
