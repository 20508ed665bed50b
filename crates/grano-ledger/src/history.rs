//! Which line of events a member's records belong to, and whether it may have forgotten some.
//!
//! Raft takes two entries with one term and index for the same. That holds only within a *history*,
//! so a group begins a new one when it is founded, and whenever it goes on without writes that may
//! have been acknowledged. A home with no keepers cannot tell whether it does, so it begins one at every start.

use std::io;

use serde::{Deserialize, Serialize};

use crate::{
    MemberId, codec, keys,
    raft::LogId,
    store::{Put, Read},
};

/// How many starts alone a history lists. A disk from before them is not known for an old one.
const STARTS: usize = 100;

/// The default is the history of all records from before histories had names.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct History {
    root: u64,
    /// One for each time that the group went on from records that may be older, the latest last.
    branches: Vec<Branch>,
    /// The member that began it, and the last entry that it wrote to do so.
    pub start: Option<(MemberId, LogId)>,
    /// All that was written in it alone came from one start. Before format 5, a home that was put back could write
    /// other entries under the same ids.
    #[serde(default)]
    pub is_exact: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Branch {
    id: u64,
    /// The last entry that it has of the history before it.
    pub base: LogId,
    #[serde(default)]
    pub fork: Fork,
}

/// How a history went on from the one before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Fork {
    /// After a loss, from records that had no keepers. Earlier formats do not say, so theirs count as this.
    #[default]
    Alone,
    /// After a loss, from records that had keepers.
    Kept,
    /// The home started alone, and knew of no loss.
    Start,
}

impl History {
    /// A new history, which goes on from an entry of `parent` or from nothing.
    pub(crate) fn begin(
        parent: Option<(&Self, LogId)>,
        fork: Fork,
        id: u64,
        start: (MemberId, LogId),
    ) -> Self {
        let (root, branches) = match parent {
            Some((parent, base)) => {
                (parent.root, [&parent.branches[..], &[Branch { id, base, fork }]].concat())
            }
            None => (id, Vec::new()),
        };
        let mut history = Self { root, branches, start: Some(start), is_exact: true };
        history.forget_oldest_start();
        history
    }

    /// Only a start that led to another is forgotten, so the losses and the histories that had keepers all stay.
    fn forget_oldest_start(&mut self) {
        let is_plain = |at: &usize| self.branches[at - 1..=*at].iter().all(|it| it.fork == Fork::Start);
        let plain: Vec<_> = (1..self.branches.len()).filter(is_plain).collect();
        if plain.len() >= STARTS {
            self.branches[plain[0] - 1].id = self.branches[plain[0]].id;
            self.branches.remove(plain[0]);
        }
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

    /// Its ancestors' ids, the oldest first, and then its own.
    fn line(&self) -> impl Iterator<Item = u64> {
        [self.root].into_iter().chain(self.branches.iter().map(|branch| branch.id))
    }

    /// The ids of the ancestors that were left after a loss.
    pub(crate) fn abandoned(&self) -> Vec<u64> {
        self.line()
            .zip(&self.branches)
            .filter(|(_, next)| next.fork != Fork::Start)
            .map(|(id, _)| id)
            .collect()
    }

    /// If this descends from `ancestor`: how it left that one, and the last entry that it has of it.
    pub(crate) fn branch_from(&self, ancestor: &Self) -> Option<Branch> {
        let at = self.line().position(|id| id == ancestor.id()).filter(|_| self.is_related_to(ancestor))?;
        self.branches[at..]
            .iter()
            .copied()
            .reduce(|first, it| Branch { base: first.base.min(it.base), ..first })
    }

    pub(crate) fn descends_from(&self, ancestor: &Self) -> bool {
        self.branch_from(ancestor).is_some()
    }

    /// Whether nothing but starts alone has led it out of the line of `other`, if anything has.
    pub(crate) fn has_only_started_since(&self, other: &Self) -> bool {
        let is_shared = |branch: &Branch| other.line().any(|id| id == branch.id);
        self.is_related_to(other) && self.branches.iter().all(|it| it.fork == Fork::Start || is_shared(it))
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
