//! Counting a reference's one-way messages, so that its holder learns how many were lost.
//!
//! Each message carries a [`Counted`] wherever it waits, and whatever starts it or refuses it says so. One that is just
//! dropped counts as unconfirmed. So no path can lose a message unseen, and "did not start" is always somebody's word.

mod count;
mod party;
mod reference;
mod report;
mod turn;

pub use self::count::Counted;
pub(crate) use self::count::{Sends, SharedSends};
pub use self::party::PartySends;
pub use self::report::LaterLosses;
pub(crate) use self::report::Reports;
pub use self::turn::{FlushTaker, Undecided, refuse_start};
pub(crate) use self::turn::{OneWay, begin_turn, end_turn};
