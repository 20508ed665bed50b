//! Writes, and the pieces of a snapshot, do not wait for each other's round trips.

use std::time::Duration;

use futures_util::FutureExt;

use super::{HOME, Sim, Verdict, disk::Image};
use crate::{Batch, Commit, time::ms, wire::Request};

/// With the simulation's steps, a round trip takes 40 to 50 ms, and messages pass each other.
fn with_far_keepers(seed: u64) -> Sim {
    let mut sim = Sim::new(seed, true);
    (sim.net.least_delay, sim.net.longest_delay) = (16, 9);
    sim
}

fn write(sim: &Sim, key: u16, bytes: usize) -> Commit {
    let mut batch = Batch::new();
    batch.put(&key.to_be_bytes(), &vec![key as u8; bytes]);
    sim.node(HOME).unwrap().own_leadership().unwrap().write(batch)
}

fn expect_commit(sim: &mut Sim, millis: u64, commit: Commit) {
    let write = sim.command(HOME, |_| commit).unwrap();
    sim.expect_within(millis, "the write ends", |_| write.is_finished());
    sim.expect(matches!(write.now_or_never(), Some(Ok(Ok(())))), "it succeeds");
}

/// The mean time of twenty small writes, while others of `bytes` come every 20 ms, and the trace of the packets.
fn small_writes_beside(bytes: usize) -> (Duration, u64) {
    let mut sim = with_far_keepers(0);
    sim.compact_entries = 4096;
    (0..3).for_each(|node| sim.restart(node));
    sim.settle();
    let step = |sim: &mut Sim| {
        let now = sim.now().as_millis();
        if now.is_multiple_of(20) {
            drop(write(sim, (now / 20 % 100) as u16, bytes));
        }
        sim.step();
    };
    (0..200).for_each(|_| step(&mut sim));
    let start = sim.now();
    for _ in 0..20 {
        let mut small = write(&sim, 0, 1);
        while (&mut small).now_or_never().map(Result::unwrap).is_none() {
            assert!(sim.now() < start + ms(10_000), "the write never ends");
            step(&mut sim);
        }
    }
    let mean = (sim.now() - start) / 20;
    assert_eq!(sim.finish(), Ok(()));
    (mean, sim.net.trace)
}

#[test]
fn a_small_write_takes_one_round_trip_beside_25_megabytes_a_second() {
    let [(alone, _), (beside, trace), again] = [1, 500_000, 500_000].map(small_writes_beside);
    assert!(beside <= ms(80) && beside <= alone + ms(5), "{beside:?}, against {alone:?}");
    assert_eq!((beside, trace), again, "it replays exactly");
}

/// How many entries a second hold writes of `bytes` that come every `gap` steps, and their mean time.
fn steady_writes(bytes: usize, gap: usize) -> (f64, Duration) {
    let mut sim = with_far_keepers(0);
    sim.settle();
    let entries = |sim: &Sim| sim.status(HOME).unwrap().applied;
    let (start, before, mut waiting, mut times) = (sim.now(), entries(&sim), Vec::new(), Vec::new());
    for step in 0..600 {
        waiting.extend((step % gap == 0).then(|| (sim.now(), write(&sim, step as u16 % 50, bytes))));
        sim.step();
        let done = waiting.extract_if(.., |(_, commit)| commit.now_or_never().map(Result::unwrap).is_some());
        times.extend(done.map(|(sent, _)| sim.now() - sent));
    }
    let rate = (entries(&sim) - before) as f64 / (sim.now() - start).as_secs_f64();
    assert_eq!(sim.finish(), Ok(()));
    (rate, times.iter().sum::<Duration>() / times.len() as u32)
}

#[test]
fn a_stream_of_small_writes_shares_entries_and_waits_little_for_that() {
    let [(_, rare), (entries, busy), (large_entries, _)] =
        [(400, 7), (400, 1), (70_000, 1)].map(|(bytes, gap)| steady_writes(bytes, gap));
    assert!(entries < 75.0 && large_entries > 180.0, "{entries} and {large_entries} a second");
    assert!(busy < rare + ms(10), "{busy:?}, against {rare:?}");
}

fn refilling(seed: u64, megabytes: u16) -> (Sim, impl Fn(&Sim) -> bool) {
    let mut sim = with_far_keepers(seed);
    let last = (0..10 * megabytes).map(|key| write(&sim, key, 100_000)).reduce(|_, last| last).unwrap();
    expect_commit(&mut sim, 20_000, last);
    let applied = |sim: &Sim, node| sim.status(node).map_or(0, |it| it.applied);
    let goal = applied(&sim, HOME) + 3 * sim.compact_entries;
    sim.expect_within(60_000, "the log is compacted", |sim| applied(sim, HOME) >= goal);
    sim.swap_disk(2, Image::default());
    sim.start(2);
    (sim, move |sim: &Sim| applied(sim, 2) >= goal)
}

#[test]
fn a_far_keeper_that_was_wiped_gets_30_megabytes_in_two_seconds() {
    let (mut sim, has_copy) = refilling(0, 30);
    sim.expect_within(5000, "its first records come", |sim| {
        !sim.computers[2].disk.records(super::id(HOME)).is_empty()
    });
    sim.expect_within(2000, "it has its copy", has_copy);
    assert_eq!(sim.finish(), Ok(()));
}

#[test]
fn a_copy_is_whole_after_lost_late_and_repeated_pieces_and_a_restart() {
    for seed in 0..4 {
        let (mut sim, has_copy) = refilling(seed, 9);
        sim.net.trouble_percent = 2;
        sim.run(400 + 300 * seed);
        sim.restart(2);
        sim.expect_within(200_000, "it has its copy", has_copy);
        assert_eq!(sim.finish(), Ok(()), "seed {seed}");
    }
}

/// Raft refuses a write while its own lease has lapsed, between one that it holds and one that it takes.
pub(super) fn write_refused_inside_the_window(seed: u64) -> Verdict {
    let mut sim = with_far_keepers(seed);
    let write_one_then_run = |sim: &mut Sim, millis| {
        (sim.checker.writing, sim.checker.is_eager) = (true, true);
        sim.step();
        sim.checker.writing = false;
        sim.run(millis);
    };
    write_one_then_run(&mut sim, 1000);
    sim.net.block(|_, to, _| to == HOME);
    write_one_then_run(&mut sim, 3000);
    write_one_then_run(&mut sim, 100);
    sim.net.heal();
    sim.net
        .block(|_, _, it| matches!(it, Some(Request::Append { request, .. }) if !request.entries.is_empty()));
    sim.run(2500);
    write_one_then_run(&mut sim, 100);
    sim.finish()
}

#[test]
fn writes_that_are_proposed_again_after_an_election_keep_their_order() {
    for seed in 0..5 {
        let mut sim = with_far_keepers(seed);
        sim.checker.is_eager = true;
        sim.run(200 + 5 * seed);
        sim.net.isolate(HOME);
        sim.run(3900);
        sim.net.heal();
        sim.expect_write(5000, &[HOME]);
        sim.expect(sim.checker.leaderships == 1, "the first leadership goes on");
        assert_eq!(sim.finish(), Ok(()), "seed {seed}");
    }
}

#[test]
fn steady_writes_turn_to_the_other_keeper_when_one_falls_silent() {
    for keeper in [1, 2] {
        let mut sim = with_far_keepers(0);
        sim.checker.is_eager = true;
        sim.run(2000);
        sim.net.block(move |_, to, request| to == keeper && matches!(request, Some(Request::Append { .. })));
        for key in 0..100 {
            drop(write(&sim, key, 1));
            sim.run(10);
        }
        (0..10).for_each(|_| sim.expect_write(160, &[HOME]));
        assert_eq!(sim.finish(), Ok(()));
    }
}

/// Writes 5 MB a second for as long as the home leads.
fn run_loaded(sim: &mut Sim, millis: u64) {
    for key in 0..millis / 20 {
        if sim.node(HOME).unwrap().own_leadership().is_some() {
            drop(write(sim, key as u16 % 50, 100_000));
        }
        sim.run(20);
    }
}

#[test]
fn a_home_with_a_full_window_outlasts_four_seconds_of_outage() {
    let outages: [fn(&mut Sim); 4] = [
        |sim| sim.pause(HOME),
        |sim| sim.net.isolate(HOME),
        |sim| sim.net.block(|from, _, _| from == HOME),
        |sim| sim.net.block(|_, to, _| to == HOME),
    ];
    for (seed, outage) in (0..48).zip(outages.iter().cycle()) {
        let mut sim = with_far_keepers(seed);
        run_loaded(&mut sim, 1000 + 60 * seed);
        outage(&mut sim);
        run_loaded(&mut sim, 4000);
        sim.net.heal();
        sim.resume(HOME, false);
        run_loaded(&mut sim, 3000);
        sim.settle();
        sim.expect(sim.checker.leaderships == 1, "the first leadership goes on");
        assert_eq!(sim.finish(), Ok(()), "seed {seed}");
    }
}

#[test]
fn a_far_keeper_that_restarts_catches_up_with_steady_writes() {
    for seed in 0..4 {
        let mut sim = with_far_keepers(seed);
        run_loaded(&mut sim, 1000);
        sim.kill(2);
        run_loaded(&mut sim, 100 + 1500 * seed);
        sim.start(2);
        run_loaded(&mut sim, 5000);
        sim.expect(sim.is_in_step(2), "it is in step");
        assert_eq!(sim.finish(), Ok(()), "seed {seed}");
    }
}
