//! All that spans links. `endpoint` finds the link for a step, and `errands` carries what that leaves for others.
//! The rest is the endpoint's methods, by subject.

mod calling;
pub mod checks;
pub mod endpoint;
mod errands;
mod forwarding;
mod holders;
mod holding;
pub mod leaving;
pub mod meeting;
mod moving;
mod owners;
mod packets;
mod peers;
mod reports;
mod room;
mod serving;
mod table;
mod upkeep;
