//! Passing messages on for parties on another wire. That wire's own rules are behind [`Party`].

pub(crate) mod party;
pub(crate) mod screen;
mod senders;

pub use self::party::{FarHost, Hearing, Lineup, Party};
pub use self::senders::ShutSenders;
pub use crate::drain::Leaving;
pub use crate::sends::{FlushTaker, PartySends, Undecided};
pub use crate::wait::{notify_all, until};
