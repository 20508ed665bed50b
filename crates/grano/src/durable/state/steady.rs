//! Compares a copy with a value that is written differently each time, as one with an age in it is.

use std::collections::HashMap;

use super::fingerprint::hash;
use super::record::Record;
use super::tree::Tree;
use crate::codec::outline::Form;

/// Whether the copy has all that stayed the same between the value's `first` encoding, which it was made from, and its `last`.
///
/// The copy must be encoded between the two. An age that reads the same in both then does in the copy too.
pub fn is_kept(first: &Record, copy: &Record, last: &Record) -> bool {
    let [first, copy, last] = [first, copy, last].map(|record| {
        let mut sums = HashMap::new();
        add(&record.tree(), 0, &mut sums);
        sums
    });
    let is_kept = |path| first.get(path) != last.get(path) || first.get(path) == copy.get(path);
    first.keys().chain(copy.keys()).all(is_kept)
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
