//! Whoever is handed a facet by a holder on another node forwards nothing until that giver's earlier forwards have started.
//!
//! The mailbox keeps his messages behind hers at the facet, but hers may then wait at a target that his do not go to.

use std::any::Any;
use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use grano_proto::SessionId;
use grano_wire::ObjectId;
use parking_lot::Mutex;

use super::trail::{Proof, RouteKey, Trail, Trails};
use crate::call::Upstream;
use crate::cap::Cap;
use crate::mailbox::Sender;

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
    fn forwarded_by(&self, giver: SessionId) -> Vec<(Weak<Trail>, u64)> {
        let all = Vec::from_iter(self.all.lock().values().filter_map(Weak::upgrade));
        let is_hers = |it: &&Arc<Trail>| matches!(&it.came_by, Some(Upstream::Remote(by)) if by.id == giver);
        let hers =
            all.iter().filter(is_hers).map(|it| (Arc::downgrade(it), it.state.lock().counted)).collect();
        // The caller may hold a link.
        crate::flat::run(move || drop(all));
        hers
    }

    /// The facet passes from one hand to the next. Unless `is_idle`, [`Self::note_queue`] follows.
    pub fn note_gift(&self, [giver, recipient]: [Sender; 2], is_idle: bool) {
        let mut gifts = self.gifts.lock();
        let inherited = Vec::from_iter(gifts.of(giver).map(|(it, earlier)| (it, earlier.clone())));
        let own = match giver {
            Sender::Remote(session) if is_idle => Some(Earlier::Forwarded(self.forwarded_by(session))),
            Sender::Remote(_) => Some(Earlier::Queued(u64::MAX)),
            _ => None,
        };
        for (giver, earlier) in inherited.into_iter().chain(own.map(|it| (giver, it))) {
            if giver != recipient && earlier.may_wait() {
                gifts.add((recipient, giver), earlier);
            }
        }
        let settle = |&(_, giver): &(Sender, Sender), earlier: &mut Earlier| {
            if let (Earlier::Queued(_), Sender::Remote(session), true) = (&*earlier, giver, is_idle) {
                *earlier = Earlier::Forwarded(self.forwarded_by(session));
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

    /// What a forward must follow, whose message was queued as number `posted`.
    pub(super) fn ahead_of(&self, sender: Sender, posted: u64) -> Givers {
        let (mut gifts, mut ahead) = (self.gifts.lock(), Vec::new());
        let is_over = |&(_, giver): &(Sender, Sender), earlier: &mut Earlier| {
            let (forwarded, is_whole) = match (&*earlier, giver) {
                (Earlier::Forwarded(forwarded), _) => (forwarded.clone(), false),
                (&Earlier::Queued(last), Sender::Remote(session)) => {
                    (self.forwarded_by(session), posted > last)
                }
                (Earlier::Queued(_), _) => (Vec::new(), true),
            };
            ahead.extend(forwarded.iter().cloned());
            if is_whole {
                *earlier = Earlier::Forwarded(forwarded);
            }
            !earlier.may_wait()
        };
        gifts.rows.extract_if(of(sender), is_over).for_each(drop);
        Givers(ahead)
    }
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
