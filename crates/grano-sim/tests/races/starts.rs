//! Word of one-way messages, against the ends of sessions and links.

use grano_vat::rules::Rule;
use grano_vat::{Lost, Payload};

use crate::needs::needs;
use crate::*;

#[test]
fn a_goodbye_that_passes_word_of_a_start_does_not_say_that_it_never_started() {
    needs(&[Rule::GoodbyeAwaitsWords], || {
        stage(|s, object| {
            let message = s.send_apart(object);
            s.wait(0.05);
            s.withhold(CAROL.0, ALICE.0, secs(5.0));
            s.echo(object);
            s.wait(0.05);
            s.abandon_link(CAROL.0, ALICE.0);
            s.wait(0.5);
            assert!(s.delivered(message));
            assert_eq!(s.fate(message), Some(Lost { not_started: 0, unconfirmed: 1 }));
        });
    });
}

#[test]
fn nor_does_one_to_a_node_that_took_a_copys_batch_in_place_of_that_word() {
    needs(&[Rule::GoodbyeAwaitsWords], || {
        stage(|s, object| {
            let message = s.send_apart(object);
            s.wait(0.05);
            s.impersonate(CAROL.0, ALICE.0);
            s.echo(object);
            s.wait(0.05);
            s.abandon_link(CAROL.0, ALICE.0);
            s.wait(0.5);
            assert!(s.delivered(message));
            assert_eq!(s.fate(message), Some(Lost { not_started: 0, unconfirmed: 1 }));
        });
    });
}

#[test]
fn a_goodbye_names_the_starts_that_no_batch_has() {
    stage(|s, object| {
        let started = s.send_apart(object);
        s.send(object, Op::Write, &[], 0);
        let waiting = s.send_apart(object);
        s.wait(0.05);
        assert_eq!(s.fate(started), None);
        s.abandon_link(CAROL.0, ALICE.0);
        s.wait(0.5);
        let not_started = Lost { not_started: 1, unconfirmed: 0 };
        assert_eq!((s.fate(started), s.fate(waiting)), (Some(Lost::default()), Some(not_started)));
    });
}

#[test]
fn a_flush_does_not_pass_word_of_a_loss() {
    needs(&[Rule::ReplyFollowsLoss], || {
        stage(|s, object| {
            let cap = s.cap(object);
            s.withhold(CAROL.0, ALICE.0, secs(1.0));
            cap.send(Payload::call("unknown")).unwrap();
            s.wait(0.05);
            let (flush, outcome) = (cap.report_flush(), std::sync::mpsc::channel());
            s.peer(ALICE).unwrap().spawn(async move { outcome.0.send(flush.await).unwrap() }).detach();
            s.wait(2.0);
            assert_eq!(outcome.1.try_recv().unwrap().unwrap_err().kind(), ErrorKind::Invalid);
        });
    });
}
