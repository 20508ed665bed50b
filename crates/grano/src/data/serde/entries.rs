//! Finds out whether a migration has lost entries inside what serde reads, by what the value writes back.
//!
//! Serde's own code fills its maps and sets, often from a buffer of its own, so the decoder sees no merging.

use std::collections::HashMap;

use crate::data::{Head, Result};

/// More new names than this at one place are a map's keys, and no struct's fields.
const MOST_FIELDS: usize = 64;

/// Each takes one more reading of the value.
const MOST_PROBES: usize = 256;

const PROBE: &[u8] = b"\0-0-\0-1-\0-2-\0";

/// Whether each stored field, key and item has one that stands for it. Names and scalars may have changed.
///
/// `rewrite` reads other bytes, and writes them back.
pub(super) fn are_kept(
    stored: &[u8],
    written: &[u8],
    rewrite: impl Fn(&[u8]) -> Result<Vec<u8>>,
) -> Result<bool> {
    let mut doubted = Doubted::new();
    // A field that is read either refuses the probe, or keeps it.
    let is_ignored = |value: &&[u8]| {
        let (before, rest) = stored.split_at(value.as_ptr().addr() - stored.as_ptr().addr());
        let mut probed = before.to_vec();
        Head::Text(PROBE).write(&mut probed);
        probed.extend(&rest[value.len()..]);
        rewrite(&probed).is_ok_and(|again| !again.windows(PROBE.len()).any(|it| it == PROBE))
    };
    Ok(have_counterparts(&[stored], &[written], &mut doubted)?
        && !doubted.values().take(MOST_PROBES).any(is_ignored))
}

/// The keys that were not written back, each with a value that is not blank. Each was renamed, or else dropped.
type Doubted<'a> = HashMap<&'a [u8], &'a [u8]>;

/// Compares all the values that are at one place, such as a list's items, since any list may be a hash set.
fn have_counterparts<'a>(stored: &[&'a [u8]], written: &[&[u8]], doubted: &mut Doubted<'a>) -> Result<bool> {
    let stored = Place::of(stored)?;
    if stored.parts.is_empty() {
        return Ok(true);
    }
    let mut written = Place::of(written)?;
    if stored.lengths.iter().enumerate().any(|(rank, length)| written.lengths.get(rank) < Some(length)) {
        return Ok(false);
    }
    let (mut renamed, mut gone) = (Vec::new(), Vec::new());
    for (key, values) in stored.parts {
        match written.parts.get(&key).filter(|same| same.len() == values.len()) {
            Some(same) if !have_counterparts(&values, same, doubted)? => return Ok(false),
            Some(_) => _ = written.parts.remove(&key),
            None => {
                if written.parts.get(&key).is_none_or(|same| same.len() < values.len()) {
                    gone.extend(key.zip(values.iter().copied().find(|value| filled(&[value]) > 0)));
                }
                renamed.extend(values);
            }
        }
    }
    if gone.len() <= MOST_FIELDS {
        doubted.extend(gone);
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
}

impl<'a> Place<'a> {
    fn of(values: &[&'a [u8]]) -> Result<Self> {
        let mut place = Self::default();
        for mut input in values.iter().copied() {
            let head = Head::read(&mut input)?;
            place.lengths.extend(length(head).filter(|length| *length > 0));
            let mut key = None;
            for _ in 0..head.parts() {
                let start = input;
                Head::skip(&mut input, 1)?;
                let part = &start[..start.len() - input.len()];
                let is_key = key.is_none() && matches!(head, Head::Map(_));
                if !is_key || Head::read(&mut { part })?.parts() > 0 {
                    place.parts.entry(key).or_default().push(part);
                }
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
