//! A sender's one-way messages that are bound for a session, and that its endpoint has yet to see.
//!
//! They wait for a save, for a ledger's lease, or on an answer. A host that has shut the session waits for them.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use grano_proto::{Duty, Reason, catching_up};
use grano_wire::Result;

use crate::call::{Pending, Route};
use crate::cap::{Cap, Kind, Session};
use crate::flat::{self, Section};

/// One of them, until this is dropped.
pub(crate) struct UnsentSend(Arc<Session>);

impl UnsentSend {
    pub fn new(session: &Arc<Session>) -> UnsentSend {
        session.unsent.fetch_add(1, SeqCst);
        UnsentSend(session.clone())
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
        // The second look is for a Shut whose answer has just missed this.
        let is_open = || !self.is_shut.load(SeqCst);
        let counted = is_open().then(|| UnsentSend::new(self)).filter(|_| is_open());
        if counted.is_none() && duty.stake.is_unheard() {
            duty.check(Reason::Pace, || Err(catching_up()))?;
        }
        Ok(counted)
    }
}

impl Pending {
    /// The session that owes this promise's answer.
    pub(crate) fn session(&self) -> Option<&Arc<Session>> {
        if let Some(Route::Question(session, ..)) = &self.route { Some(session) } else { None }
    }

    pub(crate) fn admit_unsent(&self, duty: Duty) -> Result<Option<UnsentSend>> {
        self.session().map_or(Ok(None), |session| session.admit_unsent(duty))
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

impl Cap {
    /// For a message to this that must wait elsewhere first.
    pub(crate) fn admit_unsent(&self, duty: Duty) -> Result<Option<UnsentSend>> {
        match &self.end().0 {
            Kind::Remote(remote) => remote.session.admit_unsent(duty),
            Kind::Promise(promise) => {
                let (_section, pending) = (Section::locked(), promise.pending.lock());
                pending.admit_unsent(duty)
            }
            _ => Ok(None),
        }
    }
}
