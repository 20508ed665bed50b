//! The verdict on each delivery and failure.

use grano_vat::{Error, ErrorKind};

use super::model::{Message, Model};
use crate::shadow::Shadow;

impl Model {
    pub fn on_delivery(&mut self, id: usize, object: usize, shadow: &mut Shadow) {
        shadow.log(format_args!("message {id} is delivered to object {object}"));
        let was_delivered = std::mem::replace(&mut self.messages[id].is_delivered, true);
        let Some(on) = self.messages[id].on else { return };
        let Some(path) = self.path(on).filter(|path| path.object == object) else {
            return shadow.require(false, "P1", format_args!("message {id} reached object {object}"));
        };
        let Message { lapses, overtaken_by, .. } = &self.messages[id];
        for number in path.gates() {
            // What had passed a guard or a forwarder in time may arrive later. The object's own gates are exact.
            let (gate, is_last) = (&self.gates[number], path.hops[path.hops.len() - 1].1.contains(&number));
            let is_open = gate.revoked_at.is_none_or(|sent| id < sent && !is_last);
            shadow.require(
                is_open,
                "P5",
                format_args!("message {id} passed revoked gate {number} of {path:?}"),
            );
            let had_lease = !gate.is_leased || lapses[gate.peer.0] != Some(self.extensions[gate.peer.0]);
            shadow.require(had_lease, "P5", format_args!("message {id} passed gate {number} with no lease"));
        }
        shadow.require(!was_delivered, "P2", format_args!("message {id} was delivered twice"));
        shadow.require(
            overtaken_by.is_none(),
            "order",
            format_args!("{id} was overtaken by {overtaken_by:?}"),
        );
        let earlier = self.handles[on].sent.iter().copied().take_while(|&earlier| earlier < id);
        let is_lost = |it: &Message| it.is_one_way && !it.is_delivered && !it.has_ended;
        let lost = earlier.clone().find(|&earlier| is_lost(&self.messages[earlier]));
        shadow.require(lost.is_none(), "P2", format_args!("{id} arrived after a silent gap: {lost:?}"));
        for earlier in earlier.chain(self.follows(on).iter().copied()).collect::<Vec<_>>() {
            self.messages[earlier].overtaken_by = Some(id);
        }
    }

    pub fn on_outcome(&mut self, id: usize, outcome: Result<(), Error>, shadow: &mut Shadow) {
        shadow.log(format_args!("message {id} ends with {outcome:?}"));
        self.messages[id].has_ended = true;
        let (Message { on, is_delivered, .. }, Err(error)) = (&self.messages[id], outcome) else {
            return shadow.require(
                self.messages[id].is_delivered,
                "P2",
                format_args!("{id} was only answered"),
            );
        };
        let may_have_run = matches!(error.kind(), ErrorKind::OutcomeUnknown | ErrorKind::Failed);
        shadow.require(
            may_have_run || !is_delivered,
            "P2",
            format_args!("{id} ran, yet failed with {error}"),
        );
        let is_troubled = shadow.tight || !shadow.is_undisturbed();
        let is_excused = match (error.kind(), on.and_then(|on| self.is_revoked(on))) {
            // Not even a fault makes a reference depend on a gate that it never crossed.
            (ErrorKind::Revoked, Some(is_revoked)) => is_revoked,
            (ErrorKind::Revoked, None) => is_troubled || self.gates.iter().any(|it| it.revoked_at.is_some()),
            _ => is_troubled,
        };
        shadow.require(is_excused, "P3", format_args!("message {id} failed for no reason: {error}"));
    }

    /// A message that should have arrived or ended by now, if nothing has gone wrong in the world.
    pub fn owed(&mut self, is_troubled: bool) -> Option<usize> {
        (0..self.messages.len()).find(|&id| {
            let Message { on, is_one_way, is_awaited, is_delivered, has_ended, .. } = self.messages[id];
            let must_arrive = is_one_way && !is_delivered && !is_troubled;
            !has_ended && (is_awaited || must_arrive && on.and_then(|on| self.is_revoked(on)) == Some(false))
        })
    }
}
