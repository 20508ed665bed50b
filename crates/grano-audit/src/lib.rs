//! An outside check of grano's promises, written from its documentation and using only its public API.
//!
//! [`audit`] starts node processes, lets them call and share each other's objects, and makes them fail.
//! Each process writes down what it sends, gets and sees. [`check`] then judges those records alone.
//! `docs/guarantees.md` says which [`Rule`] stands for which promise.

mod check;
mod cluster;
mod node;
mod ports;
mod record;
mod starvation;

pub use check::{Rule, Verdict, Violation, check};
pub use cluster::{Plan, audit};
pub use node::serve_if_asked;
