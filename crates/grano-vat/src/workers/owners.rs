//! Reaching a link that another worker may own. A step is left for that one if it can be. If not, the thread waits for the
//! link without its own worker's lock, so that another thread can stand in.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use grano_proto::rules::Rule;
use grano_proto::{Activity, Import, SessionId};
use grano_wire::{Error, Result};

use crate::call::Payload;
use crate::call::send::Outgoing;
use crate::cap::{Cap, Kind, Session};
use crate::mailbox::{Delivery, Source};
use crate::vat::{Links, State, Vat};

impl Links<'_> {
    /// Call it before a step on the session's link.
    #[inline(always)]
    pub(crate) fn await_link(&mut self, session: SessionId) {
        if self.has_company() {
            self.await_if_busy(session);
        }
    }

    #[inline(never)]
    fn await_if_busy(&mut self, session: SessionId) {
        self.wait_for_link(session).into_iter().for_each(|wait| self.unlocked(wait));
    }
}

impl Vat {
    /// Takes the lock of this thread's worker, for a step on the session's link.
    #[inline(always)]
    pub(crate) fn lock_for(&self, session: SessionId) -> Links<'_> {
        let mut state = self.lock();
        state.await_link(session);
        state
    }
}

impl Session {
    /// Whether its link may know that this import has broken by itself.
    #[inline]
    pub(crate) fn may_have_broken(&self, import: Import) -> bool {
        self.has_broken_import.load(SeqCst) && self.vat.broken_imports.may_include(import)
    }

    /// Sends a message whose number nobody needs, or gives it back.
    #[inline(always)]
    pub(crate) fn send(
        self: &Arc<Self>,
        import: Import,
        target: &Cap,
        message: Outgoing,
    ) -> Result<(), (Outgoing, Error)> {
        let mut state = self.vat.lock();
        if state.has_company() {
            return self.send_in_company(&mut state, import, target, message);
        }
        state.send(import, target, message).map(drop)
    }

    #[inline(never)]
    fn send_in_company(
        self: &Arc<Self>,
        state: &mut Links<'_>,
        import: Import,
        target: &Cap,
        mut message: Outgoing,
    ) -> Result<(), (Outgoing, Error)> {
        let (is_one_way, may_leave) = (message.caller.is_none(), state.other_owner_of(self.id).is_some());
        // A sender who may know that the reference has ended must be told at once, as must one whose host has moved.
        let is_sound = || {
            self.failure.get().is_none()
                && target.following().is_none()
                && !self.local.is_removed()
                && !(is_one_way && self.may_have_broken(import))
        };
        if may_leave && is_sound() {
            self.adopt(&message.payload);
            match state.leave_send((import, target), (self.local.id, self), message) {
                Ok(()) => return Ok(()),
                Err(unsent) => message = unsent,
            }
        }
        state.await_link(self.id);
        let is_new = !message.duty.is_accepted;
        state.send(import, target, message)?;
        if may_leave && is_one_way && is_new && self.asks_first.load(Relaxed) {
            state.take_left_again(self.id);
        }
        Ok(())
    }

    #[inline(never)]
    pub(crate) fn answer_in_company(
        &self,
        state: &mut Links<'_>,
        question: u64,
        mut result: Result<Payload>,
    ) {
        if state.other_owner_of(self.id).is_some() {
            result.iter().for_each(|payload| self.adopt(payload));
            match state.leave_answer(self.id, question, result) {
                Ok(()) => return,
                Err(unsent) => result = unsent,
            }
        }
        state.await_link(self.id);
        state.answer(self.id, question, result);
    }

    /// A new object has its host as soon as it has been sent.
    fn adopt(&self, payload: &Payload) {
        payload.caps.iter().filter_map(|cap| cap.end().object()).for_each(|it| _ = it.adopt(&self.local));
    }
}

impl Delivery {
    /// Whether its link is another worker's, and need not see it start: a link only slows calls that a busy peer answers late.
    #[inline(always)]
    pub(crate) fn may_start_from_afar(&self, state: &State, peer: Activity) -> bool {
        matches!(&self.source, Source::Remote(_, receipt) if state.other_owner_of(receipt.session).is_some()
            && (!receipt.is_call || matches!(peer, Activity::Idle) || self.is_answered_in_turn() == Some(true)))
    }

    #[inline(never)]
    fn is_answered_in_turn(&self) -> Option<bool> {
        let servant = self.object().servant.try_read()?;
        let servant = servant.as_deref().filter(|it| it.answers_in_turn())?;
        let method = servant.method(self.payload.split_call()?.0)?;
        Some(!method.is_async && !servant.answers_later(method.index))
    }
}

impl Cap {
    /// For the value of a promise that is about to settle. A step that is under way at its link may find the promise
    /// settled and pass the import on, and its barrier must cover the messages that were sent before.
    #[inline]
    pub(crate) fn empty_tray(&self) {
        if let Kind::Remote(remote) = &self.end().0
            && remote.session.vat.workers.are_several()
            && Rule::SettleBehindTray.holds()
        {
            remote.session.vat.lock().empty_tray_of(remote.session.id);
        }
    }
}
