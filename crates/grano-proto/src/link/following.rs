//! The imports and exports of a link that follow a move.

use std::sync::Arc;

use grano_wire::ExportId;

use crate::effort::{Sorted, SortedSet};
use crate::following::Following;
use crate::ids::SessionSlot;

pub struct FollowingImport<C> {
    pub shared: Arc<Following<C>>,
    /// How many of its row's handles are the host's. They are let go when it moves, though the host keeps them.
    pub handles: u32,
}

pub struct Followers<C> {
    /// By session too, since a host that breaks the rules may use one identifier in two.
    pub imports: Sorted<(SessionSlot, ExportId), FollowingImport<C>>,
    pub exports: SortedSet<(SessionSlot, ExportId)>,
    /// Those of them that follow only if their host's neighbours come along.
    pub with_neighbours: SortedSet<(SessionSlot, ExportId)>,
    /// The last batch with a Moved in it.
    pub last_moved: u64,
}

impl<C> Default for Followers<C> {
    fn default() -> Self {
        Followers {
            imports: Sorted::default(),
            exports: SortedSet::default(),
            with_neighbours: SortedSet::default(),
            last_moved: 0,
        }
    }
}
