//! A sender's one-way messages that are bound for a session, and that its endpoint has yet to see.
//!
//! They wait for a save, for a ledger's lease, or on an answer. A host that has shut the session waits for them.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use grano_proto::{Duty, Reason, catching_up};
use grano_wire::Result;

use crate::call::{Message, Pending, Promise, Route, held};
use crate::cap::{Cap, Kind, Session};
use crate::flat::{self, Section};

/// One of them, until this is dropped.
pub(crate) struct UnsentSend(Arc<Session>);

impl UnsentSend {
    pub fn new(session: &Arc<Session>) -> UnsentSend {
        session.unsent.fetch_add(1, SeqCst);
        UnsentSend(session.clone())
    }

    pub fn is_in(&self, session: &Arc<Session>) -> bool {
        Arc::ptr_eq(&self.0, session)
    }
}

impl Drop for UnsentSend {
    fn drop(&mut self) {
        if self.0.unsent.fetch_sub(1, SeqCst) == 1 && self.0.is_shut.load(SeqCst) {
            let session = self.0.clone();
            flat::run(move || session.vat.lock().say_unsent(session.id));
        }
    }
}

impl Session {
    /// Counts a message, or refuses it. One that cannot be refused is not counted either, since those may never cease.
    fn admit_unsent(self: &Arc<Self>, duty: Duty) -> Result<Option<UnsentSend>> {
        let counted = self.count_while(|| !self.is_shut.load(SeqCst));
        if counted.is_none() && duty.stake.is_unheard() {
            duty.check(Reason::Pace, || Err(catching_up()))?;
        }
        Ok(counted.or_else(|| held::has_place_in(self).then(|| UnsentSend::new(self))))
    }

    /// The second look is for an answer to a Shut that has just missed this.
    pub(super) fn count_while(self: &Arc<Self>, is_awaited: impl Fn() -> bool) -> Option<UnsentSend> {
        is_awaited().then(|| UnsentSend::new(self)).filter(|_| is_awaited())
    }
}

impl Pending {
    /// The session that owes this promise's answer.
    pub(crate) fn session(&self) -> Option<&Arc<Session>> {
        if let Some(Route::Question(session, ..)) = &self.route { Some(session) } else { None }
    }

    pub(crate) fn admit_unsent(&self, duty: Duty) -> Result<Option<UnsentSend>> {
        let Some(session) = self.session() else { return Ok(None) };
        // It may follow, and its host awaits an open certificate's recipient. A shut one refuses by itself.
        let is_spared = || session.spares_followers.load(SeqCst) && !session.local.owed.has_cut();
        match self.is_redemption && is_spared() {
            true => Ok(Some(UnsentSend::new(session))),
            false => session.admit_unsent(duty),
        }
    }

    /// Counts the one-way messages that its new route has not taken.
    pub(crate) fn count_unpiped(&mut self) {
        let Some(session) = self.session() else { return };
        let sends = self.parked.iter().filter(|it| it.duty.stake.is_one_way());
        let unsent: Vec<_> = sends.map(|_| UnsentSend::new(session)).collect();
        if !unsent.is_empty() {
            self.rare.get_or_insert_default().unsent = unsent;
        }
    }
}

impl Promise {
    /// The promise that keeps this one shut, which may be itself.
    #[inline]
    pub(super) fn shut_by(self: &Arc<Self>, pending: &Pending) -> Option<Arc<Promise>> {
        if self.is_shut.load(Relaxed) {
            return Some(self.clone());
        }
        pending.rare.as_ref()?.shut_by.upgrade().filter(|it| it.resolution().is_none())
    }

    /// If it is shut, it refuses a new one-way message, and a call's promise is shut too.
    #[inline]
    pub(crate) fn admit_if_shut(self: &Arc<Self>, pending: &Pending, message: &Message) -> Result<()> {
        let Some(first) = self.shut_by(pending) else { return Ok(()) };
        if let Some(next) = message.responder.promise().cloned() {
            flat::run(move || {
                next.pending.lock().rare.get_or_insert_default().shut_by = Arc::downgrade(&first)
            });
        }
        let is_unheard = message.duty.stake.is_unheard();
        message.duty.check(Reason::Pace, || if is_unheard { Err(catching_up()) } else { Ok(()) })
    }
}

impl Cap {
    /// For a forward whose promise has settled on this too late for its feed to be awaited.
    pub(crate) fn count_if_shut(&self) -> Option<UnsentSend> {
        let Kind::Remote(remote) = &self.end().0 else { return None };
        remote.session.is_shut.load(SeqCst).then(|| UnsentSend::new(&remote.session))
    }

    /// For a message to this that must wait elsewhere first.
    pub(crate) fn admit_unsent(&self, duty: Duty) -> Result<Option<UnsentSend>> {
        match &self.end().0 {
            Kind::Remote(remote) if remote.is_spared() => Ok(None),
            Kind::Remote(remote) => remote.session.admit_unsent(duty),
            Kind::Promise(promise) => {
                let (_section, pending) = (Section::locked(), promise.pending.lock());
                pending.admit_unsent(duty)
            }
            _ => Ok(None),
        }
    }
}

/// See [`Cap::count_open`].
pub struct CountedOpen(Arc<Session>);

impl Cap {
    /// For a call to this root, whose result messages are waiting for elsewhere. From its answer on, a host that is
    /// leaving waits until the result of this is dropped.
    pub fn count_open(&self) -> Option<CountedOpen> {
        let Kind::Remote(remote) = &self.end().0 else { return None };
        remote.session.opens.fetch_add(1, SeqCst);
        Some(CountedOpen(remote.session.clone()))
    }
}

impl Drop for CountedOpen {
    fn drop(&mut self) {
        let _tells_host = UnsentSend::new(&self.0);
        self.0.opens.fetch_sub(1, SeqCst);
    }
}
