//! Runs the real `grano` binary as its users do.

mod admin;
mod cluster;
mod ocapn;
mod operations;
mod released;
mod retention;
mod shell;
mod site;
mod stock;
