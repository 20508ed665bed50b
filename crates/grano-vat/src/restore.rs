//! What goes back through the membrane that it came out of, to the peer that let it out, is what it was.
//!
//! Otherwise an editor who moved a document would tie it to her own access. But a holder must not be able to wash
//! a gate off in a box of his own, so this happens only [inside](Membrane::is_inside) the share, and only by the
//! peer's own record. For a local object that is in the reference. For another node's it is a sealed [`Note`].

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use grano_proto::Change;
use grano_proto::rules::{Rule, mark};
use grano_wire::{Error, GateName, Identity, Note, PublicKey, Result, encode};

use crate::gate::{Gate, Gates};
use crate::model::{Awaits, Cap, Kind, Membrane, Past, Place, Promise, Record};

impl Past {
    #[inline]
    pub fn hash(&self) -> u64 {
        if let Past::Recorded(record) = self { record.hash } else { 0 }
    }
}

/// Making records. Each method is for a local object, before it gains the gates.
impl Cap {
    pub(crate) fn is_inside(&self) -> bool {
        match self.past() {
            _ if !Rule::RestoreInsideOnly.holds() => true,
            Past::Unknown => false,
            Past::Bare => true,
            Past::Recorded(record) => record.is_inside,
        }
    }

    fn record(&self, by: Option<PublicKey>, is_inside: bool, place: Place) -> Past {
        let (gates, past) = (self.gates().clone(), self.past().clone());
        let hash =
            BuildHasherDefault::<DefaultHasher>::new().hash_one((by, is_inside, &gates, past.hash(), &place));
        Past::Recorded(Arc::new(Record { hash, by, is_inside, gates, past, place }))
    }

    /// Whether nothing that it has been through so far rules out its being inside, once it is behind `added` too.
    ///
    /// A holder can mint a grant for a box of his own under the one that he came by. If the shared folder were
    /// inside that as well, the two would be behind the same gates, and documents could be moved into the box.
    fn may_be_inside(&self, added: &Gates) -> bool {
        let own = self.gates().membranes();
        let is_apart = || own.union(added).is_ok_and(|both| both.len() == own.len() + added.len());
        own.is_empty() || self.is_inside() && (is_apart() || !Rule::InsideUnrelatedOnly.holds())
    }

    /// For the object that a membrane is made for, which will then be behind `gates`.
    ///
    /// If it was behind a membrane already it is never restored. That would leave its owner calling it through her
    /// own grant, and so taking what holders had brought in with no guard on it.
    pub(crate) fn as_root_of(&self, gates: &Gates) -> Past {
        if self.gates().is_empty() {
            return Past::Bare;
        }
        let is_reshared = self.gates().has_membrane() && Rule::ResharedRootStays.holds();
        let through = if is_reshared { Gates::NONE } else { gates.membranes() }.clone();
        self.record(None, true, Place::Here { through, guard: Gates::default() })
    }

    pub(crate) fn as_let_out(&self, membrane: &Membrane, guard: &Gates) -> Past {
        if !membrane.is_inside {
            return Past::Unknown;
        } else if guard.is_empty() && self.gates().is_empty() && membrane.hosts(self) {
            return Past::Bare;
        }
        let place = Place::Here { through: membrane.gates.clone(), guard: guard.clone() };
        self.record(Some(membrane.peer.key), guard.is_empty() && self.may_be_inside(&membrane.gates), place)
    }

    pub(crate) fn as_let_out_elsewhere(
        &self,
        giver: PublicKey,
        note: Option<Note>,
        added: &Gates,
        is_by_maker: bool,
    ) -> Past {
        let Some(note) = note else { return Past::Unknown };
        let is_inside = is_by_maker && note.guard.is_none() && self.may_be_inside(added);
        self.record(Some(giver), is_inside, Place::Elsewhere(note))
    }
}

/// Using them, for a giver on another node.
impl Cap {
    #[inline]
    pub(crate) fn note(&self) -> Option<Note> {
        match self.past() {
            Past::Recorded(record) if let Place::Elsewhere(note) = record.place => Some(note),
            _ => None,
        }
    }

    pub(crate) fn undo_crossing(&self, giver: PublicKey) -> Result<Cap> {
        match (self.object(), self.past()) {
            (Some(object), Past::Recorded(record))
                if self.note().is_some() && (record.by == Some(giver) || !Rule::UndoForGiverOnly.holds()) =>
            {
                Ok(Cap::behind(object, record.past.clone(), record.gates.clone()))
            }
            _ => Err(Error::refused("only the peer that put gates on a reference can take them off")),
        }
    }
}

fn name_of(gate: &Arc<Gate>) -> Option<GateName> {
    gate.name.get().map(|(name, _)| *name)
}

impl Membrane {
    /// `None` if no object of another node has gone out through it.
    fn seal(&self, object: Identity, guard: Option<GateName>) -> Option<[u8; 16]> {
        let mut names = self.gates.innermost().into_iter().map(name_of).collect::<Option<Vec<_>>>()?;
        names.sort_unstable();
        let hash =
            blake3::keyed_hash(&self.peer.derive_secret("grano/3/note"), &encode(&(names, object, guard)));
        hash.as_bytes().first_chunk().copied()
    }

    /// For an import that is going out from behind `guard`.
    pub fn note_for(&self, import: &Cap, guard: &Gates) -> Option<Note> {
        let guard = match guard.innermost()[..] {
            _ if !self.is_inside => return None,
            [] => None,
            [gate] => Some(self.peer.vat.name(gate)),
            _ => return None,
        };
        self.gates.innermost().into_iter().for_each(|gate| _ = self.peer.vat.name(gate));
        Some(Note { guard, seal: self.seal(import.identity()?, guard)? })
    }

    /// The guard that an object had when it went out, if this note is the membrane's own.
    fn read_note(&self, object: Identity, note: Note) -> Option<Gates> {
        let seal = u128::from_le_bytes(self.seal(object, note.guard)?);
        (seal == u128::from_le_bytes(note.seal)).then_some(())?;
        match note.guard {
            // The name of a held gate that has closed may stand for a new hold, which only looks open.
            Some(name) => {
                Gates::NONE.with(&self.peer.vat.gate_named(name).filter(|it| it.is_answered())?).ok()
            }
            None => Some(Gates::default()),
        }
    }

    /// Whether a promise is known to bring nothing that went out through this membrane.
    pub fn is_new_to(&self, promise: &Promise) -> bool {
        match &promise.awaits {
            Awaits::Gift(Some(noted)) => self.read_note(noted.0, noted.1).is_none(),
            Awaits::Gift(None) => true,
            Awaits::Answer | Awaits::Original | Awaits::Arrival | Awaits::Offer(_) => false,
        }
    }

    #[inline]
    pub fn restores(&self) -> bool {
        self.is_inside && Rule::Restore.holds()
    }

    /// What a reference that has come in was when it went out, if it did.
    pub fn restore(&self, cap: &Cap) -> Option<Cap> {
        let (was, guard) = match &cap.shortest().0 {
            Kind::Gated(gated) => match &gated.past {
                Past::Bare if gated.gates.is_same_set(&self.gates) && self.hosts(cap) => {
                    (Cap(Kind::Object(gated.object.clone())), Gates::default())
                }
                Past::Recorded(record)
                    if let Place::Here { through, guard } = &record.place
                        && through.is_same_set(&self.gates)
                        && record.by.map_or_else(|| self.hosts(cap), |by| by == self.peer.key) =>
                {
                    (Cap::behind(&gated.object, record.past.clone(), record.gates.clone()), guard.clone())
                }
                _ => return None,
            },
            Kind::Remote(remote) => {
                // Most membranes let nothing of another node's out, and those take no lock here.
                name_of(self.gates.iter().next()?)?;
                let note = remote.session.vat.lock().note_of(remote.import())?;
                let guard = self.read_note(cap.identity()?, note)?;
                (self.peer.take_import(cap.shortest(), Some(Change::Back)), guard)
            }
            _ => return None,
        };
        mark("a reference was restored");
        Some(if Rule::RestoreGuard.holds() { was.guarded_for_good(&self.peer, guard) } else { was })
    }
}
