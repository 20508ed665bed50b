//! One-way messages that a facet has yet to forward.
//!
//! A forward cannot be refused, since its message has been accepted. So a session that is shut has the senders refused
//! whose messages have been forwarded in it, and tells its host that it is done only once theirs have passed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};
use std::time::Duration;

use grano_proto::{SessionId, Stake, catching_up};
use grano_wire::{ObjectId, Result};
use parking_lot::Mutex;

use super::losses::is_owed_work;
use crate::cap::object::FACET;
use crate::cap::{Cap, Kind, Object, Session};
use crate::owed::{Account, count_down};

/// How often a session that is shut looks at its facets.
const REVIEW: Duration = Duration::from_millis(5);

/// One sender's messages to one facet. Those on this node count as one.
type Feed = (Option<SessionId>, ObjectId);

/// A one-way message that is queued or parked at a facet, until this is dropped. It may be for any object.
pub(crate) struct Unforwarded(Box<(Arc<Account>, Feed)>);

/// Those that have been forwarded in one session.
#[derive(Default)]
pub(crate) struct Feeds {
    known: Mutex<Known>,
    /// How many of its shuttings are still waiting for them.
    pub awaited: AtomicU32,
}

#[derive(Default)]
struct Known {
    feeds: BTreeMap<Feed, (Option<Weak<Session>>, Weak<Object>)>,
    /// How many were left when the dead ones were last taken out.
    swept: usize,
}

/// A feed that is shut, until this is dropped.
struct ShutFeed(Arc<Account>, Feed);

impl Unforwarded {
    pub fn new(host: &Arc<Account>, sender: Option<&Arc<Session>>, facet: ObjectId) -> Unforwarded {
        let feed = (sender.map(|it| it.id), facet);
        *host.unforwarded.lock().entry(feed).or_default() += 1;
        Unforwarded(Box::new((host.clone(), feed)))
    }

    /// For a message that is being queued for a local object.
    #[inline]
    pub fn of(target: &Cap, sender: Option<&Arc<Session>>, stake: Stake) -> Option<Unforwarded> {
        let facet = target.object().filter(|it| stake.is_one_way() && it.has(FACET))?;
        Some(Unforwarded::new(&facet.owner()?.owed, sender, facet.id()))
    }
}

impl Drop for Unforwarded {
    fn drop(&mut self) {
        let (host, feed) = &*self.0;
        count_down(&mut host.unforwarded.lock(), *feed);
    }
}

impl ShutFeed {
    fn new(host: Arc<Account>, feed: Feed) -> ShutFeed {
        match feed {
            (Some(session), facet) => {
                host.vat.upgrade().into_iter().for_each(|it| it.lock().shut_lane((session, facet)))
            }
            (None, facet) => *host.shut_facets.lock().entry(facet).or_default() += 1,
        }
        ShutFeed(host, feed)
    }

    fn is_empty(&self) -> bool {
        let ShutFeed(host, feed @ (session, facet)) = self;
        // In this order, since a message that has arrived is at the facet.
        !session
            .zip(host.vat.upgrade())
            .is_some_and(|(session, vat)| vat.lock().awaits_lane((session, *facet)))
            && !host.unforwarded.lock().contains_key(feed)
    }
}

impl Drop for ShutFeed {
    fn drop(&mut self) {
        let ShutFeed(host, feed) = self;
        match *feed {
            (Some(session), facet) => {
                host.vat.upgrade().into_iter().for_each(|it| it.lock().open_lane((session, facet)))
            }
            (None, facet) => _ = count_down(&mut host.shut_facets.lock(), facet),
        }
    }
}

impl Account {
    /// For a new one-way message from this node to a facet.
    pub(crate) fn admit_to_facet(&self, facet: ObjectId) -> Result<()> {
        // To refuse what owed work sends would lose what that stands for.
        if self.shut_facets.lock().contains_key(&facet) && !is_owed_work() {
            Err(catching_up())
        } else {
            Ok(())
        }
    }
}

impl Cap {
    /// A one-way message that `sender` has sent to `facet` is being forwarded on this.
    pub(crate) fn note_feed(&self, sender: Option<&Arc<Session>>, facet: &Weak<Object>) {
        let (Kind::Remote(remote), Some(object)) = (&self.end().0, facet.upgrade()) else { return };
        let Known { feeds, swept } = &mut *remote.session.feeds.known.lock();
        feeds
            .entry((sender.map(|it| it.id), object.id()))
            .or_insert_with(|| (sender.map(Arc::downgrade), facet.clone()));
        if feeds.len() > 2 * *swept {
            feeds.retain(|_, (sender, facet)| {
                facet.strong_count() > 0 && sender.as_ref().is_none_or(|it| it.strong_count() > 0)
            });
            *swept = feeds.len();
        }
    }
}

impl Session {
    /// For one that has just been shut.
    pub(crate) fn shut_feeds(self: &Arc<Self>) {
        if self.feeds.known.lock().feeds.is_empty() {
            return;
        }
        self.feeds.awaited.fetch_add(1, SeqCst);
        self.vat.spawn(self.clone().keep_feeds_shut()).detach();
    }

    async fn keep_feeds_shut(self: Arc<Self>) {
        let (mut seen, mut shut, mut is_awaited) = (BTreeSet::new(), Vec::new(), true);
        while self.is_shut.load(SeqCst) {
            let new: Vec<_> = {
                let known = self.feeds.known.lock();
                let new = known.feeds.iter().filter(|(feed, _)| seen.insert(**feed));
                new.map(|(&feed, (_, facet))| (feed, facet.clone())).collect()
            };
            for (feed, facet) in new {
                let host = facet.upgrade().and_then(|it| Some(it.owner()?.owed.clone()));
                shut.extend(host.map(|host| ShutFeed::new(host, feed)));
            }
            // Twice, since a message may pass from a later one to an earlier one meanwhile.
            if is_awaited && shut.iter().chain(&shut).all(ShutFeed::is_empty) {
                is_awaited = false;
                self.stop_awaiting_feeds();
            }
            self.vat.sleep_until(self.vat.now() + REVIEW).await;
        }
        if is_awaited {
            self.stop_awaiting_feeds();
        }
    }

    fn stop_awaiting_feeds(&self) {
        self.feeds.awaited.fetch_sub(1, SeqCst);
        self.vat.lock().say_unsent(self.id);
    }
}
