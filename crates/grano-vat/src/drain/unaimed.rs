//! One-way messages of the tenants that stay, on a promise or at a facet. Any of them may be for an object that moves.
//!
//! There may be no end to them, and nobody is refused for what he might do. So a move that has caught up waits a moment
//! for those that there are then. One that reaches its object after the cut is lost, and counted at its sender.

use std::sync::Arc;
use std::time::Duration;

use super::steps::Drain;
use crate::owed::{Account, Count, Feed};
use crate::workers::Whole;

pub(super) struct Unaimed {
    pub until: Duration,
    /// They are of earlier rounds than this.
    round: u32,
    /// The feeds that have had messages waiting at a facet ever since.
    feeds: Vec<(Arc<Account>, Feed)>,
}

impl Drain {
    pub(super) fn awaits_unaimed(&mut self, state: &Whole<'_>) -> bool {
        let (now, extent) = (state.host.awake, &self.extent);
        let Unaimed { until, round, feeds } = self.unaimed.get_or_insert_with(|| {
            let feeds = |host: Arc<Account>| {
                Vec::from_iter(host.unforwarded.lock().keys().map(|&feed| (host.clone(), feed)))
            };
            let feeds = state.neighbours_of(extent).into_iter().flat_map(feeds).collect();
            Unaimed { until: now + self.longest_wait, round: state.host.owed.tokens.rounds.begin(), feeds }
        });
        if now >= *until {
            return false;
        }
        // In this order, since a facet may forward on a promise.
        feeds.retain(|(host, feed)| host.unforwarded.lock().contains_key(feed));
        let is_unaimed = |it: Count| it.round < *round && extent.may_be_reached_by(it.reach);
        !feeds.is_empty() || state.neighbours_of(extent).iter().any(|it| it.tokens.count(is_unaimed) > 0)
    }
}
