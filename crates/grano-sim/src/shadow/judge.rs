//! The verdict on each delivery, failure and free.

use std::collections::BTreeSet;
use std::time::Duration;

use grano_vat::{Error, ErrorKind, Time};

use super::{Handle, HandleId, Meaning, Message, MessageId, Object, Shadow};

/// How far two clocks can drift apart while a call waits, or its link is silent.
pub const DEADLINE_SLACK: Duration = Duration::from_millis(250);
/// A node that leaves waits at least this long for its messages to start.
const LEAVING_PATIENCE: Duration = Duration::from_millis(4900);

impl Shadow {
    pub fn on_delivery(&mut self, id: MessageId, object: usize) {
        self.log(format_args!("{id:?} is delivered to object {object}"));
        let Message { handle, position, delivered, deadline, given_up, overtaken_by, .. } =
            self.messages[id.0];
        self.require(
            self.object_of(handle) == Some(object),
            "P1",
            format_args!("{id:?} on {handle:?} reached object {object}, which it does not name"),
        );
        self.require(
            !self.is_revoked(handle),
            "P5",
            format_args!("{id:?} was delivered through a revoked gate"),
        );
        self.require(!delivered, "P2", format_args!("{id:?} was delivered twice"));
        let is_final = |outcome: &Result<(), Error>| {
            !outcome.as_ref().is_err_and(|it| it.kind() == ErrorKind::TimedOut && given_up)
        };
        let reported =
            self.messages[id.0].outcome.as_ref().is_some_and(is_final) || self.handles[handle.0].broken;
        self.require(!reported, "P2", format_args!("{id:?} was delivered after its sender saw a failure"));
        let is_late = deadline.is_some_and(|deadline| self.clock.now() > deadline + DEADLINE_SLACK);
        self.require(
            !is_late || !self.is_undisturbed(),
            "P2",
            format_args!("{id:?} started long after its deadline"),
        );

        let Handle { next, ref sent, .. } = self.handles[handle.0];
        let skipped = sent.get(next..position).unwrap_or_default().iter().copied();
        // A call's refusal may still be on its way to the caller.
        let lost =
            skipped.into_iter().find(|m| self.messages[m.0].one_way && self.messages[m.0].outcome.is_none());
        self.require(
            position >= next || delivered,
            "P2",
            format_args!("{id:?} arrived after a later message"),
        );
        self.require(lost.is_none(), "P2", format_args!("{id:?} arrived after a silent gap: {lost:?}"));
        self.require(
            overtaken_by.is_none(),
            "order",
            format_args!("{id:?} was overtaken by {overtaken_by:?}"),
        );
        self.messages[id.0].delivered = true;
        self.handles[handle.0].next = next.max(position + 1);

        let passed = &self.handles[handle.0].passed;
        let results =
            self.chain(&passed.meaning).filter_map(|meaning| self.call_behind(meaning)?.result.as_ref());
        let earlier: Vec<_> = results.chain([passed]).flat_map(|passed| &passed.follows).copied().collect();
        earlier.into_iter().for_each(|earlier| self.messages[earlier.0].overtaken_by = Some(id));
    }

    fn call_behind(&self, meaning: &Meaning) -> Option<&Message> {
        match meaning {
            Meaning::ResultOf(message) => Some(&self.messages[message.0]),
            _ => None,
        }
    }

    pub fn on_outcome(&mut self, id: MessageId, outcome: Result<(), Error>) {
        self.log(format_args!("{id:?} ends with {outcome:?}"));
        let Message { handle, delivered, given_up, abandoned, .. } = self.messages[id.0];
        if abandoned {
            return;
        }
        match &outcome {
            Ok(()) => self.require(delivered, "P2", format_args!("{id:?} was answered but not delivered")),
            Err(error) => {
                let maybe = matches!(error.kind(), ErrorKind::OutcomeUnknown | ErrorKind::Failed)
                    || error.kind() == ErrorKind::TimedOut && given_up;
                self.require(
                    maybe || !delivered,
                    "P2",
                    format_args!("{id:?} was delivered, yet failed with {error}"),
                );
                if !self.was_withdrawn(&self.messages[id.0], error) {
                    self.on_failure(handle, error);
                }
            }
        }
        self.messages[id.0].outcome = Some(outcome);
    }

    /// Whether a call's own sender brought this error on it.
    fn was_withdrawn(&self, call: &Message, error: &Error) -> bool {
        // Clocks drift, so a deadline may come a little early.
        let is_due = |deadline: Duration| self.clock.now() + (deadline - call.sent_at) / 50 >= deadline;
        match error.kind() {
            ErrorKind::Cancelled => !call.delivered && (call.cancelled || call.deadline.is_some_and(is_due)),
            ErrorKind::TimedOut => call.given_up,
            _ => false,
        }
    }

    pub fn on_failure(&mut self, handle: HandleId, error: &Error) {
        let is_cyclic = matches!(self.lineage(handle).last(), Some(Meaning::ResultOf(_)));
        let is_revoked = |meaning: &Meaning| matches!(meaning, Meaning::Object(_, gates) if gates.iter().any(|gate| self.gates[gate.0].is_revoked));
        let mut calls = self.lineage(handle).filter_map(|meaning| self.call_behind(meaning));
        let excused = match error.kind() {
            ErrorKind::Revoked => self.lineage(handle).any(is_revoked),
            ErrorKind::Cancelled | ErrorKind::TimedOut => calls.any(|call| self.was_withdrawn(call, error)),
            _ if self.tight || self.is_forged(handle) => true,
            ErrorKind::Failed if is_cyclic => true,
            // Only expiry excuses a host that refuses an honest reference.
            ErrorKind::Refused
                if !error.message().contains("expired") && !error.message().contains("is over") =>
            {
                false
            }
            ErrorKind::Refused if self.late_redemptions => true,
            ErrorKind::Overloaded if self.has_drains => true,
            ErrorKind::Overloaded if !error.message().contains("shutting down") => self.longest_queue > 64,
            _ => self.is_touched_by_a_fault(handle),
        };
        drop(calls);
        self.require(excused, "P3", format_args!("{handle:?} failed for no reason: {error}"));
        self.handles[handle.0].broken |= error.is_broken();
    }

    /// Whether any node that had a part in giving a handle its meaning has had a fault.
    fn is_touched_by_a_fault(&self, handle: HandleId) -> bool {
        let (mut seen, mut open) = (BTreeSet::new(), vec![handle]);
        while let Some(handle) = open.pop() {
            if !seen.insert(handle) {
                continue;
            }
            let Handle { holder, passed, .. } = &self.handles[handle.0];
            open.extend(passed.source);
            let host = self.object_of(handle).map_or(*holder, |object| self.objects[object].host);
            if self.faults[holder.0] + self.faults[host.0] > 0 {
                return true;
            }
            if let Some(call) = self.call_behind(&passed.meaning) {
                open.extend(call.result.iter().filter_map(|result| result.source).chain([call.handle]));
            }
        }
        false
    }

    /// Once all is quiet, a one-way message has arrived unless something can explain why not.
    pub fn on_quiet(&mut self) {
        let is_owed = |&Message { one_way, handle, ref outcome, .. }: &Message| {
            let was_given_up =
                self.lineage(handle).any(|it| self.call_behind(it).is_some_and(|call| call.given_up));
            one_way
                && outcome.is_none()
                && self.object_of(handle).is_some()
                && !self.is_revoked(handle)
                && !was_given_up
                && !self.is_touched_by_a_fault(handle)
        };
        let lost = self.messages.iter().position(|it| !it.delivered && is_owed(it)).map(MessageId);
        self.require(
            lost.is_none() || self.tight || self.late_redemptions,
            "P3",
            format_args!("{lost:?} was lost"),
        );
    }

    /// A node has left in good order, so its one-way messages have reached every node that had no fault.
    pub fn on_left(&mut self, node: usize, began: Duration) {
        self.log(format_args!("node {node} has left"));
        let is_owed = |message: &Message| {
            let handle = &self.handles[message.handle.0];
            let host = self.object_of(message.handle).map(|object| self.objects[object].host.0);
            let is_sound = host.is_some_and(|host| self.faults[host] == 0) && !handle.failed;
            let is_accepted = message.one_way && message.was_direct && message.outcome.is_none();
            handle.holder.0 == node && is_accepted && is_sound && !self.is_revoked(message.handle)
        };
        let lost =
            self.messages.iter().position(|message| !message.delivered && is_owed(message)).map(MessageId);
        let was_smooth = self.faults[node] == 1 && !self.tight && self.clock.now() < began + LEAVING_PATIENCE;
        self.require(lost.is_none() || !was_smooth, "P3", format_args!("{lost:?} was left behind"));
    }

    pub fn on_free(&mut self, id: usize, host_now: Time) {
        self.log(format_args!("object {id} is freed"));
        self.objects[id].freed = true;
        let Object { host, accountable, certified_until, .. } = self.objects[id];
        if !accountable {
            return;
        }
        self.require(
            host_now >= certified_until,
            "P4",
            format_args!("object {id} was freed under a certificate"),
        );
        let holder = self.in_hand.iter().flatten().copied().find(|&holder| {
            let handle = &self.handles[holder.0];
            let undisturbed = self.faults[handle.holder.0] + self.faults[host.0] == 0 && !self.tight;
            handle.settled
                && !handle.failed
                && !handle.broken
                && !self.is_revoked(holder)
                && undisturbed
                && self.object_of(holder) == Some(id)
        });
        self.require(holder.is_none(), "P4", format_args!("object {id} was freed while {holder:?} held it"));
    }
}
