//! An encoded value as a tree, for work that does not know its type.

use std::collections::{HashMap, HashSet};
use std::slice::{ChunksExact, Iter};

use super::fingerprint::hash;
use crate::codec::Fault;
use crate::codec::head::{Head, REFERENCE};
use crate::codec::outline::{Container, Form};
use crate::durable::records::TableId;

pub struct Tree<'a> {
    pub head: Head<'a>,
    pub bytes: &'a [u8],
    /// A list's items, or a map's keys and values in turn.
    pub parts: Vec<Tree<'a>>,
    /// Blind to the order of a map, and to which reference is which.
    pub hash: u64,
    /// For a list or a map that this program has written.
    pub container: Option<Container>,
    /// See [`caught`](super::caught).
    pub is_caught: bool,
}

impl<'a> Tree<'a> {
    /// It recurs, so the bytes must be of a value that has been encoded or decoded on this stack.
    pub fn parse(mut bytes: &'a [u8], outline: &[Container]) -> Self {
        Self::read(&mut bytes, &mut outline.iter())
            .expect("a record is checked when it is read from the ledger")
    }

    fn read(input: &mut &'a [u8], outline: &mut Iter<'_, Container>) -> Result<Self, Fault> {
        let start = *input;
        let head = Head::read(input)?;
        let container =
            matches!(head, Head::List(_) | Head::Map(_)).then(|| outline.next().copied()).flatten();
        let parts = (0..head.parts()).map(|_| Self::read(input, outline)).collect::<Result<Vec<_>, _>>()?;
        let bytes = &start[..start.len() - input.len()];
        let hash = match head {
            Head::List(_) => parts.iter().fold(hash("list"), |sum, item| hash((sum, item.hash))),
            Head::Map(_) => parts
                .chunks(2)
                .fold(hash("map"), |sum, entry| sum.wrapping_add(hash((entry[0].hash, entry[1].hash)))),
            Head::Extension(REFERENCE, _) => hash("reference"),
            _ => hash(bytes),
        };
        Ok(Self { head, bytes, parts, hash, container, is_caught: false })
    }

    /// Marks the part at this address.
    pub fn mark_caught(&mut self, address: usize) {
        match self.parts.partition_point(|part| part.address() <= address).checked_sub(1) {
            Some(holder) => self.parts[holder].mark_caught(address),
            None => self.is_caught = true,
        }
    }

    pub fn address(&self) -> usize {
        self.bytes.as_ptr().addr()
    }

    pub fn form(&self) -> Option<Form> {
        self.container.map(|container| container.form)
    }

    /// See [`Container::kind`].
    pub fn kind(&self) -> u64 {
        self.container.map_or(0, |container| container.kind)
    }

    /// The same for all values of one type, and for a struct in any variant of a tagged enum.
    pub fn family(&self) -> u64 {
        hash((self.is_struct(), self.is_map(), self.container.map(|container| container.name)))
    }

    pub fn may_hold_unknown(&self) -> bool {
        self.container.is_some() || self.is_float() || matches!(self.head, Head::Text(_))
    }

    pub fn is_struct(&self) -> bool {
        matches!(self.form(), Some(Form::Struct | Form::OpenStruct))
    }

    /// Whether it is what `Default` usually gives.
    pub fn is_blank(&self) -> bool {
        match self.head {
            Head::Nil | Head::Bool(false) | Head::Unsigned(0) | Head::Text([]) | Head::Bytes([]) => true,
            Head::F32(0.0) | Head::F64(0.0) | Head::List(0) => true,
            Head::Map(count) => count == 0 || self.is_struct() && self.entries().all(|(_, it)| it.is_blank()),
            _ => false,
        }
    }

    pub fn has_table(&self, id: TableId) -> bool {
        self.head == Head::Unsigned(id) || self.parts.iter().any(|part| part.has_table(id))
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

    /// What an error calls this key or variant.
    pub fn name(&self) -> String {
        self.text().unwrap_or("a value").to_owned()
    }

    /// A list's items, or a map's keys with their values.
    pub fn members(&self) -> ChunksExact<'_, Self> {
        self.parts.chunks_exact(if self.is_map() { 2 } else { 1 })
    }

    /// Of this and everything in it.
    pub fn hashes(&self) -> HashSet<u64> {
        let mut hashes = HashSet::new();
        self.walk(&mut |part| _ = hashes.insert(part.hash));
        hashes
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

/// The keys of the map that these bytes start with, as far as they are text.
pub fn keys(mut bytes: &[u8]) -> Result<Vec<&[u8]>, Fault> {
    let (Head::Map(count), mut keys) = (Head::read(&mut bytes)?, Vec::new()) else { return Ok(Vec::new()) };
    for _ in 0..count {
        if let Head::Text(key) = Head::read(&mut { bytes })? {
            keys.push(key);
        }
        Head::skip(&mut bytes, 2);
    }
    Ok(keys)
}

/// Passes over a value with no recursion, and says how deeply it nests.
pub fn depth(bytes: &mut &[u8]) -> Result<u32, Fault> {
    // How many parts each open array or map still expects.
    let (mut open, mut deepest) = (vec![1], 0);
    while let Some(expected) = open.last_mut() {
        if *expected == 0 {
            open.pop();
            continue;
        }
        *expected -= 1;
        deepest = deepest.max(open.len() - 1);
        open.push(Head::read(bytes)?.parts());
    }
    Ok(deepest as u32)
}
