//! A lull in what neighbours' one-way methods send on promises.
//!
//! To refuse those sends would lose what their methods stand for. So when nothing else is in a move's way, the one-way
//! messages that would start more such methods wait, for no longer than a hold.

use grano_proto::PeerId;

use super::steps::{Drain, LONGEST_HOLD};
use crate::cap::Cap;
use crate::vat::Tables;
use crate::workers::Whole;

impl Drain {
    pub(super) fn quiet_neighbours(&mut self, state: &mut Whole<'_>) {
        let now = state.host.awake;
        let is_of_use = self.lull.is_forced && self.scope(state).shut_since.is_some() && !self.has_cut();
        let has_rested = self.quiet_since.is_none_or(|since| now - since >= 2 * LONGEST_HOLD);
        if is_of_use && has_rested && self.lull.is_overdue(now) && !self.awaits_silent_holder() {
            self.quiet_since = Some(now);
        }
        if is_of_use && self.quiet_since.is_some_and(|since| now - since < LONGEST_HOLD) {
            let mut senders = self.neighbours(state);
            senders.retain(|it| it.tokens.count(|it| self.extent.needs_lull_in(it.reach)) > 0);
            self.scope(state).quieted.extend(senders.iter().filter_map(|it| it.peer));
        } else if !std::mem::take(&mut self.scope(state).quieted).is_empty() {
            state.tables_mut().for_each(Tables::wake_held);
        }
    }
}

impl Tables {
    /// Whether a one-way message from another node is to wait. None does that a stop or a move waits for.
    #[inline]
    pub(crate) fn is_quieted(&self, host: PeerId, target: &Cap) -> bool {
        self.drains.iter().any(|it| it.quieted.contains(&host))
            && !self.drains.iter().any(|it| it.extent.has(Some(host)) || it.extent.ends(target))
    }
}
