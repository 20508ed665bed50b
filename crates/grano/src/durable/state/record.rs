//! One value as the ledger holds it: an object's state, or a row with its key.

use bytes::Bytes;
use grano_vat::{Cap, Error, ErrorKind, Payload, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::unknown::Unknown;
use super::{fingerprint, salvage, tree};
use crate::codec::{self, Fault, MAX_DEPTH, Nesting, Spelling};
use crate::durable::records::{Encoded, unreadable};

/// Starts a value in the readable spelling. No MessagePack value starts so, which keeps version 0.1.0 from
/// loading it, and then erasing the fields that it does not know.
const READABLE: u8 = 0xc1;

/// How deeply an object's records may nest. Version 0.1.0 saved any depth, and what it saved can stay as deep.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Depth(u32);

impl Depth {
    pub const USUAL: Self = Self(MAX_DEPTH as u32);

    pub fn nesting(self) -> Nesting {
        Nesting::up_to(self.0)
    }

    /// Runs work that recurs this deeply.
    pub fn with_stack<R>(self, work: impl FnOnce() -> R) -> R {
        const BYTES_PER_LEVEL: usize = 16 << 10;
        if self == Self::USUAL { work() } else { stacker::grow(self.0 as usize * BYTES_PER_LEVEL, work) }
    }
}

#[derive(Clone)]
pub struct Record {
    pub bytes: Bytes,
    pub spelling: Spelling,
    pub depth: Depth,
    pub references: u32,
}

/// What was made of a record.
pub struct Read<T> {
    pub value: T,
    /// The value as this program encodes it.
    pub known: Record,
    pub unknown: Option<Unknown>,
}

impl Record {
    pub fn encode(value: &impl Serialize, spelling: Spelling, depth: Depth) -> Result<(Self, Vec<Cap>)> {
        let mut payload = Payload::default();
        codec::encode_with(value, &mut payload, spelling, depth.nesting())?;
        let Payload { bytes, caps, .. } = payload;
        Ok((Self { bytes: bytes.into(), spelling, depth, references: caps.len() as u32 }, caps))
    }

    pub fn from_ledger(Encoded { references, bytes }: Encoded) -> Result<Self> {
        let (spelling, bytes) = match bytes.first() {
            Some(&READABLE) => (Spelling::Readable, bytes.slice(1..)),
            _ => (Spelling::Compact, bytes),
        };
        let depth = Depth(tree::depth(&bytes).map_err(unreadable)?).max(Depth::USUAL);
        Ok(Self { bytes, spelling, depth, references })
    }

    pub fn for_ledger(&self) -> Encoded {
        let bytes = match self.spelling {
            Spelling::Readable => [&[READABLE], &self.bytes[..]].concat().into(),
            Spelling::Compact => self.bytes.clone(),
        };
        Encoded { references: self.references, bytes }
    }

    pub fn with_bytes(&self, bytes: Vec<u8>) -> Self {
        Self { bytes: bytes.into(), ..*self }
    }

    /// Its references are the `live` ones, or broken where those run out.
    pub fn decode<T: DeserializeOwned>(&self, live: &[Cap]) -> Result<T> {
        let broken = || {
            let why = "this reference was saved in an object's state, where only tickets last";
            Cap::broken(Error::new(ErrorKind::NotDelivered, why))
        };
        let caps = live.iter().cloned().chain(std::iter::repeat_with(broken));
        let mut caps = caps.take(self.references as usize).collect();
        codec::decode_with(&self.bytes, &mut caps, self.spelling, self.depth.nesting())
    }

    /// Decodes it, and finds what a `T` has no place for.
    pub fn read<T: Serialize + DeserializeOwned>(self, live: &[Cap]) -> Result<Read<T>> {
        self.depth.with_stack(|| {
            let (value, stored) = match self.decode(live) {
                Ok(value) => (value, self),
                Err(error) => salvage::attempt(&self).ok_or(error)?,
            };
            let (known, _) = Self::encode(&value, stored.spelling, stored.depth)?;
            let unknown = Unknown::find(&stored, &known, &value);
            Ok(Read { value, known, unknown })
        })
    }

    /// Loads a copy from this record, which is about to be saved, and refuses if that is not `value` again.
    pub fn check<T: Serialize>(&self, value: &impl Serialize, load: impl FnOnce() -> Result<T>) -> Result<T> {
        let (nesting, failed) = (self.depth.nesting(), |fault: Fault| Error::failed(fault.to_string()));
        let original = fingerprint::comparable_and_unshared(value, nesting).map_err(failed)?;
        let copy =
            load().map_err(|error| Error::failed(format!("it would not load again: {}", error.message())))?;
        // A value that is written differently each time, such as an age, cannot be held to any one copy.
        let is_steady = || fingerprint::comparable(value, nesting).is_ok_and(|again| again == original);
        if fingerprint::comparable(&copy, nesting).map_err(failed)? != original && is_steady() {
            return Err(Error::failed(format!(
                "it would load as another value: `Deserialize` does not undo `Serialize` somewhere in `{}`",
                std::any::type_name::<T>()
            )));
        }
        Ok(copy)
    }
}
