//! What a member has promised, kept where it outlives a crash but is in no snapshot of its disk.

use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{LogId, Vote};
use crate::MemberId;

/// All that a member had promised when it stopped.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Farewell {
    pub history: u64,
    pub term: u64,
    pub voted_for: MemberId,
    pub last_log: Option<LogId>,
}

/// A run, and the least that a disk must hold to have all that the run has acknowledged.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Promises {
    pub run: u64,
    pub least: Farewell,
}

impl Promises {
    pub(crate) fn are_kept_by(&self, disk: Farewell) -> bool {
        let least = self.least;
        let has_vote = disk.term > least.term || (disk.term, disk.voted_for) == (least.term, least.voted_for);
        disk.history == least.history && has_vote && disk.last_log >= least.last_log
    }
}

/// Where one group's promises outlive its process.
pub(crate) trait Slate: Send + Sync {
    fn read(&self) -> Option<Promises>;
    /// Afterwards it holds these or none.
    fn write(&self, promises: Option<Promises>);
}

/// Keeps a slate up to date while a member runs.
pub(crate) struct Pledge {
    slate: Option<Arc<dyn Slate>>,
    made: Mutex<Option<Promises>>,
}

impl Pledge {
    pub(crate) fn new(slate: Option<Arc<dyn Slate>>) -> Self {
        Self { slate, made: Mutex::default() }
    }

    pub(crate) fn read(&self) -> Option<Promises> {
        self.slate.as_ref()?.read()
    }

    pub(crate) fn set(&self, promises: Option<Promises>) {
        if let Some(slate) = &self.slate {
            let mut made = self.made.lock();
            *made = promises;
            slate.write(promises);
        }
    }

    /// Call this, like the next, after the sync and before anybody hears of it.
    pub(crate) fn add_entries(&self, last: Option<LogId>) {
        self.change(|least| least.last_log = least.last_log.max(last));
    }

    pub(crate) fn add_vote(&self, vote: &Vote) {
        self.change(|least| (least.term, least.voted_for) = (vote.leader_id.term, vote.leader_id.voted_for));
    }

    fn change(&self, change: impl FnOnce(&mut Farewell)) {
        if let Some((slate, made)) = self.slate.as_ref().zip(self.made.lock().as_mut()) {
            change(&mut made.least);
            slate.write(Some(*made));
        }
    }
}
