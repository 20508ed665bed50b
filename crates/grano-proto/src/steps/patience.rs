//! How long a message may wait for its path.
//!
//! A waiting message keeps its target and its references alive, so the wait comes out of the minute within
//! which an object is freed. Two waits are not the path's: one for a busy host, and one behind a stream of
//! data to the same object.

use std::time::Duration;

use grano_wire::{Error, ObjectId, Time};

use crate::config::TICK;
use crate::endpoint::Endpoint;
use crate::host::Host;
use crate::ids::Lane;
use crate::link::lanes::{Since, Waiter};
use crate::rules::mark;
use crate::steps::chores::{Slice, Unfinished};

/// How long one-way messages are refused after a search has found a long wait. It lasts until the next search.
const REFUSAL: Duration = Duration::from_millis(1300);
/// A shorter time says too little about a path's pace.
const SAMPLE: Duration = Duration::from_secs(2);

pub(crate) fn path_is_too_slow() -> Error {
    Error::overloaded("the path between the nodes is too slow for what is being sent; `ready` waits for room")
}

impl<H: Host> Endpoint<H> {
    /// How long a message of session `s` has waited, unless its host has owned up to most of that.
    pub(crate) fn wait_for_path(&self, s: u32, since: Since) -> Duration {
        let waited = self.last_tick - since.at;
        if self.wait_for_host(s, since) * 2 < waited { waited } else { Duration::ZERO }
    }

    pub(crate) fn wait_for_host(&self, s: u32, since: Since) -> Duration {
        TICK * self.sessions[s].full_ticks.wrapping_sub(since.full_ticks)
    }

    /// How long a new message would wait, at the pace that the session has kept while an older one `waited`.
    fn expected_wait(&self, s: u32, since: Since, waited: Duration) -> Duration {
        let session = &self.sessions[s];
        let span = waited.min(TICK * self.links[session.link].log.flowing_ticks);
        match session.drained - since.drained {
            drained if drained > 0 && span >= SAMPLE => span.mul_f64(session.waiting as f64 / drained as f64),
            _ => Duration::ZERO,
        }
    }

    /// Whether a call has waited too long at its host for the link to take its reply. That wait runs beside the
    /// lingering of a dead caller's exports, and so may be longer than a sender's.
    pub(crate) fn is_stranded(&self, l: u32, waited: Duration) -> bool {
        self.links[l].is_congested() && waited > self.config.longest_wait() * 2
    }

    /// Begins to look at the first message of each lane that waits. Call it every second.
    pub(crate) fn begin_search_for_waits(&mut self, l: u32) {
        let link = &mut self.links[l];
        let first = Lane { session: 0, object: ObjectId(0) };
        link.wait_search = link.wait_search.or((link.waiters > 0).then_some(first));
    }

    pub(crate) fn end_long_waits(&mut self, l: u32, now: Time, slice: &mut Slice) -> Result<(), Unfinished> {
        while let Some(from) = self.links[l].wait_search {
            slice.row()?;
            let link = &mut self.links[l];
            link.wait_search = link.queues.range(from..).next().map(|(&lane, _)| lane);
            let Some(lane) = link.wait_search else { break };
            if self.sessions[lane.session].is_live() && self.end_long_wait(l, lane, now) {
                slice.waiter()?;
            } else {
                self.links[l].wait_search = lane.successor();
            }
        }
        Ok(())
    }

    /// Returns whether the lane's first waiter has gone.
    fn end_long_wait(&mut self, l: u32, lane: Lane, now: Time) -> bool {
        let (s, limit) = (lane.session, self.config.longest_wait());
        let queue = self.queue(lane).expect("just found");
        let (number, is_call, since) = match queue.waiters.front().filter(|_| queue.uploading.is_none()) {
            None => return false,
            Some((number, Waiter::Message { message, since, .. })) => (*number, message.is_call, *since),
            // A reference that is passed on needs no credit.
            Some(_) => {
                self.start_first(l, lane);
                self.review(lane);
                return true;
            }
        };
        let waited = self.wait_for_path(s, since).min(now - queue.streamed_at);
        if waited < limit {
            // A one-way message cannot fail by itself, so new ones are refused well before any would have to.
            if waited.max(self.expected_wait(s, since, waited)) > limit * 2 / 3 {
                self.links[l].behind.insert((s, None), now + REFUSAL);
            }
            return false;
        }
        mark("a message waited too long for its path");
        if is_call {
            self.withdraw(lane, number);
            let caller = self.remove_question(l, number).expect("a waiting call has a question").caller;
            self.host.complete(caller, Err(path_is_too_slow()), Some(Vec::new()));
        } else {
            self.break_one(s, "a one-way message waited too long for a slow path");
        }
        true
    }
}
