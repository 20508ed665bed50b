//! The end of a run: every handle is tried again as the gates are revoked, and then all must be freed.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use grano_vat::TICK;

use super::{Ask, Sharing};
use crate::Manner;
use crate::shadow::GateId;
use crate::summary::Summary;

/// The gates that are left are revoked in this many groups, so that what must outlive one gets the chance.
const ROUNDS: usize = 3;
const PATIENCE: Duration = Duration::from_secs(300);

impl Sharing {
    /// Heals everything, and returns the promises that were broken at any time.
    pub fn finish(&mut self) -> Vec<String> {
        self.run.world.heal();
        let mut gates: Vec<_> = (0..self.gates.len()).map(GateId).collect();
        self.run.rng.shuffle(&mut gates);
        // A home that never learns of its successor must not keep its gates open either.
        self.await_revocations();
        self.try_every_handle();
        self.wait(Duration::from_secs(1));
        self.tell_the_deposed();
        self.settle();
        for group in gates.chunks(gates.len().div_ceil(ROUNDS).max(1)) {
            group.iter().for_each(|&gate| self.revoke(gate));
            self.await_revocations();
            self.try_every_handle();
            self.settle();
        }
        self.let_go();
        let mut violations = self.run.world.finish();
        let leaked = self.gates.iter().position(|made| made.gate.strong_count() > 0).map(GateId);
        violations.extend(leaked.map(|gate| format!("P4: {gate:?} was never freed")));
        violations
    }

    pub(crate) fn summary(&self) -> Summary {
        let (messages, world) = (&self.books.model.lock().messages, self.run.world.summary());
        let count =
            |counts: fn(&super::Message) -> bool| messages.iter().filter(|it| counts(it)).count() as u64;
        Summary {
            deliveries: count(|it| it.is_delivered),
            errors: count(|it| matches!(it.outcome, Some(Err(_)))),
            ..world
        }
    }

    /// Lets time pass until nothing is `awaited`.
    fn wait_for(&mut self, awaited: impl Fn(&mut Sharing) -> Option<String>) {
        let end = self.run.world.now() + PATIENCE;
        while let Some(what) = awaited(self) {
            if self.run.world.now() > end {
                return self.books.world.shadow.lock().require(
                    false,
                    "P3",
                    format_args!("{what} never ended"),
                );
            }
            self.wait(TICK);
        }
    }

    fn await_revocations(&mut self) {
        self.wait_for(|sharing| {
            let model = sharing.books.model.lock();
            let is_waiting = |&gate: &GateId| {
                model[gate].revoked_at.is_some()
                    && !model[gate].is_acknowledged
                    && sharing.gates[gate.0].peer.is_some()
            };
            let at_keepers = model.ledgers.iter().flat_map(|ledger| &ledger.revoking).copied();
            let gate = (0..model.gates.len()).map(GateId).filter(is_waiting).chain(at_keepers).next();
            gate.map(|gate| format!("the revocation of {gate:?}"))
        });
    }

    fn try_every_handle(&mut self) {
        self.forget_the_dead();
        let handles: Vec<_> = self.books.held.lock().keys().copied().collect();
        for handle in handles.into_iter().filter(|&handle| self.is_usable(handle)).collect::<Vec<_>>() {
            self.post(handle, Ask::Keep, &[], Manner::default());
            let is_over = self.books.judge(|model, _| model.is_dead(handle) || model[handle].is_broken);
            if is_over && !self.watches.contains_key(&handle) {
                self.release(handle);
            }
        }
    }

    /// Demands an end to every call, and to every watch on a reference that is dead.
    fn settle(&mut self) {
        self.wait_for(|sharing| {
            sharing.forget_the_dead();
            let unanswered: Vec<_> = sharing.books.unanswered.lock().keys().copied().collect();
            unanswered.into_iter().for_each(|message| sharing.answer(message, None));
            sharing.books.judge(|model, shadow| {
                let mut waiting = sharing.watches.iter().filter(|(_, watch)| !watch.is_finished());
                let unheard =
                    waiting.find(|(handle, _)| model.is_dead(**handle) || model[**handle].has_failed);
                let unheard = unheard.map(|(handle, _)| format!("the watch on {handle:?}"));
                unheard.or_else(|| model.owed(shadow).map(|message| format!("{message:?}")))
            })
        });
    }

    fn let_go(&mut self) {
        self.books.is_closed.store(true, Relaxed);
        let held = std::mem::take(&mut *self.books.held.lock());
        let unanswered = std::mem::take(&mut *self.books.unanswered.lock());
        drop((held, unanswered));
        self.watches.clear();
        self.controls.clear();
        self.gates.iter_mut().for_each(|made| (made.kept, made.peer) = (None, None));
        self.books
            .model
            .lock()
            .ledgers
            .iter()
            .for_each(|ledger| ledger.tenure.extend(grano_vat::Time::NEVER));
        self.run
            .world
            .machines
            .iter()
            .flat_map(|it| it.peers.iter().flatten())
            .for_each(|it| it.clear_root());
    }
}
