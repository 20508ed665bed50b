//! The imports and exports of a link that follow a move.

use std::sync::Arc;

use grano_wire::ExportId;

use crate::effort::{Sorted, SortedSet};
use crate::following::Following;
use crate::ids::SessionSlot;

pub struct Followers<C> {
    pub imports: Sorted<ExportId, Arc<Following<C>>>,
    pub exports: SortedSet<(SessionSlot, ExportId)>,
    /// The last batch with a Moved in it.
    pub last_moved: u64,
}

impl<C> Default for Followers<C> {
    fn default() -> Self {
        Followers { imports: Sorted::default(), exports: SortedSet::default(), last_moved: 0 }
    }
}
