//! Putting a frame in the link's next batch.

use grano_wire::{After, Frame, Pair, Payload};

use crate::host::Host;
use crate::ids::SessionSlot;
use crate::link::log::{Purpose, Urgency};
use crate::link::state::Link;
use crate::session::Parties;

/// Output beyond this is worth a packet of its own.
const PLENTY_BYTES: usize = 32 << 10;

impl<H: Host> Link<H> {
    /// Our names for a session, which a frame that is written next may use. Also returns whether that frame
    /// must be ordered.
    #[inline(always)]
    pub(crate) fn pair(&mut self, s: SessionSlot) -> (Pair, bool) {
        (self.sessions[s].pair.unwrap_or_else(|| self.define_pair(s)), self.follows_break(s))
    }

    fn define_pair(&mut self, s: SessionSlot) -> Pair {
        let session = &mut self.sessions[s];
        let vouch = || self.host.vouch(&session.shared);
        let pair = self.names.pair(session.parties, &mut self.log, Some(&vouch));
        session.pair = self.names.is_known(session.parties, &self.log).then_some(pair);
        pair
    }

    #[inline(always)]
    pub(crate) fn follows_break(&self, s: SessionSlot) -> bool {
        self.breaks.must_follow(self.sessions[s].parties, self.log.acknowledged)
    }

    /// Writes a frame. With no `urgency` it waits a few ticks for a batch that is going anyway.
    pub(crate) fn write(&mut self, frame: &Frame<'_>, is_ordered: bool, urgency: Option<Urgency>) -> After {
        self.write_in(None, frame, is_ordered || self.follows_moved() && frame.tells_of_failure(), urgency)
    }

    /// The batch for a call or a reply with no references, if it need not wait behind the link's backlog. That is
    /// so for the node's own work: a ledger's lease would not last.
    #[inline(always)]
    pub(crate) fn early_batch(&self, s: SessionSlot, payload: &Payload<H::Cap>, last: After) -> Option<u64> {
        let (session, log) = (&self.sessions[s], &self.log);
        (log.has_full() && payload.caps.is_empty() && self.accounts.is_the_nodes(session.peer))
            .then(|| log.earliest_from(last.batch()))
    }

    /// [`Self::write`], perhaps in an [early batch](Self::early_batch). A call's or a reply's fields go straight into it.
    #[inline(always)]
    pub(crate) fn write_in(
        &mut self,
        batch: Option<u64>,
        frame: &Frame<'_>,
        is_ordered: bool,
        urgency: Option<Urgency>,
    ) -> After {
        let is_ordered = is_ordered || frame.is_ordered();
        if !self.is_open() {
            return After::Nothing;
        }
        let place = self.log.write_in(batch.unwrap_or_else(|| self.log.batch_for(frame)), frame, is_ordered);
        if urgency == Some(Urgency::Urgent) {
            self.log.mark_hand_off(place.batch());
        } else if urgency.is_some() && Purpose::of(frame).is_none() {
            self.log.serve(place.batch(), Purpose::Notice);
        }
        let plenty = (self.log.has_full() || self.log.open_len() >= PLENTY_BYTES).then_some(Urgency::Plenty);
        if let Some(urgency) = urgency.max(plenty) {
            self.want_flush(urgency);
        }
        place
    }

    /// Writes a frame that is in no hurry, and that may not wait for company either.
    pub(crate) fn tell(&mut self, frame: &Frame<'_>) {
        self.write(frame, false, Some(Urgency::Normal));
    }

    /// Writes a frame about two peers, who need have no session.
    pub(crate) fn write_about<'a>(
        &mut self,
        parties: Parties,
        urgency: Option<Urgency>,
        frame: impl FnOnce(Pair) -> Frame<'a>,
    ) -> After {
        let pair = self.pair_of(parties);
        self.write(&frame(pair), false, urgency)
    }

    /// Their names, for the next frame that is written.
    pub(crate) fn pair_of(&mut self, parties: Parties) -> Pair {
        self.names.hold(parties);
        let pair = self.names.pair(parties, &mut self.log, None);
        self.names.let_go(parties, self.last_tick);
        pair
    }

    #[inline(always)]
    pub(crate) fn want_flush(&mut self, urgency: Urgency) {
        if self.cadence.raise(urgency) {
            self.announce();
        }
    }

    pub(crate) fn announce(&mut self) {
        let owner = self.tray.owner();
        self.node.ready[owner.0.into()].push(self.id);
        self.host.wake(owner);
    }
}
