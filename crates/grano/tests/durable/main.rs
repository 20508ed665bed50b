//! Tickets, saved objects and keepers, on running nodes with real disks.

mod keepers;
mod objects;
mod peers;
mod saved;
mod sites;
mod tickets;
