//! A slow path or disk only delays, and a stranger does not even do that.

use futures_util::FutureExt;

use super::{HOME, Sim, disk::Image, id};
use crate::{
    Batch, Lease, MemberId, Phase, codec,
    time::ms,
    wire::{Reply, Request},
};

fn write_kib(sim: &mut Sim, kib: usize, within_ms: u64) {
    let mut batch = Batch::new();
    batch.put(b"large", &vec![7; kib << 10]);
    let commit = sim.node(HOME).unwrap().own_leadership().unwrap().write(batch);
    let write = sim.command(HOME, |_| commit).unwrap();
    sim.expect_within(within_ms, "the large write ends", |_| write.is_finished());
    sim.expect(matches!(write.now_or_never(), Some(Ok(Ok(())))), "it succeeds");
}

fn expect_first_leadership(mut sim: Sim) {
    sim.expect(sim.checker.leaderships == 1, "the first leadership goes on");
    assert_eq!(sim.finish(), Ok(()));
}

#[test]
fn a_large_write_crosses_a_slow_path_once_and_heartbeats_pass_it() {
    for (kilobits, kib, was_fast) in
        [(10_000, 7168, false), (2000, 7168, false), (2000, 2048, true), (500, 512, true), (200, 200, false)]
    {
        let mut sim = Sim::new(kilobits, true);
        if was_fast {
            write_kib(&mut sim, 4096, 5000);
            sim.run(2000);
        }
        sim.net.uplink_bytes_per_ms = Some(kilobits / 8);
        let term = sim.status(HOME).unwrap().term;
        // The time for both keepers' copies, and a tenth more.
        let (start, limit) = (sim.now(), 2 * 1024 * kib as u64 * 8 / kilobits * 11 / 10);
        write_kib(&mut sim, kib, limit);
        sim.run(limit.saturating_sub((sim.now() - start).as_millis() as u64));
        sim.expect(sim.status(HOME).unwrap().term == term, "there is no election");
        sim.expect(matches!(sim.checker.lease(HOME), Some(Lease::Until(_))), "the home has its lease");
        expect_first_leadership(sim);
    }
}

/// The home wins the election with that write in its log, or a keeper does and hands back.
#[test]
fn an_outage_in_the_middle_of_a_large_write_ends_no_leadership() {
    for (seed, millis) in (0..48).zip([3000, 3300, 3600, 4000].into_iter().cycle()) {
        let mut sim = Sim::new(seed, true);
        (sim.net.uplink_bytes_per_ms, sim.net.least_delay) = (Some(500), 60);
        let mut batch = Batch::new();
        batch.put(b"large", &vec![7; 4 << 20]);
        drop(sim.node(HOME).unwrap().own_leadership().unwrap().write(batch));
        sim.run(1000);
        sim.net.isolate(HOME);
        sim.run(millis);
        sim.net.heal();
        write_kib(&mut sim, 1, 60_000);
        sim.net.uplink_bytes_per_ms = None;
        expect_first_leadership(sim);
    }
}

/// As when the home is short of CPU. Each heartbeat is answered after twice the `delay`.
fn answered_late(delay: u64) -> Sim {
    let mut sim = Sim::new(delay, true);
    sim.checker.writing = false;
    sim.run(2000);
    // By steps, so that the keepers are never without a heartbeat for long.
    while sim.net.home_delay < delay {
        sim.net.home_delay += 500;
        sim.run(500);
    }
    sim
}

#[test]
fn a_home_whose_heartbeats_are_answered_late_keeps_its_leadership() {
    for (delay, millis) in [(1000, 40_000), (2000, 12_000)] {
        let mut sim = answered_late(delay);
        sim.run(millis);
        (sim.net.home_delay, sim.checker.writing) = (0, true);
        sim.expect_write(8000, &[HOME]);
        expect_first_leadership(sim);
    }
}

#[test]
fn writes_go_on_over_a_long_path_after_a_timeout_and_after_a_pause() {
    let mut sim = answered_late(1000);
    sim.checker.writing = true;
    sim.net.block(|_, _, request| matches!(request, Some(Request::Append { request, .. }) if !request.entries.is_empty()));
    sim.run(6000);
    sim.net.heal();
    sim.expect_write(20_000, &[HOME]);
    sim.checker.writing = false;
    sim.run(15_000);
    sim.checker.writing = true;
    sim.expect_write(10_000, &[HOME]);
    sim.net.home_delay = 0;
    expect_first_leadership(sim);
}

#[test]
fn a_home_whose_leases_all_come_too_late_gives_up() {
    let mut sim = answered_late(2000);
    let first = sim.node(HOME).unwrap().own_leadership().unwrap();
    sim.expect_within(17_000, "its callers stop waiting", |_| first.is_ended());
    (sim.net.home_delay, sim.checker.writing) = (0, true);
    assert_eq!(sim.finish(), Ok(()));
}

#[test]
fn a_keeper_takes_over_from_a_home_that_is_too_far_to_serve_and_keeps_it_until_that_is_near() {
    for delay in [1100, 1250, 1500, 2000, 2500] {
        let mut sim = answered_late(delay);
        (sim.net.home_delay, sim.checker.writing) = (delay, true);
        sim.expect_write(35_000, &[1, 2]);
        let leaderships = sim.checker.leaderships;
        sim.run(40_000);
        sim.expect(sim.checker.leaderships == leaderships, "the keeper's leadership goes on");
        sim.net.home_delay = 0;
        assert_eq!(sim.finish(), Ok(()), "at {delay} ms");
    }
}

#[test]
fn a_keeper_restarts_beside_a_home_that_is_too_far_to_serve() {
    for (delay, before) in [(1100, 3000), (1500, 3000), (2500, 3000), (1500, 40_000)] {
        for keeper in [1, 2] {
            let mut sim = answered_late(delay);
            (sim.net.home_delay, sim.checker.writing) = (delay, true);
            sim.run(before);
            sim.restart(keeper);
            sim.run(100);
            sim.expect_write(60_000, &[1, 2]);
            sim.net.home_delay = 0;
            assert_eq!(sim.finish(), Ok(()), "at {delay} ms, after {before} ms");
        }
    }
}

#[test]
fn a_home_does_not_fall_silent_for_keepers_that_are_near_and_slow_to_sync() {
    let mut sim = Sim::new(0, true);
    let term = sim.status(HOME).unwrap().term;
    [1, 2].into_iter().for_each(|node| sim.computers[node].disk.set_sync_time(ms(4000)));
    (0..10).for_each(|_| sim.expect_write(15_000, &[HOME]));
    sim.expect(sim.status(HOME).unwrap().term == term, "there is no election");
    expect_first_leadership(sim);
}

#[test]
fn a_large_write_is_whole_after_lost_late_and_repeated_parts() {
    for seed in 0..4 {
        let mut sim = Sim::new(seed, false);
        sim.net.trouble_percent = 5;
        write_kib(&mut sim, 2048, 120_000);
        expect_first_leadership(sim);
    }
}

#[test]
fn a_write_ends_though_every_sync_takes_six_seconds() {
    let mut sim = Sim::cold(0, true, &[]);
    sim.settle();
    let mark = sim.checker.proposed();
    for _ in 0..6 {
        sim.computers[HOME].disk.stall(1200);
        sim.run(6005);
    }
    sim.expect(sim.checker.acknowledged_by(HOME) > mark, "a write is acknowledged");
    expect_first_leadership(sim);
}

#[test]
fn a_long_request_is_refused_unread_unless_a_member_sent_it() {
    let sim = Sim::new(0, true);
    let refusal = |from| {
        let reply = sim.node(HOME).unwrap().handle(from, vec![0xc1; 100_000]).now_or_never().unwrap();
        codec::decode::<Reply>(&reply).unwrap().err().unwrap()
    };
    assert!(refusal(id(1)).starts_with("bad request"));
    assert!(refusal(MemberId([99; 32])).ends_with("is not a member of any group here"));
}

#[test]
fn a_refill_ends_though_each_piece_waits_six_seconds_for_the_disk() {
    let mut sim = Sim::new(0, true);
    for key in ["large 1", "large 2", "large 3"] {
        let mut batch = Batch::new();
        batch.put(key.as_bytes(), &vec![7; 1100 << 10]);
        let commit = sim.node(HOME).unwrap().own_leadership().unwrap().write(batch);
        let write = sim.command(HOME, |_| commit);
        assert_eq!(sim.outcome(write), Ok(()));
    }
    let applied = |sim: &Sim, node| sim.status(node).map_or(0, |it| it.applied);
    let goal = applied(&sim, HOME) + 3 * sim.compact_entries;
    sim.expect_within(60_000, "the log is compacted", |sim| applied(sim, HOME) >= goal);
    sim.checker.writing = false;
    sim.swap_disk(2, Image::default());
    sim.start(2);
    for _ in 0..20 {
        sim.computers[2].disk.stall(1200);
        sim.run_until(6005, |sim| applied(sim, 2) >= goal);
    }
    sim.expect(applied(&sim, 2) >= goal, "the keeper has its copy");
    expect_first_leadership(sim);
}

/// A home with a megabyte of records has just been given keepers, whose copies take its path over half a minute.
fn joining_slowly(seed: u64, is_compacted: bool) -> Sim {
    let mut sim = Sim::cold(seed, true, &[]);
    sim.compact_entries = if is_compacted { 24 } else { 100_000 };
    sim.settle();
    write_kib(&mut sim, 1024, 5000);
    let goal = sim.status(HOME).unwrap().applied + 3 * 24;
    sim.expect_within(60_000, "more is written", |sim| sim.status(HOME).unwrap().applied >= goal);
    (sim.keepers, sim.net.uplink_bytes_per_ms) = (vec![1, 2], Some(60));
    sim.restart(HOME);
    sim
}

fn has_keepers(sim: &Sim) -> bool {
    sim.status(HOME).is_some_and(|home| home.members.len() == 3)
}

#[test]
fn writes_go_on_while_the_first_keepers_copy_the_ledger() {
    for is_compacted in [true, false] {
        let mut sim = joining_slowly(0, is_compacted);
        for _ in 0..45 {
            sim.expect_write(3000, &[HOME]);
            sim.run(1000);
            sim.expect(has_keepers(&sim) || !sim.is_in_step(1), "a keeper to be does not pass for a member");
        }
        sim.expect_within(20_000, "they have joined", Sim::is_whole);
        assert_eq!(sim.finish(), Ok(()));
    }
}

#[test]
fn a_power_cut_while_the_first_keepers_copy_the_ledger_needs_no_force() {
    for (seed, node) in (0..12).zip([HOME, 1].into_iter().cycle()) {
        let mut sim = joining_slowly(seed, seed % 4 < 2);
        sim.run(30_000 + 1000 * seed);
        sim.cut_power(node);
        sim.start(node);
        sim.expect_within(90_000, "they have joined", Sim::is_whole);
        assert_eq!(sim.finish(), Ok(()), "seed {seed}");
    }
}

#[test]
fn a_home_that_is_put_back_behind_a_keeper_to_be_can_be_forced_on_from_that() {
    let mut sim = joining_slowly(0, true);
    let snapshot = sim.copy_disk(HOME);
    sim.expect_within(60_000, "a keeper has the records", |sim| {
        [1, 2].into_iter().any(|node| sim.status(node).unwrap().applied > 0)
    });
    sim.expect(!has_keepers(&sim), "it is no member yet");
    sim.swap_disk(HOME, snapshot);
    sim.net.uplink_bytes_per_ms = None;
    sim.start(HOME);
    sim.expect_within(8000, "the home refuses to go on", |sim| sim.phase(HOME) == Some(Phase::Lost));
    sim.checker.forget_terms();
    sim.checker.stale_starts_allowed = 1;
    assert_eq!(sim.force(HOME), Ok(()));
    sim.expect_within(20_000, "the group is whole", Sim::is_whole);
    sim.expect(sim.checker.stale_starts == 1, "the records are marked stale");
    assert_eq!(sim.finish(), Ok(()));
}

#[test]
fn writes_that_outrun_the_copy_wait_only_for_the_records_when_the_keepers_join() {
    let mut sim = Sim::cold(0, true, &[]);
    sim.compact_entries = 100_000;
    sim.settle();
    write_kib(&mut sim, 256, 5000);
    (sim.keepers, sim.net.uplink_bytes_per_ms) = (vec![1, 2], Some(200));
    sim.restart(HOME);
    sim.expect_write(3000, &[HOME]);
    for _ in 0..40 {
        write_kib(&mut sim, 256, 9000);
        sim.run(500);
    }
    sim.expect(has_keepers(&sim), "they have joined");
    assert_eq!(sim.finish(), Ok(()));
}

#[test]
fn an_idle_group_sends_four_messages_a_second_and_stays_whole() {
    let mut sim = Sim::new(0, true);
    sim.checker.writing = false;
    sim.run(3000);
    let before = sim.net.sent();
    assert!(!sim.run_until(20_000, |sim| !sim.is_whole()));
    assert!((78..=82).contains(&(sim.net.sent() - before)), "{}", sim.net.sent() - before);
    expect_first_leadership(sim);
}
