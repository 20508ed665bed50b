//! Loads a record in which a struct has one field under both its former name and its present one.
//!
//! Older code writes its own field beside the one that it does not know, unless it can tell that they may be one. The
//! record loads if one of the two is only the field's default, or both are equal, so that nothing is lost.

use std::collections::BTreeSet;

use grano_vat::Result;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::record::Record;
use super::tree::Tree;
use crate::codec::head::Head;

/// How serde's error starts. The field's present name follows.
pub const SYMPTOM: &str = "duplicate field `";

/// A field's former name, and its present one.
type Names<'a> = [&'a str; 2];

/// Given a field's values under those names, says which of them to keep.
type Keep<'k> = &'k mut dyn FnMut([&Tree<'_>; 2]) -> [bool; 2];

/// The record with one name for each field.
pub fn attempt<T: Serialize + DeserializeOwned>(record: &Record) -> Option<Record> {
    let tree = record.tree();
    let rewrite = |fields: &[Names<'_>], keep: Keep<'_>| {
        let mut bytes = Vec::new();
        write(&tree, fields, keep, &mut bytes);
        record.with_bytes(bytes)
    };
    let fields = doubled(&tree, |fields| rewrite(fields, &mut |_| [false, true]).decode::<T>(&[]).map(drop))?;
    [true, false].into_iter().find_map(|spares_values| {
        let choice = |[former, present]: [&Tree<'_>; 2]| {
            // `Some(0)` is blank too, and yet more than `None`.
            let worth = |value: &Tree<'_>| (value.head != Head::Nil, !value.is_blank());
            let keeps_former = spares_values && present.is_blank() && worth(former) > worth(present);
            [keeps_former, !keeps_former]
        };
        let are_equal = |[former, present]: [&Tree<'_>; 2]| former.bytes == present.bytes;
        let mut loses_only_blanks = true;
        let losers = rewrite(&fields, &mut |values| {
            loses_only_blanks &= are_equal(values) || values[usize::from(choice(values)[0])].is_blank();
            choice(values).map(|is_kept| !is_kept)
        });
        let loses_nothing = match rewrite(&fields, &mut |values| [false, are_equal(values)]).decode::<T>(&[])
        {
            Ok(defaults) => losers.loads_as(&defaults),
            Err(_) => loses_only_blanks,
        };
        loses_nothing.then(|| rewrite(&fields, &mut { choice }))
    })
}

/// A doubled field's former name is that without which the error goes away.
fn doubled<'a>(tree: &Tree<'a>, load: impl Fn(&[Names<'_>]) -> Result<()>) -> Option<Vec<Names<'a>>> {
    let mut fields = Vec::new();
    let problem = |fields: &[Names<'_>]| match load(fields) {
        Ok(()) => Some(None),
        Err(error) => Some(Some(error.message().split_once(SYMPTOM)?.1.split('`').next()?.to_owned())),
    };
    let mut next = problem(&fields)?;
    while let Some(name) = next {
        let mut beside = BTreeSet::new();
        tree.walk(&mut |part| {
            let keys =
                Vec::from_iter(part.entries().filter(|_| part.is_map()).filter_map(|(key, _)| key.text()));
            if let Some(present) = keys.iter().find(|key| **key == name) {
                beside.extend(keys.iter().filter(|key| *key != present).map(|former| [*former, *present]));
            }
        });
        let (names, then) = beside.into_iter().filter(|names| !fields.contains(names)).find_map(|names| {
            let then = problem(&[&fields[..], &[names]].concat())?;
            (then.as_ref() != Some(&name)).then_some((names, then))
        })?;
        fields.push(names);
        next = then;
    }
    Some(fields)
}

fn write(tree: &Tree<'_>, fields: &[Names<'_>], keep: Keep<'_>, out: &mut Vec<u8>) {
    let mut members = Vec::from_iter(tree.members());
    for names in fields.iter().filter(|_| tree.is_map()) {
        let value = |name| members.iter().find(|entry| entry[0].text() == Some(name)).map(|entry| &entry[1]);
        if let [Some(former), Some(present)] = names.map(value) {
            let unwanted = names.iter().zip(keep([former, present])).filter(|(_, is_kept)| !is_kept);
            unwanted.for_each(|(name, _)| members.retain(|entry| entry[0].text() != Some(name)));
        }
    }
    match tree.head {
        Head::Map(_) => Head::Map(members.len()).write(out),
        Head::List(_) => tree.head.write(out),
        _ => out.extend(tree.bytes),
    }
    members.into_iter().flatten().for_each(|part| write(part, fields, keep, out));
}
