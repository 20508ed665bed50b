//! Notices from a node that only holds their guard's gate, or whose guard expires.
//!
//! The gate's maker waits one term for a silent holder. So the holder passes its term on to the listener's node, as a
//! *warrant*, and no notice starts there without one. A notice whose warrant is late waits for the next.

use grano_wire::{Frame, GuardId, Time};

use crate::config::{TICK, drift};
use crate::host::Host;
use crate::ids::SessionId;
use crate::link::state::Link;
use crate::receipt::Receipt;
use crate::rules::mark;
use crate::slice::{Slice, Unfinished};

/// The sender.
impl<H: Host> Link<H> {
    /// Returns `false` if nothing is known yet of the other node's clock.
    pub(crate) fn give_warrant(&mut self, guard: GuardId, until: Time) -> bool {
        let now = self.host.now();
        // After a parting the frame may go on a new link, to a process with another clock.
        let knows_clock = self.lease.has_heard_clock() && !self.idleness.is_parting();
        if knows_clock && self.is_open() && until > now {
            let left = until - now;
            self.tell(&Frame::Warrant { guard, until: self.lease.their_clock(now) + (left - drift(left)) });
        }
        knows_clock
    }
}

/// The host.
impl<H: Host> Link<H> {
    pub(crate) fn on_warrant(&mut self, guard: GuardId, until: Time) {
        let (now, longest) = (self.host.now(), self.terms.map_or(self.node.config.lease, |it| it.lease));
        // A shorter one could keep its notice waiting, and put off the break.
        if until > now + TICK {
            let waiter = self.notices.warrants.grant(guard, until.min(now + longest));
            self.resume_session(waiter);
            self.charge_link();
        }
    }

    pub(crate) fn resume_session(&mut self, session: Option<SessionId>) {
        if let Some(s) = session.and_then(|it| self.sessions.live(it)) {
            self.host.resume(self.sessions[s].peer);
        }
    }

    /// Whether the message must wait for a warrant.
    #[inline]
    pub(crate) fn awaits_warrant(&mut self, receipt: &Receipt, now: Time) -> bool {
        let lacks = |guard: &GuardId| guard.needs_warrant() && !self.notices.warrants.covers(*guard, now);
        let Some(guard) = receipt.guard().filter(lacks) else { return false };
        mark("a notice waited for a warrant");
        self.notices.warrants.await_until(guard, receipt.session, now + self.node.config.lease);
        true
    }

    /// Others may be waiting behind a notice, so a sender has only a lease to warrant it.
    pub(crate) fn expire_warrants(&mut self, now: Time, slice: &mut Slice) -> Result<(), Unfinished> {
        while let Some(guard) = self.notices.warrants.first_over(now) {
            slice.row()?;
            if let Some(session) =
                self.notices.warrants.remove(guard).filter(|_| self.notices.has_waiting(guard))
            {
                self.break_session(
                    session,
                    "the sender has lost touch with the node that shared this reference",
                );
            }
        }
        Ok(())
    }
}
