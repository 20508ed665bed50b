//! The counts, as a program reads them.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use grano_wire::ErrorKind;

use crate::vat::{Links, Vat};

/// What a node's methods have done since it started.
#[derive(Clone, Debug, Default)]
#[non_exhaustive]
pub struct CallStats {
    /// By `Type.method`.
    pub methods: BTreeMap<String, MethodStats>,
    /// How many messages have reached an object's queue and no method, by the kind of their error.
    pub refused: Vec<(ErrorKind, u64)>,
}

/// One method's calls and one-way messages.
///
/// Its times are exact up to about 300 messages a second on each thread, and for all that run for a millisecond. Beyond
/// that they are estimated from a sample. Its other counts are exact.
#[derive(Clone, Debug, Default)]
#[non_exhaustive]
pub struct MethodStats {
    /// From a message's arrival at its object's queue to its start.
    pub waiting: Times,
    /// From there until the method returned. That leaves out the wait for a save, and for a reply that it gives later.
    pub running: Times,
    /// How many ended with an error.
    pub failed: u64,
    /// How many had arguments that did not fit.
    pub invalid: u64,
    /// How many panicked.
    pub panicked: u64,
}

/// A histogram.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Times {
    /// How many were above the bound before, and at most each of [`Times::BOUNDS`]. The last are above all.
    pub counts: [u64; Times::BOUNDS.len() + 1],
    /// Their sum.
    pub total: Duration,
}

impl Times {
    /// The upper ends of its buckets.
    pub const BOUNDS: [Duration; 7] = [
        Duration::from_micros(100),
        Duration::from_millis(1),
        Duration::from_millis(5),
        Duration::from_millis(25),
        Duration::from_millis(100),
        Duration::from_millis(500),
        Duration::from_millis(2500),
    ];

    /// How many there are in all.
    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    pub(super) fn add(&mut self, time: Duration, weight: u64) {
        self.counts[Self::BOUNDS.iter().take_while(|bound| time > **bound).count()] += weight;
        self.total += time * weight as u32;
    }

    fn merge(&mut self, other: &Times) {
        self.counts.iter_mut().zip(other.counts).for_each(|(count, more)| *count += more);
        self.total += other.total;
    }
}

impl Vat {
    /// What its methods have done.
    pub fn call_stats(&self) -> CallStats {
        let endings = &self.common.endings;
        let mut methods = endings.methods.lock().clone();
        for links in self.workers.iter().map(Links::of) {
            for row in links.host.timing.rows.values() {
                let Some(name) = row.name.clone() else { continue };
                let stats = methods.entry(name).or_default();
                stats.waiting.merge(&row.waiting);
                stats.running.merge(&row.running);
            }
        }
        let refused =
            ErrorKind::ALL.into_iter().zip(&endings.refused).map(|(kind, it)| (kind, it.load(Relaxed)));
        CallStats { methods, refused: refused.collect() }
    }
}
