//! Revocation, and the ledger's lease.

use crate::*;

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
fn only_an_object_with_a_gated_message_waits_for_the_ledgers_lease() {
    stage(|s, _| {
        let (own, other) = (s.host(CAROL), s.host(CAROL));
        let ((_, gated), _) = (s.gate(own, true).unwrap(), s.gate(other, true));
        assert_eq!(s.try_out(own), Ok(()));
        let waiting = s.echo(gated);
        assert_eq!((s.try_out(other), s.outcome(waiting)), (Ok(()), None));
        s.extend_tenure(2, secs(5.0));
        s.wait(0.2);
        assert_eq!(s.outcome(waiting), Some(Ok(())));
    });
}

#[test]
fn an_equal_reference_that_needs_no_lease_does_not_pass_a_write_that_waits_for_one() {
    stage(|s, _| {
        let own = s.host(CAROL);
        let (_, gated) = s.gate(own, true).unwrap();
        let (leased, plain) = (s.fetch(gated), s.fetch(own));
        let write = s.send(leased, Op::Echo, &[], 0);
        let alices_read = s.echo(plain);
        s.world.send(s.bob, Op::Echo, &[plain], 0);
        s.wait(0.1);
        let bobs = s.copy_of(plain).unwrap();
        let bobs_read = s.echo(bobs);
        s.wait(1.0);
        assert_eq!([write, alices_read, bobs_read].map(|it| s.delivered(it)), [false; 3]);
        s.extend_tenure(2, secs(5.0));
        s.wait(0.2);
        assert_eq!([write, alices_read, bobs_read].map(|it| s.delivered(it)), [true; 3]);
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

#[test]
fn one_way_sends_to_a_dead_export_begin_to_fail() {
    stage(|s, object| {
        let own = s.host(CAROL);
        let (gate, gated) = s.gate(own, false).unwrap();
        let (question, alices) = s.pipeline(object, Op::Later, &[]);
        s.wait(0.1);
        s.answer(question, Some(gated));
        s.wait(0.1);
        s.revoke(gate);
        s.send(alices, Op::Echo, &[], 0);
        s.wait(0.5);
        let (refused, other) = (s.send(alices, Op::Echo, &[], 0), s.send(object, Op::Echo, &[], 0));
        assert_eq!(s.outcome(refused), Some(Err(Revoked)));
        assert_eq!(s.cap(alices).failure().map(|error| error.kind()), Some(Revoked));
        s.wait(0.1);
        assert!(s.delivered(other));
    });
}

#[test]
fn a_move_whose_ledger_is_deposed_while_it_commits_is_done() {
    stage(|s, _| {
        let (carol, tenure) = (s.peer(CAROL).unwrap(), grano_vat::Tenure::new());
        let (_save, mut drain) = (tenure.errand(), carol.vat().begin_move(tenure.clone(), &[]));
        while !drain.has_cut() {
            assert_eq!(drain.poll(), grano_vat::Progress::Working);
            s.wait(0.1);
        }
        tenure.end(grano_vat::Error::not_delivered("the ledger has moved"));
        s.wait(0.2);
        assert_eq!(drain.poll(), grano_vat::Progress::Done);
    });
}
