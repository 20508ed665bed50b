//! Messages that wait for their turn.

pub(crate) mod backlogs;
mod delivery;
pub(crate) mod handed;
pub(crate) mod parking;
mod patience;
pub(crate) mod plain;
pub(crate) mod queue;
mod sidings;
pub(crate) mod sweep;

pub(crate) use self::backlogs::{Backlogs, Line};
pub(crate) use self::delivery::{Delivery, Metered, Sender, Source};
pub(crate) use self::handed::Handed;
pub(crate) use self::parking::{Hold, HoldKey, Parked, Purpose};
pub(crate) use self::queue::Mailbox;
pub(crate) use self::sidings::Sidings;
