//! Judges whether a path loses enough to be worth parity.
//!
//! A quiet link sees a loss only every few seconds or minutes, and would learn by being hit. So until it has
//! evidence of its own, it goes by all the node's links that have none.

use std::time::Duration;

use grano_vat::Time;

/// Datagrams in a row that must arrive to prove a path clean.
const CLEAN_RUN: u32 = 2000;
/// Datagrams with parity that must arrive in a row to show that it works, as it does not where losses come in bursts.
/// Whatever the path, a node that relies on this is then wrong about at most one in 700.
const COVERED_RUN: u32 = 256;
/// That evidence halves in this time, and a single loss is forgotten in it.
const MEMORY: Duration = Duration::from_secs(30);
/// A first meeting is always protected.
const FIRST_DATAGRAMS: u32 = 8;
/// The loss rate is an average over about this many datagrams.
const SPAN: f32 = 512.0;
/// The part of a parity group that may be expected to be lost. A second loss in a group needs a round trip.
const LOSS_IN_GROUP: f32 = 0.04;
const LARGEST_GROUP: f32 = 16.0;

/// What the two ends can afford to send parity for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protection {
    Everything,
    HandOffs,
    Nothing,
}

/// What all of a node's paths have shown together.
#[derive(Default)]
pub struct Pool {
    /// The run of arrivals on those that are unproven.
    run: u32,
    /// The run of datagrams with parity that arrived or were rebuilt.
    covered_run: u32,
}

impl Pool {
    pub fn covered_arrived(&mut self) {
        self.covered_run = self.covered_run.saturating_add(1);
    }
}

#[derive(Clone)]
pub struct Loss {
    rate: f32,
    run: u32,
    arrivals: u32,
    halves_at: Time,
    lossy_until: Time,
    /// Parity has lately failed to make up for a loss on this path.
    doubts_parity_until: Time,
}

impl Loss {
    pub fn new(now: Time) -> Self {
        let (lossy_until, doubts_parity_until) = Default::default();
        Self { rate: 0.01, run: 0, arrivals: 0, halves_at: now + MEMORY, lossy_until, doubts_parity_until }
    }

    pub fn arrived(&mut self, now: Time, datagrams: u32, pool: &mut Pool) {
        if now >= self.halves_at {
            (self.run, self.halves_at) = (self.run / 2, now + MEMORY);
        }
        if self.run < CLEAN_RUN {
            pool.run = pool.run.saturating_add(datagrams);
        }
        self.run = (self.run + datagrams).min(2 * CLEAN_RUN);
        self.arrivals = self.arrivals.saturating_add(datagrams);
        self.rate *= (1.0 - 1.0 / SPAN).powi(datagrams as i32);
    }

    pub fn lost(&mut self, now: Time, pool: &mut Pool) {
        (self.run, pool.run, self.lossy_until) = (0, 0, now + MEMORY);
        self.rate += (1.0 - self.rate) / SPAN;
    }

    pub fn covered_lost(&mut self, now: Time, pool: &mut Pool) {
        (pool.covered_run, self.doubts_parity_until) = (0, now + MEMORY);
    }

    /// Whether a datagram is all but sure to need no repair.
    pub fn is_unlikely(&self, now: Time, pool: &Pool, has_parity: bool) -> bool {
        !self.is_lossy(now, pool)
            || has_parity && pool.covered_run >= COVERED_RUN && now >= self.doubts_parity_until
    }

    pub fn is_lossy(&self, now: Time, pool: &Pool) -> bool {
        self.run < CLEAN_RUN
            && (now < self.lossy_until || pool.run < CLEAN_RUN || self.arrivals < FIRST_DATAGRAMS)
    }

    /// How many datagrams one parity may cover.
    pub fn group_size(&self) -> u32 {
        (LOSS_IN_GROUP / self.rate).round().clamp(1.0, LARGEST_GROUP) as u32
    }

    /// Whether so much is lost that parity often fails.
    pub fn is_severe(&self) -> bool {
        self.rate > LOSS_IN_GROUP / 2.0
    }
}
