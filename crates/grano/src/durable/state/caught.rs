//! Finds the stored parts that a lenient `Deserialize` has *caught*: it could make nothing of them, and fell back on a
//! default or left them out. Such a part is known by the record's loading just the same with junk in its place.
//!
//! It is carried whole, for as long as what stands for it is unchanged. The junk is valid JSON, since the usual
//! catch-all reads a `serde_json::Value` first. That hides a struct's unknown fields too, so those are found here.

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};

use super::clock;
use super::fingerprint::hash;
use super::pairing::{Fate, fates};
use super::record::Record;
use super::steady::Steady;
use super::tree::Tree;
use super::unread::{MOST_NAMES_PER_FIELD, TEXT, Trial, Unread, shape};
use crate::codec::head::Head;
use crate::codec::outline::Form;

/// One of these may happen to fit the type, so any two will do.
const JUNK: [&[u8]; 3] = [TEXT, b"\x81\xa1\0\xa1\0", b"\x91\x91\x91\xa1\0"];

/// The addresses of those parts, in order. Unless the load `has_faults`, only what was buffered can have failed.
pub fn find(trial: &Trial<'_, '_>, known: &Record, unread: &Unread, has_faults: bool) -> Vec<usize> {
    let skipped = known.outline.skipped.iter().map(|(_, name)| *name).collect();
    let mut suspects = Suspects { unread, skipped, has_faults, groups: HashMap::new() };
    suspects.compare(trial.stored, trial.known, Site { path: 0, is_buffered: false });
    let mut groups = Vec::from_iter(suspects.groups);
    groups.sort_by_key(|(_, group)| (Reverse(group.parts.len()), group.parts[0].as_ptr()));
    let mut per_path = HashMap::new();
    groups.retain(|((path, _), _)| per_path.entry(*path).or_insert(0..MOST_NAMES_PER_FIELD).next().is_some());
    groups.truncate(trial.most_tries());
    // One load clears a whole path, unless its type is lenient.
    let mut is_lenient = HashMap::new();
    groups.retain(|((path, _), group)| {
        *is_lenient.entry(*path).or_insert_with(|| (trial.loads_at_all)(trial.spoil(&group.parts, JUNK[2])))
    });

    let steady = LazyCell::new(|| Some(Steady::of(&[known], &(trial.load)(trial.stored.bytes.to_vec())?)));
    let is_caught = |group: &Group<'_, '_>| {
        let copies = JUNK.into_iter().filter_map(|junk| (trial.load)(trial.spoil(&group.parts, junk)));
        // A fallback that is made up anew, as an id is, must be saved.
        let copies = copies.filter(|copy| group.fallback.is_none_or(|it| copy.tree().hashes().contains(&it)));
        let mut alike = copies.filter(|copy| steady.as_ref().is_some_and(|steady| steady.is_kept_in(copy)));
        group.holder.is_none_or(|holder| trial.reads_every_entry(holder)) && alike.nth(1).is_some()
    };
    let caught = groups.iter().map(|(_, group)| group).filter(|group| is_caught(group));
    let mut caught = Vec::from_iter(caught.flat_map(|group| &group.parts).map(|part| part.as_ptr().addr()));
    caught.sort_unstable();
    caught
}

#[derive(Clone, Copy)]
struct Site {
    path: u64,
    is_buffered: bool,
}

/// Suspects that are all caught, or none.
#[derive(Default)]
struct Group<'t, 'a> {
    parts: Vec<&'a [u8]>,
    /// A hash of what stands for each.
    fallback: Option<u64>,
    /// The struct of one, if they are fields that it never writes. A retired field may take junk too, but then the
    /// struct passes over entries as usual.
    holder: Option<&'t Tree<'a>>,
}

struct Suspects<'t, 'a> {
    unread: &'t Unread,
    /// The fields that a `skip_serializing_if` has left out.
    skipped: HashSet<&'static str>,
    has_faults: bool,
    /// By their path, and what they look like.
    groups: HashMap<(u64, u64), Group<'t, 'a>>,
}

impl<'t, 'a> Suspects<'t, 'a> {
    /// Returns whether `known` lacks a value that `stored` has, and that nothing else will carry.
    fn compare(&mut self, stored: &'t Tree<'a>, known: &Tree<'_>, mut site: Site) -> bool {
        site.is_buffered |= self.unread.is_buffered(stored);
        let has_lost = match (stored.head, known.head) {
            _ if stored.hash == known.hash || self.unread.is_value(stored) || stored.is_rounded_to(known) => {
                false
            }
            (Head::Text(_), Head::Text(_)) => !self.unread.is(stored),
            (Head::Map(_), Head::Map(_)) if known.is_struct() => self.fields(stored, known, site),
            (Head::Map(_), Head::Map(_)) | (Head::List(_), Head::List(_)) => {
                self.members(stored, known, site)
            }
            _ => stored.head != Head::Nil,
        };
        // A time would be another at the next save, which must then write it.
        if has_lost && self.may_fail(stored, site) && !clock::is_in(known) {
            self.note(stored, site.path, known.hash).fallback = Some(known.hash);
        }
        has_lost
    }

    fn fields(&mut self, stored: &'t Tree<'a>, known: &Tree<'_>, site: Site) -> bool {
        let (origins, values, mut has_lost) = (stored.by_key(), known.by_key(), false);
        let new_fields = known.entries().filter(|(key, _)| !origins.contains_key(&key.hash));
        let new_values: HashSet<_> = new_fields.map(|(_, value)| value.hash).collect();
        let is_renamed = |value: &Tree<'_>| new_values.contains(&value.hash);
        for (key, value) in stored.entries() {
            let path = hash((site.path, key.hash));
            match values.get(&key.hash) {
                Some(known) => has_lost |= self.compare(value, known, Site { path, ..site }),
                None if key.text().is_some_and(|name| self.skipped.contains(name)) => {
                    self.left_out(value, Site { path, ..site });
                    let items = value.parts.iter().filter(|_| !value.is_map());
                    items.for_each(|item| self.left_out(item, Site { path: hash(path), ..site }));
                }
                None if site.is_buffered && !self.unread.is_value(value) && !is_renamed(value) => {
                    self.note(value, path, shape(stored)).holder = Some(stored)
                }
                None => {}
            }
        }
        has_lost
            || !stored.parts.is_empty() && stored.entries().all(|(key, _)| !values.contains_key(&key.hash))
    }

    fn members(&mut self, stored: &'t Tree<'a>, known: &Tree<'_>, site: Site) -> bool {
        let (members, mut has_lost) = (Vec::from_iter(known.members()), false);
        for (member, fate) in stored.members().zip(fates(stored, known, &|part| self.unread.is(part))) {
            let (value, site) = (&member[member.len() - 1], Site { path: hash(site.path), ..site });
            let Fate::Became(index) = fate else {
                self.left_out(value, site);
                has_lost = true;
                continue;
            };
            let place = (known.form() == Some(Form::Tuple)).then_some(index);
            let site = Site { path: hash((site.path, place)), ..site };
            has_lost |= self.compare(value, &members[index][member.len() - 1], site);
            has_lost |= stored.is_map() && member[0].hash != members[index][0].hash;
        }
        has_lost
    }

    fn left_out(&mut self, part: &Tree<'a>, site: Site) {
        if part.head != Head::Nil && self.may_fail(part, site) {
            self.note(part, site.path, if part.is_map() { shape(part) } else { part.hash });
        }
    }

    fn may_fail(&self, part: &Tree<'_>, site: Site) -> bool {
        self.has_faults || site.is_buffered || self.unread.is_buffered(part)
    }

    fn note(&mut self, part: &Tree<'a>, path: u64, look: u64) -> &mut Group<'t, 'a> {
        let group = self.groups.entry((path, look)).or_default();
        group.parts.push(part.bytes);
        group
    }
}
