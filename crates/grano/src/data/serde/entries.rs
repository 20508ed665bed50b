//! Finds out whether a migration has lost entries inside what serde reads, by what the value writes back.
//!
//! Serde's own code fills its maps and sets, often from a buffer of its own, so the decoder sees no merging.

use std::collections::{HashMap, HashSet};

use super::heads;
use crate::data::{Head, Result};

/// More new names than this at one place are a map's keys, and no struct's fields.
const MOST_FIELDS: usize = 64;

/// Each takes one more reading of the value.
const MOST_PROBES: usize = 256;
/// What is read again for the names that have had one probe.
const BYTES_FOR_NAMESAKES: usize = 1 << 20;

const PROBE: &[u8] = b"\0-0-\0-1-\0-2-\0";

/// Whether each stored field, key and item has one that stands for it. Names and scalars may have changed.
///
/// `rewrite` reads other bytes, and writes them back.
pub(super) fn are_kept(
    stored: &[u8],
    written: &[u8],
    rewrite: impl Fn(&[u8]) -> Result<Vec<u8>>,
) -> Result<bool> {
    let mut doubted = Vec::new();
    // A field that is read either refuses the probe, or keeps it.
    let is_ignored = |value: &[u8]| {
        let (before, rest) = stored.split_at(value.as_ptr().addr() - stored.as_ptr().addr());
        let mut probed = before.to_vec();
        Head::Text(PROBE).write(&mut probed);
        probed.extend(&rest[value.len()..]);
        rewrite(&probed).is_ok_and(|again| !again.windows(PROBE.len()).any(|it| it == PROBE))
    };
    Ok(have_counterparts(&[stored], &[written], &mut doubted)?
        && !is_rounded(stored, written)
        && !to_probe(doubted, BYTES_FOR_NAMESAKES / stored.len()).any(is_ignored))
}

/// Whether an integer has become a float that is another number.
fn is_rounded(stored: &[u8], written: &[u8]) -> bool {
    let integer = |head| match head {
        Head::Unsigned(number) => Some(i128::from(number)),
        Head::Signed(number) => Some(i128::from(number)),
        _ => None,
    };
    let float = |head| match head {
        Head::F32(number) => Some(number as i128),
        Head::F64(number) => Some(number as i128),
        _ => None,
    };
    let is_large = |number: &i128| number.unsigned_abs() >= 1 << f32::MANTISSA_DIGITS;
    let floats: HashSet<_> = heads(written).filter_map(float).filter(is_large).collect();
    let is_near_one = |&number: &i128| {
        [number as f32 as i128, number as f64 as i128].iter().any(|it| *it != number && floats.contains(it))
    };
    let count = |bytes| heads(bytes).filter_map(integer).filter(is_near_one).count();
    count(stored) > count(written)
}

/// A map's entry.
#[derive(Clone, Copy)]
struct Entry<'a> {
    name: &'a [u8],
    value: &'a [u8],
    /// The map's first value, which is a tagged variant's name.
    tag: &'a [u8],
}

impl<'a> Entry<'a> {
    /// What an entry that was kept has in common with it. The maps in a value are compared at their own place.
    fn likeness(&self) -> (&'a [u8], Option<&'a [u8]>) {
        (self.name, Some(self.value).filter(|it| !heads(it).any(|head| matches!(head, Head::Map(1..)))))
    }
}

/// Two values for each name at each place, and then so many `namesakes`, first of other variants.
fn to_probe(doubted: Vec<Vec<Entry<'_>>>, namesakes: usize) -> impl Iterator<Item = &[u8]> {
    let (mut ranked, mut fields) = (Vec::new(), 0);
    for mut place in doubted {
        let (mut names, mut variants) = (HashMap::<_, usize>::new(), HashSet::new());
        // A trial and a later load must agree.
        place.sort_by_key(|it| it.value.as_ptr());
        for Entry { name, value, tag } in place {
            let is_repeat = !variants.insert((name, tag));
            let earlier =
                names.entry(name).and_modify(|count| *count += usize::from(!is_repeat)).or_default();
            ranked.push(((is_repeat, *earlier, value.as_ptr()), value));
        }
        fields += names.len();
    }
    ranked.sort();
    ranked.into_iter().map(|(_, value)| value).take(MOST_PROBES.min(2 * fields + namesakes))
}

/// Compares all the values that are at one place, such as a list's items, since any list may be a hash set.
fn have_counterparts<'a>(
    stored: &[&'a [u8]],
    written: &[&[u8]],
    doubted: &mut Vec<Vec<Entry<'a>>>,
) -> Result<bool> {
    let stored = Place::of(stored)?;
    if stored.parts.is_empty() {
        return Ok(true);
    }
    let mut written = Place::of(written)?;
    if stored.lengths.iter().enumerate().any(|(rank, length)| written.lengths.get(rank) < Some(length)) {
        return Ok(false);
    }
    let mut missing = HashMap::<_, isize>::new();
    stored.entries.iter().for_each(|it| *missing.entry(it.likeness()).or_default() += 1);
    written.entries.iter().for_each(|it| *missing.entry(it.likeness()).or_default() -= 1);
    // Each was renamed or converted, or else dropped.
    let gone = stored.entries.iter().filter(|it| missing[&it.likeness()] > 0);
    if HashSet::<_>::from_iter(gone.clone().map(|it| it.name)).len() <= MOST_FIELDS {
        doubted.push(gone.copied().collect());
    }
    let mut renamed = Vec::new();
    for (key, values) in stored.parts {
        match written.parts.get(&key).filter(|same| same.len() == values.len()) {
            Some(same) if !have_counterparts(&values, same, doubted)? => return Ok(false),
            Some(_) => _ = written.parts.remove(&key),
            None => renamed.extend(values),
        }
    }
    // A new field's blank must not pass for one that was dropped.
    let new = Vec::from_iter(written.parts.into_values().flatten());
    Ok(filled(&new) >= filled(&renamed) && have_counterparts(&renamed, &new, doubted)?)
}

#[derive(Default)]
struct Place<'a> {
    /// Those of its lists and maps, the longest first. A byte string will do for a list.
    lengths: Vec<usize>,
    /// The maps' values by their keys. Lists' items have none, nor have keys with parts of their own.
    parts: HashMap<Option<&'a [u8]>, Vec<&'a [u8]>>,
    entries: Vec<Entry<'a>>,
}

impl<'a> Place<'a> {
    fn of(values: &[&'a [u8]]) -> Result<Self> {
        let mut place = Self::default();
        for mut input in values.iter().copied() {
            let head = Head::read(&mut input)?;
            place.lengths.extend(length(head).filter(|length| *length > 0));
            let (mut key, mut tag) = (None, None);
            for _ in 0..head.parts() {
                let start = input;
                Head::skip(&mut input, 1)?;
                let part = &start[..start.len() - input.len()];
                let is_key = key.is_none() && matches!(head, Head::Map(_));
                if !is_key || Head::read(&mut { part })?.parts() > 0 {
                    place.parts.entry(key).or_default().push(part);
                }
                place.entries.extend(key.map(|name| Entry {
                    name,
                    value: part,
                    tag: tag.get_or_insert(part),
                }));
                key = is_key.then_some(part);
            }
        }
        place.lengths.sort_unstable_by(|one, other| other.cmp(one));
        Ok(place)
    }
}

fn length(head: Head<'_>) -> Option<usize> {
    match head {
        Head::List(length) | Head::Map(length) => Some(length),
        Head::Bytes(bytes) => Some(bytes.len()),
        _ => None,
    }
}

/// How many of these are not blank.
fn filled(values: &[&[u8]]) -> usize {
    let is_blank = |head| match head {
        Head::Nil
        | Head::Bool(false)
        | Head::Unsigned(0)
        | Head::F32(0.0)
        | Head::F64(0.0)
        | Head::Text([]) => true,
        other => length(other) == Some(0),
    };
    values.iter().filter(|value| !Head::read(&mut { **value }).is_ok_and(is_blank)).count()
}
