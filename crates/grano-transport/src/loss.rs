//! Judges whether a path loses enough to be worth parity.
//!
//! A quiet link sees a loss only every few seconds or minutes, and would learn by being hit. So until it has
//! evidence of its own, it goes by all the node's links that have none.

use std::time::Duration;

use grano_vat::Time;

/// Datagrams in a row that must arrive to prove a path clean.
const CLEAN_RUN: u32 = 2000;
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

/// The run of arrivals on all of a node's unproven paths.
#[derive(Default)]
pub struct Pool(u32);

#[derive(Clone)]
pub struct Loss {
    rate: f32,
    run: u32,
    arrivals: u32,
    halves_at: Time,
    lossy_until: Time,
}

impl Loss {
    pub fn new(now: Time) -> Self {
        Self { rate: 0.01, run: 0, arrivals: 0, halves_at: now + MEMORY, lossy_until: Time(0) }
    }

    pub fn arrived(&mut self, now: Time, datagrams: u32, pool: &mut Pool) {
        if now >= self.halves_at {
            (self.run, self.halves_at) = (self.run / 2, now + MEMORY);
        }
        if self.run < CLEAN_RUN {
            pool.0 = pool.0.saturating_add(datagrams);
        }
        self.run = (self.run + datagrams).min(2 * CLEAN_RUN);
        self.arrivals = self.arrivals.saturating_add(datagrams);
        self.rate *= (1.0 - 1.0 / SPAN).powi(datagrams as i32);
    }

    pub fn lost(&mut self, now: Time, pool: &mut Pool) {
        (self.run, pool.0, self.lossy_until) = (0, 0, now + MEMORY);
        self.rate += (1.0 - self.rate) / SPAN;
    }

    pub fn is_lossy(&self, now: Time, pool: &Pool) -> bool {
        self.run < CLEAN_RUN
            && (now < self.lossy_until || pool.0 < CLEAN_RUN || self.arrivals < FIRST_DATAGRAMS)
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
