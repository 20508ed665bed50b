//! Held gates, and the ledger whose leadership they belong to.

use crate::*;

#[test]
fn c62_a_successor_acknowledges_no_revocation_until_the_old_gates_have_closed() {
    let ends: [fn(&mut Stage); 2] = [|s| s.take_over(CAROL.0, true), |s| s.world().restart(CAROL.0)];
    for end in ends {
        stage(TICKET, |s, _| {
            let document = s.document(DAVE);
            s.cut(CAROL, DAVE, 100.0);
            end(s);
            s.wait(0.1);
            assert!((18.0..18.5).contains(&s.revoke_under(&[document])));
            assert_eq!(s.try_out(document), Err(NotDelivered));
        });
    }
}

#[test]
fn c62_it_does_not_wait_once_nothing_has_been_held_for_a_lease() {
    stage(TICKET, |s, _| {
        let document = s.document(DAVE);
        s.release(document);
        s.wait(45.0);
        s.take_over(CAROL.0, true);
        assert!(s.revoke_under(&[]) < 0.1);
    });
}

#[test]
fn c63_a_lapse_of_the_ledger_s_lease_does_not_delay_a_held_gate() {
    stage(TICKET, |s, folder| {
        let document = s.document(DAVE);
        s.lapse(CAROL.0, secs(7.5));
        s.wait(7.0);
        let waiting = s.call(folder);
        assert_eq!((s.try_out(document), s.outcome(waiting)), (Ok(()), None));
        s.wait(30.0);
        assert_eq!((s.try_out(document), s.outcome(waiting)), (Ok(()), Some(Ok(()))));
    });
}

#[test]
fn c68_a_home_that_never_learns_of_its_successor_stops_renewing() {
    stage(TICKET, |s, _| {
        let document = s.document(DAVE);
        s.take_over(CAROL.0, false);
        assert!((18.0..18.8).contains(&s.revoke_under(&[document])));
        assert_eq!(s.try_out(document), Err(NotDelivered));
    });
}

#[test]
fn c68_nor_does_it_open_a_gate_for_a_new_holder() {
    stage(TICKET, |s, _| {
        let (subfolder, eves) = (s.document(DAVE), s.object(DAVE, EVE));
        s.take_over(CAROL.0, false);
        s.wait(5.0);
        let document = s.fetch(subfolder, eves);
        let piped = s.call(document);
        s.revoke_under(&[]);
        s.wait(30.0);
        assert_eq!(s.outcome(piped), Some(Err(NotDelivered)));
    });
}

#[test]
fn a_ledger_that_is_stuck_ends_only_its_own_gates() {
    stage(TICKET, |s, _| {
        let (lent, own) = (s.document(DAVE), s.own);
        (s.gate, s.folder) = s.share(own, REVOCABLE, ALICE);
        let other = s.document(DAVE);
        s.take_over(CAROL.0, false);
        s.wait(40.0);
        assert_eq!((s.try_out(lent), s.try_out(other)), (Err(NotDelivered), Ok(())));
    });
}

#[test]
fn a_listener_breaks_only_once_all_that_it_was_sent_has_started() {
    let ends: [fn(&mut Stage); 2] = [|s| s.take_over(CAROL.0, true), |s| s.world().remove_peer(CAROL)];
    for end in ends {
        stage(TICKET, |s, folder| {
            // It is watched while it is still a promise, which might have been coming back.
            let bobs = s.object(ALICE, BOB);
            let (question, promise) = s.ask(bobs, Ask::Later, &[]);
            let listener = s.put(folder, promise);
            s.watch(listener);
            s.answer(question, None);
            s.wait(0.4);
            s.world().set_delay(CAROL.0, BOB.0, secs(1.0));
            let notice = s.call(listener);
            s.wait(0.1);
            end(s);
            s.wait(0.5);
            assert!(!s.is_broken(listener) && !s.delivered(notice));
            s.wait(2.0);
            assert!(s.is_broken(listener) && s.delivered(notice));
        });
    }
}

#[test]
fn order_holds_when_a_gift_inherits_a_guard_that_has_no_lease() {
    stage(TICKET, |s, folder| {
        let (bobs, desk) = (s.object(ALICE, BOB), s.object(ALICE, CAROL));
        let listener = s.put(folder, bobs);
        let (returned, own) = (s.fetch(desk, listener), s.own);
        let (_, other_share) = s.share(own, TICKET, ALICE);
        s.cut(CAROL, BOB, 3.0);
        let gift = s.put(other_share, returned);
        // The first passes the guard, and waits in the gift. The second waits at the guard.
        let first = s.call(gift);
        s.lapse(CAROL.0, secs(7.0));
        s.wait(2.0);
        let second = s.call(gift);
        s.wait(8.0);
        assert_eq!([first, second].map(|call| s.outcome(call)), [Some(Ok(())); 2]);
    });
}
