//! What each kind of outage costs, in virtual time, and the operator's ways out.

use openraft::{EntryPayload, LogIdOptionExt, raft::AppendEntriesRequest};

use super::{HOME, Image, Sim, id, member};
use crate::{
    Error, Lease, Phase, codec,
    raft::{Entry, LogId, Vote},
    time::{Clock, ms},
    wire::{Claim, Envelope, Reply, Request, Response, Speaker},
};

/// Each seed also starts its fault at a different point between two heartbeats.
pub(super) fn for_each_seed(takeover: bool, script: impl Fn(&mut Sim)) {
    for seed in 0..8 {
        let mut sim = Sim::new(seed, takeover);
        sim.checker.writing = seed % 2 == 0;
        sim.run(1000 + seed * 65);
        script(&mut sim);
        assert_eq!(sim.finish(), Ok(()), "seed {seed}");
    }
}

fn expect_write(sim: &mut Sim, millis: u64, nodes: &[usize]) {
    sim.checker.writing = true;
    sim.expect_write(millis, nodes);
}

#[test]
fn four_seconds_of_any_outage_end_no_leadership() {
    let outages: [fn(&mut Sim); 5] = [
        |sim| sim.pause(HOME),
        |sim| sim.net.isolate(HOME),
        |sim| sim.net.block(|from, _, _| from == HOME),
        |sim| sim.net.block(|_, to, _| to == HOME),
        |sim| [1, 2].into_iter().for_each(|keeper| sim.pause(keeper)),
    ];
    for outage in outages {
        for_each_seed(true, |sim| {
            outage(sim);
            sim.run(4000);
            sim.settle();
            sim.run(10_000);
            sim.expect(sim.checker.leaderships == 1, "the first leadership goes on");
        });
    }
}

#[test]
fn a_home_that_is_slow_to_answer_after_its_outage_keeps_its_leadership() {
    for_each_seed(true, |sim| {
        sim.checker.writing = true;
        sim.run(500);
        // A busy node's links lose nothing in an outage of 4 s, but their backlog then delays everything for a while.
        for left in (0..=40).rev() {
            sim.net.home_delay = left * 100 + 500;
            sim.run(100);
        }
        sim.run(3000);
        sim.net.home_delay = 0;
        sim.run(10_000);
        sim.expect(sim.checker.leaderships == 1, "the first leadership goes on");
    });
}

#[test]
fn a_keeper_serves_once_the_lease_of_an_ended_process_is_over() {
    for_each_seed(true, |sim| {
        sim.net.longest_delay = 5;
        sim.kill(HOME);
        sim.report_end_of_home(&[1, 2]);
        sim.expect_within(2800, "a keeper serves", |sim| sim.checker.leaderships == 2);
        expect_write(sim, 1000, &[1, 2]);
    });
}

/// The checker sees to it that the home, which still runs, has lost its lease by then.
#[test]
fn a_false_report_of_an_end_costs_only_an_early_takeover() {
    for_each_seed(true, |sim| {
        sim.net.isolate(HOME);
        sim.report_end_of_home(&[1, 2]);
        sim.expect_within(3500, "a keeper serves", |sim| sim.checker.leaderships == 2);
    });
}

#[test]
fn a_report_of_an_end_is_forgotten_once_the_home_is_heard() {
    for_each_seed(true, |sim| {
        sim.report_end_of_home(&[1, 2]);
        sim.run(2000);
        sim.net.isolate(HOME);
        sim.run(4000);
        sim.settle();
        sim.run(10_000);
        sim.expect(sim.checker.leaderships == 1, "the first leadership goes on");
    });
}

#[test]
fn a_keeper_serves_within_five_seconds_and_hands_back() {
    for_each_seed(true, |sim| {
        // A longer path adds two round trips.
        sim.net.longest_delay = 5;
        sim.kill(HOME);
        sim.expect_within(5000, "a keeper serves", |sim| sim.checker.leaderships == 2);
        expect_write(sim, 1000, &[1, 2]);
        sim.run(8000);
        sim.start(HOME);
        expect_write(sim, 3000, &[HOME]);
    });
}

#[test]
fn a_home_serves_soon_after_a_restart_or_a_wipe() {
    for takeover in [true, false] {
        for_each_seed(takeover, |sim| {
            sim.restart(HOME);
            expect_write(sim, 2000, &[HOME]);
            sim.swap_disk(HOME, Image::default());
            sim.start(HOME);
            expect_write(sim, 10_000, &[HOME]);
        });
    }
}

#[test]
fn with_takeover_off_a_cut_off_home_keeps_its_lease_and_nobody_replaces_it() {
    for_each_seed(false, |sim| {
        sim.net.isolate(HOME);
        sim.run(30_000);
        sim.expect(sim.checker.lease(HOME) == Some(Lease::Until(u64::MAX)), "the lease has no end");
        sim.settle();
        sim.expect(sim.checker.leaderships == 1, "the first leadership goes on");
    });
}

#[test]
fn with_takeover_on_a_cut_off_home_stops_making_its_callers_wait() {
    for_each_seed(true, |sim| {
        sim.net.isolate(HOME);
        sim.expect_within(11_500, "the leadership ends", |sim| sim.checker.lease(HOME).is_none());
    });
}

#[test]
fn a_drain_hands_over_without_waiting_for_the_lease() {
    for takeover in [true, false] {
        for_each_seed(takeover, |sim| {
            let drain = sim.command(HOME, |node| async move { node.drain().await });
            sim.expect_within(1000, "a keeper serves", |sim| sim.checker.leaderships == 2);
            assert_eq!(sim.outcome(drain), Ok(()));
            sim.kill(HOME);
            expect_write(sim, 2000, &[1, 2]);
        });
    }
}

#[test]
fn planned_hand_overs_fail_no_write_in_flight() {
    for_each_seed(true, |sim| {
        for _ in 0..5 {
            expect_write(sim, 5000, &[HOME]);
            sim.command(HOME, |node| async move { node.drain().await });
            expect_write(sim, 3000, &[1, 2]);
            sim.undrain(HOME);
        }
        sim.expect(sim.checker.failed_writes == 0, "no write fails");
    });
}

#[test]
fn a_dead_keeper_is_replaced_while_writes_go_on() {
    for_each_seed(true, |sim| {
        sim.kill(2);
        sim.run(8000);
        let replace = sim.command(HOME, |node| async move { node.replace_keeper(id(2), member(3)).await });
        assert_eq!(sim.outcome(replace), Ok(()));
        sim.expect(sim.checker.leaderships == 1, "the first leadership goes on");
        // Its configuration still names the dead keeper.
        sim.swap_disk(HOME, Image::default());
        sim.start(HOME);
        expect_write(sim, 10_000, &[HOME]);
        sim.run(1000);
        sim.kill(HOME);
        expect_write(sim, 8000, &[1, 3]);
    });
}

#[test]
fn a_dead_keeper_does_not_keep_the_log_from_being_compacted() {
    for_each_seed(true, |sim| {
        sim.kill(2);
        sim.checker.writing = true;
        sim.run(60_000);
        let (length, written) = (sim.computers[HOME].disk.log(id(HOME)).len(), sim.checker.proposed());
        sim.expect(
            length < 100 && written > 300,
            &format!("{length} entries are few after {written} writes"),
        );
    });
}

#[test]
fn a_force_excuses_one_dead_member_and_loses_nothing() {
    for_each_seed(true, |sim| {
        let needless = sim.command(HOME, |node| async move { node.force(id(HOME)).await });
        assert!(matches!(sim.outcome(needless), Err(Error::Config(_))));
        sim.kill(2);
        sim.computers[HOME].slate = Default::default();
        sim.restart(HOME);
        sim.run(10_000);
        sim.expect(sim.phase(HOME) == Some(Phase::Starting(vec![id(2)])), "the home waits");
        let force = sim.command(HOME, |node| async move { node.force(id(HOME)).await });
        assert_eq!(sim.outcome(force), Ok(()));
        expect_write(sim, 3000, &[HOME]);
    });
}

#[test]
fn a_force_with_both_keepers_dead_marks_the_records_and_takes_new_keepers() {
    for_each_seed(true, |sim| {
        [1, 2].into_iter().for_each(|keeper| sim.swap_disk(keeper, Image::default()));
        sim.run(4000);
        sim.checker.stale_starts_allowed = 1;
        let force = sim.command(HOME, |node| async move { node.force(id(HOME)).await });
        assert_eq!(sim.outcome(force), Ok(()));
        expect_write(sim, 3000, &[HOME]);
        sim.expect(sim.checker.stale_starts == 1, "the records are marked stale");
        [1, 2].into_iter().for_each(|keeper| sim.start(keeper));
        sim.expect_within(8000, "the group grows", |sim| {
            sim.status(2).is_some_and(|it| it.members.len() == 3)
        });
        sim.settle();
        sim.kill(HOME);
        expect_write(sim, 8000, &[1, 2]);
    });
}

#[test]
fn two_damaged_disks_stop_the_group_until_it_is_forced() {
    for_each_seed(true, |sim| {
        for node in [HOME, 1] {
            sim.swap_disk(node, Image::replacing_damage());
            sim.start(node);
        }
        sim.run(15_000);
        sim.expect(
            sim.phase(HOME) == Some(Phase::Lost) && sim.checker.leaderships == 1,
            "the group refuses to go on",
        );
        sim.checker.stale_starts_allowed = 1;
        for node in [HOME, 1] {
            let force = sim.command(node, |node| async move { node.force(id(HOME)).await });
            let _ = sim.outcome(force);
        }
        sim.settle();
        sim.expect(sim.checker.stale_starts == 1, "the records are marked stale");
    });
}

#[test]
fn a_failed_disk_gives_a_clear_error_and_a_keeper_takes_over() {
    for_each_seed(true, |sim| {
        sim.computers[HOME].disk.doom();
        expect_write(sim, 9000, &[1, 2]);
        let phase = sim.phase(HOME);
        let is_clear =
            matches!(phase, Some(Phase::Failed(Error::Storage(why))) if why.contains("no space left"));
        sim.expect(is_clear, "the home names the cause");
    });
}

#[test]
fn a_failed_disk_does_not_stall_another_members_restart() {
    for (failed, others) in [(HOME, [1, 2]), (2, [HOME, 1])] {
        for_each_seed(true, |sim| {
            // A home then holds an entry that it has neither synced nor sent.
            sim.net.isolate(failed);
            sim.computers[failed].disk.doom();
            sim.checker.writing = true;
            sim.run(300);
            sim.net.heal();
            sim.run(1000);
            sim.restart(1);
            expect_write(sim, 9000, &others);
        });
    }
}

#[test]
fn a_home_that_restarts_without_an_entry_that_it_sent_serves_soon() {
    for_each_seed(true, |sim| {
        sim.checker.writing = false;
        sim.run(500);
        sim.computers[HOME].disk.stall(u32::MAX);
        sim.checker.writing = true;
        sim.run(1500);
        sim.restart(HOME);
        sim.expect_within(1000, "the home is behind", |sim| sim.phase(HOME) == Some(Phase::CatchingUp));
        expect_write(sim, 2000, &[HOME]);
    });
}

#[test]
fn a_write_is_followed_by_no_message_about_its_commit() {
    let mut sim = Sim::new(0, true);
    let (sent, proposed) = (sim.net.sent(), sim.checker.proposed());
    sim.run(20_000);
    let (packets, writes) = (sim.net.sent() - sent, sim.checker.proposed() - proposed);
    // Four at the most for each write, and few heartbeats.
    assert!(writes > 100 && packets < 4 * writes + 40, "{packets} packets for {writes} writes");
}

#[test]
fn neither_keeper_holds_up_writes_by_falling_silent() {
    for keeper in [1, 2] {
        for_each_seed(true, |sim| {
            expect_write(sim, 2000, &[HOME]);
            sim.pause(keeper);
            for _ in 0..5 {
                sim.checker.writing = true;
                sim.expect_within(2000, "a write is proposed", |sim| !sim.checker.is_idle());
                sim.checker.writing = false;
                sim.expect_within(180, "it commits", |sim| sim.checker.is_idle());
            }
        });
    }
}

#[test]
fn both_keepers_hold_a_write_soon_after_it_is_acknowledged() {
    for_each_seed(true, |sim| {
        for _ in 0..10 {
            expect_write(sim, 2000, &[HOME]);
            let last = |sim: &Sim, node: usize| sim.computers[node].disk.log(id(HOME)).pop();
            let written = last(sim, HOME);
            sim.expect_within(300, "both hold it", |sim| last(sim, 1).min(last(sim, 2)) >= written);
        }
    });
}

#[test]
fn a_member_that_is_cut_off_in_either_direction_is_not_in_step() {
    let cuts: [fn(&mut Sim, usize); 3] = [
        |sim, node| sim.net.isolate(node),
        |sim, node| sim.net.block(move |from, _, _| from == node),
        |sim, node| sim.net.block(move |_, to, _| to == node),
    ];
    for (cut, node) in cuts.into_iter().flat_map(|cut| [(cut, HOME), (cut, 2)]) {
        for_each_seed(false, |sim| {
            let has_slipped = sim.run_until(5000, |sim| !(0..3).all(|node| sim.is_in_step(node)));
            sim.expect(!has_slipped, "a healthy group stays in step");
            cut(sim, node);
            sim.expect_within(5500, "it admits it", |sim| !sim.is_in_step(node));
            let has_relapsed = sim.run_until(8000, |sim| sim.is_in_step(node));
            sim.expect(!has_relapsed, "it goes on admitting it");
            sim.net.heal();
            sim.expect_within(8000, "it is in step again", |sim| sim.is_in_step(node));
        });
    }
}

#[test]
fn a_keeper_that_hears_its_leader_but_gets_no_entries_is_behind() {
    for_each_seed(true, |sim| {
        sim.net.block(|_, to, request| {
            to == 2 && matches!(request, Some(Request::Append { request, .. }) if !request.entries.is_empty())
        });
        sim.checker.writing = true;
        sim.expect_within(4500, "it is behind", |sim| sim.phase(2) == Some(Phase::Behind));
    });
}

#[test]
fn a_keeper_that_was_replaced_while_it_was_cut_off_finds_out() {
    for_each_seed(true, |sim| {
        sim.net.isolate(2);
        let replace = sim.command(HOME, |node| async move { node.replace_keeper(id(2), member(3)).await });
        assert_eq!(sim.outcome(replace), Ok(()));
        sim.net.heal();
        sim.expect_within(6000, "it is outside", |sim| sim.phase(2) == Some(Phase::Outside));
    });
}

#[test]
fn an_emptied_keeper_is_not_in_step_before_it_has_heard_from_anybody() {
    for_each_seed(true, |sim| {
        sim.net.isolate(2);
        sim.swap_disk(2, Image::default());
        sim.start(2);
        sim.run(3000);
        sim.expect(sim.phase(2) == Some(Phase::Starting(vec![id(HOME)])), "it asks the home");
        sim.expect(sim.status(HOME).is_some_and(|home| home.absent == [id(2)]), "the home misses it");
    });
}

#[test]
fn a_wiped_home_catches_up_though_a_copy_outlasts_many_compactions() {
    for_each_seed(true, |sim| {
        sim.compact_entries = 2;
        [1, 2].into_iter().for_each(|keeper| sim.restart(keeper));
        sim.settle();
        sim.swap_disk(HOME, Image::default());
        expect_write(sim, 9000, &[1, 2]);
        sim.run(3000);
        sim.net.snapshot_delay = ms(2800);
        sim.start(HOME);
        expect_write(sim, 10_000, &[HOME]);
    });
}

#[test]
fn a_drain_passes_over_a_keeper_that_has_just_been_drained() {
    for_each_seed(true, |sim| {
        sim.node(1).into_iter().for_each(|node| node.set_draining(true));
        let drain = sim.command(HOME, |node| async move { node.drain().await });
        assert_eq!(sim.outcome(drain), Ok(()));
        expect_write(sim, 2000, &[2]);
    });
}

#[test]
fn a_drain_gives_up_no_leadership_to_keepers_that_have_just_stopped() {
    for_each_seed(true, |sim| {
        [1, 2].into_iter().for_each(|keeper| sim.pause(keeper));
        let drain = sim.command(HOME, |node| async move { node.drain().await });
        assert!(sim.outcome(drain).is_err());
        sim.settle();
        sim.run(5000);
        sim.expect(sim.checker.leaderships == 1, "the first leadership goes on");
    });
}

#[test]
fn a_far_keeper_takes_itself_for_current_only_with_every_write_from_before() {
    for_each_seed(true, |sim| {
        sim.net.longest_delay = 200;
        for _ in 0..20 {
            expect_write(sim, 3000, &[HOME]);
            let applied = |sim: &Sim, node| sim.status(node).map(|status| status.applied);
            let (asked, acknowledged) = (sim.computers[2].clock.now(), applied(sim, HOME));
            let group = sim.node(2).unwrap().group(id(HOME)).unwrap();
            sim.expect_within(5000, "it is current", |_| group.is_current_as_of(asked));
            sim.expect(applied(sim, 2) >= acknowledged, "it has every write");
        }
    });
}

#[test]
fn a_drain_passes_over_a_keeper_that_has_just_stopped() {
    for_each_seed(true, |sim| {
        sim.pause(1);
        let drain = sim.command(HOME, |node| async move { node.drain().await });
        assert_eq!(sim.outcome(drain), Ok(()));
        expect_write(sim, 2000, &[2]);
    });
}

#[test]
fn with_takeover_off_an_older_process_stops_serving_once_it_reaches_a_keeper() {
    for_each_seed(false, |sim| {
        let leadership = sim.node(HOME).and_then(|node| node.own_leadership()).unwrap();
        let older = sim.set_process_aside(HOME);
        sim.start(HOME);
        expect_write(sim, 10_000, &[HOME]);
        // The keepers' own calls would go to the newer one.
        sim.net.block(|_, to, request| to == HOME && request.is_some());
        sim.put_process_back(HOME, older);
        sim.expect_within(1000, "its leadership ends", |_| leadership.is_ended());
    });
}

#[test]
fn an_older_process_gets_no_acknowledgement_that_its_successor_has_not_heard_of() {
    let mut sim = Sim::new(0, true);
    sim.pause(HOME);
    sim.run(200);
    let home = sim.node(HOME).unwrap().group(id(HOME)).unwrap();
    let (history, older, term) = (home.history_id(), home.own_run(), home.leading_term().unwrap());
    let race = sim.command(1, |keeper| async move {
        let send = async |run, request| {
            let claim = if run == older { Claim::Started(Vec::new()) } else { Claim::Insists };
            let speaker = Speaker { run, claim, retired: Vec::new() };
            let envelope =
                Envelope { home: id(HOME), history, speaker, meant_for: None, is_running: true, request };
            codec::decode::<Reply>(&keeper.handle(id(HOME), codec::encode(&envelope)).await).unwrap().unwrap()
        };
        let last_log = async |run| match send(run, Request::Report).await {
            Response::Report(report) => report.last_log,
            _ => panic!("it gave no report"),
        };
        let prev_log_id = last_log(older).await;
        let log_id = LogId::new(term.into(), prev_log_id.next_index());
        let request = AppendEntriesRequest {
            vote: Vote::new_committed(term, id(HOME)),
            prev_log_id,
            entries: vec![Entry { log_id, payload: EntryPayload::Blank }],
            leader_commit: None,
        };
        // The question is answered while the entry waits for Raft's task.
        let (appended, reported) =
            tokio::join!(biased; send(older, Request::Append { request, goal: None, follows: false }), last_log(!older));
        assert!(reported < Some(log_id), "the race was not staged");
        assert!(matches!(appended, Response::Replaced));
        Ok(())
    });
    assert_eq!(sim.outcome(race), Ok(()));
}

#[test]
fn beside_a_dead_keeper_either_other_member_comes_back_from_a_clean_stop() {
    for (takeover, drains) in [(true, true), (true, false), (false, true), (false, false)] {
        for_each_seed(takeover, |sim| {
            sim.kill(2);
            sim.run(1000);
            for node in [HOME, 1, HOME, HOME] {
                if drains {
                    let drain = sim.command(node, |node| async move { node.drain().await });
                    let _ = sim.outcome(drain);
                }
                sim.stop(node);
                sim.run(if drains { 12_000 } else { 100 });
                sim.start(node);
                expect_write(sim, 8000, &[HOME]);
            }
        });
    }
}

#[test]
fn a_keeper_that_died_while_it_led_and_was_replaced_holds_nothing_to_drain() {
    for_each_seed(true, |sim| {
        sim.node(1).into_iter().for_each(|node| node.set_draining(true));
        sim.command(HOME, |node| async move { node.drain().await });
        expect_write(sim, 3000, &[2]);
        sim.kill(2);
        sim.undrain(HOME);
        expect_write(sim, 9000, &[HOME]);
        let replace = sim.command(HOME, |node| async move { node.replace_keeper(id(2), member(3)).await });
        assert_eq!(sim.outcome(replace), Ok(()));
        sim.start(2);
        sim.expect_within(6000, "it is outside", |sim| sim.phase(2) == Some(Phase::Outside));
        sim.run(1000);
        // Its own group has nobody to go to, and comes second.
        let drain = sim.command(2, |node| async move { node.drain().await });
        assert!(
            matches!(sim.outcome(drain), Err(Error::Unavailable(why)) if why.contains(&id(2).to_string()))
        );
    });
}

#[test]
fn beside_a_dead_keeper_a_member_comes_back_however_early_it_is_stopped_again() {
    for (node, millis) in [HOME, 1].into_iter().flat_map(|node| [0, 10, 30, 60, 150].map(|ms| (node, ms))) {
        let mut sim = Sim::new(millis, true);
        sim.kill(2);
        sim.run(1000);
        sim.stop(node);
        sim.run(500);
        for _ in 0..2 {
            sim.start(node);
            sim.run(millis);
            sim.stop(node);
        }
        sim.start(node);
        expect_write(&mut sim, 8000, &[HOME]);
        assert_eq!(sim.finish(), Ok(()), "node {node}, {millis} ms");
    }
}

#[test]
fn beside_a_dead_keeper_a_member_comes_back_from_a_stop_while_it_was_behind() {
    for_each_seed(true, |sim| {
        sim.stop(1);
        expect_write(sim, 2000, &[HOME]);
        sim.kill(2);
        sim.net.allow_only_reports_to(1);
        sim.start(1);
        sim.expect_within(1000, "it is behind", |sim| sim.phase(1) == Some(Phase::CatchingUp));
        sim.net.heal();
        sim.stop(1);
        sim.start(1);
        expect_write(sim, 8000, &[HOME]);
    });
}

#[test]
fn a_stop_during_a_start_does_not_vouch_for_an_old_disk() {
    for_each_seed(true, |sim| {
        let old = sim.copy_disk(HOME);
        sim.net.isolate(1);
        expect_write(sim, 2000, &[HOME]);
        sim.kill(2);
        sim.swap_disk(HOME, old);
        sim.net.heal();
        sim.start(HOME);
        sim.run(200);
        sim.stop(HOME);
        sim.start(HOME);
        sim.run(5000);
        sim.expect(sim.phase(HOME) == Some(Phase::Starting(vec![id(2)])), "the home waits");
    });
}

#[test]
fn a_keeper_that_has_no_keepers_of_its_own_can_be_drained() {
    for_each_seed(true, |sim| {
        sim.kill(HOME);
        expect_write(sim, 8000, &[1, 2]);
        let serving = if sim.checker.lease(1).is_some() { 1 } else { 2 };
        let drain = sim.command(serving, |node| async move { node.drain().await });
        assert_eq!(sim.outcome(drain), Ok(()));
        expect_write(sim, 2000, &[3 - serving]);
    });
}

#[test]
fn beside_a_dead_keeper_either_other_member_comes_back_from_a_crash() {
    for takeover in [true, false] {
        for_each_seed(takeover, |sim| {
            sim.kill(2);
            for node in [HOME, 1, HOME, HOME, 1, 1] {
                sim.restart(node);
                expect_write(sim, 5000, &[HOME]);
            }
        });
    }
}

#[test]
fn beside_a_dead_keeper_a_member_comes_back_however_early_it_crashes_again() {
    for_each_seed(true, |sim| {
        sim.kill(2);
        for node in [HOME, 1] {
            for millis in [0, 10, 60, 1000, 2050, 2100, 2200] {
                sim.restart(node);
                sim.run(millis);
            }
            expect_write(sim, 8000, &[HOME]);
        }
    });
}
