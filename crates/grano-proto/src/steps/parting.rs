//! Ending an idle link by agreement, so that no new work is lost with it.
//!
//! One side proposes it, and then seals nothing. The other agrees with a Goodbye, unless it has sent a frame that
//! the proposer had not seen. Any such frame voids the proposal on both sides. What the proposer has written
//! meanwhile has never left, so after a Goodbye it becomes the start of a new link.

use std::time::Duration;

use grano_wire::{Frame, Time};

use crate::accounts::Resource;
use crate::host::Host;
use crate::ids::WorkerId;
use crate::link::flight::Meeting;
use crate::link::lease::Lease;
use crate::link::log::Urgency;
use crate::link::state::{Farewell, Link};
use crate::rules::mark;
use crate::shared::directory::MAX_LINKS;
use crate::steps::handshake::new_nonce;

/// With this many links, an idle one stays only briefly. So there is room before one must be dropped unasked.
const CROWD: usize = MAX_LINKS / 8 * 7;
const IDLE_IN_CROWD: Duration = Duration::from_secs(1);
/// The node with the higher key waits this much longer, since proposals that cross void each other.
const PRECEDENCE: Duration = Duration::from_millis(500);
/// A link that is slow to make stays idle this many times as long.
const SLOW_TO_MAKE: u32 = 30;

impl<H: Host> Link<H> {
    pub(crate) fn keep_longer(&mut self) {
        self.is_slow_to_make = true;
    }

    /// Proposes to end a link that has been idle for long enough.
    pub(crate) fn part_if_idle(&mut self, now: Time, links: usize) {
        let usual =
            self.node.config.idle_link.saturating_mul(if self.is_slow_to_make { SLOW_TO_MAKE } else { 1 });
        let patience = if links >= CROWD { usual.min(IDLE_IN_CROWD) } else { usual };
        let grace = if self.node.key > self.remote { PRECEDENCE } else { Duration::ZERO };
        if !self.is_idle() {
            self.empty_since = now;
        } else if now - self.empty_since > patience.saturating_add(grace) && self.is_at_rest() {
            mark("a node proposed to end an idle link");
            self.log.write(&Frame::Idle { through: self.arrivals.through }, true);
            self.seal(now, 0);
            (self.is_parting, self.empty_since) = (true, now);
            self.names.define_again_from(self.log.open_number());
            self.want_flush(Urgency::Normal);
        }
    }

    /// The other side has proposed it, having taken in our batches up to `through`.
    pub(crate) fn on_idle(&mut self, through: u64) {
        if self.is_idle() && self.log.last_frame <= through {
            self.part(Farewell::Agreement);
        } else {
            self.tell(&Frame::Stay);
        }
    }

    /// Neither side has a message to deliver, so there is no fence.
    pub(crate) fn part(&mut self, farewell: Farewell) {
        self.sever("the link was idle");
        self.ending.iter_mut().for_each(|ending| ending.farewell = farewell);
        self.report_link();
    }

    /// A frame has come that our proposal had not seen, so the other side will not agree.
    #[cold]
    pub(crate) fn stay(&mut self) {
        mark("a frame voided a proposal to end a link");
        self.is_parting = false;
        self.announce();
    }

    /// The other side has ended a link. If new work was waiting for its answer, the link begins again with that,
    /// under a new name and nonce. Returns whether it has.
    pub(crate) fn carry_over(&mut self) -> bool {
        if !self.is_parting || !self.is_open() || self.is_idle() {
            return false;
        }
        mark("new work outlived an idle link");
        let mut directory = self.node.directory.lock();
        directory.forget_nonce(self.nonce);
        self.nonce = directory.take_offer(&self.remote).unwrap_or_else(|| new_nonce(&mut *self.host));
        drop(directory);
        // Under its old name, so that its connections are closed.
        self.announce();
        self.accounts.sub(self.account, Resource::LinkBytes, std::mem::take(&mut self.arrivals).cost());
        (self.id.life, self.is_parting, self.terms, self.prompted) = (self.id.life + 1, false, None, None);
        self.lease = Lease::new(self.host.now(), self.node.config.lease);
        self.meeting = Meeting::default();
        self.names.unlearn_all(&self.node.hasher, self.last_tick);
        self.log.begin_again();
        self.carrier = WorkerId::default();
        self.totals.links_broken += 1;
        self.list();
        self.announce();
        true
    }
}
