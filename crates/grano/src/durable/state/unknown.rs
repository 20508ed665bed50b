//! Finds what another version of the program saved in a record, and this one has no place for.
//!
//! That is a field which it ignores, a variant's name which it reads as `#[serde(other)]`, or digits that its
//! float has no room for. A field that it reads but does not write, as with an alias or a migration, is not unknown.

use std::collections::{BTreeSet, HashMap, HashSet, VecDeque};

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::fingerprint::{self, hash};
use super::record::Record;
use super::stranded;
use super::tree::Tree;
use crate::codec::Spelling;
use crate::codec::head::Head;

/// Only code that ignores a value can load this in its place.
pub const SPOILED_VALUE: Head<'static> = Head::Extension(i8::MAX, &[]);
pub const SPOILED_NAME: Head<'static> = Head::Text(b"\0no such variant");

/// A record with its unknown parts, and without. Their lists are in the same order.
#[derive(Clone)]
pub struct Unknown {
    pub full: Record,
    pub known: Record,
    /// The name of a part that cannot be carried. Then `full` is the record as it was stored, and must stay so.
    pub stranded: Option<String>,
}

/// What to do with a part that was stored, and that the value does not write again.
#[derive(Clone, Copy, PartialEq)]
enum Treat {
    Drop,
    Keep,
    /// Puts in its place something that only code which ignores it can load.
    Spoil,
}

impl Unknown {
    /// `value` was decoded from `stored`, and encodes as `known`.
    pub fn find<T: Serialize + DeserializeOwned>(stored: &Record, known: &Record, value: &T) -> Option<Self> {
        if stored.bytes == known.bytes {
            return None;
        }
        let trees = (Tree::parse(&stored.bytes), Tree::parse(&known.bytes));
        let print = |value: &T| fingerprint::comparable(value, known.depth.nesting()).ok();
        let loads_as = |record: Record| record.decode(&[]).ok().and_then(|copy| print(&copy));
        let mut expected = print(value);
        let loads_the_same = |bytes| loads_as(stored.with_bytes(bytes)) == expected;
        if let stranded @ Some(_) = stranded::find(&trees.0, &trees.1, loads_the_same) {
            return Some(Self { full: stored.clone(), known: known.clone(), stranded });
        }
        let graft = |treat: &mut dyn FnMut(u64) -> Treat| {
            let mut bytes = Vec::new();
            graft(&trees.0, &trees.1, &mut bytes, treat);
            Record { references: stored.references.max(known.references), ..known.with_bytes(bytes) }
        };
        let mut suspects = BTreeSet::new();
        graft(&mut |suspect| {
            suspects.insert(suspect);
            Treat::Drop
        });
        if suspects.is_empty() {
            return None;
        }
        let only = |chosen: &BTreeSet<u64>, treat| {
            graft(&mut |suspect| if chosen.contains(&suspect) { treat } else { Treat::Drop })
        };
        if loads_as(only(&suspects, Treat::Spoil)) != expected {
            // A migration that runs at every load gives something else even when nothing is spoiled.
            expected = loads_as(known.clone()).or(expected);
            suspects.retain(|&suspect| loads_as(only(&[suspect].into(), Treat::Spoil)) == expected);
        }
        (!suspects.is_empty()).then(|| Self {
            full: only(&suspects, Treat::Keep),
            known: known.clone(),
            stranded: None,
        })
    }

    /// For a record with nothing unknown, in an object whose other records have some.
    pub fn none(known: Record) -> Self {
        Self { full: known.clone(), known, stranded: None }
    }

    pub fn is_some(&self) -> bool {
        self.full.bytes != self.known.bytes
    }

    /// Unknown parts cannot be respelled, so the rest of their record is spelled as they are.
    pub fn spelling(unknown: Option<&Self>) -> Spelling {
        unknown
            .filter(|unknown| unknown.is_some())
            .map_or(Spelling::Readable, |unknown| unknown.full.spelling)
    }
}

/// Writes `known`, with the parts of `stored` that it lacks. Parts that look alike are one suspect.
fn graft(stored: &Tree<'_>, known: &Tree<'_>, out: &mut Vec<u8>, treat: &mut dyn FnMut(u64) -> Treat) {
    match (stored.head, known.head) {
        _ if stored.hash == known.hash => out.extend(known.bytes),
        (Head::Map(_), Head::Map(count)) => {
            let (stored_values, known_values) = (stored.by_key(), known.by_key());
            let shape = known_values.keys().fold(0u64, |sum, key| sum.wrapping_add(*key));
            let extra = stored.entries().filter(|(key, _)| !known_values.contains_key(&key.hash));
            let mut extra: Vec<_> =
                extra.map(|(key, value)| (key, value, treat(hash((shape, key.hash))))).collect();
            extra.retain(|(.., treat)| *treat != Treat::Drop);
            Head::Map(count + extra.len()).write(out);
            for (key, value) in known.entries() {
                out.extend(key.bytes);
                graft(stored_values.get(&key.hash).unwrap_or(&value), value, out, treat);
            }
            for (key, value, treat) in extra {
                out.extend(key.bytes);
                match treat {
                    Treat::Spoil => SPOILED_VALUE.write(out),
                    _ => out.extend(value.bytes),
                }
            }
        }
        (Head::List(_), Head::List(_)) => {
            known.head.write(out);
            for (origin, item) in origins(&stored.parts, &known.parts).into_iter().zip(&known.parts) {
                graft(origin.unwrap_or(item), item, out, treat);
            }
        }
        (Head::Text(_), Head::Text(_)) => match treat(known.hash) {
            Treat::Drop => out.extend(known.bytes),
            Treat::Keep => out.extend(stored.bytes),
            Treat::Spoil => SPOILED_NAME.write(out),
        },
        // Its digits are plainly ignored, so there is nothing to learn by spoiling them.
        _ if stored.is_rounded_to(known) => match treat(hash("digits")) {
            Treat::Drop => out.extend(known.bytes),
            Treat::Keep | Treat::Spoil => out.extend(stored.bytes),
        },
        _ => out.extend(known.bytes),
    }
}

/// Which stored item each known one was read from. A set may have reordered them, so they are matched by the
/// fields that both have, and those left over are matched in order.
pub fn origins<'t, 'a>(stored: &'t [Tree<'a>], known: &[Tree<'_>]) -> Vec<Option<&'t Tree<'a>>> {
    let identity = identities(stored, known);
    let mut alike = HashMap::<_, VecDeque<_>>::new();
    for (index, item) in stored.iter().enumerate() {
        alike.entry(identity(item)).or_default().push_back(index);
    }
    let matched: Vec<_> = known.iter().map(|item| alike.get_mut(&identity(item))?.pop_front()).collect();
    let mut left: BTreeSet<_> =
        alike.into_values().flatten().filter(|_| stored.len() == known.len()).collect();
    matched.into_iter().map(|index| Some(&stored[index.or_else(|| left.pop_first())?])).collect()
}

/// Hashes an item of either list by the fields that both lists have.
pub fn identities(stored: &[Tree<'_>], known: &[Tree<'_>]) -> impl Fn(&Tree<'_>) -> u64 + use<> {
    let paths = |items: &[Tree<'_>]| {
        let mut paths = HashSet::new();
        items.iter().for_each(|item| leaves(item, 0, &mut |path, _| _ = paths.insert(path)));
        paths
    };
    let common = &paths(stored) & &paths(known);
    move |item: &Tree<'_>| {
        let mut sum = 0u64;
        leaves(item, 0, &mut |path, leaf| {
            sum = sum.wrapping_add(if common.contains(&path) { hash((path, leaf)) } else { 0 });
        });
        sum
    }
}

/// Visits each scalar with the hash of the keys that lead to it. A float is the same at either width.
fn leaves(tree: &Tree<'_>, path: u64, visit: &mut impl FnMut(u64, u64)) {
    match tree.head {
        Head::Map(_) => tree.entries().for_each(|(key, value)| leaves(value, hash((path, key.hash)), visit)),
        Head::List(_) => tree.parts.iter().for_each(|item| leaves(item, path, visit)),
        Head::F32(float) => visit(path, hash(float.to_bits())),
        Head::F64(float) => visit(path, hash((float as f32).to_bits())),
        _ => visit(path, tree.hash),
    }
}
