//! A backlog on a slow path delays only what must follow it.

use grano_sim::{Carrier, Climate, Wants};

use crate::*;

/// Bytes a second.
const RATE: f64 = 20_000.0;

/// Alice holds `count` more of Carol's objects, and her path to Carol has just become slow.
fn slow_path(count: usize, script: impl FnOnce(&mut Stage, Vec<HandleId>)) {
    let mut s = Stage::with(Setup { carrier: Carrier::Datagrams(Climate::default()), ..Setup::default() });
    let objects = (0..count).map(|_| s.open(ALICE, CAROL)).collect();
    s.wait(2.0);
    s.squeeze(ALICE.0, CAROL.0, RATE, secs(0.05));
    script(&mut s, objects);
    assert_eq!(s.finish(), Vec::<String>::new());
}

/// Writes to the stage's object for as many seconds as the path takes over it. Returns the last write.
fn flood(s: &mut Stage, seconds: usize) -> MessageId {
    let (object, manner) =
        (s.object, Manner { wants: Wants::Nothing, padding: RATE as usize, ..Manner::default() });
    (0..seconds).map(|_| s.post(object, Op::Echo, &[], manner).0).last().unwrap()
}

#[test]
fn a_release_passes_output_that_does_not_name_its_import() {
    slow_path(1, |s, objects| {
        let last = flood(s, 40);
        s.release(objects[0]);
        s.wait(15.0);
        assert!(s.is_freed(objects[0]) && !s.delivered(last));
        s.wait(45.0);
    });
}

#[test]
fn a_release_follows_the_frames_that_name_its_import_and_no_later_ones() {
    slow_path(2, |s, objects| {
        flood(s, 15);
        let (call, object) = (s.echo(objects[0]), s.object);
        s.send(object, Op::Echo, &[objects[1]], 0);
        let last = flood(s, 30);
        objects.iter().for_each(|&object| s.release(object));
        s.wait(30.0);
        assert_eq!(s.outcome(call), Some(Ok(())));
        assert_eq!(s.cap(s.copy_of(objects[1]).unwrap()).failure(), None);
        assert!(s.is_freed(objects[0]) && !s.delivered(last));
        s.wait(40.0);
    });
}

#[test]
fn a_hand_off_waits_for_its_giver_s_writes_for_as_long_as_they_keep_arriving() {
    slow_path(0, |s, _| {
        let last = flood(s, 50);
        let copy = s.share();
        let read = s.echo(copy);
        s.wait(45.0);
        assert!(!s.delivered(last), "the path was not slow enough");
        s.wait(45.0);
        assert_eq!(s.outcome(read), Some(Ok(())));
    });
}
