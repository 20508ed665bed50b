//! Which followers a round of heartbeats goes to.
//!
//! One follower's answer renews the lease, and one that has heard from the leader prevents an
//! election. So while both answer they take turns, and the group keeps its timing on half the messages.

use std::time::Duration;

use super::{Group, lead::Ack};
use crate::{
    MemberId,
    time::{HEARTBEAT, ms},
};

/// An answer to a message that is younger than this, such as a write, stands in for a round.
const STANDS_IN: Duration = ms(HEARTBEAT.as_millis() as u64 / 5);
/// A follower that last answered longer ago than this sat out the previous round, or missed it.
const ONE_ROUND: Duration = ms(HEARTBEAT.as_millis() as u64 * 3 / 2);
/// And after this long, it has missed its turn.
const TWO_ROUNDS: Duration = ONE_ROUND.saturating_add(HEARTBEAT);

impl Group {
    /// Whether `follower` can sit out this round, because it is the other's turn or nobody's.
    pub(super) fn can_sit_out(&self, follower: MemberId, term: u64) -> bool {
        if !self.means_to_stay() || self.is_changing_members() {
            return false;
        }
        let (now, membership) = (self.host.now(), self.membership());
        let state = self.state.lock();
        let of_members = state.acks.iter().filter(|(id, _)| membership.get_node(id).is_some());
        let answers = of_members.filter(|(_, ack)| ack.term == term && now < ack.sent + TWO_ROUNDS);
        let is_needed = answers.clone().all(|(_, ack)| now >= ack.sent + STANDS_IN);
        let turn = answers.min_by_key(|(_, ack)| ack.sent).map(|(&id, _)| id).filter(|_| is_needed);
        let is_fresh = |ack: &Ack| ack.term == term && now < ack.sent + ONE_ROUND && ack.stance.is_in_step;
        turn != Some(follower) && state.acks.get(&follower).is_some_and(is_fresh)
    }
}
