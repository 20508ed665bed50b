//! An encoded value as a tree, for work that does not know its type.

use std::collections::HashMap;

use super::fingerprint::hash;
use crate::codec::Fault;
use crate::codec::head::{Head, REFERENCE};

pub struct Tree<'a> {
    pub head: Head<'a>,
    pub bytes: &'a [u8],
    /// A list's items, or a map's keys and values in turn.
    pub parts: Vec<Tree<'a>>,
    /// Blind to the order of a map, and to which reference is which.
    pub hash: u64,
}

impl<'a> Tree<'a> {
    /// It recurs, so the bytes must be of a value that has been encoded or decoded on this stack.
    pub fn parse(mut bytes: &'a [u8]) -> Self {
        Self::read(&mut bytes).expect("a record is checked when it is read from the ledger")
    }

    fn read(input: &mut &'a [u8]) -> Result<Self, Fault> {
        let start = *input;
        let head = Head::read(input)?;
        let parts = (0..parts_of(head)).map(|_| Self::read(input)).collect::<Result<Vec<_>, _>>()?;
        let bytes = &start[..start.len() - input.len()];
        let hash = match head {
            Head::List(_) => parts.iter().fold(hash("list"), |sum, item| hash((sum, item.hash))),
            Head::Map(_) => parts
                .chunks(2)
                .fold(hash("map"), |sum, entry| sum.wrapping_add(hash((entry[0].hash, entry[1].hash)))),
            Head::Extension(REFERENCE, _) => hash("reference"),
            _ => hash(bytes),
        };
        Ok(Self { head, bytes, parts, hash })
    }

    pub fn is_map(&self) -> bool {
        matches!(self.head, Head::Map(_))
    }

    pub fn is_float(&self) -> bool {
        matches!(self.head, Head::F32(_) | Head::F64(_))
    }

    /// Whether `float` is this number, but for digits that it has no room for.
    pub fn is_rounded_to(&self, float: &Tree<'_>) -> bool {
        let whole = match (self.head, float.head) {
            (Head::F64(wide), Head::F32(narrow)) => {
                return wide as f32 == narrow && wide != f64::from(narrow);
            }
            (Head::Unsigned(whole), _) => i128::from(whole),
            (Head::Signed(whole), _) => i128::from(whole),
            _ => return false,
        };
        match float.head {
            Head::F32(float) => whole as f32 == float && whole != float as i128,
            Head::F64(float) => whole as f64 == float && whole != float as i128,
            _ => false,
        }
    }

    pub fn text(&self) -> Option<&'a str> {
        if let Head::Text(text) = self.head { str::from_utf8(text).ok() } else { None }
    }

    pub fn entries(&self) -> impl Iterator<Item = (&Self, &Self)> {
        self.parts.chunks_exact(2).map(|entry| (&entry[0], &entry[1]))
    }

    /// A map's values, by the hashes of their keys.
    pub fn by_key(&self) -> HashMap<u64, &Self> {
        self.entries().map(|(key, value)| (key.hash, value)).collect()
    }

    /// Visits this and everything in it.
    pub fn walk(&self, visit: &mut impl FnMut(&Self)) {
        visit(self);
        self.parts.iter().for_each(|part| part.walk(visit));
    }
}

fn parts_of(head: Head<'_>) -> usize {
    match head {
        Head::List(items) => items,
        Head::Map(pairs) => 2 * pairs,
        _ => 0,
    }
}

/// How deeply a value nests, found without recursion.
pub fn depth(mut bytes: &[u8]) -> Result<u32, Fault> {
    // How many parts each open array or map still expects.
    let (mut open, mut deepest) = (vec![1], 0);
    while let Some(expected) = open.last_mut() {
        if *expected == 0 {
            open.pop();
            continue;
        }
        *expected -= 1;
        deepest = deepest.max(open.len() - 1);
        open.push(parts_of(Head::read(&mut bytes)?));
    }
    Ok(deepest as u32)
}
