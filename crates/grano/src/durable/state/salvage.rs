//! Loads what version 0.1.0 saved and could not load.
//!
//! It spelled addresses as numbers and unit structs as empty arrays. Inside a tagged, untagged or flattened
//! type, serde reads only text and nil there. The bytes do not say which array is an address, so this tries.

use std::net::{IpAddr, SocketAddr};

use serde::de::DeserializeOwned;

use super::record::Record;
use super::tree::Tree;
use crate::codec::Spelling;
use crate::codec::head::Head;

const MAX_TRIES: usize = 1024;

/// Suspects with one field name and one length are taken to be of one type.
type Group<'a> = (&'a str, usize);

/// The record, respelled so that it loads.
pub fn attempt<T: DeserializeOwned>(record: &Record) -> Option<Record> {
    if record.spelling != Spelling::Compact {
        return None;
    }
    let (tree, mut groups) = (record.tree(), Vec::new());
    respell(&tree, "", &mut Vec::new(), &mut |group| {
        groups.extend((!groups.contains(&group)).then_some(group));
        true
    });
    // Empty arrays are mostly just that, so they are respelled last; addresses are respelled first.
    let first_guess = |(_, length): &Group<'_>| *length > 0;
    let mut exceptions = std::collections::VecDeque::from([Vec::<usize>::new()]);
    for _ in 0..if groups.is_empty() { 0 } else { MAX_TRIES } {
        let (except, mut bytes) = (exceptions.pop_front()?, Vec::new());
        respell(&tree, "", &mut bytes, &mut |group| {
            first_guess(&group) != except.iter().any(|&index| groups[index] == group)
        });
        let respelled = Record { spelling: Spelling::Readable, ..record.with_bytes(bytes) };
        if respelled.decode::<T>(&[]).is_ok() {
            return Some(respelled);
        }
        let later =
            (except.last().map_or(0, |last| last + 1)..groups.len()).take(MAX_TRIES - exceptions.len());
        exceptions.extend(later.map(|next| [&except[..], &[next]].concat()));
    }
    None
}

fn respell<'a>(
    tree: &Tree<'a>,
    field: &'a str,
    out: &mut Vec<u8>,
    choose: &mut impl FnMut(Group<'a>) -> bool,
) {
    let text = address(tree);
    if (text.is_some() || tree.head == Head::List(0)) && choose((field, tree.parts.len())) {
        return text.as_ref().map_or(Head::Nil, |text| Head::Text(text.as_bytes())).write(out);
    }
    tree.head.write(out);
    if !tree.is_map() {
        return tree.parts.iter().for_each(|item| respell(item, field, out, choose));
    }
    for (key, value) in tree.entries() {
        respell(key, "", out, choose);
        respell(value, key.text().unwrap_or(field), out, choose);
    }
}

fn address(tree: &Tree<'_>) -> Option<String> {
    match (tree.head, &tree.parts[..]) {
        (Head::Map(1), [variant, inner]) if matches!(variant.text(), Some("V4" | "V6")) => address(inner),
        (Head::List(2), [host, Tree { head: Head::Unsigned(port), .. }]) => {
            Some(SocketAddr::new(ip(host)?, (*port).try_into().ok()?).to_string())
        }
        _ => Some(ip(tree)?.to_string()),
    }
}

fn ip(tree: &Tree<'_>) -> Option<IpAddr> {
    let Head::List(4 | 16) = tree.head else { return None };
    let octet =
        |item: &Tree<'_>| if let Head::Unsigned(octet) = item.head { octet.try_into().ok() } else { None };
    let octets: Vec<u8> = tree.parts.iter().map(octet).collect::<Option<_>>()?;
    let v4 = <[u8; 4]>::try_from(&octets[..]).map(IpAddr::from);
    v4.or_else(|_| <[u8; 16]>::try_from(&octets[..]).map(IpAddr::from)).ok()
}
