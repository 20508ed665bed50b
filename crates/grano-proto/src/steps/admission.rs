//! Credit for a whole link, which keeps a node's backlog short. What the host has no time for waits at its sender.
//!
//! Only messages to exports use it. The host's sums are in [`Intake`](crate::link::intake::Intake), and the sender's in
//! [`Outlet`](crate::link::outlet::Outlet).

use grano_wire::{Admission, Error, Frame, Payload, Quota, Result};

use crate::allowance::{Allowance, Claim, Room, not_keeping_up};
use crate::config::FIRST_CREDIT;
use crate::host::Host;
use crate::ids::{Lane, SessionSlot};
use crate::link::intake::Passage;
use crate::link::log::Urgency;
use crate::link::outlet::Class;
use crate::link::state::Link;
use crate::receipt::Receipt;
use crate::rules::mark;
use crate::session::Parties;

fn class_of<C>(payload: &Payload<C>) -> Class {
    if payload.caps.is_empty() { Class::Plain } else { Class::Share }
}

/// The sender's side.
impl<H: Host> Link<H> {
    /// Whether the session must take turns at the link's credit. The node's own work never does.
    #[inline]
    pub(crate) fn is_short_of_credit(&self, s: SessionSlot) -> bool {
        let session = &self.sessions[s];
        (self.outlet.is_short() || self.outlet.is_held(session.parties.remote))
            && !self.accounts.is_the_nodes(session.peer)
    }

    /// Whether it may send one more message in such a turn.
    pub(crate) fn has_credit_in_turn(&self, s: SessionSlot) -> bool {
        let (session, outlet) = (&self.sessions[s], &self.outlet);
        let tenant = session.parties.remote;
        outlet.has_credit()
            && (!outlet.is_held(tenant) || outlet.may_catch_up(&session.usage, tenant, session.waiters))
    }

    /// Whether a new message may go all the same.
    #[inline(never)]
    pub(crate) fn may_draw_on_reserve(&self, s: SessionSlot, payload: &Payload<H::Cap>) -> bool {
        let (session, class) = (&self.sessions[s], class_of(payload));
        (class == Class::Share || session.waiters == 0)
            && self.outlet.may_draw(&session.usage, session.parties.remote, class, 1)
    }

    /// Counts a new message while credit is short, or refuses it.
    #[inline(never)]
    pub(crate) fn take_link_credit(
        &mut self,
        lane: Lane,
        payload: &Payload<H::Cap>,
        must_wait: bool,
        may_refuse: bool,
    ) -> Result<()> {
        let (session, outlet) = (&mut self.sessions[lane.session], &mut self.outlet);
        if !must_wait {
            mark("a message drew on its link's reserve");
            outlet.draw(&mut session.usage, class_of(payload));
            return Ok(());
        }
        mark("a message waited for its link's credit");
        let (delay, now) = (self.node.config.quotas.queue_delay, self.last_tick);
        let is_greedy = outlet.is_greedy(&mut session.usage, session.waiters, delay);
        let swell = session.note_total(now);
        if is_greedy && may_refuse && swell.confirms_overload(delay, now) {
            outlet.note_refusal(&mut session.usage);
            return Err(not_keeping_up());
        }
        Ok(())
    }

    /// Whether the session has a queue for credit that the host keeps short. `ready` then gives out places in it, since
    /// it may never empty.
    pub(crate) fn has_standing_queue(&self, s: SessionSlot) -> bool {
        self.outlet.is_host_behind() && self.lanes.in_rotation(s) > 0 && self.has_path(s)
    }

    pub(crate) fn take_place_in_queue(&mut self, s: SessionSlot, claim: &mut Claim) -> Room {
        let id = self.sessions.id(s);
        if self.has_standing_queue(s) && !self.outlet.places.contains_key(&id) {
            let ration = self.outlet.places_for(&self.sessions[s].usage, self.sessions[s].waiters);
            self.outlet.places.insert(id, Allowance::new(ration));
        }
        self.outlet.places.get_mut(&id).map_or(Room::Promised, |places| places.take_place(claim))
    }

    fn renew_places(&mut self) {
        let mut all = std::mem::take(&mut self.outlet.places);
        all.retain(|&id, places| {
            let Some(s) = self.sessions.find(id) else { return false };
            let session = &self.sessions[s];
            places.renew(self.outlet.places_for(&session.usage, session.waiters));
            self.host.has_room(&session.shared);
            self.outlet.is_host_behind() && (session.waiters > 0 || places.is_contested())
        });
        self.outlet.places = all;
    }

    /// Sends the few messages that a share would have to wait behind, at the share's expense.
    #[inline]
    pub(crate) fn clear_lane_for_share(&mut self, lane: Lane) {
        if self.is_short_of_credit(lane.session) {
            self.send_ahead(lane);
        }
    }

    #[inline(never)]
    fn send_ahead(&mut self, lane: Lane) {
        let s = lane.session;
        let Some(count) = self.lanes.get(lane).map(|queue| queue.waiters.len()) else { return };
        let session = &self.sessions[s];
        if count == 0
            || !self.outlet.may_draw(&session.usage, session.parties.remote, Class::Share, count + 1)
        {
            return;
        }
        while self.has_path(s)
            && self.sessions[s].is_live()
            && let Some(waiter) = self.lanes.pop_if_able(lane)
        {
            mark("a message went ahead for a share's sake");
            self.outlet.draw(&mut self.sessions[s].usage, Class::Share);
            self.start(lane, waiter);
        }
        self.review(lane);
    }

    pub(crate) fn on_admit(&mut self, batch: u64, admission: Admission) {
        self.outlet.admit(batch, admission);
        self.use_link_credit();
    }

    pub(crate) fn on_slow(&mut self, parties: Parties, quota: Option<Quota>) {
        self.outlet.set_quota(parties.remote, quota);
        self.end_congestion();
    }

    fn use_link_credit(&mut self) {
        if self.outlet.is_short() && self.outlet.has_credit() {
            self.end_congestion();
        }
    }
}

/// The host's side.
impl<H: Host> Link<H> {
    /// Fails for a sender who has gone far beyond her credit.
    #[inline]
    pub(crate) fn check_overdraft(&self, s: SessionSlot) -> Result<()> {
        if self.intake.is_overdrawn() && !self.accounts.is_the_nodes(self.sessions[s].peer) {
            return Err(Error::overloaded("the sender's node has ignored its link's credit"));
        }
        Ok(())
    }

    /// A message no longer waits for its turn: it starts, never will, or waits for its object.
    #[inline]
    pub(crate) fn end_wait_for_turn(&mut self, receipt: &Receipt) {
        self.intake.leave(receipt.peer, receipt.place);
        self.offer_credit_if_due();
    }

    #[inline]
    pub(crate) fn offer_credit_if_due(&mut self) {
        if self.intake.is_due() {
            self.offer_credit(Passage::Alone);
        }
    }

    /// For a batch that is being sealed. On a quiet link that keeps credit from ever needing a packet.
    #[inline]
    pub(crate) fn write_credit(&mut self) {
        if self.intake.may_ride() {
            self.offer_credit(Passage::InBatch);
        }
    }

    #[inline(never)]
    fn offer_credit(&mut self, passage: Passage) {
        // What is written now may be the start of another link.
        if self.idleness.is_parting() {
            return;
        }
        let (pool, load) = (self.node.config.credit_pool, &self.node.load);
        let floor = (pool / load.links() as u32).max(pool.clamp(1, FIRST_CREDIT));
        let Some(admission) = self.intake.news(floor, load.is_full(), passage) else { return };
        match passage {
            Passage::Alone => self.tell(&Frame::Admit { admission }),
            Passage::InBatch => _ = self.log.write(&Frame::Admit { admission }, false),
        }
    }
}

impl<H: Host> Link<H> {
    /// Call it every tick.
    pub(crate) fn review_admission(&mut self) {
        self.intake.review_path();
        if !self.intake.is_at_rest() {
            let mut quotas = Vec::new();
            self.intake.tick(&mut quotas).into_iter().for_each(|demand| self.node.load.add(demand));
            for (session, quota) in quotas {
                let Some(s) = self.sessions.live(session) else { continue };
                mark("a slow tenant got a quota of its own");
                let slow = |session| Frame::Slow { session, quota };
                self.write_about(self.sessions[s].parties, Some(Urgency::Normal), slow);
            }
            self.offer_credit(Passage::Alone);
        }
        if self.outlet.expire_quotas() {
            self.end_congestion();
        }
        self.use_link_credit();
        self.renew_places();
        if let Some(queued) = self.outlet.tick(self.lanes.waiters(), self.log.pace.rounds.is_after_outage()) {
            self.tell(&Frame::Queued { queued });
        }
    }
}
