//! Runs the real `grano` binary as its users do.

mod addresses;
mod admin;
mod arguments;
mod cluster;
mod containers;
mod copies;
mod deadlines;
mod keepers;
mod links;
mod listings;
mod logs;
mod memory;
mod ocapn;
mod operations;
mod recovery;
mod released;
mod retention;
mod salvage;
mod shares;
mod sharing;
mod shell;
mod shortages;
mod site;
mod stock;
mod targets;
mod upgrades;
