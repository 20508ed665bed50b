//! A slow path or disk only delays, and a stranger does not even do that.

use futures_util::FutureExt;

use super::{HOME, Sim, id};
use crate::{Batch, Lease, MemberId, codec, wire::Reply};

fn write_megabytes(sim: &mut Sim, megabytes: usize, within_ms: u64) {
    let mut batch = Batch::new();
    batch.put(b"large", &vec![7; megabytes << 20]);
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
    for megabits in [2, 10] {
        let mut sim = Sim::new(megabits, true);
        sim.net.uplink_bytes_per_ms = Some(megabits * 125);
        let term = sim.status(HOME).unwrap().term;
        // Both keepers' copies take 117 s at 1 Mbit/s.
        let (start, limit) = (sim.now(), 130_000 / megabits);
        write_megabytes(&mut sim, 7, limit);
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
        write_megabytes(&mut sim, 2, 120_000);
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
