//! A copy of a process seals other batches under its original's numbers. The node runs those of only one of them.

use grano_vat::wire::{After, ExportId, Target};

use crate::stranger::Stranger;
use crate::{default_node, meet, note};

const BATCHES: usize = 8;

/// Batches with one note each, which wait for no other.
fn batches(sender: &mut Stranger, first_note: u8) -> Vec<Vec<u8>> {
    let batch = |number| {
        sender.call(Target::Export(ExportId::ROOT), After::Nothing, &note(first_note + number), &[]);
        sender.seal()
    };
    (0..BATCHES as u8).map(batch).collect()
}

#[test]
fn no_batch_of_a_copy_runs_beside_one_of_its_original() {
    for (first, second) in (0..BATCHES).flat_map(|first| (0..BATCHES).map(move |second| (first, second))) {
        let node = default_node();
        let (mut original, _) = meet(&node, 0);
        let (copied, sent) = (batches(&mut original.clone(), 100), batches(&mut original, 0));
        for batch in [&sent[first], &copied[second]].into_iter().chain(&sent) {
            original.deliver(&node, batch);
        }
        let notes = node.kept().notes.clone();
        let is_one_line = notes.iter().all(|&note| note < 100) || notes.iter().all(|&note| note >= 100);
        assert!(is_one_line, "after batch {first} and the copy's {second}: {notes:?}");
    }
}

#[test]
fn a_batch_passes_four_lost_ones_and_waits_behind_more() {
    for (lost, ran_at_once) in [(4, 1), (5, 0)] {
        let node = default_node();
        let (mut alice, _) = meet(&node, 0);
        let sent = batches(&mut alice, 0);
        alice.deliver(&node, &sent[lost]);
        assert_eq!(node.kept().notes.len(), ran_at_once);
        sent.iter().for_each(|batch| alice.deliver(&node, batch));
        assert_eq!(node.kept().notes.len(), BATCHES);
    }
}
