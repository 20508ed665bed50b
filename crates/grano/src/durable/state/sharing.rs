//! What a type's name tells of whether it can change behind a shared borrow. Stable Rust has no trait to ask.

use crate::codec::Fault;
use crate::codec::head::EXTENSION;

const ARC: &str = "alloc::sync::Arc<";
const CELLS: [&str; 3] = ["::Mutex<", "::RwLock<", "::atomic::Atomic"];

const PLAIN: [&str; 9] = [
    "alloc::boxed::Box",
    "alloc::collections::btree::map::BTreeMap",
    "alloc::collections::btree::set::BTreeSet",
    "alloc::string::String",
    "alloc::sync::Arc",
    "alloc::vec::Vec",
    "bytes::bytes::Bytes",
    "core::option::Option",
    "serde_json::value::Value",
];

/// Whether a `T` is sure not to. A name without a path is a primitive or an array's length.
pub fn is_plain<T>() -> bool {
    let mut names = std::any::type_name::<T>().split(|letter| "<>()[],; ".contains(letter));
    names.all(|name| !name.contains("::") || PLAIN.contains(&name))
}

/// Refuses a lock or an atomic in an `Arc`, which a task can change while no method is running.
///
/// Returns whether the parts of this type are in an `Arc`.
#[inline]
pub fn check(name: &str, in_arc: bool) -> Result<bool, Fault> {
    if !in_arc && name.len() <= ARC.len() {
        return Ok(false);
    }
    let has_cell = |name: &str| CELLS.iter().any(|cell| name.contains(cell));
    if in_arc && has_cell(name) || name.contains(ARC) && name.split(ARC).skip(1).map(argument).any(has_cell) {
        return Err(Fault::new(format_args!(
            "`{name}` is shared through an `Arc`, so it could change unnoticed: save it without the `Arc`"
        )));
    }
    Ok(in_arc || name.trim_start_matches('&').starts_with(ARC))
}

/// Refuses a type that is laid out as an `Arc` is, unless it gave its own name to serde, which then shows its fields.
///
/// Otherwise it has passed the call on to what it points to, and serde hears of no `Arc` or lock on the way.
pub fn check_pointer(type_name: &str, serde_name: &str) -> Result<(), Fault> {
    let type_name = type_name.trim_start_matches('&');
    if serde_name == EXTENSION
        || type_name.split('<').next().and_then(|path| path.rsplit("::").next()) == Some(serde_name)
    {
        return Ok(());
    }
    Err(Fault::new(format_args!(
        "`{type_name}` may hide a lock in an `Arc`, which could change unnoticed: derive `Serialize` for it with no \
         `transparent` or `rename`, or save what it points to"
    )))
}

/// Up to the `>` that closes a `<` just before this text.
fn argument(text: &str) -> &str {
    let mut open = 1;
    let mut pieces = text.split(|letter| {
        open += i32::from(letter == '<') - i32::from(letter == '>');
        open == 0
    });
    pieces.next().unwrap_or(text)
}
