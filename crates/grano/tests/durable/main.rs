//! Tickets, saved objects and keepers, on running nodes with real disks.

mod bursts;
mod endings;
mod facets;
mod grants;
mod handing_back;
mod idling;
mod instances;
mod keepers;
mod loans;
mod membranes;
mod moves;
mod names;
mod objects;
mod outages;
mod output;
mod panics;
mod paused;
mod payments;
mod peers;
mod resolutions;
mod saved;
mod sites;
mod stopping;
mod tickets;
mod updates;
mod upgrades;
