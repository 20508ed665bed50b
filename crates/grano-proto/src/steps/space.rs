//! A message leaves only against bytes that its host has promised to admit. See `granting` for the host's side.
//!
//! Most take their link's [space](crate::link::space). One that finds too little there asks for its own, and its lane
//! waits for the answer. So a tenant with no room holds up nobody who shares the link.

use grano_wire::{Frame, Payload};

use crate::config::WINDOW;
use crate::duty::Stake;
use crate::host::Host;
use crate::ids::{Lane, SessionSlot};
use crate::link::lanes::Waiter;
use crate::link::log::Urgency;
use crate::link::space::Asked;
use crate::link::state::Link;
use crate::rules::mark;

/// A lane asks for its next messages too, until the link has asked for this many.
const MOST_ASKED: usize = 4096;

impl<H: Host> Link<H> {
    /// The node's own work waits for none.
    #[inline]
    pub(crate) fn has_space(&self, s: SessionSlot, payload: &Payload<H::Cap>) -> bool {
        self.space.has(payload.cost()) || self.accounts.is_the_nodes(self.sessions[s].peer)
    }

    /// Takes space for a message that has waited. Returns false if there is none for it yet.
    #[inline]
    pub(crate) fn take_space(&mut self, s: SessionSlot, number: u64, payload: &Payload<H::Cap>) -> bool {
        let takes_links = match self.space.asked.get(&number) {
            Some(Asked::Reserved) => return true,
            Some(Asked::Waiting(_)) => false,
            Some(Asked::AtOwnRisk) => true,
            None => self.has_space(s, payload),
        };
        if takes_links {
            self.space.take(payload.cost());
        }
        takes_links
    }

    /// Has a lane wait until its first message has space. [`Self::review`] must follow.
    #[cold]
    pub(crate) fn ask_for_space(&mut self, lane: Lane) {
        mark("a message asked for space");
        self.queue_mut(lane).awaits_space = true;
        let (mut sum, mut wants) = (0, Vec::new());
        for (number, waiter) in self.lanes.get(lane).into_iter().flat_map(|queue| queue.waiters.iter()) {
            if sum > 0 && (sum >= WINDOW || self.space.asked.len() >= MOST_ASKED) {
                break;
            } else if let Waiter::Message { message, .. } = waiter {
                sum += message.payload.cost();
                if self.space.asked.contains_key(number) {
                    break;
                }
                self.space.asked.insert(*number, Asked::Waiting(lane));
                let stake = Stake::of_arrival(message.is_call, message.options.behalf);
                wants.push((*number, message.payload.cost() as u32, !stake.is_for_one_way()));
            }
        }
        for (number, bytes, is_refusable) in wants {
            let want = |session| Frame::Want { session, object: lane.object, number, bytes, is_refusable };
            self.write_about(self.sessions[lane.session].parties, Some(Urgency::Normal), want);
        }
    }

    pub(crate) fn on_granted(&mut self, number: u64, is_reserved: bool) {
        let Some(asked @ &mut Asked::Waiting(lane)) = self.space.asked.get_mut(&number) else { return };
        *asked = if is_reserved { Asked::Reserved } else { Asked::AtOwnRisk };
        self.queue_mut(lane).awaits_space = false;
        self.review(lane);
        self.pump(lane.session);
    }

    /// For a message that leaves its queue unsent.
    pub(crate) fn want_no_space(&mut self, number: u64) -> Option<Asked> {
        self.space.asked.remove(&number).inspect(|_| self.tell(&Frame::Unwant { number }))
    }

    /// The same for one that has taken its space.
    pub(crate) fn put_back_space(&mut self, number: u64, payload: &Payload<H::Cap>) {
        if self.want_no_space(number) != Some(Asked::Reserved) {
            self.space.put_back(payload.cost());
        }
    }

    /// Both sides' work of each tick.
    pub(crate) fn review_space(&mut self) {
        if !self.idleness.is_parting()
            && let Some(bytes) = self.space.take_spare()
        {
            self.tell(&Frame::Spare { bytes });
        }
        self.review_grants();
    }
}
