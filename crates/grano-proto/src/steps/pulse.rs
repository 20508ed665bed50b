//! A stamp and an echo that travel outside the batches, so that a slow path ends neither a link nor its held gates.

use grano_wire::{Pulse, Time};

use crate::host::Host;
use crate::link::state::Link;

impl<H: Host> Link<H> {
    pub(crate) fn pulse(&mut self) -> Option<Pulse> {
        let now = self.leased()?;
        Some(Pulse { stamp: now, echo: self.lease.pulse(now), renews_after: self.renews_after(now) })
    }

    pub(crate) fn take_pulse(&mut self, Pulse { stamp, echo, renews_after }: Pulse, part: (u64, usize)) {
        let Some(now) = self.leased() else { return };
        if echo > self.lease.last_stamp {
            return self.sever("an echo of a stamp that was never sent");
        }
        self.lease.take_pulse(stamp, now, (part.0 == self.arrivals.through + 1).then_some(part));
        self.lease.renew(echo, self.node.config.lease);
        self.check_lease(now);
        self.renew_holds_by(renews_after, echo);
    }

    /// The time, unless the link has yet to begin or has lapsed.
    fn leased(&mut self) -> Option<Time> {
        let now = self.terms.map(|_| self.host.now())?;
        self.check_lease(now);
        self.is_open().then_some(now)
    }
}
