//! As much of a ledger as gates depend on: its lease, its mark, and the keeper that may take over.

use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Waker};
use std::time::Duration;

use grano_vat::{Env, Error, LONGEST_LAPSE, Tenure, Time};

use crate::machine::{FASTEST_CLOCK, Machine, SimEnv};
use crate::shadow::GateId;

/// Shorter than a real one, so that lapses begin while messages are still on their way.
const LEASE: Duration = Duration::from_millis(250);

/// One leadership.
pub struct Ledger {
    pub node: usize,
    pub tenure: Arc<Tenure>,
    clock: Arc<SimEnv>,
    /// That of its node's links, with the margin for clocks.
    link_lease: Duration,
    pub renewals: usize,
    /// It cannot reach its keepers before this.
    pub cut_off_until: Duration,
    /// It has committed that other nodes may hold its gates.
    is_marked: bool,
    /// When its successor begins to acknowledge revocations, if it has one.
    pub successor: Option<Duration>,
    /// What the successor has been asked to revoke.
    pub revoking: Vec<GateId>,
}

fn with_margin(span: Duration) -> Duration {
    span + span / 50
}

impl Ledger {
    pub fn new(node: usize, machine: &Machine) -> Ledger {
        let (clock, link_lease) = (machine.env.clone(), with_margin(machine.vat.config().lease));
        let (tenure, renewals, cut_off_until, is_marked, successor, revoking) = Default::default();
        let ledger = Ledger {
            node,
            tenure,
            clock,
            link_lease,
            renewals,
            cut_off_until,
            is_marked,
            successor,
            revoking,
        };
        ledger.tenure.extend(ledger.clock.now() + LEASE);
        ledger
    }

    pub fn has_lease(&self) -> bool {
        self.tenure.holds_at(self.clock.now())
    }

    pub fn is_deposed(&self) -> bool {
        self.cut_off_until == Duration::MAX
    }

    /// Its home learns that it no longer leads.
    pub fn end(&mut self) {
        self.cut_off_until = Duration::MAX;
        self.tenure.end(Error::not_delivered("the ledger has moved"));
    }

    /// Does what its home and its keepers would have done by now. Returns the revocations that are acknowledged.
    pub fn tend(&mut self, machine: &Machine, now: Duration) -> Vec<GateId> {
        if !machine.alive || !Arc::ptr_eq(&machine.env, &self.clock) {
            self.end();
        } else if machine.is_running(now) && now >= self.cut_off_until {
            self.lead();
        }
        if self.is_deposed() && !self.has_lease() {
            let wait = (self.link_lease + with_margin(LONGEST_LAPSE)).div_f64(FASTEST_CLOCK);
            self.successor.get_or_insert(if self.is_marked { now + wait } else { now });
        }
        if self.successor.is_some_and(|from| now >= from) {
            std::mem::take(&mut self.revoking)
        } else {
            Vec::new()
        }
    }

    fn lead(&mut self) {
        let now = self.clock.now();
        self.tenure.extend(now + LEASE);
        self.renewals += 1;
        if pin!(self.tenure.wants_to_lend()).poll(&mut Context::from_waker(Waker::noop())).is_ready() {
            self.is_marked = true;
            self.tenure.allow_lending();
        } else if self.is_marked {
            let a_lease_ago = Time(now.0.saturating_sub(self.link_lease.as_nanos() as u64));
            self.is_marked = !self.tenure.stop_lending_if_unused_since(a_lease_ago);
        }
    }
}
