//! Which references to a local object can follow it, and what a pass must say of them.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use grano_proto::Follower;
use grano_wire::{ObjectId, PublicKey, Result};

use super::Parked;
use crate::cap::object::FACET;
use crate::cap::{Cap, Kind};
use crate::gate::tenure::Tenure;
use crate::gate::{Gate, GateSpec, Gates};
use crate::membrane::restore::{Past, Place};
use crate::peer::Peer;
use crate::turn::Caller;

/// The keepsake of an object that its key brings back at any home, with its lasting name.
#[derive(Clone)]
struct Follows(ObjectId);

/// All that tells one reference to an object from another, with each set of gates as a `G`.
pub struct Way<G> {
    pub gates: G,
    /// The membranes that it has gone out through, the latest first.
    pub crossed: Vec<Crossed<G>>,
    /// The object that first handed it out, if that took no record.
    pub first_giver: Option<ObjectId>,
}

/// One of those. The reference is what it was `before` if it goes back the same way.
pub struct Crossed<G> {
    pub before: G,
    pub peer: PublicKey,
    pub by: Option<ObjectId>,
    pub through: G,
}

impl Gate {
    /// Whether it stands for a grant of a ledger on this node, or only ties an object to its term. A pass names the
    /// first kind and the next home makes the second anew, so any other gate would be dropped.
    fn is_in_a_ledger(&self) -> bool {
        // Each field is listed, since a new one may be something that a pass must not drop.
        let GateSpec { tenure, expires, tag, host: _, parents, is_membrane } = self.spec();
        // A grant's record has its expiry.
        let is_plain = parents.is_empty() && !is_membrane && expires.is_none();
        tenure.is_some() && self.limit().is_none() && !self.is_held() && (*tag != 0 || is_plain)
    }
}

impl Tenure {
    /// Call it before its tenant's passes are made. A later export will get none, so its holder must not count on one.
    pub fn end_following(&self) {
        self.has_made_passes.store(true, SeqCst);
    }
}

impl Gates {
    fn fit_a_pass(&self) -> bool {
        let fits = |gate: &Arc<Gate>| gate.is_in_a_ledger() || gate.limit().is_some();
        // A grant's record names its ancestors.
        self.iter().all(fits) || self.innermost().into_iter().all(fits)
    }

    /// Whether a pass would name a gate that ends with such a tenure.
    fn name_gate_of(&self, is_meant: &impl Fn(&Arc<Tenure>) -> bool) -> bool {
        self.tenures().any(is_meant)
            && self.innermost().into_iter().any(|gate| gate.spec().tenure.as_ref().is_some_and(is_meant))
    }
}

impl Past {
    fn fits_a_pass(&self) -> bool {
        let Past::Recorded(record) = self else { return true };
        matches!(&record.place, Place::Here { through, guard, .. } if guard.is_empty() && through.fit_a_pass())
            && record.gates.fit_a_pass()
            && record.past.fits_a_pass()
    }

    fn names_gate_of(&self, is_meant: &impl Fn(&Arc<Tenure>) -> bool) -> bool {
        let Past::Recorded(record) = self else { return false };
        matches!(&record.place, Place::Here { through, .. } if through.name_gate_of(is_meant))
            || record.gates.name_gate_of(is_meant)
            || record.past.names_gate_of(is_meant)
    }
}

impl Cap {
    /// Says that references to this hosted object may follow it. It must have its [lasting name](Self::set_lasting_name).
    pub fn let_follow(&self) {
        let Some((object, host)) = self.hosted().filter(|(it, _)| !it.has(FACET)) else { return };
        host.has_followers.store(true, SeqCst);
        self.keep_until_dropped(Follows(object.giver()));
    }

    /// For a local object whose references may follow it, whether or not this one can.
    #[inline]
    pub(crate) fn follows_as(&self) -> Option<ObjectId> {
        let (object, _) = self.hosted().filter(|(_, host)| host.has_followers.load(Relaxed))?;
        object.keepsake().map(|Follows(name)| name)
    }

    /// The same, if this reference can.
    #[inline]
    pub(crate) fn lasting_name(&self) -> Option<ObjectId> {
        self.follows_as().filter(|_| {
            !self.has_dropped_out()
                && self.gates().needs_lease()
                && self.gates().fit_a_pass()
                && self.past().fits_a_pass()
                && !self.needs_other_ledger()
        })
    }

    /// The same for one that is being exported.
    #[inline]
    pub(crate) fn name_for_new_holder(&self) -> Option<ObjectId> {
        self.lasting_name().filter(|_| !self.gates().tenures().any(|it| it.has_made_passes.load(SeqCst)))
    }

    /// Whether this local reference came through another tenant's share. It follows only if that tenant comes along,
    /// since the next home would otherwise have to hold his gates, and no pass can name a held gate.
    #[inline]
    pub(crate) fn needs_neighbour(&self) -> bool {
        let host = self.hosted().map(|(_, host)| host.id);
        self.names_gate_of(|tenure| tenure.tenant() != host)
    }

    #[inline]
    fn needs_other_ledger(&self) -> bool {
        let host = self.hosted().map(|(_, host)| host.id);
        let own = self.gates().tenures().find(|it| it.tenant() == host).map(Tenure::whole);
        self.names_gate_of(|tenure| own.is_none_or(|own| !Arc::ptr_eq(own, tenure.whole())))
    }

    #[inline]
    fn names_gate_of(&self, is_meant: impl Fn(&Arc<Tenure>) -> bool) -> bool {
        // Its past has no gate that it lacks now.
        self.gates().tenures().any(&is_meant)
            && (self.gates().name_gate_of(&is_meant) || self.past().names_gate_of(&is_meant))
    }

    /// What a pass must say of this local reference, unless it cannot follow. `name` gives a set of gates a form that lasts.
    pub fn way<G>(&self, mut name: impl FnMut(&Gates) -> Result<G>) -> Option<Way<G>> {
        let host = self.hosted()?.1;
        self.lasting_name()
            .filter(|_| self.gates().failure(host.vat.now()).is_none() && !host.is_stranded.load(SeqCst))?;
        let (mut crossed, mut past) = (Vec::new(), self.past());
        while let Past::Recorded(record) = past {
            let Place::Here { peer, by, through, .. } = &record.place else { return None };
            let (before, through) = (name(&record.gates).ok()?, name(through).ok()?);
            crossed.push(Crossed { before, peer: *peer, by: *by, through });
            past = &record.past;
        }
        let first_giver = if let Past::Bare(by) = past { Some(*by) } else { None };
        Some(Way { gates: name(self.gates()).ok()?, crossed, first_giver })
    }

    /// Undoes that at the next home. This is the object as its key gives it, with just its own gates.
    pub fn by_way(&self, Way { gates, crossed, first_giver }: Way<Gates>) -> Result<Cap> {
        let Kind::Gated(own) = &self.0 else { return Err(grano_proto::moved()) };
        let mut past = first_giver.map_or(Past::Unknown, Past::Bare);
        for Crossed { before, peer, by, through } in crossed.into_iter().rev() {
            if self.hosted().is_some_and(|(_, host)| host.key != peer) {
                through.note_neighbours_crossing();
            }
            let was = Cap::behind(&own.object, past, own.gates.union(&before)?);
            past = was.record(Place::Here { peer, by, through, guard: Gates::default() }, None);
        }
        Ok(Cap::behind(&own.object, past, own.gates.union(&gates)?))
    }
}

/// Those who have yet to be given their passes.
pub struct Holders {
    host: Arc<Peer>,
    left: Vec<Follower<Vec<u8>>>,
    neighbours: Vec<Parked>,
}

impl Peer {
    /// Whether its move would break a reference that another node holds just now.
    pub fn would_break_references(&self) -> bool {
        self.vat.lock().has_exports_that_stay(self.id)
    }

    /// Once a stop or a move has made its cut: has `seal` make a pass for each export that follows and each reference
    /// that is `parked`, given its holder.
    pub fn make_passes(
        self: &Arc<Self>,
        parked: Vec<Parked>,
        mut seal: impl FnMut(PublicKey, &Cap) -> Option<Vec<u8>>,
    ) -> Holders {
        let (mut left, is_alone) =
            (Vec::new(), self.has_followers.load(SeqCst) && self.vat.lock().host.moves_alone(self.id));
        let mut seal = |holder, cap: &Cap| {
            if is_alone && (cap.needs_neighbour() || cap.gates().ties_neighbours()) {
                None
            } else {
                seal(holder, cap)
            }
        };
        if self.has_followers.load(SeqCst) {
            let mut next = self.vat.lock().followers_of(self.id);
            while let Some(followers) = { next(&mut self.vat.lock()) } {
                for Follower { session, peer, exports } in followers {
                    let exports = exports.iter().filter_map(|(id, cap)| Some((*id, seal(peer, cap)?)));
                    left.push(Follower { session, peer, exports: exports.collect() });
                }
            }
        }
        left.retain(|it| !it.exports.is_empty());
        let neighbours = parked.into_iter().filter_map(|it| it.with_passes(&mut seal)).collect();
        Holders { host: self.clone(), left, neighbours }
    }
}

impl Holders {
    /// Whether none is left.
    pub fn is_empty(&self) -> bool {
        self.left.is_empty() && self.neighbours.is_empty()
    }

    /// Sends each her passes, and where to show them. One whose last reply awaits a certificate stays.
    pub fn tell(&mut self, address: &[u8]) {
        self.left.retain(|it| !self.host.vat.lock().say_moved(it, address));
        self.neighbours.sort_by_key(|it| it.holder.id);
        while let Some(holder) = self.neighbours.last().map(|it| it.holder.clone()) {
            let hers =
                self.neighbours.split_off(self.neighbours.partition_point(|it| it.holder.id < holder.id));
            holder.follow_move(
                Caller { node: self.host.vat.key(), peer: self.host.key },
                address,
                hers.into_iter().filter_map(Parked::into_lane).collect(),
            );
        }
    }
}
