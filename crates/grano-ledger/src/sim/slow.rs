//! A slow path or disk only delays, and a stranger does not even do that.

use futures_util::FutureExt;

use super::{HOME, Sim, disk::Image, id};
use crate::{Batch, Lease, MemberId, codec, wire::Reply};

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
