//! A stamp and an echo that travel outside the batches, so that a slow path ends neither a link nor its held gates.

use grano_wire::{Pulse, Time};

use crate::endpoint::Endpoint;
use crate::host::Host;
use crate::ids::LinkId;

impl<H: Host> Endpoint<H> {
    /// A stamp and an echo, for a connection that is behind with the link's batches.
    pub fn pulse(&mut self, link: LinkId) -> Option<Pulse> {
        let (l, now) = self.leased(link)?;
        Some(Pulse {
            stamp: now,
            echo: self.links[l].lease.pulse(now),
            renews_after: self.renews_after(l, now),
        })
    }

    /// `part` is the number of the oldest batch that the connection has in part, and how far it has that.
    pub fn take_pulse(
        &mut self,
        link: LinkId,
        Pulse { stamp, echo, renews_after }: Pulse,
        part: (u64, usize),
    ) {
        let Some((l, now)) = self.leased(link) else { return };
        let it = &mut self.links[l];
        if echo > it.lease.last_stamp {
            return self.abandon(link, "an echo of a stamp that was never sent");
        }
        it.lease.take_pulse(stamp, now, (part.0 == it.arrivals.through + 1).then_some(part));
        it.lease.renew(echo, self.config.lease);
        self.check_lease(l, now);
        self.renew_holds_by(l, renews_after, echo);
    }

    /// The link and the time, unless it has yet to begin or has lapsed.
    fn leased(&mut self, link: LinkId) -> Option<(u32, Time)> {
        let (l, now) = (self.served(link).filter(|&l| self.links[l].terms.is_some())?, self.host.now());
        self.check_lease(l, now);
        self.links[l].is_open().then_some((l, now))
    }
}
