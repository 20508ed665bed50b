//! What each side of a link keeps so that a node can leave in good order.

use std::time::Duration;

use grano_wire::Time;

use crate::duty::Stake;

/// How long a leaving node waits for a silent link with nothing at stake. Otherwise only the lease's end stops it.
const BRIEF_SILENCE: Duration = Duration::from_secs(1);

/// How long the other side waits for one more of the leaver's calls to start. It waits on for a one-way message,
/// and for a call that may stand for one.
pub const STALL: Duration = Duration::from_secs(5);

/// The longest that a node goes on delivering after it has begun to stop.
pub const LONGEST_LEAVE: Duration = Duration::from_secs(60);

/// Our side, should this node leave.
#[derive(Default)]
pub struct Leaving {
    since: Option<Time>,
    /// The batch that says so, once all that was accepted has been written.
    announced: Option<u64>,
    /// The other side has said that all which we had sent has started.
    is_drained: bool,
    /// The last batch with a message or a reply in it.
    last_message: u64,
    /// An acknowledgement does not say that such a message has started.
    has_sent_one_way: bool,
}

impl Leaving {
    #[inline]
    pub fn note_message(&mut self, batch: u64) {
        self.last_message = batch;
    }

    #[inline]
    pub fn note_one_way(&mut self) {
        self.has_sent_one_way = true;
    }

    pub fn has_sent_one_way(&self) -> bool {
        self.has_sent_one_way
    }

    pub fn has_messages_after(&self, batch: u64) -> bool {
        self.last_message > batch
    }

    pub fn begin(&mut self, now: Time) {
        self.since.get_or_insert(now);
    }

    pub fn has_begun(&self) -> bool {
        self.since.is_some()
    }

    #[inline]
    pub fn is_unannounced(&self) -> bool {
        self.since.is_some() && self.announced.is_none()
    }

    pub fn announce(&mut self, batch: u64) {
        self.announced = Some(batch);
    }

    pub fn note_drained(&mut self) {
        self.is_drained = true;
    }

    pub fn is_drained(&self) -> bool {
        self.is_drained
    }

    /// Whether to stop waiting for the other side. `has_unsettled` covers what is unwritten, and unanswered calls.
    pub fn is_out_of_patience(
        &self,
        now: Time,
        last_heard: Time,
        acknowledged: u64,
        has_unsettled: bool,
    ) -> bool {
        // A node that has heard us and not said Drained still has messages to start.
        let is_draining = self.announced.is_some_and(|batch| batch <= acknowledged);
        let is_at_stake =
            is_draining || self.has_sent_one_way || self.has_messages_after(acknowledged) || has_unsettled;
        self.since.is_some_and(|since| {
            !is_at_stake && now - since.max(last_heard) > BRIEF_SILENCE || now - since > LONGEST_LEAVE
        })
    }
}

/// Their messages that the other node would wait for, should it leave.
#[derive(Default)]
pub struct Draining {
    /// Those whose methods have yet to return or first wait, and the queued ones that may stand for one-way messages.
    unstarted: usize,
    sends: usize,
    /// Present while it waits. This is when one of them last started.
    moved_at: Option<Time>,
}

impl Draining {
    /// A message that is starting counts as a call.
    #[inline]
    pub fn add(&mut self, stake: Stake) {
        self.unstarted += 1;
        self.sends += usize::from(stake != Stake::Call);
    }

    /// Returns whether the other node is waiting.
    #[inline]
    pub fn remove(&mut self, stake: Stake) -> bool {
        self.unstarted -= 1;
        self.sends -= usize::from(stake != Stake::Call);
        self.moved_at.is_some()
    }

    pub fn is_awaited(&self) -> bool {
        self.moved_at.is_some()
    }

    /// Notes that it waits. Returns whether that is over already.
    pub fn is_over(&mut self, now: Time) -> bool {
        self.moved_at = (self.unstarted > 0).then_some(now);
        self.moved_at.is_none()
    }

    /// Ends a wait that is only for calls, and that has not moved for long.
    pub fn end_if_stalled(&mut self, now: Time) -> bool {
        self.moved_at.take_if(|last| self.sends == 0 && now - *last > STALL).is_some()
    }
}
