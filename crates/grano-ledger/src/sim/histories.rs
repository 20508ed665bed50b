//! Restores, forces and repairs, each of which could mix two histories.

use std::{cell::Cell, rc::Rc};

use openraft::EntryPayload;

use super::{HOME, Image, Sim, id, member, outages::for_each_seed};
use crate::{Error, Phase, raft::Entry, time::ms, wire::Request};

pub(super) fn write_for(sim: &mut Sim, millis: u64) {
    sim.checker.writing = true;
    sim.run(millis);
}

pub(super) fn put(sim: &mut Sim, disks: impl IntoIterator<Item = (usize, Image)>) {
    for (node, disk) in disks {
        sim.swap_disk(node, disk);
        sim.start(node);
    }
}

/// Every disk is lost, and the site goes on from the home's `backup`.
pub(super) fn restore_the_site(sim: &mut Sim, backup: Image) {
    sim.checker.forget_terms();
    sim.checker.stale_starts_allowed += 1;
    put(sim, [(HOME, backup.restored()), (1, Image::default()), (2, Image::default())]);
    sim.settle();
}

pub(super) fn expect_whole(sim: &mut Sim) {
    sim.expect_within(20_000, "the group is whole", Sim::is_whole);
}

pub(super) fn expect_phase(sim: &mut Sim, node: usize, phase: Phase) {
    sim.expect_within(8000, &format!("node {node} is {phase:?}"), |sim| {
        sim.phase(node).as_ref() == Some(&phase)
    });
}

#[test]
fn records_of_an_abandoned_history_give_way_whether_or_not_they_are_doubted() {
    for (node, is_told) in [(HOME, true), (HOME, false), (1, true), (1, false)] {
        for_each_seed(true, |sim| {
            let monday = sim.copy_disk(HOME);
            write_for(sim, 3000);
            let tuesday = sim.copy_disk(node);
            restore_the_site(sim, monday);
            write_for(sim, 5000);
            put(sim, [(node, if is_told { tuesday.restored() } else { tuesday })]);
            expect_whole(sim);
        });
    }
}

#[test]
fn a_backup_from_before_histories_had_names_is_not_trusted_to_be_of_this_one() {
    for_each_seed(true, |sim| {
        let upgrade = |sim: &mut Sim, disks: [Image; 3]| {
            put(sim, disks.map(|disk| disk.unnamed(id(HOME))).into_iter().enumerate());
            sim.settle();
        };
        sim.checker.writing = false;
        sim.run(1500);
        let monday = [0, 1, 2].map(|node| sim.copy_disk(node));
        let acknowledged = sim.checker.acknowledged.clone();
        write_for(sim, 3000);
        let tuesday = sim.copy_disk(HOME).unnamed(id(HOME));
        sim.checker.forget_terms();
        sim.checker.acknowledged = acknowledged;
        upgrade(sim, monday);
        write_for(sim, 5000);
        put(sim, [(HOME, tuesday.restored())]);
        expect_whole(sim);
    });
}

#[test]
fn a_backup_beside_members_that_began_afresh_waits_for_the_operator() {
    for_each_seed(true, |sim| {
        let backup = sim.copy_disk(HOME);
        sim.checker.forget_terms();
        sim.checker.acknowledged.clear();
        put(sim, (0..3).map(|node| (node, Image::default())));
        sim.settle();
        expect_whole(sim);
        put(sim, [(HOME, backup.clone().restored())]);
        expect_phase(sim, HOME, Phase::Clash);
        sim.expect_write(9000, &[1, 2]);
        assert_eq!(sim.force(HOME), Ok(()));
        expect_whole(sim);
    });
}

#[test]
fn a_member_that_lagged_does_not_vouch_for_an_empty_one_and_a_silent_one() {
    for_each_seed(true, |sim| {
        sim.kill(2);
        write_for(sim, 2000);
        sim.kill(1);
        put(sim, [(HOME, Image::default())]);
        sim.start(2);
        sim.checker.stale_starts_allowed = 1;
        assert_eq!([HOME, 2].map(|node| sim.force(node)), [Ok(()), Ok(())]);
        sim.expect_write(9000, &[HOME]);
        sim.expect(sim.checker.stale_starts == 1, "the records are marked stale");
    });
}

#[test]
fn a_member_that_is_half_repaired_vouches_for_nothing() {
    for_each_seed(true, |sim| {
        sim.net.isolate(2);
        write_for(sim, 2000);
        sim.net.heal();
        [1, 2].into_iter().for_each(|node| sim.net.allow_only_reports_to(node));
        put(sim, [(1, Image::replacing_damage())]);
        expect_phase(sim, 1, Phase::CatchingUp);
        sim.restart(1);
        put(sim, [(HOME, Image::replacing_damage())]);
        sim.net.heal();
        sim.run(15_000);
        expect_phase(sim, HOME, Phase::Lost);
        sim.checker.stale_starts_allowed = 1;
        assert_eq!(sim.force(HOME), Ok(()));
    });
}

#[test]
fn keepers_that_were_forced_out_join_again_with_their_backups_or_their_own_disks() {
    for is_restored in [true, false] {
        for_each_seed(true, |sim| {
            let backups = [1, 2].map(|node| (node, sim.copy_disk(node).restored()));
            [1, 2].into_iter().for_each(|node| sim.kill(node));
            sim.run(4000);
            sim.checker.stale_starts_allowed = 1;
            assert_eq!(sim.force(HOME), Ok(()));
            write_for(sim, 2000);
            sim.expect(sim.status(HOME).is_some_and(|it| it.absent.len() == 2), "it misses its keepers");
            put(sim, backups.into_iter().filter(|_| is_restored));
            [1, 2].into_iter().for_each(|node| sim.start(node));
            expect_whole(sim);
            put(sim, [(HOME, Image::default())]);
        });
    }
}

#[test]
fn keepers_that_went_on_beside_a_forced_home_stop_once_they_hear_of_it() {
    for_each_seed(true, |sim| {
        sim.net.isolate(HOME);
        sim.checker.writing = true;
        sim.expect_write(9000, &[1, 2]);
        // The checker follows one leadership at a time, so the keepers' is paused meanwhile.
        [1, 2].into_iter().for_each(|node| sim.pause(node));
        sim.checker.writing = false;
        [1, 2].into_iter().for_each(|node| sim.checker.forget_process(node));
        sim.checker.stale_starts_allowed = 1;
        assert_eq!(sim.force(HOME), Ok(()));
        sim.net.heal();
        [1, 2].into_iter().for_each(|node| sim.resume(node, false));
        for node in [1, 2] {
            expect_phase(sim, node, Phase::Clash);
            assert_eq!(sim.force(node), Ok(()));
            sim.run(100);
            if sim.run_until(5000, Sim::is_whole) {
                break;
            }
        }
        expect_whole(sim);
    });
}

#[test]
fn a_home_is_not_forced_on_alone_while_a_keeper_calls_it() {
    for_each_seed(true, |sim| {
        let keepers = std::mem::take(&mut sim.keepers);
        sim.restart(HOME);
        assert!(matches!(sim.force(HOME), Err(Error::Config(why)) if why.contains("is running")));
        sim.keepers = keepers;
        sim.kill(HOME);
    });
}

#[test]
fn a_forced_home_takes_back_the_keeper_that_replaced_another() {
    for_each_seed(true, |sim| {
        let replace = sim.command(HOME, |node| async move { node.replace_keeper(id(2), member(3)).await });
        assert_eq!(sim.outcome(replace), Ok(()));
        (1..4).for_each(|node| sim.swap_disk(node, Image::default()));
        sim.run(4000);
        sim.checker.stale_starts_allowed = 1;
        assert_eq!(sim.force(HOME), Ok(()));
        [1, 3].into_iter().for_each(|node| sim.start(node));
        expect_whole(sim);
    });
}

#[test]
fn a_restore_closes_the_grants_once_though_a_keeper_restarts_meanwhile() {
    for_each_seed(true, |sim| {
        sim.checker.forget_terms();
        sim.checker.stale_starts_allowed = 1;
        put(sim, [0, 1, 2].map(|node| (node, sim.copy_disk(node).restored())));
        sim.run(1500);
        [1, 2].into_iter().for_each(|node| sim.restart(node));
        sim.settle();
        sim.command(HOME, |node| async move { node.drain().await });
        sim.expect_write(5000, &[1, 2]);
    });
}

#[test]
fn a_keeper_that_has_repaired_itself_does_not_keep_a_group_from_being_founded() {
    let mut sim = Sim::cold(0, true, &[1, 2]);
    sim.swap_disk(1, Image::replacing_damage());
    assert_eq!(sim.finish(), Ok(()));
}

#[test]
fn a_member_that_is_slow_while_its_group_is_founded_does_not_say_that_disks_are_lost() {
    for seed in 0..4 {
        let mut sim = Sim::cold(seed, true, &[1, 2]);
        sim.net.separate(HOME, 1);
        (0..3).for_each(|node| sim.start(node));
        sim.run(1000);
        // It has heard that the other keeper is empty, and hears next that the home has written.
        let is_lost = |sim: &Sim| (0..3).any(|node| sim.phase(node) == Some(Phase::Lost));
        sim.net.heal();
        sim.expect_within(5000, "the home founds it", |sim| sim.history(HOME).is_some());
        sim.net.block(|from, to, request| (from, to) == (1, 2) && request.is_none());
        assert!(!sim.run_until(1500, is_lost), "seed {seed}");
        sim.net.heal();
        assert!(!sim.run_until(5000, is_lost), "seed {seed}");
        assert_eq!(sim.finish(), Ok(()));
    }
}

#[test]
fn a_live_keeper_is_not_replaced_while_the_other_is_down() {
    for_each_seed(true, |sim| {
        sim.kill(1);
        let replace = sim.command(HOME, |node| async move { node.replace_keeper(id(2), member(3)).await });
        assert!(matches!(sim.outcome(replace), Err(Error::Unavailable(why)) if why.contains("first mend")));
        sim.checker.writing = true;
        sim.expect_write(2000, &[HOME]);
    });
}

#[test]
fn a_replacement_can_be_repeated_and_two_at_once_do_not_both_succeed() {
    for_each_seed(true, |sim| {
        let replace = |sim: &Sim, old| {
            sim.command(HOME, |node| async move { node.replace_keeper(id(old), member(3)).await })
        };
        let (first, second) = (replace(sim, 2), replace(sim, 1));
        assert_eq!(sim.outcome(first), Ok(()));
        assert!(sim.outcome(second).is_err());
        sim.restart(HOME);
        expect_whole(sim);
        assert_eq!(sim.outcome(replace(sim, 2)), Ok(()));
        expect_phase(sim, 2, Phase::Outside);
        sim.restart(2);
        expect_phase(sim, 2, Phase::Outside);
    });
}

#[test]
fn keepers_that_an_earlier_release_forced_out_keep_none_of_their_records() {
    for_each_seed(true, |sim| {
        let backup = sim.copy_disk(HOME);
        write_for(sim, 3000);
        [1, 2].into_iter().for_each(|node| sim.kill(node));
        put(sim, [(HOME, backup.restored())]);
        sim.checker.stale_starts_allowed = 1;
        assert_eq!(sim.force(HOME), Ok(()));
        write_for(sim, 6000);
        put(sim, [0, 1, 2].map(|node| (node, sim.copy_disk(node).unnamed(id(HOME)))));
        expect_whole(sim);
    });
}

#[test]
fn two_members_with_backups_of_an_earlier_history_go_on_from_the_third() {
    for_each_seed(true, |sim| {
        let (early, monday) = (sim.copy_disk(1), sim.copy_disk(HOME));
        write_for(sim, 2000);
        let late = sim.copy_disk(HOME);
        restore_the_site(sim, monday);
        expect_whole(sim);
        sim.checker.stale_starts_allowed += 1;
        put(sim, [(HOME, late.restored()), (1, early.restored())]);
        expect_whole(sim);
    });
}

pub(super) fn forget_names(sim: &mut Sim, nodes: &[usize]) {
    let disks: Vec<_> = nodes.iter().map(|&node| (node, sim.copy_disk(node).unnamed(id(HOME)))).collect();
    put(sim, disks);
}

#[test]
fn a_former_keeper_with_records_of_no_name_keeps_none_when_it_replaces_another() {
    for_each_seed(true, |sim| {
        let backup = sim.copy_disk(HOME);
        write_for(sim, 2000);
        let abandoned = sim.copy_disk(2).unnamed(id(HOME));
        // An earlier release went on from the backup, with the same terms, and replaced that keeper.
        sim.checker.forget_terms();
        sim.checker.acknowledged.clear();
        put(sim, (0..3).map(|node| (node, backup.clone().owned_by(id(node)).unnamed(id(HOME)))));
        sim.settle();
        let replace = |sim: &mut Sim, old, new| {
            let command =
                sim.command(HOME, |node| async move { node.replace_keeper(id(old), member(new)).await });
            assert_eq!(sim.outcome(command), Ok(()));
        };
        replace(sim, 2, 3);
        put(sim, [(2, abandoned)]);
        expect_phase(sim, 2, Phase::Outside);
        sim.net.allow_only_reports_to(2);
        let command = sim.command(HOME, |node| async move { node.replace_keeper(id(3), member(2)).await });
        sim.expect_within(5000, "it is added", |sim| sim.status(HOME).unwrap().members.contains(&member(2)));
        sim.expect(sim.status(2).unwrap().applied == 0, "it holds nothing");
        sim.net.heal();
        assert_eq!(sim.outcome(command), Ok(()));
    });
}

#[test]
fn a_home_catches_up_from_a_disk_with_no_name_from_before_it_had_keepers() {
    for seed in 0..4 {
        let mut sim = Sim::cold(seed, true, &[]);
        sim.settle();
        forget_names(&mut sim, &[HOME]);
        sim.settle();
        let snapshot = sim.copy_disk(HOME);
        sim.keepers = vec![1, 2];
        sim.restart(HOME);
        expect_whole(&mut sim);
        write_for(&mut sim, 2000);
        put(&mut sim, [(HOME, snapshot)]);
        expect_whole(&mut sim);
        assert_eq!(sim.finish(), Ok(()));
    }
}

#[test]
fn a_copy_with_no_keepers_calls_none_of_those_in_its_records() {
    let mut sim = Sim::new(0, true);
    let backup = sim.copy_disk(HOME).restored();
    sim.swap_disk(HOME, backup);
    sim.step();
    let has_called = Rc::new(Cell::new(false));
    let calls = has_called.clone();
    sim.net.block(move |from, _, request| {
        calls.set(calls.get() || (from == HOME && request.is_some()));
        true
    });
    sim.keepers.clear();
    sim.checker.stale_starts_allowed = 1;
    // It is then still without a leader when it first looks for a reason to stop.
    sim.computers[HOME].disk.set_sync_time(ms(1200));
    sim.start(HOME);
    assert_eq!(sim.force(HOME), Ok(()));
    sim.expect_write(20_000, &[HOME]);
    assert_eq!((sim.checker.verdict(), has_called.get()), (Ok(()), false));
}

#[test]
fn keepers_that_have_yet_to_rejoin_a_forced_home_do_not_vouch_for_its_backup() {
    for is_restored in [true, false] {
        for_each_seed(true, |sim| {
            sim.checker.writing = false;
            sim.run(1000);
            let keepers = [1, 2].map(|node| sim.copy_disk(node));
            [1, 2].into_iter().for_each(|node| sim.kill(node));
            sim.run(4000);
            sim.checker.stale_starts_allowed = 2;
            assert_eq!(sim.force(HOME), Ok(()));
            write_for(sim, 2000);
            let backup = sim.copy_disk(HOME).restored();
            sim.expect_write(3000, &[HOME]);
            [1, 2].into_iter().for_each(|node| sim.net.allow_only_reports_to(node));
            put(sim, (1..).zip(keepers.map(|disk| if is_restored { disk.restored() } else { disk })));
            sim.run(3000);
            put(sim, [(HOME, backup)]);
            sim.checker.forget_terms();
            sim.net.heal();
            expect_whole(sim);
            sim.expect(sim.checker.stale_starts == 2, "the records are marked stale again");
        });
    }
}

#[test]
fn a_copy_of_a_keeper_that_was_only_invited_vouches_for_nothing() {
    for_each_seed(true, |sim| {
        let replace = |sim: &mut Sim| {
            let replace =
                sim.command(HOME, |node| async move { node.replace_keeper(id(1), member(3)).await });
            sim.outcome(replace)
        };
        sim.kill(2);
        assert!(replace(sim).is_err());
        let copy = sim.copy_disk(3).restored();
        sim.start(2);
        assert_eq!(replace(sim), Ok(()));
        sim.keepers = vec![2, 3];
        expect_whole(sim);
        sim.kill(2);
        sim.checker.writing = true;
        sim.expect_write(3000, &[HOME]);
        sim.checker.stale_starts_allowed = 1;
        put(sim, [(HOME, Image::default()), (3, copy)]);
        sim.start(2);
        expect_whole(sim);
        sim.expect(sim.checker.stale_starts == 1, "the records are marked stale");
    });
}

/// Ends the home's process at each of the writes that it makes until the group is whole, with and without its power.
fn interrupt_the_home(prepare: impl Fn(u64) -> Sim) {
    for writes in 0.. {
        for loses_power in [false, true] {
            let mut sim = prepare(writes);
            let before = sim.computers[HOME].disk.writes();
            sim.run_until(20_000, |sim| {
                sim.is_whole() || sim.computers[HOME].disk.writes() >= before + writes
            });
            if sim.is_whole() {
                return;
            }
            if loses_power {
                sim.cut_power(HOME)
            } else {
                sim.kill(HOME)
            }
            sim.start(HOME);
            expect_whole(&mut sim);
            assert_eq!(sim.finish(), Ok(()), "after {writes} writes");
        }
    }
}

#[test]
fn a_home_that_is_killed_while_it_names_its_history_needs_no_force() {
    interrupt_the_home(|seed| {
        let mut sim = Sim::cold(seed, true, &[]);
        sim.settle();
        forget_names(&mut sim, &[HOME]);
        sim.settle();
        sim.checker.writing = false;
        sim.keepers = vec![1, 2];
        sim.computers[HOME].witness = Some(Default::default());
        sim.restart(HOME);
        sim
    });
}

#[test]
fn a_home_that_is_killed_while_it_founds_its_group_needs_no_force() {
    interrupt_the_home(|seed| {
        let mut sim = Sim::cold(seed, true, &[1, 2]);
        (0..3).for_each(|node| sim.start(node));
        sim
    });
}

#[test]
fn a_force_that_is_refused_leaves_a_member_able_to_go_on() {
    for_each_seed(true, |sim| {
        sim.kill(HOME);
        sim.pause(2);
        sim.run(4000);
        assert!(sim.force(1).is_err());
        sim.resume(2, false);
        sim.checker.writing = true;
        sim.expect_write(9000, &[1, 2]);
    });
}

#[test]
fn keepers_that_were_forced_out_do_not_vouch_for_a_home_that_has_since_lost_its_disk() {
    for (is_restored, have_restarted) in [(true, true), (true, false), (false, true), (false, false)] {
        for_each_seed(false, |sim| {
            sim.computers[HOME].witness = Some(Default::default());
            sim.restart(HOME);
            sim.settle();
            let backup = sim.copy_disk(HOME).restored();
            sim.net.isolate(HOME);
            sim.run(4000);
            sim.checker.stale_starts_allowed = 2;
            assert_eq!(sim.force(HOME), Ok(()));
            sim.expect_write(3000, &[HOME]);
            put(sim, [(HOME, if is_restored { backup } else { Image::default() })]);
            [1, 2].into_iter().filter(|_| have_restarted).for_each(|node| sim.restart(node));
            sim.checker.forget_terms();
            sim.net.heal();
            expect_whole(sim);
            sim.expect(sim.checker.stale_starts == 2, "the records are marked stale again");
            sim.run(1000);
            sim.restart(HOME);
        });
    }
}

#[test]
fn a_home_that_was_forced_on_alone_can_give_way_to_its_keepers() {
    for_each_seed(true, |sim| {
        let monday = sim.copy_disk(HOME);
        write_for(sim, 3000);
        let tuesday = sim.checker.acknowledged.clone();
        [1, 2].into_iter().for_each(|node| sim.kill(node));
        put(sim, [(HOME, monday.restored())]);
        sim.checker.stale_starts_allowed = 2;
        assert_eq!(sim.force(HOME), Ok(()));
        sim.expect_write(3000, &[HOME]);
        assert!(sim.force(HOME).is_err());
        [1, 2].into_iter().for_each(|node| sim.start(node));
        [1, 2].into_iter().for_each(|node| expect_phase(sim, node, Phase::Clash));
        assert_eq!(sim.force(HOME), Ok(()));
        sim.checker.forget_terms();
        expect_whole(sim);
        let has_tuesday =
            tuesday.iter().all(|(number, tag)| sim.checker.acknowledged.get(number) == Some(tag));
        sim.expect(has_tuesday && sim.checker.stale_starts == 2, "it has their records, marked stale");
    });
}

#[test]
fn a_replaced_keeper_does_not_vouch_for_writes_that_came_after_it() {
    for_each_seed(true, |sim| {
        sim.net.allow_only_reports_to(1);
        let ends_change = |entry: &Entry| matches!(&entry.payload, EntryPayload::Membership(it) if it.get_joint_config().len() == 1);
        sim.net.block(move |_, to, request| {
            to == 2 && matches!(request, Some(Request::Append { request, .. }) if request.entries.iter().any(ends_change))
        });
        sim.command(HOME, |node| async move { node.replace_keeper(id(2), member(3)).await });
        let has_members =
            |sim: &Sim, node, count| sim.status(node).is_some_and(|it| it.members.len() == count);
        sim.expect_within(5000, "the old keeper has half the change", |sim| has_members(sim, 2, 4));
        sim.expect_within(5000, "the change ends", |sim| has_members(sim, HOME, 3) && has_members(sim, 3, 3));
        sim.checker.writing = true;
        sim.expect_write(5000, &[HOME]);
        sim.run(500);

        [HOME, 3].into_iter().for_each(|node| sim.swap_disk(node, Image::replacing_damage()));
        [1, 2].into_iter().for_each(|node| sim.kill(node));
        sim.net.heal();
        (0..4).for_each(|node| sim.start(node));
        sim.run(15_000);
        sim.expect(sim.phase(HOME) == Some(Phase::Lost), "the group refuses to go on");
        sim.checker.stale_starts_allowed = 1;
        sim.command(HOME, |node| async move { node.force(id(HOME)).await });
        sim.expect_within(15_000, "the records are marked stale", |sim| sim.checker.stale_starts == 1);
    });
}
