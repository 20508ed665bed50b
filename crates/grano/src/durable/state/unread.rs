//! Finds the parts of a stored record that this program did not read.
//!
//! The decoder sees most of them go by. It cannot see into what serde buffers, nor a name that a hand-written type
//! falls back from. There, each part that is not written again is spoiled, and was not read if that makes no difference.
//! Parts of one field of one type are tried together, so the number of tries seldom grows with the data. If there
//! are too many all the same, the record cannot be changed.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet};

use super::fingerprint::hash;
use super::pairing::{Fate, fates};
use super::record::Record;
use super::tree::Tree;
use crate::codec::head::Head;
use crate::codec::outline::Form;
use crate::codec::survey::Survey;

/// An extension of no known type. Only code that ignores a value can load this in its place.
const VALUE: &[u8] = b"\xd4\x7f\0";
pub const TEXT: &[u8] = b"\xb0\0no such variant";
/// Bytes that are not text, alone and as a key. An enum or a tag takes one of them for a name, and a string neither.
const NAMES: [&[u8]; 2] = [b"\xc4\x01\xff", b"\x81\xc4\x01\xff\xc0"];

/// A type falls back on one name, so a field that gives many others is being migrated.
pub const MOST_NAMES_PER_FIELD: usize = 16;
/// How much may be loaded again for fields whose type is not known, and how many may be tried in any case.
const LOOSE_BYTES: usize = 128 << 20;
const LEAST_LOOSE: usize = 64;
/// A map with more entries is first tried as a whole, since it may be a collection.
const MOST_FIELDS: usize = 16;
const TOO_MANY: &str = "one of the very many fields that loading reshapes";

/// Parts by their addresses, in order.
pub struct Unread {
    values: Vec<usize>,
    names: Vec<usize>,
    buffered: Vec<usize>,
    pub caught: Vec<usize>,
}

impl Unread {
    /// It fails with what an error should call the parts that it could not try.
    pub fn find(trial: &Trial<'_, '_>, survey: Survey) -> Result<Self, String> {
        let Survey { ignored: values, strange_names: names, buffered, .. } = survey;
        let mut unread = Self { values, names, buffered, caught: Vec::new() };
        let mut suspects = Suspects {
            unread: &unread,
            trial,
            tries: trial.most_tries(),
            groups: HashMap::new(),
            collections: HashMap::new(),
        };
        suspects.compare(trial.stored, trial.known, Site::default());
        let values = suspects.groups.iter().filter(|(group, _)| group.test == Test::Value);
        let values = Vec::from_iter(values.flat_map(|(_, parts)| parts).copied());
        let all_values = !values.is_empty() && trial.is_unread(Test::Value, &values);
        suspects.groups.retain(|group, _| !all_values || group.test != Test::Value);
        let mut groups = suspects.worth_trying()?;
        groups.retain(|(test, parts)| trial.is_unread(*test, parts));
        groups.extend(all_values.then_some((Test::Value, values)));
        for (test, parts) in groups {
            let found = if test == Test::Value { &mut unread.values } else { &mut unread.names };
            found.extend(parts.iter().map(|part| part.as_ptr().addr()));
        }
        unread.values.sort_unstable();
        unread.names.sort_unstable();
        Ok(unread)
    }

    /// Whether this is the value of a field that the type does not have.
    pub fn is_value(&self, part: &Tree<'_>) -> bool {
        self.values.binary_search(&part.address()).is_ok()
    }

    pub fn is(&self, part: &Tree<'_>) -> bool {
        self.is_value(part) || self.is_caught(part) || self.names.binary_search(&part.address()).is_ok()
    }

    pub fn is_caught(&self, part: &Tree<'_>) -> bool {
        self.caught.binary_search(&part.address()).is_ok()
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
        if ![&self.values, &self.names, &self.caught].into_iter().any(is_within) {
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

    /// Of any value in a map that is a collection.
    fn entry(self) -> Self {
        Self { field: hash(self.field), in_tuple: 0, ..self }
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
    is_buffered: bool,
}

type Parts<'a> = Vec<&'a [u8]>;

struct Suspects<'u, 'a> {
    unread: &'u Unread,
    trial: &'u Trial<'u, 'a>,
    /// How many more loose fields may be tried.
    tries: usize,
    groups: HashMap<Group, Parts<'a>>,
    /// Whether the large maps at one site, with one set of keys, are collections.
    collections: HashMap<(u64, u64), bool>,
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
                let (values, is_open) = (known.by_key(), known.form() == Some(Form::OpenStruct));
                let unwritten = stored.entries().filter(|(key, _)| !values.contains_key(&key.hash));
                let is_collection =
                    is_open && unwritten.count() > MOST_FIELDS && self.is_collection(stored, site);
                for (key, value) in stored.entries() {
                    let field = site.field(known.kind(), key);
                    match values.get(&key.hash) {
                        Some(known) => self.compare(value, known, field),
                        None if self.unread.is(value) => {}
                        None if is_collection => search(self, value, site.entry(), Test::Name),
                        None => {
                            self.note_value(value, field, is_open);
                            search(self, value, field, Test::Name);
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
            Head::Map(count) if count > MOST_FIELDS && site.is_buffered && self.is_collection(part, site) => {
                part.entries().for_each(|(_, value)| self.search(value, site.entry(), texts, written));
            }
            Head::Map(_) => {
                let shape = shape(part);
                for (key, value) in part.entries() {
                    let site = site.field(shape, key);
                    self.note_value(value, site, true);
                    // A field that nothing writes may have been retired.
                    let texts = if written.contains(&key.hash) { texts } else { Test::Name };
                    self.search(value, site, texts, written);
                }
            }
            Head::Text(_) if site.is_buffered || texts == Test::Text => {
                self.note(texts, part, site, Some(part.hash), true);
            }
            _ => part.parts.iter().for_each(|item| self.search(item, site, texts, written)),
        }
    }

    /// Whether the type reads every entry of this map. A struct passes over one that it has no name for.
    fn is_collection(&mut self, map: &Tree<'a>, site: Site) -> bool {
        *self.collections.entry((site.field, shape(map))).or_insert_with(|| {
            self.tries = self.tries.saturating_sub(1);
            self.tries > 0 && self.trial.reads_every_entry(map)
        })
    }

    fn note_value(&mut self, value: &Tree<'a>, site: Site, is_loose: bool) {
        if site.is_buffered || self.unread.is_buffered(value) {
            self.note(Test::Value, value, site, None, is_loose);
        }
    }

    fn note(&mut self, test: Test, part: &Tree<'a>, site: Site, text: Option<u64>, is_loose: bool) {
        let is_buffered = site.is_buffered || test == Test::Value;
        let group = Group { test, field: (site.field, site.in_tuple), text, is_loose, is_buffered };
        self.groups.entry(group).or_default().push(part.bytes);
    }

    fn worth_trying(self) -> Result<Vec<(Test, Parts<'a>)>, String> {
        let mut groups = Vec::from_iter(self.groups);
        groups.sort_by_key(|(group, parts)| (!group.is_buffered, Reverse(parts.len()), parts[0].as_ptr()));
        let (mut per_field, mut tries, mut chosen) = (HashMap::new(), 0..self.tries, Vec::new());
        for (group, parts) in groups {
            let room = per_field.entry((group.test, group.field)).or_insert(0..MOST_NAMES_PER_FIELD);
            let Some(rank) = room.next() else { continue };
            // Outside what serde buffers, the decoder has seen all that a derived type passes over.
            let is_charged = group.is_loose && (rank == 0 || !group.is_buffered);
            if !is_charged || tries.next().is_some() {
                chosen.push((group.test, parts));
            } else if group.is_buffered {
                return Err(TOO_MANY.to_owned());
            }
        }
        Ok(chosen)
    }
}

/// Loads other bytes in a record's place. That fails if it meets more errors than loading the record did.
pub struct Trial<'t, 'a> {
    pub stored: &'t Tree<'a>,
    pub known: &'t Tree<'a>,
    pub loads: &'t dyn Fn(Vec<u8>) -> bool,
    /// With any number of errors.
    pub loads_at_all: &'t dyn Fn(Vec<u8>) -> bool,
    /// Gives the value, encoded again.
    pub load: &'t dyn Fn(Vec<u8>) -> Option<Record>,
}

impl Trial<'_, '_> {
    pub fn most_tries(&self) -> usize {
        (LOOSE_BYTES / self.stored.bytes.len()).max(LEAST_LOOSE)
    }

    pub fn reads_every_entry(&self, map: &Tree<'_>) -> bool {
        let mut longer = Vec::new();
        Head::Map(map.members().len() + 1).write(&mut longer);
        [TEXT, VALUE]
            .into_iter()
            .chain(map.parts.iter().map(|part| part.bytes))
            .for_each(|it| longer.extend(it));
        !(self.loads)(self.spoil(&[map.bytes], &longer))
    }

    fn is_unread(&self, test: Test, parts: &[&[u8]]) -> bool {
        let keeps_its_texts = |spoiled| self.keeps_its_texts(self.spoil(parts, spoiled));
        match test {
            Test::Value => (self.loads)(self.spoil(parts, VALUE)),
            Test::Text => keeps_its_texts(TEXT),
            Test::Name => NAMES.into_iter().any(keeps_its_texts),
        }
    }

    /// A text that differs from load to load, such as a time, proves nothing.
    fn keeps_its_texts(&self, record: Vec<u8>) -> bool {
        let texts_of = |record| (self.load)(record).map(|copy| texts(&copy.tree()));
        let (Some(now), before) = (texts_of(record), texts(self.known)) else { return false };
        if now == before || now.values().sum::<usize>() != before.values().sum::<usize>() {
            return now == before;
        }
        let again = texts_of(self.stored.bytes.to_vec()).unwrap_or_default();
        before.iter().all(|(text, count)| now.get(text) >= Some(count) || again.get(text) != Some(count))
    }

    pub fn spoil(&self, parts: &[&[u8]], spoiled: &[u8]) -> Vec<u8> {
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

pub fn shape(map: &Tree<'_>) -> u64 {
    map.entries().fold(0, |sum, (key, _)| sum.wrapping_add(key.hash))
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
