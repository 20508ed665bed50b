//! What a user may expect, each as a short program on the public API.

mod abandoned_handlers;
mod big_blocks_small;
mod duplicate_activation;
mod one_export;
mod oversize;
mod promise_cycle;
mod restore_cycle;
mod saved_unreadable;
mod shutdown_flush;
mod state_versions;
mod support;
mod tagged_values;
mod write_then_share;
