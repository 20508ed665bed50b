//! Which line of events a member's records belong to, and whether it may have forgotten some.
//!
//! Raft takes two entries with one term and index for the same. That holds only within a *history*,
//! so a group begins a new one when it is founded, and whenever it goes on without writes that may
//! have been acknowledged.

use std::io;

use serde::{Deserialize, Serialize};

use crate::{
    MemberId, codec, keys,
    raft::LogId,
    store::{Put, Read},
};

/// The default is the history of all records from before histories had names.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct History {
    root: u64,
    /// One for each time that the group went on from older records, the latest last.
    branches: Vec<Branch>,
    /// The member that began it, and the last entry that it wrote to do so.
    pub start: Option<(MemberId, LogId)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Branch {
    id: u64,
    /// The last entry that it has of the history before it.
    base: LogId,
}

impl History {
    /// A new history, which goes on from an entry of `parent` or from nothing.
    pub(crate) fn begin(parent: Option<(&Self, LogId)>, id: u64, start: (MemberId, LogId)) -> Self {
        let (root, branches) = match parent {
            Some((parent, base)) => (parent.root, [&parent.branches[..], &[Branch { id, base }]].concat()),
            None => (id, Vec::new()),
        };
        Self { root, branches, start: Some(start) }
    }

    pub(crate) fn id(&self) -> u64 {
        self.branches.last().map_or(self.root, |branch| branch.id)
    }

    /// Records with no name may be of several histories.
    pub(crate) fn is_named(&self) -> bool {
        self.start.is_some()
    }

    pub(crate) fn is_related_to(&self, other: &Self) -> bool {
        self.root == other.root
    }

    /// The ids of the histories that it descends from.
    pub(crate) fn ancestors(&self) -> Vec<u64> {
        let line = [self.root].into_iter().chain(self.branches.iter().map(|branch| branch.id));
        line.take(self.branches.len()).collect()
    }

    /// If this descends from `ancestor`, the last entry that it has of that one.
    pub(crate) fn inherits_from(&self, ancestor: &Self) -> Option<LogId> {
        let later =
            self.branches.strip_prefix(&ancestor.branches[..]).filter(|_| self.is_related_to(ancestor));
        later?.iter().map(|branch| branch.base).min()
    }
}

/// Why a member cannot vouch for its records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Doubt {
    /// They come from a backup or a copy, which shows that the operator means to go on from them.
    Copied,
    /// They were lost or set aside. The doubt ends once its log reaches this entry.
    Refilling(Option<LogId>),
    /// It has none, and its store is too new to show that it never had. A first start looks the same.
    Unasked,
}

impl Doubt {
    pub(crate) fn load(store: &dyn Read, home: MemberId) -> io::Result<Option<Self>> {
        // Earlier formats have only the one kind, and no value.
        let decode = |bytes: Vec<u8>| if bytes.is_empty() { Ok(Self::Copied) } else { codec::decode(&bytes) };
        store.get(&keys::doubt(home))?.map(decode).transpose()
    }

    pub(crate) fn record(home: MemberId, doubt: Option<Self>) -> Put {
        (keys::doubt(home), doubt.as_ref().map(codec::encode))
    }
}
