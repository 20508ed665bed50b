//! References that follow a planned move of their host.
//!
//! At the host, `passes` says which can, and gives each holder a pass once the move has made its cut. `order` keeps a
//! recipient from overtaking his giver. At the holder, `successor` stands in for the import until the pass has been
//! shown at the next home, and `twins` keeps the order among several imports of one object.
//! `neighbours` does the same for holders on the host's own node, and `methods` ends what is still running.
//! `dropouts` takes following away from an object that turns out to be unfit for it.

mod dropouts;
mod methods;
mod neighbours;
mod order;
mod passes;
mod successor;
mod twins;

pub(crate) use self::neighbours::Neighbours;
pub use self::neighbours::Parked;
pub use self::passes::{Crossed, Holders, Way};
pub(crate) use self::successor::Fleet;
pub(crate) use self::successor::latest;
pub use self::successor::{Follow, MovedLane};
pub(crate) use self::twins::Twin;
