//! Stopping a node, or moving a ledger off it, without losing the work that it has accepted.
//!
//! A [`Drain`] waits until a count of that work (`owed`) is zero, in four steps:
//!
//! 1. **Catch up** while serving, for up to [`Config::grace`](crate::Config::grace). At its end, stop the `senders`.
//! 2. **Hold** other nodes' calls, until nothing is owed or running. If work is still owed after 4 s, it
//!    serves again and catches up with that.
//! 3. **Cut**: start nothing more.
//! 4. **Commit** the last saves, and send their output.
//!
//! When the grace is over, a stop cuts regardless and a move gives up. `intake` keeps the work finite meanwhile,
//! `order` says which calls a hold lets in, and `leaving` is what a node does
//! after its drain. Before all this, a move waits for `earlier` messages on promises and at facets.

mod awaited;
mod counting;
mod cut;
mod earlier;
mod facets;
mod first_forwards;
mod foreign;
mod intake;
mod known_hosts;
mod leaving;
mod losses;
mod order;
mod pause;
mod roll;
mod senders;
mod shares;
mod sparing;
mod standby;
mod steps;
mod unsent;

pub use self::counting::FOR_ARGUMENTS;
pub(crate) use self::facets::{Fed, Feeds, Unforwarded};
pub(crate) use self::foreign::CatchUp;
pub use self::foreign::Leaving;
pub use self::intake::host_leaving;
pub(crate) use self::intake::{Intake, tick};
pub(crate) use self::leaving::Stopping;
pub use self::losses::is_owed_work;
pub(crate) use self::shares::{ShutGates, ThroughGates};
pub use self::steps::{Behind, Drain, LONGEST_HOLD, Progress};
pub use self::unsent::CountedOpen;
pub(crate) use self::unsent::UnsentSend;
