//! One place in a record, as it was with and without its unknown parts.

use std::collections::{HashMap, HashSet, VecDeque};

use super::tree::Tree;
use crate::codec::outline::Form;

#[derive(Clone, Copy)]
pub struct Was<'t, 'a> {
    pub full: &'t Tree<'a>,
    pub known: &'t Tree<'a>,
}

impl<'t, 'a> Was<'t, 'a> {
    pub fn has_unknown(self) -> bool {
        self.full.hash != self.known.hash
    }

    /// A list's items, or a map's known values. Each has its key, or itself if it is an item.
    pub fn parts(self) -> Vec<(&'t Tree<'a>, Self)> {
        if !self.known.is_map() {
            let items = self.full.parts.iter().zip(&self.known.parts);
            return items.map(|(full, known)| (known, Self { full, known })).collect();
        }
        let full = self.full.by_key();
        let was = |key: &Tree<'_>, known| Self { full: full.get(&key.hash).copied().unwrap_or(known), known };
        self.known.entries().map(|(key, known)| (key, was(key, known))).collect()
    }

    /// A struct's unknown fields.
    pub fn extra(self) -> Vec<(&'t Tree<'a>, &'t Tree<'a>)> {
        if !self.known.is_struct() || !self.has_unknown() {
            return Vec::new();
        }
        let known = self.known.by_key();
        self.full.entries().filter(|(key, _)| !known.contains_key(&key.hash)).collect()
    }

    /// The name of an unknown part of it.
    pub fn name(self) -> String {
        match (self.extra().first(), self.parts().into_iter().find(|(_, part)| part.has_unknown())) {
            (Some((key, _)), _) => key.name(),
            (None, Some((key, part))) if part.known.is_float() => {
                format!("the digits of {}", key.text().unwrap_or("a number"))
            }
            (None, Some((_, part))) => part.name(),
            (None, None) if self.known.is_float() => "the digits of a number".to_owned(),
            (None, None) => self.full.name(),
        }
    }

    /// Whether it has an unknown part that no method can remove, being in no `Option` or collection.
    pub fn has_fixed_unknown(self) -> bool {
        self.has_unknown()
            && self.known.container.is_none_or(|container| {
                let holds_one = || self.parts().into_iter().any(|(_, part)| part.has_fixed_unknown());
                matches!(container.form, Form::Struct | Form::OpenStruct | Form::Tuple)
                    && !container.is_optional
                    && (!self.extra().is_empty() || holds_one())
            })
    }
}

/// Which old item of a list each new one is, if any. It fails with an unknown part's name if that is in doubt.
///
/// An item is known by its value. Twins, which differ only in unknown parts, are also known by their order, if items
/// were only added or only removed, and every way of doing that gives the same list.
pub fn origins(old: &[Was<'_, '_>], new: &[Tree<'_>]) -> Result<Vec<Option<usize>>, String> {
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
    let Some(twin) = old.iter().find(|item| item.has_unknown() && twins.contains(&item.known.hash)) else {
        return Ok(new.iter().map(|item| alike.get_mut(&item.hash)?.pop_front()).collect());
    };

    let is_kept = |at: &usize| old[*at].known.hash == new[*at].hash;
    if old.len() == new.len()
        && let [at] = Vec::from_iter((0..old.len()).filter(|at| !is_kept(at)))[..]
        && !twins.contains(&old[at].known.hash)
        && !twins.contains(&new[at].hash)
    {
        return Ok((0..old.len()).map(|at| Some(at).filter(is_kept)).collect());
    }
    let mut before = Vec::from_iter(old.iter().map(|item| item.known.hash).zip(0..));
    let mut after = Vec::from_iter(new.iter().map(|item| item.hash).zip(0..));
    before.retain(|(hash, _)| counts.contains_key(hash));
    after.retain(|(hash, _)| alike.contains_key(hash));
    let from_the_front = in_order(&before, &after, new.len());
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
