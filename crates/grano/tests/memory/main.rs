//! What others can make a node allocate is bounded. These tests count the whole process's heap.

mod arguments;
mod budget;
mod charges;
mod heap;
mod large_values;
mod listings;
mod paused_streams;
mod pending_promises;
mod saved_objects;
mod scans;
mod stopped_nodes;
#[path = "../cases/support.rs"]
mod support;
