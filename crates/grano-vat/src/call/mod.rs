//! A message on its way, and the result on its way back.

mod commission;
pub(crate) mod control;
pub(crate) mod duty;
pub(crate) mod follow;
pub(crate) mod held;
mod message;
pub(crate) mod promise;
mod pushing;
pub(crate) mod reply;
pub(crate) mod send;
pub(crate) mod slot;
mod withdrawn;

pub use self::control::Control;
pub(crate) use self::control::Stage;
pub(crate) use self::duty::{Passing, Upstream};
pub(crate) use self::message::Message;
pub use self::message::Payload;
pub use self::promise::Resolver;
pub(crate) use self::promise::{Awaits, Charge, Pending, Promise, Route};
pub use self::pushing::Pushed;
pub(crate) use self::reply::Recipient;
pub use self::reply::Responder;
pub(crate) use commission::{Commission, Refuser};
