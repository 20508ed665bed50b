//! Random faults of every kind, overlapping, from a seed.

use super::{HOME, Image, NODES, Sim, Verdict, id, member};
use crate::Phase;

const FAULTS: usize = 40;

struct Storm {
    sim: Sim,
    backups: [Vec<Image>; NODES],
    /// A member that has lost data and is not whole again. The ledger survives one at a time.
    amnesiac: Option<usize>,
    has_replaced: bool,
    /// Processes are asked to stop before they are killed.
    stops_cleanly: bool,
}

impl Storm {
    fn strike(&mut self) {
        let sim = &mut self.sim;
        let node = [HOME, HOME, 1, 1, 2, 3][sim.rng.usize(..6)];
        let other = (node + sim.rng.usize(1..NODES)) % NODES;
        self.backups[node].push(sim.copy_disk(node));
        let fault = sim.rng.u8(0..22);
        if self.stops_cleanly && matches!(fault, 0..=2 | 14) {
            sim.stop(node);
            self.backups[node].push(sim.copy_disk(node));
        }
        match fault {
            0 => sim.kill(node),
            1 => sim.restart(node),
            2 => sim.cut_power(node),
            3 => (0..NODES).for_each(|node| sim.cut_power(node)),
            4 => sim.pause(node),
            5 => sim.net.isolate(node),
            6 => sim.net.separate(node, other),
            7 => sim.net.block(move |from, _, _| from == node),
            8 => sim.net.allow_only_reports_to(node),
            9 => sim.net.trouble_percent = sim.rng.u64(1..15),
            10 => sim.computers[node].disk.doom(),
            11 => sim.computers[node].disk.stall(sim.rng.u32(0..1000)),
            12 => drop(sim.command(node, |node| async move { node.drain().await })),
            13 if !std::mem::replace(&mut self.has_replaced, true) => {
                sim.command(HOME, |node| async move { node.replace_keeper(id(2), member(3)).await });
            }
            14..=16 if self.amnesiac.is_none_or(|amnesiac| amnesiac == node) => {
                let old = sim.rng.choice(&self.backups[node]).expect("one was just taken").clone();
                let disks =
                    [old.clone(), old.clone(), old.restored(), Image::default(), Image::replacing_damage()];
                let disk = sim.rng.choice(disks).expect("there are five");
                if fault == 15 {
                    sim.put_back_in_place(node, disk)
                } else {
                    sim.swap_disk(node, disk)
                }
                sim.start(node);
                self.amnesiac = Some(node);
            }
            _ => self.mend(),
        }
    }

    fn mend(&mut self) {
        let sim = &mut self.sim;
        if sim.rng.u8(0..4) > 0 {
            sim.net.heal();
        }
        for node in 0..NODES {
            if matches!(sim.phase(node), Some(Phase::Failed(_))) {
                sim.kill(node);
            }
            let was_suspended = sim.rng.bool();
            sim.resume(node, was_suspended);
            sim.start(node);
            sim.undrain(node);
        }
    }

    fn wait(&mut self) {
        let longest = [50, 500, 3000, 9000][self.sim.rng.usize(..4)];
        let millis = self.sim.rng.u64(0..longest);
        self.sim.run(millis);
        self.amnesiac.take_if(|&mut node| {
            matches!(self.sim.phase(node), Some(Phase::Following | Phase::Leading))
                && !self.sim.computers[node].disk.is_syncing()
        });
    }
}

/// Returns the verdict and a hash of all the traffic.
fn storm(seed: u64, stops_cleanly: bool) -> (Verdict, u64) {
    let mut sim = weather(Sim::new(seed, !seed.is_multiple_of(4)), stops_cleanly);
    (sim.finish(), sim.net.trace)
}

fn weather(mut sim: Sim, stops_cleanly: bool) -> Sim {
    sim.net.longest_delay = [5, 20, 100][sim.rng.usize(..3)];
    // With spares, no operator replaces a keeper.
    let has_replaced = !sim.spares.is_empty();
    let mut storm = Storm { sim, backups: Default::default(), amnesiac: None, has_replaced, stops_cleanly };
    for _ in 0..FAULTS {
        storm.strike();
        storm.wait();
    }
    storm.sim
}

/// `LEDGER_SEEDS=100..5000` picks other seeds.
pub(super) fn seeds() -> std::ops::Range<u64> {
    let Ok(text) = std::env::var("LEDGER_SEEDS") else { return 0..60 };
    let bounds = text.split_once("..").and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?));
    bounds.expect("LEDGER_SEEDS should look like 100..5000")
}

#[test]
fn random_faults_lose_nothing_and_the_home_recovers() {
    let failures: Vec<_> =
        seeds().filter_map(|seed| Some(format!("seed {seed} {}", storm(seed, false).0.err()?))).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn random_faults_among_clean_stops_lose_nothing() {
    let failures: Vec<_> =
        seeds().filter_map(|seed| Some(format!("seed {seed} {}", storm(seed, true).0.err()?))).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// A keeper that has been replaced is a spare too, so the members can change again and again.
#[test]
fn random_faults_among_spares_lose_nothing() {
    let mut changed = 0;
    let failure = |seed: u64| {
        let mut sim = weather(Sim::with_spares(seed, !seed.is_multiple_of(4), &[3, 1, 2]), seed % 2 == 1);
        let verdict = sim.finish();
        changed += u64::from(sim.members().contains(&3));
        Some(format!("seed {seed} {}", verdict.err()?))
    };
    let failures: Vec<_> = seeds().filter_map(failure).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(changed >= (seeds().end - seeds().start) / 5, "a spare stepped in for only {changed} seeds");
}

/// The word of an end comes with most faults here, so it is usually false.
#[test]
fn random_faults_among_reports_of_the_homes_end_lose_nothing() {
    let failure = |seed: u64| {
        let mut sim = Sim::new(seed, !seed.is_multiple_of(4));
        sim.net.longest_delay = [5, 20, 100][sim.rng.usize(..3)];
        let (backups, amnesiac) = Default::default();
        let mut storm = Storm { sim, backups, amnesiac, has_replaced: false, stops_cleanly: seed % 2 == 1 };
        for _ in 0..FAULTS {
            storm.strike();
            let keepers = Vec::from_iter((1..NODES).filter(|_| storm.sim.rng.u8(0..4) > 0));
            storm.sim.report_end_of_home(&keepers);
            storm.wait();
        }
        Some(format!("seed {seed} {}", storm.sim.finish().err()?))
    };
    let failures: Vec<_> = seeds().filter_map(failure).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn a_seed_replays_exactly() {
    seeds().take(12).for_each(|seed| assert_eq!(storm(seed, false), storm(seed, false), "seed {seed}"));
}
