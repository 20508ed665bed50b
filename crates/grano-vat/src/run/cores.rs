//! How many jobs run at once.
//!
//! A job that blocks leaves its core to another thread, but one that computes does not, and nothing says in advance
//! which a job will do. So a peer whose jobs are quick always gets a thread, and one whose jobs are slow waits in
//! line while too many threads compute.

use std::collections::VecDeque;
use std::time::Duration;

use grano_proto::PeerId;
use grano_proto::rules::Rule;
use grano_wire::Time;

use crate::run::Tenant;
use crate::vat::{Tables, Vat};

/// The threads that are running peers' jobs. See `cores`.
#[derive(Default)]
pub(crate) struct Cores {
    pub running: usize,
    /// How many of those were last seen not to use their core.
    pub blocked: usize,
    /// Peers that wait for a core, and when the last of them got one.
    pub line: VecDeque<PeerId>,
    pub moved_at: Time,
}

/// After a job of this many nanoseconds, the peer's next one is expected to be slow too.
const SLOW: u64 = 2_000_000;
/// So many quick jobs later, it is a quick peer again.
const QUICK_JOBS: u8 = 4;
/// A computation may never end. When the line has stood still for this long, a peer with no thread gets one.
const STANDSTILL: Duration = Duration::from_secs(1);

impl Vat {
    /// Says how many of the threads in [`Vat::run`] are blocked. See [`Env::count_blocked_threads`](crate::Env).
    pub fn note_blocked_threads(&self, blocked: usize) {
        let tables = &mut self.lock().host;
        tables.cores.blocked = blocked;
        if !tables.cores.line.is_empty() {
            tables.env.count_blocked_threads();
        }
    }
}

impl Tables {
    /// Whether a job of this peer's may start. If not, the peer is looked at again when that may have changed.
    #[inline]
    pub(crate) fn may_take_thread(&mut self, peer: PeerId, now: Time) -> bool {
        self.cores.running == 0 && self.cores.line.is_empty() || self.may_take_another(peer, now)
    }

    #[inline(never)]
    fn may_take_another(&mut self, peer: PeerId, now: Time) -> bool {
        let tenant = self.tenant(peer);
        if tenant.awaits_core {
            return false;
        } else if tenant.running == 0 && tenant.slowness == 0 {
            return true;
        } else if !self.is_within_share(peer) {
            // Its next job to end lists it again.
            return false;
        } else if self.cores.line.is_empty() {
            if self.has_spare_core() {
                return true;
            }
            self.cores.moved_at = now;
            self.env.count_blocked_threads();
        }
        self.tenant(peer).awaits_core = true;
        self.cores.line.push_back(peer);
        false
    }

    /// A peer takes a further thread only while it has fewer than are spare.
    fn is_within_share(&mut self, peer: PeerId) -> bool {
        let (spare, running) =
            (self.env.max_threads().saturating_sub(self.cores.running), self.tenant(peer).running);
        running == 0 || running < spare && Rule::NeighboursGoOn.holds()
    }

    fn has_spare_core(&self) -> bool {
        self.cores.running.saturating_sub(self.cores.blocked) < self.env.max_computing()
    }

    /// The place of a peer that waits for a core and may now have one.
    pub(crate) fn next_for_core(&self, now: Time) -> Option<usize> {
        let has_none =
            |peer: &PeerId| self.tenants[peer.0 as usize].as_ref().is_some_and(|it| it.running == 0);
        let is_stuck = now - self.cores.moved_at >= STANDSTILL;
        self.cores.line.front()?;
        if self.has_spare_core() {
            Some(0)
        } else {
            is_stuck.then(|| self.cores.line.iter().position(has_none))?
        }
    }

    /// Takes that peer out of the line, if it may start a job.
    #[cold]
    pub(crate) fn take_for_core(&mut self, now: Time) -> Option<PeerId> {
        let peer = self.cores.line.remove(self.next_for_core(now)?)?;
        let was_stuck = !self.has_spare_core();
        self.cores.moved_at = now;
        let tenant = self.tenant(peer);
        tenant.awaits_core = false;
        if was_stuck {
            tenant.slowness = tenant.slowness.min(1);
        }
        self.list(peer);
        self.is_within_share(peer).then_some(peer)
    }

    /// Returns whether the job is expected to be slow.
    #[inline]
    pub(crate) fn begin_job(&mut self, peer: PeerId) -> bool {
        self.cores.running += 1;
        let tenant = self.tenant(peer);
        tenant.running += 1;
        tenant.slowness == QUICK_JOBS
    }

    #[inline]
    pub(crate) fn end_job(&mut self, peer: PeerId, began: Time) -> &mut Tenant {
        let took = self.last_seen.0.saturating_sub(began.0);
        let is_slow = took >= SLOW && took >= SLOW + self.env.waited_for_core().as_nanos() as u64;
        let cores = &mut self.cores;
        cores.running -= 1;
        // A slow one may have been counted as blocked.
        cores.blocked = cores.blocked.saturating_sub(is_slow.into()).min(cores.running);
        let tenant = self.tenant(peer);
        tenant.running -= 1;
        tenant.slowness = if is_slow { QUICK_JOBS } else { tenant.slowness.saturating_sub(1) };
        tenant
    }
}
