//! The random things that programs do with grants, and the faults that only grants meet.

use std::sync::Arc;
use std::time::Duration;

use grano_vat::{Config, Peer, probe};

use super::grants::BRIEF_LAPSE;
use super::model::Origin;
use super::party::Held;
use super::{Ask, Gift, Grant, Sharing};
use crate::actions::FAULTS;
use crate::shadow::{GateId, HandleId, MessageId, Tenant};
use crate::{Manner, Wants};

type Action = fn(&mut Sharing) -> Option<()>;

const WORK: [(usize, Action); 16] = [
    (3, Sharing::open_any),
    (24, Sharing::message),
    (4, Sharing::move_result),
    (1, Sharing::burst),
    (1, Sharing::share_document),
    (8, Sharing::answer_any),
    (4, Sharing::grant_any),
    (1, Sharing::revoke_any),
    (1, Sharing::forget_any),
    (1, Sharing::lapse_briefly),
    (3, Sharing::release_any),
    (3, Sharing::try_old),
    (1, Sharing::cancel_any),
    (3, Sharing::watch_any),
    (1, Sharing::steal_any),
    (1, Sharing::attack),
];

/// With default settings, an outage this long must break nothing.
const HARMLESS_OUTAGE: Duration = Duration::from_secs(4);

impl Sharing {
    pub(crate) fn play(&mut self) {
        let rng = &mut self.run.rng;
        // Leaving whole kinds of action out of a run makes the others meet more often.
        let weights = WORK.map(|(weight, action)| (weight * rng.usize(usize::from(weight > 2)..3), action));
        let actions: Vec<_> = weights.iter().flat_map(|&(weight, action)| vec![action; weight]).collect();
        let faults = [0.0, 0.0, 0.01, 0.03][rng.usize(..4)];
        let mut next_outage = Some(Duration::ZERO).filter(|_| self.run.lease == Config::default().lease);
        for _ in 0..self.run.rng.usize(100..600) {
            if self.run.rng.f64() < faults {
                self.fault();
            } else if next_outage.is_some_and(|next| self.run.world.now() > next)
                && self.run.rng.u8(..50) == 0
            {
                self.harmless_outage();
                next_outage = Some(self.run.world.now() + HARMLESS_OUTAGE * 3);
            }
            self.forget_the_dead();
            actions[self.run.rng.usize(..actions.len())](self);
            let longest = match self.run.rng.u16(..300) {
                0 => self.run.lease,
                1..50 => Duration::from_millis(100),
                50..150 => Duration::from_millis(10),
                _ => continue,
            };
            let span = longest.mul_f64(self.run.rng.f64());
            self.wait(span);
        }
    }

    fn fault(&mut self) {
        let node = self.run.node();
        match self.run.rng.usize(..FAULTS.len() + 8) {
            0 => {
                let span = Duration::from_millis(self.run.rng.u64(..12_000));
                self.lapse(node, span);
            }
            kind @ (1 | 2) => self.take_over(node, kind == 1),
            3 => self.tell_the_deposed(),
            4..8 => _ = self.besiege(),
            other => _ = FAULTS[other - 8](&mut self.run),
        }
    }

    fn harmless_outage(&mut self) {
        let (one, other) = (self.run.node(), self.run.node());
        self.run.world.harmless_outage(one, other, HARMLESS_OUTAGE);
    }

    pub(super) fn tenant(&mut self) -> Option<Tenant> {
        let tenant = Tenant(self.run.node(), self.run.rng.usize(..self.run.world.setup.peers));
        self.run.world.peer(tenant).map(|_| tenant)
    }

    /// A handle whose holder is running. It prefers new ones, which have crossed the most and are still in races.
    pub(super) fn pick(&mut self, suits: impl Fn(&Sharing, HandleId) -> bool) -> Option<HandleId> {
        let window = [3, 12, usize::MAX][self.run.rng.usize(..3)];
        let handles: Vec<_> = self.books.held.lock().keys().rev().copied().collect();
        let is_usable = |&handle: &HandleId| {
            // The model keeps every way that timing may have gone.
            self.is_usable(handle) && self.books.model.lock().paths(handle).len() < 8
        };
        let suitable = handles.into_iter().filter(|&handle| suits(self, handle)).filter(is_usable);
        let suitable: Vec<_> = suitable.take(window).collect();
        self.run.rng.choice(suitable)
    }

    fn gift_of(&mut self, holder: Tenant, suits: impl Fn(&Sharing, HandleId) -> bool) -> Option<Gift> {
        let handle = self.pick(|sharing, it| sharing.holder(it) == holder && suits(sharing, it))?;
        Some(Gift { handle, is_outright: self.run.rng.u8(..8) == 0 })
    }

    fn open_any(&mut self) -> Option<()> {
        let (holder, host) = (self.tenant()?, self.tenant()?);
        self.open(holder, host);
        Some(())
    }

    fn message(&mut self) -> Option<()> {
        let on = self.pick(|_, _| true)?;
        let holder = self.holder(on);
        let with: Vec<_> =
            (0..self.run.rng.usize(..3)).filter_map(|_| self.gift_of(holder, |_, _| true)).collect();
        let rng = &mut self.run.rng;
        let ask = rng.choice([&Ask::ALL[..], &[Ask::Keep, Ask::Keep, Ask::Later, Ask::Later]].concat())?;
        let wants = match ask {
            Ask::Keep | Ask::KeepOutright if rng.bool() => Wants::Nothing,
            Ask::Keep | Ask::KeepOutright => Wants::Reply,
            _ if rng.u8(..6) == 0 => Wants::Reply,
            _ => Wants::Promise,
        };
        let manner = self.run.manner(wants, 0);
        self.post(on, ask, &with, manner);
        Some(())
    }

    /// Sends what came out of an object straight back to it, or has it echoed.
    fn move_result(&mut self) -> Option<()> {
        let target = |sharing: &Sharing, handle: HandleId| {
            let model = sharing.books.model.lock();
            let Origin::ResultOf(message) = model[handle].origin else { return None };
            model[message].on.filter(|on| sharing.books.held.lock().contains_key(on))
        };
        let result = self.pick(|sharing, handle| target(sharing, handle).is_some())?;
        let ask = self.run.rng.choice([Ask::Keep, Ask::KeepOutright, Ask::Echo])?;
        let wants = if ask == Ask::Echo { Wants::Promise } else { Wants::Reply };
        self.post(target(self, result)?, ask, &[result.into()], Manner { wants, ..Manner::default() });
        Some(())
    }

    /// Sometimes enough to use up a session's credit.
    fn burst(&mut self) -> Option<()> {
        let (on, padding) = (self.pick(|_, _| true)?, if self.run.rng.u8(..8) == 0 { 400_000 } else { 0 });
        let manner = Manner { wants: Wants::Nothing, padding, ..Manner::default() };
        (0..6).for_each(|_| _ = self.post(on, Ask::Keep, &[], manner));
        Some(())
    }

    /// Calls a handle that should be dead.
    fn try_old(&mut self) -> Option<()> {
        let on = self.pick(|sharing, it| sharing.books.model.lock().is_dead(it))?;
        self.post(on, Ask::Keep, &[], Manner::default());
        self.release(on);
        Some(())
    }

    fn answer_any(&mut self) -> Option<()> {
        let unanswered: Vec<_> = self.books.unanswered.lock().iter().map(|(id, it)| (*id, it.host)).collect();
        let (message, host) = self.run.rng.choice(unanswered)?;
        // A promise will do if it waits for a later answer alone, so that none waits for itself.
        let is_safe = |sharing: &Sharing, handle| {
            let mut model = sharing.books.model.lock();
            !model.paths(handle).is_empty()
                || matches!(model[handle].origin, Origin::ResultOf(it) if it > message && model[it].is_delivered
                    && model[it].result.is_none())
        };
        let with = self.gift_of(host, is_safe)?;
        self.answer(message, Some(with));
        Some(())
    }

    fn grant_any(&mut self) -> Option<()> {
        let is_own = |Held { peer, cap }| cap.local_peer().is_some_and(|host| Arc::ptr_eq(&host, &peer));
        let handle = self.pick(|sharing, it| is_own(sharing.held(it)))?;
        let grant = self.any_grant(&self.held(handle).peer);
        self.grant(handle, grant);
        Some(())
    }

    /// It may be a re-share of an earlier one.
    pub(super) fn any_grant(&mut self, peer: &Arc<Peer>) -> Grant {
        let is_sibling = |&gate: &usize| {
            self.gates[gate].kept.is_some()
                && self.gates[gate].peer.as_ref().is_some_and(|it| Arc::ptr_eq(it, peer))
        };
        let (siblings, rng): (Vec<_>, _) =
            ((0..self.gates.len()).filter(is_sibling).collect(), &mut self.run.rng);
        Grant {
            parent: rng.choice(siblings).filter(|_| rng.u8(..3) == 0).map(GateId),
            is_leased: rng.bool(),
            is_first_contact: rng.u8(..5) == 0,
            lifetime: (rng.u8(..6) == 0).then(|| Duration::from_millis(rng.u64(..12_000))),
        }
    }

    fn revoke_any(&mut self) -> Option<()> {
        self.run.rng.choice(0..self.gates.len()).map(|gate| self.revoke(GateId(gate)))
    }

    fn forget_any(&mut self) -> Option<()> {
        self.run.rng.choice(0..self.gates.len()).map(|gate| self.forget(GateId(gate)))
    }

    fn lapse_briefly(&mut self) -> Option<()> {
        let (node, span) = (self.run.node(), BRIEF_LAPSE.mul_f64(self.run.rng.f64()));
        self.lapse(node, span);
        Some(())
    }

    fn release_any(&mut self) -> Option<()> {
        self.pick(|_, _| true).map(|handle| self.release(handle))
    }

    fn cancel_any(&mut self) -> Option<()> {
        let recent: Vec<MessageId> = self.controls.keys().rev().take(2).copied().collect();
        self.run.rng.choice(recent).map(|call| self.cancel(call))
    }

    fn watch_any(&mut self) -> Option<()> {
        self.pick(|_, _| true).map(|handle| self.watch(handle))
    }

    fn steal_any(&mut self) -> Option<()> {
        let is_another_s = |sharing: &Sharing, handle| {
            let (holder, paths) = (sharing.holder(handle), sharing.books.model.lock().paths(handle));
            probe::export_id(&sharing.cap(handle)).is_some()
                && paths.iter().all(|path| !path.gates.is_empty() && !path.was_let_out_by(holder))
        };
        let stolen = self.pick(is_another_s).map(|handle| self.steal(handle))?;
        self.post(stolen, Ask::Keep, &[], Manner::default());
        self.release(stolen);
        Some(())
    }

    fn attack(&mut self) -> Option<()> {
        self.run.gate_names = self.gate_names();
        self.run.attack()
    }
}
