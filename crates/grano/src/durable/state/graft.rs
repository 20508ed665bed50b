//! Writes a record as this program would, with the parts of the stored one that it did not read.
//!
//! Every such part gets a place that is certain, or goes with a member that loading has filtered out. Otherwise the
//! graft fails with the part's name.

use std::collections::{HashMap, HashSet, VecDeque};
use std::mem::discriminant;

use super::clock;
use super::pairing::{Fate, fates, holds_all_of};
use super::parked;
use super::tree::Tree;
use super::unread::Unread;
use crate::codec::head::Head;
use crate::codec::outline::Form;

/// What loading added to a record, as `#[serde(default)]` does.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Added {
    #[default]
    Nothing,
    /// Only the likes of `None`, zero and empty text.
    Blanks,
    Values,
}

/// What became of a field that was read, holds an unread part, and is not written under its name.
#[derive(Clone, Copy, PartialEq)]
pub enum Unwritten {
    /// It is skipped, so it is kept whole.
    Skipped,
    /// It is written under another name, if just one field fits.
    Renamed,
}

#[derive(Default)]
pub struct Graft {
    pub bytes: Vec<u8>,
    /// Where its [`caught`](super::caught) parts start.
    pub caught: Vec<usize>,
    /// The keys of unread fields in what serde buffers.
    pub buffered_fields: HashSet<u64>,
    pub added: Added,
    /// Whether loading has turned some part into another, as a migration does.
    pub is_reshaped: bool,
    /// An unread part in an [`Unwritten`] field. Only loading the graft shows whether that was taken rightly.
    pub to_confirm: Option<String>,
}

impl Graft {
    pub fn of(
        stored: &Tree<'_>,
        known: &Tree<'_>,
        unread: &Unread,
        unwritten: Unwritten,
    ) -> Result<Self, String> {
        let mut grafter = Grafter { unread, unwritten, graft: Self::default() };
        grafter.part(stored, known).map(|()| grafter.graft)
    }
}

struct Grafter<'u> {
    unread: &'u Unread,
    unwritten: Unwritten,
    graft: Graft,
}

impl Grafter<'_> {
    fn part(&mut self, stored: &Tree<'_>, known: &Tree<'_>) -> Result<(), String> {
        let bytes = match (stored.head, known.head) {
            _ if stored.hash == known.hash => known.bytes,
            _ if self.unread.is_caught(stored) => {
                self.keep(stored);
                return Ok(());
            }
            (Head::Text(_), Head::Text(_)) if self.unread.is(stored) => stored.bytes,
            // The field is `skip_deserializing`.
            _ if self.unread.is_value(stored) => known.bytes,
            _ if stored.is_rounded_to(known) => stored.bytes,
            (Head::Map(_), Head::Map(_)) if known.is_struct() => return self.fields(stored, known),
            (Head::Map(_), Head::Map(_)) | (Head::List(_), Head::List(_)) => {
                return self.members(stored, known);
            }
            _ => {
                self.give_up(stored)?;
                self.reshape(stored, known);
                known.bytes
            }
        };
        self.graft.bytes.extend(bytes);
        Ok(())
    }

    fn keep(&mut self, stored: &Tree<'_>) {
        self.graft.caught.extend(self.unread.is_caught(stored).then_some(self.graft.bytes.len()));
        self.graft.bytes.extend(stored.bytes);
    }

    fn add(&mut self, value: &Tree<'_>) {
        self.graft.added = self.graft.added.max(if value.is_blank() { Added::Blanks } else { Added::Values });
    }

    /// A time is made up, unless a lost one could have been converted to it. Nothing else is saved for being new: older
    /// code that reads a value loosely would destroy it.
    fn reshape(&mut self, stored: &Tree<'_>, known: &Tree<'_>) {
        self.graft.is_reshaped = true;
        let gained = values_not_in(known, &stored.hashes(), clock::is_now);
        let lost = values_not_in(stored, &known.hashes(), clock::may_be_a_time);
        if gained > lost || stored.is_blank() && !known.is_blank() {
            self.graft.added = Added::Values;
        }
    }

    fn give_up(&self, stored: &Tree<'_>) -> Result<(), String> {
        self.unread.name_in(stored).map_or(Ok(()), Err)
    }

    fn fields(&mut self, stored: &Tree<'_>, known: &Tree<'_>) -> Result<(), String> {
        let (mut origins, written) = (stored.by_key(), known.by_key());
        let new = Vec::from_iter(known.entries().filter(|(key, _)| !origins.contains_key(&key.hash)));
        let (mut kept, mut read) = (Vec::new(), HashSet::new());
        for (key, value) in stored.entries().filter(|(key, _)| !written.contains_key(&key.hash)) {
            if self.unread.is_value(value) {
                self.graft.buffered_fields.extend(self.unread.is_buffered(value).then_some(key.hash));
                kept.push([key, value]);
                continue;
            }
            if self.unread.is_caught(value) {
                kept.push([key, value]);
                continue;
            }
            read.insert(value.hash);
            let unread = self.unread.name_in(value);
            let is_renamed = unread.is_some() && self.unwritten == Unwritten::Renamed;
            let mut heirs = new.iter().filter(|(_, heir)| {
                value.is_rounded_to(heir)
                    || is_renamed
                        && discriminant(&value.head) == discriminant(&heir.head)
                        && holds_all_of(heir, value, &|part| self.unread.is(part))
            });
            match (heirs.next(), heirs.next()) {
                (Some((heir, _)), None) if !origins.contains_key(&heir.hash) => {
                    origins.insert(heir.hash, value);
                }
                _ => kept.extend(unread.is_some().then_some([key, value])),
            }
            self.graft.to_confirm = self.graft.to_confirm.take().or(unread);
        }
        if kept.iter().all(|[key, _]| parked::field(key).is_some()) {
            kept.clear();
        }
        for (_, value) in new.iter().filter(|(_, value)| !read.contains(&value.hash)) {
            self.add(value);
        }
        // A field that has only its default may be a kept one under an older name. Each save decides.
        let are_defaults = !kept.is_empty() && read.is_empty();
        Head::Map(known.members().len() + kept.len() - if are_defaults { new.len() } else { 0 })
            .write(&mut self.graft.bytes);
        for (key, value) in known.entries() {
            let origin = origins.get(&key.hash).copied();
            if origin.is_some() || !are_defaults {
                self.graft.bytes.extend(key.bytes);
                self.part(origin.unwrap_or(value), value)?;
            }
        }
        kept.into_iter().flatten().for_each(|part| self.keep(part));
        Ok(())
    }

    fn members(&mut self, stored: &Tree<'_>, known: &Tree<'_>) -> Result<(), String> {
        let (mut origins, mut left_out) = (HashMap::new(), VecDeque::new());
        let has_shrunk = stored.parts.len() > known.parts.len();
        for (member, fate) in stored.members().zip(fates(stored, known, &|part| self.unread.is(part))) {
            let (value, key) = member.split_last().expect("a member has a value");
            if has_shrunk && self.unread.is_caught(value) {
                let Fate::Filtered = fate else { return self.give_up(value) };
                left_out.push_back((origins.len(), member));
                continue;
            }
            key.iter().try_for_each(|key| self.give_up(key))?;
            match fate {
                Fate::Became(index) => _ = origins.insert(index, value),
                // A set may have taken it for an item that it had already.
                Fate::Filtered if known.form() != Some(Form::Set) => {}
                Fate::Filtered | Fate::Unclear => self.give_up(value)?,
            }
        }
        if origins.len() < known.members().len() {
            self.reshape(stored, known);
        }
        if known.form() == Some(Form::Tuple) {
            known.parts.iter().skip(stored.parts.len()).for_each(|field| self.add(field));
        }
        let count = known.members().len() + left_out.len();
        if known.is_map() { Head::Map(count) } else { Head::List(count) }.write(&mut self.graft.bytes);
        for (index, member) in known.members().enumerate() {
            let ahead = left_out.drain(..left_out.partition_point(|(place, _)| *place <= index));
            ahead.flat_map(|(_, member)| member).for_each(|part| self.keep(part));
            let (value, key) = member.split_last().expect("a member has a value");
            key.iter().for_each(|key| self.graft.bytes.extend(key.bytes));
            self.part(origins.get(&index).unwrap_or(&value), value)?;
        }
        left_out.into_iter().flat_map(|(_, member)| member).for_each(|part| self.keep(part));
        Ok(())
    }
}

/// Counts the scalars of one kind that are no keys, and have none of these hashes.
fn values_not_in(part: &Tree<'_>, hashes: &HashSet<u64>, counts: fn(&Tree<'_>) -> bool) -> usize {
    match part.parts.is_empty() {
        true => usize::from(!hashes.contains(&part.hash) && counts(part)),
        false => {
            part.members().filter_map(<[_]>::last).map(|value| values_not_in(value, hashes, counts)).sum()
        }
    }
}
