//! Replies that are made after their method has started.

use crate::*;

fn poll(s: &mut Stage, on: HandleId) -> MessageId {
    let (poll, _) = s.post(on, Ask::Later, &[], Manner::default());
    s.wait(0.1);
    poll
}

#[test]
fn c75_a_long_poll_hears_nothing_after_a_revocation() {
    for host in [CAROL, DAVE] {
        stage(REVOCABLE, |s, _| {
            let document = s.document(host);
            let poll = poll(s, document);
            assert!(!s.has_caller_gone(poll));
            s.revoke_under(&[]);
            assert!(s.has_caller_gone(poll));
            s.answer(poll, None);
            s.wait(0.1);
            assert_eq!(s.outcome(poll), Some(Err(Failed)));
        });
    }
}

#[test]
fn c75_nor_at_a_host_that_never_heard_of_it() {
    stage(REVOCABLE, |s, _| {
        let document = s.document(DAVE);
        let poll = poll(s, document);
        s.cut(CAROL, DAVE, 100.0);
        s.revoke_under(&[]);
        s.answer(poll, None);
        s.wait(0.1);
        assert_eq!(s.outcome(poll), Some(Err(ErrorKind::OutcomeUnknown)));
    });
}

#[test]
fn c75_an_expiry_is_noticed_at_a_host_that_is_cut_off() {
    stage(Grant { lifetime: Some(secs(6.0)), ..REVOCABLE }, |s, _| {
        let document = s.document(DAVE);
        let poll = poll(s, document);
        s.wait(2.0);
        s.cut(CAROL, DAVE, 100.0);
        s.wait(1.5);
        assert!(!s.has_caller_gone(poll));
        s.wait(1.0);
        assert!(s.has_caller_gone(poll));
    });
}

#[test]
fn c75_a_reply_that_was_made_in_time_arrives_after_it() {
    stage(REVOCABLE, |s, folder| {
        let poll = poll(s, folder);
        s.world().set_delay(CAROL.0, ALICE.0, secs(1.0));
        let call = s.call(folder);
        s.answer(poll, None);
        s.wait(0.1);
        s.revoke_under(&[]);
        s.wait(1.5);
        assert_eq!([poll, call].map(|it| s.outcome(it)), [Some(Ok(())); 2]);
    });
}

#[test]
fn c76_a_deposed_home_holds_a_late_reply_back() {
    stage(TICKET, |s, folder| {
        let poll = poll(s, folder);
        s.take_over(CAROL.0, false);
        assert!(s.revoke_under(&[]) < 0.5);
        s.answer(poll, None);
        s.wait(5.0);
        assert_eq!(s.outcome(poll), None);
        s.tell_the_deposed();
        s.wait(0.2);
        assert_eq!(s.outcome(poll), Some(Err(ErrorKind::OutcomeUnknown)));
    });
}

#[test]
fn c76_and_sends_it_if_the_lease_comes_back() {
    stage(TICKET, |s, folder| {
        let poll = poll(s, folder);
        s.lapse(CAROL.0, secs(1.0));
        s.wait(0.5);
        s.answer(poll, None);
        s.wait(0.4);
        assert_eq!(s.outcome(poll), None);
        s.wait(0.4);
        assert_eq!(s.outcome(poll), Some(Ok(())));
    });
}
