//! Tells which member of a stored collection became which member of the one that was loaded from it.
//!
//! Loading may reorder, merge, drop or alter members. So they are known by the scalars that it has left alone.

use std::collections::{HashMap, HashSet};

use super::fingerprint::hash;
use super::tree::Tree;
use crate::codec::head::Head;
use crate::codec::outline::Form;

#[derive(Clone, Copy)]
pub enum Fate {
    /// The index of the member that it certainly is.
    Became(usize),
    /// Nothing like it was loaded, and nothing else in its place.
    Filtered,
    /// It was merged with another, or cannot be told from one.
    Unclear,
}

/// The fate of each item of a list, or each entry of a map. Parts that `is_unread` are left out of account.
pub fn fates(stored: &Tree<'_>, known: &Tree<'_>, is_unread: &dyn Fn(&Tree<'_>) -> bool) -> Vec<Fate> {
    let count = stored.members().len();
    let is_as_long = count == known.members().len();
    if is_as_long && known.form() == Some(Form::Tuple) {
        return (0..count).map(Fate::Became).collect();
    }
    if known.is_map() {
        let places: HashMap<_, _> = known.entries().map(|(key, _)| key.hash).zip(0..).collect();
        let by_key = stored.entries().map(|(key, _)| places.get(&key.hash).copied().map(Fate::Became));
        if let Some(fates) = by_key.collect::<Option<_>>().filter(|_| places.len() == count) {
            return fates;
        }
    }
    let [old, new] = identities(stored, known, is_unread);
    if old == new && matches!(known.form(), Some(Form::List | Form::Queue)) {
        return (0..count).map(Fate::Became).collect();
    }
    let mut alike = HashMap::<_, [Vec<usize>; 2]>::new();
    for (side, identities) in [old, new].into_iter().enumerate() {
        identities.into_iter().zip(0..).for_each(|(it, at)| alike.entry(it).or_default()[side].push(at));
    }
    let has_stand_in = alike.values().any(|[old, new]| new.len() > old.len());
    let hashes: Vec<_> =
        known.members().map(|member| (member[0].hash, member[member.len() - 1].hash)).collect();
    let mut fates = vec![Fate::Unclear; count];
    for [old, new] in alike.into_values() {
        if new.is_empty() && !has_stand_in {
            old.into_iter().for_each(|at| fates[at] = Fate::Filtered);
        } else if old.len() == new.len() && new.iter().all(|&at| hashes[at] == hashes[new[0]]) {
            old.into_iter().zip(new).for_each(|(at, new)| fates[at] = Fate::Became(new));
        }
    }
    fates
}

/// Whether `known` has every scalar of `stored` that was read, wherever it keeps them.
pub fn holds_all_of(known: &Tree<'_>, stored: &Tree<'_>, is_unread: &dyn Fn(&Tree<'_>) -> bool) -> bool {
    let values = |tree, is_unread| {
        let leaves = Leaves::default().of(std::slice::from_ref(tree), is_unread);
        leaves.into_iter().map(|leaf| leaf.value).collect::<HashSet<_>>()
    };
    values(stored, is_unread).is_subset(&values(known, &|_| false))
}

/// Hashes each member of both collections by those of its scalars that are as frequent in one as in the other.
fn identities(stored: &Tree<'_>, known: &Tree<'_>, is_unread: &dyn Fn(&Tree<'_>) -> bool) -> [Vec<u64>; 2] {
    let mut leaves = Leaves::default();
    let new: Vec<_> = known.members().map(|member| leaves.of(member, &|_| false)).collect();
    let old: Vec<_> = stored.members().map(|member| leaves.of(member, is_unread)).collect();
    let paths = |side: &[Vec<Leaf>]| side.iter().flatten().map(|leaf| leaf.path).collect::<HashSet<_>>();
    let common = &paths(&old) & &paths(&new);
    // A field that was renamed is known by its values alone.
    let key = |leaf: &Leaf| (common.get(&leaf.path).copied(), leaf.value);
    let mut surplus = HashMap::<_, isize>::new();
    old.iter().flatten().for_each(|leaf| *surplus.entry(key(leaf)).or_default() += 1);
    new.iter().flatten().for_each(|leaf| *surplus.entry(key(leaf)).or_default() -= 1);
    // One member's number may have been altered into another's.
    let altered = new.iter().flatten().filter(|leaf| leaf.is_number && surplus[&key(leaf)] < 0);
    let altered: HashSet<_> = altered.filter_map(|leaf| key(leaf).0).collect();
    let identity = |member: Vec<Leaf>| {
        let steady = member.iter().filter(|leaf| surplus[&key(leaf)] == 0 && !altered.contains(&leaf.path));
        steady.fold(0u64, |sum, leaf| sum.wrapping_add(hash(key(leaf))))
    };
    [old, new].map(|side| side.into_iter().map(identity).collect())
}

struct Leaf {
    /// A hash of the keys, and the places in tuples, that lead to it.
    path: u64,
    /// A float has the same at either width.
    value: u64,
    is_number: bool,
}

#[derive(Default)]
struct Leaves {
    /// The paths of tuples. Only a tree with an outline shows them, so that one goes first.
    tuples: HashSet<u64>,
}

impl Leaves {
    fn of(&mut self, member: &[Tree<'_>], is_unread: &dyn Fn(&Tree<'_>) -> bool) -> Vec<Leaf> {
        let mut leaves = Vec::new();
        member.iter().zip(0..).for_each(|(part, path)| self.visit(part, path, is_unread, &mut leaves));
        leaves
    }

    fn visit(
        &mut self,
        tree: &Tree<'_>,
        path: u64,
        is_unread: &dyn Fn(&Tree<'_>) -> bool,
        out: &mut Vec<Leaf>,
    ) {
        let mut number = |value| out.push(Leaf { path, value, is_number: true });
        match tree.head {
            _ if is_unread(tree) => {}
            Head::Map(_) => {
                tree.entries()
                    .for_each(|(key, value)| self.visit(value, hash((path, key.hash)), is_unread, out));
            }
            Head::List(_) => {
                self.tuples.extend((tree.form() == Some(Form::Tuple)).then_some(path));
                let is_tuple = self.tuples.contains(&path);
                for (at, item) in tree.parts.iter().enumerate() {
                    self.visit(item, hash((path, is_tuple.then_some(at))), is_unread, out);
                }
            }
            Head::F32(float) => number(hash(float.to_bits())),
            Head::F64(float) => number(hash((float as f32).to_bits())),
            Head::Unsigned(_) | Head::Signed(_) => number(tree.hash),
            _ => out.push(Leaf { path, value: tree.hash, is_number: false }),
        }
    }
}
