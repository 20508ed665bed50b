//! Keeps a group's log within its bounds, whatever its members do.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use openraft::{LogIdOptionExt, async_runtime::WatchReceiver};
use tokio::sync::{RwLock, watch};

use super::Group;
use crate::{
    MemberId, keys,
    raft::{Log, Raft},
};

/// The log is compacted each time it has grown by this much, or by the host's number of entries.
const COMPACT_BYTES: u64 = 16 << 20;
/// What it keeps for a member that lags, beside what a full copy would take. Uploads count for a quarter.
const PATIENT_BYTES: u64 = 96 << 20;

/// What the senders of entries and copies share with the compaction.
#[derive(Default)]
pub(super) struct Outgoing {
    /// Held for a full copy. Without the entries that follow it, its member would need another.
    pub copying: RwLock<()>,
    /// The most bytes that one copy has sent, since all members were last in step.
    pub copied: AtomicU64,
    /// Whoever lacks an entry before this one must give up, since Raft drops no entry that a stream may still read.
    /// Raft must be dropping those, or it would offer them again for ever, and never a copy.
    floor: watch::Sender<u64>,
}

impl Outgoing {
    /// Completes once a member that lacks the entries from `next` on has fallen too far behind.
    pub(super) async fn outruns(&self, next: u64) {
        let _ = self.floor.subscribe().wait_for(|&floor| next < floor).await;
    }
}

/// Each compaction drops the entries from before the previous one, so a short absence needs no full copy.
pub(super) struct Compaction {
    entries: u64,
    bytes: u64,
}

impl Compaction {
    /// It goes on as if the last had been one span ago, so that short runs compact too.
    pub(super) fn new(group: &Group) -> Self {
        group.outgoing.floor.send_replace(0);
        Self { entries: last_span(group), bytes: 0 }
    }

    pub(super) async fn step(&mut self, group: &Group, raft: &Raft) {
        let Group { log, outgoing, .. } = group;
        let (entries, bytes) = (group.machine.applied().next_index(), log.bytes_appended());
        if is_outgrown(group) {
            *self = Self { entries, bytes };
            outgoing.floor.send_replace(compact(raft, last_span(group)).await);
            outgoing.copied.store(0, Relaxed);
            return;
        }
        let is_due = entries >= self.entries + group.host.compact_entries
            || bytes >= self.bytes + COMPACT_BYTES && !is_needed(log, raft, self.entries);
        if is_due && outgoing.copying.try_write().is_ok() {
            if progress(raft).values().all(|&next| next >= self.entries) {
                outgoing.copied.store(0, Relaxed);
            }
            compact(raft, self.entries).await;
            *self = Self { entries, bytes };
        }
    }
}

/// Raft drops only what its last snapshot covers, so the rest goes the next time. Returns the first entry that stays.
async fn compact(raft: &Raft, keep_from: u64) -> u64 {
    let keep_from = keep_from.min(raft.metrics().borrow_watched().snapshot.next_index());
    if let Some(upto) = keep_from.checked_sub(1) {
        let _ = raft.trigger().purge_log(upto).await;
    }
    let _ = raft.trigger().snapshot().await;
    keep_from
}

/// The first entry of the latest span that has been applied.
fn last_span(group: &Group) -> u64 {
    let applied = group.machine.applied().next_index();
    let by_count = applied.saturating_sub(group.host.compact_entries);
    by_count.max(group.log.start_of_last(COMPACT_BYTES)).min(applied)
}

/// At a leader, the first entry that each member lacks.
fn progress(raft: &Raft) -> BTreeMap<MemberId, u64> {
    let matched = raft.metrics().borrow_watched().replication.clone().unwrap_or_default();
    matched.into_iter().map(|(member, matched)| (member, matched.next_index())).collect()
}

/// Whether a member lacks entries before that one. It does not count if it needs a full copy anyway.
fn is_needed(log: &Log, raft: &Raft, end: u64) -> bool {
    progress(raft).values().any(|next| (log.purged().next_index()..end).contains(next))
}

/// Whether a full copy costs less than the log. A copy that the writes outrun would never lead to their end.
fn is_outgrown(group: &Group) -> bool {
    let records = || {
        let prefix = keys::records(group.home, group.machine.generation());
        // Up to half of them may be outdated.
        group.host.store.bytes_between(&prefix, &keys::end_of(&prefix)) / 2
    };
    let excess = group.log.weight().saturating_sub(PATIENT_BYTES);
    excess > group.outgoing.copied.load(Relaxed) && excess > records()
}
