//! A record that cannot be changed keeps its stored numbers for its references, while a `HashMap` gives them others.

use grano_vat::Cap;

use super::pairing::{Fate, fates};
use super::record::{Record, broken};
use super::tree::Tree;
use super::unknown::Unknown;
use crate::codec::head::{Head, REFERENCE};

/// The references for the stored record to be loaded with, given those of `known`. One with no certain place is broken.
pub fn references(unknown: Option<&Unknown>, known: &Record, caps: Vec<Cap>) -> Vec<Cap> {
    let Some(Unknown { full: stored, stranded: Some(_), .. }) = unknown.filter(|_| !caps.is_empty()) else {
        return caps;
    };
    let mut renumbered = vec![broken(); stored.references as usize];
    pair(&stored.tree(), &known.tree(), &mut |stored, known| renumbered[stored] = caps[known].clone());
    renumbered
}

fn pair(stored: &Tree<'_>, known: &Tree<'_>, found: &mut dyn FnMut(usize, usize)) {
    let number = |digits: &[u8]| digits.iter().fold(0, |number, digit| number << 8 | usize::from(*digit));
    match (stored.head, known.head) {
        (Head::Extension(REFERENCE, stored), Head::Extension(REFERENCE, known)) => {
            found(number(stored), number(known));
        }
        (Head::Map(_), Head::Map(_)) if known.is_struct() => {
            let values = known.by_key();
            for (key, value) in stored.entries() {
                values.get(&key.hash).into_iter().for_each(|known| pair(value, known, found));
            }
        }
        (Head::Map(_), Head::Map(_)) | (Head::List(_), Head::List(_)) => {
            let members = Vec::from_iter(known.members());
            for (member, fate) in stored.members().zip(fates(stored, known, &|_| false)) {
                let Fate::Became(index) = fate else { continue };
                member.iter().zip(members[index]).for_each(|(stored, known)| pair(stored, known, found));
            }
        }
        _ => {}
    }
}
