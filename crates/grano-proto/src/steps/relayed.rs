//! Nothing that a party on another wire has sent passes a refusal that it has yet to hear of.
//!
//! Its relay's acknowledgement does not show that, and all of a relay's parties share its sessions. So each message
//! names its party, and the host holds that party's later ones until the relay says Heard, or Cut. A lane stays in
//! order, since a party may have handed its object to another. So others can be kept waiting, but not for long.

use std::time::Duration;

use grano_wire::{Behalf, Error, Frame, PartyId};

use crate::endpoint::Endpoint;
use crate::host::{Host, Receipt};
use crate::ids::{Lane, LinkId};
use crate::link::log::Urgency;
use crate::link::relayed::Obstacle;
use crate::rules::mark;
use crate::steps::delivery::Verdict;

/// How long others may wait, in all, for a party to hear of its refusals. Nothing else would make it read them.
pub const OTHERS_PATIENCE: Duration = Duration::from_secs(1);

impl Receipt {
    #[inline]
    pub(crate) fn party(&self) -> Option<PartyId> {
        self.options.as_ref()?.behalf.party()
    }
}

/// The host's side.
impl<H: Host> Endpoint<H> {
    /// A call is being failed.
    pub(crate) fn note_failure(&mut self, l: u32, behalf: Behalf, question: u64, error: &Error) {
        if let Some(party) = behalf.party().filter(|_| error.is_refusal()) {
            self.links[l].relayed.refuse(party, question);
        }
    }

    /// What becomes of a message that is about to start, if any party stands in its way.
    #[cold]
    pub(crate) fn clear_with_parties(&mut self, lane: Lane, receipt: &Receipt) -> Option<Verdict> {
        let (l, is_followed) = (self.sessions[lane.session].link, self.is_exempt(lane, receipt.number));
        match self.links[l].relayed.obstacle(lane, receipt.party(), receipt.number, is_followed)? {
            Obstacle::UnheardRefusal => {
                mark("a message waited for its party to hear of a refusal");
                self.links[l].choked.insert(receipt.peer);
                Some(if is_followed { Verdict::Hold } else { Verdict::Wait })
            }
            Obstacle::Cut => {
                if receipt.is_call {
                    let ended = Error::not_delivered("the caller's session has ended");
                    self.answer(receipt.session, receipt.number, Err(ended));
                }
                Some(Verdict::Drop)
            }
        }
    }

    pub(crate) fn on_heard(&mut self, l: u32, question: u64) {
        self.links[l].relayed.hear(question);
        self.resume_choked(l);
    }

    pub(crate) fn on_cut(&mut self, l: u32, party: PartyId, is_last: bool) {
        self.links[l].relayed.cut_off(party, is_last);
        self.resume_choked(l);
    }
}

/// The relay's side.
impl<H: Host> Endpoint<H> {
    /// The party whose call this was has heard that it failed, or will never listen again and wants the rest to run.
    pub fn say_heard(&mut self, link: LinkId, question: u64) {
        if let Some(l) = self.links.find(link.0).filter(|&l| self.links[l].is_open()) {
            self.write(l, &Frame::Heard { question }, false, Some(Urgency::Urgent));
        }
    }

    /// Nothing more that this party has sent is to start at the other end of the link.
    pub fn cut_party(&mut self, link: LinkId, party: PartyId) {
        if let Some(l) = self.links.find(link.0).filter(|&l| self.links[l].is_open())
            && self.links[l].relayed.cut.insert(party)
        {
            self.write(l, &Frame::Cut { party, is_last: false }, false, Some(Urgency::Urgent));
        }
    }

    pub(crate) fn on_deaf(&mut self, l: u32, party: PartyId) {
        if self.host.cut_off_party(party) {
            self.cut_party(self.link_id(l), party);
        }
    }
}

impl<H: Host> Endpoint<H> {
    /// Both sides' work of each tick.
    pub(crate) fn review_parties(&mut self, l: u32) {
        for (party, (s, held_others)) in self.links[l].relayed.tick() {
            let is_live = self.sessions.get(s).is_some_and(|it| it.link == l && it.is_live());
            if held_others > OTHERS_PATIENCE + self.config.lease && is_live {
                self.break_one(s, "a relay kept others waiting for a party that reads no refusal");
            } else if held_others > OTHERS_PATIENCE {
                self.write(l, &Frame::Deaf { party }, false, Some(Urgency::Urgent));
            }
        }
        let link = &mut self.links[l];
        if link.waiters == 0 && link.uploads.is_empty() && link.is_open() {
            let gone: Vec<_> =
                link.relayed.cut.extract_if(.., |&party| !self.host.has_party(party)).collect();
            gone.into_iter().for_each(|party| self.tell(l, &Frame::Cut { party, is_last: true }));
        }
    }
}
