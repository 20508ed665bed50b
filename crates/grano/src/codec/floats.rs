//! Refuses a number that would become infinite in an `f32` inside a tagged, untagged or flattened type.
//!
//! serde narrows those from its own buffer, and never says what they are for. But it does say what it expected in
//! place of a value of the wrong type. So the message is read again, with such a value for one of its wide numbers.

use std::panic::{AssertUnwindSafe, catch_unwind};

use serde::Deserialize;

use super::{Decoder, Fault};

/// The sender chooses how many there are, and each costs a reading of the value.
const MOST_TRIES: usize = 16;
const MOST_BYTES: usize = 1 << 20;

/// Reads an argument or a result.
#[inline]
pub fn read<'de, T: Deserialize<'de>>(decoder: &mut Decoder<'de>) -> Result<T, Fault> {
    let start = decoder.clone();
    let value = T::deserialize(&mut *decoder)?;
    if decoder.wide_numbers() > start.wide_numbers() {
        check(&start, decoder, |decoder| T::deserialize(decoder).is_ok())?;
    }
    Ok(value)
}

#[cold]
fn check<'de>(
    start: &Decoder<'de>,
    end: &Decoder<'de>,
    read: fn(&mut Decoder<'de>) -> bool,
) -> Result<(), Fault> {
    // A type that unwraps its errors must not fail a good message.
    let reads = |mut decoder| catch_unwind(AssertUnwindSafe(|| read(&mut decoder))).unwrap_or(false);
    let (_, faults) = Fault::count(|| reads(start.clone()));
    let tries = (MOST_BYTES / (start.left() - end.left())).clamp(1, MOST_TRIES);
    for number in (start.wide_numbers()..end.wide_numbers()).take(tries) {
        let (is_read, wanted) = Fault::listen(|| reads(start.clone().with_stand_in_for(number)));
        // If the type gets over some fault, then what wanted an `f32` may be a variant that is not taken.
        if if faults == 0 { wanted.f32_first } else { wanted.f32 && !wanted.wider && !is_read } {
            return Err(Fault::new("a number does not fit in an f32"));
        }
    }
    Ok(())
}
