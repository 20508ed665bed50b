//! A node with no sockets, and strangers to feed it. `grano-vat`'s own tests use the same.

#[path = "../../../grano-vat/tests/strangers/node.rs"]
pub mod node;
#[path = "../../../grano-vat/tests/strangers/script.rs"]
pub mod script;
#[path = "../../../grano-vat/tests/strangers/stranger.rs"]
pub mod stranger;
