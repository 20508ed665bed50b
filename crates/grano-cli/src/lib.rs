//! The `grano` command as a library: run, inspect and operate nodes that host your own objects.
//!
//! ```no_run
//! #[derive(Default, grano::Data)]
//! struct Counter(u64);
//!
//! #[grano::object]
//! impl Counter {
//!     pub fn add(&mut self, amount: u64) -> u64 {
//!         self.0 += amount;
//!         self.0
//!     }
//! }
//!
//! fn main() -> std::process::ExitCode {
//!     grano_cli::App::new().saved::<Counter>("counter").run()
//! }
//! ```
//!
//! That program has every command of `grano`, and `object create TENANT counter NAME` makes a counter.
//! With `default-features = false` it leaves out `bench` and `demo`, and the code behind them.

mod admin;
mod app;
mod args;
mod check;
mod cluster;
mod commands;
mod config;
#[cfg(feature = "bench")]
mod demo;
mod failure;
mod hooks;
mod kinds;
mod list;
mod monitor;
mod output;
mod restart;
mod secrets;
mod serve;
mod shell;
pub mod stock;

pub use app::App;
/// The library that [`App::metric`] takes its metrics from.
#[doc(no_inline)]
pub use prometheus_client;
