//! What the holders of our exports wait to hear of.

use grano_wire::ExportId;

use crate::accounts::{Accounts, Resource};
use crate::effort::{Sorted, SortedSet};
use crate::ids::PeerId;

/// One peer's objects behind the set of gates with this number.
type Set = (PeerId, u64);

/// The exports of a set share a watcher. Their peer pays for both.
pub struct Watched<W> {
    exports: SortedSet<(Set, ExportId)>,
    sets: Sorted<Set, W>,
}

impl<W> Watched<W> {
    pub fn new() -> Self {
        Watched { exports: SortedSet::default(), sets: Sorted::default() }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.exports.len()
    }

    pub fn first(&self, set: Set) -> Option<ExportId> {
        self.exports.range((set, ExportId(0))..=(set, ExportId(u64::MAX))).next().map(|&(_, export)| export)
    }

    pub fn add(&mut self, set: Set, export: ExportId, accounts: &mut Accounts, watch: impl FnOnce() -> W) {
        if self.exports.insert((set, export)) {
            accounts.add(set.0, Resource::Watches, 1);
            self.sets.entry(set).or_insert_with(|| {
                accounts.add(set.0, Resource::WatchedSets, 1);
                watch()
            });
        }
    }

    pub fn remove(&mut self, set: Set, export: ExportId, accounts: &mut Accounts) {
        if self.exports.remove(&(set, export)) {
            accounts.sub(set.0, Resource::Watches, 1);
            if self.first(set).is_none() {
                self.sets.remove(&set);
                accounts.sub(set.0, Resource::WatchedSets, 1);
            }
        }
    }
}
