//! Which of openraft's requests leave for a follower at once, and which wait to be merged.
//!
//! A small write costs what it wakes: each message rouses threads on two nodes, and each append is
//! a sync. One follower completes a majority, so only the *favourite* gets every write at once. The
//! other gets them in batches, unless a write is late, and then it becomes the favourite. News of
//! a commit travels with later writes or a heartbeat, and seldom, so that followers apply in batches.
//!
//! Raft allows any message to be delayed, so nothing here bears on safety.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use futures_util::{Stream, StreamExt};
use openraft::{EntryPayload, raft::AppendEntriesRequest};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::Group;
use crate::{
    MemberId,
    raft::{Command, Entry, LogId, Types, size_of_entry},
    time::ms,
};

type Append = AppendEntriesRequest<Types>;

/// The longest that entries wait, and the time between two pieces of news about commits.
const BATCH_TIME: Duration = ms(200);
/// The most that is gathered meanwhile.
const BATCH_BYTES: usize = 64 << 10;
/// This much at once counts as a whole batch, so a group that is flat out sends to both followers alike.
const BUSY_BYTES: usize = 16 << 10;

/// One stream of requests on its way to one follower.
pub(super) struct Feed<S> {
    input: S,
    to: MemberId,
    /// The commit that the follower was last told of, and when. `None` before the first request.
    announced: Option<(Option<LogId>, Instant)>,
    bytes_since_announced: usize,
    /// The latest entry that is no plain write. Nothing waits until its commit has been announced.
    pressing: Option<LogId>,
    round_trip: RoundTrip,
}

/// How long a follower has lately taken to acknowledge entries.
#[derive(Clone, Default)]
pub(super) struct RoundTrip(Arc<Mutex<Option<Duration>>>);

impl RoundTrip {
    pub(super) fn record(&self, took: Duration) {
        let mut lately = self.0.lock();
        // It falls at once and rises slowly, so one slow sync does not make a follower slow to step in.
        *lately = Some(took.min((lately.unwrap_or(took) * 7 + took) / 8));
    }
}

impl<S: Stream<Item = Append> + Unpin> Feed<S> {
    pub(super) fn new(input: S, to: MemberId, round_trip: RoundTrip) -> Self {
        Self { input, to, announced: None, bytes_since_announced: 0, pressing: None, round_trip }
    }

    /// The next request to send. It covers all that was taken from the input.
    pub(super) async fn next(&mut self, group: &Group) -> Option<Append> {
        let mut request = self.input.next().await?;
        let mut bytes = self.note(&request.entries);
        // When its first entries came, and when each of those did that are not committed yet.
        let mut first = (!request.entries.is_empty()).then(Instant::now);
        let mut awaited = VecDeque::from_iter(first.map(|now| (request.last_log_id(), now)));
        while bytes < BATCH_BYTES && self.is_routine(group) {
            awaited.retain(|(entry, _)| *entry > request.leader_commit);
            let late_at = awaited.front().map(|&(_, came)| came + self.patience());
            if late_at.is_some() && group.is_favourite(self.to) {
                break;
            }
            let deadline = first.map(|came| came + BATCH_TIME).into_iter().chain(late_at).min();
            let next = match deadline {
                Some(deadline) => tokio::time::timeout_at(deadline, self.input.next()).await,
                None => Ok(self.input.next().await),
            };
            match next {
                Ok(Some(next)) => {
                    bytes += self.note(&next.entries);
                    if !next.entries.is_empty() {
                        let now = Instant::now();
                        first.get_or_insert(now);
                        awaited.push_back((next.last_log_id(), now));
                    }
                    request.entries.extend(next.entries);
                    request.leader_commit = next.leader_commit;
                }
                Ok(None) => break,
                Err(_) => {
                    if late_at.is_some_and(|time| Instant::now() >= time) {
                        group.favour(self.to);
                    }
                    break;
                }
            }
        }
        self.bytes_since_announced += bytes;
        match self.announced {
            Some((commit, at))
                if self.is_routine(group)
                    && at.elapsed() < BATCH_TIME
                    && self.bytes_since_announced < BATCH_BYTES =>
            {
                request.leader_commit = commit;
            }
            _ => {
                self.announced = Some((request.leader_commit, Instant::now()));
                self.bytes_since_announced = 0;
            }
        }
        Some(request)
    }

    /// Returns what the entries count for in a batch.
    fn note(&mut self, entries: &[Entry]) -> usize {
        let is_write = |entry: &Entry| matches!(entry.payload, EntryPayload::Normal(Command::Write { .. }));
        self.pressing = entries.iter().rfind(|entry| !is_write(entry)).map(|it| it.log_id).or(self.pressing);
        let bytes = entries.iter().map(size_of_entry).sum();
        if bytes < BUSY_BYTES { bytes } else { BATCH_BYTES }
    }

    fn is_routine(&self, group: &Group) -> bool {
        self.announced.is_some_and(|(commit, _)| commit >= self.pressing)
            && group.means_to_stay()
            && !group.is_changing_members()
    }

    /// A write that takes longer than this would have been quicker through this follower.
    fn patience(&self) -> Duration {
        self.round_trip.0.lock().unwrap_or_default() * 5 / 4 + ms(1)
    }
}
