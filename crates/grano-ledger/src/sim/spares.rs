//! A home with spares, whose configuration nobody changes.

use super::{HOME, Image, Sim, Verdict, id, index, member};
use crate::Phase;

impl Sim {
    pub(super) fn with_spares(seed: u64, takeover: bool, spares: &[usize]) -> Self {
        let mut sim = Self::cold(seed, takeover, &[1, 2]);
        sim.spares = spares.to_vec();
        sim.settle();
        sim
    }

    pub(super) fn members(&self) -> Vec<usize> {
        self.status(HOME).iter().flat_map(|status| &status.members).map(|it| index(it.id)).collect()
    }

    fn expect_keepers(&mut self, [first, second]: [usize; 2]) {
        self.expect_within(60_000, "the group is whole, with those keepers", |sim| {
            let wants_none = sim.status(HOME).is_some_and(|status| status.absent.is_empty());
            sim.is_whole() && wants_none && sim.members() == [HOME, first, second]
        });
    }
}

/// The home and a former keeper are as they were before the change, and the other keeper has forgotten it.
pub(super) fn only_the_spare_remembers(seed: u64) -> Verdict {
    let mut sim = Sim::with_spares(seed, true, &[3]);
    let old = sim.copy_disk(HOME);
    sim.kill(2);
    sim.expect_keepers([1, 3]);
    sim.checker.writing = false;
    sim.run(2000);
    sim.kill(3);
    sim.swap_disk(HOME, old);
    sim.swap_disk(1, Image::default());
    (0..3).for_each(|node| sim.start(node));
    sim.run(15_000);
    sim.expect(sim.phase(HOME) == Some(Phase::Starting(vec![id(3)])), "the home waits for its spare");
    sim.finish()
}

/// The same with no spares, where the former keeper has heard that it was replaced.
pub(super) fn only_a_replaced_keeper_remembers(seed: u64) -> Verdict {
    let mut sim = Sim::new(seed, true);
    let old = sim.copy_disk(HOME);
    sim.kill(2);
    let replace = sim.command(HOME, |node| async move { node.replace_keeper(id(2), member(3)).await });
    let has_replaced = sim.outcome(replace).is_ok();
    sim.expect(has_replaced, "the keeper is replaced");
    sim.start(2);
    sim.expect_within(10_000, "it hears of that", |sim| sim.phase(2) == Some(Phase::Outside));
    sim.expect_write(5000, &[HOME]);
    sim.checker.writing = false;
    sim.run(2000);
    (2..4).for_each(|node| sim.kill(node));
    sim.swap_disk(HOME, old);
    sim.swap_disk(1, Image::default());
    (0..3).for_each(|node| sim.start(node));
    sim.run(15_000);
    sim.expect(sim.phase(HOME) == Some(Phase::Starting(vec![id(3)])), "the home waits for the new keeper");
    sim.keepers = vec![1, 3];
    sim.finish()
}

#[test]
fn a_spare_replaces_a_dead_keeper_and_stays_through_restarts() -> Verdict {
    (0..10).try_for_each(|seed| {
        let mut sim = Sim::with_spares(seed, true, &[3]);
        sim.kill(2);
        sim.expect_keepers([1, 3]);
        sim.cut_power(HOME);
        sim.start(HOME);
        sim.expect_keepers([1, 3]);
        sim.swap_disk(HOME, Image::default());
        sim.start(HOME);
        sim.expect_keepers([1, 3]);
        sim.kill(1);
        sim.expect_write(5000, &[HOME]);
        sim.finish()
    })
}

#[test]
fn a_short_silence_or_the_homes_own_outage_replaces_nobody() -> Verdict {
    (0..10).try_for_each(|seed| {
        let mut sim = Sim::with_spares(seed, seed % 2 == 0, &[3]);
        for (node, millis) in [(2, 2500), (2, 2500), (2, 2500), (HOME, 30_000)] {
            sim.net.isolate(node);
            sim.run(millis);
            sim.net.heal();
            sim.run(5000);
            sim.expect_keepers([1, 2]);
        }
        sim.finish()
    })
}

#[test]
fn writes_go_on_while_the_spare_is_down_too_and_it_steps_in_once_it_is_back() -> Verdict {
    (0..10).try_for_each(|seed| {
        let mut sim = Sim::with_spares(seed, true, &[3]);
        (2..4).for_each(|node| sim.kill(node));
        for _ in 0..20 {
            sim.run(1000);
            sim.expect_write(1000, &[HOME]);
        }
        sim.start(3);
        sim.expect_keepers([1, 3]);
        sim.finish()
    })
}
