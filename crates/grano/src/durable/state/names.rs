//! Why the writer of a record left fields out of it.
//!
//! Older code cannot tell whether an unknown field is one of its own under a new name, and newer code cannot load a
//! struct that has both. So these names follow the value in the ledger, if there are any.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::record::Record;
use super::tree;
use crate::codec::Fault;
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
        let (mut names, skipped) = (full.names.clone(), &known.outline.skipped);
        for (address, fields) in &survey.structs {
            let keys = tree::keys(&full.bytes[address - full.bytes.as_ptr().addr()..])?;
            let former =
                fields.iter().filter(|name| !keys.contains(&name.as_bytes()) && !skipped.contains(name));
            names.former.extend(former.map(|name| name.to_string()));
        }
        // Code that has unknown parts cannot vouch that its names are still in use.
        if !survey.buffered.is_empty() && full.bytes == known.bytes {
            names.skipped.extend(skipped.iter().map(|name| name.to_string()));
        }
        Ok(names)
    }
}
