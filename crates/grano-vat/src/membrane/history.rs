//! Keeping a reference's past where it is saved, or joined with another, so that it is still known when it comes back to a folder.

use std::sync::Arc;

use grano_wire::{KeptNote, Note, ObjectId, PublicKey};

use super::Membrane;
use super::restore::{Past, Place, Record};
use crate::cap::object::{FACET, FORWARDS};
use crate::cap::{Cap, Kind};
use crate::gate::Gates;
use crate::turn::Caller;

/// A folder looks at each when the reference comes back.
const MOST_PASTS: usize = 16;

/// One membrane that a reference has gone out through.
pub struct Outing {
    /// Its gates until then.
    pub before: Gates,
    /// The membrane's peer, and that peer's node then.
    pub giver: Caller,
    /// Present if that was the host's own node.
    pub through: Option<Through>,
    /// By which that peer knows it while it is on another node than the host.
    pub note: Option<Note>,
}

/// How a reference went out on its host's node.
pub struct Through {
    /// The membrane's.
    pub gates: Gates,
    /// The object that handed it out.
    pub by: Option<ObjectId>,
    /// What guarded it there.
    pub guard: Gates,
}

impl Cap {
    /// One reference that can do all that these two can, if they lead to one local object and differ only in who handed it out.
    pub fn joined(&self, other: &Cap) -> Option<Cap> {
        let (Kind::Gated(one), Kind::Gated(two)) = (&self.0, &other.0) else { return None };
        // A facet keeps each path's forwards in order, and an export has room for one note.
        let must_stay = |it: &Cap| it.holder().is_some() || it.note().is_some();
        let is_facet = one.object.has(FACET) || one.object.has(FORWARDS);
        if !Arc::ptr_eq(&one.object, &two.object)
            || one.gates != two.gates
            || is_facet
            || must_stay(self)
            || must_stay(other)
        {
            return None;
        }
        let new = two.past.each().iter().filter(|it| !one.past.each().contains(it));
        let pasts = Vec::from_iter(one.past.each().iter().chain(new).cloned());
        (pasts.len() <= MOST_PASTS)
            .then(|| Cap::behind(&one.object, Past::Several(pasts.into()), one.gates.clone()))
    }

    /// A [path's hash](Self::path_hash) that those share which can be joined.
    pub fn hash_without_past(&self) -> u64 {
        self.path_hash() ^ self.end().past().hash()
    }

    /// The past of this local reference, the latest first.
    pub fn outings(&self) -> impl Iterator<Item = Outing> {
        std::iter::successors(self.past().record(), |it| it.past.record()).map_while(|it| self.outing(it))
    }

    fn outing(&self, Record { gates, place, .. }: &Record) -> Option<Outing> {
        let (before, host) = (gates.clone(), self.hosted()?.1);
        Some(match place {
            Place::Elsewhere { giver, note } => {
                Outing { before, giver: *giver, through: None, note: Some(note.note()) }
            }
            Place::Here { peer, by, through, guard } => {
                // A move may part the two. It names no giver, so the reference is then only borrowed.
                let neighbour = host.vat.peer(peer).filter(|it| !Arc::ptr_eq(it, host));
                let seal = neighbour.and_then(|it| {
                    Membrane::new(&it, through.clone()).seal(self.identity()?, &Note::default())
                });
                Outing {
                    before,
                    giver: Caller { node: host.vat.key(), peer: *peer },
                    through: Some(Through { gates: through.clone(), by: *by, guard: guard.clone() }),
                    note: seal.map(|seal| Note { seal, ..Note::default() }),
                }
            }
        })
    }

    /// This local object, which has just its own gates, behind `gates` and with that past.
    pub fn with_outings(&self, gates: &Gates, outings: Vec<Outing>) -> grano_wire::Result<Cap> {
        let Some((object, host)) = self.hosted().filter(|_| !outings.is_empty()) else {
            return self.through_all(gates);
        };
        let is_here = |peer: &PublicKey| host.vat.peer(peer).is_some();
        let mut past = Past::Unknown;
        for Outing { before, giver, through, note } in outings.into_iter().rev() {
            let place = match (through.filter(|_| is_here(&giver.peer)), note) {
                (Some(Through { gates, by, guard }), _) => {
                    if giver.peer != host.key {
                        gates.note_neighbours_crossing();
                    }
                    Some(Place::Here { peer: giver.peer, by, through: gates, guard })
                }
                (None, note) => note.map(|note| Place::Elsewhere { giver, note: KeptNote::new(note) }),
            };
            let was = Cap::behind(object, past, self.gates().union(&before)?);
            past = place.map_or(Past::Unknown, |place| was.record_as_saved(place));
        }
        Ok(Cap::behind(object, past, self.gates().union(gates)?).held_by(self.holder()))
    }
}
