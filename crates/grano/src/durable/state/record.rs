//! One value as the ledger holds it: an object's state, or a row with its key.
//!
//! | It starts with | Written by | Then comes |
//! |---|---|---|
//! | `c1 c1` | format 5, for a state | the type's version as a big-endian `u32`, and the value |
//! | `c1` | formats 2 to 4, and 5 for a row | the value, and before format 5 perhaps a list of names, which is ignored |
//! | anything else | format 1 | the value, with serde's compact forms |

use bytes::Bytes;
use grano_vat::Cap;

use super::Saving;
use crate::data::head::TABLE;
use crate::data::{Data, Fault, Head, MAX_DEPTH, Mode, Reader, Result, Writer};
use crate::durable::records::{self, Encoded, TableId};

/// No MessagePack value starts so.
const MARK: u8 = 0xc1;

/// How deeply an object's records may nest. Version 0.1.0 saved any depth, and what it saved can stay as deep.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Depth(u32);

impl Depth {
    pub const USUAL: Self = Self(MAX_DEPTH as u32);

    /// Runs work that recurs this deeply.
    pub fn with_stack<R>(self, work: impl FnOnce() -> R) -> R {
        const BYTES_PER_LEVEL: usize = 16 << 10;
        if self == Self::USUAL { work() } else { stacker::grow(self.0 as usize * BYTES_PER_LEVEL, work) }
    }

    /// Passes over a value with no recursion.
    fn of(bytes: &mut &[u8]) -> Result<Self> {
        // How many parts each open list or map still expects.
        let (mut open, mut deepest) = (vec![1], Self::USUAL);
        while let Some(expected) = open.last_mut() {
            if *expected == 0 {
                open.pop();
                continue;
            }
            *expected -= 1;
            let (level, head) = (open.len() as u32 - 1, Head::read(bytes)?);
            // A struct whose fields are all blank takes a level to write.
            deepest = deepest.max(Self(level + u32::from(head == Head::Map(0))));
            open.push(head.parts());
        }
        Ok(deepest)
    }
}

/// A value that has been read from the ledger.
pub struct Record {
    pub version: u32,
    pub value: Bytes,
    pub is_compact: bool,
    pub depth: Depth,
}

impl Record {
    pub fn parse(Encoded { bytes, .. }: Encoded) -> Result<Self> {
        let (version, start) = header(&bytes);
        let mut rest = &bytes[start..];
        let depth = Depth::of(&mut rest)?;
        Ok(Self {
            version,
            value: bytes.slice(start..bytes.len() - rest.len()),
            is_compact: start == 0,
            depth,
        })
    }

    /// Its references are the `live` ones, or broken where those run out.
    pub fn reader(&self, mode: Mode, live: &[Cap]) -> Reader<'_> {
        Reader { caps: live.to_vec(), is_compact: self.is_compact, ..Reader::new(&self.value, mode) }
    }

    /// Earlier releases wrote a table as its bare id, which is random.
    pub fn mark_tables(&mut self, tables: &[TableId]) {
        let mut marked = Vec::with_capacity(self.value.len());
        for head in heads(&self.value) {
            match head {
                Head::Unsigned(id) if tables.contains(&id) => {
                    Head::Extension(TABLE, &id.to_be_bytes()).write(&mut marked)
                }
                other => other.write(&mut marked),
            }
        }
        self.value = marked.into();
    }
}

/// A value that has been encoded for the ledger.
pub struct Written {
    pub value: Vec<u8>,
    pub caps: Vec<Cap>,
}

impl Written {
    /// Without `saving`, a table is an ordinary map.
    pub fn of(value: &impl Data, depth: Depth, saving: Option<&mut Saving>) -> Result<Self> {
        let (mut out, mut caps) = (Vec::new(), Vec::new());
        Data::write(
            value,
            &mut Writer { out: &mut out, caps: &mut caps, is_save: true, levels: depth.0, saving },
        )?;
        Ok(Self { value: out, caps })
    }

    pub fn as_state(&self, version: u32) -> Encoded {
        self.after(&[&[MARK, MARK][..], &version.to_be_bytes()].concat())
    }

    pub fn as_row(&self) -> Vec<u8> {
        records::to_bytes(&self.after(&[MARK]))
    }

    fn after(&self, start: &[u8]) -> Encoded {
        Encoded { references: self.caps.len() as u32, bytes: [start, &self.value].concat().into() }
    }
}

/// The version of the type that saved a state.
pub fn version_of(state: &Encoded) -> u32 {
    header(&state.bytes).0
}

/// The version, and where the value starts.
fn header(bytes: &[u8]) -> (u32, usize) {
    match *bytes {
        [MARK, MARK, a, b, c, d, ..] => (u32::from_be_bytes([a, b, c, d]), 6),
        [MARK, ..] => (0, 1),
        _ => (0, 0),
    }
}

/// Each piece of values that are known to be whole.
pub fn heads(mut values: &[u8]) -> impl Iterator<Item = Head<'_>> {
    std::iter::from_fn(move || (!values.is_empty()).then(|| Head::read(&mut values).ok())?)
}

/// The table that this stands for, if any.
pub fn handle(head: Head<'_>) -> Option<TableId> {
    if let Head::Extension(TABLE, id) = head { id.try_into().ok().map(TableId::from_be_bytes) } else { None }
}

pub fn of_the_ledger(error: grano_vat::Error) -> Fault {
    Fault::new(error.message())
}
