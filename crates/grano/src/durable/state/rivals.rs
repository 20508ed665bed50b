//! Tells a value that was edited where it is from one that was moved there and then edited.
//!
//! A save shows only what each place held before and after. That is enough while a value is the only one of its type
//! to change. But any other that the same save changes, removes or adds is its *rival*, if a mix-up between the two
//! would misplace an unknown part. A value with rivals counts as edited only if it has kept something that none of
//! them has, and nothing has passed between it and them. One of the two is enough for a row that was only borrowed,
//! unless it has taken something from a rival that is gone.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use super::fingerprint::hash;
use super::tree::Tree;
use super::was::Was;

/// The structs and collections that one save changes, removes or adds.
#[derive(Default)]
pub struct Rivals {
    all: Vec<Changed>,
    /// Those of each record.
    records: Vec<Range<usize>>,
    /// For each member that is read as one value, what it really was in each of them.
    members: HashMap<u64, Vec<(u64, usize)>>,
}

struct Changed {
    family: u64,
    /// A hash of its own unknown fields.
    extra: u64,
    /// Of an unknown part in it.
    name: Option<String>,
    before: Option<Box<[u8]>>,
    after: Option<Box<[u8]>>,
    /// Where those that are inside it end.
    end: usize,
    /// It is in a row that was changed through a borrow, which speaks against a move from another row.
    is_in_place: bool,
}

impl Rivals {
    /// Notes a place that has changed, or gone. What is inside it comes next, and then [`close`](Self::close).
    pub fn open(&mut self, was: Was<'_, '_>, new: Option<&Tree<'_>>) -> usize {
        let extra = was.extra().into_iter().map(|(key, value)| hash((key.hash, value.hash)));
        let members = was.parts().into_iter();
        self.push(was.known.family(), members, Some(was), new, extra.fold(0, u64::wrapping_add))
    }

    pub fn close(&mut self, index: usize) {
        self.all[index].end = self.all.len();
    }

    pub fn remove(&mut self, was: Was<'_, '_>) {
        if was.known.container.is_some() {
            self.open(was, None);
            was.parts().into_iter().for_each(|(_, part)| self.remove(part));
        }
    }

    pub fn add(&mut self, new: &Tree<'_>) {
        self.push(new.family(), Was { full: new, known: new }.parts().into_iter(), None, Some(new), 0);
    }

    /// Notes a row's value that was taken out or overwritten, even if an equal one is there now.
    pub fn replace_row(&mut self, was: Was<'_, '_>, new: Option<&Tree<'_>>) {
        self.push(hash("row"), [(was.known, was)].into_iter(), Some(was), new, 0);
    }

    pub fn end_record(&mut self, is_in_place: bool) {
        let record = self.records.last().map_or(0, |last| last.end)..self.all.len();
        self.all[record.clone()].iter_mut().for_each(|it| it.is_in_place = is_in_place);
        self.records.push(record);
    }

    fn push<'t, 'a: 't>(
        &mut self,
        family: u64,
        members: impl Iterator<Item = (&'t Tree<'a>, Was<'t, 'a>)>,
        was: Option<Was<'_, '_>>,
        new: Option<&Tree<'_>>,
        extra: u64,
    ) -> usize {
        let index = self.all.len();
        for (key, member) in members.filter(|(_, member)| member.known.may_hold_unknown()) {
            let look = hash((family, key.hash, member.known.hash));
            self.members.entry(look).or_default().push((member.full.hash, index));
        }
        self.all.push(Changed {
            family,
            extra,
            name: was.filter(|was| was.has_unknown()).map(Was::name),
            before: was.map(|was| was.known.bytes.into()),
            after: new.map(|new| new.bytes.into()),
            end: index + 1,
            is_in_place: false,
        });
        index
    }

    /// The name of an unknown part whose place is in doubt, if there is one.
    pub fn doubt(&self) -> Option<&String> {
        let differ = |members: &&Vec<(u64, usize)>| {
            members.iter().any(|it| it.0 != members[0].0) && members.iter().any(|it| it.1 != members[0].1)
        };
        let with_twins: HashSet<_> = self.members.values().filter(differ).flatten().map(|it| it.1).collect();
        let among = |indexes: Range<usize>, is_one_record| {
            // Two are rivals if their own unknown fields differ, or if they hold members that only look alike.
            let mut fields = HashMap::<_, Vec<_>>::new();
            for (it, index) in self.all[indexes.clone()].iter().zip(indexes) {
                fields.entry((it.family, false)).or_default().push((it.extra, index));
                if with_twins.contains(&index) {
                    fields.entry((it.family, true)).or_default().push((index as u64, index));
                }
            }
            fields.into_values().find_map(|field| self.doubt_among(&field, is_one_record))
        };
        let in_a_record = || self.records.iter().find_map(|record| among(record.clone(), true));
        in_a_record().or_else(|| among(0..self.all.len(), false))
    }

    fn doubt_among(&self, field: &[Entrant], is_one_record: bool) -> Option<&String> {
        let mut edited = field.iter().filter(|(_, index)| self.all[*index].is_edit()).peekable();
        if edited.peek().is_none() || field.iter().all(|(side, _)| *side == field[0].0) {
            return None;
        }
        let holders = |bytes: fn(&Changed) -> Option<&[u8]>| {
            let marks = |&it: &Entrant| marks(bytes(&self.all[it.1])).into_iter().map(move |mark| (mark, it));
            let mut holders = Vec::from_iter(field.iter().flat_map(marks));
            holders.sort_unstable();
            holders
        };
        let left = holders(|it| it.before.as_deref());
        let added = holders(|it| it.after.as_deref().filter(|_| it.before.is_none()));
        let removed = holders(|it| it.before.as_deref().filter(|_| it.after.is_none()));
        edited.find_map(|&entrant| {
            let it = &self.all[entrant.1];
            let in_any =
                |mark| self.rival(&left, mark, entrant).or_else(|| self.rival(&added, mark, entrant));
            let rival = in_any(Mark::EVERY)?;
            let (before, after) = (marks(it.before.as_deref()), marks(it.after.as_deref()));
            let keeps_its_own = before.intersection(&after).any(|&mark| in_any(mark).is_none());
            let taken = after.difference(&before).filter(|&&mark| self.rival(&left, mark, entrant).is_some());
            // A new value has blanks wherever it came from.
            let given = before.difference(&after).filter(|mark| !mark.is_blank);
            let given = given.filter(|&&mark| self.rival(&added, mark, entrant).is_some());
            let mut passed = taken.chain(given);
            let is_edit = if it.is_in_place && !is_one_record {
                let is_inherited =
                    |mark: &Mark| !mark.is_blank && self.rival(&removed, *mark, entrant).is_some();
                keeps_its_own && !after.difference(&before).any(is_inherited)
                    || passed.all(|mark| mark.is_blank)
            } else {
                keeps_its_own && passed.next().is_none()
            };
            let named = || field.iter().find_map(|(_, index)| self.all[*index].name.as_ref());
            if is_edit { None } else { it.name.as_ref().or(rival.name.as_ref()).or_else(named) }
        })
    }

    /// One of its rivals among the holders of this mark. An edit is no rival to the edits around it.
    fn rival(&self, holders: &[(Mark, Entrant)], mark: Mark, (side, index): Entrant) -> Option<&Changed> {
        let holders = &holders[holders.partition_point(|it| it.0 < mark)..];
        let holders = &holders[..holders.partition_point(|it| it.0 == mark)];
        let below = &holders[..holders.partition_point(|(_, it)| it.0 < side)];
        let above = &holders[holders.partition_point(|(_, it)| it.0 <= side)..];
        let is_nested = |other: usize| self.all[index.min(other)].end > index.max(other);
        let mut others = below.iter().chain(above).map(|(_, it)| it.1);
        others.find(|&other| !(self.all[other].is_edit() && is_nested(other))).map(|other| &self.all[other])
    }
}

impl Changed {
    fn is_edit(&self) -> bool {
        self.before.is_some() && self.after.is_some()
    }
}

/// A side and an index. Those on one side are no rivals, since a mix-up between them would change nothing.
type Entrant = (u64, usize);

/// A part of a value, with the keys that lead to it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Mark {
    hash: u64,
    is_blank: bool,
}

impl Mark {
    /// Every value has this one.
    const EVERY: Self = Self { hash: 0, is_blank: true };
}

fn marks(value: Option<&[u8]>) -> HashSet<Mark> {
    /// Returns whether it holds only blanks.
    fn visit(part: &Tree<'_>, path: u64, marks: &mut HashSet<Mark>) -> bool {
        let mut is_blank = part.is_blank() || part.is_map();
        for member in part.members() {
            let (value, key) = member.split_last().expect("a member has a value");
            is_blank &= visit(value, hash((path, key.first().map(|key| key.hash))), marks);
        }
        marks.insert(Mark { hash: hash((path, part.hash)), is_blank });
        is_blank
    }
    let Some(bytes) = value else { return HashSet::new() };
    let mut marks = HashSet::from([Mark::EVERY]);
    visit(&Tree::parse(bytes, &[]), 0, &mut marks);
    marks
}
