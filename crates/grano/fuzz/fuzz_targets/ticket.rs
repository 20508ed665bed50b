//! Any text is refused, or is a ticket that survives being written and read again.

#![no_main]

use grano::{GrantId, Ticket};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    // With a right checksum too, so that what is behind it gets read.
    let body = [input, &blake3::hash(input).as_bytes()[..5]].concat();
    let summed = format!("grano1{}", data_encoding::BASE32_NOPAD.encode(&body));
    for text in [&*String::from_utf8_lossy(input), &summed] {
        _ = text.parse::<GrantId>();
        if let Ok(ticket) = text.parse::<Ticket>() {
            assert!(!ticket.nodes().is_empty());
            assert_eq!(ticket.to_string().parse::<Ticket>().unwrap(), ticket);
        }
    }
});
