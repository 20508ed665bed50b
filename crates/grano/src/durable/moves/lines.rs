//! Each restore forks a tenant's history, and begins a new *line* of it. A count of moves also says which line it is on.
//!
//! Its top 42 bits are the restore's time in milliseconds, the next 10 are random, and each move adds one. So a wrong
//! clock can only rank two lines wrongly, and after 4,096 moves a line merely passes for another.

use std::time::UNIX_EPOCH;

const MOVE_BITS: u32 = 12;
const RANDOM_BITS: u32 = 10;
/// In 2074, so that a clock which is far ahead leaves room.
const LATEST: u128 = 3 << 40;

/// Above every count that is known, and by the clock above those that were lost.
pub(super) fn moves_after_restore(known: u64) -> u64 {
    let now = UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis().min(LATEST) as u64);
    let time = now.max((known >> (RANDOM_BITS + MOVE_BITS)) + 1);
    (time << RANDOM_BITS | rand::random_range(0..1 << RANDOM_BITS)) << MOVE_BITS
}

/// Whether a tenant with the count `later` has all that it had with the count `earlier`.
pub(super) fn descends(later: u64, earlier: u64) -> bool {
    later >= earlier && later >> MOVE_BITS == earlier >> MOVE_BITS
}

/// The same for a copy that is offered with the count `offered`, which includes its own move.
pub(super) fn covers_copy(later: u64, offered: u64) -> bool {
    descends(later, offered.saturating_sub(1))
}
