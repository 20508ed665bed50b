//! A takeover is timed from the home's last message to either keeper, so those must come often.

use std::{cell::Cell, rc::Rc};

use super::{HOME, Sim, id, member};
use crate::{
    Batch,
    time::{TAKEOVER, ms},
};

/// Runs it for a while, in which an outage of 4 s could begin at any time and leave 0.25 s for the home to be heard.
fn expect_steady_calls(sim: &mut Sim, millis: u64, mut act: impl FnMut(&mut Sim)) {
    let has_called = Rc::new(Cell::new(false));
    let watcher = has_called.clone();
    sim.net.block(move |from, _, request| {
        watcher.update(|it| it || from == HOME && request.is_some());
        false
    });
    let (mut last, end) = (sim.now(), sim.now() + ms(millis));
    while sim.now() < end {
        act(sim);
        sim.step();
        if has_called.take() {
            last = sim.now();
        }
        assert!(sim.now() - last <= TAKEOVER - ms(4250), "the home has been silent since {last:?}");
    }
}

fn idle(seed: u64) -> Sim {
    let mut sim = Sim::new(seed, true);
    sim.checker.writing = false;
    sim.run(3000 + 65 * seed);
    sim
}

#[test]
fn a_home_that_seldom_writes_is_never_silent_for_long() {
    for seed in 0..8 {
        expect_steady_calls(&mut idle(seed), 60_000, |sim| {
            if sim.rng.u32(..300) == 0 {
                let mut batch = Batch::new();
                batch.put(b"seldom", &[]);
                drop(sim.node(HOME).unwrap().own_leadership().unwrap().write(batch));
            }
        });
    }
}

#[test]
fn a_keeper_that_was_replaced_has_no_turn() {
    for seed in 0..16 {
        let mut sim = idle(seed);
        sim.command(HOME, |node| async move { node.replace_keeper(id(2), member(3)).await });
        expect_steady_calls(&mut sim, 10_000, |_| {});
        assert!(sim.status(HOME).unwrap().members.iter().all(|it| it.id != id(2)));
    }
}

#[test]
fn an_idle_home_outlasts_four_seconds_of_outage_at_any_point_of_either_keepers_turn() {
    for outage in [|sim: &mut Sim| sim.pause(HOME), |sim: &mut Sim| sim.net.isolate(HOME)] {
        for seed in 0..32 {
            let mut sim = idle(seed);
            outage(&mut sim);
            sim.run(4000);
            sim.settle();
            sim.expect(sim.checker.leaderships == 1, "the first leadership goes on");
            assert_eq!(sim.finish(), Ok(()), "seed {seed}");
        }
    }
}
