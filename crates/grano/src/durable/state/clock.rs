//! Knows a clock's reading by its value. A coarse one is the same in two loads in a row, so comparing those misses it.

use std::time::UNIX_EPOCH;

use super::tree::Tree;
use crate::codec::head::Head;

const DAY: f64 = 86_400.0;
const YEAR: f64 = 365.2425 * DAY;
/// In seconds.
const UNITS: [f64; 5] = [0.001, 1.0, 60.0, 3600.0, DAY];

/// Whether this is a Unix time within a day of the present, or a text with the present year in it.
pub fn is_now(scalar: &Tree<'_>) -> bool {
    let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
    let is_near = |number: f64| UNITS.iter().any(|unit| (number * unit - now).abs() <= DAY);
    let years = [now - 2.0 * DAY, now + 2.0 * DAY].map(|time| 1970 + (time / YEAR) as u32);
    match scalar.head {
        Head::Unsigned(number) => is_near(number as f64),
        Head::F64(number) => is_near(number),
        _ => scalar.text().is_some_and(|text| years.iter().any(|year| text.contains(&year.to_string()))),
    }
}

/// Whether it could be any time since 2001.
pub fn may_be_a_time(scalar: &Tree<'_>) -> bool {
    let is_large = |number: f64| number >= 1e9 / DAY;
    match scalar.head {
        Head::Unsigned(number) => is_large(number as f64),
        Head::F64(number) => is_large(number),
        _ => scalar.text().is_some_and(|text| text.matches(char::is_numeric).count() >= 4),
    }
}

pub fn is_in(part: &Tree<'_>) -> bool {
    is_now(part) || part.parts.iter().any(is_in)
}
