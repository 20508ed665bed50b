//! Compares a copy with a value that is written differently each time, as one with an age in it is.

use std::collections::{HashMap, HashSet};

use super::fingerprint::hash;
use super::record::Record;
use super::tree::Tree;
use crate::codec::outline::Form;

/// What stays the same from one encoding of a value to the next.
pub struct Steady {
    last: HashMap<u64, u64>,
    changing: HashSet<u64>,
}

impl Steady {
    pub fn of(earlier: &[&Record], last: &Record) -> Self {
        let (last, earlier) = (sums(last), earlier.iter().flat_map(|record| sums(record)));
        let changing = earlier.filter(|(path, sum)| last.get(path).is_some_and(|now| now != sum));
        Self { changing: changing.map(|(path, _)| path).collect(), last }
    }

    pub fn is_all(&self) -> bool {
        self.changing.is_empty()
    }

    /// The copy must be made from the first encoding, and encoded before the last. An age that reads the same in both
    /// then does in the copy too.
    pub fn is_kept_in(&self, copy: &Record) -> bool {
        let copy = sums(copy);
        let is_kept = |path| self.changing.contains(path) || self.last.get(path) == copy.get(path);
        self.last.keys().chain(copy.keys()).all(is_kept)
    }
}

fn sums(record: &Record) -> HashMap<u64, u64> {
    let mut sums = HashMap::new();
    add(&record.tree(), 0, &mut sums);
    sums
}

/// Sums the scalars by the fields that lead to them. A collection's members share a path, since a copy's may be in another order.
fn add(part: &Tree<'_>, path: u64, sums: &mut HashMap<u64, u64>) {
    if part.parts.is_empty() {
        let sum = sums.entry(path).or_default();
        *sum = sum.wrapping_add(part.hash);
    } else if part.is_struct() {
        part.entries().for_each(|(key, value)| add(value, hash((path, key.hash)), sums));
    } else if part.form() == Some(Form::Tuple) {
        part.parts.iter().enumerate().for_each(|(place, item)| add(item, hash((path, place)), sums));
    } else {
        part.members()
            .flat_map(|it| it.iter().enumerate())
            .for_each(|(place, it)| add(it, hash((path, place)), sums));
    }
}
