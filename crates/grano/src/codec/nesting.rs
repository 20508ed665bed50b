//! The limit on nesting, checked before a recursive decoder sees the bytes.
//!
//! rmp-serde has a limit of its own, but does not count enums, so a recursive enum would overflow the stack.

use rmp::Marker;

use super::invalid;
use crate::Result;

/// How deeply arrays and maps, and so structs and enums, may nest in one message.
pub const MAX_DEPTH: usize = 128;

#[inline]
pub fn check(bytes: &[u8]) -> Result<()> {
    // Each level takes at least a byte.
    if bytes.len() <= MAX_DEPTH { Ok(()) } else { scan(bytes) }
}

fn scan(mut bytes: &[u8]) -> Result<()> {
    // How many items each open array or map still expects. Level 0 is the value itself.
    let mut expected = [0u64; MAX_DEPTH + 1];
    let mut depth = 0;
    expected[0] = 1;
    loop {
        while expected[depth] == 0 {
            match depth.checked_sub(1) {
                Some(outer) => depth = outer,
                None => return Ok(()),
            }
        }
        expected[depth] -= 1;
        let items = skip_head(&mut bytes).ok_or_else(|| invalid("the value is cut short".into()))?;
        if items > 0 {
            depth += 1;
            let level = expected.get_mut(depth);
            *level.ok_or_else(|| invalid(format!("the value is nested more than {MAX_DEPTH} deep")))? = items;
        }
    }
}

/// Skips a scalar, or the head of an array or map. Returns how many items belong to it.
#[inline]
fn skip_head(bytes: &mut &[u8]) -> Option<u64> {
    let marker = Marker::from_u8(*bytes.split_off_first()?);
    let mut length = |width: usize| {
        Some(bytes.split_off(..width)?.iter().fold(0, |length, &byte| length << 8 | u64::from(byte)))
    };
    let size = match marker {
        Marker::FixArray(items) => return Some(items.into()),
        Marker::Array16 => return length(2),
        Marker::Array32 => return length(4),
        Marker::FixMap(pairs) => return Some(2 * u64::from(pairs)),
        Marker::Map16 => return Some(2 * length(2)?),
        Marker::Map32 => return Some(2 * length(4)?),
        Marker::FixPos(_) | Marker::FixNeg(_) | Marker::Null | Marker::True | Marker::False => 0,
        Marker::Reserved => 0,
        Marker::U8 | Marker::I8 => 1,
        Marker::U16 | Marker::I16 | Marker::FixExt1 => 2,
        Marker::FixExt2 => 3,
        Marker::U32 | Marker::I32 | Marker::F32 => 4,
        Marker::FixExt4 => 5,
        Marker::U64 | Marker::I64 | Marker::F64 => 8,
        Marker::FixExt8 => 9,
        Marker::FixExt16 => 17,
        Marker::FixStr(size) => size.into(),
        Marker::Str8 | Marker::Bin8 => length(1)?,
        Marker::Str16 | Marker::Bin16 => length(2)?,
        Marker::Str32 | Marker::Bin32 => length(4)?,
        Marker::Ext8 => length(1)? + 1,
        Marker::Ext16 => length(2)? + 1,
        Marker::Ext32 => length(4)? + 1,
    };
    bytes.split_off(..usize::try_from(size).ok()?).map(|_| 0)
}
