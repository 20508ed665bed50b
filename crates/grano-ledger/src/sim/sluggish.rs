//! Elections and hand-overs end however slow the disks and paths are, and a disk that hangs is left behind.

use super::{HOME, NODES, Sim, id, outages::for_each_seed, storm::seeds};
use crate::{
    Lease, Phase,
    time::{Clock, ms},
};

fn slow_down(sim: &Sim, nodes: &[usize], millis: u64) {
    nodes.iter().for_each(|&node| sim.computers[node].disk.set_sync_time(ms(millis)));
}

fn speed_up(sim: &mut Sim) {
    slow_down(sim, &[HOME, 1, 2], 0);
    sim.net.least_delay = 0;
}

#[test]
fn a_home_serves_after_a_restart_however_slow_the_syncs() {
    for (keepers, millis) in
        [&[1, 2][..], &[]].into_iter().flat_map(|it| [700, 2200, 6000].map(|ms| (it, ms)))
    {
        for seed in 0..8 {
            let mut sim = Sim::cold(millis + seed, true, keepers);
            sim.settle();
            slow_down(&sim, &[HOME, 1, 2], millis);
            sim.restart(HOME);
            sim.expect_write(8000 + 25 * millis, &[HOME]);
            speed_up(&mut sim);
            assert_eq!(sim.finish(), Ok(()), "{keepers:?}, {millis} ms, seed {seed}");
        }
    }
}

#[test]
fn a_slow_home_takes_its_group_back_once() {
    for millis in [1500, 4000] {
        for_each_seed(true, |sim| {
            sim.kill(HOME);
            sim.expect_within(8000, "a keeper serves", |sim| sim.checker.leaderships == 2);
            slow_down(sim, &[HOME], millis);
            sim.start(HOME);
            sim.run(40_000);
            sim.checker.writing = true;
            sim.expect_write(25 * millis, &[HOME, 1, 2]);
            sim.expect(sim.checker.leaderships <= 3, "the group moves once at most");
            speed_up(sim);
        });
    }
}

#[test]
fn a_far_home_takes_its_group_back_under_steady_writes() {
    (0..10).for_each(take_back_from_afar);
}

fn take_back_from_afar(seed: u64) {
    let mut sim = Sim::new(seed, true);
    sim.kill(HOME);
    sim.expect_write(8000, &[1, 2]);
    (sim.net.longest_delay, sim.net.home_delay, sim.checker.is_eager) = (0, 300, true);
    sim.compact_entries = 4096;
    [1, 2].into_iter().for_each(|keeper| sim.restart(keeper));
    sim.start(HOME);
    sim.command(HOME, |node| async move { node.drain().await });
    sim.expect_write(20_000, &[1, 2]);
    sim.run(3000);
    sim.undrain(HOME);
    sim.expect_write(10_000, &[HOME]);
    (sim.net.home_delay, sim.checker.is_eager) = (0, false);
    assert_eq!(sim.finish(), Ok(()), "seed {seed}");
}

#[test]
fn keepers_take_over_from_a_hung_disk_and_hand_back_once_it_works() {
    for_each_seed(true, |sim| {
        slow_down(sim, &[HOME], 600_000);
        sim.checker.writing = true;
        sim.run(19_000);
        sim.expect(sim.checker.leaderships == 1, "a slow sync moves nothing");
        sim.expect_write(13_000, &[1, 2]);
        sim.run(10_000);
        sim.expect(!sim.is_in_step(HOME) && sim.checker.leaderships == 2, "the home admits it, and waits");
        speed_up(sim);
    });
}

#[test]
fn a_keeper_takes_over_from_a_hung_disk_though_the_other_will_only_vote() {
    for unwilling in [1, 2] {
        let mut sim = Sim::new(0, true);
        sim.node(unwilling).unwrap().set_draining(true);
        slow_down(&sim, &[HOME], 600_000);
        sim.expect_write(35_000, &[3 - unwilling]);
        speed_up(&mut sim);
        assert_eq!(sim.finish(), Ok(()));
    }
}

#[test]
fn a_home_whose_disk_hangs_learns_that_a_keeper_serves() {
    let mut sim = Sim::new(0, true);
    slow_down(&sim, &[HOME], 600_000);
    let waiting = sim.command(HOME, |node| async move { node.until_a_keeper_serves().await }).unwrap();
    sim.expect_within(35_000, "the wait ends", |_| waiting.is_finished());
    sim.expect(sim.checker.leaderships == 2, "a keeper serves");
    speed_up(&mut sim);
    assert_eq!(sim.finish(), Ok(()));
}

#[test]
fn a_home_whose_disk_hangs_keeps_its_lease_if_nobody_can_take_over() {
    for takeover in [false, true] {
        let mut sim = Sim::new(0, takeover);
        if takeover {
            sim.kill(2);
        }
        slow_down(&sim, &[HOME], 600_000);
        sim.run(40_000);
        sim.expect(sim.phase(HOME).is_some_and(|it| it != Phase::Leading), "it admits it");
        sim.expect(matches!(sim.checker.lease(HOME), Some(Lease::Until(_))), "it has its lease");
        speed_up(&mut sim);
        assert_eq!((sim.finish(), sim.checker.leaderships), (Ok(()), 1));
    }
}

#[test]
fn a_home_that_has_fallen_silent_goes_on_if_a_keeper_dies_before_the_takeover() {
    for_each_seed(true, |sim| {
        let has_lease = |sim: &Sim| {
            let now = sim.computers[HOME].clock.now().as_nanos();
            matches!(sim.checker.lease(HOME), Some(Lease::Until(end)) if now < end.into())
        };
        slow_down(sim, &[HOME], 600_000);
        sim.checker.writing = true;
        sim.run(19_000);
        sim.expect_within(6000, "it falls silent", |sim| !has_lease(sim));
        sim.kill(2);
        sim.expect_within(8000, "it has its lease again", has_lease);
        sim.run(30_000);
        sim.expect(has_lease(sim) && sim.checker.leaderships == 1, "it keeps its leadership");
        speed_up(sim);
    });
}

#[test]
fn with_takeover_off_the_home_writes_while_it_reaches_either_keeper() {
    for_each_seed(false, |sim| {
        sim.net.isolate(HOME);
        let leader =
            |sim: &Sim| [1, 2].into_iter().find(|&it| sim.status(it).unwrap().leader == Some(id(it)));
        sim.expect_within(6000, "a keeper leads", |sim| leader(sim).is_some());
        sim.run(500);
        let winner = leader(sim).unwrap();
        sim.net.heal();
        sim.net.separate(HOME, winner);
        sim.checker.writing = true;
        sim.expect_write(10_000, &[HOME]);
        sim.expect(sim.checker.leaderships == 1, "the first leadership goes on");
    });
}

#[test]
fn a_drain_passes_over_an_idle_keeper_whose_disk_hangs() {
    for hung in [1, 2] {
        let mut sim = Sim::new(0, true);
        sim.checker.writing = false;
        sim.run(2000);
        slow_down(&sim, &[hung], 600_000);
        let drain = sim.command(HOME, |node| async move { node.drain().await });
        assert_eq!(sim.outcome(drain), Ok(()));
        sim.checker.writing = true;
        sim.expect_write(2000, &[3 - hung]);
        speed_up(&mut sim);
        assert_eq!(sim.finish(), Ok(()));
    }
}

#[test]
fn a_keeper_does_not_hand_back_to_an_idle_home_whose_disk_hangs() {
    let mut sim = Sim::new(0, true);
    sim.command(HOME, |node| async move { node.drain().await });
    sim.expect_write(3000, &[1, 2]);
    sim.checker.writing = false;
    sim.run(2000);
    slow_down(&sim, &[HOME], 600_000);
    sim.undrain(HOME);
    sim.run(3000);
    sim.checker.writing = true;
    sim.expect_write(1000, &[1, 2]);
    sim.expect(sim.checker.leaderships == 2, "the keeper's leadership goes on");
    speed_up(&mut sim);
    assert_eq!(sim.finish(), Ok(()));
}

#[test]
fn a_drain_waits_for_a_hand_over_on_slow_disks() {
    for millis in [800, 1500] {
        for_each_seed(true, |sim| {
            slow_down(sim, &[HOME, 1, 2], millis);
            let drain = sim.command(HOME, |node| async move { node.drain().await });
            assert_eq!(sim.outcome(drain), Ok(()));
            sim.expect_within(8 * millis, "a keeper serves", |sim| sim.checker.leaderships == 2);
            speed_up(sim);
        });
    }
}

/// Each round gives the members new speeds and one of them a fault. Nothing is sped up before writes must go on.
fn sluggish(seed: u64) -> Result<(), String> {
    let mut sim = Sim::new(seed, !seed.is_multiple_of(4));
    for _ in 0..4 {
        let syncs = [0; 3].map(|_| [0, 300, 1000, 2500][sim.rng.usize(..4)]);
        (0..3).for_each(|node| slow_down(&sim, &[node], syncs[node]));
        sim.net.least_delay = [0, 50, 300][sim.rng.usize(..3)];
        let (node, span) = (sim.rng.usize(..3), sim.rng.u64(..9000));
        match sim.rng.u8(..5) {
            0 => sim.kill(node),
            1 => (0..NODES).for_each(|node| sim.cut_power(node)),
            2 => sim.pause(node),
            3 => sim.net.isolate(node),
            _ => drop(sim.command(node, |node| async move { node.drain().await })),
        }
        sim.run(span);
        sim.net.heal();
        (0..3).for_each(|node| slow_down(&sim, &[node], syncs[node]));
        sim.resume(node, false);
        (0..NODES).for_each(|node| sim.start(node));
        sim.undrain(node);
        let limit = 15_000 + 20 * (syncs.into_iter().max().unwrap() + sim.net.least_delay);
        let leaderships = sim.checker.leaderships;
        (0..3).for_each(|_| sim.expect_write(limit, &[HOME, 1, 2]));
        sim.run(10_000);
        sim.expect(sim.checker.leaderships <= leaderships + 2, "the group does not move back and forth");
    }
    speed_up(&mut sim);
    sim.finish()
}

#[test]
fn random_slow_disks_and_paths_only_delay() {
    let failures: Vec<_> =
        seeds().filter_map(|seed| Some(format!("seed {seed} {}", sluggish(seed).err()?))).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
