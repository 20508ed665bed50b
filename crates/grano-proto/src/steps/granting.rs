//! A host never grants more bytes than it will admit.
//!
//! A link's space is small, and comes back only while its messages' peers have plenty of room. A message that asks for
//! its own is charged to its peer's inbox before it leaves. Either is admitted, whatever the budget says by then.

use grano_wire::{Content, Descriptor, Frame, Malformed, ObjectId, Record, Result, Target, cost};

use crate::accounts::{Fill, Resource};
use crate::host::Host;
use crate::ids::{Lane, SessionSlot};
use crate::link::grants::{Cover, Stage, Want};
use crate::link::incoming::Call;
use crate::link::intake::Passage;
use crate::link::lanes::LUMP;
use crate::link::state::Link;
use crate::rules::mark;
use crate::session::Parties;
use crate::slice::{Slice, Unfinished};

/// No link has a use for more space than this.
const MOST_SPACE: usize = 32 << 20;
const SMALL: usize = 4 << 10;
/// One step grants this many messages at most, or looks at this many lanes.
const GRANTS_AT_ONCE: usize = 256;

/// Arrivals.
impl<H: Host> Link<H> {
    #[inline(always)]
    pub(crate) fn cover(&self, s: SessionSlot, number: u64, bytes: usize) -> Result<Cover> {
        if self.grants.has_reserved(number, bytes) {
            Ok(Cover::Reservation)
        } else if self.has_inbox_room(s, bytes, Fill::Plenty) {
            Ok(Cover::Room)
        } else {
            self.cover_when_short(s, bytes)
        }
    }

    #[inline(never)]
    fn cover_when_short(&self, s: SessionSlot, bytes: usize) -> Result<Cover> {
        let session = &self.sessions[s];
        if bytes <= self.grants.free() && !self.accounts.is_the_nodes(session.peer) {
            mark("a message had only its link's space");
            return self.accounts.admit_promised(session.peer).map(|()| Cover::Space);
        }
        let admitted =
            self.accounts.admit_many(session.peer, Resource::InboxBytes, bytes, session.undelivered);
        admitted.map(|()| Cover::Room)
    }

    #[inline(always)]
    fn has_inbox_room(&self, s: SessionSlot, bytes: usize, fill: Fill) -> bool {
        let session = &self.sessions[s];
        self.accounts.has_inbox_room(session.peer, bytes, session.undelivered + session.reserved, fill)
    }

    /// For a message that is queued.
    #[inline(always)]
    pub(crate) fn use_cover(&mut self, s: SessionSlot, number: u64, cost: usize, cover: Cover) {
        match cover {
            Cover::Space if !self.end_reservation(number) => self.grants.keep(self.sessions.id(s), cost),
            Cover::Space => {}
            Cover::Room | Cover::Reservation => self.give_space_back(number, cost),
        }
    }

    /// For one that is not.
    #[cold]
    pub(crate) fn forget_unqueued(&mut self, call: &Call<'_>, content: &Content<'_>, bytes: usize) {
        if call.target != Target::Redeem {
            self.give_space_back(call.number, cost(bytes, Descriptor::each(content.references).count()));
        }
    }

    #[inline(always)]
    fn give_space_back(&mut self, number: u64, cost: usize) {
        if !(self.grants.has_any_want() && self.end_reservation(number)) {
            self.grants.owe(cost);
            self.offer_space_if_due();
        }
    }

    /// Whether to keep an upload of this length so far. Only its last frame shows which message it is.
    pub(crate) fn admits_upload(&self, len: usize) -> bool {
        let account = self.charges.account();
        len <= self.grants.promised() && self.accounts.admit_promised(account).is_ok()
            || self.accounts.admit(account, Resource::LinkBytes, 2 * len).is_ok()
    }

    #[inline]
    fn offer_space_if_due(&mut self) {
        if self.grants.is_due() {
            self.offer_space(Passage::Alone);
        }
    }

    /// For a batch that is being sealed.
    #[inline]
    pub(crate) fn write_space(&mut self) {
        if self.grants.may_ride() {
            self.offer_space(Passage::InBatch);
        }
    }

    #[inline(never)]
    fn offer_space(&mut self, passage: Passage) {
        // What is written now may be the start of another link.
        if self.idleness.is_parting() {
            return;
        }
        // Counted now, since a whole crowd can come between two ticks.
        let part =
            || (self.accounts.space_pool() / self.node.directory.lock().open_len().max(1)).min(MOST_SPACE);
        let (bytes, loan) = self.grants.take_owed(part);
        match passage {
            Passage::Alone => self.tell(&Frame::Space { bytes, loan }),
            Passage::InBatch => _ = self.log.write(&Frame::Space { bytes, loan }, false),
        }
    }

    pub(crate) fn on_spare(&mut self, bytes: u32) {
        self.node.load.repay_space(self.grants.take_back(bytes as usize));
        self.offer_space_if_due();
    }
}

/// Messages that ask.
impl<H: Host> Link<H> {
    pub(crate) fn on_want(
        &mut self,
        parties: Parties,
        object: ObjectId,
        number: u64,
        bytes: u32,
        is_refusable: bool,
    ) -> Result<(), Malformed> {
        // A stranger can only call a root, and could otherwise take a whole inbox without sending anything.
        let session = self.named_session(parties).filter(|&s| self.sessions[s].exports > 0);
        let Some(s) = session.filter(|_| self.accounts.could_reserve(bytes as usize)) else {
            self.tell(&Frame::Granted { number, is_reserved: false });
            return Ok(());
        };
        let lane = Lane { session: s, object };
        let want = Want { lane, bytes: bytes as usize, is_refusable, stage: Stage::Waiting };
        if !self.grants.add_want(number, want) {
            return Err(Malformed("space was asked for twice"));
        }
        self.sessions.hold(s);
        if self.has_inbox_room(s, want.bytes, Fill::Plenty) {
            self.lend_space(want.bytes);
        }
        self.grant_first(lane);
        Ok(())
    }

    /// The link's space was too little for its traffic. It grows by what had to ask, while the node's pool lasts.
    fn lend_space(&mut self, bytes: usize) {
        let wanted = bytes.min(MOST_SPACE.saturating_sub(self.grants.size()));
        self.grants.lend(self.node.load.borrow_space(wanted, self.accounts.space_pool()));
        self.offer_space_if_due();
    }

    /// Returns whether it has granted that lane's first.
    fn grant_first(&mut self, lane: Lane) -> bool {
        let s = lane.session;
        let Some((number, Want { bytes, is_refusable, .. })) = self.grants.first_waiting(lane) else {
            return false;
        };
        // The last of the room is for lanes with little here, so that busy objects do not hold up idle ones. And it may
        // take a small message to end the methods that have the rest.
        let is_light = || self.backlogs.waiting(lane) < LUMP && !self.grants.has_reserved_in(lane, LUMP);
        let least = if bytes <= SMALL { Fill::Any } else { Fill::Some };
        let has_room =
            self.has_inbox_room(s, bytes, Fill::Plenty) || self.has_inbox_room(s, bytes, least) && is_light();
        if has_room {
            self.grants.reserve(number);
            self.sessions[s].reserved += bytes;
            self.accounts.add(self.sessions[s].peer, Resource::GrantedBytes, bytes);
        } else if is_refusable && self.accounts.inbox(self.sessions[s].peer) == 0 {
            // Methods may keep that room for ever, and a caller can be told so.
            self.end_reservation(number);
        } else {
            return false;
        }
        self.tell(&Frame::Granted { number, is_reserved: has_room });
        true
    }

    /// A message has left its inbox.
    #[inline]
    pub(crate) fn grant_next(&mut self) {
        if self.grants.has_waiting() {
            self.grant_some(2);
        }
    }

    /// Gives lanes their turns, until that many in a row have got nothing.
    #[inline(never)]
    fn grant_some(&mut self, tries: usize) {
        let (mut granted, mut in_vain, mut first_in_vain) = (0, 0, None);
        while granted < GRANTS_AT_ONCE
            && in_vain < tries
            && let Some(lane) = self.grants.next_lane().filter(|&it| Some(it) != first_in_vain)
        {
            (granted, in_vain, first_in_vain) = match self.grant_first(lane) {
                true => (granted + 1, 0, None),
                false => (granted, in_vain + 1, first_in_vain.or(Some(lane))),
            };
        }
    }

    pub(crate) fn on_unwant(&mut self, number: u64) {
        let lane = self.grants.remove_want(number).inspect(|want| self.refund(want)).map(|want| want.lane);
        lane.into_iter().for_each(|lane| _ = self.grant_first(lane));
    }

    /// Returns whether the message was told that it has one.
    #[inline(never)]
    fn end_reservation(&mut self, number: u64) -> bool {
        self.grants
            .remove_want(number)
            .inspect(|want| self.refund(want))
            .is_some_and(|it| it.stage != Stage::Waiting)
    }

    fn refund(&mut self, &Want { lane: Lane { session: s, .. }, bytes, stage, .. }: &Want) {
        if stage == Stage::Reserved {
            self.sessions[s].reserved -= bytes;
            self.accounts.sub(self.sessions[s].peer, Resource::GrantedBytes, bytes);
        }
        if stage != Stage::Void {
            self.sessions.let_go(s);
        }
    }

    /// For a session that has ended.
    pub(crate) fn drop_wants(&mut self, s: SessionSlot, slice: &mut Slice) -> Result<(), Unfinished> {
        while let Some(number) = self.grants.any_of(s) {
            slice.row()?;
            let want = self.grants.remove_want(number).expect("just found");
            self.refund(&want);
            if want.stage == Stage::Reserved {
                self.grants.add_void(number, want);
            }
        }
        Ok(())
    }

    pub(super) fn review_grants(&mut self) {
        if self.grants.is_at_rest() {
            return;
        }
        self.grant_some(GRANTS_AT_ONCE);
        let (sessions, accounts) = (&self.sessions, &self.accounts);
        let has_room = |s: SessionSlot| {
            accounts.has_inbox_room(sessions[s].peer, 0, sessions[s].undelivered, Fill::Plenty)
        };
        self.grants.release_kept(|session| sessions.live(session).is_none_or(has_room));
        self.offer_space_if_due();
    }
}
