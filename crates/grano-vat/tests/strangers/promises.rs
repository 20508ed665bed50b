//! Promises that a stranger puts off, labels or resolves as it likes.

use grano_vat::wire::{Descriptor, ExportId, Frame, encode};
use grano_vat::{Cap, ErrorKind, Payload};

use crate::prices::gift;
use crate::stranger::{Stranger, own};
use crate::{default_node, failure, meet, meet_share, meet_with, pass};

fn promise(id: u64) -> Descriptor<'static> {
    Descriptor::SenderPromise { promise: ExportId(id) }
}

fn resolve(stranger: &mut Stranger, id: u64, reference: Descriptor<'_>) {
    stranger.write(&Frame::Resolve { promise: ExportId(id), reference: encode(&reference)[..].into() }, true);
}

#[test]
fn a_promise_breaks_when_its_own_label_comes_back_and_for_no_other() {
    let node = default_node();
    let (mut stranger, theirs) = meet_with(&node, 0, promise(1));
    let (held, (ours, resolver)) = (stranger.heard.exports[0], Cap::promise());
    node.kept().references.push(ours);
    crate::fetch(&node, &mut stranger, held, "give");
    resolver.resolve(theirs);
    stranger.send(&node);
    let own_label = stranger.heard.labels[0];
    for (label, is_cycle) in [(own_label - 1, false), (own_label, true)] {
        stranger.write(&Frame::Relabel { promise: ExportId(1), label }, true);
        stranger.send(&node);
        assert_eq!(stranger.heard.kinds.contains(&"a broken reference"), is_cycle);
    }
}

#[test]
fn a_promise_may_be_put_off_to_another_only_once() {
    let node = default_node();
    let (mut stranger, first) = meet_with(&node, 0, promise(1));
    resolve(&mut stranger, 1, promise(2));
    assert!(stranger.send(&node) && first.is_pending());
    resolve(&mut stranger, 2, promise(3));
    assert!(!stranger.send(&node));
}

#[test]
fn a_host_cannot_answer_a_redemption_with_another_gift() {
    let node = default_node();
    let ((mut giver, held), (mut host, _)) = (meet(&node, 0), meet(&node, 30));
    let first = gift(&mut giver, 30, 1);
    let redeemed = pass(&node, &mut giver, held, first);
    host.listen(&node);
    let second = gift(&mut host, 30, 2);
    host.answer(host.heard.questions[0], second);
    assert!(!host.send(&node));
    node.wait(node.vat.config().lease * 2);
    assert!(failure(&redeemed).is_some());
}

#[test]
fn a_promise_from_a_guarded_reference_can_be_sent_to_itself() {
    let node = default_node();
    let (mut stranger, share) = meet_share(&node, 0);
    let answer = pass(&node, &mut stranger, share, own(2)).call_for_cap(Payload::call("get"));
    let (done, is_done) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        let sent = answer.send(Payload { caps: vec![answer.clone()], ..Payload::call("add") });
        done.send(sent.map_err(|error| error.kind()))
    });
    let sent: Result<(), ErrorKind> =
        is_done.recv_timeout(std::time::Duration::from_secs(120)).expect("a deadlock");
    stranger.listen(&node);
    assert!(sent.is_ok() && stranger.heard.kinds.contains(&"SenderPromise"));
}
