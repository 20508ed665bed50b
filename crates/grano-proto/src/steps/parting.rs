//! Ending an idle link by agreement, so that no new work is lost with it.
//!
//! One side proposes it, and then seals nothing. The other agrees with a Goodbye, unless it has sent a frame that
//! the proposer had not seen. Any such frame voids the proposal on both sides. What the proposer has written
//! meanwhile has never left, so after a Goodbye it becomes the start of a new link.

use std::time::Duration;

use grano_wire::{Frame, Time};

use crate::accounts::Resource;
use crate::endpoint::Endpoint;
use crate::host::Host;
use crate::ids::LinkId;
use crate::link::flight::Meeting;
use crate::link::lease::Lease;
use crate::link::log::Urgency;
use crate::link::state::Farewell;
use crate::rules::mark;
use crate::steps::handshake::MAX_LINKS;

/// With this many links, an idle one stays only briefly. So there is room before one must be dropped unasked.
const CROWD: usize = MAX_LINKS / 8 * 7;
const IDLE_IN_CROWD: Duration = Duration::from_secs(1);
/// The node with the higher key waits this much longer, since proposals that cross void each other.
const PRECEDENCE: Duration = Duration::from_millis(500);
/// A link that is slow to make stays idle this many times as long.
const SLOW_TO_MAKE: u32 = 30;

impl<H: Host> Endpoint<H> {
    /// Says that making this link again would take several round trips, as over TCP.
    pub fn keep_longer(&mut self, link: LinkId) {
        if let Some(l) = self.served(link) {
            self.links[l].is_slow_to_make = true;
        }
    }

    /// Proposes to end a link that has been idle for long enough.
    pub(crate) fn part_if_idle(&mut self, l: u32, now: Time) {
        let usual = self.config.idle_link.saturating_mul(if self.links[l].is_slow_to_make {
            SLOW_TO_MAKE
        } else {
            1
        });
        let patience = if self.links.len() >= CROWD { usual.min(IDLE_IN_CROWD) } else { usual };
        let link = &mut self.links[l];
        let grace = if self.key > link.remote { PRECEDENCE } else { Duration::ZERO };
        if !link.is_idle() {
            link.empty_since = now;
        } else if now - link.empty_since > patience.saturating_add(grace) && link.is_at_rest() {
            mark("a node proposed to end an idle link");
            link.log.write(&Frame::Idle { through: link.arrivals.through }, true);
            self.seal(l, now, 0);
            let link = &mut self.links[l];
            (link.is_parting, link.empty_since) = (true, now);
            link.names.define_again_from(link.log.open_number());
            self.want_flush(l, Urgency::Normal);
        }
    }

    /// The other side has proposed it, having taken in our batches up to `through`.
    pub(crate) fn on_idle(&mut self, l: u32, through: u64) {
        let link = &self.links[l];
        if link.is_idle() && link.log.last_frame <= through {
            self.part(l, Farewell::Agreement);
        } else {
            self.tell(l, &Frame::Stay);
        }
    }

    /// Neither side has a message to deliver, so there is no fence.
    pub(crate) fn part(&mut self, l: u32, farewell: Farewell) {
        self.sever(l, "the link was idle");
        self.links[l].ending.iter_mut().for_each(|ending| ending.farewell = farewell);
        self.report_link(l);
    }

    /// A frame has come that our proposal had not seen, so the other side will not agree.
    #[cold]
    pub(crate) fn stay(&mut self, l: u32) {
        mark("a frame voided a proposal to end a link");
        self.links[l].is_parting = false;
        self.announce(l);
    }

    /// The other side has ended a link. If new work was waiting for its answer, the link begins again with that,
    /// under a new name and nonce. Returns whether it has.
    pub(crate) fn carry_over(&mut self, l: u32) -> bool {
        let link = &self.links[l];
        if !link.is_parting || !link.is_open() || link.is_idle() {
            return false;
        }
        mark("new work outlived an idle link");
        let nonce = self.nonce_for(link.remote);
        // Under its old name, so that its connections are closed.
        self.announce(l);
        let link = &mut self.links[l];
        self.by_nonce.remove(&std::mem::replace(&mut link.nonce, nonce));
        self.by_nonce.insert(nonce, l);
        self.accounts.sub(link.account, Resource::LinkBytes, std::mem::take(&mut link.arrivals).cost());
        (link.life, link.is_parting, link.terms, link.prompted) = (link.life + 1, false, None, None);
        link.lease = Lease::new(self.host.now(), self.config.lease);
        link.meeting = Meeting::default();
        link.names.unlearn_all(&self.hasher, self.last_tick);
        link.log.begin_again();
        self.totals.links_broken += 1;
        self.announce(l);
        true
    }
}
