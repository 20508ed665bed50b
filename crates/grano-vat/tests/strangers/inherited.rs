//! A recipient checks a reference's guard itself, so its host gains nothing by ignoring the gate.

use grano_vat::wire::{After, Descriptor, ExportId, MAX_NOTED_BYTES, Marks, Note, ObjectId, Target};
use grano_vat::{Cap, ErrorKind, Payload};

use crate::node::Node;
use crate::prices::gift;
use crate::stranger::{FIRST, Stranger, gate_of, named, own};
use crate::{default_node, failure, meet, note, pass};

/// Carol hands the node Alice's listener, which was guarded by her gate. Alice has yet to answer the redemption.
fn handed_on(node: &Node) -> (Stranger, Stranger, Cap) {
    let ((mut carol, desk), (mut alice, _)) = (meet(node, 0), meet(node, 30));
    let (mut listener, guards) = (gift(&mut carol, 30, 1), named(&[gate_of(0, 1)]));
    if let Descriptor::ThirdPartyHosted { marks, .. } = &mut listener {
        *marks = Marks::new(None, &guards);
    }
    let listener = pass(node, &mut carol, desk, listener);
    alice.listen(node);
    (carol, alice, listener)
}

/// How many messages Alice has been sent since the redemption.
fn heard(node: &Node, alice: &mut Stranger) -> usize {
    node.run();
    assert!(alice.send(node));
    alice.heard.kinds.iter().filter(|&&kind| kind == "Call").count() - 1
}

fn tell(listener: &Cap) -> Result<(), ErrorKind> {
    listener.send(Payload::of_bytes(note(1))).map_err(|error| error.kind())
}

#[test]
fn a_host_that_ignores_the_gate_is_sent_nothing_once_the_recipient_has_let_go_of_it() {
    let node = default_node();
    let (mut carol, mut alice, listener) = handed_on(&node);
    alice.answer(alice.heard.questions[0], own(1));
    carol.open(carol.heard.holds[0]);
    assert!(alice.send(&node) && carol.send(&node));
    assert_eq!((tell(&listener), heard(&node, &mut alice)), (Ok(()), 1));

    carol.close(carol.heard.holds[0]);
    carol.send(&node);
    assert!(carol.heard.unholds.is_empty());
    alice.confirm_notices(&node);
    carol.send(&node);
    assert_eq!(carol.heard.unholds, carol.heard.holds);
    assert_eq!((tell(&listener), heard(&node, &mut alice)), (Err(ErrorKind::Revoked), 1));
}

#[test]
fn nothing_is_piped_or_sent_before_the_maker_has_answered() {
    for is_open in [true, false] {
        let node = default_node();
        let (mut carol, mut alice, listener) = handed_on(&node);
        assert_eq!((tell(&listener), heard(&node, &mut alice)), (Ok(()), 0));
        alice.answer(alice.heard.questions[0], own(1));
        assert_eq!(heard(&node, &mut alice) + heard(&node, &mut alice), 0);

        let hold = carol.heard.holds[0];
        if is_open {
            carol.open(hold)
        } else {
            carol.close(hold)
        }
        carol.send(&node);
        assert_eq!(heard(&node, &mut alice), usize::from(is_open));
        assert_eq!(failure(&listener), (!is_open).then_some(ErrorKind::Revoked));
    }
}

#[test]
fn a_note_that_no_giver_would_write_ends_the_link() {
    let node = default_node();
    let (mut host, desk) = meet(&node, 0);
    let note = Some(Note { inherited: vec![0; MAX_NOTED_BYTES + 1], ..Note::default() });
    let reference =
        Descriptor::SenderHosted { session: FIRST, export: ExportId(1), object: ObjectId(1), note };
    host.call(Target::Export(desk.export), After::Nothing, &Payload::call("keep").bytes, &[reference]);
    assert!(!host.send(&node));
}
