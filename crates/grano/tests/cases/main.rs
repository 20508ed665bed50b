//! What a user may expect, each as a short program on the public API.

mod abandoned_handlers;
mod awaited_key;
mod big_blocks_small;
mod duplicate_activation;
mod foreign_document;
mod late_caller;
mod move_keeps_document;
mod named_grants;
mod one_export;
mod oversize;
mod passed_back;
mod promise_cycle;
mod removed_peers;
mod restore_cycle;
mod revived_ticket;
mod revoked_polls;
mod round_trips;
mod saved_unreadable;
mod shared_fan;
mod shutdown_flush;
mod silent_unsubscribe;
mod state_versions;
mod support;
mod tagged_values;
mod write_then_share;
