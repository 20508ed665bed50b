//! What another node can make a node keep is charged to someone, and freed in time.

use std::time::Duration;

use grano_vat::wire::{After, Barrier, Descriptor, ExportId, Frame, ObjectId, Target};
use grano_vat::{Config, ErrorKind, Payload};

use crate::node::Node;
use crate::stranger::FIRST;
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
fn barriers_behind_a_batch_that_never_comes_are_charged() {
    let node = small_node();
    let (mut stranger, held) = meet(&node, 0);
    let barrier = Barrier { after: After::Batch(stranger.batch), number: u64::MAX };
    let _lost = stranger.seal();
    let references = vec![Descriptor::ReceiverHosted { export: held.export, barrier }; 1000];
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
    let promise = Descriptor::SenderPromise { promise: ExportId(1), claim: None, hops: 0 };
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
    let object = |id| Descriptor::SenderHosted { session: FIRST, export: ExportId(id), object: ObjectId(id) };
    let (mut host, busy) = meet_with(&node, 0, object(1));
    let held = host.heard.exports[0];
    host.call(Target::Export(held.export), After::Nothing, &Payload::call("note").bytes, &[object(2)]);
    host.send(&node);
    let fill = || (0..2).for_each(|_| busy.send(Payload::of_bytes(vec![0; 31 << 10])).unwrap());
    fill();
    for _ in 0..10 {
        fill();
        node.wait(Duration::from_millis(100));
        assert!(host.hear_one(&node));
    }
    assert!(host.heard.kinds.contains(&"Release"));
}
