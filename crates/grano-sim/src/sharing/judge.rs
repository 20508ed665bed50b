//! The verdict on each delivery, reply and failure.

use std::time::Duration;

use grano_vat::{Error, ErrorKind};

use super::model::{Gate, Message, Model, Origin, Reply};
use super::path::{GateSet, Path};
use crate::shadow::{DEADLINE_SLACK, GateId, HandleId, MessageId, Shadow};

/// How early a holder's clock can take a grant to have expired.
const EXPIRY_SLACK: Duration = Duration::from_millis(500);

fn is_about_passing_on(error: &Error) -> bool {
    error.message().contains("cannot be passed on to another peer")
}

impl Gate {
    /// Whether anybody may yet have been told that it is revoked.
    fn may_be_revoked(&self) -> bool {
        self.revoked_at.is_some() || self.expires_within(EXPIRY_SLACK)
    }
}

/// Deliveries.
impl Model {
    pub fn on_delivery(&mut self, id: MessageId, object: usize, shadow: &mut Shadow) {
        shadow.log(format_args!("{id:?} is delivered to object {object}"));
        let was_delivered = std::mem::replace(&mut self[id].is_delivered, true);
        let Some(on) = self[id].on else { return };
        let paths = self.targets(id);
        if paths.first().is_none_or(|path| path.object != object) {
            return shadow.require(false, "P1", format_args!("{id:?} reached object {object}"));
        }
        let obstacles: Option<Vec<_>> = paths.iter().map(|path| self.obstacle(id, path)).collect();
        shadow.require(obstacles.is_none(), "P5", format_args!("{id:?} passed {obstacles:?} of {paths:?}"));

        let Message { deadline, overtaken_by, ref outcome, .. } = self[id];
        shadow.require(!was_delivered, "P2", format_args!("{id:?} was delivered twice"));
        let is_reported = outcome.is_some() || self[on].is_broken;
        shadow.require(
            !is_reported,
            "P2",
            format_args!("{id:?} was delivered after its sender saw a failure"),
        );
        let is_late = deadline.is_some_and(|deadline| shadow.clock.now() > deadline + DEADLINE_SLACK);
        let is_in_time = !is_late || self.is_troubled(on, shadow);
        shadow.require(is_in_time, "P2", format_args!("{id:?} started long after its deadline"));
        shadow.require(
            overtaken_by.is_none(),
            "order",
            format_args!("{id:?} was overtaken by {overtaken_by:?}"),
        );
        let earlier = self[on].sent.iter().copied().take_while(|&earlier| earlier < id);
        let is_lost = |it: &Message| it.is_one_way && !it.is_delivered && it.outcome.is_none();
        let lost = earlier.clone().find(|&earlier| is_lost(&self[earlier]));
        shadow.require(lost.is_none(), "P2", format_args!("{id:?} arrived after a silent gap: {lost:?}"));
        for earlier in earlier.chain(self.follows(on).iter().copied()).collect::<Vec<_>>() {
            self[earlier].overtaken_by = Some(id);
        }
    }

    /// Why a message cannot start now by way of `path`. Gates are checked as it starts, and guards as it is sent.
    fn obstacle(&self, id: MessageId, path: &Path) -> Option<(GateId, &'static str)> {
        let Message { on, dead, lapses, .. } = &self[id];
        let at_host = self.family.with_ancestors(&path.gates).into_iter().find_map(|number| {
            let (gate, is_own) = (&self[number], self[number].peer.0 == path.host.0);
            if gate.is_dead() || is_own && gate.revoked_at.is_some() {
                return Some((number, "a dead gate"));
            }
            let has_lease = !is_own || gate.ledger.is_none_or(|ledger| self.ledgers[ledger].has_lease());
            (!has_lease).then_some((number, "a gate with no lease"))
        });
        let at_holder =
            self.family.with_ancestors(&(&path.guard() | &path.inherited)).into_iter().find_map(|number| {
                if dead.contains(&number) {
                    return Some((number, "a dead guard"));
                }
                let ledger = self[number]
                    .ledger
                    .filter(|_| on.is_some_and(|on| self[on].holder.0 == self[number].peer.0))?;
                let had_lease = lapses.get(ledger) != Some(&Some(self.ledgers[ledger].renewals));
                (!had_lease).then_some((number, "a guard with no lease"))
            });
        at_host.or(at_holder)
    }

    /// What must become of a reply that is made now, after its method's synchronous part.
    pub fn judge_late_reply(&mut self, id: MessageId) -> Reply {
        let paths = self.targets(id);
        let mut gates = paths.iter().map(|path| self.family.with_ancestors(&path.gates));
        let is_in_doubt = |gate: &Gate| {
            gate.may_be_revoked() || gate.ledger.is_some_and(|ledger| !self.ledgers[ledger].has_lease())
        };
        if gates.clone().all(|gates| gates.iter().any(|&it| self[it].is_dead())) {
            Reply::TooLate
        } else if gates.any(|gates| gates.iter().any(|&it| is_in_doubt(&self[it]))) {
            Reply::InDoubt
        } else {
            Reply::Late
        }
    }
}

/// Outcomes.
impl Model {
    pub fn on_outcome(&mut self, id: MessageId, outcome: Result<(), Error>, shadow: &mut Shadow) {
        shadow.log(format_args!("{id:?} ends with {outcome:?}"));
        self[id].outcome = Some(outcome.clone());
        let Message { on, is_delivered, reply, is_cancelled, deadline, .. } = self[id];
        let Err(error) = outcome else {
            shadow.require(
                reply != Reply::TooLate,
                "P5",
                format_args!("the reply to {id:?} crossed a dead gate"),
            );
            return shadow.require(is_delivered, "P2", format_args!("{id:?} was only answered"));
        };
        let may_have_run = matches!(error.kind(), ErrorKind::OutcomeUnknown | ErrorKind::Failed);
        shadow.require(
            may_have_run || !is_delivered,
            "P2",
            format_args!("{id:?} ran, yet failed with {error}"),
        );
        // Clocks drift, so a deadline may come a little early.
        let is_due =
            deadline.is_some_and(|deadline| shadow.clock.now() + Duration::from_millis(40) >= deadline);
        let is_its_own = match error.kind() {
            ErrorKind::Cancelled => is_cancelled || is_due,
            ErrorKind::Invalid => is_about_passing_on(&error) && self.may_be_refused(id),
            ErrorKind::Failed => self.may_be_withheld(id),
            ErrorKind::Revoked => {
                let paths = self.targets(id);
                self.gates_of(paths, false).iter().any(|&it| self[it].may_be_revoked())
            }
            _ => false,
        };
        if let Some(on) = on.filter(|_| !is_its_own) {
            self.on_failure(on, &error, shadow);
        }
    }

    pub fn on_failure(&mut self, handle: HandleId, error: &Error, shadow: &mut Shadow) {
        let makers = self.makers(handle, |_, _| false);
        let is_excused = match error.kind() {
            // Not even a fault makes a reference depend on a gate that it never crossed.
            ErrorKind::Revoked => self.may_depend_on(handle).iter().any(|&it| self[it].may_be_revoked()),
            _ if self.is_troubled(handle, shadow) => true,
            ErrorKind::Invalid => is_about_passing_on(error) && self.may_rest_on_refusal(handle),
            ErrorKind::Refused => matches!(self[handle].origin, Origin::Forged(_)),
            ErrorKind::Failed => makers.into_iter().any(|maker| match self[maker].origin {
                Origin::ResultOf(call) => self.may_be_withheld(call),
                _ => false,
            }),
            _ => false,
        };
        if !is_excused {
            self.log_paths(handle, shadow);
        }
        shadow.require(is_excused, "P3", format_args!("{handle:?} failed for no reason: {error}"));
        self[handle].is_broken |= error.is_broken();
    }

    /// Those of a handle, and of each that it is a copy of.
    fn log_paths(&mut self, handle: HandleId, shadow: &mut Shadow) {
        self.paths(handle).iter().for_each(|path| shadow.log(format_args!("{handle:?} may be {path:?}")));
        if let Some(given) = self.source(handle).0 {
            self.log_paths(given.handle, shadow);
        }
    }

    fn may_be_withheld(&mut self, id: MessageId) -> bool {
        let paths = self.targets(id);
        let gates = self.family.with_ancestors(paths.iter().flat_map(|path| &path.gates));
        matches!(self[id].reply, Reply::InDoubt | Reply::TooLate)
            && gates.iter().any(|&it| self[it].may_be_revoked())
    }

    fn gates_of(&self, paths: Vec<Path>, counts_shed: bool) -> GateSet {
        let shed = |path: &Path| if counts_shed { path.shed.clone() } else { GateSet::new() };
        let gates: GateSet =
            paths.iter().flat_map(|path| &(&path.gates | &path.guard()) | &shed(path)).collect();
        self.family.with_ancestors(&gates)
    }

    /// The gates whose revocation may end a handle. Until its path is known, those of whatever it waits for.
    fn may_depend_on(&mut self, handle: HandleId) -> GateSet {
        let known = self.makers(handle, |model, maker| {
            // One that had broken has lost its note, so it is not restored.
            let was_broken = model.source(maker).0.is_some_and(|given| given.was_broken);
            !was_broken && !model.paths(maker).is_empty()
        });
        // One that was dead when it came back was not restored, though its giver may not have known.
        let has_worked = self[handle].sent.iter().any(|&it| self[it].is_delivered);
        let counts_shed = !self[handle].has_settled || self[handle].is_broken && !has_worked;
        let paths = known.into_iter().flat_map(|maker| match self[maker].origin {
            // One that cannot be passed on arrives broken, with its own error if it has one.
            Origin::Argument(message, place, _) if !self[maker].has_settled => {
                [self.paths(maker), self.paths_kept_back(message, place)].concat()
            }
            _ => self.paths(maker),
        });
        let paths = paths.flat_map(|path| path.routes(counts_shed)).collect();
        self.gates_of(paths, counts_shed)
    }

    /// Whether a node that had a part in making a handle has had a fault.
    fn is_troubled(&mut self, handle: HandleId, shadow: &Shadow) -> bool {
        let has_fault = |model: &Model, maker: HandleId| {
            let asked = model.source(maker).1.and_then(|message| message.root);
            asked.into_iter().chain([model[maker].holder]).any(|tenant| shadow.faults[tenant.0] > 0)
        };
        shadow.tight || self.makers(handle, |_, _| false).into_iter().any(|maker| has_fault(self, maker))
    }

    /// Whether a handle's own node must know by now that it is dead. Its host's refusal is not enough, since that
    /// host may be the one that was revoked.
    pub fn has_dead_inheritance(&mut self, handle: HandleId, shadow: &Shadow) -> bool {
        let paths = self.paths(handle);
        let is_revoked = |&gate: &GateId| self[gate].is_dead() && self[gate].may_be_revoked();
        let is_dead = |path: &Path| self.family.with_ancestors(&path.inherited).iter().any(is_revoked);
        !paths.is_empty() && paths.iter().all(is_dead) && !self.is_troubled(handle, shadow)
    }

    /// Whether every path that a handle may have is behind a gate that has died.
    pub fn is_dead(&mut self, handle: HandleId) -> bool {
        let is_dead =
            |model: &Model, path| model.gates_of(vec![path], false).iter().any(|&it| model[it].is_dead());
        let paths = self.paths(handle);
        !paths.is_empty() && paths.into_iter().all(|path| is_dead(self, path))
    }

    /// A message that has yet to end, or to arrive although nothing can stop it.
    pub fn owed(&mut self, shadow: &Shadow) -> Option<MessageId> {
        (0..self.messages.len()).map(MessageId).find(|&id| match self[id] {
            Message { outcome: Some(_), .. } => false,
            Message { on: Some(on), is_one_way: true, is_delivered: false, .. } => {
                let is_withheld = |model: &mut Model, maker: HandleId| match model[maker].origin {
                    Origin::ResultOf(call) => model.may_be_withheld(call),
                    _ => false,
                };
                let (paths, mut makers) = (self.targets(id), self.makers(on, |_, _| false).into_iter());
                !paths.is_empty()
                    && !self.gates_of(paths, true).iter().any(|&it| self[it].may_be_revoked())
                    && !makers.any(|maker| is_withheld(self, maker))
                    && !self.may_rest_on_refusal(on)
                    && !self.is_troubled(on, shadow)
            }
            Message { is_awaited, .. } => is_awaited,
        })
    }

    /// Whether a handle shows that `object` was freed too soon. One behind a gate that has died keeps nothing.
    pub fn still_holds(&mut self, handle: HandleId, object: usize, shadow: &Shadow) -> bool {
        let is_open = |model: &Model, path: &Path| {
            model.family.with_ancestors(&path.gates).iter().all(|&it| !model[it].is_dead())
        };
        self[handle].has_settled
            && self.paths(handle).first().is_some_and(|path| path.object == object)
            && self.paths(handle).iter().all(|path| is_open(self, path))
            && !self.is_troubled(handle, shadow)
    }
}
