//! What time does to a link: heartbeats, expiries and sweeps.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use super::severance::Phase;
use super::{Link, Locked, Session, Urgency};
use crate::rules::mark;
use crate::scheduler::Scheduler;
use crate::{TICK, Time};

/// Unacknowledged output beyond which the other side is taken to have stopped reading.
const MAX_BACKLOG: usize = 1 << 30;
/// Ticks that a release waits for a batch that is going anyway.
const RELEASE_TICKS: u8 = 3;
/// Every session is looked at once in this many ticks.
const SESSION_SWEEP_TICKS: usize = 300;
const SLOTS_PER_SLICE: u32 = 2048;

/// Lets a quiet link skip the ticks between its heartbeats. Most of a large federation's links are quiet.
#[derive(Default)]
pub(super) struct Rest {
    until: AtomicU64,
    /// Raised by the gates of watched exports.
    pub gate_changed: Arc<AtomicBool>,
}

impl Rest {
    /// To be called under the link's lock, or that of its releases.
    #[inline]
    pub fn end(&self) {
        self.until.store(0, Relaxed);
    }
}

impl Link {
    pub(crate) fn needs_tick(&self, now: Time) -> bool {
        now.0 >= self.rest.until.load(Relaxed) || self.rest.gate_changed.load(Relaxed)
    }

    pub(crate) fn tick(self: &Arc<Self>) {
        self.with(|link| link.tick(self.core.now()));
        let expired = self.giving.lock().take_expired(self.core.now());
        if !expired.is_empty() {
            Scheduler::in_slices(&self.core, expired.into_iter(), drop);
        }
    }

    /// Frees the exports of sessions that have finished lingering, a slice of the table at a time.
    fn sweep_exports(self: Arc<Self>, sessions: BTreeMap<usize, Arc<Session>>, from: u32) {
        self.core.clone().scheduler.chore(move || {
            let next = self.with(|link| {
                let (exports, next) = link.state.exports.scan(from, SLOTS_PER_SLICE);
                let over =
                    exports.filter(|(_, export)| sessions.contains_key(&Arc::as_ptr(&export.session).addr()));
                for id in over.map(|(id, _)| id).collect::<Vec<_>>() {
                    link.state.exports.remove(id);
                }
                next
            });
            if let Some(next) = next {
                self.sweep_exports(sessions, next);
            }
        });
    }
}

impl Locked<'_> {
    fn tick(&mut self, now: Time) {
        self.check_lease(now);
        self.expire_redemptions(now);
        self.end_lingering(now);
        if let Phase::Closed { fence, linger_until, .. } = self.state.phase {
            if now >= linger_until {
                self.free_exports();
            }
            if now >= fence {
                self.report();
            }
            if now >= fence.max(linger_until) {
                self.forget();
            }
            return;
        }
        self.report_closed_gates(now);
        self.expire_warnings(now);
        self.note_backlog(now);
        self.sweep_sessions(now);
        self.fail_broken_sessions();

        let (sessions, stream) = (&mut self.state.sessions, &mut self.state.stream);
        let empty = sessions.rotation.is_empty() && sessions.breaking.is_empty();
        sessions.empty_since = empty.then(|| sessions.empty_since.unwrap_or(now));
        stream.release_ticks =
            stream.release_ticks.saturating_add((!self.link.releases.lock().is_empty()).into());
        let heartbeat = self.state.lease.next_heartbeat(self.link.heartbeat());
        if stream.backlog() > MAX_BACKLOG {
            self.sever("the other node is not reading");
        } else if sessions.empty_since.is_some_and(|since| now - since > self.link.core.config.idle_link) {
            self.sever("the link was idle");
        } else if stream.release_ticks >= RELEASE_TICKS || now >= heartbeat {
            self.link.want_flush(Urgency::Normal);
        } else {
            self.rest_until(heartbeat);
        }
    }

    /// Skips ticks until then, unless something else needs them.
    fn rest_until(&mut self, heartbeat: Time) {
        let (link, state) = (self.link, &*self.state);
        let quiet = link.is_bound()
            && state.redemptions.len() == 0
            && state.sessions.lingering.is_empty()
            && state.sessions.rotation.len() <= SESSION_SWEEP_TICKS
            && !state.flow.has_warnings()
            && link.giving.lock().holds.is_empty();
        let releases = link.releases.lock();
        if quiet && releases.is_empty() {
            let until = heartbeat.min(state.watched.next_expiry.unwrap_or(Time::NEVER));
            link.rest.until.store(until.0.min(link.deliver_until.load(Relaxed)), Relaxed);
        }
    }

    /// Drops the rows that only the table and the rotation refer to, once both sides' credit is square.
    fn sweep_sessions(&mut self, now: Time) {
        let len = self.state.sessions.rotation.len();
        // A link that has rested makes up for the ticks that it skipped.
        let ticks =
            (now - std::mem::replace(&mut self.state.last_sweep, now)).div_duration_f32(TICK) as usize;
        for _ in 0..len.div_ceil(SESSION_SWEEP_TICKS).max(ticks.min(len).min(SESSION_SWEEP_TICKS)) {
            let session = self.state.sessions.rotation.pop_front().expect("counted");
            if !session.is_live() {
                continue;
            }
            if Arc::strong_count(&session) == 2 {
                std::sync::atomic::fence(std::sync::atomic::Ordering::Acquire);
                self.pay(&session);
                if session.credit.is_settled() {
                    mark("an empty session was dropped");
                    self.state.sessions.rows.remove(&session.pair);
                    continue;
                }
            }
            self.state.sessions.rotation.push_back(session);
        }
    }

    fn end_lingering(&mut self, now: Time) {
        let lingering = &mut self.state.sessions.lingering;
        let over = std::iter::from_fn(|| lingering.pop_front_if(|(until, _)| *until <= now));
        let over: Vec<_> = over.map(|(_, session)| session).filter(|s| s.exports.load(Relaxed) > 0).collect();
        if !over.is_empty() {
            mark("a broken session's exports were swept");
            let by_address =
                over.into_iter().map(|session| (Arc::as_ptr(&session).addr(), session)).collect();
            self.link.clone().sweep_exports(by_address, 0);
        }
    }
}
