//! Timing an operation, and deciding whether a fault excuses its failure.

use std::fmt::Display;
use std::sync::atomic::Ordering::Relaxed;

use bytemuck::{Pod, Zeroable};

use super::{Count, FaultCount, Kind, Latency, Records, Sample};
use crate::clock::{NEVER, Nanos, SECOND, to_seconds};
use crate::plan::Plan;
use crate::workload::WARM_UP_S;

/// An operation that begins this long before a fault could excuse it must succeed, whenever it ends.
/// One that begins later must only if it ends before that.
const HEAD_START: Nanos = 3 * SECOND;
/// An operation that takes longer does not show that its peers have recovered.
const PROMPT: Nanos = 2 * SECOND;
/// Of the operations that count against a recovery.
const LOG_ONE_IN: u8 = 64;

/// An operation under way. It can travel in a message and end on another node.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub struct Operation {
    pub scheduled: Nanos,
    /// The peers involved, with repeats if there are fewer than three.
    pub peers: [u32; 3],
    /// Whether it uses a reference older than the end of a fault on its holder or host.
    stale: u16,
    /// Whether it was counted as begun, so that it is an error if it never ends.
    awaited: u8,
    /// Whether it is awaited, and a later fault ends it without a word if it is still waiting then.
    precedes_fault: u8,
}

pub enum Outcome<'a> {
    Done,
    Failed(&'a dyn Display),
    /// It failed because a reference that it used was broken, or its certificate was void.
    Broken(&'a dyn Display),
    /// It is over, and counts neither way.
    Excused,
}

impl Operation {
    pub fn begin(
        plan: &Plan,
        records: &Records,
        kind: Kind,
        scheduled: Nanos,
        peers: [u32; 3],
        stale: bool,
    ) -> Self {
        let schedule = &plan.schedule;
        let awaited =
            !stale && (schedule.is_calm() || !schedule.excuses(&peers, scheduled, scheduled + HEAD_START));
        if awaited {
            records.seconds[plan.second_of(scheduled)].begun[kind as usize].fetch_add(1, Relaxed);
        }
        let precedes_fault = awaited && !schedule.is_calm() && schedule.excuses(&peers, scheduled, NEVER);
        if precedes_fault {
            records.count(Count::BegunBeforeFault);
        }
        Self {
            scheduled,
            peers,
            stale: stale.into(),
            awaited: awaited.into(),
            precedes_fault: precedes_fault.into(),
        }
    }

    pub fn is_stale(&self) -> bool {
        self.stale != 0
    }

    /// Whether no fault excuses an error.
    pub fn must_succeed(&self, plan: &Plan, now: Nanos) -> bool {
        self.awaited != 0 || !(self.is_stale() || plan.schedule.excuses(&self.peers, self.scheduled, now))
    }

    /// Whether its time counts. A brief outage excuses a delay, though no error.
    pub fn is_timed(&self, plan: &Plan, now: Nanos) -> bool {
        let until = if self.awaited != 0 { now.min(self.scheduled + HEAD_START) } else { now };
        !self.is_stale()
            && (plan.schedule.is_calm() || !plan.schedule.affects(&self.peers, self.scheduled, until))
    }

    pub fn end(&self, plan: &Plan, records: &Records, kind: Kind, outcome: &Outcome, now: Nanos) {
        let second = plan.second_of(self.scheduled);
        if self.awaited != 0 {
            records.seconds[second].ended[kind as usize].fetch_add(1, Relaxed);
        }
        if self.precedes_fault != 0 {
            records.count(Count::EndedBeforeFault);
        }
        let error = match outcome {
            Outcome::Excused => return,
            Outcome::Done => None,
            Outcome::Failed(error) | Outcome::Broken(error) => Some(error),
        };
        if let Some(error) = error {
            records.sample(second, Sample::Errors).fetch_add(1, Relaxed);
            if self.must_succeed(plan, now) {
                records.count(Count::BystanderErrors);
                records.board.error_notes.add(|| {
                    let (from, to) = (to_seconds(self.scheduled), to_seconds(now));
                    format!("{kind:?} among peers {:?}, from {from:.3} s to {to:.3} s: {error}", self.peers)
                });
            } else if let Some(fault) = plan.schedule.blame(&self.peers, 0, now) {
                records.blame(fault, FaultCount::Errors);
            }
        }
        if second >= WARM_UP_S
            && let Some(latency) = kind.latency()
            && self.is_timed(plan, now)
        {
            records.board.latencies[latency as usize].record(error.is_none().then_some(now - self.scheduled));
        }
        let already_broken = self.is_stale() && matches!(outcome, Outcome::Broken(_));
        if !plan.schedule.is_calm() && !already_broken {
            let succeeded = error.is_none() && now - self.scheduled <= PROMPT;
            if !succeeded && fastrand::u8(..LOG_ONE_IN) == 0 {
                let (from, error) = (to_seconds(self.scheduled), error.map(|it| it.to_string()));
                tracing::debug!(?kind, peers = ?self.peers, from, is_stale = self.is_stale(), error, "a sample of what failed or was late");
            }
            self.note_recovery(plan, records, succeeded, now);
        }
    }

    fn note_recovery(&self, plan: &Plan, records: &Records, succeeded: bool, now: Nanos) {
        let mut affecting = plan.schedule.faults_affecting(&self.peers, self.scheduled, now);
        let first = affecting.next();
        // A recovery may take longer than its peers count as affected.
        if let Some(fault) = first.or_else(|| plan.schedule.latest_fault(&self.peers, now))
            && affecting.all(|other| other == fault)
        {
            records.recovery[fault][plan.second_of(self.scheduled)][usize::from(!succeeded)]
                .fetch_add(1, Relaxed);
        }
    }
}

impl Kind {
    pub const ALL: [Self; Self::COUNT] = [
        Self::Share,
        Self::NearShare,
        Self::Call,
        Self::OneWay,
        Self::Mint,
        Self::Open,
        Self::Revoke,
        Self::Save,
        Self::Upkeep,
        Self::BusyCall,
    ];

    pub fn latency(self) -> Option<Latency> {
        match self {
            Self::Share => Some(Latency::Share),
            Self::Call => Some(Latency::Call),
            Self::BusyCall => Some(Latency::BusyCall),
            Self::Mint => Some(Latency::Mint),
            Self::Open => Some(Latency::Open),
            Self::Revoke => Some(Latency::Revoke),
            Self::NearShare | Self::OneWay | Self::Save | Self::Upkeep => None,
        }
    }
}
