//! Random losses of several members at once, and an operator who does what their status says.
//!
//! Acknowledged writes may then be gone, but only from a leadership that says that it may be stale.

use super::{HOME, Image, NODES, Sim, Verdict, id, index, member, storm::seeds};
use crate::Phase;

const ROUNDS: usize = 5;

struct Site {
    sim: Sim,
    /// Copies of each disk, from every history that there has been.
    backups: [Vec<Image>; NODES],
}

impl Site {
    fn members(&self) -> Vec<usize> {
        [HOME].into_iter().chain(self.sim.keepers.iter().copied()).collect()
    }

    fn work(&mut self) {
        for node in 0..NODES {
            let millis = self.sim.rng.u64(0..600);
            self.sim.run(millis);
            self.backups[node].push(self.sim.copy_disk(node));
        }
    }

    fn old_disk(&mut self, node: usize) -> Image {
        self.sim.rng.choice(&self.backups[node]).expect("there has been work").clone()
    }

    fn replace_a_keeper(&mut self) {
        let sim = &mut self.sim;
        let place = sim.rng.usize(..2);
        let (old, new) = (sim.keepers[place], (1..NODES).find(|node| !sim.keepers.contains(node)).unwrap());
        if sim.rng.bool() {
            sim.kill(old);
        }
        for _ in 0..2 {
            let replace =
                sim.command(HOME, |node| async move { node.replace_keeper(id(old), member(new)).await });
            if sim.outcome(replace).is_ok() {
                sim.keepers[place] = new;
                return sim.start(old);
            }
            // It holds more of an abandoned history than the group went on from.
            sim.expect(sim.phase(new) == Some(Phase::Clash), "only a clash keeps a keeper out");
            let _ = sim.force(new);
        }
        sim.expect(false, "the keeper is replaced");
    }

    /// One member gets an old disk, and may not be told. That must cost nothing.
    fn lose_one(&mut self) {
        let members = self.members();
        let node = self.sim.rng.choice(members).unwrap();
        let old = self.old_disk(node);
        let disk = self.sim.rng.choice([old.clone(), old.restored(), Image::default()]).unwrap();
        self.sim.swap_disk(node, disk);
        self.sim.start(node);
    }

    fn lose_many(&mut self) {
        let mut members = self.members();
        self.sim.rng.shuffle(&mut members);
        if self.sim.rng.bool() {
            self.sim.net.isolate(members[0]);
            self.work();
        }
        self.sim.checker.stale_starts_allowed = u64::MAX;
        self.sim.checker.forget_terms();
        for &node in &members {
            // A home has a witness, without which the loss of every disk is a first start.
            let empty = if node == HOME { Image::replacing_damage() } else { Image::default() };
            match self.sim.rng.u8(0..7) {
                0 => {}
                1 => self.sim.cut_power(node),
                2 => self.sim.swap_disk(node, empty),
                3 => self.sim.swap_disk(node, Image::replacing_damage()),
                4 => self.sim.swap_disk(node, self.sim.copy_disk(node).restored()),
                _ => {
                    let backup = self.old_disk(node).restored();
                    self.sim.swap_disk(node, backup);
                }
            }
        }
        self.sim.net.heal();
        // Some machines come back only after the operator has gone on without them.
        let late = self.sim.rng.usize(..3);
        members[late..].iter().for_each(|&node| self.sim.start(node));
        if late > 0 {
            self.operate(2);
            self.work();
        }
    }

    fn operate(&mut self, turns: usize) {
        let sim = &mut self.sim;
        for _ in 0..turns {
            if sim.run_until(8000, Sim::is_whole) {
                return;
            }
            let mut nodes: Vec<_> = (0..NODES).collect();
            sim.rng.shuffle(&mut nodes);
            // She keeps the history that was served last, if there is a choice.
            let clashing = nodes.iter().filter(|&&node| sim.phase(node) == Some(Phase::Clash));
            let is_needed = |node| {
                sim.status(HOME).is_none_or(|it| it.phase != Phase::Leading || it.absent.contains(&id(node)))
            };
            if let Some(&node) = clashing
                .filter(|&&node| is_needed(node))
                .min_by_key(|&&node| sim.history(node) == sim.served_history)
            {
                let _ = sim.force(node);
                continue;
            }
            for node in nodes {
                if matches!(sim.phase(node), Some(Phase::Starting(_) | Phase::Lost | Phase::CutOff)) {
                    let _ = sim.force(node);
                }
            }
        }
    }

    fn recover(&mut self) {
        (0..NODES).for_each(|node| self.sim.start(node));
        self.operate(6);
        let sim = &mut self.sim;
        sim.expect_within(8000, "the group is whole again", Sim::is_whole);
        sim.settle();
        sim.checker.audit(HOME);
        // Grants are closed once for each loss, and not again at a later hand-over.
        sim.checker.stale_starts_allowed = sim.checker.stale_starts;
        sim.command(HOME, |node| async move { node.drain().await });
        sim.expect_write(5000, &[1, 2, 3]);
        sim.settle();
        sim.expect_within(8000, "the group is whole after a drain", Sim::is_whole);
        let members = sim.status(HOME).map(|status| status.members).filter(|members| members.len() == 3);
        members
            .into_iter()
            .for_each(|it| sim.keepers = it[1..].iter().map(|keeper| index(keeper.id)).collect());
    }
}

fn disasters(seed: u64) -> Verdict {
    let mut site = Site { sim: Sim::new(seed, !seed.is_multiple_of(4)), backups: Default::default() };
    site.recover();
    for _ in 0..ROUNDS {
        site.work();
        match site.sim.rng.u8(0..6) {
            _ if site.sim.checker.verdict().is_err() => break,
            0 => site.replace_a_keeper(),
            1 => site.lose_one(),
            _ => site.lose_many(),
        }
        site.recover();
    }
    site.sim.finish()
}

#[test]
fn random_disasters_lose_nothing_unannounced_and_the_operator_recovers() {
    let failures: Vec<_> =
        seeds().filter_map(|seed| Some(format!("seed {seed} {}", disasters(seed).err()?))).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
