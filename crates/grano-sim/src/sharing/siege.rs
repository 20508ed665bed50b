//! Random steps that take many actions in a row, and so would seldom come about by chance.

use std::time::Duration;

use super::model::Gate;
use super::{Ask, Sharing};
use crate::shadow::{GateId, HandleId, MessageId, Tenant};
use crate::{Carrier, Manner, Wants};

/// Longer than any successor waits.
const LONGEST_SIEGE: Duration = Duration::from_secs(20);

impl Sharing {
    /// Waits a little for a message to be delivered, and returns whether all of `handles` can still be used.
    fn await_delivery(&mut self, message: MessageId, handles: &[HandleId]) -> Option<()> {
        for _ in 0..20 {
            if !self.delivered(message) {
                self.wait(Duration::from_millis(20));
            }
        }
        handles.iter().all(|&handle| self.is_usable(handle)).then_some(())
    }

    /// Shares a new folder, out of which its holder gets a document of any peer's.
    pub(super) fn share_document(&mut self) -> Option<()> {
        let (owner, holder) = (self.tenant()?, self.tenant()?);
        let (own, inbox, grant) =
            (self.host(owner), self.open(owner, holder), self.any_grant(&self.run.world.peer(owner)?));
        let (gate, gated) = self.grant(own, grant);
        let (sent, _) = self.post(inbox, Ask::Keep, &[gated.into()], Manner::default());
        [own, inbox, gated].into_iter().for_each(|handle| self.release(handle));
        self.await_delivery(sent, &[])?;
        let mut folder = self.argument(sent).filter(|&it| self.is_usable(it))?;
        for _ in 0..self.run.rng.usize(1..4) {
            let manner = Manner { wants: Wants::Promise, ..Manner::default() };
            let (asked, document) = self.post(folder, Ask::Later, &[], manner);
            self.await_delivery(asked, &[folder, document?])?;
            let giver = self.running_host(asked)?;
            let host = self.tenant()?;
            let item = self.open(giver, host);
            self.answer(asked, Some(item.into()));
            self.release(item);
            if self.run.rng.u8(..4) == 0 {
                // Only the hand-off may be left to keep the gate.
                self.forget(gate);
                self.release(folder);
            }
            folder = document?;
        }
        Some(())
    }

    /// The live gates of a handle's that its host holds, each with that host's node.
    fn held_gates(&self, handle: HandleId) -> Vec<(GateId, usize)> {
        let mut model = self.books.model.lock();
        let Some(path) = model.paths(handle).pop() else { return Vec::new() };
        let gates = model.family.with_ancestors(&path.gates).into_iter();
        gates
            .filter(|&it| model[it].peer.0 != path.host.0 && !model[it].is_dead())
            .map(|it| (it, path.host.0))
            .collect()
    }

    /// Ends a held gate during a fault between its maker and its holder, and calls through it until well after that.
    pub(super) fn besiege(&mut self) -> Option<()> {
        let handle = self.pick(|sharing, it| !sharing.held_gates(it).is_empty())?;
        let gates = self.held_gates(handle);
        let (gate, host) = self.run.rng.choice(gates)?;
        let Gate { peer: Tenant(maker, _), expires, .. } = self.books.model.lock()[gate];
        let behind_gate = |sharing: &Sharing, it| {
            let paths = sharing.books.model.lock().paths(it);
            paths.iter().any(|path| path.gates.contains(&gate) && path.host.0 == maker)
        };
        let targets: Vec<_> = self.pick(behind_gate).into_iter().chain([handle]).collect();
        let polls: Vec<_> =
            targets.iter().map(|&it| self.post(it, Ask::Later, &[], Manner::default()).0).collect();
        self.await_delivery(polls[0], &[])?;

        for _ in 0..self.run.rng.usize(1..3) {
            self.estrange(maker, host);
            let span = self.run.lease.mul_f64(self.run.rng.f64().powi(4));
            self.wait(span);
        }
        if expires.is_none() || self.run.rng.bool() {
            self.revoke(gate);
        }
        let gap = Duration::from_millis([20, 50, 200][self.run.rng.usize(..3)]);
        let mut end = self.run.world.now() + LONGEST_SIEGE;
        while self.run.world.now() < end && self.is_usable(handle) {
            self.post(handle, Ask::Keep, &[], Manner::default());
            self.wait(gap);
            if self.books.model.lock()[gate].is_dead() {
                end = end.min(self.run.world.now() + gap * 4);
                polls.iter().for_each(|&poll| _ = self.running_host(poll).map(|_| self.answer(poll, None)));
            }
        }
        Some(())
    }

    /// The peer that has yet to answer a call, if it is running.
    fn running_host(&self, call: MessageId) -> Option<Tenant> {
        self.books
            .unanswered
            .lock()
            .get(&call)
            .map(|it| it.host)
            .filter(|&host| self.run.world.peer(host).is_some())
    }

    fn estrange(&mut self, maker: usize, host: usize) {
        let (span, world) = (self.run.lease.mul_f64(self.run.rng.f64() * 3.0), &mut self.run.world);
        let can_withhold =
            matches!(world.setup.carrier, Carrier::Batches(weather) if weather.is_disorderly());
        match self.run.rng.u8(..12) {
            0 | 1 => world.cut(maker, host, span),
            2 => world.cut(host, maker, span),
            3 | 4 if can_withhold => world.withhold(maker, host, span * 2),
            3 | 4 => world.pause(host, span),
            5 => world.pause(maker, span),
            6 => world.restart(maker),
            7 => world.abandon_link(maker, host),
            8 => self.lapse(maker, span * 3),
            kind => self.take_over(maker, kind == 9),
        }
    }
}
