//! Latency histograms that live in shared memory and merge exactly.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use bytemuck::Zeroable;
use serde::{Deserialize, Serialize};

use crate::clock::Nanos;

/// Each doubling has 2^6 buckets, so a percentile is at most 1.6% too high.
const PRECISION: u32 = 6;
const BUCKETS: usize = (33 - PRECISION as usize) << PRECISION;

fn bucket_of(micros: u32) -> usize {
    let shift = (micros | 1).ilog2().saturating_sub(PRECISION);
    ((shift << PRECISION) + (micros >> shift)) as usize
}

fn highest_in(bucket: u16) -> u64 {
    let shift = (u32::from(bucket) >> PRECISION).saturating_sub(1);
    ((u64::from(bucket) - u64::from(shift << PRECISION) + 1) << shift) - 1
}

#[derive(Zeroable)]
#[repr(C)]
pub struct SharedHistogram {
    max_us: AtomicU32,
    infinite: AtomicU32,
    buckets: [AtomicU32; BUCKETS],
}

impl SharedHistogram {
    /// `None` is an error, which counts as infinite.
    pub fn record(&self, latency: Option<Nanos>) {
        let Some(latency) = latency else {
            self.infinite.fetch_add(1, Relaxed);
            return;
        };
        let micros = (latency / 1000).clamp(0, u32::MAX.into()) as u32;
        self.buckets[bucket_of(micros)].fetch_add(1, Relaxed);
        if micros > self.max_us.load(Relaxed) {
            self.max_us.fetch_max(micros, Relaxed);
        }
    }

    pub fn snapshot(&self) -> Histogram {
        let counts = (0..).zip(self.buckets.iter().map(|count| u64::from(count.load(Relaxed))));
        Histogram {
            max_us: self.max_us.load(Relaxed),
            infinite: self.infinite.load(Relaxed).into(),
            buckets: counts.filter(|&(_, count)| count > 0).collect(),
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Histogram {
    max_us: u32,
    pub infinite: u64,
    buckets: BTreeMap<u16, u64>,
}

/// Milliseconds, with `None` for infinite. An empty spread is all zeros.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Spread {
    pub count: u64,
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub p999: Option<f64>,
    pub max: Option<f64>,
}

impl Histogram {
    pub fn count(&self) -> u64 {
        self.buckets.values().sum::<u64>() + self.infinite
    }

    pub fn merge(&mut self, other: &Self) {
        self.max_us = self.max_us.max(other.max_us);
        self.infinite += other.infinite;
        for (&bucket, count) in &other.buckets {
            *self.buckets.entry(bucket).or_default() += count;
        }
    }

    /// What was recorded after an earlier snapshot of the same histogram. The maximum is still that of all.
    pub fn since(&self, earlier: &Self) -> Self {
        let added =
            |(bucket, count): (&u16, &u64)| (*bucket, count - earlier.buckets.get(bucket).unwrap_or(&0));
        let buckets = self.buckets.iter().map(added).filter(|&(_, count)| count > 0).collect();
        Self { max_us: self.max_us, infinite: self.infinite - earlier.infinite, buckets }
    }

    /// Joins each run of 2^`bits` buckets into its highest, to save space.
    pub fn coarsen(&mut self, bits: u32) {
        for (bucket, count) in std::mem::take(&mut self.buckets) {
            *self.buckets.entry(bucket | ((1 << bits) - 1)).or_default() += count;
        }
    }

    pub fn spread(&self) -> Spread {
        let count = self.count();
        let at = |per_mille: u64| {
            let (rank, mut seen) = ((count * per_mille).div_ceil(1000), 0);
            let found = self.buckets.iter().find(|&(_, count)| {
                seen += count;
                seen >= rank
            });
            let micros = found.map(|(&bucket, _)| highest_in(bucket).min(self.max_us.into()));
            micros.or((count == 0).then_some(0)).map(|micros| micros as f64 / 1000.0)
        };
        Spread { count, p50: at(500), p99: at(990), p999: at(999), max: at(1000) }
    }
}
