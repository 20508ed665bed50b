//! Parts of a result, and their credit.

use grano_vat::wire::{After, Frame, PART_COST, Target};
use grano_vat::{Payload, turn};

use crate::stranger::own;
use crate::{default_node, meet, meet_with};

#[test]
fn a_part_beyond_its_credit_ends_the_link() {
    for (listens, allowed) in [(true, 4), (false, 0)] {
        let node = default_node();
        let (mut stranger, theirs) = meet_with(&node, 0, own(1));
        let (_reply, calls) = turn::with_options(Default::default(), || theirs.call(Payload::call("next")));
        let _pushed = listens.then(|| calls[0].listen());
        stranger.listen(&node);
        assert_eq!(stranger.heard.kinds.contains(&"Listen"), listens);
        let (question, bytes) = (stranger.heard.questions[0], [0; (4 << 10) - PART_COST]);
        for _ in 0..allowed {
            stranger.write(&Frame::Part { question, bytes: bytes[..].into() }, true);
            assert!(stranger.send(&node));
        }
        stranger.write(&Frame::Part { question, bytes: Default::default() }, true);
        assert!(!stranger.send(&node));
    }
}

#[test]
fn a_host_pushes_only_what_it_has_credit_for() {
    let node = default_node();
    let (mut stranger, held) = meet(&node, 0);
    let question = stranger.number;
    stranger.call(Target::Export(held.export), After::Nothing, &Payload::call("later").bytes, &[]);
    assert!(stranger.send(&node));
    let responder = node.kept().unanswered.pop().unwrap();
    assert!(!responder.push(&[]));
    stranger.write(&Frame::Listen { question, credit: 2 * PART_COST as u16 + 10 }, true);
    assert!(stranger.send(&node));
    assert_eq!(
        [11 + PART_COST, 5, 6, 5, 0].map(|length| responder.push(&vec![0; length])),
        [false, true, false, true, false]
    );
    stranger.listen(&node);
    assert_eq!(stranger.heard.kinds.iter().filter(|it| **it == "Part").count(), 2);
}
