//! Any message body is refused, or is a value whose encoding is read back unchanged.

#![no_main]

use grano::Value;
use grano::internals::{Codec, decode};
use grano_vat::untyped::Encode;
use grano_vat::{Cap, Error, Payload};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let payload =
        Payload { caps: vec![Cap::broken(Error::failed("broken")); 2], ..Payload::of_bytes(input.to_vec()) };
    _ = payload.split_call();
    if let Ok(value) = decode::<Value>(payload) {
        let encoded = Codec::encode(&value).unwrap();
        let bytes = encoded.bytes.clone();
        assert_eq!(Codec::encode(&decode::<Value>(encoded).unwrap()).unwrap().bytes, bytes);
    }
});
