//! Follows the items of a list through a change.

use std::collections::{HashMap, HashSet, VecDeque};

use super::fingerprint::hash;
use super::tree::Tree;
use super::was::Was;
use crate::codec::head::Head;
use crate::codec::outline::Form;

/// Which old item of a list each new one is, if any. It fails with an unknown part's name if that is in doubt.
///
/// An item is known by its value. Twins, which differ only in unknown parts, are also known by their order, if items
/// were only added or only removed, and every way of doing that gives the same list.
pub fn origins(old: &[Was<'_, '_>], list: &Tree<'_>) -> Result<Vec<Option<usize>>, String> {
    let new = &list.parts;
    let mut alike = HashMap::<_, VecDeque<_>>::new();
    old.iter().zip(0..).for_each(|(item, at)| alike.entry(item.known.hash).or_default().push_back(at));
    let mut counts = HashMap::<_, usize>::new();
    new.iter().for_each(|item| *counts.entry(item.hash).or_default() += 1);
    let is_twin = |(hash, items): &(&u64, &VecDeque<usize>)| {
        let first = old[items[0]];
        counts.get(hash).is_some_and(|&count| {
            items.iter().any(|&at| old[at].full.hash != first.full.hash)
                || count > items.len() && first.has_unknown()
        })
    };
    let twins: HashSet<_> = alike.iter().filter(is_twin).map(|(hash, _)| *hash).collect();
    let mut before = Vec::from_iter(old.iter().map(|item| item.known.hash).zip(0..));
    let mut after = Vec::from_iter(new.iter().map(|item| item.hash).zip(0..));
    before.retain(|(hash, _)| counts.contains_key(hash));
    after.retain(|(hash, _)| alike.contains_key(hash));
    let from_the_front = in_order(&before, &after, new.len());
    let Some(twin) = old.iter().find(|item| item.has_unknown() && twins.contains(&item.known.hash)) else {
        let origins = Vec::from_iter(new.iter().map(|item| alike.get_mut(&item.hash)?.pop_front()));
        // A queue that loses an item at one end, and gains an equal one at the other, looks just like that.
        let may_have_advanced = from_the_front.is_none()
            && has_rotated(&origins, old)
            && (list.form() == Some(Form::Queue) || list.form() == Some(Form::List) && !is_sorted(new));
        let doubtful = origins.iter().flatten().find(|&&at| may_have_advanced && old[at].has_unknown());
        return doubtful.map(|&at| old[at].name()).map_or(Ok(origins), Err);
    };

    let is_kept = |at: &usize| old[*at].known.hash == new[*at].hash;
    if old.len() == new.len()
        && let [at] = Vec::from_iter((0..old.len()).filter(|at| !is_kept(at)))[..]
        && !twins.contains(&old[at].known.hash)
        && !twins.contains(&new[at].hash)
    {
        return Ok((0..old.len()).map(|at| Some(at).filter(is_kept)).collect());
    }
    before.reverse();
    after.reverse();
    let unknown = |origins: &[Option<usize>]| {
        Vec::from_iter(
            origins.iter().map(|at| at.filter(|&at| old[at].has_unknown()).map(|at| old[at].full.hash)),
        )
    };
    match (from_the_front, in_order(&before, &after, new.len())) {
        (Some(one), Some(other)) if unknown(&one) == unknown(&other) => Ok(one),
        _ => Err(twin.name()),
    }
}

/// Finds the shorter of two lists of hashes and indexes in the longer, as early as it can.
fn in_order(old: &[(u64, usize)], new: &[(u64, usize)], length: usize) -> Option<Vec<Option<usize>>> {
    let (mut origins, has_grown) = (vec![None; length], old.len() < new.len());
    let (shorter, mut longer) = if has_grown { (old, new.iter()) } else { (new, old.iter()) };
    for &(hash, here) in shorter {
        let there = longer.find(|(other, _)| *other == hash)?.1;
        let (from, to) = if has_grown { (here, there) } else { (there, here) };
        origins[to] = Some(from);
    }
    Some(origins)
}

/// Whether the items that are left have only gone round, as if the list were a ring.
fn has_rotated(origins: &[Option<usize>], old: &[Was<'_, '_>]) -> bool {
    let neighbours = |order: &[usize]| {
        let items = order.iter().map(|&at| old[at].known.hash);
        items.clone().zip(items.cycle().skip(1)).map(hash).fold(0, u64::wrapping_add)
    };
    let mut order = Vec::from_iter(origins.iter().flatten().copied());
    let now = neighbours(&order);
    order.sort_unstable();
    now == neighbours(&order)
}

/// Whether some field of the items rises or falls throughout.
fn is_sorted(items: &[Tree<'_>]) -> bool {
    let mut fields = Vec::<Vec<_>>::new();
    for item in items {
        let mut at = 0;
        item.walk(&mut |part| {
            fields.resize(fields.len().max(at + 1), Vec::new());
            fields[at].push(match part.head {
                Head::Text(text) | Head::Bytes(text) => (0.0, text),
                Head::Bool(truth) => (truth.into(), &[][..]),
                Head::Unsigned(number) => (number as f64, &[][..]),
                Head::Signed(number) => (number as f64, &[][..]),
                Head::F32(number) => (number.into(), &[][..]),
                Head::F64(number) => (number, &[][..]),
                _ => (0.0, &[][..]),
            });
            at += 1;
        });
    }
    let mut fields =
        fields.iter().filter(|field| field.len() == items.len() && field.first() != field.last());
    fields.any(|field| field.is_sorted() || field.iter().rev().is_sorted())
}
