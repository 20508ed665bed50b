//! MessagePack, for records, messages and backups alike.

use std::io;

use serde::{Serialize, de::DeserializeOwned};

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    // Most are a few hundred bytes, and growing a buffer costs more than filling it.
    let mut bytes = Vec::with_capacity(512);
    rmp_serde::encode::write(&mut bytes, value).expect("the ledger's own types always encode");
    bytes
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    rmp_serde::from_slice(bytes).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}
