//! Where a table's rows are in the ledger, and what they hold beside their values.

use std::collections::{BTreeMap, HashMap, HashSet};

use grano_vat::{Cap, Result};
use serde::Serialize;

use super::record::{Depth, Record};
use super::unknown::Unknown;
use crate::codec::Spelling;

/// The end of a row's key in the ledger. Hashed, because callers may choose a row's key, and so its length.
pub type Place = [u8; 24];

/// Where the row with this very key is written. An equal key may encode differently.
pub fn place(key: &impl Serialize, depth: Depth) -> Result<Place> {
    let hash = blake3::hash(&Record::encode(key, Spelling::Readable, depth)?.0.bytes);
    Ok(std::array::from_fn(|at| hash.as_bytes()[at]))
}

/// What was odd about a table's rows when they were loaded, by each row's [`place`].
#[derive(Default)]
pub struct Oddities {
    /// Where a row really is, if its key was encoded differently when it was written, or several keys are equal.
    pub elsewhere: HashMap<Place, Vec<Place>>,
    /// The places at which such rows were found. Older code puts one at the place of another key, if it reads both as one.
    pub squatted: HashSet<Place>,
    pub unknown: HashMap<Place, Unknown>,
    /// Rows that stand for several, which unknown parts may tell apart.
    pub merged: HashSet<Place>,
}

/// The references that an object's records held when they were saved, by each record's key in the ledger.
#[derive(Clone, Default)]
pub struct References(BTreeMap<Vec<u8>, Vec<Cap>>);

impl References {
    pub fn iter(&self) -> impl Iterator<Item = &Cap> {
        self.0.values().flatten()
    }

    pub(super) fn get(&self, key: &[u8]) -> &[Cap] {
        self.0.get(key).map_or(&[], Vec::as_slice)
    }

    pub(super) fn set(&mut self, key: &[u8], caps: Vec<Cap>) {
        if caps.is_empty() {
            self.0.remove(key);
        } else {
            self.0.insert(key.to_vec(), caps);
        }
    }

    pub(super) fn forget_under(&mut self, prefix: &[u8]) {
        self.0.retain(|key, _| !key.starts_with(prefix));
    }
}
