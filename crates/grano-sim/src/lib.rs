//! A deterministic simulator for grano's core.
//!
//! A [`World`] runs real [`grano_core::Core`]s on one thread, with virtual clocks and a faulty network. A
//! shadow object graph judges every delivery, error and free. One seed replays a run exactly.

mod machine;
mod mallory;
mod network;
mod program;
mod scenario;
mod shadow;
mod thing;
mod world;

pub use program::{Fraud, Note};
pub use scenario::{Failure, Summary, run_large_seed, run_seed, search};
pub use shadow::{GateId, HandleId, MessageId, Tenant};
pub use thing::Op;
pub use world::{Setup, World};
