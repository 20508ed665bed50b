//! Finds the parts of a stored record that this program did not read.
//!
//! The decoder sees most of them go by. It cannot see into what serde buffers, nor a name that a hand-written type
//! falls back from. There, each part that is not written again is spoiled, and was not read if that makes no difference.
//! Parts of one field of one type are tried together, so the number of tries does not grow with the data.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet};

use super::fingerprint::hash;
use super::pairing::{Fate, fates};
use super::tree::Tree;
use crate::codec::head::Head;
use crate::codec::outline::Form;
use crate::codec::survey::Survey;

/// An extension of no known type. Only code that ignores a value can load this in its place.
const VALUE: &[u8] = b"\xd4\x7f\0";
const TEXT: &[u8] = b"\xb0\0no such variant";
/// Bytes that are not text, alone and as a key. An enum or a tag takes one of them for a name, and a string neither.
const NAMES: [&[u8]; 2] = [b"\xc4\x01\xff", b"\x81\xc4\x01\xff\xc0"];

/// A type falls back on one name, so a field that gives many others is being migrated.
const MOST_NAMES_PER_FIELD: usize = 16;
/// How much may be loaded again for parts whose type is not known. Those left over count as read.
const LOOSE_BYTES: usize = 32 << 20;

/// Parts by their addresses, in order.
pub struct Unread {
    values: Vec<usize>,
    names: Vec<usize>,
    buffered: Vec<usize>,
}

/// Loads other bytes in the record's place, and gives the value encoded again if asked. `None` if reading them met
/// more errors than reading the record did.
pub type Load<'l> = &'l dyn Fn(Vec<u8>, bool) -> Option<bytes::Bytes>;

impl Unread {
    pub fn find(stored: &Tree<'_>, known: &Tree<'_>, survey: Survey, load: Load<'_>) -> Self {
        let mut unread =
            Self { values: survey.ignored, names: survey.strange_names, buffered: survey.buffered };
        let mut suspects = Suspects { unread: &unread, groups: HashMap::new() };
        suspects.compare(stored, known, Site::default());
        let mut groups = suspects.worth_trying(stored.bytes.len());
        let trial = Trial { stored, known, load };
        let values = groups.iter().filter(|(test, _)| *test == Test::Value).flat_map(|(_, parts)| parts);
        let values = Vec::from_iter(values.copied());
        let all_values = !values.is_empty() && trial.is_unread(Test::Value, &values);
        groups.retain(|(test, parts)| *test == Test::Value && all_values || trial.is_unread(*test, parts));
        for (test, parts) in groups {
            let found = if test == Test::Value { &mut unread.values } else { &mut unread.names };
            found.extend(parts.iter().map(|part| part.as_ptr().addr()));
        }
        unread.values.sort_unstable();
        unread.names.sort_unstable();
        unread
    }

    /// Whether this is the value of a field that the type does not have.
    pub fn is_value(&self, part: &Tree<'_>) -> bool {
        self.values.binary_search(&part.address()).is_ok()
    }

    pub fn is(&self, part: &Tree<'_>) -> bool {
        self.is_value(part) || self.names.binary_search(&part.address()).is_ok()
    }

    pub fn is_buffered(&self, part: &Tree<'_>) -> bool {
        self.buffered.binary_search(&part.address()).is_ok()
    }

    /// The name of the first unread field or variant in this part, if it has one.
    pub fn name_in(&self, part: &Tree<'_>) -> Option<String> {
        let is_within = |addresses: &Vec<usize>| {
            let next = addresses.get(addresses.partition_point(|&address| address < part.address()));
            next.is_some_and(|address| address - part.address() < part.bytes.len())
        };
        if ![&self.values, &self.names].into_iter().any(is_within) {
            return None;
        }
        let field = part.entries().find(|(_, value)| part.is_map() && self.is_value(value));
        let inner = || part.parts.iter().find_map(|part| self.name_in(part));
        Some(field.map(|(key, _)| key.name()).or_else(inner).unwrap_or_else(|| part.name()))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Test {
    Value,
    /// A text that something was made of.
    Text,
    /// A text that may have been dropped on purpose, so it counts only if it is read as a name.
    Name,
}

/// Where in the type a part is.
#[derive(Clone, Copy, Default)]
struct Site {
    key: u64,
    field: u64,
    in_tuple: usize,
    is_buffered: bool,
}

impl Site {
    fn field(self, kind: u64, key: &Tree<'_>) -> Self {
        Self { key: key.hash, field: hash((self.key, kind, key.hash)), in_tuple: 0, ..self }
    }
}

/// Suspects that are all read or all unread.
#[derive(PartialEq, Eq, Hash)]
struct Group {
    test: Test,
    field: (u64, usize),
    text: Option<u64>,
    /// Whether there may be as many such groups as the data has parts.
    is_loose: bool,
}

struct Suspects<'u, 'a> {
    unread: &'u Unread,
    groups: HashMap<Group, Vec<&'a [u8]>>,
}

impl<'a> Suspects<'_, 'a> {
    fn compare(&mut self, stored: &Tree<'a>, known: &Tree<'_>, mut site: Site) {
        site.is_buffered |= self.unread.is_buffered(stored);
        let mut written = None;
        let mut search = |this: &mut Self, part, site, texts| {
            this.search(part, site, texts, written.get_or_insert_with(|| known.hashes()));
        };
        match (stored.head, known.head) {
            _ if stored.hash == known.hash || self.unread.is(stored) => {}
            (Head::Map(_), Head::Map(_)) if known.is_struct() => {
                let values = known.by_key();
                for (key, value) in stored.entries() {
                    let site = site.field(known.kind(), key);
                    match values.get(&key.hash) {
                        Some(known) => self.compare(value, known, site),
                        None if self.unread.is(value) => {}
                        None => {
                            self.note_value(value, site, known.form() == Some(Form::OpenStruct));
                            search(self, value, site, Test::Name);
                        }
                    }
                }
            }
            (Head::Map(_), Head::Map(_)) | (Head::List(_), Head::List(_)) => {
                let (members, is_tuple) =
                    (Vec::from_iter(known.members()), known.form() == Some(Form::Tuple));
                let fates = fates(stored, known, &|part| self.unread.is(part));
                for (member, fate) in stored.members().zip(fates) {
                    for (at, part) in member.iter().enumerate() {
                        match fate {
                            Fate::Became(index) => {
                                let in_tuple = if is_tuple { index } else { site.in_tuple };
                                self.compare(part, &members[index][at], Site { in_tuple, ..site });
                            }
                            Fate::Filtered => search(self, part, site, Test::Name),
                            Fate::Unclear => search(self, part, site, Test::Text),
                        }
                    }
                }
            }
            (Head::Text(_), Head::Text(_)) => self.note(Test::Text, stored, site, Some(known.hash), false),
            _ => search(self, stored, site, Test::Name),
        }
    }

    /// Looks through a part that has no place in the known record.
    fn search(&mut self, part: &Tree<'a>, mut site: Site, texts: Test, written: &HashSet<u64>) {
        site.is_buffered |= self.unread.is_buffered(part);
        match part.head {
            _ if written.contains(&part.hash) || self.unread.is(part) => {}
            Head::Map(_) => {
                let shape = part.entries().fold(0u64, |sum, (key, _)| sum.wrapping_add(key.hash));
                for (key, value) in part.entries() {
                    let site = site.field(shape, key);
                    self.note_value(value, site, true);
                    self.search(value, site, texts, written);
                }
            }
            Head::Text(_) if site.is_buffered || texts == Test::Text => {
                self.note(texts, part, site, Some(part.hash), true);
            }
            _ => part.parts.iter().for_each(|item| self.search(item, site, texts, written)),
        }
    }

    fn note_value(&mut self, value: &Tree<'a>, site: Site, is_loose: bool) {
        if site.is_buffered || self.unread.is_buffered(value) {
            self.note(Test::Value, value, site, None, is_loose);
        }
    }

    fn note(&mut self, test: Test, part: &Tree<'a>, site: Site, text: Option<u64>, is_loose: bool) {
        let group = Group { test, field: (site.field, site.in_tuple), text, is_loose };
        self.groups.entry(group).or_default().push(part.bytes);
    }

    fn worth_trying(self, record_size: usize) -> Vec<(Test, Vec<&'a [u8]>)> {
        let mut groups = Vec::from_iter(self.groups);
        groups.sort_by_key(|(group, parts)| {
            (group.test != Test::Value, Reverse(parts.len()), parts[0].as_ptr())
        });
        let (mut per_field, mut loose) = (HashMap::new(), 0..(LOOSE_BYTES / record_size).clamp(16, 256));
        groups.retain(|(group, _)| {
            let room = per_field.entry((group.test, group.field)).or_insert(0..MOST_NAMES_PER_FIELD);
            room.next().is_some() && (!group.is_loose || loose.next().is_some())
        });
        groups.into_iter().map(|(group, parts)| (group.test, parts)).collect()
    }
}

struct Trial<'t, 'a> {
    stored: &'t Tree<'a>,
    known: &'t Tree<'a>,
    load: Load<'t>,
}

impl Trial<'_, '_> {
    fn is_unread(&self, test: Test, parts: &[&[u8]]) -> bool {
        let keeps_its_texts = |spoiled| self.keeps_its_texts(self.spoil(parts, spoiled));
        match test {
            Test::Value => (self.load)(self.spoil(parts, VALUE), false).is_some(),
            Test::Text => keeps_its_texts(TEXT),
            Test::Name => NAMES.into_iter().any(keeps_its_texts),
        }
    }

    /// A text that differs from load to load, such as a time, proves nothing.
    fn keeps_its_texts(&self, record: Vec<u8>) -> bool {
        let texts_of = |record| (self.load)(record, true).map(|bytes| texts(&Tree::parse(&bytes, &[])));
        let (Some(now), before) = (texts_of(record), texts(self.known)) else { return false };
        if now == before || now.values().sum::<usize>() != before.values().sum() {
            return now == before;
        }
        let again = texts_of(self.stored.bytes.to_vec()).unwrap_or_default();
        before.iter().all(|(text, count)| now.get(text) >= Some(count) || again.get(text) != Some(count))
    }

    fn spoil(&self, parts: &[&[u8]], spoiled: &[u8]) -> Vec<u8> {
        let places = parts.iter().map(|part| (part.as_ptr().addr() - self.stored.address(), part.len()));
        let (mut out, mut copied) = (Vec::new(), 0);
        for (at, length) in BTreeMap::from_iter(places) {
            // One part may be inside another.
            if at >= copied {
                out.extend([&self.stored.bytes[copied..at], spoiled].concat());
                copied = at + length;
            }
        }
        out.extend(&self.stored.bytes[copied..]);
        out
    }
}

/// How often each text occurs.
fn texts(tree: &Tree<'_>) -> HashMap<u64, usize> {
    let mut counts = HashMap::new();
    tree.walk(&mut |part| {
        if let Head::Text(_) = part.head {
            *counts.entry(part.hash).or_default() += 1;
        }
    });
    counts
}
