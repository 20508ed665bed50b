//! A deterministic simulator for grano's protocol and vats.
//!
//! A [`World`] runs real [`grano_vat::Vat`]s one step at a time, with virtual clocks and a faulty network. A
//! shadow object graph judges every delivery, error and free. One seed replays a run exactly.

mod actions;
mod certificates;
mod faults;
mod finish;
mod forwards;
mod heist;
mod held_up;
mod holds;
mod machine;
mod mallory;
mod meeting;
mod narrowing;
mod network;
mod polls;
mod program;
mod scenario;
mod shadow;
mod sharing;
mod strain;
mod summary;
mod thing;
mod threads;
mod world;

pub use certificates::{Fraud, Note};
pub use network::{Carrier, Climate, Weather};
pub use program::{Manner, Wants};
pub use scenario::{
    Failure, run_busy_links_seed, run_forwards_seed, run_heist_seed, run_large_seed, run_narrowing_seed,
    run_seed, run_sharing_seed, run_threads_seed, run_visitor_seed, search,
};
pub use shadow::{GateId, HandleId, MessageId, Tenant};
pub use sharing::{Ask, Gift, Grant, Sharing};
pub use summary::Summary;
pub use thing::Op;
pub use world::{Setup, World};
