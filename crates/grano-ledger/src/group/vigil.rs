//! A keeper that knows the home's process to have ended waits only for its lease, and not for an outage to pass.

use std::{convert::Infallible, time::Duration};

use super::{Group, State};
use crate::{
    MemberId,
    time::{LEASE, ms},
};

/// A process's last calls may be read this long after the news of its end. A later one is another process's.
const LAST_CALLS: Duration = ms(500);
/// Raft refuses to vote within a lease of its leader's last message, by a clock that it reads a little earlier.
const MOURNING: Duration = LEASE.saturating_add(ms(5));

impl State {
    pub(super) fn home_has_ended(&self) -> bool {
        self.home_ended.is_some_and(|ended| self.home_called.is_none_or(|called| called < ended + LAST_CALLS))
    }
}

impl Group {
    pub(super) async fn keep_vigil(&self) -> Infallible {
        while let Some(home) = self.host.find(self.home).filter(|_| !self.is_home()) {
            self.host.transport.end_of(&home).await;
            self.note_end_of_home();
        }
        std::future::pending().await
    }

    pub(crate) fn note_end_of_home(&self) {
        tracing::info!(home = %self.home, "the process of a ledger's home has ended");
        self.state.lock().home_ended = Some(self.host.now());
        self.wake();
    }

    pub(super) fn has_ended(&self, member: MemberId) -> bool {
        member == self.home && self.state.lock().home_has_ended()
    }

    /// The leader that this member has heard from within `usually`, or within less if that one has ended.
    pub(super) fn leader_heard_within(&self, usually: Duration) -> Option<MemberId> {
        let (leader, time) = self.state.lock().heard?;
        let span = if self.has_ended(leader) { MOURNING } else { usually };
        (self.host.now() < time + span).then_some(leader)
    }
}
