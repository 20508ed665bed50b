//! One node against others that send it whatever they like. The fuzz targets in `crates/grano/fuzz` share
//! `node`, `stranger` and `script`.

mod bounds;
mod copies;
mod holds;
mod inherited;
mod loans;
mod node;
mod notes;
mod order;
mod parts;
mod prices;
mod promises;
mod script;
mod senders;
mod sizes;
mod stranger;

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use arbitrary::Unstructured;
use grano_vat::wire::{After, Descriptor, ExportId, Target};
use grano_vat::{Cap, Config, ErrorKind, Payload};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::node::Node;
use crate::script::{Reach, Step, play};
use crate::stranger::{Held, KINDS, Stranger, own};

/// A stranger that holds one new object of the node's.
fn meet(node: &Node, seed: u8) -> (Stranger, Held) {
    let mut stranger = Stranger::connect(node, seed, 1).unwrap();
    stranger.call(Target::Export(ExportId::ROOT), After::Nothing, &Payload::call("create").bytes, &[]);
    stranger.send(node);
    let held = stranger.heard.exports[0];
    (stranger, held)
}

/// A stranger, and the node's end of a reference that it has sent.
fn meet_with(node: &Node, seed: u8, reference: Descriptor<'_>) -> (Stranger, Cap) {
    let (mut stranger, held) = meet(node, seed);
    let cap = pass(node, &mut stranger, held, reference);
    (stranger, cap)
}

/// The node's end of a reference that the stranger sends to `to`.
fn pass(node: &Node, stranger: &mut Stranger, to: Held, reference: Descriptor<'_>) -> Cap {
    stranger.call(Target::Export(to.export), After::Nothing, &Payload::call("keep").bytes, &[reference]);
    assert!(stranger.send(node));
    node.kept().references.pop().unwrap()
}

/// Calls a method, and returns the latest export that the stranger then has.
fn fetch(node: &Node, stranger: &mut Stranger, from: Held, method: &str) -> Held {
    stranger.call(Target::Export(from.export), After::Nothing, &Payload::call(method).bytes, &[]);
    assert!(stranger.send(node));
    *stranger.heard.exports.last().unwrap()
}

/// A stranger that holds an object behind a membrane, and has had its own object 1 back through that.
fn meet_share(node: &Node, seed: u8) -> (Stranger, Held) {
    let (mut stranger, document) = meet_with(node, seed, own(1));
    node.kept().references.push(document);
    let desk = stranger.heard.exports[0];
    let share = fetch(node, &mut stranger, desk, "share");
    fetch(node, &mut stranger, share, "give");
    (stranger, share)
}

/// The body of a call that adds `mark` to the node's notes.
fn note(mark: u8) -> Vec<u8> {
    [Payload::call("note").bytes, vec![mark]].concat()
}

fn failure(cap: &Cap) -> Option<ErrorKind> {
    cap.failure().map(|error| error.kind())
}

/// Waits a little longer than `span`, while the strangers keep their links alive.
fn outlast(span: Duration, node: &Node, strangers: &mut [&mut Stranger]) {
    for _ in 0..41 {
        node.wait(span / 40);
        strangers.iter_mut().for_each(|stranger| assert!(stranger.send(node)));
    }
}

fn default_node() -> Node {
    Node::new(10, Config::default())
}

#[test]
fn any_frames_leave_a_node_whole() {
    // A vat contains the panics of its jobs, which would hide its own.
    static HAS_PANICKED: AtomicBool = AtomicBool::new(false);
    let (report, this_thread) = (std::panic::take_hook(), std::thread::current().id());
    std::panic::set_hook(Box::new(move |panic| {
        HAS_PANICKED.fetch_or(std::thread::current().id() == this_thread, SeqCst);
        report(panic);
    }));

    let mut reach = Reach::default();
    for seed in 0..2000 {
        println!("seed {seed}");
        // Each step has bytes of its own, since one may use all that it is given.
        let word = |at: u32| xxh3_64_with_seed(&at.to_le_bytes(), seed).to_le_bytes();
        let bytes: Vec<u8> = (0..8192).flat_map(word).collect();
        let mut parts = bytes.chunks(128).map(Unstructured::new);
        let limits = parts.next().unwrap().arbitrary().unwrap();
        let steps = parts.map(|mut part| part.arbitrary::<(u8, Step<'_>)>().unwrap());
        // Left to chance, links would end and lose batches too often to get far.
        let steps = steps.filter(|(draw, step)| match step {
            Step::Call { .. } | Step::Use { .. } | Step::Return { .. } | Step::Send | Step::Find(..) => true,
            Step::Raw(_) | Step::Damage(..) | Step::Goodbye | Step::Forget(_) | Step::RemovePeer => {
                *draw < 16
            }
            Step::Idle | Step::Start | Step::MovePeer(_) | Step::Push(_) => *draw < 16,
            Step::Leave | Step::Starve(_) | Step::Desert(..) => *draw < 4,
            _ => *draw < 64,
        });
        play(&limits, steps.map(|(_, step)| step), &mut reach);
        assert!(!HAS_PANICKED.load(SeqCst), "a job panicked");
    }
    // A node says that it is behind or full only under a long queue, and its beacons come from a transport.
    // It stops its senders only in a drain, and recalls only what it has sent through a guard.
    let missed = |kind: &&&str| {
        !reach.taken.contains(*kind)
            || !reach.heard.contains(*kind)
                && ![
                    "Behind", "Pace", "Waiting", "Beacon", "Shut", "ShutLane", "Gave", "Suspend", "ShutGate",
                    "Recall", "Warrant", "Moved", "Slow", "Spare", "Recount",
                ]
                .contains(kind)
    };
    // Start is a violation in any batch but the first.
    assert_eq!(KINDS.iter().filter(missed).collect::<Vec<_>>(), [&"Start"]);
    for part in ["ThirdPartyHosted", "ReceiverHosted", "SenderPromise", "a crossing out", "a crossing back"] {
        assert!(reach.heard.contains(part), "the node never sent {part}");
    }
}
