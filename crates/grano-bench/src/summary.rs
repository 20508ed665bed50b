//! What one node's records come to, in a form that is small and adds up with the others'.

use std::io::{Read, Write};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::check::{Histogram, Records, TimedShare};
use crate::plan::Plan;
use crate::workload::WARM_UP_S;

const MAX_ENCODED: usize = 50 * 1024;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Summary {
    pub workload: u64,
    pub node: usize,
    /// Two summaries with one id are of the same records, and the one with more in it is the later.
    pub records_id: u64,
    /// Whether the node's objects and deliveries were judged against the others' claims.
    pub audited: bool,
    /// Which starts of the node's process took place.
    pub lives: Vec<bool>,
    pub peak_rss_bytes: u64,
    pub slowest_reclaim_ms: u64,
    pub clock_error_us: u64,
    pub round_trips_us: Vec<u64>,
    pub counts: Vec<u64>,
    pub packets: Vec<u64>,
    pub violations: Vec<u64>,
    pub latencies: Vec<Histogram>,
    pub slowest_shares: Vec<TimedShare>,
    pub seconds: Vec<SecondSummary>,
    pub faults: Vec<FaultSummary>,
    pub violation_notes: Vec<String>,
    pub error_notes: Vec<String>,
    pub flaws: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SecondSummary {
    pub samples: Vec<u64>,
    /// For each kind, the bystander operations begun here less those ended here.
    pub open: Vec<i64>,
    pub excess: [Histogram; 2],
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FaultSummary {
    pub counts: Vec<u64>,
    pub ticket_answered: Option<i64>,
    /// For each second, the operations that succeeded and that did not.
    pub recovery: Vec<[u32; 2]>,
}

fn load(cells: &[AtomicU64]) -> Vec<u64> {
    cells.iter().map(|cell| cell.load(Relaxed)).collect()
}

impl Summary {
    pub fn of(plan: &Plan, records: &Records, audited: bool) -> Self {
        let board = records.board;
        let difference =
            |(a, b): (&AtomicU32, &AtomicU32)| i64::from(a.load(Relaxed)) - i64::from(b.load(Relaxed));
        let seconds = records.seconds.iter().map(|second| SecondSummary {
            samples: load(&second.samples),
            open: second.begun.iter().zip(&second.ended).map(difference).collect(),
            excess: second.excess.each_ref().map(|histogram| histogram.snapshot()),
        });
        let faults = records.faults.iter().zip(&records.recovery).map(|(fault, recovery)| FaultSummary {
            counts: load(&fault.counts),
            ticket_answered: Some(fault.ticket_answered.load(Relaxed)).filter(|&at| at != 0),
            recovery: recovery
                .iter()
                .map(|second| second.each_ref().map(|cell| cell.load(Relaxed)))
                .collect(),
        });
        let slowest = records.seconds.iter().skip(WARM_UP_S).filter_map(|second| second.slowest_share.read());
        Self {
            workload: plan.workload.digest(),
            node: records.node,
            records_id: board.id.load(Relaxed),
            audited,
            lives: records.lives.iter().map(|life| life.started.load(Relaxed) > 0).collect(),
            peak_rss_bytes: board.peak_rss_bytes.load(Relaxed),
            slowest_reclaim_ms: board.slowest_reclaim_ms.load(Relaxed),
            clock_error_us: board.clock_error_us.load(Relaxed),
            round_trips_us: load(records.round_trips),
            counts: load(&board.counts),
            packets: load(&board.packets),
            violations: load(&board.violations),
            latencies: board.latencies.iter().map(|histogram| histogram.snapshot()).collect(),
            slowest_shares: TimedShare::slowest(slowest),
            seconds: seconds.collect(),
            faults: faults.collect(),
            violation_notes: board.violation_notes.read(),
            error_notes: board.error_notes.read(),
            flaws: board.flaws.read(),
        }
    }

    /// Compressed MessagePack. The histograms of single seconds are coarsened until it fits 50 KiB.
    pub fn encode(mut self) -> Result<Vec<u8>> {
        let mut bits = 0;
        loop {
            let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
            encoder.write_all(&rmp_serde::to_vec(&self)?)?;
            let bytes = encoder.finish()?;
            if bytes.len() <= MAX_ENCODED || bits == 10 {
                return Ok(bytes);
            }
            bits += 2;
            self.seconds.iter_mut().flat_map(|second| &mut second.excess).for_each(|h| h.coarsen(bits));
        }
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let mut plain = Vec::new();
        flate2::read::GzDecoder::new(bytes).read_to_end(&mut plain)?;
        Ok(rmp_serde::from_slice(&plain)?)
    }
}
