//! What a value would take in a binding's memory. One byte can stand for a list or a map, and a binding builds the
//! whole value before its program can look at it.

use grano::internals::{BIG_INTEGER, Head};
use grano_vat::wire::MAX_MESSAGE;
use grano_vat::{Error, ErrorKind, Result};

/// As for a node.
const MAX_DECODED: usize = 4 * MAX_MESSAGE;

/// About what each kind takes in JavaScript or Python, beside its bytes. Each value has a place in its list or map.
const PLACE: usize = 16;
const TEXT: usize = 16;
const COLLECTION: usize = 64;
const BUFFER: usize = 208;
/// JavaScript builds an integer from text.
const DIGIT: usize = 64;

/// Fails if `bytes` would take too much. A binding finds any other fault in them itself.
pub fn weigh(mut bytes: &[u8]) -> Result<()> {
    let mut weight = 0_usize;
    while !bytes.is_empty() {
        let Ok(head) = Head::read(&mut bytes) else { break };
        weight = weight.saturating_add(match head {
            Head::Text(text) => TEXT + text.len(),
            Head::Extension(BIG_INTEGER, digits) => digits.len().saturating_mul(DIGIT),
            Head::Bytes(content) | Head::Extension(_, content) => BUFFER + content.len(),
            Head::List(_) | Head::Map(_) => head.parts().saturating_mul(PLACE).saturating_add(COLLECTION),
            _ => 0,
        });
        if weight > MAX_DECODED {
            let why =
                format_args!("it has so many items that it would take over {MAX_DECODED} bytes of memory");
            return Err(Error::new(ErrorKind::Invalid, why));
        }
    }
    Ok(())
}
