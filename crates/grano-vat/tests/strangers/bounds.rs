//! What another node can make a node keep is charged to someone, and freed in time.

use std::time::Duration;

use grano_vat::wire::{
    After, Asked, Barrier, Behalf, Body, CallOptions, Content, Crossing, Descriptor, ExportId, Frame,
    ObjectId, Target,
};
use grano_vat::{Config, ErrorKind, Payload};

use crate::node::Node;
use crate::prices::gift;
use crate::stranger::{FIRST, Stranger, gate_of, named, out, own};
use crate::{default_node, meet, meet_with};

const BUDGET: usize = 4 << 20;

fn small_node() -> Node {
    Node::new(10, Config { memory_budget: BUDGET, ..Config::default() })
}

#[test]
fn backlogs_at_made_up_objects_keep_no_rows() {
    let node = default_node();
    let (mut stranger, _) = meet(&node, 0);
    let before = node.vat.stats().table_entries;
    for (object, change) in (1..1000).flat_map(|object| [(object, 1 << 20), (object, 1 - (1 << 20))]) {
        stranger.write(&Frame::Backlog { session: FIRST, object: ObjectId(object), change }, true);
    }
    assert!(stranger.send(&node));
    assert_eq!(node.vat.stats().table_entries, before);
}

#[test]
fn a_node_that_ignores_its_links_credit_is_refused() {
    let node = default_node();
    let (mut stranger, held) = meet(&node, 0);
    let ping = Payload::call("ping");
    for _ in 0..300 {
        (0..1000).for_each(|_| stranger.call(Target::Export(held.export), After::Nothing, &ping.bytes, &[]));
        let packet = stranger.seal();
        node.vat.links().receive(stranger.link, &packet).unwrap();
    }
    let waiting = node.peers.iter().map(|it| it.stats().inbox_bytes).sum::<usize>() / ping.cost();
    assert!((1 << 16..150_000).contains(&waiting), "{waiting} wait");
}

#[test]
fn barriers_behind_a_batch_that_never_comes_are_charged() {
    let node = small_node();
    let (mut stranger, held) = meet(&node, 0);
    let barrier = Barrier { after: After::Batch(stranger.batch), number: u64::MAX };
    let _lost = stranger.seal();
    let references =
        vec![Descriptor::ReceiverHosted { export: held.export, barrier, crossing: Crossing::None }; 1000];
    for _ in 0..20 {
        stranger.call(Target::Export(held.export), After::Nothing, &Payload::call("keep").bytes, &references);
        assert!(stranger.send(&node));
    }
    let waiting = node.kept().references.iter().filter(|reference| reference.is_pending()).count();
    assert!((1000..BUDGET / 512).contains(&waiting), "{waiting} barriers wait");
}

#[test]
fn messages_on_a_promise_that_never_resolves_are_charged() {
    let node = small_node();
    let promise = Descriptor::SenderPromise { promise: ExportId(1) };
    let (_stranger, listener) = meet_with(&node, 0, promise);
    let (told, refusal) = std::sync::mpsc::channel();
    let _task = node.peers[0].spawn(async move {
        let event = || listener.send(Payload::of_bytes(vec![0; BUDGET / 64]));
        told.send((0..64).find_map(|_| event().err())).unwrap();
    });
    node.run();
    assert_eq!(refusal.try_recv().unwrap().map(|error| error.kind()), Some(ErrorKind::Overloaded));
    node.assert_recovers();
}

#[test]
fn a_release_leaves_on_a_link_that_always_has_more_to_send() {
    let node = default_node();
    let (mut host, busy) = meet_with(&node, 0, own(1));
    let held = host.heard.exports[0];
    host.call(Target::Export(held.export), After::Nothing, &Payload::call("note").bytes, &[own(2)]);
    host.send(&node);
    host.give_space(&node);
    let fill = || (0..2).for_each(|_| busy.send(Payload::of_bytes(vec![0; 31 << 10])).unwrap());
    fill();
    for _ in 0..10 {
        fill();
        node.wait(Duration::from_millis(100));
        assert!(host.hear_one(&node));
    }
    assert!(host.heard.kinds.contains(&"Release"));
}

#[test]
fn one_message_of_gifts_takes_only_its_sender_s_part_of_the_budget() {
    let node = small_node();
    let ((mut greedy, held), (mut modest, other)) = (meet(&node, 0), meet(&node, 20));
    let keep = Payload::call("keep").bytes;
    let gifts: Vec<_> = (1..=5000).map(|object| gift(&mut greedy, 30, object)).collect();
    greedy.call(Target::Export(held.export), After::Nothing, &keep, &gifts);
    assert!(greedy.send(&node));
    let taken = node.kept().references.iter().filter(|reference| reference.is_pending()).count();
    assert!((100..BUDGET / 4 / 1100).contains(&taken), "{taken} gifts were taken");

    let gift = gift(&mut modest, 30, 1);
    modest.call(Target::Export(other.export), After::Nothing, &keep, &[gift]);
    modest.send(&node);
    assert!(node.kept().references[5000].is_pending());
    node.assert_recovers();
}

/// Makes a pipelined call to the root, with a `keep` of a gift piped on it. Returns whether that was adopted.
fn pipe_a_gift(node: &Node, stranger: &mut Stranger) -> bool {
    let (number, body) = (stranger.number, Payload::call("create").bytes);
    stranger.number += 1;
    let call = Frame::Call {
        session: FIRST,
        number,
        after: After::Nothing,
        target: Target::Export(ExportId::ROOT),
        asked: Some(Asked { pipelined: true }),
        options: Default::default(),
        content: Content { references: Default::default(), body: Body::Inline(body[..].into()) },
    };
    stranger.write(&call, false);
    let gift = gift(stranger, 30, 1);
    stranger.call(Target::Answer(number), After::Nothing, &Payload::call("keep").bytes, &[gift]);
    stranger.call(Target::Answer(number), After::Nothing, &Payload::call("echo").bytes, &[]);
    assert!(stranger.send(node));
    let returns = std::mem::take(&mut stranger.heard.kinds).into_iter().filter(|kind| *kind == "Return");
    returns.count() > 1
}

#[test]
fn a_peer_that_holds_nothing_cannot_make_a_node_dial_or_redeem() {
    let node = default_node();
    let mut stranger = Stranger::connect(&node, 0, 1).unwrap();
    assert!(!pipe_a_gift(&node, &mut stranger));
    assert_eq!((node.vat.link_stats().len(), node.vat.stats().questions), (1, 0));
    // That call gave it an object.
    assert!(pipe_a_gift(&node, &mut stranger));
    assert_eq!((node.vat.link_stats().len(), node.vat.stats().questions), (2, 1));
}

#[test]
fn gates_that_nobody_answers_for_take_only_their_giver_s_part_of_the_budget() {
    let node = small_node();
    let ((mut greedy, held), (mut maker, other)) = (meet(&node, 0), meet(&node, 20));
    let mut pass_behind = |gate| crate::pass(&node, &mut greedy, held, held.home(out(&named(&[gate]), None)));
    let waiting: Vec<_> = (0..2000).map(|id| pass_behind(gate_of(20, id))).collect();
    assert!(waiting[0].is_pending() && !waiting[1999].is_pending());

    let own_gate = named(&[gate_of(20, u64::MAX)]);
    let shared = crate::pass(&node, &mut maker, other, other.home(out(&own_gate, None)));
    assert!(shared.is_pending(), "the maker's own share is {shared:?}");
}

#[test]
fn the_slow_start_sets_nothing_aside_at_a_peer_that_has_no_other_work() {
    let node = crate::default_node();
    let (mut stranger, held) = meet(&node, 0);
    for _ in 0..1000 {
        stranger.call(Target::Export(held.export), After::Nothing, &Payload::call("later").bytes, &[]);
    }
    stranger.send(&node);
    assert!(!stranger.heard.kinds.contains(&"Backlog"));
    assert_eq!(node.peers[0].stats().delivered, 1001);
}

#[test]
fn a_party_whose_messages_have_started_keeps_no_row() {
    let node = default_node();
    let (mut relay, held) = meet(&node, 0);
    let (before, body) = (node.vat.stats().budget_bytes, Payload::call("keep").bytes);
    for party in 0..2000_u32 {
        let content = Content { references: Default::default(), body: Body::Inline(body[..].into()) };
        let behalf = Behalf::Party(party.into());
        let (number, options) = (relay.number, CallOptions { behalf, ..CallOptions::default() });
        let (after, target) = (After::Nothing, Target::Export(held.export));
        relay.number += 1;
        relay.write(
            &Frame::Call { session: FIRST, number, after, target, asked: None, options, content },
            false,
        );
    }
    // A link's own rows are counted as its next batch arrives.
    assert!(relay.send(&node) && relay.send(&node));
    let kept = node.vat.stats().budget_bytes.saturating_sub(before);
    assert!(kept < 2000, "{kept} bytes are kept");
}
