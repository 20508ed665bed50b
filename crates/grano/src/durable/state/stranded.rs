//! Finds the unknown parts of a record that no save could carry, because they tell items or keys apart.
//!
//! A set loses items that differ only in what this program ignores, and a map's key loses what identified it.
//! A part counts as ignored if the record loads as the same value with that part spoiled.

use std::collections::{BTreeMap, HashSet};

use super::tree::Tree;
use super::unknown::{SPOILED_NAME, SPOILED_VALUE, identities, origins};
use crate::codec::head::Head;

/// The name of such a part. `loads_the_same` judges another record in place of `stored`.
pub fn find(stored: &Tree<'_>, known: &Tree<'_>, loads_the_same: impl Fn(Vec<u8>) -> bool) -> Option<String> {
    let mut suspects = Suspects::default();
    suspects.compare(stored, known);
    let is_ignored = |names: &[&[u8]], values: &[&[u8]]| loads_the_same(spoil(stored.bytes, names, values));
    let found = suspects.0.into_iter().find(|((role, _), Places { names, values })| match role {
        Role::Field => is_ignored(&[], values),
        Role::Variant => is_ignored(names, &[]),
        // A struct would ignore the value too, and its unknown fields can be carried.
        Role::Key => is_ignored(names, &[]) && !is_ignored(names, values),
    });
    found.map(|((_, name), _)| name.to_owned())
}

/// What a name may be, that was stored and is not written again.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Role {
    Field,
    Variant,
    /// A variant that is a map's key.
    Key,
}

/// Where a name is in the stored bytes, and the values that go with it.
#[derive(Default)]
struct Places<'a> {
    names: Vec<&'a [u8]>,
    values: Vec<&'a [u8]>,
}

#[derive(Default)]
struct Suspects<'a>(BTreeMap<(Role, &'a str), Places<'a>>);

impl<'a> Suspects<'a> {
    /// A collection that only lacks something was filtered as it loaded. One that has something else in its
    /// place, or a twin, was misread.
    fn compare(&mut self, stored: &Tree<'a>, known: &Tree<'_>) {
        match (stored.head, known.head) {
            _ if stored.hash == known.hash => {}
            (Head::Map(_), Head::Map(_)) => {
                let (stored_values, known_values) = (stored.by_key(), known.by_key());
                let has_stand_in = known_values.keys().any(|key| !stored_values.contains_key(key));
                let written = hashes(known.entries().map(|(key, _)| key));
                for (key, value) in stored.entries() {
                    match known_values.get(&key.hash) {
                        Some(known) => self.compare(value, known),
                        None if key.text().is_none() => self.search(key, &written, true, has_stand_in),
                        None if has_stand_in => self.note(Role::Key, key, Some(value)),
                        None => {}
                    }
                }
            }
            (Head::List(count), Head::List(fewer)) => {
                let origins = origins(&stored.parts, &known.parts);
                for (origin, item) in origins.iter().zip(&known.parts) {
                    origin.iter().for_each(|origin| self.compare(origin, item));
                }
                if fewer < count {
                    self.search_merged(stored, known, origins.iter().any(Option::is_none));
                }
            }
            _ => {}
        }
    }

    fn search_merged(&mut self, stored: &Tree<'a>, known: &Tree<'_>, has_stand_in: bool) {
        let (identity, written) = (identities(&stored.parts, &known.parts), hashes(known.parts.iter()));
        let mut surplus = BTreeMap::<_, isize>::new();
        stored.parts.iter().for_each(|item| *surplus.entry(identity(item)).or_default() += 1);
        known.parts.iter().for_each(|item| *surplus.entry(identity(item)).or_default() -= 1);
        let kept: HashSet<_> = known.parts.iter().map(&identity).collect();
        for item in stored.parts.iter().filter(|item| surplus[&identity(item)] > 0) {
            self.search(item, &written, kept.contains(&identity(item)), has_stand_in);
        }
    }

    /// Notes the names in an item or a key that are not among those `written`.
    fn search(&mut self, part: &Tree<'a>, written: &HashSet<u64>, fields: bool, variants: bool) {
        if part.is_map() {
            for (key, value) in part.entries() {
                match written.contains(&key.hash) {
                    true => self.search(value, written, fields, variants),
                    false if fields => self.note(Role::Field, key, Some(value)),
                    false => {}
                }
            }
        } else {
            if variants && !written.contains(&part.hash) {
                self.note(Role::Variant, part, None);
            }
            part.parts.iter().for_each(|item| self.search(item, written, fields, variants));
        }
    }

    fn note(&mut self, role: Role, name: &Tree<'a>, value: Option<&Tree<'a>>) {
        if let Some(text) = name.text() {
            let places = self.0.entry((role, text)).or_default();
            places.names.push(name.bytes);
            places.values.extend(value.map(|value| value.bytes));
        }
    }
}

fn hashes<'t>(trees: impl Iterator<Item = &'t Tree<'t>>) -> HashSet<u64> {
    let mut hashes = HashSet::new();
    trees.for_each(|tree| tree.walk(&mut |part| _ = hashes.insert(part.hash)));
    hashes
}

/// The names and the values are slices of `record`, and do not overlap.
fn spoil(record: &[u8], names: &[&[u8]], values: &[&[u8]]) -> Vec<u8> {
    let parts = names.iter().map(|name| (name, SPOILED_NAME));
    let parts = parts.chain(values.iter().map(|value| (value, SPOILED_VALUE)));
    let start = |part: &[u8]| part.as_ptr().addr() - record.as_ptr().addr();
    let (mut out, mut copied) = (Vec::new(), 0);
    for (at, (length, head)) in
        BTreeMap::from_iter(parts.map(|(part, head)| (start(part), (part.len(), head))))
    {
        out.extend(&record[copied..at]);
        head.write(&mut out);
        copied = at + length;
    }
    out.extend(&record[copied..]);
    out
}
