//! What one batch of a stranger's can make a node do in one step, and what it can make it keep.

use grano_vat::wire::{
    After, Barrier, Body, Content, Crossing, Descriptor, ExportId, Frame, Pair, Target, VOUCH_DOMAIN,
};
use grano_vat::{Config, Payload, PublicKey, SecretKey, TICK};

use crate::node::{Node, key};
use crate::stranger::{FIRST, Held, Stranger};
use crate::{has_grown, longest_step};

fn create(node: &Node, stranger: &mut Stranger) -> Held {
    stranger.call(Target::Export(ExportId::ROOT), After::Nothing, &Payload::call("create").bytes, &[]);
    assert!(stranger.send(node));
    *stranger.heard.exports.last().unwrap()
}

fn meet(node: &Node, seed: u8) -> (Stranger, Held) {
    let mut stranger = Stranger::connect(node, seed, 1).unwrap();
    let held = create(node, &mut stranger);
    (stranger, held)
}

fn write_note(stranger: &mut Stranger, to: Held, after: After, mark: u8) {
    let body = [Payload::call("note").bytes, vec![mark]].concat();
    stranger.call(Target::Export(to.export), after, &body, &[]);
}

/// Names a new peer of the stranger's.
fn write_name(stranger: &mut Stranger, name: u32, has_vouch: bool) {
    let mut seed = [0xff; 32];
    seed[..4].copy_from_slice(&name.to_le_bytes());
    let peer = has_vouch.then(|| SecretKey::from_seed(seed));
    let vouch = peer.as_ref().map(|peer| peer.sign(VOUCH_DOMAIN, &key(stranger.seed).public().0).into());
    stranger.write(&Frame::Name { name, key: peer.map_or(PublicKey(seed), |it| it.public()), vouch }, false);
}

#[test]
fn a_call_passes_a_batch_of_11_000_vouches() {
    let node = Node::new(10, Config::default());
    let ((mut crowd, crowded), (mut bystander, held)) = (meet(&node, 0), meet(&node, 20));
    (4..11_004).for_each(|name| write_name(&mut crowd, name, true));
    write_note(&mut crowd, crowded, After::Nothing, 1);
    write_note(&mut bystander, held, After::Nothing, 2);
    for stranger in [&mut crowd, &mut bystander] {
        node.vat.links().receive(stranger.link, &stranger.seal()).unwrap();
    }
    node.vat.run(10);
    assert_eq!(node.kept().notes, [2]);
    node.run();
    assert_eq!(node.kept().notes, [2, 1]);
}

#[test]
fn a_table_of_names_grows_in_parts() {
    let [few, many] = [20, 200].map(|thousands| {
        let node = Node::new(10, Config::default());
        let (mut stranger, _) = meet(&node, 0);
        longest_step(|| {
            for name in 4..thousands * 1000 {
                write_name(&mut stranger, name, false);
                assert!(name % 1000 < 999 || stranger.send(&node));
            }
        })
    });
    assert!(!has_grown(few, many), "the longest step went from {few} to {many}");
}

/// The longest step that a batch of Breaks takes, on a link with this many calls open in another session.
fn break_beside(calls: usize) -> usize {
    let node = Node::new(10, Config::default());
    let (mut stranger, held) = meet(&node, 0);
    for _ in 0..calls / 1000 {
        for _ in 0..1000 {
            stranger.call(Target::Export(held.export), After::Nothing, &Payload::call("later").bytes, &[]);
        }
        assert!(stranger.send(&node));
    }
    let (names, body) = (4..5004, Payload::call("create").bytes);
    for from in names.clone() {
        write_name(&mut stranger, from, true);
        let content = Content { references: Default::default(), body: Body::Inline(body[..].into()) };
        let (session, number) = (Pair { from, ..FIRST }, stranger.number + u64::from(from));
        let (after, target, asked, options) =
            (After::Nothing, Target::Export(ExportId::ROOT), Some(Default::default()), Default::default());
        stranger.write(&Frame::Call { session, number, after, target, asked, options, content }, false);
    }
    assert!(stranger.send(&node));
    for from in names {
        stranger.write(
            &Frame::Break {
                session: Pair { from, ..FIRST },
                seen: u64::MAX,
                has_moved: false,
                is_exact: false,
                reason: "",
            },
            true,
        );
    }
    let longest = longest_step(|| assert!(stranger.send(&node)));
    assert_eq!(node.vat.stats().sessions_broken, 5000);
    longest
}

#[test]
fn a_batch_of_breaks_costs_only_its_own_rows() {
    let (few, many) = (break_beside(10_000), break_beside(100_000));
    assert!(!has_grown(few, many), "the longest step went from {few} to {many}");
}

#[test]
fn breaks_that_are_never_acknowledged_are_charged() {
    let node = Node::new(10, Config::default());
    let (mut stranger, _) = meet(&node, 0);
    let names = 4..404;
    names.clone().for_each(|name| write_name(&mut stranger, name, false));
    assert!(stranger.send(&node));
    let before = node.vat.stats().budget_bytes;
    let kept = allocation_counter::measure(|| {
        for from in names.clone() {
            for to in names.clone() {
                stranger.write(
                    &Frame::Break {
                        session: Pair { from, to },
                        seen: u64::MAX,
                        has_moved: false,
                        is_exact: false,
                        reason: "",
                    },
                    true,
                );
            }
            let packet = stranger.seal();
            stranger.deliver(&node, &packet);
        }
    });
    let (kept, charged) = (kept.bytes_current as usize, node.vat.stats().budget_bytes - before);
    assert!(2 * kept <= 3 * charged, "they took {kept} bytes, and were charged {charged}");
}

/// A stranger with `rows` notes parked behind a batch that it has yet to send, each for an object of its own or not.
fn park(node: &Node, rows: usize, is_spread: bool) -> (Stranger, Held, Vec<u8>) {
    let (mut stranger, held) = meet(node, 0);
    for _ in 0..if is_spread { rows / 1000 } else { 0 } {
        for _ in 0..1000 {
            stranger.call(Target::Export(held.export), After::Nothing, &Payload::call("create").bytes, &[]);
        }
        assert!(stranger.send(node));
    }
    let (after, late) = (After::Batch(stranger.batch), stranger.seal());
    for row in 0..rows {
        let to = stranger.heard.exports[if is_spread { row } else { 0 }];
        write_note(&mut stranger, to, after, 0);
        assert!(row % 1000 < 999 || stranger.send(node));
    }
    assert_eq!(node.kept().notes, []);
    (stranger, held, late)
}

#[test]
fn lines_that_all_wait_for_one_batch_go_on_in_slices() {
    let [few, many] = [5000, 50_000].map(|rows| {
        let node = Node::new(10, Config::default());
        let (stranger, _, late) = park(&node, rows, true);
        let longest = longest_step(|| stranger.deliver(&node, &late));
        assert_eq!(node.kept().notes.len(), rows);
        longest
    });
    assert!(!has_grown(few, many), "the longest step went from {few} to {many}");
}

#[test]
fn a_barrier_joins_and_leaves_a_long_line_without_moving_it() {
    let [few, many] = [5000, 50_000].map(|rows| {
        let node = Node::new(10, Config { cert_ttl: 10 * TICK, ..Config::default() });
        let (mut stranger, held, _late) = park(&node, rows, false);
        let barrier = Barrier { after: After::Nothing, number: rows as u64 / 2 };
        let home = Descriptor::ReceiverHosted { export: held.export, barrier, crossing: Crossing::None };
        let other = create(&node, &mut stranger);
        let longest = longest_step(|| {
            stranger.call(
                Target::Export(other.export),
                After::Nothing,
                &Payload::call("keep").bytes,
                &[home],
            );
            assert!(stranger.send(&node) && node.kept().references[0].is_pending());
            // It waits for a lease and a certificate's lifetime.
            for _ in 0..12 {
                node.wait(10 * TICK);
                assert!(stranger.send(&node));
            }
        });
        assert!(node.kept().references[0].failure().is_some());
        node.assert_recovers();
        longest
    });
    assert!(!has_grown(few, many), "the longest step went from {few} to {many}");
}
