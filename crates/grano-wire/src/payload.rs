//! The content of a message.

use crate::error::{Error, ErrorKind, Result};

/// The most bytes in one message.
pub const MAX_MESSAGE: usize = 64 << 20;
/// The most references in one message.
pub const MAX_REFERENCES: usize = 10_000;

/// MessagePack for extension type 0 holding index 0: the first reference.
const FIRST_REFERENCE: [u8; 6] = [0xd6, 0, 0, 0, 0, 0];
/// What a message, and each reference in it, costs in credit and quotas beyond its bytes.
const OVERHEAD: usize = 256;

/// MessagePack bytes, and the references of type `C` that they name by index.
#[derive(Clone, Debug)]
pub struct Payload<C> {
    /// For a call, the method's name and then an array of arguments. For a reply, one value.
    pub bytes: Vec<u8>,
    /// The references.
    pub caps: Vec<C>,
}

impl<C> Default for Payload<C> {
    fn default() -> Self {
        Self::of_bytes(Vec::new())
    }
}

impl<C> Payload<C> {
    /// A payload with no references.
    #[inline]
    pub fn of_bytes(bytes: Vec<u8>) -> Self {
        Payload { bytes, caps: Vec::new() }
    }

    /// A result that is exactly one reference.
    pub fn of_cap(cap: C) -> Self {
        let mut bytes = buffer(0);
        bytes.extend(FIRST_REFERENCE);
        Payload { bytes, caps: vec![cap] }
    }

    /// The start of a call. The caller appends the array of arguments.
    #[inline]
    pub fn call(method: &str) -> Self {
        let mut bytes = buffer(0);
        match method.len() {
            len @ 0..32 => bytes.push(0xa0 | len as u8),
            len @ 32..256 => bytes.extend([0xd9, len as u8]),
            len => bytes.extend([0xdb].into_iter().chain((len as u32).to_be_bytes())),
        }
        bytes.extend_from_slice(method.as_bytes());
        Self::of_bytes(bytes)
    }

    /// The method's name and the encoded arguments, if this is a call. Names have at most 255 bytes.
    #[inline]
    pub fn split_call(&self) -> Option<(&str, &[u8])> {
        let (name, arguments) = self.split_name()?;
        if name.is_ascii() {
            // SAFETY: ASCII is UTF-8. The general check takes five times as long for a short name.
            return Some((unsafe { str::from_utf8_unchecked(name) }, arguments));
        }
        Some((str::from_utf8(name).ok()?, arguments))
    }

    /// The same for a call whose name has been looked up already.
    #[inline]
    pub fn arguments(&self) -> &[u8] {
        self.split_name().map_or(&[], |(_, arguments)| arguments)
    }

    #[inline]
    fn split_name(&self) -> Option<(&[u8], &[u8])> {
        let (len, rest) = match &self.bytes[..] {
            [tag @ 0xa0..=0xbf, rest @ ..] => (tag & 0x1f, rest),
            [0xd9, len, rest @ ..] => (*len, rest),
            _ => return None,
        };
        rest.split_at_checked(len.into())
    }

    /// The reference, if the value is exactly one.
    pub fn as_cap(&self) -> Option<&C> {
        match self.caps.as_slice() {
            [cap] if self.bytes == FIRST_REFERENCE => Some(cap),
            _ => None,
        }
    }

    /// The reference, if the value is exactly one.
    pub fn into_cap(mut self) -> Result<C> {
        match self.as_cap() {
            Some(_) => Ok(self.caps.swap_remove(0)),
            None => Err(Error::failed("the result is not a reference")),
        }
    }

    /// What it counts as in credit and quotas.
    #[inline]
    pub fn cost(&self) -> usize {
        cost(self.bytes.len(), self.caps.len())
    }

    /// Fails if it is too large to send.
    #[inline]
    pub fn check_size(&self) -> Result<()> {
        match (self.bytes.len(), self.caps.len()) {
            (bytes, _) if bytes > MAX_MESSAGE => Err(too_large(bytes, MAX_MESSAGE, "bytes")),
            (_, count) if count > MAX_REFERENCES => Err(too_large(count, MAX_REFERENCES, "references")),
            _ => Ok(()),
        }
    }
}

#[cold]
fn too_large(size: usize, limit: usize, unit: &str) -> Error {
    Error::new(ErrorKind::Invalid, format_args!("a message has {size} {unit}; the limit is {limit}"))
}

/// Room for a body of `len` bytes.
///
/// Small bodies all get one size, which no row of a table has. An allocator then reuses the same few warm
/// blocks, where it would otherwise fill cold gaps between rows.
#[inline]
pub fn buffer(len: usize) -> Vec<u8> {
    Vec::with_capacity(len.max(224))
}

/// What a message with this many bytes and references counts as in credit and quotas.
#[inline]
pub fn cost(bytes: usize, references: usize) -> usize {
    bytes + OVERHEAD * (1 + references)
}
