//! Why the writer of a record left fields out of it.
//!
//! Older code cannot tell whether an unknown field is one of its own under a new name, and newer code cannot load a
//! struct that has both. So these names follow the value in the ledger, if there are any.

use std::collections::{BTreeSet, HashMap};

use serde::{Deserialize, Serialize};

use super::record::Record;
use super::tree;
use super::was::Was;
use crate::codec::Fault;
use crate::codec::outline::Outline;
use crate::codec::survey::Survey;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Names {
    /// Fields that it reads and never writes, being renamed or removed. serde does not show those in what it buffers.
    pub former: BTreeSet<String>,
    /// For a record with buffered parts, the fields that it would write if they had other values.
    pub skipped: BTreeSet<String>,
}

impl Names {
    /// Those of `full`, with this program's. `survey` is of reading `full`, and `known` is what this program wrote.
    pub fn of(full: &Record, known: &Record, survey: &Survey) -> Result<Self, Fault> {
        let (mut names, Outline { containers, skipped }) = (full.names.clone(), &*known.outline);
        let skipped = BTreeSet::from_iter(skipped.iter().map(|&(at, name)| (name, containers[at].kind)));
        let mut kinds = HashMap::new();
        if !skipped.is_empty() {
            find_kinds(Was { full: &full.tree(), known: &known.tree() }, &mut kinds);
        }
        for (address, fields) in &survey.structs {
            let keys = tree::keys(&full.bytes[address - full.bytes.as_ptr().addr()..])?;
            // One type may skip a name that another has given up.
            let is_skipped = |name: &str| {
                skipped.iter().any(|it| it.0 == name && kinds.get(address).is_none_or(|kind| it.1 == *kind))
            };
            let former = fields.iter().filter(|name| !keys.contains(&name.as_bytes()) && !is_skipped(name));
            names.former.extend(former.map(|name| name.to_string()));
        }
        // Code that has unknown parts cannot vouch that its names are still in use.
        if !survey.buffered.is_empty() && full.bytes == known.bytes {
            names.skipped.extend(skipped.iter().map(|(name, _)| name.to_string()));
        }
        Ok(names)
    }
}

/// The kind of each struct, by its address in `full`.
fn find_kinds(was: Was<'_, '_>, kinds: &mut HashMap<usize, u64>) {
    if was.known.is_struct() {
        kinds.insert(was.full.address(), was.known.kind());
    }
    was.parts().into_iter().for_each(|(_, part)| find_kinds(part, kinds));
}
