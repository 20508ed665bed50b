//! OCapN for grano: its objects can be called from other implementations, such as Endo, and can call theirs.
//!
//! ```
//! use grano::Node;
//! use grano_ocapn::{Config, Ocapn};
//!
//! struct Greeter;
//!
//! #[grano::object]
//! impl Greeter {
//!     pub fn greet(&self, name: &str) -> String {
//!         format!("Hello, {name}.")
//!     }
//! }
//!
//! # #[tokio::main] async fn main() -> Result<(), Box<dyn std::error::Error>> {
//! let node = Node::builder().listen("127.0.0.1:0").await?;
//! let carol = node.transient_peer();
//! let server = Ocapn::start(&carol, Config { listen: Some("127.0.0.1:0".parse()?), ..Config::default() }).await?;
//! let link = server.publish(&carol.host(Greeter)).to_string(); // ocapn://…
//!
//! let client = Ocapn::start(&node.transient_peer(), Config::default()).await?;
//! assert_eq!(client.open::<Greeter>(&link.parse()?).greet("Bob").await?, "Hello, Bob.");
//! # Ok(()) }
//! ```
//!
//! A foreign object appears as a local proxy, so it is an ordinary [`Ref`](grano::Ref) that can be passed
//! to native peers. `docs/ocapn.md` says which guarantees hold across this wire.

mod budget;
mod certificate;
mod config;
mod directory;
mod dynamic;
mod endpoint;
mod gifts;
mod handle;
mod keys;
mod locator;
mod netlayer;
mod objects;
mod ocapn;
mod op;
mod origin;
mod payload;
mod portable;
mod proxy;
mod session;
mod shutdown;
pub mod syrup;
#[cfg(test)]
mod tests;
mod value;

pub use config::{Config, Dialect, Framing};
pub use dynamic::{call, send};
pub use gifts::Holding;
pub use grano::Value;
pub use locator::{Locator, LocatorError, SturdyRef};
pub use netlayer::MAX_MESSAGE;
pub use objects::{SessionId, session_of};
pub use ocapn::{Ocapn, Stats};
pub use payload::APPLY;
