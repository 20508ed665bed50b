//! References, and the objects that they lead to.

mod ahead;
pub(crate) mod cycles;
pub(crate) mod dead;
pub(crate) mod handle;
pub(crate) mod holder;
pub(crate) mod hollow;
pub(crate) mod object;
pub(crate) mod once_arc;
pub(crate) mod reference;
mod servant;
mod session;
pub(crate) mod watch;

pub(crate) use self::cycles::Books;
pub(crate) use self::handle::Remote;
pub(crate) use self::object::Object;
pub use self::reference::Cap;
pub(crate) use self::reference::{Gated, Kind, Role, Wrapped};
pub use self::servant::{BoxFuture, Call, Method, Servant};
pub use self::session::Session;
