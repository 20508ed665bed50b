//! Identifiers and their release.

use crate::*;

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
        assert_eq!((s.stats(2).exports, s.stats(0).imports), (1, 2), "the other import is Bob's");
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
fn dropping_a_forged_handle_releases_no_real_import_of_its_number() {
    stage(|s, object| {
        let id = probe::export_id(&s.cap(object)).unwrap();
        drop(probe::forge(&s.cap(object), id));
        s.wait(5.0);
        assert_eq!((s.is_freed(object), s.try_out(object)), (false, Ok(())));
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
fn a_release_does_not_overtake_a_lost_message_that_passes_its_object_home() {
    stage(|s, object| {
        let other = s.another();
        s.lose(2.0, |s| s.send(other, Op::Echo, &[object], 0));
        s.release(object);
        s.wait(1.5);
        assert!(!s.is_freed(object));
        s.wait(1.0);
        let home = s.copy_of(object).unwrap();
        assert_eq!(s.try_out(home), Ok(()));
    });
}

#[test]
fn a_guessed_identifier_is_refused_at_once_behind_a_lost_batch() {
    stage(|s, object| {
        s.lose(2.0, |s| s.send(object, Op::Echo, &[], 0));
        let forged = s.forge(object, 999);
        assert_eq!(s.try_out(forged), Err(Refused));
    });
}

#[test]
fn a_release_that_crosses_a_new_sending_leaves_the_export() {
    stage(|s, object| {
        let own = s.host(CAROL);
        let first = s.fetch(own);
        let (question, second) = s.pipeline(object, Op::Later, &[]);
        s.wait(1.0);
        let id = probe::export_id(&s.cap(first));
        s.lose(2.0, |s| s.release(first));
        s.wait(1.0);
        assert_eq!(s.stats(0).releases_sent, 1);
        s.answer(question, Some(own));
        s.release(own);
        s.wait(3.0);
        assert_eq!((probe::export_id(&s.cap(second)), s.try_out(second)), (id, Ok(())));
    });
}
