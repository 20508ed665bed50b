//! What the accounts say, against what the heap does.

use std::time::Duration;

use grano_vat::wire::{
    After, Barrier, Certificate, Crossing, Descriptor, ExportId, Fault, Frame, Limit, ObjectId, Role, Target,
    encode,
};
use grano_vat::{ErrorKind, Payload, Time};

use crate::node::{Node, key};
use crate::stranger::{Held, Stranger, gate_of, named, out};
use crate::{default_node, meet};

/// A made-up hand-off of an object on the node with this key.
pub fn gift(stranger: &mut Stranger, node: u8, object: u64) -> Descriptor<'static> {
    let certificate = stranger.add_certificate(encode(&Certificate {
        link: 1,
        export: ExportId(object),
        object: ObjectId(object),
        barrier: Barrier::OPEN,
        recipient: key(11).public(),
        gift: object,
        expiry: Time::NEVER,
        is_shut: false,
        crossing: Crossing::None,
    }));
    Descriptor::ThirdPartyHosted {
        certificate,
        node: key(node).public(),
        hints: "",
        host: key(31).public(),
        beacon: None,
        marks: None,
    }
}

/// By how much the heap and the accounts grow for each of 6,000 references that the node's object keeps.
fn cost(reference: impl Fn(&mut Stranger, Held, u64) -> Descriptor<'static>) -> (usize, usize) {
    const COUNT: usize = 6000;
    let node = default_node();
    let (mut stranger, held) = meet(&node, 0);
    node.kept().references.reserve(COUNT);
    let before = node.vat.stats().budget_bytes;
    let _lost = stranger.seal();
    let heap = allocation_counter::measure(|| {
        for first in (1..=COUNT as u64).step_by(100) {
            let references: Vec<_> =
                (first..first + 100).map(|id| reference(&mut stranger, held, id)).collect();
            stranger.call(
                Target::Export(held.export),
                After::Nothing,
                &Payload::call("keep").bytes,
                &references,
            );
            assert!(stranger.send(&node));
        }
        node.wait(Duration::from_millis(100));
    });
    assert_eq!(node.kept().references.iter().filter(|it| it.is_pending()).count(), COUNT);
    (heap.bytes_current as usize / COUNT, (node.vat.stats().budget_bytes - before) / COUNT)
}

#[test]
fn a_reference_that_has_yet_to_resolve_is_charged_about_what_it_takes() {
    let promise = |_: &mut _, _, id| Descriptor::SenderPromise { promise: ExportId(id) };
    let home = |_: &mut _, Held { export, .. }, _| Descriptor::ReceiverHosted {
        export,
        barrier: Barrier { after: After::Batch(3), number: u64::MAX },
        crossing: Crossing::None,
    };
    let costs = [cost(|stranger, _, id| gift(stranger, 30, id)), cost(promise), cost(home)];
    assert!(costs.iter().all(|&(heap, charged)| heap < charged * 5 / 4 && charged < heap * 2), "{costs:?}");
}

#[test]
fn objects_that_were_passed_back_and_released_leave_little_behind() {
    let node = default_node();
    let (mut stranger, held) = meet(&node, 0);
    let (stuck, root) = (Target::Export(held.export), Target::Export(ExportId::ROOT));
    stranger.call(root, After::Nothing, &Payload::call("create").bytes, &[]);
    stranger.send(&node);
    let other = Target::Export(stranger.heard.exports[1].export);
    // One message waits throughout.
    (0..2).for_each(|_| stranger.call(stuck, After::Nothing, &Payload::call("pause").bytes, &[]));
    let mut churn = |node: &Node, rounds| {
        for _ in 0..rounds {
            stranger.heard.exports.clear();
            stranger.heard.kinds.clear();
            (0..100).for_each(|_| stranger.call(root, After::Nothing, &Payload::call("create").bytes, &[]));
            stranger.send(node);
            for held in stranger.heard.exports.clone() {
                let (home, export) = (held.home(Crossing::None), held.export);
                stranger.call(other, After::Nothing, &Payload::call("note").bytes, &[home]);
                stranger.write(&Frame::Release { export, count: 1 }, true);
            }
            assert!(stranger.send(node));
            node.wait(Duration::from_millis(100));
        }
    };
    churn(&node, 100);
    let growth = allocation_counter::measure(|| churn(&node, 400)).bytes_current;
    assert!(growth < 100_000, "40,000 objects left {growth} bytes");
}

/// By how much the heap and the accounts grow while the node's object takes `rounds` of references.
fn growth(node: &Node, rounds: u64, mut round: impl FnMut(u64)) -> (usize, usize) {
    let before = node.vat.stats().budget_bytes;
    let heap = allocation_counter::measure(|| (0..rounds).for_each(&mut round)).bytes_current;
    node.wait(Duration::from_millis(100));
    (heap.max(0) as usize, node.vat.stats().budget_bytes - before)
}

#[test]
fn gates_that_turn_out_to_be_closed_are_charged_for_as_long_as_they_are_kept() {
    let node = default_node();
    let (mut stranger, held) = meet(&node, 0);
    let (heap, charged) = growth(&node, 500, |round| {
        let gates: Vec<_> = (0..16).map(|id| gate_of(0, round * 16 + id)).collect();
        crate::pass(&node, &mut stranger, held, held.home(out(&named(&gates), None)));
        std::mem::take(&mut stranger.heard.holds).into_iter().for_each(|hold| stranger.close(hold));
        stranger.send(&node);
        (stranger.heard.kinds, stranger.heard.unholds) = Default::default();
    });
    assert!(heap < 100_000 + charged * 5 / 4, "{heap} bytes are charged as {charged}");
}

#[test]
fn a_reference_behind_many_gates_is_charged_about_what_it_takes() {
    let node = default_node();
    let (mut stranger, desk) = meet(&node, 0);
    let cross = |stranger: &mut Stranger, held: Held, ids: Vec<u64>| {
        let gates: Vec<_> = ids.into_iter().map(|id| gate_of(0, id)).collect();
        let gated = crate::pass(&node, stranger, desk, held.home(out(&named(&gates), None)));
        std::mem::take(&mut stranger.heard.holds).into_iter().for_each(|hold| stranger.open(hold));
        stranger.send(&node);
        node.kept().references = vec![gated];
        stranger.heard.kinds.clear();
        crate::fetch(&node, stranger, desk, "give")
    };
    let deep =
        (1..4).fold(desk, |held, round| cross(&mut stranger, held, (round * 16..round * 16 + 16).collect()));
    cross(&mut stranger, desk, (0..16).collect());
    // The same sixteen gates, in another order each time.
    let (heap, charged) = growth(&node, 200, |round| {
        let mut ids: Vec<_> = (0..16).collect();
        ids.sort_by_key(|id: &u64| xxhash_rust::xxh3::xxh3_64_with_seed(&id.to_le_bytes(), round));
        cross(&mut stranger, deep, ids);
    });
    assert!(heap < 100_000 + charged * 5 / 4, "{heap} bytes are charged as {charged}");
}

fn narrowing(limits: &[u8]) -> Crossing<'_> {
    Crossing::Out {
        gates: Default::default(),
        note: None,
        is_echo: false,
        limits: limits.into(),
        token: 0,
        is_shut: false,
    }
}

#[test]
fn roles_and_expiries_are_charged_about_what_they_take() {
    for roles in [0, 1, 16] {
        let node = default_node();
        let (mut stranger, desk) = meet(&node, 0);
        let (heap, charged) = growth(&node, 1000, |round| {
            let role = |index| Limit::Role(Role::named(&format!("r{round}_{index}")).unwrap());
            let limits = (0..roles).map(role).chain([Limit::Until(Time(u64::MAX / 2 + round))]);
            let run: Vec<_> = limits.flat_map(|limit| encode(&limit)).collect();
            node.kept().references =
                vec![crate::pass(&node, &mut stranger, desk, desk.home(narrowing(&run)))];
            stranger.heard.kinds.clear();
            crate::fetch(&node, &mut stranger, desk, "give");
        });
        assert!(
            heap < 100_000 + charged * 5 / 4 && charged < heap * 2,
            "{heap} bytes are charged as {charged}"
        );
    }
}

#[test]
fn limits_that_no_giver_would_write_break_the_reference() {
    let node = default_node();
    let (mut stranger, desk) = meet(&node, 0);
    let too_many = encode(&Limit::Until(Time::NEVER)).repeat(18);
    for run in [&too_many[..], b"\x00\x00", b"\x00\x03a b", b"\x00\x09short", b"\x02"] {
        let passed = crate::pass(&node, &mut stranger, desk, desk.home(narrowing(run)));
        assert_eq!(passed.failure().map(|it| it.kind()), Some(ErrorKind::Refused), "{run:?}");
    }
}

#[test]
fn a_batch_of_repeated_closes_or_labels_takes_no_more_than_its_own_size() {
    for is_close in [true, false] {
        let node = default_node();
        let (mut stranger, held) = meet(&node, 0);
        let promise = ExportId(1);
        let (gates, fault) =
            (named(&[gate_of(0, 1)]), Fault { kind: ErrorKind::Revoked, is_lost_forward: false, text: "" });
        let _kept = [held.home(out(&gates, None)), Descriptor::SenderPromise { promise }]
            .map(|reference| crate::pass(&node, &mut stranger, held, reference));
        let hold = stranger.heard.holds[0];
        let frame =
            |label| if is_close { Frame::Close { hold, fault } } else { Frame::Relabel { promise, label } };
        (0..100_000).for_each(|label| stranger.write(&frame(label), false));
        let batch = stranger.seal();
        let peak = allocation_counter::measure(|| stranger.deliver(&node, &batch)).bytes_max;
        assert!(peak < batch.len() as u64, "{} bytes of {:?} took {peak}", batch.len(), frame(0));
    }
}
