//! The protocol, one part to a module. In the order in which a share meets them:
//!
//! `send` numbers a message and `references` describes what it carries; `credit` holds it back if it must wait;
//! `transmit` seals it into a batch. On the other side `receive` reads the batch, `delivery` puts the message
//! in order, and `answer` replies. `handoff` is all three roles of a hand-off, `crossing` changes a
//! reference's gates on the way, and `gates` is both sides of a gate that another node holds.
//! `checks` has signatures checked outside the endpoint, and `chores` does long work in slices.

pub mod answer;
mod arrears;
mod certified;
pub mod chores;
pub mod credit;
pub mod crossing;
pub mod cut_export;
pub mod delivery;
mod first_flight;
pub mod flush;
pub mod gated_sends;
mod gates;
pub mod giving;
pub mod handshake;
pub mod honouring;
pub mod inspect;
pub mod leave;
mod look_ahead;
pub mod parting;
mod promises;
mod pulse;
mod rations;
pub mod receive;
mod redeeming;
pub mod references;
mod rejoin;
pub mod relayed;
mod rows;
pub mod send;
pub mod severance;
pub mod stuck;
pub mod transmit;
pub mod upkeep;
pub mod watch;
mod writing;
