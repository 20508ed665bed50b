//! A reference that claims to be some object is believed only on its host's word, and delays others only for a while.

use std::time::Duration;

use grano_vat::wire::{After, Barrier, Descriptor, ExportId, Frame, ObjectId, Target, encode};
use grano_vat::{Cap, ErrorKind, Identity, Payload, Responder, probe};

use crate::node::Node;
use crate::stranger::{FIRST, Held, Stranger};
use crate::{default_node, meet};

const PROMISE: ExportId = ExportId(1);

fn home(held: Held, after: After) -> Descriptor<'static> {
    Descriptor::ReceiverHosted { export: held.export, barrier: Barrier { after, number: u64::MAX } }
}

fn claim(node: &Node, held: Held) -> Descriptor<'static> {
    let claim = Some(Identity { node: node.vat.key(), object: held.object });
    Descriptor::SenderPromise { promise: PROMISE, claim, hops: 0 }
}

/// The node's own reference to an object that the stranger holds, and its end of `other`.
fn pass(node: &Node, stranger: &mut Stranger, held: Held, other: Descriptor<'_>) -> [Cap; 2] {
    let references = [home(held, After::Nothing), other];
    stranger.call(Target::Export(held.export), After::Nothing, &Payload::call("keep").bytes, &references);
    stranger.send(node);
    std::mem::take(&mut node.kept().references).try_into().unwrap()
}

fn show(node: &Node, stranger: &mut Stranger, witness: Descriptor<'_>) {
    stranger.write(&Frame::Witness { promise: PROMISE, witness: encode(&witness)[..].into() }, true);
    assert!(stranger.send(node));
}

fn outlast(span: Duration, node: &Node, stranger: &mut Stranger) {
    for _ in 0..41 {
        node.wait(span / 40);
        assert!(stranger.send(node));
    }
}

fn assert_gives_way(node: &Node, stranger: &mut Stranger, [document, twin]: [Cap; 2]) {
    assert_eq!(twin, document);
    twin.send(Payload { bytes: [Payload::call("note").bytes, vec![1]].concat(), ..Payload::default() })
        .unwrap();
    let (shared, resolver) = Cap::promise();
    Responder::from(resolver).reply(Ok(Payload::of_cap(document)));
    node.wait(Duration::from_millis(100));
    assert!(shared.is_pending());
    outlast(node.vat.config().lease + node.vat.config().cert_ttl, node, stranger);
    assert!(!shared.is_pending() && shared.failure().is_none());
    assert_eq!(twin.failure().map(|error| error.kind()), Some(ErrorKind::NotDelivered));
}

#[test]
fn a_barrier_that_never_opens_breaks_rather_than_hold_up_shares_of_its_object() {
    let node = default_node();
    let (mut stranger, held) = meet(&node, 0);
    let (after, lost) = (After::Batch(stranger.batch), stranger.seal());
    let references = pass(&node, &mut stranger, held, home(held, after));
    assert_gives_way(&node, &mut stranger, references);
    stranger.deliver(&node, &lost);
    assert!(node.kept().notes.is_empty(), "a message was delivered after the share that it was ahead of");
}

#[test]
fn so_does_a_promise_that_is_confirmed_and_never_resolved() {
    let node = default_node();
    let (mut stranger, held) = meet(&node, 0);
    let references = pass(&node, &mut stranger, held, claim(&node, held));
    show(&node, &mut stranger, home(held, After::Nothing));
    assert_gives_way(&node, &mut stranger, references);
    node.assert_recovers();
}

#[test]
fn a_witness_confirms_nothing_unless_it_is_the_object() {
    for lie in 0..4 {
        let node = default_node();
        let ((mut stranger, held), (_, other)) = (meet(&node, 0), meet(&node, 20));
        stranger.call(Target::Export(ExportId::ROOT), After::Nothing, &Payload::call("create").bytes, &[]);
        let [_, promise] = pass(&node, &mut stranger, held, claim(&node, other));
        let lies = [
            home(stranger.heard.exports[1], After::Nothing),
            home(Held { export: ExportId(99), ..other }, After::Nothing),
            Descriptor::SenderHosted {
                session: FIRST,
                export: ExportId(2),
                object: ObjectId(other.object.0),
            },
            claim(&node, other),
        ];
        show(&node, &mut stranger, lies[lie].clone());
        assert_eq!(promise.identity(), None, "lie {lie}");
    }
}

#[test]
fn a_neighbour_that_passes_on_an_unconfirmed_claim_does_not_keep_others_from_an_object() {
    let node = default_node();
    let (mut stranger, held) = meet(&node, 0);
    let [document, promise] = pass(&node, &mut stranger, held, claim(&node, held));
    let note = |mark, caps| Payload {
        bytes: [Payload::call("note").bytes, vec![mark]].concat(),
        caps,
        compared: true,
    };
    probe::as_peer(&node.peers[1], || document.send(note(1, vec![promise])).unwrap());
    stranger.call(Target::Export(held.export), After::Nothing, &note(2, Vec::new()).bytes, &[]);
    stranger.send(&node);
    assert!(node.kept().notes.is_empty());
    outlast(node.vat.config().lease, &node, &mut stranger);
    assert_eq!(node.kept().notes, [1, 2]);
}
