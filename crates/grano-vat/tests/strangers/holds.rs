//! The node enforces a gate that a stranger made, on that stranger's word and for no longer than a term.

use std::time::Duration;

use grano_vat::wire::{After, Crossing, Fault, Frame, GateId, GateName, MAX_NAMED_GATES, Pulse, Target};
use grano_vat::{Cap, ErrorKind, Payload};

use crate::node::Node;
use crate::stranger::{Held, Stranger, gate_of, named, out};
use crate::{default_node, failure, meet, note, outlast, pass};

/// The node's end of its own object, which the stranger passes back behind these gates.
fn pass_behind(node: &Node, stranger: &mut Stranger, held: Held, gates: &[GateName]) -> Cap {
    pass(node, stranger, held, held.home(out(&named(gates), None)))
}

/// A stranger, and the node's own object behind a gate that the stranger has yet to answer for.
fn ask(node: &Node) -> (Stranger, Held, Cap) {
    let (mut maker, held) = meet(node, 0);
    let gated = pass_behind(node, &mut maker, held, &[gate_of(0, 1)]);
    (maker, held, gated)
}

/// The same, once the stranger has said that the gate is open. It renews the gate.
fn hold(node: &Node) -> (Stranger, Held, Cap) {
    let (mut maker, held, gated) = ask(node);
    maker.renews_after = Some(0);
    maker.open(maker.heard.holds[0]);
    assert!(maker.send(node) && !gated.is_pending());
    (maker, held, gated)
}

#[test]
fn a_reference_waits_for_its_gate_s_maker_who_is_asked_once() {
    let node = default_node();
    let ((mut giver, held), (mut maker, _)) = (meet(&node, 0), meet(&node, 20));
    let gated = [(); 2].map(|()| pass_behind(&node, &mut giver, held, &[gate_of(20, 1)]));
    gated[0].send(Payload::of_bytes(note(2))).unwrap();
    maker.listen(&node);
    assert_eq!((giver.heard.holds.len(), maker.heard.holds.len()), (0, 1));

    giver.open(maker.heard.holds[0]);
    giver.call(Target::Export(held.export), After::Nothing, &note(1), &[]);
    giver.send(&node);
    assert!(gated.iter().all(Cap::is_pending), "the giver answered for the maker");
    maker.open(maker.heard.holds[0]);
    maker.send(&node);
    assert_eq!(node.kept().notes, [1, 2]);
    assert!(!pass_behind(&node, &mut giver, held, &[gate_of(20, 1)]).is_pending());
}

#[test]
fn a_close_is_final_and_is_acknowledged() {
    let node = default_node();
    let (mut maker, _, gated) = hold(&node);
    maker.close(maker.heard.holds[0]);
    maker.open(maker.heard.holds[0]);
    maker.send(&node);
    assert_eq!((failure(&gated), &maker.heard.unholds), (Some(ErrorKind::Revoked), &maker.heard.holds));
}

#[test]
fn a_close_may_overtake_the_open() {
    let node = default_node();
    let (mut maker, _, gated) = ask(&node);
    gated.send(Payload::of_bytes(note(1))).unwrap();
    maker.open(maker.heard.holds[0]);
    let late = maker.seal();
    maker.close(maker.heard.holds[0]);
    maker.send(&node);
    maker.deliver(&node, &late);
    assert_eq!((failure(&gated), node.kept().notes.len()), (Some(ErrorKind::Revoked), 0));
}

#[test]
fn a_close_cannot_tell_a_holder_to_try_again() {
    let node = default_node();
    let (mut maker, _, gated) = hold(&node);
    let fault = Fault { kind: ErrorKind::Overloaded, is_lost_forward: false, text: "busy" };
    maker.write(&Frame::Close { hold: maker.heard.holds[0], fault }, false);
    maker.send(&node);
    assert_eq!(failure(&gated), Some(ErrorKind::NotDelivered));
}

#[test]
fn a_close_holds_although_no_job_has_run_since() {
    // Jobs take turns in fours, and any of them may be next.
    for turn in 0..4 {
        let node = default_node();
        let (mut maker, _, gated) = hold(&node);
        (0..turn).for_each(|_| _ = node.vat.run(1));
        gated.send(Payload::of_bytes(note(1))).unwrap();
        maker.close(maker.heard.holds[0]);
        maker.renews_after = Some(maker.batch);
        // Every thread is held up in a method, until the maker has stopped waiting.
        for _ in 0..11 {
            node.vat.links().receive(maker.link, &maker.seal()).unwrap();
            node.pass(node.vat.config().lease / 10);
            maker.listen(&node);
        }
        node.run();
        assert!(node.kept().notes.is_empty(), "a method started after the revocation");
    }
}

#[test]
fn a_gate_that_is_first_held_over_a_new_link_lapses_even_if_it_is_never_renewed() {
    let node = default_node();
    let (mut giver, held) = meet(&node, 0);
    let gated = pass_behind(&node, &mut giver, held, &[gate_of(20, 1)]);
    let (mut maker, _) = meet(&node, 20);
    maker.open(maker.heard.holds[0]);
    assert!(maker.send(&node) && !gated.is_pending() && failure(&gated).is_none());
    outlast(node.vat.config().lease, &node, &mut [&mut maker, &mut giver]);
    assert_eq!((failure(&gated), maker.is_open(&node)), (Some(ErrorKind::NotDelivered), true));
}

#[test]
fn a_pulse_renews_a_gate_unless_it_has_passed_a_close() {
    for has_passed in [false, true] {
        let node = default_node();
        let ((mut maker, _, gated), term) = (hold(&node), node.vat.config().lease);
        let renews_after = Some(if has_passed { maker.batch } else { 0 });
        for _ in 0..20 {
            node.wait(term / 10);
            maker.listen(&node);
            let pulse = Pulse { stamp: node.vat.now(), echo: maker.echo, renews_after };
            node.vat.links().take_pulse(maker.link, pulse, (0, 0));
        }
        assert_eq!(
            (failure(&gated), maker.is_open(&node)),
            (has_passed.then_some(ErrorKind::NotDelivered), true)
        );
    }
}

#[test]
fn a_gate_lives_on_echoes_and_its_lapse_is_a_break_for_good() {
    let node = default_node();
    let ((mut maker, held, gated), term) = (hold(&node), node.vat.config().lease);
    outlast(4 * term, &node, &mut [&mut maker]);
    assert_eq!(failure(&gated), None);

    maker.renews_after = None;
    outlast(term, &node, &mut [&mut maker]);
    maker.renews_after = Some(0);
    maker.open(maker.heard.holds[0]);
    maker.send(&node);
    assert_eq!(failure(&gated), Some(ErrorKind::NotDelivered));

    let afresh = pass_behind(&node, &mut maker, held, &[gate_of(0, 1)]);
    maker.open(maker.heard.holds[1]);
    maker.send(&node);
    assert_eq!((afresh.is_pending(), failure(&afresh)), (false, None));
    assert_eq!(failure(&gated), Some(ErrorKind::NotDelivered));
}

#[test]
fn heartbeats_that_pass_a_lost_close_renew_nothing() {
    let node = default_node();
    let (mut maker, _, gated) = hold(&node);
    maker.close(maker.heard.holds[0]);
    maker.renews_after = Some(maker.batch);
    let _lost = maker.seal();
    outlast(node.vat.config().lease, &node, &mut [&mut maker]);
    assert_eq!(failure(&gated), Some(ErrorKind::NotDelivered));
}

#[test]
fn a_gate_expires_with_no_further_word_from_its_maker() {
    let node = default_node();
    let (mut maker, _, gated) = ask(&node);
    for seconds in [1, 2] {
        let until = Some(node.vat.now() + Duration::from_secs(seconds));
        maker.write(
            &Frame::Open {
                hold: maker.heard.holds[0],
                until,
                voucher: Default::default(),
                lineage: Default::default(),
            },
            false,
        );
    }
    maker.send(&node);
    node.wait(Duration::from_millis(1900));
    assert_eq!((gated.is_pending(), failure(&gated)), (false, None));
    node.wait(Duration::from_millis(100));
    assert_eq!(failure(&gated), Some(ErrorKind::Revoked));
}

#[test]
fn a_maker_that_never_answers_is_given_a_certificate_s_lifetime() {
    let node = default_node();
    let (mut maker, _, gated) = ask(&node);
    maker.renews_after = Some(0);
    outlast(node.vat.config().cert_ttl, &node, &mut [&mut maker]);
    assert_eq!((failure(&gated), &maker.heard.unholds), (Some(ErrorKind::NotDelivered), &maker.heard.holds));
    drop(gated);
    node.assert_recovers();
}

#[test]
fn a_gate_is_given_back_with_its_last_user() {
    let node = default_node();
    let ((mut maker, _, gated), lifetime) = (hold(&node), node.vat.config().cert_ttl);
    outlast(lifetime, &node, &mut [&mut maker]);
    assert!(maker.heard.unholds.is_empty());
    drop(gated);
    node.run();
    maker.listen(&node);
    assert_eq!(maker.heard.unholds, maker.heard.holds);
}

#[test]
fn too_many_gates_or_one_that_the_node_never_made_break_the_reference_and_ask_nobody() {
    let node = default_node();
    let (mut stranger, held) = meet(&node, 0);
    let many: Vec<_> = (0..=MAX_NAMED_GATES as u64).map(|id| gate_of(30, id)).collect();
    assert_eq!(failure(&pass_behind(&node, &mut stranger, held, &many)), Some(ErrorKind::Refused));
    let unknown = GateName { maker: node.vat.key(), id: GateId(1) };
    assert_eq!(failure(&pass_behind(&node, &mut stranger, held, &[unknown])), Some(ErrorKind::NotDelivered));
    assert_eq!((node.vat.link_stats().len(), stranger.heard.holds.len()), (1, 0));
}

#[test]
fn an_echo_gains_no_gate_at_its_own_host_unless_that_is_a_relay() {
    for is_relay in [false, true] {
        let node = default_node();
        if is_relay {
            node.peers[0].set_relay();
        }
        let ((mut stranger, held), gates) = (meet(&node, 0), named(&[gate_of(0, 1)]));
        let echo = Crossing::Out {
            gates: gates[..].into(),
            note: None,
            is_echo: true,
            limits: Default::default(),
            token: 0,
            is_shut: false,
        };
        assert_eq!(pass(&node, &mut stranger, held, held.home(echo)).is_pending(), is_relay);
    }
}
