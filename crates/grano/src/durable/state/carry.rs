//! Carries a record's [`Unknown`] parts into its next version.
//!
//! An unknown field stays with the struct that has the same field name, map key or row key, and with the list
//! item that is otherwise equal. It goes when its struct is removed. But a struct that disappears while
//! another appears may have been moved or edited, and nothing tells which, so that save is refused. So is one in
//! which an edit may really be a move: see [`Rivals`].

use std::any::type_name;
use std::collections::{HashMap, HashSet, VecDeque};
use std::mem::discriminant;

use grano_vat::{Error, Result};

use super::names::Names;
use super::order::origins;
use super::parked;
use super::record::Record;
use super::rivals::Rivals;
use super::tree::Tree;
use super::unknown::Unknown;
use super::was::Was;
use crate::codec::head::Head;
use crate::codec::outline::Form;
use crate::durable::records::TableId;

/// What one save does to the structs of an object that has unknown parts.
#[derive(Default)]
pub struct Carrier {
    /// The name of an unknown part that this save cannot keep.
    refused: Option<String>,
    /// The name of an unknown part that found no place.
    dropped: Option<String>,
    /// Whether some struct is in a place that had none, or in a row that is written.
    added: bool,
    /// The values with unknown parts whose places now hold something else, each with such a name.
    left: HashMap<u64, String>,
    arrived: HashSet<u64>,
    /// The tables that rows are written to.
    filled: HashSet<TableId>,
    rivals: Rivals,
    /// The types of the rows that were overwritten, each with the name of an unknown part.
    overwritten: HashMap<&'static str, String>,
    /// The types of the rows that were removed, and had nothing unknown. Their values are not kept.
    vacated: HashSet<&'static str>,
}

impl Carrier {
    /// It comes after the rows.
    pub fn state(&mut self, old: &Unknown, new: Record) -> Unknown {
        let unknown = self.record(old, new, |writer, was, new| writer.carry(was, new));
        self.rivals.end_record(false);
        unknown
    }

    /// `old` is `None` for a row that had nothing unknown, or is new. The row is a `V`.
    pub fn row<V>(
        &mut self,
        table: TableId,
        old: Option<&Unknown>,
        new: Record,
        is_in_place: bool,
    ) -> Unknown {
        self.filled.insert(table);
        let Some(old) = old else {
            self.arrive(&new.tree());
            self.rivals.end_record(false);
            return Unknown::none(new);
        };
        let unknown = self.record(old, new, |writer, was, new| {
            let (carrier, value) = (&mut *writer.carrier, was.parts()[1].1);
            if !is_in_place && value.has_unknown() {
                carrier.rivals.replace_row(value, Some(&new.parts[1]));
                carrier.overwritten.insert(type_name::<V>(), value.name());
            }
            let elsewhere = carrier.dropped.take();
            // A row is a list of its key and its value, but those keep their places.
            new.head.write(&mut writer.out);
            was.parts().into_iter().zip(&new.parts).for_each(|((_, was), new)| writer.carry(was, new));
            if writer.carrier.dropped.is_none() {
                let is_written = !is_in_place || was.known.hash != new.hash;
                new.walk(&mut |part| writer.carrier.added |= part.is_map() && is_written);
                writer.carrier.dropped = elsewhere;
            }
        });
        self.rivals.end_record(is_in_place);
        unknown
    }

    pub fn removed_row(&mut self, old: &Unknown) {
        if old.stranded.is_some() {
            return self.dropped.clone_from(&old.stranded);
        }
        let was = Was { full: &old.full.tree(), known: &old.known.tree() };
        self.rivals.replace_row(was.parts()[1].1, None);
        self.remove(was);
        self.rivals.end_record(false);
    }

    /// For a `V` that had nothing unknown.
    pub fn removed_plain_row<V>(&mut self) {
        self.vacated.insert(type_name::<V>());
    }

    /// Fails if what has been seen so far is enough to refuse the save.
    pub fn check(&self) -> Result<()> {
        refuse(self.refused.as_ref())
    }

    pub fn finish(&self) -> Result<()> {
        let moved = self.left.iter().find(|(hash, _)| self.arrived.contains(hash)).map(|(_, name)| name);
        let moved = moved.or_else(|| self.vacated.iter().find_map(|row| self.overwritten.get(row)));
        let dropped = self.dropped.as_ref().filter(|_| self.added);
        refuse(self.refused.as_ref().or(moved).or(dropped).or_else(|| self.rivals.doubt()))
    }

    fn record(
        &mut self,
        old: &Unknown,
        new: Record,
        carry: impl FnOnce(&mut Writer<'_>, Was<'_, '_>, &Tree<'_>),
    ) -> Unknown {
        let (known, tree) = (old.known.tree(), new.tree());
        if old.stranded.is_some() {
            // A table that only a `default` made has no id in the stored bytes.
            let lacks = |id: &TableId| tree.has_table(*id) && !old.full.tree().has_table(*id);
            if known.hash != tree.hash || self.filled.iter().any(lacks) {
                self.refused.clone_from(&old.stranded);
            }
            return old.clone();
        }
        let mut writer =
            Writer { carrier: self, old, names: old.full.names.clone(), out: Vec::new(), caught: Vec::new() };
        carry(&mut writer, Was { full: &old.full.tree(), known: &known }, &tree);
        let full = Record {
            references: old.full.references.max(new.references),
            names: writer.names,
            caught: writer.caught,
            ..new.with_bytes(writer.out)
        };
        Unknown { full, known: new, buffered_fields: old.buffered_fields.clone(), stranded: None }
    }

    fn arrive(&mut self, new: &Tree<'_>) {
        new.walk(&mut |part| {
            self.added |= part.is_map();
            if part.container.is_some() {
                self.rivals.add(part);
            }
            if part.is_map() || part.is_float() || part.text().is_some() {
                self.arrived.insert(part.hash);
            }
        });
    }

    fn remove(&mut self, was: Was<'_, '_>) {
        self.rivals.remove(was);
        if was.has_unknown() {
            let name = was.name();
            self.leave(was, &name);
            // A number that is overwritten takes its digits with it, and a fallback what it stood for.
            if !was.known.is_float() && !was.full.is_caught {
                self.dropped.get_or_insert(name);
            }
        }
    }

    fn leave(&mut self, was: Was<'_, '_>, name: &str) {
        if was.has_unknown() {
            self.left.insert(was.known.hash, name.to_owned());
            was.parts().into_iter().for_each(|(_, part)| self.leave(part, name));
        }
    }
}

fn refuse(name: Option<&String>) -> Result<()> {
    let Some(name) = name else { return Ok(()) };
    Err(Error::failed(format!(
        "it could lose or misplace {name:?}, which another version of this program saved: run that version, or \
         declare a field that is gone for good with `#[serde(default, skip_serializing)]`"
    )))
}

/// Writes the next version of one record.
struct Writer<'c> {
    carrier: &'c mut Carrier,
    old: &'c Unknown,
    names: Names,
    out: Vec<u8>,
    caught: Vec<usize>,
}

impl Writer<'_> {
    fn carry(&mut self, was: Was<'_, '_>, new: &Tree<'_>) {
        let is_same = was.known.hash == new.hash;
        match (was.known.head, new.head) {
            _ if is_same && !was.has_unknown() => self.out.extend(new.bytes),
            _ if was.full.is_caught && is_same => self.keep(was.full),
            _ if was.full.is_caught => self.replace(was, new),
            (Head::Text(_) | Head::F32(_) | Head::F64(_), _) if is_same => self.keep(was.full),
            (Head::Map(_), Head::Map(_)) if !is_another_variant(was, new) => self.edit(was, new, Self::map),
            (Head::List(_), Head::List(_)) => self.edit(was, new, Self::list),
            _ => self.replace(was, new),
        }
    }

    fn keep(&mut self, part: &Tree<'_>) {
        self.caught.extend(part.is_caught.then_some(self.out.len()));
        self.out.extend(part.bytes);
    }

    fn replace(&mut self, was: Was<'_, '_>, new: &Tree<'_>) {
        self.carrier.remove(was);
        self.add(new);
    }

    fn edit(&mut self, was: Was<'_, '_>, new: &Tree<'_>, write: fn(&mut Self, Was<'_, '_>, &Tree<'_>)) {
        let changed = (was.known.hash != new.hash).then(|| self.carrier.rivals.open(was, Some(new)));
        write(self, was, new);
        changed.into_iter().for_each(|index| self.carrier.rivals.close(index));
    }

    fn map(&mut self, was: Was<'_, '_>, new: &Tree<'_>) {
        if was.known.hash != new.hash {
            self.carrier.arrived.insert(new.hash);
            self.carrier.left.extend(was.has_unknown().then(|| (was.known.hash, was.name())));
        }
        let mut values: HashMap<_, _> = was.parts().into_iter().map(|(key, part)| (key.hash, part)).collect();
        let (stored, taken, mut extra) = (was.full.by_key(), new.by_key(), was.extra());
        // A field that was skipped is kept whole for the unknown parts in it, and is now written.
        for (key, kept) in extra.extract_if(.., |(key, _)| taken.contains_key(&key.hash)) {
            if kept.text().is_none() && !kept.is_caught {
                self.carrier.refused = Some(key.name());
            }
        }
        let is_buffered = extra.iter().any(|(key, _)| self.old.buffered_fields.contains(&key.hash));
        let (mut entries, mut to_park) = (Vec::from_iter(new.entries()), Vec::new());
        entries.retain(|&(key, value)| {
            let is_parked =
                extra.iter().any(|(it, _)| parked::field(it).is_some_and(|it| Some(it) == key.text()));
            let renamed = || {
                let names = extra.iter().filter(|(name, _)| parked::field(name).is_none());
                let names = names.filter(|(name, _)| is_parked || self.may_be_renamed(key, name));
                // The error names one that looks the part, if any does.
                names.min_by_key(|(_, kept)| discriminant(&kept.head) != discriminant(&value.head))
            };
            let Some((name, _)) = (is_parked || !stored.contains_key(&key.hash)).then(renamed).flatten()
            else {
                return true;
            };
            // The other version could not load both names, so this one is left out while it has its default.
            let is_default = values.remove(&key.hash).is_some_and(|was| was.known.hash == value.hash)
                && !self.carrier.filled.iter().any(|id| value.has_table(*id));
            if !is_default {
                self.carrier.refused = Some(name.name());
            }
            to_park.extend(
                key.text().filter(|_| !is_parked && !value.is_blank()).map(|it| (parked::key(it), value)),
            );
            false
        });
        Head::Map(entries.len() + extra.len() + to_park.len()).write(&mut self.out);
        for (key, value) in entries {
            self.out.extend(key.bytes);
            match values.remove(&key.hash) {
                Some(was) => self.carry(was, value),
                None => self.add(value),
            }
        }
        extra.into_iter().flat_map(<[_; 2]>::from).for_each(|part| self.keep(part));
        for (key, value) in to_park {
            Head::Text(key.as_bytes()).write(&mut self.out);
            self.out.extend(value.bytes);
            self.names.former.insert(key);
        }
        for (key, _) in was.known.entries() {
            let Some(gone) = values.remove(&key.hash) else { continue };
            // The other version has stored it under this name, so it may come back.
            if is_buffered && stored.contains_key(&key.hash) {
                self.names.skipped.insert(key.name());
            }
            // A struct that is skipped at its default is still there.
            if new.is_struct() && gone.known.container.is_some() && gone.has_fixed_unknown() {
                self.carrier.refused = Some(gone.name());
            }
            self.carrier.remove(gone);
        }
    }

    /// Whether a field that the stored struct lacks may be an unknown one of it, under a former name.
    ///
    /// Their values say nothing: a field can be `None`, or change its type along with its name.
    fn may_be_renamed(&self, field: &Tree<'_>, unknown: &Tree<'_>) -> bool {
        let (name, Names { former, skipped }) = (field.name(), &self.names);
        former.contains(&name) || self.old.buffered_fields.contains(&unknown.hash) && !skipped.contains(&name)
    }

    fn list(&mut self, was: Was<'_, '_>, new: &Tree<'_>) {
        let old = Vec::from_iter(was.parts().into_iter().map(|(_, item)| item));
        let mut origins = origins(&old, new).unwrap_or_else(|name| {
            self.carrier.refused = Some(name);
            vec![None; new.parts.len()]
        });
        // A tuple's parts keep their places, unless it is an array that has been reordered.
        if new.form() == Some(Form::Tuple) && old.len() == origins.len() && origins.contains(&None) {
            origins = (0..old.len()).map(Some).collect();
        }
        let mut left = Vec::from_iter(old.into_iter().map(Some));
        let mut left_out = places_of_left_out(was, &origins);
        Head::List(new.parts.len() + left_out.len()).write(&mut self.out);
        for (index, (item, origin)) in new.parts.iter().zip(origins).enumerate() {
            let ahead = left_out.drain(..left_out.partition_point(|(place, _)| *place <= index));
            ahead.for_each(|(_, item)| self.keep(item));
            match origin.and_then(|at| left[at].take()) {
                Some(was) => self.carry(was, item),
                None => self.add(item),
            }
        }
        left_out.into_iter().for_each(|(_, item)| self.keep(item));
        left.into_iter().flatten().for_each(|gone| self.carrier.remove(gone));
    }

    fn add(&mut self, new: &Tree<'_>) {
        self.carrier.arrive(new);
        self.out.extend(new.bytes);
    }
}

/// The items that loading has left out of a list. Each goes behind all that were ahead of it, and are still there.
fn places_of_left_out<'t, 'a>(
    was: Was<'t, 'a>,
    origins: &[Option<usize>],
) -> VecDeque<(usize, &'t Tree<'a>)> {
    let mut ends = vec![0; was.known.parts.len()];
    origins.iter().zip(1..).for_each(|(origin, end)| origin.iter().for_each(|&at| ends[at] = end));
    let (mut ends, mut place, mut left_out) = (ends.into_iter(), 0, VecDeque::new());
    for item in &was.full.parts {
        match was.leaves_out(item) {
            true => left_out.push_back((place, item)),
            false => place = place.max(ends.next().unwrap_or(0)),
        }
    }
    left_out
}

/// An enum that is flattened into a struct changes only the fields that are its own, but an unknown one may be.
fn is_another_variant(was: Was<'_, '_>, new: &Tree<'_>) -> bool {
    let is_open = [was.known, new].iter().all(|map| map.form() == Some(Form::OpenStruct));
    (was.known.form(), was.known.kind()) != (new.form(), new.kind()) && !(is_open && was.extra().is_empty())
}
