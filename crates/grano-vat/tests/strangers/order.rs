//! Messages keep their order, whichever batches are lost.

use grano_vat::Payload;
use grano_vat::wire::{After, Descriptor, ExportId, ObjectId, Target};

use crate::stranger::FIRST;
use crate::{default_node, meet, meet_with};

fn note(mark: u8) -> Vec<u8> {
    [Payload::call("note").bytes, vec![mark]].concat()
}

#[test]
fn a_message_does_not_pass_a_lost_one_by_way_of_a_refused_one() {
    let node = default_node();
    let (mut alice, _) = meet(&node, 0);
    let root = Target::Export(ExportId::ROOT);
    alice.call(root, After::Nothing, &note(1), &[]);
    let lost = alice.seal();
    // A root takes no references.
    let reference = Descriptor::SenderHosted { session: FIRST, export: ExportId(1), object: ObjectId(1) };
    alice.call(root, After::Batch(alice.batch - 1), &note(2), &[reference]);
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
    let object = || Descriptor::SenderHosted { session: FIRST, export: ExportId(1), object: ObjectId(1) };
    let ((mut carol, document), (mut bob, inbox)) =
        (meet_with(&node, 0, object()), meet_with(&node, 20, object()));
    (0..10).for_each(|_| document.send(Payload::call("read")).unwrap());
    document.send(Payload::of_bytes(vec![0; 1 << 20])).unwrap();
    inbox.send(Payload { caps: vec![document], ..Payload::call("accept") }).unwrap();
    bob.listen(&node);
    assert!(!bob.heard.kinds.contains(&"ThirdPartyHosted"));
    carol.listen(&node);
    bob.listen(&node);
    assert!(bob.heard.kinds.contains(&"ThirdPartyHosted"));
}
