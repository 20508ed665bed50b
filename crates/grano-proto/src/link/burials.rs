//! When to sweep a link's exports for dead ones. Nothing tells the link that a gate has closed.

use grano_wire::Time;

/// With more sets of gates than this, every look is a sweep.
const LISTED: usize = 16;

pub struct Burials<G> {
    /// The next look, if any export is behind gates.
    pub due: Option<Time>,
    /// The sets that its exports are behind, by their numbers.
    sets: Vec<(u64, G)>,
}

impl<G> Burials<G> {
    pub fn new() -> Self {
        Burials { due: None, sets: Vec::new() }
    }

    #[inline]
    pub fn note(&mut self, number: u64, set: impl FnOnce() -> G) {
        if self.sets.len() <= LISTED && self.sets.iter().all(|listed| listed.0 != number) {
            self.sets.push((number, set()));
        }
    }

    /// Whether no export can be dead.
    pub fn are_needless(&self, is_dead: impl Fn(&G) -> bool) -> bool {
        self.sets.len() <= LISTED && !self.sets.iter().any(|(_, set)| is_dead(set))
    }
}
