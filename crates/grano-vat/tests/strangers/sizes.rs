//! What the commonest rows take. A node holds millions, so each byte here is megabytes there.

use std::time::Duration;

use grano_vat::Payload;
use grano_vat::wire::{After, Descriptor, ExportId, ObjectId, Target};

use crate::stranger::FIRST;
use crate::{default_node, meet};

/// By how much the heap and the accounts grow for each import, if their identifiers are this far apart.
fn cost_of_an_import(stride: u64) -> (usize, usize) {
    const COUNT: usize = 50_000;
    let node = default_node();
    let (mut stranger, held) = meet(&node, 0);
    node.kept().references.reserve(COUNT);
    let before = node.vat.stats().budget_bytes;
    let heap = allocation_counter::measure(|| {
        for first in (1..=COUNT as u64).step_by(100) {
            let hosted = |id| Descriptor::SenderHosted {
                session: FIRST,
                export: ExportId(id * stride),
                object: ObjectId(id << 8),
                note: None,
            };
            let references: Vec<_> = (first..first + 100).map(hosted).collect();
            let keep = Payload::call("keep");
            stranger.call(Target::Export(held.export), After::Nothing, &keep.bytes, &references);
            assert!(stranger.send(&node));
            node.wait(Duration::from_millis(1));
        }
    });
    assert_eq!(node.kept().references.len(), COUNT);
    (heap.bytes_current as usize / COUNT, (node.vat.stats().budget_bytes - before) / COUNT)
}

#[test]
fn an_import_takes_its_row_and_its_handle_and_no_index() {
    let (heap, _) = cost_of_an_import(1);
    assert!(heap <= 16 + 32 + 2, "{heap}");
}

#[test]
fn imports_with_scattered_identifiers_are_charged_about_what_they_take() {
    for stride in [2, 1000, 1 << 32] {
        let (heap, charged) = cost_of_an_import(stride);
        assert!(heap < charged * 5 / 4, "{heap} and {charged} at {stride}");
    }
}
