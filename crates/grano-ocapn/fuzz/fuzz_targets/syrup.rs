//! Any input is refused, or is the one encoding of its value.

#![no_main]

use grano_ocapn::syrup::{DecodeError, decode_prefix};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Ok((value, length)) = decode_prefix(input) {
        assert_eq!(value.to_bytes(), &input[..length]);
        assert_eq!(decode_prefix(&input[..length - 1]), Err(DecodeError::Incomplete));
    }
});
