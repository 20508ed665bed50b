//! A lull at the facets of the tenants that stay. A message that waits there may be for an object that moves.
//!
//! A sender who has kept messages waiting at a facet all the time is shut out of it, until the cut. If it takes several
//! to leave no lull, they all are. But while one's messages are stuck, refusing the others would make none.
//!
//! Her backlog may outlast any grace. So it is let be if it *leads elsewhere*: it moves on, none of it waits for a
//! promise, and its facet's peer holds no object that moves.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use grano_proto::MOST_HOPS;

use super::facets::ShutFeed;
use crate::owed::{Account, Extent, Feed};

/// How long a move waits for a lull to come by itself.
const UNFORCED: Duration = Duration::from_secs(3);

pub(super) struct BusyFacets {
    extent: Arc<Extent>,
    now: Duration,
    backlogs: BTreeMap<Feed, Backlog>,
    /// When there last was a lull, or one feed that left none by itself.
    explained: Duration,
    /// Each with when it was last in the way.
    shut: BTreeMap<Feed, (ShutFeed, Duration)>,
    /// The drain has lacked nothing but a lull, since the last review.
    pub is_in_the_way: bool,
}

/// The messages that one feed has waiting.
struct Backlog {
    host: Arc<Account>,
    since: Duration,
    messages: usize,
    /// One of them has had its turn.
    has_moved: bool,
}

impl BusyFacets {
    pub fn new(extent: Arc<Extent>, now: Duration) -> BusyFacets {
        let (backlogs, shut) = Default::default();
        BusyFacets { extent, now, backlogs, explained: now, shut, is_in_the_way: false }
    }

    pub fn observe(&mut self, now: Duration, hosts: Vec<Arc<Account>>) {
        let before = std::mem::take(&mut self.backlogs);
        for host in hosts {
            for (&feed, &messages) in host.unforwarded.lock().iter() {
                let last = before.get(&feed);
                let has_moved = last.is_some_and(|it| it.has_moved || messages < it.messages)
                    || host.aimed.lock().contains_key(&(feed, false));
                let since = last.map_or(now, |it| it.since);
                self.backlogs.insert(feed, Backlog { host: host.clone(), since, messages, has_moved });
            }
        }
        self.now = now;
        let oldest =
            self.backlogs.iter().filter(|it| !self.leads_elsewhere(*it.0)).map(|it| it.1.since).min();
        if oldest.is_none_or(|since| now - since >= UNFORCED) {
            self.explained = now;
        }
    }

    fn leads_elsewhere(&self, feed: Feed) -> bool {
        let Some(Backlog { host, since, has_moved, .. }) = self.backlogs.get(&feed) else { return false };
        *has_moved
            && self.now - *since >= UNFORCED
            && !host.aimed.lock().contains_key(&(feed, true))
            && !self.extent.is_held_by(host)
    }

    pub fn is_lull_at(&self, host: &Account) -> bool {
        let feeds = Vec::from_iter(host.unforwarded.lock().keys().copied());
        feeds.into_iter().all(|feed| self.leads_elsewhere(feed))
    }

    /// Shuts the feeds that are in the way, and opens those that have not been for as long as `in_vain`. Hold no lock.
    pub fn review(&mut self, in_vain: Option<Duration>) {
        let (now, is_in_the_way) = (self.now, std::mem::take(&mut self.is_in_the_way));
        for (&feed, backlog) in &self.backlogs {
            if self.leads_elsewhere(feed) {
                self.shut.remove(&feed);
            } else if let Some((_, last)) = self.shut.get_mut(&feed) {
                *last = now;
            } else if is_in_the_way && now - self.explained.min(backlog.since) >= UNFORCED {
                self.shut.insert(feed, (ShutFeed::new(backlog.host.clone(), feed, MOST_HOPS), now));
            }
        }
        self.shut.retain(|_, (_, last)| in_vain.is_none_or(|limit| now - *last <= limit));
    }

    /// Hold no lock.
    pub fn open(&mut self) {
        self.shut.clear();
    }
}
