//! Forcing a lull at the facets of the tenants that stay. Any message that waits there may be for an object that moves.
//!
//! A sender who has kept messages waiting at a facet all the time is shut out of it, until the cut. If it takes several
//! to leave no lull, they all are. But while one's messages are stuck, refusing the others would make none.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use grano_proto::MOST_HOPS;

use super::facets::{Feed, ShutFeed};
use crate::owed::Account;

/// How long a move waits for a lull to come by itself.
const UNFORCED: Duration = Duration::from_secs(3);

pub(super) struct BusyFacets {
    /// The feeds that have messages waiting, and since when each has had.
    waiting: BTreeMap<Feed, (Arc<Account>, Duration)>,
    /// When there last was a lull, or one feed that left none by itself.
    explained: Duration,
    /// Each with when it last had messages waiting.
    shut: BTreeMap<Feed, (ShutFeed, Duration)>,
    /// The drain has lacked nothing but a lull, since the last review.
    pub is_in_the_way: bool,
}

impl BusyFacets {
    pub fn new(now: Duration) -> BusyFacets {
        BusyFacets { waiting: BTreeMap::new(), explained: now, shut: BTreeMap::new(), is_in_the_way: false }
    }

    pub fn observe(&mut self, now: Duration, hosts: Vec<Arc<Account>>) {
        let before = std::mem::take(&mut self.waiting);
        for host in hosts {
            let since = |feed| before.get(&feed).map_or(now, |it| it.1);
            self.waiting
                .extend(host.unforwarded.lock().keys().map(|&feed| (feed, (host.clone(), since(feed)))));
        }
        if self.waiting.is_empty() || self.waiting.values().any(|it| now - it.1 >= UNFORCED) {
            self.explained = now;
        }
    }

    /// Shuts the feeds that are in the way, and opens those that have been empty `in_vain` for that long. Hold no lock.
    pub fn review(&mut self, now: Duration, in_vain: Option<Duration>) {
        let is_in_the_way = std::mem::take(&mut self.is_in_the_way);
        for (&feed, (host, since)) in &self.waiting {
            if let Some((_, last)) = self.shut.get_mut(&feed) {
                *last = now;
            } else if is_in_the_way && now - self.explained.min(*since) >= UNFORCED {
                self.shut.insert(feed, (ShutFeed::new(host.clone(), feed, MOST_HOPS), now));
            }
        }
        self.shut.retain(|_, (_, last)| in_vain.is_none_or(|limit| now - *last <= limit));
    }
}
