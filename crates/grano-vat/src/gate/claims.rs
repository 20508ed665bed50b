//! Which of a set's gates may entitle.
//!
//! Any node that has learnt a gate's name can have it put on a reference. Such a gate is only *claimed*: it restricts
//! as any other does, but says nothing of whose access this is. A gate is *proven* if its own maker has put it on.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use grano_proto::rules::Rule;
use grano_wire::Result;

use super::model::{Gate, Gates};

/// Whether a gate is in a set on its maker's word. The better of two is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Proof {
    /// It only restricts.
    Claimed,
    /// It may entitle too.
    Proven,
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
        let claimed = self.0.rows().filter(|row| row.proof == Proof::Claimed).map(|row| &row.gate);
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
            Some(name) if name.id.is_stand_in() => Proof::Claimed,
            None if self.is_stand_in => Proof::Claimed,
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
        self.with_proofs(|_| Proof::Claimed)
    }

    /// This set, and `gate` with its ancestors. Those of a claimed gate are claimed too.
    pub fn with_as(&self, gate: &Arc<Gate>, proof: Proof) -> Result<Gates> {
        match proof {
            Proof::Proven => self.with(gate),
            Proof::Claimed => self.union(&gate.spec.parents.claimed().add(gate, proof)?),
        }
    }

    /// The fewest gates from which [`Gates::with_as`] makes this set again, in the order of [`Gates::iter`].
    ///
    /// They are the innermost, and those whose proof an inner one does not bring along.
    pub fn outline(&self) -> Vec<(&Arc<Gate>, Proof)> {
        let (mut ancestors, mut found) = (BTreeMap::new(), Vec::new());
        for row in self.rows() {
            if ancestors.get(&row.gate.serial).is_none_or(|&known| known < row.proof) {
                for parent in row.gate.spec.parents.rows() {
                    let brought = parent.gate.proof_in_a_set(parent.proof.min(row.proof));
                    let known = ancestors.entry(parent.gate.serial).or_insert(brought);
                    *known = brought.max(*known);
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

    /// The same gates, each with the best proof that it has in any of `sets`.
    pub(super) fn proven_as_in(self, sets: &[&Gates]) -> Gates {
        let proven: BTreeSet<_> =
            sets.iter().flat_map(|set| set.proven().iter()).map(|it| it.serial).collect();
        let proof = |gate: &Gate| if proven.contains(&gate.serial) { Proof::Proven } else { Proof::Claimed };
        if self.rows().all(|row| row.proof == proof(&row.gate)) { self } else { self.with_proofs(proof) }
    }

    fn with_proofs(&self, proof: impl Fn(&Gate) -> Proof) -> Gates {
        let mut oldest_first = Vec::from_iter(self.iter()).into_iter().rev();
        let set = oldest_first.try_fold(Gates::default(), |set, gate| set.add(gate, proof(gate)));
        set.expect("it is no larger than before")
    }
}
