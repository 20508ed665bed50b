//! Compares a copy with a value that is written differently each time, as one with an age in it is.

use std::collections::{HashMap, HashSet};

use super::fingerprint::hash;
use super::record::Record;
use super::tree::Tree;
use crate::codec::head::Head;
use crate::codec::outline::Form;

/// What stays the same from one encoding of a value to the next.
pub struct Steady {
    last: HashMap<u64, Sum>,
    changing: HashSet<u64>,
}

impl Steady {
    pub fn of(earlier: &[&Record], last: &Record) -> Self {
        let (last, earlier) = (sums(last), earlier.iter().flat_map(|record| sums(record)));
        let changing = earlier.filter(|(path, sum)| last.get(path).is_some_and(|now| now.exact != sum.exact));
        Self { changing: changing.map(|(path, _)| path).collect(), last }
    }

    pub fn is_all(&self) -> bool {
        self.changing.is_empty()
    }

    pub fn is_kept_in(&self, copy: &Record) -> bool {
        self.compare(copy, |last, copy| last.exact == copy.exact)
    }

    /// Any number may be another clock, which has not ticked yet, or is rounded down in the copy. So it is only missed if it is gone.
    pub fn is_roughly_kept_in(&self, copy: &Record) -> bool {
        self.compare(copy, |last, copy| {
            last.rough == copy.rough && (copy.largest > 0.0 || last.largest <= 1.0)
        })
    }

    fn compare(&self, copy: &Record, are_alike: fn(&Sum, &Sum) -> bool) -> bool {
        let copy = sums(copy);
        let is_alike =
            |path| self.last.get(path).zip(copy.get(path)).is_some_and(|(last, copy)| are_alike(last, copy));
        self.last.keys().chain(copy.keys()).all(|path| self.changing.contains(path) || is_alike(path))
    }
}

/// Of the scalars at one path.
#[derive(Default)]
struct Sum {
    exact: u64,
    /// All that have a magnitude count as the same.
    rough: u64,
    largest: f64,
}

fn sums(record: &Record) -> HashMap<u64, Sum> {
    let mut sums = HashMap::new();
    add(&record.tree(), 0, &mut sums);
    sums
}

/// Sums the scalars by the fields and variants that lead to them. A collection's members share a path, since a copy's may be in another order.
fn add(part: &Tree<'_>, path: u64, sums: &mut HashMap<u64, Sum>) {
    let is_variant =
        || part.head == Head::Map(1) && part.parts[0].text().is_some() && magnitude(&part.parts[0]).is_none();
    if part.parts.is_empty() {
        let (sum, magnitude) = (sums.entry(path).or_default(), magnitude(part));
        sum.exact = sum.exact.wrapping_add(part.hash);
        sum.rough = sum.rough.wrapping_add(magnitude.map_or(part.hash, |_| 1));
        sum.largest = sum.largest.max(magnitude.unwrap_or(0.0));
    } else if part.is_struct() || is_variant() {
        part.entries().for_each(|(key, value)| add(value, hash((path, key.hash)), sums));
    } else if part.form() == Some(Form::Tuple) {
        part.parts.iter().enumerate().for_each(|(place, item)| add(item, hash((path, place)), sums));
    } else {
        part.members()
            .flat_map(|it| it.iter().enumerate())
            .for_each(|(place, it)| add(it, hash((path, place)), sums));
    }
}

/// For a scalar that could be a clock's reading: a number, or a text with a digit in it.
fn magnitude(scalar: &Tree<'_>) -> Option<f64> {
    match scalar.head {
        Head::Unsigned(number) => Some(number as f64),
        Head::Signed(number) => Some((number as f64).abs()),
        Head::F32(number) => Some(number.abs().into()),
        Head::F64(number) => Some(number.abs()),
        Head::Text(text) => text.iter().any(u8::is_ascii_digit).then_some(f64::INFINITY),
        _ => None,
    }
}
