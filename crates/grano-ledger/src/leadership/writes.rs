//! Turns a leadership's queue of batches into log entries, several of which may be on their way at once.

use std::{collections::VecDeque, pin::pin};

use bytes::Bytes;
use futures_util::{StreamExt, stream::FuturesOrdered};
use openraft::{async_runtime::WatchReceiver, metrics::RaftServerMetrics};
use tokio::time::Instant;

use super::{
    BATCH_OVERHEAD, Leadership, Waiter,
    spacing::{ENTRY_BYTES, Spacing},
    superseded,
};
use crate::{
    BULK,
    raft::{Command, Outcome, Raft, Types},
    time::BUSY_TICK,
    wire::MAX_WINDOW,
};

const MOST_ENTRIES: usize = 128;

struct Proposal {
    number: u64,
    changes: Bytes,
    waiters: Vec<Waiter>,
}

impl Leadership {
    pub(super) async fn commit_writes(self, raft: Raft) {
        let mut open = VecDeque::new();
        let error = tokio::select! {
            biased;
            error = self.ended() => error,
            () = self.propose_until_fenced(&raft, &mut open) => superseded(),
        };
        self.end(error.clone());
        open.into_iter().flat_map(|it| it.waiters).for_each(|waiter| waiter.tell(Err(error.clone())));
    }

    /// If Raft itself fails, the group ends us.
    ///
    /// Only an election can lose a proposal, and then all that are `open` are made again. Short of one, a second copy
    /// would just queue behind the first.
    async fn propose_until_fenced(&self, raft: &Raft, open: &mut VecDeque<Proposal>) {
        let propose = |&Proposal { number, ref changes, .. }: &Proposal| {
            raft.client_write(Command::Write { epoch: self.0.epoch, changes: changes.clone(), number })
        };
        let (mut latest, mut spacing) = (0, Spacing::new(Instant::now()));
        loop {
            let mut election = pin!(next_election(raft));
            let mut outcomes: FuturesOrdered<_> = open.iter().map(propose).collect();
            loop {
                let bytes: usize = open.iter().map(|it| it.changes.len()).sum();
                // A file's chunk is no sign that more writes are about to come.
                let waits = open.iter().any(|it| !it.changes.ends_with(&BULK)).then(|| spacing.waits());
                tokio::select! {
                    biased;
                    Some(response) = outcomes.next() => match response.map(|it| it.data) {
                        Ok(Outcome::Fenced) => return,
                        Ok(Outcome::Early) | Err(_) => break,
                        Ok(_) => {
                            let (waiters, outcome) = (open.pop_front().expect("it was proposed").waiters, self.check());
                            waiters.into_iter().for_each(|waiter| waiter.tell(outcome.clone()));
                        }
                    },
                    () = &mut election => break,
                    () = self.entry_is_due(waits), if open.len() < MOST_ENTRIES && bytes < MAX_WINDOW => {
                        latest += 1;
                        let proposal = self.take_entry(latest);
                        spacing.note_entry(Instant::now(), proposal.changes.len());
                        outcomes.push_back(propose(&proposal));
                        open.push_back(proposal);
                    }
                }
            }
            tokio::time::sleep(BUSY_TICK).await;
        }
    }

    async fn entry_is_due(&self, waits: Option<[(Instant, usize); 2]>) {
        let until_queued = async |bytes| {
            while self.0.queue.lock().bytes < bytes {
                self.0.queued.notified().await;
            }
        };
        until_queued(1).await;
        for (time, bytes) in waits.into_iter().flatten().filter(|&(time, _)| time > Instant::now()) {
            let _ = tokio::time::timeout_at(time, until_queued(bytes)).await;
        }
    }

    fn take_entry(&self, number: u64) -> Proposal {
        let mut queue = self.0.queue.lock();
        let (mut changes, mut waiters) = (Vec::with_capacity(queue.bytes.min(ENTRY_BYTES)), Vec::new());
        while let Some((bytes, waiter)) = queue
            .batches
            .pop_front_if(|(bytes, _)| changes.is_empty() || changes.len() + bytes.len() <= ENTRY_BYTES)
        {
            queue.bytes -= bytes.len() + BATCH_OVERHEAD;
            changes.extend(bytes);
            waiters.push(waiter);
        }
        Proposal { number, changes: changes.into(), waiters }
    }
}

/// Completes when this member's vote or role is no longer what it is now.
fn next_election(raft: &Raft) -> impl Future<Output = ()> {
    let standing = |it: &RaftServerMetrics<Types>| (it.vote, it.state);
    let mut metrics = raft.server_metrics();
    let before = standing(&metrics.borrow_and_update());
    async move { while metrics.changed().await.is_ok() && standing(&metrics.borrow_watched()) == before {} }
}
