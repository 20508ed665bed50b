//! Gates that another node enforces.

use crate::*;

#[test]
fn c78_writes_that_wait_at_another_node_do_not_start_after_a_revocation() {
    stage(REVOCABLE, |s, _| {
        let document = s.document(DAVE);
        s.world().throttle(DAVE, Some(100.0));
        let manner = Manner { wants: Wants::Nothing, ..Manner::default() };
        let writes: Vec<_> = (0..1000).map(|_| s.post(document, Ask::Keep, &[], manner).0).collect();
        s.wait(0.5);
        assert!(s.revoke_under(&[]) < 0.03, "it takes one round trip");
        let count = |s: &Stage| writes.iter().filter(|&&write| s.delivered(write)).count();
        let before = count(s);
        s.world().throttle(DAVE, None);
        assert_eq!((s.try_out(document), count(s)), (Err(Revoked), before));
        assert!((1..100).contains(&before), "some had started, and most had not: {before}");
    });
}

#[test]
fn c63_a_held_gate_outlasts_idleness_and_outages_of_four_seconds() {
    stage(TICKET, |s, _| {
        let document = s.document(DAVE);
        s.world().set_delay(CAROL.0, DAVE.0, secs(0.075));
        s.world().set_delay(DAVE.0, CAROL.0, secs(0.075));
        // Each outage begins at another point between two heartbeats.
        for round in 0..30 {
            let (one, other) = [(CAROL, DAVE), (CAROL, CAROL), (DAVE, DAVE)][round % 3];
            s.world().harmless_outage(one.0, other.0, secs(4.0));
            s.wait(9.0 + 0.1 * round as f64);
            assert_eq!(s.try_out(document), Ok(()), "round {round}");
        }
    });
}

#[test]
fn c64_two_nodes_hold_each_other_s_gates_while_a_third_is_silent() {
    stage(REVOCABLE, |s, _| {
        let (document, eves) = (s.document(DAVE), s.document(EVE));
        let (daves_own, carols) = (s.host(DAVE), s.object(DAVE, CAROL));
        let (_, daves_folder) = s.share(daves_own, REVOCABLE, ALICE);
        let other = s.fetch(daves_folder, carols);
        s.cut(CAROL, EVE, 100.0);
        s.wait(60.0);
        assert_eq!([document, other, eves].map(|it| s.try_out(it)), [Ok(()), Ok(()), Err(NotDelivered)]);
    });
}

#[test]
fn c65_only_the_redemption_waits_for_a_silent_maker() {
    stage(REVOCABLE, |s, folder| {
        let carols = s.object(CAROL, DAVE);
        let (bobs, direct) = (s.give(carols, BOB), s.give(carols, ALICE));
        s.cut(CAROL, DAVE, 100.0);
        let document = s.fetch(folder, carols);
        let piped = s.call(document);
        assert_eq!((s.try_out(bobs), s.try_out(direct), s.outcome(piped)), (Ok(()), Ok(()), None));
        s.wait(10.0);
        assert_eq!((s.try_out(bobs), s.outcome(piped)), (Ok(()), Some(Err(NotDelivered))));
    });
}

/// Alice gets a document of Bob's out of a folder of Eve's, out of one of Dave's, out of Carol's.
fn far_document(s: &mut Stage) -> HandleId {
    [(DAVE, EVE), (EVE, BOB)].into_iter().fold(s.document(DAVE), |folder, (holder, host)| {
        let item = s.object(holder, host);
        s.fetch(folder, item)
    })
}

#[test]
fn c66_the_last_host_in_a_row_needs_none_of_the_others() {
    stage(REVOCABLE, |s, _| {
        let document = far_document(s);
        [DAVE, EVE].into_iter().for_each(|host| s.world().kill(host.0));
        s.wait(45.0);
        assert_eq!(s.try_out(document), Ok(()));
        assert!(s.revoke_under(&[document]) < 0.03);
        assert_eq!(s.try_out(document), Err(Revoked));
    });
}

#[test]
fn c66_hosts_that_are_cut_off_one_after_another_add_nothing_to_the_wait() {
    stage(REVOCABLE, |s, _| {
        let document = far_document(s);
        [DAVE, EVE, BOB].into_iter().for_each(|host| s.cut(CAROL, host, 100.0));
        assert!((5.0..10.3).contains(&s.revoke_under(&[document])));
        assert_eq!(s.try_out(document), Err(NotDelivered));
    });
}

#[test]
fn c67_heartbeats_that_pass_a_lost_close_do_not_renew_the_gate() {
    for phase in 0..10 {
        // With a shorter lease, Carol would end the link first.
        stage_with(
            |it| lengthen_lease(it, CAROL),
            REVOCABLE,
            |s, _| {
                let document = s.document(DAVE);
                s.wait(2.0 + 0.25 * f64::from(phase));
                s.world().withhold(CAROL.0, DAVE.0, secs(40.0));
                assert!((5.0..10.3).contains(&s.revoke_under(&[document])));
                assert_eq!(s.try_out(document), Err(NotDelivered));
            },
        );
    }
}

#[test]
fn c67_a_close_that_overtakes_its_open_is_final() {
    stage(REVOCABLE, |s, folder| {
        let carols = s.object(CAROL, DAVE);
        s.wait(1.0);
        let (call, document) = s.ask(folder, Ask::Later, &[]);
        s.world().withhold(CAROL.0, DAVE.0, secs(2.0));
        s.answer(call, Some(carols.into()));
        let piped = s.call(document);
        s.wait(0.5);
        assert_eq!(s.outcome(piped), None);
        assert!(s.revoke_under(&[]) < 0.5);
        s.wait(2.0);
        assert_eq!((s.outcome(piped), s.try_out(document)), (Some(Err(Revoked)), Err(Revoked)));
    });
}

#[test]
fn c69_the_shorter_lease_is_the_term() {
    for patient in [DAVE, CAROL] {
        stage_with(
            |it| lengthen_lease(it, patient),
            REVOCABLE,
            |s, _| {
                let document = s.document(DAVE);
                s.world().cut(CAROL.0, DAVE.0, secs(100.0));
                assert!((5.0..10.3).contains(&s.revoke_under(&[document])));
                assert_eq!(s.try_out(document), Err(NotDelivered));
            },
        );
    }
}

#[test]
fn c69_a_maker_whose_link_has_ended_still_waits_for_its_holder() {
    stage(REVOCABLE, |s, _| {
        let document = s.document(DAVE);
        s.cut(CAROL, DAVE, 100.0);
        s.world().abandon_link(CAROL.0, DAVE.0);
        assert!((5.0..10.3).contains(&s.revoke_under(&[document])));
        assert_eq!(s.try_out(document), Err(NotDelivered));
    });
}

#[test]
fn c69_a_holder_that_slept_through_a_revocation_starts_nothing_that_it_had_queued() {
    stage(REVOCABLE, |s, _| {
        let document = s.document(DAVE);
        s.world().throttle(DAVE, Some(0.0));
        let queued = s.call(document);
        s.wait(0.1);
        s.world().pause(DAVE.0, secs(10.5));
        s.world().throttle(DAVE, None);
        assert!(s.revoke_under(&[]) < 10.3);
        s.wait(2.0);
        assert!(!s.delivered(queued));
    });
}

#[test]
fn c69_a_grant_expires_at_a_holder_that_is_cut_off() {
    stage(Grant { lifetime: Some(secs(6.0)), ..REVOCABLE }, |s, _| {
        let document = s.document(DAVE);
        s.cut(CAROL, DAVE, 100.0);
        let mut calls = Vec::new();
        while s.world().now() < secs(6.5) {
            calls.push((s.world().now(), s.call(document)));
            s.wait(0.005);
        }
        let (failed_from, call) = *calls.iter().find(|(_, call)| !s.delivered(*call)).unwrap();
        assert!(failed_from > secs(5.8) && s.outcome(call) == Some(Err(Revoked)), "{failed_from:?}");
    });
}

#[test]
fn c70_a_gate_that_nothing_uses_lasts_while_a_certificate_names_it() {
    stage(REVOCABLE, |s, folder| {
        let (gate, carols) = (s.gate, s.object(CAROL, DAVE));
        s.world().set_delay(ALICE.0, DAVE.0, secs(1.0));
        let document = s.fetch(folder, carols);
        s.forget(gate);
        s.release(folder);
        let call = s.call(document);
        s.wait(6.0);
        assert_eq!(s.outcome(call), Some(Ok(())));
    });
}

#[test]
fn a_host_that_first_asks_after_a_revocation_is_told_of_it() {
    stage(REVOCABLE, |s, folder| {
        let (gate, document, daves) = (s.gate, s.document(DAVE), s.object(DAVE, EVE));
        s.release(folder);
        s.wait(35.0);
        s.world().set_delay(ALICE.0, EVE.0, secs(1.0));
        let attachment = s.fetch(document, daves);
        s.revoke(gate);
        s.forget(gate);
        let call = s.call(attachment);
        s.wait(10.0);
        assert_eq!(s.outcome(call), Some(Err(Revoked)));
    });
}

#[test]
fn c71_a_document_is_behind_the_gate_wherever_its_host_and_its_holder_are() {
    let [beside_alice, beside_carol] = [Tenant(ALICE.0, 1), Tenant(CAROL.0, 1)];
    for holder in [ALICE, beside_carol, CAROL] {
        for host in [DAVE, ALICE, beside_alice, beside_carol, CAROL] {
            stage(REVOCABLE, |s, folder| {
                s.folder = s.give(folder, holder);
                let document = s.document(host);
                let bobs = s.give(document, BOB);
                assert_eq!([document, bobs].map(|it| s.try_out(it)), [Ok(()); 2]);
                s.revoke_under(&[document, bobs]);
                assert_eq!(
                    [document, bobs].map(|it| s.try_out(it)),
                    [Err(Revoked); 2],
                    "{holder:?}, {host:?}"
                );
            });
        }
    }
}

#[test]
fn a_listener_goes_home_while_its_holder_is_redeeming_it() {
    stage(REVOCABLE, |s, folder| {
        let (bobs, desk, own) = (s.object(ALICE, BOB), s.object(CAROL, BOB), s.own);
        let (listener, (_, other_share)) = (s.put(folder, bobs), s.grant(own, REVOCABLE));
        let (for_argument, argument) = s.ask(other_share, Ask::Later, &[]);
        let (for_target, target) = s.ask(desk, Ask::Later, &[]);
        let (call, _) = s.post(target, Ask::Keep, &[argument.into()], Manner::default());
        s.answer(for_argument, Some(listener.into()));
        s.wait(0.4);
        // This call has Carol redeem it, which takes longer than the target's answer.
        s.call(argument);
        s.answer(for_target, None);
        s.wait(0.4);
        let at_home = s.argument(call).unwrap();
        assert_eq!(s.try_out(at_home), Ok(()));
    });
}

#[test]
fn a_revoked_reference_says_so_however_late_it_is_first_used() {
    for seconds in [1.0, 33.0, 37.0, 42.0, 60.0] {
        for is_passed_on in [false, true] {
            stage(REVOCABLE, |s, folder| {
                let (alices, eves) = (s.document(ALICE), s.object(ALICE, EVE));
                let (document, gate) = (s.fetch(alices, eves), s.gate);
                s.revoke_under(&[]);
                [folder, alices].into_iter().for_each(|handle| s.release(handle));
                s.forget(gate);
                s.wait(seconds);
                let document = if is_passed_on { s.give(document, BOB) } else { document };
                assert_eq!(s.try_out(document), Err(Revoked), "{seconds} {is_passed_on}");
            });
        }
    }
}
