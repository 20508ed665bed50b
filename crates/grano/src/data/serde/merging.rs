//! Finds out whether serde has taken two of a message's keys, or two different items of a set, for one.
//!
//! Unlike a migration, a call may pass over unknown fields and unreadable items, so a shorter value proves nothing.
//! The proof is in how the value changes when it is read again with its entries reversed, or with some left out.

use std::collections::{HashMap, HashSet};

use crate::data::{Fault, Head, MAX_DEPTH};

/// Each suspect takes up to three more readings, so a large value may have fewer. One with more is refused.
const MOST_SUSPECTS: usize = 256;
const MOST_BYTES_READ: usize = 32 << 20;

/// Where serde has found no keys that it could merge, by the addresses of their bytes.
#[derive(Default)]
pub(crate) struct Survey {
    pub structs: HashSet<usize>,
    pub ignored: HashSet<usize>,
}

/// Why the message must be refused. `read` gives what other bytes are written back as, in a fixed order, unless they
/// are refused.
pub(super) fn find(
    sent: &[u8],
    written: &[u8],
    read: impl Fn(&[u8]) -> Option<Vec<u8>>,
    survey: impl FnOnce() -> Survey,
) -> Option<Fault> {
    if sent == written {
        return None;
    }
    let most = (MOST_BYTES_READ / sent.len()).clamp(1, MOST_SUSPECTS);
    let mut found = suspects(sent, written, None, most + 1);
    if found.is_empty() {
        return None;
    } else if found.len() > most {
        found = suspects(sent, written, Some(&survey()), most + 1);
    }
    if found.len() > most {
        return Some(Fault::new(format_args!(
            "its `Deserialize` drops or changes over {most} of its keys or items, which is too many to show that it \
             takes no two for one"
        )));
    }
    has_merged(sent, found, read).then(|| Fault::new("its `Deserialize` takes two of its keys for one"))
}

fn has_merged(sent: &[u8], suspects: Vec<Suspect<'_>>, read: impl Fn(&[u8]) -> Option<Vec<u8>>) -> bool {
    let (whole, mut reversed) = (read(sent), sent.to_vec());
    reverse_maps(sent, &mut reversed, 0);
    let depends_on_order = read(&reversed).is_some_and(|other| Some(other) != whole);
    // Order cannot tell equal values apart. But such a member counts by itself, and not beside its like.
    let mut are_read = HashMap::new();
    let mut is_absorbed = |(field, collection, (name, value))| {
        let only = |keep: &dyn Fn(&Member<'_>) -> bool| read(&with_only(sent, collection, keep));
        let size = |read: &Option<Vec<u8>>| read.as_ref().map(Vec::len);
        *are_read.entry(field).or_insert_with(|| only(&|_| false) != whole)
            && only(&|it| it.0 != name) == whole
            && {
                let alone = size(&only(&|it| it.1 != value || it.0 == name));
                size(&only(&|it| it.1 != value)) < alone && alone <= size(&whole)
            }
    };
    // A type that makes something up at each reading shows nothing.
    (depends_on_order || suspects.into_iter().any(&mut is_absorbed)) && read(sent) == whole
}

/// A map's key and value, or a list's item and nothing.
type Member<'a> = (&'a [u8], &'a [u8]);

/// A field's name, a list or a map in that, and a member of it that was not written back.
type Suspect<'a> = (&'a [u8], &'a [u8], Member<'a>);

/// A collection's depth, whether it is a list, and how many members it has.
type Size = (usize, bool, usize);

/// With and without exact repeats, which a set may drop.
fn sizes(collection: &[u8], depth: usize) -> [Size; 2] {
    let different = HashSet::<_>::from_iter(members(collection)).len();
    [members(collection).count(), different].map(|length| (depth, items(collection).is_some(), length))
}

/// For each way to count, the sizes of which fewer collections were written than sent.
fn lost_sizes(sent: &[u8], written: &[u8], survey: &Survey) -> HashSet<(usize, Size)> {
    let mut balance = HashMap::<_, isize>::new();
    for (value, step) in [(sent, -1), (written, 1)] {
        walk(&[], value, 0, Some(survey), &mut |_, collection, depth| {
            sizes(collection, depth)
                .into_iter()
                .enumerate()
                .for_each(|it| *balance.entry(it).or_default() += step);
        });
    }
    balance.into_iter().filter(|(_, balance)| *balance < 0).map(|(size, _)| size).collect()
}

/// One for each name in each field, up to `most`. A survey clears structs, and what has come back at its full size.
fn suspects<'a>(sent: &'a [u8], written: &[u8], survey: Option<&Survey>, most: usize) -> Vec<Suspect<'a>> {
    let (mut names, mut lengths) = (HashMap::<_, usize>::new(), HashMap::<_, usize>::new());
    walk(&[], written, 0, None, &mut |_, collection, depth| {
        members(collection).for_each(|(name, _)| *names.entry(name).or_default() += 1);
        *lengths.entry((depth, items(collection))).or_default() += 1;
    });
    let take = |count: Option<&mut usize>| count.filter(|count| **count > 0).map(|count| *count -= 1);
    let surveyed = survey.map(|survey| (survey, lost_sizes(sent, written, survey)));
    let (mut seen, mut suspects) = (HashSet::new(), Vec::new());
    walk(&[], sent, 0, survey, &mut |field, collection, depth| {
        let items = items(collection);
        let is_clear = match &surveyed {
            None => items.is_some() && take(lengths.get_mut(&(depth, items))).is_some(),
            Some((survey, lost)) => {
                survey.structs.contains(&collection.as_ptr().addr())
                    || sizes(collection, depth).into_iter().enumerate().any(|size| !lost.contains(&size))
            }
        };
        for member @ (name, _) in members(collection) {
            if take(names.get_mut(name)).is_none()
                && !is_clear
                && suspects.len() < most
                && seen.insert((field, name))
            {
                suspects.push((field, collection, member));
            }
        }
    });
    suspects
}

/// Visits each list and map that a reader can reach.
fn walk<'a>(
    field: &'a [u8],
    value: &'a [u8],
    depth: usize,
    survey: Option<&Survey>,
    visit: &mut impl FnMut(&'a [u8], &'a [u8], usize),
) {
    let is_ignored = survey.is_some_and(|it| it.ignored.contains(&value.as_ptr().addr()));
    if !is_ignored && depth < MAX_DEPTH && Head::read(&mut { value }).is_ok_and(|head| head.parts() > 0) {
        visit(field, value, depth);
        for (name, value) in members(value) {
            walk(field, name, depth + 1, survey, visit);
            walk(name, value, depth + 1, survey, visit);
        }
    }
}

fn items(mut value: &[u8]) -> Option<usize> {
    if let Ok(Head::List(length)) = Head::read(&mut value) { Some(length) } else { None }
}

fn members(mut value: &[u8]) -> impl Iterator<Item = Member<'_>> {
    let (length, values) = match Head::read(&mut value) {
        Ok(Head::List(length)) => (length, 0),
        Ok(Head::Map(length)) => (length, 1),
        _ => (0, 0),
    };
    let mut take = move |count| {
        let start = value;
        Head::skip(&mut value, count).ok().map(|_| &start[..start.len() - value.len()])
    };
    (0..length).map_while(move |_| Some((take(1)?, take(values)?)))
}

/// `whole`, with some members of one of its collections left out.
fn with_only(whole: &[u8], collection: &[u8], keep: &dyn Fn(&Member<'_>) -> bool) -> Vec<u8> {
    let (before, rest) = whole.split_at(collection.as_ptr().addr() - whole.as_ptr().addr());
    let (mut out, length) = (before.to_vec(), members(collection).filter(keep).count());
    if items(collection).is_some() { Head::List(length) } else { Head::Map(length) }.write(&mut out);
    members(collection).filter(keep).flat_map(<[_; 2]>::from).for_each(|part| out.extend(part));
    out.extend(&rest[collection.len()..]);
    out
}

/// `copy` begins as a copy of `value`.
fn reverse_maps(value: &[u8], copy: &mut [u8], depth: usize) {
    let (is_list, mut end) = (items(value).is_some(), value.len());
    for part in members(value).take_while(|_| depth < MAX_DEPTH).flat_map(|(name, value)| [value, name]) {
        end -= part.len();
        let start = if is_list { part.as_ptr().addr() - value.as_ptr().addr() } else { end };
        let place = &mut copy[start..start + part.len()];
        place.copy_from_slice(part);
        reverse_maps(part, place, depth + 1);
    }
}
