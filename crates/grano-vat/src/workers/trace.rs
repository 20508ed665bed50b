//! What a trace shows of the vat: the work that waits at each worker, and the steps that hold them all.

use std::time::{Duration, Instant};

use grano_proto::dep::Mutex;

use crate::run::schedule::ALL;
use crate::vat::{Links, Vat};

/// The work that waits at one worker.
#[derive(Clone, Copy, Debug, Default)]
pub struct Queues {
    /// In its tenants' mailboxes.
    pub messages: usize,
    /// Ready to be polled.
    pub tasks: usize,
    /// Replies and other results that have yet to reach the program.
    pub effects: usize,
    /// The tenants that are in line for a turn.
    pub tenants: usize,
    /// The messages that it has started so far, at the tenants that are still here.
    pub started: u64,
}

/// Steps that held every worker's lock, each timed from when it asked for the first.
#[derive(Clone, Copy, Debug, Default)]
pub struct Standstills {
    /// How many there were.
    pub count: usize,
    /// How long they took in all.
    pub total: Duration,
    /// How long the longest took.
    pub longest: Duration,
}

/// Times one such step, until it is dropped.
pub(super) struct Standstill<'a>(&'a Mutex<Standstills>, Instant);

impl<'a> Standstill<'a> {
    pub fn begin(all: &'a Mutex<Standstills>) -> Self {
        Self(all, Instant::now())
    }
}

impl Drop for Standstill<'_> {
    fn drop(&mut self) {
        let (mut all, took) = (self.0.lock(), self.1.elapsed());
        *all = Standstills { count: all.count + 1, total: all.total + took, longest: all.longest.max(took) };
    }
}

impl Vat {
    /// Those of each worker. It visits every tenant, under one worker's lock at a time.
    pub fn queues(&self) -> Vec<Queues> {
        let of = |links: Links<'_>| {
            let tables = &links.host;
            let (effects, tenants) =
                (tables.effects.len(), tables.runnable[ALL].len() + tables.shifts.resting.len());
            let mut queues = Queues { effects, tenants, ..Queues::default() };
            for tenant in tables.tenants.iter().flatten() {
                queues.messages += tenant.mailbox.len();
                queues.tasks += tenant.tasks.len();
                queues.started += tenant.mailbox.delivered;
            }
            queues
        };
        self.workers.iter().map(Links::of).map(of).collect()
    }

    /// Those since the last call. None is timed before the first.
    pub fn take_standstills(&self) -> Standstills {
        std::mem::take(&mut self.workers.standstills.get_or_init(Mutex::default).lock())
    }
}
