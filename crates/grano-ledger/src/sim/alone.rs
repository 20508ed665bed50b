//! A home that runs with no keepers, is put back to an older disk, and meets keepers.

use std::collections::BTreeMap;

use openraft::EntryPayload;

use super::{
    HOME, Image, Sim, Verdict,
    histories::{expect_phase, expect_whole, forget_names, put, restore_the_site, write_for},
    id,
    storm::seeds,
};
use crate::{Phase, raft::Entry, wire::Request};

/// Restarts the nodes as if an earlier release had written their disks.
fn upgrade(sim: &mut Sim, nodes: &[usize]) {
    let disks: Vec<_> = nodes.iter().map(|&node| (node, sim.copy_disk(node).of_format_4(id(HOME)))).collect();
    put(sim, disks);
}

fn keep_keepers_from_joining(sim: &mut Sim) {
    let adds_keepers =
        |entry: &Entry| matches!(&entry.payload, EntryPayload::Membership(it) if it.nodes().count() > 1);
    sim.net.block(move |_, _, request| {
        matches!(request, Some(Request::Append { request, .. }) if request.entries.iter().any(adds_keepers))
    });
}

/// A home is given keepers, which may get as far as joining. It is put back to before that, and writes alone for
/// `millis`. Then it is given them again.
pub(super) fn put_back_and_given_keepers_again(seed: u64, they_join: bool, millis: u64) -> Sim {
    put_back_after(seed, they_join, millis, |disk| disk, |_| ())
}

/// The same, from a disk as `age` leaves it. What `meanwhile` does comes between the snapshot and the keepers.
fn put_back_after(
    seed: u64,
    they_join: bool,
    millis: u64,
    age: fn(Image) -> Image,
    meanwhile: fn(&mut Sim),
) -> Sim {
    let mut sim = Sim::cold(seed, true, &[]);
    sim.compact_entries = 100_000;
    sim.settle();
    sim.checker.writing = false;
    sim.run(1000);
    let (snapshot, acknowledged) = (age(sim.copy_disk(HOME)), sim.checker.acknowledged.clone());
    meanwhile(&mut sim);
    if !they_join {
        keep_keepers_from_joining(&mut sim);
    }
    sim.keepers = vec![1, 2];
    sim.restart(HOME);
    write_for(&mut sim, 4000);
    sim.expect(sim.status(1).unwrap().applied > 0 && sim.is_whole() == they_join, "the keepers have records");

    [1, 2].into_iter().for_each(|node| sim.kill(node));
    sim.keepers.clear();
    put(&mut sim, [(HOME, snapshot)]);
    sim.net.heal();
    sim.checker.forget_terms();
    sim.checker.acknowledged = acknowledged;
    write_for(&mut sim, millis);
    sim.keepers = vec![1, 2];
    sim.checker.forget_terms();
    (0..3).for_each(|node| sim.restart(node));
    sim
}

#[test]
fn keepers_to_be_keep_nothing_that_a_home_sent_before_it_was_put_back() {
    for seed in 0..4 {
        let mut sim = put_back_and_given_keepers_again(seed, false, 6000);
        expect_whole(&mut sim);
        put(&mut sim, [(HOME, Image::default())]);
        assert_eq!(sim.finish(), Ok(()));
    }
}

#[test]
fn a_home_that_was_put_back_to_before_its_keepers_joined_and_went_on_alone_stops() {
    for (seed, millis) in (0..4).zip([100, 6000].into_iter().cycle()) {
        let mut sim = put_back_and_given_keepers_again(seed, true, millis);
        sim.checker.writing = false;
        sim.run(2000);
        assert_eq!((sim.checker.verdict(), sim.phase(HOME)), (Ok(()), Some(Phase::Clash)));
    }
}

#[test]
fn a_home_that_was_put_back_stops_though_it_went_on_alone_for_less_than_it_had_before() {
    let run_thrice = |sim: &mut Sim| {
        for _ in 0..3 {
            sim.restart(HOME);
            write_for(sim, 2000);
        }
    };
    for seed in 0..4 {
        let mut sim = match seed % 2 {
            0 => put_back_after(seed, true, 500, |disk| disk, run_thrice),
            _ => put_back_after(
                seed,
                true,
                500,
                |disk| disk.unnamed(id(HOME)),
                |sim| forget_names(sim, &[HOME]),
            ),
        };
        sim.checker.writing = false;
        sim.run(2000);
        assert_eq!((sim.checker.verdict(), sim.phase(HOME)), (Ok(()), Some(Phase::Clash)), "seed {seed}");
    }
}

/// Only the order of events tells the later disk from one that went on alone after the restore, and no disk shows that.
#[test]
fn an_old_disk_from_before_a_restore_and_before_keepers_catches_up_unasked_unless_it_has_more() {
    for seed in 0..4 {
        let mut sim = Sim::cold(seed, true, &[]);
        sim.settle();
        let sunday = sim.copy_disk(HOME);
        write_for(&mut sim, 2000);
        let monday = sim.copy_disk(HOME);
        write_for(&mut sim, 5000);
        sim.restart(HOME);
        write_for(&mut sim, 2000);
        let tuesday = sim.copy_disk(HOME);
        sim.keepers = vec![1, 2];
        restore_the_site(&mut sim, monday);
        expect_whole(&mut sim);
        for disk in [sunday, tuesday.clone().restored()] {
            put(&mut sim, [(HOME, disk)]);
            expect_whole(&mut sim);
        }
        put(&mut sim, [(HOME, tuesday)]);
        expect_phase(&mut sim, HOME, Phase::Clash);
        sim.expect_write(9000, &[1, 2]);
        assert_eq!(sim.force(HOME), Ok(()));
        expect_whole(&mut sim);
        assert_eq!(sim.finish(), Ok(()));
    }
}

#[test]
fn a_home_that_was_put_back_to_an_earlier_release_and_went_on_alone_stops() {
    for (seed, starts) in (0..4).zip([1, 2].into_iter().cycle()) {
        let mut sim = Sim::cold(seed, true, &[]);
        sim.settle();
        let snapshot = sim.copy_disk(HOME);
        write_for(&mut sim, 10_000);
        sim.keepers = vec![1, 2];
        sim.restart(HOME);
        expect_whole(&mut sim);

        [1, 2].into_iter().for_each(|node| sim.kill(node));
        sim.keepers.clear();
        sim.swap_disk(HOME, snapshot);
        sim.checker.forget_terms();
        sim.checker.acknowledged.clear();
        for _ in 0..starts {
            sim.restart(HOME);
            sim.expect_write(3000, &[HOME]);
        }
        sim.keepers = vec![1, 2];
        sim.checker.writing = false;
        upgrade(&mut sim, &[0, 1, 2]);
        sim.run(2000);
        assert_eq!((sim.checker.verdict(), sim.phase(HOME)), (Ok(()), Some(Phase::Clash)), "seed {seed}");
    }
}

#[test]
fn keepers_can_give_way_to_a_home_that_was_put_back_and_went_on_alone() {
    for (seed, is_restored) in (0..4).zip([false, true].into_iter().cycle()) {
        let mut sim = put_back_and_given_keepers_again(seed, true, 6000);
        sim.checker.writing = false;
        let confirmed = sim.checker.acknowledged.clone();
        expect_phase(&mut sim, HOME, Phase::Clash);
        [1, 2].into_iter().for_each(|node| sim.kill(node));
        let disk = sim.copy_disk(HOME);
        put(&mut sim, [(HOME, if is_restored { disk.restored() } else { disk })]);
        sim.checker.stale_starts_allowed = is_restored.into();
        assert_eq!(sim.force(HOME), Ok(()));
        sim.run(1000);
        [1, 2].into_iter().for_each(|node| sim.start(node));
        [1, 2].into_iter().for_each(|node| expect_phase(&mut sim, node, Phase::Clash));
        for node in [1, 2] {
            assert_eq!(sim.checker.verdict(), Ok(()), "seed {seed}");
            if !sim.run_until(3000, Sim::is_whole) {
                assert_eq!(sim.force(node), Ok(()));
            }
        }
        expect_whole(&mut sim);
        sim.checker.acknowledged = confirmed;
        put(&mut sim, [(HOME, Image::default())]);
        assert_eq!(sim.finish(), Ok(()));
    }
}

#[test]
fn an_old_disk_catches_up_unasked_from_the_last_hundred_starts_and_stops_if_it_is_older() {
    let mut sim = Sim::cold(0, true, &[]);
    let mut disks = Vec::new();
    for _ in 0..105 {
        sim.restart(HOME);
        sim.expect_write(3000, &[HOME]);
        disks.push(sim.copy_disk(HOME));
    }
    sim.keepers = vec![1, 2];
    (0..3).for_each(|node| sim.restart(node));
    expect_whole(&mut sim);
    put(&mut sim, [(HOME, disks[6].clone())]);
    expect_whole(&mut sim);
    put(&mut sim, [(HOME, disks[5].clone())]);
    expect_phase(&mut sim, HOME, Phase::Clash);
    sim.expect_write(9000, &[1, 2]);
    assert_eq!(sim.force(HOME), Ok(()));
    assert_eq!(sim.finish(), Ok(()));
}

#[test]
fn keepers_of_format_4_do_not_follow_a_home_that_went_on_alone_for_longer_and_was_restored() {
    for (seed, was_upgraded_first) in (0..4).zip([false, true].into_iter().cycle()) {
        let mut sim = put_back_and_given_keepers_again(seed, true, 500);
        [1, 2].into_iter().for_each(|node| sim.kill(node));
        sim.keepers.clear();
        for _ in 0..4 {
            sim.restart(HOME);
            write_for(&mut sim, 3000);
        }
        let backup = sim.copy_disk(HOME).of_format_4(id(HOME)).restored();
        sim.checker.stale_starts_allowed = 1;
        put(&mut sim, [(HOME, backup)]);
        sim.expect_write(3000, &[HOME]);
        sim.keepers = vec![1, 2];
        sim.restart(HOME);
        upgrade(&mut sim, if was_upgraded_first { &[1, 2] } else { &[0, 1, 2] });
        [1, 2].into_iter().for_each(|node| expect_phase(&mut sim, node, Phase::Clash));
        [1, 2].into_iter().for_each(|node| assert_eq!(sim.force(node), Ok(())));
        expect_whole(&mut sim);
        put(&mut sim, [(HOME, Image::default())]);
        assert_eq!(sim.finish(), Ok(()), "seed {seed}");
    }
}

#[test]
fn a_home_that_was_put_back_behind_its_keepers_to_be_can_be_forced_on() {
    for (seed, is_upgraded) in (0..4).zip([false, true].into_iter().cycle()) {
        let mut sim = Sim::cold(seed, true, &[]);
        sim.compact_entries = 100_000;
        sim.settle();
        let snapshot = sim.copy_disk(HOME);
        write_for(&mut sim, 2000);
        keep_keepers_from_joining(&mut sim);
        sim.keepers = vec![1, 2];
        sim.restart(HOME);
        sim.expect_within(5000, "the keepers have records", |sim| sim.status(1).unwrap().applied > 0);
        sim.run(500);
        sim.swap_disk(HOME, snapshot);
        sim.net.heal();
        sim.checker.forget_terms();
        upgrade(&mut sim, if is_upgraded { &[0, 1, 2] } else { &[] });
        sim.start(HOME);
        expect_phase(&mut sim, HOME, Phase::Lost);
        sim.checker.stale_starts_allowed = 1;
        assert_eq!(sim.force(HOME), Ok(()));
        if is_upgraded {
            // Its own records may be no old disk's, so they take a force of their own.
            expect_phase(&mut sim, HOME, Phase::Clash);
            assert_eq!(sim.force(HOME), Ok(()));
        }
        expect_whole(&mut sim);
        assert_eq!((sim.finish(), sim.checker.stale_starts), (Ok(()), 1), "seed {seed}");
    }
}

type Writes = BTreeMap<u64, u64>;

/// A disk, the writes that were confirmed on it, and the snapshots that it went on from, ending with its own number.
#[derive(Clone)]
struct Snapshot {
    disk: Image,
    confirmed: Writes,
    line: Vec<usize>,
}

struct Lone {
    sim: Sim,
    snapshots: Vec<Snapshot>,
    line: Vec<usize>,
}

impl Lone {
    fn work(&mut self) {
        let millis = self.sim.rng.u64(100..1500);
        write_for(&mut self.sim, millis);
        self.sim.checker.writing = false;
        self.sim.run(300);
    }

    fn put_back(&mut self) {
        let Snapshot { disk, confirmed, line } = self.sim.rng.choice(&self.snapshots).unwrap().clone();
        self.sim.swap_disk(HOME, disk);
        self.sim.checker.forget_terms();
        (self.sim.checker.acknowledged, self.line) = (confirmed, line);
    }

    fn run_alone(&mut self, steps: usize) {
        for _ in 0..steps {
            match self.sim.rng.u8(0..4) {
                0 => self.sim.cut_power(HOME),
                1 if !self.snapshots.is_empty() => self.put_back(),
                _ => {}
            }
            self.sim.start(HOME);
            self.work();
            self.line.push(self.snapshots.len());
            let (disk, confirmed) = (self.sim.copy_disk(HOME), self.sim.checker.acknowledged.clone());
            self.snapshots.push(Snapshot { disk, confirmed, line: self.line.clone() });
        }
    }
}

fn rollbacks(seed: u64) -> Verdict {
    let mut lone = Lone { sim: Sim::cold(seed, true, &[]), snapshots: Vec::new(), line: Vec::new() };
    let (before, after) = (lone.sim.rng.usize(1..8), lone.sim.rng.usize(0..6).saturating_sub(2));
    lone.run_alone(before);
    lone.sim.keepers = vec![1, 2];
    (0..3).for_each(|node| lone.sim.restart(node));
    expect_whole(&mut lone.sim);
    lone.work();
    let (kept, kept_line) = (lone.sim.checker.acknowledged.clone(), lone.line.clone());
    [1, 2].into_iter().for_each(|node| lone.sim.kill(node));
    lone.sim.keepers.clear();
    lone.put_back();
    lone.run_alone(after);

    let Lone { mut sim, line, .. } = lone;
    let upgraded = sim.rng.choice([&[][..], &[], &[0, 1, 2]]).unwrap();
    let own = std::mem::replace(&mut sim.checker.acknowledged, kept.clone());
    sim.keepers = vec![1, 2];
    sim.kill(HOME);
    sim.checker.forget_terms();
    upgrade(&mut sim, upgraded);
    (0..3).for_each(|node| sim.start(node));
    if kept_line.starts_with(&line) && upgraded.is_empty() {
        expect_whole(&mut sim);
        sim.expect(own.iter().all(|(number, tag)| kept.get(number) == Some(tag)), "it was a plain old disk");
        return sim.finish();
    }
    sim.checker.writing = true;
    sim.expect_write(15_000, &[1, 2]);
    sim.expect(sim.phase(HOME) == Some(Phase::Clash), "the home has stopped");
    if sim.rng.bool() {
        let forced = sim.force(HOME);
        sim.expect(forced.is_ok(), "the home gives way");
    } else {
        [1, 2, HOME].into_iter().for_each(|node| sim.kill(node));
        sim.checker.acknowledged = own;
        sim.checker.forget_terms();
        sim.start(HOME);
        let forced = sim.force(HOME);
        sim.expect(forced.is_ok(), "the home goes on");
        sim.run(500);
        [1, 2].into_iter().for_each(|node| sim.start(node));
        for node in [1, 2] {
            expect_phase(&mut sim, node, Phase::Clash);
            let forced = sim.force(node);
            sim.expect(forced.is_ok(), "the keeper gives way");
        }
    }
    expect_whole(&mut sim);
    put(&mut sim, [(HOME, Image::default())]);
    sim.finish()
}

#[test]
fn random_rollbacks_of_a_lone_home_set_nothing_aside_unasked_and_the_operator_can_choose() {
    let failures: Vec<_> =
        seeds().filter_map(|seed| Some(format!("seed {seed} {}", rollbacks(seed).err()?))).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
