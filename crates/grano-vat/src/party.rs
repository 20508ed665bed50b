//! A party on another wire, whose messages a relay passes on. They end with its session, as a native peer's do.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use event_listener::Event;
use grano_wire::{Error, Result};
use parking_lot::Mutex;

use crate::wait::{notify_all, until};

/// One session on that wire. Its messages are numbered, and those that start are always the first so many.
///
/// Its relay slows it down and pays for what waits, so none of its calls is shed.
#[derive(Default)]
pub struct Party {
    standing: Mutex<Standing>,
    /// Why one of its one-way messages was refused.
    gap: OnceLock<Error>,
    changed: Event,
}

#[derive(Default)]
struct Standing {
    next: u64,
    /// The first message that may not start.
    cut: Option<u64>,
    /// The one-way messages that wait on this node, and the last that has left for another.
    waiting_sends: BTreeSet<u64>,
    last_send_out: Option<u64>,
}

/// A message's number among its party's, until it starts or leaves this node.
pub(crate) struct Slip {
    party: Arc<Party>,
    number: u64,
}

impl Party {
    /// The number that its next message will have.
    pub fn next_number(&self) -> u64 {
        self.standing.lock().next
    }

    pub(crate) fn slip(self: &Arc<Self>, is_one_way: bool) -> Box<Slip> {
        let mut standing = self.standing.lock();
        let number = standing.next;
        standing.next += 1;
        standing.waiting_sends.extend(is_one_way.then_some(number));
        Box::new(Slip { party: self.clone(), number })
    }

    /// Its session has broken. None of its messages that are on this node will start.
    pub fn cut_off(&self) {
        self.standing.lock().cut = Some(0);
    }

    /// It has said goodbye. Its one-way messages still start, and so do the calls ahead of them, to leave no gap.
    pub fn leave(&self) {
        let mut standing = self.standing.lock();
        let first_unneeded = standing.waiting_sends.last().map_or(0, |last| last + 1);
        standing.cut.get_or_insert(first_unneeded);
    }

    /// Whether any of its one-way messages waits on this node.
    pub fn has_waiting_sends(&self) -> bool {
        !self.standing.lock().waiting_sends.is_empty()
    }

    /// Completes when none does.
    pub async fn sends_started(&self) {
        until(&self.changed, || !self.has_waiting_sends()).await;
    }

    /// Whether a later one-way message than this one has gone to another node.
    pub fn has_sent_out_after(&self, number: u64) -> bool {
        self.standing.lock().last_send_out > Some(number)
    }

    /// Its one-way message of that number is refused. Later ones must not hide that.
    pub fn leave_gap(&self, number: u64, why: &Error) {
        let mut standing = self.standing.lock();
        standing.cut = Some(standing.cut.map_or(number, |cut| cut.min(number)));
        drop(standing);
        self.gap.get_or_init(|| why.clone());
        notify_all(&self.changed);
    }

    /// Completes if it has been cut off because a one-way message was refused, of which it has yet to be told.
    pub async fn gap(&self) -> Error {
        until(&self.changed, || self.gap.get().is_some()).await;
        self.gap.get().expect("just seen").clone()
    }
}

impl Standing {
    fn admit(&self, number: u64) -> Result<()> {
        match self.cut.is_some_and(|cut| number >= cut) {
            true => Err(Error::not_delivered("the caller's session has ended")),
            false => Ok(()),
        }
    }
}

impl Slip {
    /// For a message that is about to start.
    pub fn admit(&self) -> Result<()> {
        self.party.standing.lock().admit(self.number)
    }

    /// For one that is about to leave for another node.
    pub fn admit_out(&self) -> Result<()> {
        let mut standing = self.party.standing.lock();
        standing.admit(self.number)?;
        if standing.waiting_sends.contains(&self.number) {
            standing.last_send_out = standing.last_send_out.max(Some(self.number));
        }
        Ok(())
    }

    /// For a one-way message that is refused.
    pub fn leave_gap(&self, why: &Error) {
        self.party.leave_gap(self.number, why);
    }
}

impl Drop for Slip {
    fn drop(&mut self) {
        let mut standing = self.party.standing.lock();
        let is_last = standing.waiting_sends.remove(&self.number) && standing.waiting_sends.is_empty();
        let is_awaited = is_last && standing.cut.is_some();
        drop(standing);
        if is_awaited {
            notify_all(&self.party.changed);
        }
    }
}
