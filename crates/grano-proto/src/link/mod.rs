//! A link joins two nodes, and carries the sessions of all their peers. It outlives any one connection, but
//! not a lapse of its lease.

pub mod arrivals;
pub mod backlogs;
pub mod breaks;
pub mod cadence;
pub mod charges;
pub mod chores;
pub mod departure;
pub mod errands;
pub mod flight;
pub mod gates;
pub mod gifts;
pub mod idleness;
pub mod incoming;
pub mod lanes;
pub mod lease;
pub mod lineage;
pub mod lines;
pub mod log;
pub mod names;
pub mod order;
pub mod pace;
pub mod references;
pub mod refusals;
pub mod relayed;
pub mod replies;
pub mod ring;
pub mod rounds;
pub mod rows;
pub mod shutters;
pub mod state;
pub mod sweeps;
pub mod turns;
pub mod uploads;
pub mod warnings;
pub mod watched;
