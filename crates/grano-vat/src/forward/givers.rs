//! Whoever is handed a facet forwards nothing until that giver's earlier forwards have started.
//!
//! The mailbox keeps his messages behind hers at the facet, but hers may then wait at a target that his do not go to.

use std::any::Any;
use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Arc, Weak};

use grano_proto::Hand;
use grano_wire::ObjectId;
use parking_lot::Mutex;

use super::trail::{Proof, RouteKey, Trail, Trails};
use crate::call::Upstream;
use crate::cap::Cap;
use crate::cap::object::FACET;
use crate::mailbox::Sender;
use crate::peer::Peer;

/// A facet's hand-offs are looked through once it has this many, and again each time that they have doubled.
const FEW: usize = 64;

/// A node's facets. A link knows an object only by its number.
#[derive(Default)]
pub(crate) struct Facets {
    has_any: AtomicBool,
    /// Their [`Trails`]. With that type here, proving a reference `Send` would pass the compiler's limit of depth.
    all: Mutex<BTreeMap<ObjectId, Weak<dyn Any + Send + Sync>>>,
}

/// The hand-offs of one facet whose givers may have forwards that have yet to start, by recipient and giver.
#[derive(Default)]
pub(crate) struct Gifts {
    rows: BTreeMap<(Sender, Sender), Earlier>,
    after_pruning: usize,
}

/// What a giver had sent before.
#[derive(Clone)]
enum Earlier {
    /// Some may still be queued at the facet, with numbers up to this.
    Queued(u64),
    /// Her trails, each with the last of those.
    Forwarded(Vec<(Weak<Trail>, u64)>),
}

impl Facets {
    pub fn add(&self, object: ObjectId, trails: &Arc<Trails>) {
        self.has_any.store(true, Relaxed);
        self.all.lock().insert(object, Arc::<Trails>::downgrade(trails));
    }

    pub fn remove(&self, object: ObjectId) {
        self.all.lock().remove(&object);
    }

    #[inline]
    pub fn get(&self, object: ObjectId) -> Option<Arc<Trails>> {
        self.has_any.load(Relaxed).then(|| self.all.lock().get(&object)?.upgrade())??.downcast().ok()
    }
}

impl Trails {
    fn forwarded_by(&self, giver: Sender) -> Vec<(Weak<Trail>, u64)> {
        // Each method that returns the facet is such a giver, and seldom has any.
        if matches!(giver, Sender::Local(_)) && self.locals.load(SeqCst) == 0 {
            return Vec::new();
        }
        let all = Vec::from_iter(self.all.lock().values().filter_map(Weak::upgrade));
        let is_hers = |it: &&Arc<Trail>| it.sender() == Some(giver);
        let hers =
            all.iter().filter(is_hers).map(|it| (Arc::downgrade(it), it.state.lock().counted)).collect();
        // The caller may hold a link.
        crate::flat::run(move || drop(all));
        hers
    }

    /// The facet passes from one hand to the next. Unless `is_idle`, [`Self::note_queue`] follows.
    pub fn note_hands(&self, hands: [Hand; 2], is_idle: bool) {
        let sender = |hand| if let Hand::Peer(peer) = hand { Sender::Local(Some(peer)) } else { hand.into() };
        self.note_gift(hands.map(sender), is_idle);
    }

    fn note_gift(&self, [giver, recipient]: [Sender; 2], is_idle: bool) {
        let mut gifts = self.gifts.lock();
        let inherited = as_recipient(giver).flat_map(|it| gifts.of(it));
        let inherited = Vec::from_iter(inherited.map(|(it, earlier)| (it, earlier.clone())));
        let own =
            if is_idle { Earlier::Forwarded(self.forwarded_by(giver)) } else { Earlier::Queued(u64::MAX) };
        for (giver, earlier) in inherited.into_iter().chain([(giver, own)]) {
            if giver != recipient && earlier.may_wait() {
                gifts.add((recipient, giver), earlier);
            }
        }
        let settle = |&(_, giver): &(Sender, Sender), earlier: &mut Earlier| {
            if is_idle && matches!(earlier, Earlier::Queued(_)) {
                *earlier = Earlier::Forwarded(self.forwarded_by(giver));
            }
        };
        gifts.rows.range_mut(of(recipient)).for_each(|(key, earlier)| settle(key, earlier));
        if gifts.rows.len() >= FEW.max(2 * gifts.after_pruning) {
            gifts.rows.retain(|key, earlier| {
                settle(key, earlier);
                earlier.may_wait()
            });
            gifts.after_pruning = gifts.rows.len();
        }
    }

    /// The facet's worker has queued the messages up to `posted` by the time that it hears of the recipient.
    pub fn note_queue(&self, recipient: Sender, posted: u64) {
        for (_, earlier) in self.gifts.lock().rows.range_mut(of(recipient)) {
            if let Earlier::Queued(last @ u64::MAX) = earlier {
                *last = posted;
            }
        }
    }
}

impl Cap {
    /// This local object is being passed to a peer of its node.
    #[inline]
    pub(crate) fn note_facet_passed(&self, recipient: &Peer) {
        let Some((object, host)) = self.hosted().filter(|(object, _)| object.has(FACET)) else { return };
        let hands = [self.holder().unwrap_or(host).id, recipient.id].map(|it| Sender::Local(Some(it)));
        let Some(trails) = host.vat.common.facets.get(object.id()).filter(|_| hands[0] != hands[1]) else {
            return;
        };
        let mut state = host.vat.lock_at(object.id());
        state.host.open_mail();
        trails.note_gift(hands, host.vat.common.claims.holder(object.id()).is_none());
        trails.note_queue(hands[1], state.host.posted);
    }
}

impl Trail {
    /// Whose messages it has, as a giver.
    fn sender(&self) -> Option<Sender> {
        match &self.came_by {
            Some(Upstream::Remote(session)) => Some(Sender::Remote(session.id)),
            _ => self.local.map(|peer| Sender::Local(Some(peer))),
        }
    }

    /// What its next forward must follow, whose message was queued in `lane` as number `posted`.
    pub(super) fn givers(&self, lane: Sender, posted: u64) -> Givers {
        let (trails, sender) = (&self.trails, self.local.map_or(lane, |peer| Sender::Local(Some(peer))));
        let (mut gifts, mut ahead) = (trails.gifts.lock(), Vec::new());
        let mut is_over = |&(_, giver): &(Sender, Sender), earlier: &mut Earlier| {
            let (forwarded, is_whole) = match &*earlier {
                Earlier::Forwarded(forwarded) => (forwarded.clone(), false),
                &Earlier::Queued(last) => (trails.forwarded_by(giver), posted > last),
            };
            ahead.extend(forwarded.iter().cloned());
            if is_whole {
                *earlier = Earlier::Forwarded(forwarded);
            }
            !earlier.may_wait()
        };
        as_recipient(sender).for_each(|it| gifts.rows.extract_if(of(it), &mut is_over).for_each(drop));
        Givers(ahead)
    }
}

/// What comes from another node is noted for all of this one's peers.
fn as_recipient(sender: Sender) -> impl Iterator<Item = Sender> {
    [sender].into_iter().chain(matches!(sender, Sender::Local(_)).then_some(Sender::Here))
}

fn of(recipient: Sender) -> std::ops::RangeInclusive<(Sender, Sender)> {
    (recipient, Sender::Here)..=(recipient, Sender::Anyone)
}

impl Gifts {
    fn of(&self, recipient: Sender) -> impl Iterator<Item = (Sender, &Earlier)> {
        self.rows.range(of(recipient)).map(|(&(_, giver), earlier)| (giver, earlier))
    }

    /// It may have come by a longer way, and so be older than the one that is there.
    fn add(&mut self, key: (Sender, Sender), earlier: Earlier) {
        let merged = match (self.rows.remove(&key), earlier) {
            (None, earlier) => earlier,
            (Some(Earlier::Forwarded(one)), Earlier::Forwarded(other)) => {
                let mut all =
                    Vec::from_iter(one.into_iter().chain(other).filter(|it| it.0.strong_count() > 0));
                all.sort_by_key(|(trail, last)| (trail.as_ptr(), std::cmp::Reverse(*last)));
                all.dedup_by_key(|it| it.0.as_ptr());
                Earlier::Forwarded(all)
            }
            _ => Earlier::Queued(u64::MAX),
        };
        self.rows.insert(key, merged);
    }
}

impl Earlier {
    /// A trail lasts while any of its forwards is unanswered.
    fn may_wait(&self) -> bool {
        let Earlier::Forwarded(forwarded) = self else { return true };
        forwarded.iter().any(|(trail, _)| trail.strong_count() > 0)
    }
}

/// A trail, and the routes on which it is waited for.
type Awaited = (Arc<Trail>, Vec<(RouteKey, Proof)>);

/// The trails that one forward follows, each up to a number.
pub(super) struct Givers(Vec<(Weak<Trail>, u64)>);

impl Givers {
    /// Where their messages have yet to start, other than on `route`.
    pub fn besides(&self, route: &Cap) -> Vec<Awaited> {
        let awaited = |(trail, last): &(Weak<Trail>, u64)| {
            let trail = trail.upgrade()?;
            let routes = trail.unstarted_besides(route, *last);
            (!routes.is_empty()).then_some((trail, routes))
        };
        self.0.iter().filter_map(awaited).collect()
    }
}
