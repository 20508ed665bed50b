//! Terms that carry the date. The low bits count elections, and the rest hold the wall clock's seconds.
//!
//! A home that is alone cannot hear which terms it had used before its disk was put back. Either part may show that
//! it has run since: the date unless its clock or its release was put back too, and the count if it ran as often.

use std::time::Duration;

const COUNTS: u64 = 1 << 12;
/// An epoch has 44 bits for its term.
const LAST_SECOND: u64 = 4_000_000_000;

/// `term` with the same count, and no earlier a date than `date`.
pub(crate) fn dated(term: u64, date: Duration) -> u64 {
    term.max(date.as_secs().min(LAST_SECOND) * COUNTS + term % COUNTS)
}

pub(crate) fn have_one_date(term: u64, other: u64) -> bool {
    term / COUNTS == other / COUNTS
}

/// Whether fewer elections led to `term` than to `other`. The count goes round.
pub(crate) fn counts_fewer(term: u64, other: u64) -> bool {
    (1..COUNTS / 2).contains(&(other.wrapping_sub(term) % COUNTS))
}
