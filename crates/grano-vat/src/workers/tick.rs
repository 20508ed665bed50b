//! What each worker does on a tick. It does that on its own thread, so that none waits for another.

use std::sync::atomic::Ordering::Relaxed;

use grano_proto::{PeerId, effort};

use crate::drain;
use crate::overload::rationing::{self, Review};
use crate::run::{Command, Tenant};
use crate::vat::{State, Tables, Vat};

/// The workers' reviews of their mailboxes, until they are added up.
#[derive(Default)]
pub(crate) struct Reviews {
    sum: Review,
    /// A bit for each worker whose review is in the sum, and for each that has been asked for one.
    given: u32,
    asked: u32,
    /// How many messages each has started, as far as it has said.
    started: [u64; super::MAX_WORKERS],
}

impl Reviews {
    fn take(&mut self) -> Option<Review> {
        (std::mem::take(&mut self.given) != 0).then_some(())?;
        let mut sum = std::mem::take(&mut self.sum);
        sum.node.started = self.started.iter().sum();
        Some(sum)
    }
}

impl Tenant {
    fn needs_ticks(&self) -> bool {
        let mailbox = &self.mailbox;
        self.is_listed.contains(&true)
            || self.running > 0
            || !mailbox.is_empty()
            || mailbox.wants_room
            || !mailbox.backlogs.lines.is_empty()
            || mailbox.handed.is_watching()
    }
}

impl Tables {
    /// Has ticks look at a peer, for as long as it needs them.
    #[inline]
    pub(crate) fn stir(&mut self, peer: PeerId) {
        if !std::mem::replace(&mut self.tenant(peer).is_stirred, true) {
            self.stirred.push(peer);
        }
    }

    /// Every peer that has a message or a job here, and those that have had one since the last tick.
    pub(crate) fn stirred_tenants(&self) -> impl Iterator<Item = (PeerId, &Tenant)> {
        debug_assert!(
            self.tenants.iter().flatten().all(|it| it.is_stirred || it.mailbox.is_empty() && it.running == 0)
        );
        effort::touch(self.stirred.len());
        self.stirred.iter().filter_map(|&peer| Some((peer, self.tenants.get(peer.0 as usize)?.as_deref()?)))
    }

    /// Each once, and none that has gone.
    fn take_stirred(&mut self) -> Vec<PeerId> {
        let mut peers = std::mem::take(&mut self.stirred);
        effort::touch(peers.len());
        peers.retain(|&peer| self.has_tenant(peer) && std::mem::take(&mut self.tenant(peer).is_stirred));
        peers
    }
}

impl Vat {
    pub(crate) fn tick_workers(&self) {
        if !self.lock().host.drains.is_empty() {
            drain::tick(self);
        }
        let mut state = self.links();
        let (own, mut reviews) = (state.host.id, self.reviews.lock());
        // One that is held up is left out, and is not asked again until it has answered.
        let (overdue, asked) = (reviews.take(), reviews.asked);
        reviews.asked = (1 << state.host.inboxes.len()) - 1;
        drop(reviews);
        overdue.into_iter().for_each(|sum| rationing::conclude(self, &mut state, sum));
        for worker in self.workers.iter().filter(|it| it.id != own && asked & 1 << it.id.0 == 0) {
            self.command_at(worker, Command::Tick);
        }
        self.tick_worker(&mut state);
        self.is_short_of_reply_room.store(state.accounts.is_short_of_reply_room(), Relaxed);
    }

    pub(crate) fn tick_worker(&self, state: &mut State) {
        state.host.open_mail();
        state.host.refresh();
        let peers = state.host.take_stirred();
        let (review, number) = (rationing::review(self, &mut state.host, &peers), state.host.id.0);
        state.host.wake_sleepers(true);
        state.host.schedule_sweeps(&peers);
        for peer in peers {
            if state.host.tenant(peer).needs_ticks() {
                state.host.stir(peer);
            }
        }
        let mut reviews = self.reviews.lock();
        reviews.started[usize::from(number)] = review.node.started;
        reviews.sum.add(review);
        reviews.given |= 1 << number;
        reviews.asked &= !(1 << number);
        let sum = if reviews.asked == 0 { reviews.take() } else { None };
        drop(reviews);
        sum.into_iter().for_each(|sum| rationing::conclude(self, state, sum));
    }
}
