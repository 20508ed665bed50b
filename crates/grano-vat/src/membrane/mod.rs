//! What happens to references that cross a membrane, in either direction.

pub(crate) mod borrow;
pub(crate) mod crossing;
pub(crate) mod exit;
pub(crate) mod guard;
pub(crate) mod history;
pub(crate) mod inherit;
mod narrow;
pub(crate) mod offer;
pub(crate) mod passing;
pub(crate) mod recall;
pub(crate) mod restore;
pub(crate) mod stall;
pub(crate) mod warrant;

pub(crate) use self::borrow::Borrowing;
pub(crate) use self::crossing::Membrane;
pub(crate) use self::exit::Exit;
pub(crate) use self::inherit::Inherited;
pub(crate) use self::offer::Offer;
pub(crate) use self::restore::Past;
pub(crate) use self::stall::Stalled;
