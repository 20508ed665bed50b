//! Records to bytes, and back.

use serde::{Deserialize, Serialize};

use crate::error::Error;
use crate::payload::buffer;

/// A byte string, with its length in front.
pub type Bytes<'a> = &'a serde_bytes::Bytes;

/// Bytes that no correct node sends.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("protocol violation: {0}")]
pub struct Malformed(pub &'static str);

impl From<Malformed> for Error {
    fn from(malformed: Malformed) -> Error {
        Error::refused(malformed)
    }
}

pub(crate) const UNREADABLE: Malformed = Malformed("a record that does not parse");

struct Append<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Append<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Appends a record.
#[inline]
pub fn put(record: &impl Serialize, out: &mut Vec<u8>) {
    postcard::serialize_with_flavor(record, Append(out)).expect("every record can be written to memory");
}

/// A record as bytes.
pub fn encode(record: &impl Serialize) -> Vec<u8> {
    let mut out = buffer(0);
    put(record, &mut out);
    out
}

/// Reads a record that fills `bytes`.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Malformed> {
    match postcard::take_from_bytes(bytes) {
        Ok((record, [])) => Ok(record),
        _ => Err(UNREADABLE),
    }
}

/// Reads records that follow one another. It ends after an error.
///
/// Lists travel this way, so that a few bytes cannot make their reader allocate many.
#[inline]
pub fn each<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> impl Iterator<Item = Result<T, Malformed>> {
    std::iter::from_fn(move || {
        if bytes.is_empty() {
            return None;
        }
        let next = postcard::take_from_bytes(std::mem::take(&mut bytes)).map(|(record, rest)| {
            bytes = rest;
            record
        });
        Some(next.map_err(|_| UNREADABLE))
    })
}
