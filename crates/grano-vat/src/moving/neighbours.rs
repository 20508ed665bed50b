//! References that other peers of the host's own node hold.
//!
//! Their messages are with the host as soon as they are sent, so nothing is kept. A hold *parks* each reference: it
//! leads to a successor from then on, and what was queued before is finished. If the host stays after all, or the
//! reference gets no pass, its successor is a copy of what it was.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};

use grano_proto::{Following, PeerId};
use grano_wire::{Identity, ObjectId, PublicKey};
use parking_lot::Mutex;

use super::successor::{MovedLane, promise_of};
use super::twins::{Twin, Twins};
use crate::cap::{Cap, Gated, Kind};
use crate::flat;
use crate::owed::Extent;
use crate::peer::Peer;
use crate::wait::notify_all;
use crate::workers::Whole;

/// A node's references that may yet be parked.
#[derive(Default)]
pub(crate) struct Neighbours {
    by_host: Mutex<BTreeMap<PeerId, Vec<Weak<Gated>>>>,
    /// Messages on any of them that are on their way to a mailbox.
    posting: AtomicU32,
}

/// One holder's parked references to one object.
pub struct Parked {
    pub(super) holder: Arc<Peer>,
    host: Arc<Peer>,
    references: Vec<Arc<Gated>>,
    lane: Option<MovedLane>,
}

impl Gated {
    #[inline]
    pub(crate) fn following(&self) -> Option<&Arc<Following<Cap>>> {
        self.sends.get()?.following()
    }

    #[inline]
    pub(crate) fn successor(&self) -> Option<&Cap> {
        self.following()?.successor()
    }

    /// For one that has just been made for a neighbour, and can follow under this name.
    pub(crate) fn let_follow(self: &Arc<Self>, holder: &Peer, host: PeerId, name: ObjectId) {
        self.sends.set(&crate::sends::Sends::of_follower(&holder.owed, Following::new(name)));
        let mut all = holder.vat.neighbours.by_host.lock();
        let references = all.entry(host).or_default();
        if references.len() == references.capacity() {
            references.retain(|it| it.strong_count() > 0);
            references.reserve(references.len());
        }
        references.push(Arc::downgrade(self));
    }

    /// Keeps any cut off until the result is dropped. So whoever then finds no successor is queued before it.
    #[inline]
    pub(crate) fn begin_posting(&self) -> Option<impl Drop> {
        let posting = &self.following().and(self.holder.as_ref())?.vat.neighbours.posting;
        posting.fetch_add(1, SeqCst);
        std::sync::atomic::fence(SeqCst);
        Some(scopeguard::guard(posting, |it| _ = it.fetch_sub(1, SeqCst)))
    }

    /// What it was before it was parked, with no holder.
    fn bare(&self) -> Cap {
        Cap::behind(&self.object, self.past.clone(), self.gates.clone())
    }
}

impl Whole<'_> {
    /// Parks the references that peers who stay hold to these tenants' objects. Returns whether all the messages that
    /// were sent on those before have been queued.
    pub(crate) fn park_neighbours(&self, extent: &Extent, parked: &mut Vec<Parked>) -> bool {
        let (vat, mut lanes) = (self.host.vat(), BTreeMap::<_, Vec<_>>::new());
        for (_, references) in vat.neighbours.by_host.lock().iter_mut().filter(|it| extent.has(Some(*it.0))) {
            references.retain(|reference| {
                let Some(reference) = reference.upgrade() else { return false };
                let holder = reference.holder.as_ref().expect("it is a neighbour's").id;
                let is_left_out =
                    extent.has(Some(holder)) || extent.is_one_tenant() && reference.bare().needs_neighbour();
                lanes.entry((is_left_out, holder, reference.object.id())).or_default().push(reference);
                is_left_out
            });
        }
        let following = lanes.into_iter().filter(|((is_left_out, ..), _)| !is_left_out);
        parked.extend(following.filter_map(|(_, references)| Parked::new(references)));
        std::sync::atomic::fence(SeqCst);
        parked.is_empty() || vat.neighbours.posting.load(SeqCst) == 0
    }
}

impl Parked {
    fn new(mut references: Vec<Arc<Gated>>) -> Option<Parked> {
        references
            .retain(|it| it.gap().is_none() && it.gates.closing().is_none() && !it.bare().has_dropped_out());
        let first = references.first()?;
        let (holder, host) = (first.holder.clone()?, first.object.owner()?.clone());
        let identity = Identity { node: host.key, object: first.following()?.name };
        let twins = (references.len() > 1).then(Arc::<Twins>::default);
        let park = |(place, reference): (usize, &Arc<Gated>)| {
            let (promise, resolver) = promise_of(&holder, twins.clone().map(|twins| Twin { twins, place }));
            // Its messages will follow, so the move need not wait for them.
            resolver.promise().pending.lock().is_standby = true;
            reference.following().map(|it| it.lead_to(promise));
            resolver
        };
        let resolvers = references.iter().enumerate().map(park).collect();
        let watched = holder.clone();
        flat::run(move || notify_all(&watched.gaps.changed));
        let lane = Some(MovedLane { identity, passes: Vec::new(), resolvers, twins });
        Some(Parked { holder, host, references, lane })
    }

    /// The key of the object's host.
    pub fn host(&self) -> PublicKey {
        self.host.key
    }

    /// A reference that has ended gets an empty pass, and breaks at once with its own error.
    pub(super) fn with_passes(
        mut self,
        seal: &mut impl FnMut(PublicKey, &Cap) -> Option<Vec<u8>>,
    ) -> Option<Parked> {
        let pass = |it: &Arc<Gated>| it.gap().is_none().then(|| seal(self.holder.key, &it.bare()))?;
        let (passes, lane) = (Vec::from_iter(self.references.iter().map(pass)), self.lane.as_mut()?);
        passes.iter().any(Option::is_some).then_some(())?;
        for ((pass, reference), resolver) in passes.iter().zip(&self.references).zip(&mut lane.resolvers) {
            if pass.is_none() {
                let why =
                    reference.gap().or_else(|| reference.bare().failure()).unwrap_or_else(grano_proto::moved);
                std::mem::replace(resolver, Cap::promise().1).resolve(Cap::broken(why));
            }
        }
        lane.passes = passes.into_iter().map(Option::unwrap_or_default).collect();
        Some(self)
    }

    /// Its messages are then for the next home alone.
    pub(super) fn into_lane(mut self) -> Option<MovedLane> {
        self.lane.take()
    }
}

impl Drop for Parked {
    fn drop(&mut self) {
        let (Some(lane), references) = (self.lane.take(), std::mem::take(&mut self.references)) else {
            return;
        };
        let copy =
            |it: Arc<Gated>| it.gap().map_or_else(|| it.bare().held_by(it.holder.as_ref()), Cap::broken);
        flat::run(move || lane.resolve(references.into_iter().map(copy).collect()));
    }
}

impl Cap {
    /// Present for an import that has moved, or a neighbour's reference that has been parked.
    #[inline(always)]
    pub(crate) fn moved(&self) -> Option<&Following<Cap>> {
        let following = match &self.0 {
            Kind::Remote(remote) => remote.following(),
            Kind::Gated(gated) => gated.following(),
            _ => None,
        };
        following.filter(|it| it.successor().is_some()).map(|it| &**it)
    }
}
