//! What waits for a slow path must not keep an object beyond its minute.

use grano_sim::{Carrier, Climate, Wants};

use crate::*;

/// Bytes a second.
const RATE: f64 = 200_000.0;

/// Alice holds `count` of Carol's objects, and her path to Carol has just become slow.
fn slow_path(count: usize, script: impl FnOnce(&mut World, Vec<HandleId>)) {
    let mut world = World::new(Setup { carrier: Carrier::Datagrams(Climate::default()), ..Setup::default() });
    let objects =
        (0..count).map(|index| world.open(Tenant(0, index % 2), Tenant(2, index / 2 % 2))).collect();
    world.advance(secs(2.0));
    world.squeeze(ALICE.0, CAROL.0, RATE, secs(0.05));
    script(&mut world, objects);
    assert_eq!(world.finish(), Vec::<String>::new());
}

/// One message to each object, which takes the path a second for every ten.
fn flood(world: &mut World, objects: &[HandleId], wants: Wants) -> Vec<MessageId> {
    let manner = Manner { wants, padding: RATE as usize / 10, ..Manner::default() };
    objects.iter().map(|&object| world.post(object, Op::Echo, &[], manner).0).collect()
}

#[test]
fn a_release_passes_output_that_does_not_name_its_import() {
    slow_path(81, |world, objects| {
        let last = *flood(world, &objects[1..], Wants::Nothing).last().unwrap();
        world.release(objects[0]);
        world.advance(secs(1.5));
        assert!(world.is_freed(objects[0]) && !world.delivered(last));
    });
}

#[test]
fn a_release_stays_behind_unsealed_frames_that_name_its_import() {
    slow_path(22, |world, objects| {
        flood(world, &objects[2..], Wants::Nothing);
        let call = world.call(objects[0], Op::Echo, &[]);
        world.send(objects[5], Op::Echo, &[objects[1]], 0);
        world.release(objects[0]);
        world.release(objects[1]);
        world.advance(secs(5.0));
        assert_eq!(world.outcome(call), Some(Ok(())));
        assert_eq!(world.cap(world.copy_of(objects[1]).unwrap()).failure(), None);
    });
}

#[test]
fn every_call_works_or_fails_in_time_and_a_death_then_still_frees_its_object_within_the_minute() {
    slow_path(600, |world, objects| {
        let calls = flood(world, &objects, Wants::Reply);
        objects.iter().for_each(|&object| world.release(object));
        world.advance(secs(17.0));
        for &call in &calls {
            let expected = if world.delivered(call) { Ok(()) } else { Err(ErrorKind::Overloaded) };
            assert_eq!(world.outcome(call), Some(expected));
        }
        assert!(calls.iter().filter(|&&call| world.delivered(call)).count() > 90);
        world.kill(ALICE.0);
        world.advance(secs(43.0));
        assert!(objects.iter().all(|&object| world.is_freed(object)));
    });
}

#[test]
fn one_way_messages_are_refused_and_then_break_their_session_rather_than_wait_for_ever() {
    slow_path(1200, |world, objects| {
        flood(world, &objects[1..], Wants::Nothing);
        objects[1..].iter().for_each(|&object| world.release(object));
        world.advance(secs(4.0));
        let refused = world.send(objects[0], Op::Echo, &[], 0);
        assert_eq!(world.outcome(refused), Some(Err(ErrorKind::Overloaded)));
        world.advance(secs(14.0));
        assert_eq!(world.cap(objects[0]).failure().map(|error| error.kind()), Some(NotDelivered));
        world.advance(secs(42.0));
        assert!(objects.iter().all(|&object| world.is_freed(object)));
    });
}

#[test]
fn a_stream_to_one_object_takes_as_long_as_it_needs() {
    slow_path(1, |world, objects| {
        let mut messages = flood(world, &objects.repeat(200), Wants::Nothing);
        messages.push(world.send(objects[0], Op::Create, &[], 20 * RATE as usize));
        messages.push(world.send(objects[0], Op::Echo, &[], 0));
        world.advance(secs(55.0));
        assert!(messages.iter().all(|&message| world.delivered(message)));
    });
}

#[test]
fn a_large_message_gets_its_share_of_a_link_that_stays_full() {
    slow_path(101, |world, objects| {
        let large = world.send(objects[0], Op::Create, &[], 100_000);
        flood(world, &objects[1..], Wants::Nothing);
        world.advance(secs(6.0));
        assert!(world.delivered(large));
    });
}

#[test]
fn messages_wait_for_a_busy_host_for_as_long_as_it_says_so() {
    stage(|s, object| {
        s.throttle(CAROL, Some(0.0));
        let last = (0..200).map(|_| s.send(object, Op::Echo, &[], SMALL)).last().unwrap();
        s.wait(40.0);
        s.throttle(CAROL, None);
        s.wait(2.0);
        assert!(s.delivered(last));
    });
}

#[test]
fn calls_whose_replies_cannot_leave_work_or_fail_in_time() {
    slow_path(600, |world, objects| {
        world.squeeze(ALICE.0, CAROL.0, 1000.0 * RATE, secs(0.05));
        world.squeeze(CAROL.0, ALICE.0, RATE, secs(0.05));
        let calls = flood(world, &objects, Wants::Reply);
        objects.iter().for_each(|&object| world.release(object));
        world.advance(secs(45.0));
        assert!(calls.iter().all(|&call| world.outcome(call).is_some()));
        assert!(objects.iter().all(|&object| world.is_freed(object)));
    });
}
