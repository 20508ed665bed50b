//! The CapTP state machine behind grano: objects, references, promises, links and certificates.
//!
//! It has no sockets, clocks or threads of its own. A driver supplies an [`Env`], carries each [`Link`]'s
//! batches, and calls [`Core::run`] and [`Core::tick`]. Any number of threads may do so at once, and one
//! thread with a seeded `Env` replays exactly. Programs use the typed layer in the `grano` crate.
//!
//! # Locks
//!
//! The order is promise, bound link, unbound link, inbox. All other locks are leaves. No user
//! code runs under any of them: replies wait until the lock is released, and objects are dropped by a job.

mod cap;
mod certificate;
mod config;
mod cycles;
mod env;
mod error;
mod flat;
mod gate;
mod inbox;
mod invoke;
mod keys;
mod lanes;
mod link;
mod lock;
mod node;
mod object;
mod once_arc;
mod pause;
mod payload;
mod peer;
mod prefetch;
pub mod probe;
mod promise;
mod reply;
pub mod rules;
mod scheduler;
mod slab;
mod stats;
pub mod turn;
mod watch;
pub mod wire;

pub use async_task::Task;
pub use cap::{Cap, Identity, WeakCap};
pub use config::{Config, Quotas, TICK};
pub use env::{Env, Time};
pub use error::{Error, ErrorKind, Result};
pub use gate::{Gate, GateSpec, Tenure};
pub use keys::{Contact, PublicKey, SecretKey, Signature};
pub use link::{Accepted, Cursor, Holding, Inspection, Link, Urgency};
pub use lock::{BatchMutex, time_spun};
pub use node::Core;
pub use object::{BoxFuture, Call, Method, Servant};
pub use pause::Pause;
pub use payload::Payload;
pub use peer::Peer;
pub use promise::Resolver;
pub use reply::{Reply, Responder};
pub use stats::{LinkStats, PeerStats, Stats, Waits};
pub use wire::MAX_BATCH;
