//! No tenant, crowd or upload makes a node fail anybody else.
//!
//! That none makes the others wait is tested on counted rows, in `grano-vat`'s `short_steps`.

mod blocked_threads;
mod dead_nodes;
mod full_tables;
mod large_replies;
mod many_shares;
mod slow_paths;
#[path = "../cases/support.rs"]
mod support;
mod timed_out_calls;

/// These tests each take a gigabyte or so, and so take turns.
static HEAVY: std::sync::Mutex<()> = std::sync::Mutex::new(());
