//! No hold of a node's lock grows with a table. These tests count rows, which only a debug build does.
#![cfg(debug_assertions)]

mod arrears;
mod beside;
mod bulk;
mod doc;
mod drains;
mod floods;
mod net;
#[path = "../strangers/node.rs"]
mod node;
mod quiet;
mod returns;
mod shedding;
#[expect(dead_code)]
#[path = "../strangers/stranger.rs"]
mod stranger;

use grano_vat::effort::take_longest_step;

/// The most rows that one step touches during `work`.
fn longest_step(work: impl FnOnce()) -> usize {
    take_longest_step();
    work();
    take_longest_step().unwrap()
}

/// Whether a step is longer with more rows about. How rows collide in a hash table makes a small difference.
fn has_grown(before: usize, after: usize) -> bool {
    after > before + before / 4 + 64
}
