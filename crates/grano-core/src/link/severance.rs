//! Breaks. A break happens at once, but is reported only when the other side can deliver no more.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use super::{Effect, Link, Locked, Session, Urgency};
use crate::rules::{Rule, mark};
use crate::scheduler::Scheduler;
use crate::wire::{Frame, Malformed, Pair};
use crate::{Cap, Error, Peer, Time};

/// A break's watchers are woken over this many rounds of the queue of jobs.
const WAKING_ROUNDS: usize = 256;

#[derive(Default)]
pub(super) enum Phase {
    #[default]
    Open,
    Closed {
        reason: String,
        /// When the break may be reported.
        fence: Time,
        /// When the last certificate for the link's exports has expired.
        linger_until: Time,
    },
}

impl Phase {
    pub fn reason(&self) -> Option<&str> {
        match self {
            Phase::Open => None,
            Phase::Closed { reason, .. } => Some(reason),
        }
    }
}

impl Link {
    /// Ends the link now. Its references break once that is safe to report.
    pub fn abandon(self: &Arc<Self>, reason: &str) {
        self.with(|link| link.sever(reason));
    }

    /// Ends the link after the output that has been written.
    pub(crate) fn close(self: &Arc<Self>, reason: &str) {
        self.with(|link| {
            if self.is_bound() && !self.is_closed() {
                link.seal_all();
            }
            link.sever(reason);
        });
    }

    /// Frees everything, without waiting for the fence or for certificates.
    pub(crate) fn discard(self: &Arc<Self>) {
        self.with(|link| {
            link.sever("the node shut down");
            link.report();
            link.free_exports();
            link.forget();
        });
    }

    /// Each watcher may have much to repair. All at once, they would hold up every other link's messages.
    fn wake_watchers(self: Arc<Self>, at_a_time: usize) {
        if self.breaks.notify_additional(at_a_time.max(1)) > 0 {
            self.core.clone().scheduler.chore(move || self.wake_watchers(at_a_time));
        }
    }

    pub(crate) fn break_sessions_of(self: &Arc<Self>, peer: &Arc<Peer>) {
        self.with(|link| {
            let rotation = link.state.sessions.rotation.iter();
            let sessions: Vec<_> =
                rotation.filter(|session| Arc::ptr_eq(&session.local, peer)).cloned().collect();
            sessions
                .iter()
                .for_each(|session| link.break_session(session, "the peer was removed from its node"));
            link.fail_broken_sessions();
        });
    }
}

impl Session {
    pub fn break_off(self: &Arc<Self>, reason: &str) {
        self.link.with(|link| link.break_session(self, reason));
    }
}

impl Locked<'_> {
    #[inline]
    pub(super) fn check_lease(&mut self, now: Time) {
        if self.link.has_lapsed(now) && !self.link.is_closed() {
            mark("a lease lapsed");
            let bound = self.link.is_bound();
            self.sever(if bound {
                "the link was silent for a whole lease"
            } else {
                "the node could not be reached"
            });
        }
    }

    /// Stops delivering and echoing.
    pub(super) fn sever(&mut self, reason: &str) {
        let (link, core) = (self.link, &self.link.core);
        if link.closed.swap(true, SeqCst) {
            return;
        }
        link.deliver_until.store(0, SeqCst);
        tracing::info!(node = ?link.remote, reason = ?reason, sessions = self.state.sessions.len(), "link closed");
        core.totals.links_broken.add(1);
        let terms = link.terms.get().filter(|_| Rule::Fence.holds());
        let fence = terms.map_or(Time(0), |terms| self.state.lease.fence(terms.lease));
        let has_exports = self.state.exports.len() > 0 && Rule::Linger.holds();
        let linger_until = if has_exports { self.latest_expiry() } else { Time(0) };
        self.state.phase = Phase::Closed { reason: reason.into(), fence, linger_until };
        self.state.stream.discard_unsealed();
        (self.state.flow, self.state.answers, self.state.watched) = Default::default();
        let now = core.now();
        self.expire_redemptions(now);
        if now >= fence {
            self.report();
        }
        link.urgency.store(Urgency::Normal as u8, SeqCst);
        core.link_ready(link);
    }

    pub(super) fn on_goodbye(&mut self, reason: &str) {
        mark("a goodbye shortened a fence");
        self.sever(reason);
        self.state.stream.discard_sealed();
        self.report();
    }

    /// Lets the break be seen, and fails everything that waited on the link.
    pub(super) fn report(&mut self) {
        let (link, core) = (self.link, &self.link.core);
        let error = Error::not_delivered(self.state.phase.reason().unwrap_or_default());
        if link.failure.set(error.clone()).is_err() {
            return;
        }
        let (why, last_sealed) = (error.clone(), self.state.stream.sealed.number);
        Scheduler::in_slices(
            core,
            std::mem::take(&mut self.state.questions).into_values(),
            move |question| {
                let (responder, error) = question.broken(last_sealed, &why);
                responder.reply(Err(error));
            },
        );
        Scheduler::in_slices(
            core,
            std::mem::take(&mut self.state.promises).into_values(),
            move |(_, resolver)| {
                resolver.resolve(Cap::broken(error.clone()));
            },
        );
        let sessions = std::mem::take(&mut self.state.sessions);
        // Sessions that broke earlier keep their own deadlines. The link's could be 45 s later.
        self.state.sessions.lingering = sessions.lingering;
        Scheduler::in_slices(core, sessions.rows.into_values().chain(sessions.rotation), drop);
        Scheduler::in_slices(core, std::mem::take(&mut link.giving.lock().holds).into_iter(), drop);
        link.clone().wake_watchers(link.breaks.total_listeners().div_ceil(WAKING_ROUNDS));
        link.room.notify(usize::MAX);
        core.link_ready(link);
    }

    pub(super) fn free_exports(&mut self) {
        Scheduler::in_slices(&self.link.core, std::mem::take(&mut self.state.exports).into_values(), drop);
    }

    pub(super) fn forget(&mut self) {
        // Broken references keep the link itself, perhaps for a long time.
        (self.state.redemptions, self.state.names, self.state.sessions.lingering) = Default::default();
        self.state.stream.discard_sealed();
        self.link.core.forget_link(self.link);
    }

    fn end(&mut self, session: &Session) {
        session.severed.store(true, SeqCst);
        self.state.sessions.rows.remove(&session.pair);
        self.state.flow.forget(session);
        self.link.core.totals.sessions_broken.add(1);
    }

    /// Breaks one session on a healthy link.
    pub(super) fn break_session(&mut self, session: &Arc<Session>, reason: &str) {
        if !session.is_live() {
            return;
        }
        mark("a session broke alone");
        tracing::info!(local = ?session.local.key(), remote = ?session.remote, reason, "session broken");
        self.end(session);
        self.write(Frame::Break { session: session.pair, reason }, Urgency::Normal);
        let error = Error::not_delivered(reason);
        if !Rule::ConfirmSessionBreak.holds() {
            self.report_session(session.clone(), error.clone());
        }
        self.state.sessions.breaking.entry(session.pair).or_default().push_back((session.clone(), error));
    }

    pub(super) fn on_break(&mut self, pair: Pair, reason: &str) {
        if let Some(session) = self.state.sessions.rows.get(&pair).cloned() {
            tracing::info!(local = ?session.local.key(), remote = ?session.remote, reason, "session broken remotely");
            self.end(&session);
            self.report_session(session, Error::not_delivered(reason));
        }
        self.write(Frame::Broken { session: pair }, Urgency::Normal);
    }

    pub(super) fn on_broken(&mut self, pair: Pair) -> Result<(), Malformed> {
        let breaking = &mut self.state.sessions.breaking;
        let oldest = breaking.get_mut(&pair).and_then(|sessions| sessions.pop_front());
        let (session, error) = oldest.ok_or(Malformed("a confirmation of no break"))?;
        if breaking[&pair].is_empty() {
            breaking.remove(&pair);
        }
        self.report_session(session, error);
        Ok(())
    }

    /// The other side knows of the break by now, so it makes no more certificates for these exports.
    fn report_session(&mut self, session: Arc<Session>, error: Error) {
        let _ = session.failure.set(error);
        let until = if Rule::Linger.holds() { self.latest_expiry() } else { Time(0) };
        self.state.sessions.lingering.push_back((until, session));
        self.state.sessions.unswept_break = true;
    }

    #[inline]
    pub(super) fn fail_broken_sessions(&mut self) {
        if !std::mem::take(&mut self.state.sessions.unswept_break) {
            return;
        }
        let (questions, _) = self.state.questions.scan(0, u32::MAX);
        let broken: Vec<_> =
            questions.filter_map(|(id, question)| Some((id, question.session.failure()?))).collect();
        for (id, why) in broken {
            // What was written before the break goes out all the same.
            let question = self.state.questions.remove(id).expect("just seen");
            let (responder, error) = question.broken(self.state.stream.next_number(), &why);
            self.effects.fail(responder, error);
        }
        for (_, (session, resolver)) in
            self.state.promises.extract_if(.., |_, (session, _)| session.failure().is_some())
        {
            self.effects.push(Effect::Resolve(resolver, Cap::broken(session.failure().expect("just seen"))));
        }
        self.link.breaks.notify(usize::MAX);
        self.link.room.notify(usize::MAX);
    }
}
