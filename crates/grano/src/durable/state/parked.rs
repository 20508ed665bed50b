//! Keeps a default that cannot be written under its field's name.
//!
//! An unknown field beside it may be the same field, renamed, and code that knows both names could not load the two.
//! But the default may be a generated id. So it is *parked* under a key that no type has. Code that can load it under
//! its own name gets it back, and any other drops it.

use serde::de::DeserializeOwned;

use super::record::Record;
use super::tree::Tree;
use crate::codec::head::Head;

const PREFIX: &str = "\0";

/// The key under which a field is parked. The record lists it among its former names.
pub fn key(field: &str) -> String {
    format!("{PREFIX}{field}")
}

/// The field that is parked under this key, if one is.
pub fn field<'a>(key: &Tree<'a>) -> Option<&'a str> {
    key.text()?.strip_prefix(PREFIX)
}

/// The record as a `T` should read it. A field that comes back stays parked too, which marks it as only a default.
pub fn restore<T: DeserializeOwned>(record: &Record) -> Record {
    let parked = Vec::from_iter(record.names.former.iter().filter_map(|name| name.strip_prefix(PREFIX)));
    if parked.is_empty() {
        return record.clone();
    }
    let (tree, mut wanted) = (record.tree(), Vec::new());
    let with = |wanted: &[&str]| {
        let mut bytes = Vec::new();
        write(&tree, &parked, wanted, &mut bytes);
        record.with_bytes(bytes)
    };
    // An untagged enum gets over a doubled field by taking another variant.
    let faults = |wanted: &[&str]| with(wanted).survey::<T>(&[]).map_or(usize::MAX, |(_, it)| it.faults);
    let mut fewest = faults(&wanted);
    for &field in &parked {
        let now = faults(&[&wanted[..], &[field]].concat());
        if now <= fewest {
            wanted.push(field);
            fewest = now;
        }
    }
    with(&wanted)
}

fn write(tree: &Tree<'_>, parked: &[&str], wanted: &[&str], out: &mut Vec<u8>) {
    if !tree.is_map() {
        if tree.parts.is_empty() {
            out.extend(tree.bytes)
        } else {
            tree.head.write(out)
        }
        return tree.parts.iter().for_each(|item| write(item, parked, wanted, out));
    }
    let (mut kept, mut restored) = (Vec::new(), Vec::new());
    for (key, value) in tree.entries() {
        match field(key).filter(|field| parked.contains(field)) {
            Some(field) if !wanted.contains(&field) => continue,
            Some(field) if tree.entries().all(|(key, _)| key.text() != Some(field)) => {
                restored.push((field, value))
            }
            _ => {}
        }
        kept.push([key, value]);
    }
    Head::Map(kept.len() + restored.len()).write(out);
    kept.into_iter().flatten().for_each(|part| write(part, parked, wanted, out));
    for (field, value) in restored {
        Head::Text(field.as_bytes()).write(out);
        out.extend(value.bytes);
    }
}
