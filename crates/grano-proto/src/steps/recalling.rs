//! Learning that nothing which was sent through a guard can start any more, so that its revocation may return.

use grano_wire::{Error, ErrorKind, Frame, GuardId};

use crate::host::Host;
use crate::ids::SessionId;
use crate::link::notices::{Arrived, Dropped};
use crate::link::state::Link;
use crate::receipt::Receipt;

/// Why such a message did not start.
pub fn recalled() -> Error {
    Error::new(
        ErrorKind::Revoked,
        "this reference came through a grant that ended before the message could start",
    )
}

impl Dropped {
    pub(crate) fn of(drops: bool, has_broken: bool) -> Option<Dropped> {
        drops.then_some(if has_broken { Dropped::Broken } else { Dropped::Revoked })
    }

    #[cold]
    pub(crate) fn error(self) -> Error {
        match self {
            Dropped::Revoked => recalled(),
            Dropped::Broken => Error::not_delivered("the share that this reference came through has broken"),
        }
    }
}

/// The sender.
impl<H: Host> Link<H> {
    /// Returns whether the Recall is behind all that the session has accepted.
    pub(crate) fn recall(&mut self, session: SessionId, guard: GuardId, why: Option<Dropped>) -> bool {
        let (drops, has_broken) = (why.is_some(), why == Some(Dropped::Broken));
        let is_last = self.sessions.live(session).is_none_or(|s| !self.sessions[s].has_unwritten());
        if self.is_open() && (drops || is_last && self.sessions.live(session).is_some()) {
            let number = self.take_number();
            self.notices.asked.insert(guard, (number, session));
            self.tell(&Frame::Recall { guard, number, drops, is_last, has_broken });
        }
        is_last
    }

    pub(crate) fn has_recalled(&self, session: SessionId, guard: GuardId) -> bool {
        match self.sessions.live(session) {
            Some(_) => self.is_open() && !self.notices.asked.contains_key(&guard),
            None => !self.is_unreported(session),
        }
    }

    pub(crate) fn on_recalled(&mut self, guard: GuardId, number: u64) {
        let Some(&(_, session)) = self.notices.asked.get(&guard).filter(|it| it.0 == number) else { return };
        self.notices.asked.remove(&guard);
        if let Some(s) = self.sessions.live(session) {
            self.host.has_room(&self.sessions[s].shared);
        }
    }
}

/// The host.
impl<H: Host> Link<H> {
    pub(crate) fn on_recall(&mut self, guard: GuardId, number: u64, why: Option<Dropped>, is_last: bool) {
        let drops = why.is_some();
        self.count_notice(Some(guard), |it| {
            it.dropped = it.dropped.or(why);
            (it.is_kept, it.owed) = (drops && !is_last, Some(number));
        });
        if drops {
            let waiter = self.notices.warrants.remove(guard);
            self.resume_session(waiter);
        }
    }

    #[inline(always)]
    pub(crate) fn count_notice(&mut self, guard: Option<GuardId>, change: impl FnOnce(&mut Arrived)) {
        if let Some(guard) = guard
            && let Some(number) = self.notices.change(guard, change)
            && self.is_open()
        {
            self.tell(&Frame::Recalled { guard, number });
        }
    }

    #[inline]
    pub(crate) fn recall_of(&self, receipt: &Receipt) -> Option<Dropped> {
        self.notices.dropped(receipt.guard()?)
    }
}
