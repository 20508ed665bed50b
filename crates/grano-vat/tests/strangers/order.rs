//! Messages keep their order, whichever batches are lost.

use grano_vat::wire::{After, Barrier, Crossing, Descriptor, ExportId, Target};
use grano_vat::{Cap, Error, ErrorKind, Payload, Progress, Tenure, Time};

use crate::node::Node;
use crate::stranger::{Held, Stranger, own};
use crate::{default_node, failure, fetch, meet, meet_with, note, outlast, pass};

#[test]
fn a_message_does_not_pass_a_lost_one_by_way_of_a_refused_one() {
    let node = default_node();
    let (mut alice, _) = meet(&node, 0);
    let root = Target::Export(ExportId::ROOT);
    alice.call(root, After::Nothing, &note(1), &[]);
    let lost = alice.seal();
    // A root takes no references.
    alice.call(root, After::Batch(alice.batch - 1), &note(2), &[own(1)]);
    alice.call(root, After::Nothing, &note(3), &[]);
    alice.send(&node);
    alice.call(root, After::Batch(alice.batch - 1), &note(4), &[]);
    alice.send(&node);
    alice.deliver(&node, &lost);
    assert_eq!(node.kept().notes.clone(), [1, 3, 4]);
}

#[test]
fn a_share_waits_for_a_write_that_has_yet_to_leave_on_a_busier_link() {
    let node = default_node();
    let ((mut carol, document), (mut bob, inbox)) =
        (meet_with(&node, 0, own(1)), meet_with(&node, 20, own(1)));
    carol.give_space(&node);
    (0..10).for_each(|_| document.send(Payload::call("read")).unwrap());
    document.send(Payload::of_bytes(vec![0; 1 << 20])).unwrap();
    inbox.send(Payload { caps: vec![document], ..Payload::call("accept") }).unwrap();
    bob.listen(&node);
    assert!(!bob.heard.kinds.contains(&"ThirdPartyHosted"));
    carol.listen(&node);
    bob.listen(&node);
    assert!(bob.heard.kinds.contains(&"ThirdPartyHosted"));
}

#[test]
fn a_message_follows_one_that_was_piped_in_its_question_s_own_batch() {
    let node = default_node();
    let (mut carol, folder) = meet_with(&node, 0, own(1));
    let document = folder.call_for_cap(Payload::call("get"));
    document.send(Payload::call("piped")).unwrap();
    carol.listen(&node);

    // She has put off the rest of that batch, so she answers without acknowledging it.
    carol.answer(carol.heard.questions[0], own(2));
    let answer = carol.seal_acknowledging(0, 0);
    carol.deliver(&node, &answer);
    assert!(!document.is_pending());
    document.send(Payload::call("direct")).unwrap();
    carol.listen(&node);
    assert!(matches!(carol.heard.after, After::Through(_)), "it follows {:?}", carol.heard.after);
}

#[test]
fn a_barrier_that_never_opens_breaks_and_its_messages_are_never_delivered() {
    let node = default_node();
    let (mut stranger, held) = meet(&node, 0);
    let (barrier, lost) =
        (Barrier { after: After::Batch(stranger.batch), number: u64::MAX }, stranger.seal());
    let home = Descriptor::ReceiverHosted { export: held.export, barrier, crossing: Crossing::None };
    let passed = pass(&node, &mut stranger, held, home);
    passed.send(Payload::of_bytes(note(1))).unwrap();
    outlast(node.vat.config().lease + node.vat.config().cert_ttl, &node, &mut [&mut stranger]);
    assert_eq!(failure(&passed), Some(ErrorKind::NotDelivered));
    stranger.deliver(&node, &lost);
    assert!(node.kept().notes.is_empty(), "a message was delivered after its reference had broken");
}

/// Passes one of the node's objects back to it, in a call to `inbox`.
fn pass_home(node: &Node, giver: &mut Stranger, inbox: Held, object: Held) -> Cap {
    let barrier = Barrier { after: After::Nothing, number: giver.number };
    let home = Descriptor::ReceiverHosted { export: object.export, barrier, crossing: Crossing::None };
    pass(node, giver, inbox, home)
}

#[test]
fn a_stop_or_a_move_lets_no_recipient_pass_its_givers_messages() {
    for is_move in [false, true] {
        let (node, tenure) = (default_node(), Tenure::new());
        tenure.extend(Time(u64::MAX / 2));
        node.peers[0].keep_for(tenure.clone());
        let (mut alice, inbox) = meet(&node, 0);
        let document = fetch(&node, &mut alice, inbox, "create");
        let busy = pass_home(&node, &mut alice, inbox, document).pause();
        alice.call(Target::Export(document.export), After::Nothing, &note(1), &[]);
        let given = pass_home(&node, &mut alice, inbox, document);
        given.send(Payload::of_bytes(note(2))).unwrap();
        alice.call(Target::Export(document.export), After::Nothing, &note(3), &[]);
        alice.send(&node);

        let mut drain = if is_move { node.vat.begin_move(tenure, &[]) } else { node.vat.begin_stop() };
        drain.skip_to_hold();
        let is_over = drain.poll() == Progress::Done;
        drop(busy);
        node.run();
        // Nothing of the node's own is behind her last.
        assert_eq!((is_over, node.kept().notes.clone()), (false, vec![1, 2]));
    }
}

#[test]
fn what_a_move_has_held_is_not_passed_as_it_ends() {
    let (node, tenure) = (default_node(), Tenure::new());
    tenure.extend(Time(u64::MAX / 2));
    node.peers[0].keep_for(tenure.clone());
    let (mut alice, inbox) = meet(&node, 0);
    let given = pass_home(&node, &mut alice, inbox, inbox);
    assert_eq!(node.vat.begin_move(tenure.clone(), &[]).poll(), Progress::Done);
    alice.call(Target::Export(inbox.export), After::Nothing, &note(1), &[]);
    alice.send(&node);
    assert_eq!(node.kept().notes.clone(), []);

    // The peer has yet to be removed.
    tenure.end(Error::not_delivered("the ledger has moved"));
    assert!(given.send(Payload::of_bytes(note(3))).is_err());
    let _reply = given.call(Payload::of_bytes(note(2)));
    node.run();
    node.wait(grano_vat::TICK);
    assert_eq!(node.kept().notes.clone(), [1, 2]);
}

#[test]
fn a_stop_waits_for_a_recipient_that_is_behind_an_unheard_refusal() {
    let node = default_node();
    let (mut alice, inbox) = meet(&node, 0);
    let document = fetch(&node, &mut alice, inbox, "create");
    let busy = pass_home(&node, &mut alice, inbox, document).pause();
    for body in [Payload::call("nonsense").bytes, note(1)] {
        alice.call(Target::Export(document.export), After::Nothing, &body, &[]);
    }
    pass_home(&node, &mut alice, inbox, document).send(Payload::of_bytes(note(2))).unwrap();
    drop(busy);
    node.run();
    assert_eq!(node.kept().notes.clone(), []);

    let mut stop = node.vat.begin_stop();
    stop.skip_to_hold();
    assert_eq!(stop.poll(), Progress::Working, "it gave up an accepted message");
    alice.listen(&node);
    alice.send(&node);
    assert_eq!(node.kept().notes.clone(), [1, 2]);
}

#[test]
fn a_stop_or_a_move_lets_in_a_newer_message_only_behind_a_gift_that_has_arrived() {
    for is_move in [false, true] {
        let (node, tenure) = (default_node(), Tenure::new());
        tenure.extend(Time(u64::MAX / 2));
        node.peers[0].keep_for(tenure.clone());
        let (mut alice, hers) = meet_with(&node, 0, own(1));
        let inbox = alice.heard.exports[0];
        let document = pass_home(&node, &mut alice, inbox, inbox);
        let busy = document.pause();
        document.send(Payload::of_bytes(note(1))).unwrap();
        let mut drain = if is_move { node.vat.begin_move(tenure, &[]) } else { node.vat.begin_stop() };
        drain.skip_to_hold();
        let is_over = drain.poll() == Progress::Done;
        assert!(!is_over);
        drop(busy);

        // Her second call brings the object, but is held itself.
        let (target, barrier) =
            (Target::Export(inbox.export), Barrier { after: After::Nothing, number: alice.number + 1 });
        let home = || Descriptor::ReceiverHosted { export: inbox.export, barrier, crossing: Crossing::None };
        alice.call(target, After::Nothing, &note(2), &[]);
        alice.call(target, After::Nothing, &note(3), &[home()]);
        alice.send(&node);
        document.send(Payload::of_bytes(note(4))).unwrap();
        node.run();
        assert_eq!(node.kept().notes.clone(), [1, 4]);

        hers.call_for_cap(Payload::call("get")).send(Payload::of_bytes(note(5))).unwrap();
        alice.listen(&node);
        alice.answer(*alice.heard.questions.last().unwrap(), home());
        alice.call(target, After::Nothing, &note(6), &[]);
        alice.send(&node);
        node.run();
        assert_eq!(node.kept().notes.clone(), [1, 4, 2, 3, 5]);
    }
}

/// Held calls are looked at again on the next tick. The one that brings the object can start before that.
#[test]
fn a_recipient_does_not_pass_what_a_hold_has_left_when_it_is_called_off() {
    let node = default_node();
    let (mut alice, inbox) = meet(&node, 0);
    let document = fetch(&node, &mut alice, inbox, "create");
    let busy = pass_home(&node, &mut alice, inbox, inbox).pause();
    let mut drain = node.vat.begin_move(Tenure::new(), &node.peers[..1]);
    drain.skip_to_hold();
    alice.call(Target::Export(document.export), After::Nothing, &note(1), &[]);
    let barrier = Barrier { after: After::Nothing, number: alice.number };
    let home = Descriptor::ReceiverHosted { export: document.export, barrier, crossing: Crossing::None };
    alice.call(Target::Export(inbox.export), After::Nothing, &Payload::call("keep").bytes, &[home]);
    alice.send(&node);

    drop((drain, busy));
    node.run();
    let given = node.kept().references.pop().unwrap();
    given.send(Payload::of_bytes(note(2))).unwrap();
    node.run();
    node.wait(grano_vat::TICK);
    assert_eq!(node.kept().notes.clone(), [1, 2]);
}
