//! Carries a record's [`Unknown`] parts into its next version.
//!
//! An unknown field stays with the struct that has the same field name, map key or row key, and with the list
//! item that is otherwise equal. It goes when its struct is removed. But a struct that disappears while
//! another appears may have been moved or edited, and nothing tells which, so that save is refused.

use std::collections::{HashMap, HashSet, VecDeque};

use grano_vat::{Error, Result};

use super::record::Record;
use super::tree::Tree;
use super::unknown::Unknown;
use crate::codec::head::Head;

/// What one save does to the structs of an object that has unknown parts.
#[derive(Default)]
pub struct Carrier {
    /// The name of an unknown part that found no place.
    dropped: Option<String>,
    /// Whether some struct is in a place that had none.
    added: bool,
    /// The unknown variants, and structs with unknown parts, whose places now hold something else, each with such a name.
    left: HashMap<u64, String>,
    arrived: HashSet<u64>,
}

/// One place, as it was with and without its unknown parts.
#[derive(Clone, Copy)]
struct Was<'t, 'a> {
    full: &'t Tree<'a>,
    known: &'t Tree<'a>,
}

impl<'t, 'a> Was<'t, 'a> {
    fn has_unknown(self) -> bool {
        self.full.hash != self.known.hash
    }

    /// The parts that are known, which come first.
    fn parts(self) -> impl Iterator<Item = Self> {
        self.full.parts.iter().zip(&self.known.parts).map(|(full, known)| Self { full, known })
    }

    fn extra(self) -> &'t [Tree<'a>] {
        &self.full.parts[self.known.parts.len()..]
    }

    fn name(self) -> String {
        let inner = self.parts().enumerate().find(|(_, part)| part.has_unknown());
        match (self.extra().first(), inner) {
            (None, Some((at, part))) if part.known.is_float() => {
                let field = self.known.is_map().then(|| self.known.parts[at - 1].text()).flatten();
                format!("the digits of {}", field.unwrap_or("a number"))
            }
            (None, Some((_, part))) => part.name(),
            (key, _) => key.unwrap_or(self.full).text().unwrap_or("a map's entry").to_owned(),
        }
    }
}

impl Carrier {
    pub fn state(&mut self, old: &Unknown, new: Record) -> Unknown {
        self.record(old, new, Self::carry)
    }

    /// A row is a list of its key and its value, but those keep their places.
    pub fn row(&mut self, old: &Unknown, new: Record) -> Unknown {
        self.record(old, new, |carrier, was, new, out| {
            new.head.write(out);
            was.parts().zip(&new.parts).for_each(|(was, new)| carrier.carry(was, new, out));
        })
    }

    /// Notes a row that had nothing unknown, or is new.
    pub fn other_row(&mut self, new: &Record) {
        self.arrive(&Tree::parse(&new.bytes));
    }

    pub fn removed_row(&mut self, old: &Unknown) {
        match &old.stranded {
            Some(name) => self.dropped = Some(name.clone()),
            None => self
                .remove(Was { full: &Tree::parse(&old.full.bytes), known: &Tree::parse(&old.known.bytes) }),
        }
    }

    pub fn finish(self) -> Result<()> {
        let moved = self.left.iter().find(|(hash, _)| self.arrived.contains(hash)).map(|(_, name)| name);
        match moved.or(self.dropped.as_ref().filter(|_| self.added)) {
            None => Ok(()),
            Some(name) => Err(Error::failed(format!(
                "it could lose or misplace {name:?}, which another version of this program saved: run that \
                 version, or declare a field that is gone for good with `#[serde(default, skip_serializing)]`"
            ))),
        }
    }

    fn record(
        &mut self,
        old: &Unknown,
        new: Record,
        carry: impl FnOnce(&mut Self, Was<'_, '_>, &Tree<'_>, &mut Vec<u8>),
    ) -> Unknown {
        let (full, known, mut bytes) =
            (Tree::parse(&old.full.bytes), Tree::parse(&old.known.bytes), Vec::new());
        if old.stranded.is_some() {
            if known.hash == Tree::parse(&new.bytes).hash {
                return old.clone();
            }
            (self.dropped, self.added) = (old.stranded.clone(), true);
            return Unknown::none(new);
        }
        carry(self, Was { full: &full, known: &known }, &Tree::parse(&new.bytes), &mut bytes);
        let references = old.full.references.max(new.references);
        Unknown { full: Record { references, ..new.with_bytes(bytes) }, known: new, stranded: None }
    }

    fn carry(&mut self, was: Was<'_, '_>, new: &Tree<'_>, out: &mut Vec<u8>) {
        let is_same = was.known.hash == new.hash;
        match (was.known.head, new.head) {
            _ if is_same && !was.has_unknown() => out.extend(new.bytes),
            (Head::Text(_) | Head::F32(_) | Head::F64(_), _) if is_same => out.extend(was.full.bytes),
            (Head::Map(_), Head::Map(_)) if !is_another_variant(was, new) => self.map(was, new, out),
            (Head::List(_), Head::List(_)) => self.list(was, new, out),
            _ => {
                self.remove(was);
                self.add(new, out);
            }
        }
    }

    fn map(&mut self, was: Was<'_, '_>, new: &Tree<'_>, out: &mut Vec<u8>) {
        if was.known.hash != new.hash {
            self.arrived.insert(new.hash);
            self.left.extend(was.has_unknown().then(|| (was.known.hash, was.name())));
        }
        let keys = was.known.entries().map(|(key, _)| key.hash);
        let mut values: HashMap<_, _> = keys.zip(was.parts().skip(1).step_by(2)).collect();
        let taken = new.by_key();
        let extra: Vec<_> =
            was.extra().chunks(2).filter(|entry| !taken.contains_key(&entry[0].hash)).collect();
        Head::Map(new.parts.len() / 2 + extra.len()).write(out);
        for (key, value) in new.entries() {
            out.extend(key.bytes);
            match values.remove(&key.hash) {
                Some(was) => self.carry(was, value, out),
                None => self.add(value, out),
            }
        }
        extra.into_iter().flatten().for_each(|part| out.extend(part.bytes));
        values.into_values().for_each(|was| self.remove(was));
    }

    fn list(&mut self, was: Was<'_, '_>, new: &Tree<'_>, out: &mut Vec<u8>) {
        let mut alike = HashMap::<_, VecDeque<_>>::new();
        was.parts().for_each(|item| alike.entry(item.known.hash).or_default().push_back(item));
        let mut kept = HashMap::new();
        new.head.write(out);
        for item in &new.parts {
            match alike.get_mut(&item.hash).and_then(VecDeque::pop_front) {
                Some(was) => {
                    kept.entry(item.hash).or_insert_with(HashSet::new).insert(was.full.hash);
                    self.carry(was, item, out);
                }
                None => self.add(item, out),
            }
        }
        for gone in alike.into_values().flatten() {
            self.remove(gone);
            // Of items that differ only in unknown parts, nothing tells which one was removed.
            if kept
                .get(&gone.known.hash)
                .is_some_and(|twins| twins.iter().any(|&twin| twin != gone.full.hash))
            {
                let twin = was.parts().find(|item| item.known.hash == gone.known.hash && item.has_unknown());
                twin.into_iter().for_each(|twin| self.remove(twin));
                self.added = true;
            }
        }
    }

    fn add(&mut self, new: &Tree<'_>, out: &mut Vec<u8>) {
        self.arrive(new);
        out.extend(new.bytes);
    }

    fn arrive(&mut self, new: &Tree<'_>) {
        new.walk(&mut |part| {
            self.added |= part.is_map();
            if part.is_map() || part.text().is_some() {
                self.arrived.insert(part.hash);
            }
        });
    }

    fn remove(&mut self, was: Was<'_, '_>) {
        // A number that is overwritten takes its digits with it.
        if was.has_unknown() && !was.known.is_float() {
            self.dropped.get_or_insert_with(|| was.name());
            self.left.extend(was.known.is_map().then(|| (was.known.hash, was.name())));
            self.remove_variants(was);
        }
    }

    fn remove_variants(&mut self, was: Was<'_, '_>) {
        self.left.extend(was.known.text().map(|_| (was.known.hash, was.name())));
        was.parts().filter(|part| part.has_unknown()).for_each(|part| self.remove_variants(part));
    }
}

/// A tagged enum is a map that starts with its variant's name, and another variant has other fields.
fn is_another_variant(was: Was<'_, '_>, new: &Tree<'_>) -> bool {
    let (Some((_, old_tag)), Some((_, new_tag))) = (was.known.entries().next(), new.entries().next()) else {
        return false;
    };
    let keys = |map: &Tree<'_>| map.by_key().into_keys().collect::<HashSet<_>>();
    !was.extra().is_empty() && old_tag.text() != new_tag.text() && keys(was.known) != keys(new)
}
