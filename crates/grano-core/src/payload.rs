//! The content of a message.

use crate::wire::{MAX_MESSAGE, MAX_REFERENCES};
use crate::{Cap, Error, ErrorKind, Result, turn};

/// MessagePack for extension type 0 holding index 0: the first reference.
const FIRST_REFERENCE: [u8; 6] = [0xd6, 0, 0, 0, 0, 0];
/// What a message, and each reference in it, costs in credit and quotas beyond its bytes.
const OVERHEAD: usize = 64;

/// MessagePack bytes, and the references that they name by index.
#[derive(Clone, Debug, Default)]
pub struct Payload {
    /// For a call, the method's name and then an array of arguments. For a reply, one value.
    pub bytes: Vec<u8>,
    /// The references. Add to them with [`Payload::push_cap`].
    pub caps: Vec<Cap>,
}

impl Payload {
    /// The start of a call. The caller appends the array of arguments.
    pub fn call(method: &str) -> Payload {
        let mut bytes = Vec::with_capacity(128);
        match method.len() {
            len @ 0..32 => bytes.push(0xa0 | len as u8),
            len @ 32..256 => bytes.extend([0xd9, len as u8]),
            len => bytes.extend([0xdb].into_iter().chain((len as u32).to_be_bytes())),
        }
        bytes.extend_from_slice(method.as_bytes());
        Payload { bytes, caps: Vec::new() }
    }

    /// The method's name and the encoded arguments, if this is a call. Names have at most 255 bytes.
    pub fn split_call(&self) -> Option<(&str, &[u8])> {
        let (len, rest) = match self.bytes.as_slice() {
            [tag @ 0xa0..=0xbf, rest @ ..] => (tag & 0x1f, rest),
            [0xd9, len, rest @ ..] => (*len, rest),
            _ => return None,
        };
        let (name, arguments) = rest.split_at_checked(len.into())?;
        Some((str::from_utf8(name).ok()?, arguments))
    }

    /// Adds a reference and returns its index. An object's reference to itself takes on the gates of the
    /// message that it is serving, so that it cannot outlive their revocation.
    pub fn push_cap(&mut self, cap: Cap) -> u32 {
        self.caps.push(turn::with_own_gates(cap));
        self.caps.len() as u32 - 1
    }

    /// A result that is exactly one reference.
    pub fn of_cap(cap: Cap) -> Payload {
        let mut payload = Payload { bytes: FIRST_REFERENCE.to_vec(), caps: Vec::with_capacity(1) };
        payload.push_cap(cap);
        payload
    }

    /// The reference, if this is exactly one.
    pub fn as_cap(&self) -> Option<&Cap> {
        match self.caps.as_slice() {
            [cap] if self.bytes == FIRST_REFERENCE => Some(cap),
            _ => None,
        }
    }

    /// The reference, if the value is exactly one.
    pub fn into_cap(mut self) -> Result<Cap> {
        match self.as_cap() {
            Some(_) => Ok(self.caps.swap_remove(0)),
            None => Err(Error::new(ErrorKind::Invalid, "the result is not a reference")),
        }
    }

    pub(crate) fn cost(&self) -> usize {
        cost(self.bytes.len(), self.caps.len())
    }

    pub(crate) fn check_size(&self) -> Result<()> {
        let (size, limit, unit) = match (self.bytes.len(), self.caps.len()) {
            (bytes, _) if bytes > MAX_MESSAGE => (bytes, MAX_MESSAGE, "bytes"),
            (_, references) if references > MAX_REFERENCES => (references, MAX_REFERENCES, "references"),
            _ => return Ok(()),
        };
        Err(Error::new(ErrorKind::Invalid, format_args!("a message has {size} {unit}; the limit is {limit}")))
    }
}

pub(crate) fn cost(bytes: usize, references: usize) -> usize {
    bytes + OVERHEAD * (1 + references)
}
