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

/// The same, straight to the end of the link's output, where a node's own messages go if they have references.
fn flood_the_link(s: &mut Stage, seconds: usize) -> MessageId {
    s.peer(ALICE).unwrap().set_the_nodes();
    let object = s.object;
    (0..seconds).map(|_| s.send(object, Op::Echo, &[object], RATE as usize)).last().unwrap()
}

#[test]
fn a_release_passes_output_that_does_not_name_its_import() {
    slow_path(1, |s, objects| {
        let last = flood_the_link(s, 40);
        s.release(objects[0]);
        s.wait(15.0);
        assert!(s.is_freed(objects[0]) && !s.delivered(last));
        s.wait(45.0);
    });
}

#[test]
fn a_release_follows_the_frames_that_name_its_import_and_no_later_ones() {
    slow_path(2, |s, objects| {
        flood_the_link(s, 15);
        let (call, object) = (s.echo(objects[0]), s.object);
        s.send(object, Op::Echo, &[objects[1]], 0);
        let last = flood_the_link(s, 30);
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
        let last = flood_the_link(s, 50);
        let copy = s.share();
        let read = s.echo(copy);
        s.wait(45.0);
        assert!(!s.delivered(last), "the path was not slow enough");
        s.wait(55.0);
        assert_eq!(s.outcome(read), Some(Ok(())));
    });
}

#[test]
fn an_object_whose_last_message_is_sent_beside_a_backlog_is_freed_in_time() {
    slow_path(0, |s, _| {
        let neighbours = s.open(Tenant(ALICE.0, 1), Tenant(CAROL.0, 1));
        let last = flood(s, 50);
        let call = s.echo(neighbours);
        s.release(neighbours);
        s.wait(10.0);
        assert_eq!(s.outcome(call), Some(Ok(())));
        s.wait(10.0);
        assert!(s.is_freed(neighbours) && !s.delivered(last));
        s.wait(100.0);
    });
}

#[test]
fn a_neighbours_small_call_passes_the_unsealed_part_of_a_backlog() {
    slow_path(0, |s, _| {
        let (object, neighbours) = (s.object, s.open(Tenant(ALICE.0, 1), Tenant(CAROL.0, 1)));
        s.wait(3.0);
        let manner = Manner { wants: Wants::Nothing, padding: 1000, ..Manner::default() };
        let last = (0..1000).map(|_| s.post(object, Op::Echo, &[], manner).0).last().unwrap();
        for _ in 0..5 {
            s.wait(2.0);
            let call = s.echo(neighbours);
            s.wait(2.5);
            assert_eq!(s.outcome(call), Some(Ok(())));
        }
        assert!(!s.delivered(last));
        s.wait(60.0);
    });
}

#[test]
fn a_certificate_does_not_expire_behind_a_backlog() {
    slow_path(0, |s, _| {
        let (other, bob) = (s.open(ALICE, CAROL), s.bob);
        flood(s, 50);
        s.send(other, Op::Echo, &[bob], 0);
        s.wait(120.0);
        let copy = s.copy_of(bob).unwrap();
        assert_eq!(s.try_out(copy), Ok(()));
    });
}

#[test]
fn a_large_message_takes_turns_with_a_backlog_of_small_ones() {
    slow_path(1, |s, objects| {
        let last = flood(s, 50);
        let large = s.send(objects[0], Op::Echo, &[], 2 * SMALL);
        s.wait(45.0);
        assert!(s.delivered(large) && !s.delivered(last));
        s.wait(75.0);
    });
}

#[test]
fn a_call_passes_a_backlog_of_replies() {
    slow_path(1, |s, objects| {
        let (alices, manner) = (s.open(CAROL, ALICE), Manner { padding: RATE as usize, ..Manner::default() });
        let last = (0..50).map(|_| s.post(alices, Op::Echo, &[], manner).0).last().unwrap();
        s.wait(2.0);
        let call = s.echo(objects[0]);
        s.wait(35.0);
        assert_eq!((s.outcome(call), s.outcome(last)), (Some(Ok(())), None));
        s.wait(85.0);
    });
}

#[test]
fn a_session_s_call_is_answered_beside_a_backlog_of_another_s_replies() {
    slow_path(0, |s, _| {
        let (alices, neighbours) = (s.open(CAROL, ALICE), s.open(Tenant(CAROL.0, 1), Tenant(ALICE.0, 1)));
        let manner = Manner { padding: RATE as usize, ..Manner::default() };
        let last = (0..50).map(|_| s.post(alices, Op::Echo, &[], manner).0).last().unwrap();
        s.wait(2.0);
        let call = s.echo(neighbours);
        s.wait(35.0);
        assert_eq!((s.outcome(call), s.outcome(last)), (Some(Ok(())), None));
        s.wait(85.0);
    });
}

/// A ledger's heartbeats must be answered within its lease of 2.5 s.
/// While Alice sends Carol `count` messages of `padding` bytes, their nodes' own calls end within a ledger's lease.
fn own_calls_pass(count: usize, padding: usize) {
    slow_path(0, |s, _| {
        let (near, far) = (Tenant(ALICE.0, 1), Tenant(CAROL.0, 1));
        let ways = [s.open(near, far), s.open(far, near)];
        for own in [near, far] {
            s.peer(own).unwrap().set_the_nodes();
        }
        s.wait(5.0);
        let (object, manner) = (s.object, Manner { wants: Wants::Nothing, padding, ..Manner::default() });
        (0..count).for_each(|_| _ = s.post(object, Op::Echo, &[], manner));
        s.wait(10.0);
        for _ in 0..5 {
            let calls = ways.map(|way| s.echo(way));
            s.wait(2.5);
            assert_eq!(calls.map(|call| s.outcome(call)), [Some(Ok(())); 2]);
        }
        s.wait(60.0);
    });
}

#[test]
fn a_node_s_own_calls_and_replies_pass_its_tenants_backlog() {
    own_calls_pass(1000, 500);
}

#[test]
fn a_node_s_own_calls_and_replies_pass_bodies_that_could_go_whole() {
    own_calls_pass(20, 30_000);
}

/// Alice sends three times what the path carries, and then lets go.
#[test]
fn a_steady_overload_of_the_path_is_refused_before_it_keeps_an_object_for_a_minute() {
    slow_path(1, |s, objects| {
        let (manner, mut calls) = (Manner { padding: 80, ..Manner::default() }, Vec::new());
        for second in 0..60 {
            calls.extend((0..300).map(|_| s.post(objects[0], Op::Echo, &[], manner).0));
            s.wait(1.0);
            assert!(second > 7 || calls.iter().all(|&call| s.outcome(call).is_none_or(|it| it.is_ok())));
        }
        s.release(objects[0]);
        s.wait(59.0);
        assert!(s.is_freed(objects[0]));
        let is_judged = |&call: &_| matches!(s.outcome(call), Some(Ok(()) | Err(ErrorKind::Overloaded)));
        assert!(calls.iter().all(is_judged));
    });
}
