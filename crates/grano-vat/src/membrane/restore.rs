//! What goes back through the membrane that it came out of, to the very object that handed it out, is what it was.
//!
//! Otherwise an editor who renamed a document would tie it to her own access. That object regains only what it had,
//! so nothing is washed off in a box that a holder can reach another way. It goes by the peer's own record. For a
//! local object that is in the reference. For another node's it is a sealed [`Note`].

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use grano_proto::rules::{Rule, mark};
use grano_proto::{Change, Charge, Tab};
use grano_wire::{
    Error, GateId, GateName, Identity, KeptNote, Limit, NamedGate, Note, ObjectId, PublicKey, Result, Role,
    each, encode, put,
};

use crate::call::{Awaits, Promise};
use crate::cap::{Cap, Kind, Object, Remote};
use crate::gate::holding::is_answered;
use crate::gate::{Gate, Gates, Proof, Route};
use crate::membrane::Membrane;
use crate::turn::Caller;

/// What a local reference was before its gates last changed.
#[derive(Clone, Default, PartialEq)]
pub(crate) enum Past {
    #[default]
    Unknown,
    /// This object, of its own host's, handed it out with no gate or guard. That is usual, and takes no record.
    Bare(ObjectId),
    Recorded(Arc<Record>),
    /// Its holder has had it in each of these ways. See [`Cap::joined`].
    Several(Arc<Vec<Past>>),
}

pub(crate) struct Record {
    /// Of the gates, the past and the place.
    pub hash: u64,
    pub gates: Gates,
    pub past: Past,
    pub place: Place,
    /// It has been saved, with its account in place of each login and its original in place of each stand-in.
    was_saved: bool,
    /// Present if another node caused it.
    pub charge: Option<grano_proto::Charge>,
}

/// Where a reference went out through a membrane.
#[derive(PartialEq, Hash)]
pub(crate) enum Place {
    Here { peer: PublicKey, by: Option<ObjectId>, through: Gates, guard: Gates },
    Elsewhere { giver: Caller, note: KeptNote },
}

/// A seal starts with a hash of this length that says which membrane it is of. That decides only on borrowing.
const MEMBRANE_SEAL: usize = 4;

/// What all the instances of one saved or restored object go by.
#[derive(Clone)]
struct LastingName(ObjectId);

impl Cap {
    /// Makes this hosted object the same giver as all others of its peer that have this `name`.
    pub fn set_lasting_name(&self, name: &[u8]) {
        let Some((_, host)) = self.hosted() else { return };
        let hash = blake3::keyed_hash(&host.derive_secret("grano/5/giver"), name);
        let number = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"));
        self.keep_until_dropped(LastingName(ObjectId(number)));
    }
}

impl Object {
    /// What it goes by as the giver of a reference. That may come back after this instance has left memory.
    #[inline]
    pub(crate) fn giver(&self) -> ObjectId {
        self.keepsake().map_or(self.id(), |LastingName(name)| name)
    }
}

impl Past {
    pub(super) fn record(&self) -> Option<&Record> {
        self.each().iter().find_map(|it| if let Past::Recorded(record) = it { Some(&**record) } else { None })
    }

    pub(super) fn each(&self) -> &[Past] {
        if let Past::Several(pasts) = self { pasts } else { std::slice::from_ref(self) }
    }

    #[inline]
    pub fn hash(&self) -> u64 {
        match self {
            Past::Unknown => 0,
            Past::Bare(by) => by.0,
            Past::Recorded(record) => record.hash,
            Past::Several(pasts) => pasts.iter().map(Past::hash).fold(0, u64::wrapping_add),
        }
    }
}

impl PartialEq for Record {
    fn eq(&self, other: &Record) -> bool {
        self.hash == other.hash
            && self.gates == other.gates
            && self.place == other.place
            && self.was_saved == other.was_saved
            && self.past == other.past
    }
}

/// Making records. Each method is for a local object, before it gains the gates.
impl Cap {
    pub(crate) fn record(&self, place: Place, tab: Option<&Tab>) -> Past {
        Past::Recorded(Arc::new(self.new_record(place, tab)))
    }

    pub(super) fn record_as_saved(&self, place: Place) -> Past {
        Past::Recorded(Arc::new(Record { was_saved: true, ..self.new_record(place, None) }))
    }

    fn new_record(&self, place: Place, tab: Option<&Tab>) -> Record {
        let (gates, past) = (self.gates().clone(), self.past().clone());
        let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one((&gates, past.hash(), &place));
        let noted = if let Place::Elsewhere { note, .. } = &place { note.extra_bytes() } else { 0 };
        let charge = tab.map(|tab| tab.charge(size_of::<Record>() + 2 * size_of::<usize>() + noted));
        Record { hash, gates, past, place, was_saved: false, charge }
    }

    pub(crate) fn as_let_out(&self, membrane: &Membrane, guard: &Gates) -> Past {
        let Membrane { peer, gates, object: by, .. } = membrane;
        if guard.is_empty() && self.gates().is_empty() && membrane.hosts(self) {
            return by.map_or(Past::Unknown, Past::Bare);
        }
        // Whoever pays for the last record could vary that, and so have any number of these made.
        let charge = if let Past::Recorded(last) = self.past() { last.charge.as_ref() } else { None };
        let place = Place::Here { peer: peer.key, by: *by, through: gates.clone(), guard: guard.clone() };
        self.record(place, charge.map(Charge::tab))
    }

    pub(crate) fn as_let_out_elsewhere(&self, giver: Caller, note: Option<Note>, tab: &Tab) -> Past {
        note.map_or(Past::Unknown, |note| {
            self.record(Place::Elsewhere { giver, note: KeptNote::new(note) }, Some(tab))
        })
    }
}

/// Using them, for a giver on another node.
impl Cap {
    #[inline]
    pub(crate) fn note(&self) -> Option<Note> {
        match self.past() {
            Past::Recorded(record) if let Place::Elsewhere { note, .. } = &record.place => Some(note.note()),
            _ => None,
        }
    }

    /// Any node can have an export made under a peer's key, by saying that it hosts that peer.
    pub(crate) fn undo_crossing(&self, asker: Caller) -> Result<Cap> {
        let is_asker = |giver: Caller| {
            giver.peer == asker.peer && (giver.node == asker.node || !Rule::UndoAtGiversNodeOnly.holds())
        };
        match (self.object(), self.past()) {
            (Some(object), Past::Recorded(record))
                if let Place::Elsewhere { giver, .. } = record.place
                    && (is_asker(giver) || !Rule::UndoForGiverOnly.holds()) =>
            {
                Ok(Cap::behind(object, record.past.clone(), record.gates.clone()))
            }
            _ => Err(Error::refused("only the peer that put gates on a reference can take them off")),
        }
    }
}

fn name_of(gate: &Arc<Gate>) -> Option<GateName> {
    gate.name.get().map(|named| named.0)
}

/// What a seal says of a gate: its grant and whether it is a stand-in, or else its name. A note may be saved, and only the
/// first is the same whenever that grant is in use.
type Sealed = (u128, bool, Option<GateName>);

/// For borrowing, which may go by another node's word, and by any login of an account.
fn sealed_loosely(gate: &Arc<Gate>) -> Option<Sealed> {
    let is_stand_in = gate.is_stand_in() || gate.held_as().is_some_and(|it| it.id.is_stand_in());
    Some(if gate.is_lasting() { (gate.grant(), is_stand_in, None) } else { (0, false, Some(name_of(gate)?)) })
}

/// For restoring. A gate that has neither has let nothing out, and so matches no note.
fn sealed_exactly(gate: &Arc<Gate>) -> Sealed {
    match gate.spec().tag {
        tag @ 1.. if gate.is_lasting() => (tag, false, None),
        _ => (0, false, name_of(gate)),
    }
}

/// In a note's guard, this stands for the role that its hints name. Only the note's own writer reads it.
const ROLE: GateName = GateName { maker: PublicKey([0; 32]), id: GateId(0) };

/// In a note's guard, this comes before the gates that are only claimed. Its hints are their route.
const CLAIMED: GateName = GateName { id: GateId(1), ..ROLE };

/// A note's guard, as a run of the gates that have names, the proof of each, and its roles.
fn split_guard(guard: &[u8]) -> Result<(Vec<u8>, Vec<Proof>, Vec<Limit>)> {
    let (mut named, mut proofs, mut roles, mut next) = (Vec::new(), Vec::new(), Vec::new(), Proof::Proven);
    for gate in each::<NamedGate<'_>>(guard) {
        match gate? {
            NamedGate { name: ROLE, hints } => roles.push(Limit::Role(Role::named(hints)?)),
            NamedGate { name: CLAIMED, hints } => next = Proof::Claimed(Route(hints.parse().unwrap_or(0))),
            gate => {
                put(&gate, &mut named);
                proofs.push(next);
            }
        }
    }
    Ok((named, proofs, roles))
}

/// The innermost gates, except limits, which go by value.
fn nameable(gates: &Gates) -> impl Iterator<Item = &Arc<Gate>> {
    gates.innermost().into_iter().filter(|gate| gate.limit().is_none())
}

/// A reference that went out through the membrane by which it is coming in.
pub(crate) enum Comeback {
    /// The object that it is coming to handed it out. This is what it was then.
    Restored(Cap),
    ToAnother,
}

impl Membrane {
    /// `None` if no object of another node can have gone out through it.
    pub(super) fn seal(&self, object: Identity, note: &Note) -> Option<[u8; 16]> {
        let mut names = nameable(&self.gates).map(sealed_loosely).collect::<Option<Vec<_>>>()?;
        let mut exact = Vec::from_iter(nameable(&self.gates).map(sealed_exactly));
        exact.sort_unstable();
        // What has only limits from this membrane outlasts a restart here, so it must still be known after one.
        let expiry = self.gates.lasting_expiry(&self.peer.vat).map(|it| (it.date, it.id));
        let mut roles = Vec::from_iter(self.gates.roles());
        names.sort_unstable();
        roles.sort_unstable();
        let mut hasher = blake3::Hasher::new_keyed(&self.peer.derive_secret("grano/4/note"));
        let (mut seal, by) = ([0; 16], self.object.filter(|_| Rule::RestoreToGiverOnly.holds()));
        let (of_membrane, of_all) = seal.split_at_mut(MEMBRANE_SEAL);
        hasher.update(&encode(&(names, roles, expiry))).finalize_xof().fill(of_membrane);
        hasher
            .update(&encode(&(exact, object, by, &note.guard, &note.inherited)))
            .finalize_xof()
            .fill(of_all);
        Some(seal)
    }

    /// For an import that is going out from behind `guard`.
    pub fn note_for(&self, import: &Cap, guard: &Gates) -> Option<Note> {
        let vat = &self.peer.vat;
        let run = |gates: Vec<_>| if gates.is_empty() { Vec::new() } else { vat.lock().note_guards(&gates) };
        let roles = guard.roles().map(|role| NamedGate { name: ROLE, hints: role.as_str() });
        let (outline, route) = (guard.outline(), guard.route());
        let [mut guard, claimed] = [true, false].map(|is_proven| {
            let gates = outline.iter().filter(|(_, proof)| (*proof == Proof::Proven) == is_proven);
            let gates = gates.filter(|(gate, _)| gate.role().is_none());
            run(gates.map(|&(gate, _)| (vat.name(gate), gate.clone())).collect())
        });
        if !claimed.is_empty() && Rule::NotesKeepClaims.holds() {
            put(&NamedGate { name: CLAIMED, hints: &route.0.to_string() }, &mut guard);
        }
        guard.extend(claimed);
        roles.for_each(|role| put(&role, &mut guard));
        nameable(&self.gates).for_each(|gate| _ = vat.name(gate));
        let inherited = run(import.inherited().map(|it| vat.name_all(&it.guard.gates)).unwrap_or_default());
        let note = Note { guard, inherited, seal: [0; 16] };
        Some(Note { seal: self.seal(import.identity()?, &note)?, ..note })
    }

    /// The seal that a note would have if this membrane's object had written it, if the note is this membrane's.
    fn own_seal(&self, object: Identity, note: &Note) -> Option<[u8; 16]> {
        self.seal(object, note).filter(|seal| seal[..MEMBRANE_SEAL] == note.seal[..MEMBRANE_SEAL])
    }

    /// Whether its very object has written that note. `None` unless the note is this membrane's.
    fn has_written(&self, object: Identity, note: &Note) -> Option<bool> {
        let seal = self.own_seal(object, note)?;
        let former = self.formerly.and_then(|id| self.clone().at(Some(id)).own_seal(object, note));
        let is_noted = |seal| u128::from_le_bytes(seal) == u128::from_le_bytes(note.seal);
        Some(self.may_restore() && (is_noted(seal) || former.is_some_and(is_noted)))
    }

    /// `import` as its note says that it was, and its guard then. This node may have stopped holding those gates.
    fn as_noted(&self, import: &Cap, remote: &Remote, note: &Note) -> Result<(Cap, Gates)> {
        let hold = |run: &[u8]| match run {
            [] => Ok(Vec::new()),
            run => remote.session.vat.lock().noted_guards(remote.import(), run),
        };
        // The note says what it had inherited, since whoever brings it back may have left that out.
        let (named, proofs, roles) = split_guard(&note.guard)?;
        let (guard, inherited) = (hold(&named)?, hold(&note.inherited)?);
        let mut guard = guard.iter().zip(proofs);
        let gates =
            guard.try_fold(Gates::default(), |gates, ((_, gate), proof)| gates.with_as(gate, proof))?;
        let gates = gates.limited(&roles, &self.peer.vat)?;
        if is_answered(&gates) {
            return Ok((self.peer.take_import(import, Some(Change::Back), inherited), gates));
        }
        // A new hold only looks open, so nothing is taken off before its maker's word.
        let ((restored, resolver), peer) = (Cap::promise(), self.peer.clone());
        let (import, awaited) = (import.clone(), gates.clone());
        let restore = async move {
            let back = |()| peer.take_import(&import, Some(Change::Back), inherited);
            // Messages may have passed the guard meanwhile, and only a break stops those.
            let is_open = |()| awaited.failure(peer.vat.now()).map_or(Ok(()), Err);
            resolver
                .resolve(peer.await_makers(&awaited).await.and_then(is_open).map_or_else(Cap::broken, back));
        };
        self.peer.spawn(restore).detach();
        Ok((restored, gates))
    }

    /// Whether a promise is known to bring nothing that went out through this membrane.
    pub fn is_new_to(&self, promise: &Promise) -> bool {
        match &promise.awaits {
            Awaits::Gift(Some(noted)) => self.own_seal(noted.0, &noted.1).is_none(),
            Awaits::Gift(None) => true,
            Awaits::Answer | Awaits::Original | Awaits::Arrival(_) | Awaits::Offer(_) | Awaits::Move => false,
        }
    }

    /// Otherwise a viewer could hand a child back to a method that writes to its argument.
    fn may_restore(&self) -> bool {
        self.object.is_some() && (!self.gates.has_role() || !Rule::RoleRestoresNothing.holds())
    }

    fn is_giver(&self, by: Option<ObjectId>) -> bool {
        let is_it = by == self.object || by.is_some() && by == self.formerly;
        self.may_restore() && (is_it || !Rule::RestoreToGiverOnly.holds())
    }

    /// For a local reference whose last crossing is `record`: its guard then, if this very object handed it out.
    /// The outer `None` is for one that did not go out through this membrane.
    fn guard_at_giver(&self, cap: &Cap, record: &Record) -> Option<Option<Gates>> {
        match &record.place {
            Place::Here { peer, by, through, guard } if *peer == self.peer.key => {
                let accounts = || self.gates.part(self.gates.iter().filter(|it| it.account().is_none()));
                if through.is_same_set(&self.gates) || record.was_saved && through.is_same_set(&accounts()) {
                    return Some(self.is_giver(*by).then(|| guard.clone()));
                }
                let shares = record.was_saved.then(|| through.shares())?;
                (!shares.is_empty() && shares == self.gates.shares()).then_some(None)
            }
            // This peer and the object's have come together since.
            Place::Elsewhere { giver, note } if giver.peer == self.peer.key => {
                let note = note.note();
                Some(
                    (self.has_written(cap.identity()?, &note)? && note.gate_bytes() == 0)
                        .then(Gates::default),
                )
            }
            _ => None,
        }
    }

    /// `None` unless this peer let `cap`, which has no guard, out through this membrane.
    pub fn comeback(&self, cap: &Cap) -> Option<Comeback> {
        // All who have a role share its gate, so roles alone are no share that anything could come back through.
        if self.gates.roles().count() == self.gates.len() && self.gates.has_role() && !self.may_restore() {
            return None;
        }
        let was = match &cap.0 {
            Kind::Gated(gated) => match &gated.past {
                Past::Several(pasts) => {
                    let by = |past: &Past| {
                        self.comeback(&Cap::behind(&gated.object, past.clone(), gated.gates.clone()))
                    };
                    return pasts.iter().filter_map(by).max_by_key(|it| matches!(it, Comeback::Restored(_)));
                }
                Past::Recorded(record) => {
                    let was = || Cap::behind(&gated.object, record.past.clone(), record.gates.clone());
                    self.guard_at_giver(cap, record)?.map(|guard| (was(), guard))
                }
                _ if !self.hosts(cap) || !gated.gates.membranes().is_same_set(&self.gates) => return None,
                Past::Bare(by) if self.is_giver(Some(*by)) => {
                    Some((Cap(Kind::Object(gated.object.clone())), Gates::default()))
                }
                // No object handed out the one that the membrane was made for.
                _ => None,
            },
            Kind::Remote(remote) => {
                // Most membranes let nothing of another node's out, and those take no lock here.
                let newest = self.gates.iter().next()?;
                if newest.limit().is_none() && newest.account().is_none() {
                    name_of(newest)?;
                }
                let note = &remote.session.vat.lock().note_of(remote.import())?;
                self.has_written(cap.identity()?, note)?.then(|| {
                    self.as_noted(cap, remote, note)
                        .unwrap_or_else(|why| (Cap::broken(why), Gates::default()))
                })
            }
            _ => return None,
        };
        Some(was.map_or(Comeback::ToAnother, |(was, guard)| {
            mark("a reference was restored");
            let was = self.peer.hold(&was).unwrap_or(was);
            Comeback::Restored(if Rule::RestoreGuard.holds() {
                was.guarded_for_good(&self.peer, guard)
            } else {
                was
            })
        }))
    }
}
