//! One-way messages that a facet has yet to forward.
//!
//! A forward cannot be refused, since its message has been accepted. So a session that is shut has the senders refused
//! whose messages have been forwarded in it, and tells its host that it is done only once theirs have passed.
//! Those senders do the same for their own facets, and so does a tenant that moves, for its neighbours'.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};
use std::time::Duration;

use grano_proto::{FacetLane, ShutFeeds, Stake, TICK, catching_up};
use grano_wire::{ObjectId, Result};
use parking_lot::Mutex;

use super::losses::is_owed_work;
use super::unsent::UnsentSend;
use crate::call::held;
use crate::cap::object::FACET;
use crate::cap::{Cap, Kind, Object, Session};
use crate::owed::{Account, Extent, Feed, count_down};
use crate::peer::Peer;
use crate::vat::Vat;

/// How often the facets are looked at while they are awaited.
const REVIEW: Duration = Duration::from_millis(5);

/// A one-way message that is queued or parked at a facet, until this is dropped. It may be for any object.
pub(crate) struct Unforwarded(Box<Waiting>);

struct Waiting {
    host: Arc<Account>,
    feed: Feed,
    age: u32,
    unsent: Option<UnsentSend>,
}

/// Those that have been forwarded in one session, or to one tenant of this node.
#[derive(Default)]
pub(crate) struct Feeds(Mutex<Known>);

#[derive(Default)]
struct Known {
    feeds: BTreeMap<Feed, KnownFeed>,
    /// How many were left when the dead ones were last taken out.
    swept: usize,
}

struct KnownFeed {
    sender: Option<Weak<Session>>,
    facet: Weak<Object>,
    /// Absent once it has had several.
    target: Option<ObjectId>,
}

/// What some feeds lead to.
pub(crate) enum Fed {
    /// One of a session's imports, or any.
    Session(Arc<Session>, Option<ObjectId>),
    /// A tenant that moves. The facets that move with it have their senders shut already.
    Tenant(Arc<Peer>, Arc<Extent>),
}

/// A feed that is shut, until this is dropped. That goes back through so many further facets.
struct ShutFeed(Arc<Account>, Feed, u8);

impl Unforwarded {
    pub fn new(host: &Arc<Account>, sender: Option<&Arc<Session>>, facet: ObjectId) -> Unforwarded {
        let feed = (sender.map(|it| it.id), facet);
        Unforwarded(Box::new(Waiting {
            host: host.clone(),
            feed,
            age: host.add_unforwarded(feed),
            unsent: None,
        }))
    }

    /// For one whose method has chosen its target.
    pub fn bound_for(mut self, target: &Cap) -> Unforwarded {
        // Its feed may be too new to be awaited, and yet it has been given a reference that is about to break.
        if let Kind::Remote(remote) = &target.end().0
            && remote.session.is_shut.load(SeqCst)
        {
            let session = &remote.session;
            self.0.unsent = session
                .count_while(|| held::has_place_in(session) || session.vat.lock().awaits_facets(session.id));
        }
        self
    }

    /// Whether its target's host is leaving, and waits for it.
    pub fn is_counted(&self) -> bool {
        self.0.unsent.is_some()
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
        count_down(&mut self.0.host.unforwarded.lock(), (self.0.feed, self.0.age));
    }
}

impl ShutFeed {
    /// It takes a worker's lock, and so does dropping it.
    fn new(host: Arc<Account>, feed: Feed, hops: u8) -> ShutFeed {
        let shut = ShutFeed(host, feed, hops);
        match feed {
            (Some(_), _) => shut.lane().into_iter().for_each(|(vat, lane)| vat.lock().shut_lane(lane)),
            (None, facet) => *shut.0.shut_facets.lock().entry(facet).or_default() += 1,
        }
        shut
    }

    fn lane(&self) -> Option<(Arc<Vat>, FacetLane)> {
        let &ShutFeed(ref host, (session, object), hops) = self;
        Some((host.vat.upgrade()?, FacetLane { session: session?, object, hops, only: None }))
    }

    fn is_empty(&self) -> bool {
        // In this order, since a message that has arrived is at the facet.
        !self.lane().is_some_and(|(vat, lane)| vat.lock().awaits_lane(lane))
            && self.0.age_of(self.1).is_none()
    }
}

impl Drop for ShutFeed {
    fn drop(&mut self) {
        match self.1 {
            (Some(_), _) => self.lane().into_iter().for_each(|(vat, lane)| vat.lock().open_lane(lane)),
            (None, facet) => _ = count_down(&mut self.0.shut_facets.lock(), facet),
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
        let (feeds, target) = match (&self.end().0, self.end().hosted()) {
            (Kind::Remote(remote), _) => (&remote.session.feeds, remote.object),
            (_, Some((object, host))) => (&host.feeds, object.id()),
            _ => return,
        };
        let Some(object) = facet.upgrade() else { return };
        let Known { feeds, swept } = &mut *feeds.0.lock();
        let new =
            || KnownFeed { sender: sender.map(Arc::downgrade), facet: facet.clone(), target: Some(target) };
        let known = feeds.entry((sender.map(|it| it.id), object.id())).or_insert_with(new);
        known.target.take_if(|it| *it != target);
        if feeds.len() > 2 * *swept {
            feeds.retain(|_, KnownFeed { sender, facet, .. }| {
                facet.strong_count() > 0 && sender.as_ref().is_none_or(|it| it.strong_count() > 0)
            });
            *swept = feeds.len();
        }
    }
}

impl Fed {
    fn vat(&self) -> &Arc<Vat> {
        match self {
            Fed::Session(session, _) => &session.vat,
            Fed::Tenant(peer, _) => &peer.vat,
        }
    }

    fn feeds(&self, mut is_new: impl FnMut(Feed) -> bool) -> Vec<(Feed, Weak<Object>)> {
        let (feeds, target) = match self {
            Fed::Session(session, target) => (&session.feeds, *target),
            Fed::Tenant(peer, _) => (&peer.feeds, None),
        };
        let known = feeds.0.lock();
        let meant = known
            .feeds
            .iter()
            .filter(|(_, it)| it.target.zip(target).is_none_or(|(its, meant)| its == meant));
        meant.filter(|(feed, _)| is_new(**feed)).map(|(&feed, it)| (feed, it.facet.clone())).collect()
    }

    /// Shuts its feeds, and those of `hops` further facets.
    pub fn shut(self, hops: u8) -> ShutFeeds {
        if self.feeds(|_| true).is_empty() {
            return ShutFeeds::default();
        }
        let are_awaited = Arc::new(AtomicBool::new(true));
        self.vat().clone().spawn(self.keep_shut(hops, Arc::downgrade(&are_awaited))).detach();
        ShutFeeds { are_awaited: Some(are_awaited) }
    }

    async fn keep_shut(self, hops: u8, are_awaited: Weak<AtomicBool>) {
        let (mut seen, mut shut, mut first) = (BTreeSet::new(), Vec::new(), None);
        while let Some(are_awaited) = are_awaited.upgrade() {
            for (feed, facet) in self.feeds(|feed| seen.insert(feed)) {
                let host = facet.upgrade().and_then(|it| Some(it.owner()?.owed.clone()));
                let stays =
                    |host: &Arc<Account>| !matches!(&self, Fed::Tenant(_, extent) if extent.has(host.peer));
                shut.extend(host.filter(stays).map(|host| ShutFeed::new(host, feed, hops)));
            }
            // Later ones are shut too, but there may be no end to them.
            let awaited = &shut[..*first.get_or_insert(shut.len())];
            // Twice, since a message may pass from a later one to an earlier one meanwhile.
            if are_awaited.load(SeqCst) && awaited.iter().chain(awaited).all(ShutFeed::is_empty) {
                are_awaited.store(false, SeqCst);
                if let Fed::Session(session, _) = &self {
                    session.vat.lock().say_unsent(session.id);
                }
            }
            let pause = if are_awaited.load(SeqCst) { REVIEW } else { TICK };
            drop(are_awaited);
            self.vat().sleep_until(self.vat().now() + pause).await;
        }
    }
}
