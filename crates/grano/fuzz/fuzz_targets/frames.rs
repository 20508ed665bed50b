//! After a real handshake, any frames in any order leave a node whole.

#![no_main]

use arbitrary::Unstructured;
use grano_fuzz::script::{Reach, play};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut input = Unstructured::new(input);
    let Ok(limits) = input.arbitrary() else { return };
    let steps = std::iter::from_fn(|| if input.is_empty() { None } else { input.arbitrary().ok() });
    play(&limits, steps, &mut Reach::default());
});
