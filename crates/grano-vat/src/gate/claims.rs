//! Which of a set's gates may entitle.
//!
//! Any node that has learnt a gate's name can have it put on a reference. Such a gate is only *claimed*: it restricts
//! as any other does, but says nothing of whose access this is. A gate is *proven* if its own maker has put it on.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use grano_proto::rules::Rule;
use grano_wire::Result;

use super::Route;
use super::model::{Gate, Gates, Row};

/// Whether a gate is in a set on its maker's word.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proof {
    /// It only restricts.
    Claimed(Route),
    /// It may entitle too.
    Proven,
}

impl Proof {
    /// A claim that no other node has made.
    pub const CLAIMED: Proof = Proof::Claimed(Route::NONE);

    /// Present in a claim.
    pub(crate) fn route(self) -> Option<Route> {
        if let Proof::Claimed(route) = self { Some(route) } else { None }
    }

    /// Itself if it is a claim, and otherwise one.
    fn as_claim(self) -> Proof {
        Proof::Claimed(self.route().unwrap_or_default())
    }

    /// Each has another, since no route is 2.
    pub(super) fn number(self) -> u64 {
        self.route().map_or(2, |route| route.0)
    }
}

/// The gates of a set that are not merely claimed. Whatever says who a caller is, or what is hers, reads only these.
#[derive(Clone, Copy)]
pub struct Proven<'a>(&'a Gates);

impl<'a> Proven<'a> {
    /// In the order of [`Gates::iter`].
    pub fn iter(self) -> impl Iterator<Item = &'a Arc<Gate>> {
        self.0.rows().filter(|row| row.proof == Proof::Proven).map(|row| &row.gate)
    }

    /// Those that have a tag.
    pub fn tags(self) -> impl Iterator<Item = &'a Arc<Gate>> {
        self.iter().filter(|gate| gate.spec.tag != 0)
    }

    /// Whether these, or their makers, answer for all the grants of the whole set.
    ///
    /// Another node answers for whatever lies behind a share of its own, which no other holder has.
    pub fn answer_for_all(self) -> bool {
        if !self.0.has_claim() {
            return true;
        }
        let claimed = self.0.rows().filter(|row| row.proof != Proof::Proven).map(|row| &row.gate);
        let mut claimed: BTreeSet<_> = claimed.flat_map(|gate| gate.grants()).collect();
        if self.iter().any(|gate| gate.is_held() && gate.grants().any(|id| !claimed.contains(&id))) {
            return true;
        }
        // One that is another's ancestor here has come with that.
        for (gate, _) in self.0.outline().into_iter().filter(|(_, proof)| *proof == Proof::Proven) {
            gate.spec
                .parents
                .iter()
                .chain([gate])
                .flat_map(|it| it.grants())
                .for_each(|id| _ = claimed.remove(&id));
        }
        claimed.is_empty()
    }
}

impl Gate {
    /// What its row says, if it is added with `proof`.
    pub(super) fn proof_in_a_set(&self, proof: Proof) -> Proof {
        match self.held_as() {
            Some(name) if name.id.is_stand_in() => proof.as_claim(),
            None if self.is_stand_in => proof.as_claim(),
            // It entitles to nothing, so sets that differ only here are one.
            None if self.spec.tag == 0 => Proof::Proven,
            _ => proof,
        }
    }
}

impl Gates {
    /// Its gates that may entitle.
    pub fn proven(&self) -> Proven<'_> {
        Proven(self)
    }

    #[inline]
    pub(crate) fn has_claim(&self) -> bool {
        self.row().is_some_and(|row| row.has_claim)
    }

    /// The same gates, none of which is [proven](Self::proven).
    pub fn claimed(&self) -> Gates {
        self.with_proofs(|row| row.proof.as_claim())
    }

    /// The same, all by this route.
    pub fn claimed_by(&self, route: Route) -> Gates {
        self.with_proofs(|_| Proof::Claimed(route))
    }

    /// This set, and `gate` with its ancestors. Those of a claimed gate are claimed too.
    pub fn with_as(&self, gate: &Arc<Gate>, proof: Proof) -> Result<Gates> {
        match proof {
            Proof::Proven => self.with(gate),
            Proof::Claimed(route) => self.union(&gate.spec.parents.claimed_by(route).add(gate, proof)?),
        }
    }

    /// The fewest gates from which [`Gates::with_as`] makes this set again, in the order of [`Gates::iter`].
    ///
    /// They are the innermost, and those whose proof an inner one does not bring along.
    pub fn outline(&self) -> Vec<(&Arc<Gate>, Proof)> {
        let (mut ancestors, mut found) = (BTreeMap::new(), Vec::new());
        for row in self.rows() {
            let is_proven = row.proof == Proof::Proven;
            if ancestors.get(&row.gate.serial).is_none_or(|&was_proven: &bool| is_proven && !was_proven) {
                for parent in row.gate.spec.parents.rows() {
                    let brought =
                        parent.gate.proof_in_a_set(if is_proven { parent.proof } else { row.proof });
                    *ancestors.entry(parent.gate.serial).or_default() |= brought == Proof::Proven;
                }
                found.push((&row.gate, row.proof));
            }
        }
        found
    }

    /// Some of its gates with their ancestors, each with the proof that it has here.
    pub fn part<'a>(&self, gates: impl IntoIterator<Item = &'a Arc<Gate>>) -> Gates {
        let part = gates.into_iter().try_fold(Gates::default(), |part, gate| part.with(gate));
        let part = part.expect("a part is no larger than the whole");
        let has_claim = (self.has_claim() || part.has_claim()) && Rule::PartsKeepClaims.holds();
        if has_claim { part.proven_as_in(&[self]) } else { part }
    }

    /// The same gates, each with the best proof that it has in any of `sets`. Of two claims, the first counts.
    pub(super) fn proven_as_in(self, sets: &[&Gates]) -> Gates {
        let mut best = BTreeMap::new();
        for row in sets.iter().flat_map(|set| set.rows()) {
            let known = best.entry(row.gate.serial).or_insert(row.proof);
            if row.proof == Proof::Proven {
                *known = Proof::Proven;
            }
        }
        let proof = |row: &Row| best.get(&row.gate.serial).copied().unwrap_or(Proof::CLAIMED);
        if self.rows().all(|row| row.proof == proof(row)) { self } else { self.with_proofs(proof) }
    }

    fn with_proofs(&self, proof: impl Fn(&Row) -> Proof) -> Gates {
        let mut oldest_first = Vec::from_iter(self.rows()).into_iter().rev();
        let set = oldest_first.try_fold(Gates::default(), |set, row| set.add(&row.gate, proof(row)));
        set.expect("it is no larger than before")
    }
}
