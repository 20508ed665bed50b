//! Keeping unsent replies within bounds, by having calls wait.

use grano_wire::{Payload, Result};

use crate::accounts::Resource;
use crate::host::Host;
use crate::ids::{Lane, SessionId, SessionSlot};
use crate::link::references::Reference;
use crate::link::state::Link;
use crate::session::Session;

impl<H: Host> Link<H> {
    /// Returns its references, unless it is too large or they cannot go. One longer than `inline` must wait its turn.
    #[inline(always)]
    pub(crate) fn admit_reply(
        &mut self,
        s: SessionSlot,
        payload: &Payload<H::Cap>,
        inline: usize,
    ) -> Result<Vec<Reference<H>>> {
        payload.check_size()?;
        if payload.bytes.len() > inline {
            self.accounts.admit_reply(payload.cost())?;
        }
        let references = self.describe(s, &payload.caps);
        self.admit_references(s, &references).map(|()| references)
    }

    /// Whether a call should wait, because its reply would join too many that have not left.
    #[inline]
    pub(crate) fn is_choked(&self, lane: Lane) -> bool {
        let session = &self.sessions[lane.session];
        // A session whose replies have all left goes on, so that none starves.
        let fills_link = self.log.pace.is_full_of_replies && session.last_reply > self.log.sealed;
        self.is_congested()
            || fills_link && !self.accounts.is_the_nodes(session.peer)
            || self.lacks_reply_room(lane.session)
            || self.replies.are_too_many(lane, session.unsent_replies)
    }

    #[inline]
    fn lacks_reply_room(&self, s: SessionSlot) -> bool {
        let has_room = |it: &Session<_>| self.accounts.has_reply_room(it.peer, self.replies.bytes());
        self.accounts.is_short_of_reply_room() && !has_room(&self.sessions[s])
    }

    pub(crate) fn must_hold_replies(&self, session: SessionId) -> bool {
        self.sessions.live(session).is_some_and(|s| self.lacks_reply_room(s))
    }

    /// Someone has been let in behind a lane's messages, so those may no longer be passed over.
    ///
    /// Nor may any that is queued already. A later call that was piped on a promise can have joined the lane
    /// first, and would hold them up.
    pub(crate) fn exempt(&mut self, lane: Lane, below: u64) {
        let session = &self.sessions[lane.session];
        if session.undelivered > 0 {
            self.replies.exempt(lane, below);
            if self.replies.unchoke(session.peer) {
                self.host.resume(session.peer);
            }
        }
    }

    /// A large reply has gone, or never will.
    pub(crate) fn end_reply(&mut self, lane: Lane, cost: usize) {
        let session = &mut self.sessions[lane.session];
        session.unsent_replies -= cost;
        self.accounts.sub(session.peer, Resource::ReplyBytes, cost);
        // Resuming looks at every waiting call, so it is done only when several can go.
        let has_room = self.replies.remove(lane, cost, session.unsent_replies);
        if has_room && self.replies.unchoke(session.peer) {
            self.host.resume(session.peer);
        }
    }

    pub(crate) fn resume_choked(&mut self) {
        self.replies.unchoke_all().into_iter().for_each(|peer| self.host.resume(peer));
    }
}
