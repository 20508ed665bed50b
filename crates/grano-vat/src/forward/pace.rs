//! `ready` on a facet follows its target's pace.
//!
//! A facet's method starts at once, so its sender has no backlog there. While the target is behind, her unanswered
//! one-way forwards count as one. The ration that follows refuses nothing.

use std::time::Duration;

use grano_proto::{Allowance, Claim, JAM_DEPTH, Room};
use grano_wire::{ObjectId, Ration};

use super::room::Lane;
use crate::cap::{Cap, Kind};
use crate::mailbox::Sender;
use crate::overload::meter::{Crowd, Meter, Word};
use crate::peer::Peer;

/// One caller's unanswered one-way forwards at one facet.
#[derive(Default)]
pub(crate) struct Pace {
    meter: Meter,
    unanswered: usize,
    /// Where the last went, once there have been many. A task then reads the meter.
    route: Option<Cap>,
}

impl Pace {
    pub fn is_unused(&self) -> bool {
        self.route.is_none()
    }

    /// Returns whether that task must begin.
    pub fn enter(&mut self, route: &Cap, now: Duration) -> bool {
        self.meter.enter(0, now);
        self.unanswered += 1;
        if self.unanswered <= JAM_DEPTH {
            return false;
        }
        let old = self.route.replace(route.clone());
        let is_first = old.is_none();
        crate::flat::run(move || drop(old));
        is_first
    }

    pub fn leave(&mut self, now: Duration) {
        self.meter.leave(0, now, true);
        self.unanswered -= 1;
    }
}

impl Lane {
    pub fn clock(&self) -> Duration {
        Duration::from_nanos(self.0.vat.now().0)
    }

    pub async fn give_rations(self) {
        let mut has_given = false;
        loop {
            self.0.vat.ticked.listen().await;
            let (route, ration, is_over) = self.measure();
            let ration = ration.filter(|_| !is_over && self.0.has_ration_at(&route));
            if ration.is_some() || has_given {
                self.give(ration);
            }
            has_given = ration.is_some();
            if is_over {
                return;
            }
        }
    }

    fn measure(&self) -> (Cap, Option<Ration>, bool) {
        let mut all = self.0.forwarded.lock();
        let window = all.get_mut(&self.1).expect("its pace keeps it");
        let Pace { meter, unanswered, route } = &mut window.pace;
        let word = meter.review(&Crowd::at_object(false), 0, self.clock(), Duration::MAX);
        let is_over = *unanswered == 0 && meter.is_unused();
        let route = if is_over { route.take() } else { route.clone() }.expect("only this takes it");
        if is_over && window.unanswered == 0 {
            all.remove(&self.1);
        }
        (route, if let Word::Ration(ration) = word { Some(ration) } else { None }, is_over)
    }

    fn give(&self, ration: Option<Ration>) {
        let Lane(peer, lane @ (sender, facet)) = self;
        if let Sender::Remote(session) = *sender {
            let mut state = peer.vat.lock_at(*facet);
            // This would take the place of a ration that refuses.
            let line = state.host.tenant(peer.id).mailbox.backlogs.lines.get(sender);
            if !line.is_some_and(|it| {
                it.meter.is_firm() || it.at_objects.get(facet).is_some_and(|it| it.1.is_firm())
            }) {
                state.give_ration(session, Some(*facet), ration);
            }
        } else if let Some(window) = peer.forwarded.lock().get_mut(lane) {
            match (&mut window.pace.meter.allowance, ration) {
                (Some(allowance), Some(ration)) => allowance.renew(ration),
                (allowance, _) => *allowance = ration.map(Allowance::new),
            }
        }
    }
}

impl Peer {
    /// Whether that host is behind with this peer's messages. Otherwise they are unanswered only since they run long.
    fn has_ration_at(&self, route: &Cap) -> bool {
        if let Kind::Remote(remote) = &route.end().0 {
            return self.vat.lock().has_ration(remote.import());
        }
        let Some((object, host)) = route.end().hosted() else { return false };
        let lane = (Sender::Here, object.id());
        if host.forwarded.lock().get(&lane).is_some_and(|it| it.pace.meter.allowance.is_some()) {
            return true;
        }
        let mut state = host.vat.lock_at(object.id());
        state.host.tenant(host.id).mailbox.backlogs.allowance(Some(self.id), object.id()).is_some()
    }

    /// Whether the next message from this node is within that ration. If so, it keeps its place there.
    pub(crate) fn promise_at_facet(&self, facet: ObjectId, claim: &mut Claim) -> Room {
        let mut all = self.forwarded.lock();
        let allowance = all.get_mut(&(Sender::Here, facet)).and_then(|it| it.pace.meter.allowance.as_mut());
        allowance.map_or(Room::Promised, |it| it.promise(facet, claim))
    }
}
