//! A stranger holds one of the node's gates. It can delay a revocation by a term, and no more.

use std::pin::Pin;
use std::task::{Context, Waker};
use std::time::Duration;

use grano_vat::wire::{After, Frame, GateId, Packet, Target, encode};
use grano_vat::{Config, Error, ErrorKind, Payload, PublicKey};

use crate::node::Node;
use crate::stranger::{Stranger, own};
use crate::{default_node, meet_share, outlast};

/// A stranger whose object has gone out through a membrane of the node's, and who holds that gate as hold 0.
fn lend(node: &Node) -> (Stranger, GateId) {
    let (mut holder, _) = meet_share(node, 0);
    let gate = holder.heard.gates[0].id;
    holder.write(&Frame::Hold { hold: 0, gate }, false);
    assert!(holder.send(node) && holder.heard.loans[&0] == Ok(None));
    (holder, gate)
}

struct Revocation(Pin<Box<dyn Future<Output = ()>>>);

impl Revocation {
    fn begin(node: &Node) -> Revocation {
        let gate = node.kept().gates[0].clone();
        gate.close(Error::new(ErrorKind::Revoked, "revoked"));
        node.run();
        Revocation(Box::pin(async move { gate.drained().await }))
    }

    fn has_returned(&mut self) -> bool {
        self.0.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_ready()
    }
}

fn refusal(holder: &Stranger, hold: u64) -> Option<ErrorKind> {
    holder.heard.loans[&hold].as_ref().err().map(Error::kind)
}

#[test]
fn a_revocation_returns_when_the_holder_has_answered() {
    let node = default_node();
    let (mut holder, _) = lend(&node);
    assert_eq!(holder.heard.renews_after, Some(0));
    let mut revocation = Revocation::begin(&node);
    holder.listen(&node);
    assert_eq!(refusal(&holder, 0), Some(ErrorKind::Revoked));
    assert_eq!(holder.heard.renews_after, Some(holder.heard.through));
    assert!(!revocation.has_returned());
    holder.write(&Frame::Unhold { hold: 0 }, true);
    holder.send(&node);
    assert!(revocation.has_returned());
}

#[test]
fn a_pulse_renews_nothing_ahead_of_a_close() {
    let node = default_node();
    let (mut holder, _) = lend(&node);
    let link = holder.link;
    let renews_after = || node.vat.links().pulse(link).unwrap().renews_after;
    assert_eq!(renews_after(), Some(0));
    let _revocation = Revocation::begin(&node);
    assert_eq!(renews_after(), None);
    holder.listen(&node);
    assert_eq!(renews_after(), Some(holder.heard.through));
}

#[test]
fn a_holder_that_never_answers_and_keeps_asking_costs_one_term() {
    let node = default_node();
    let ((mut holder, gate), term) = (lend(&node), node.vat.config().lease);
    let mut revocation = Revocation::begin(&node);
    for hold in 1..=100 {
        holder.write(&Frame::Hold { hold, gate }, false);
        assert!(holder.send(&node));
        assert_eq!(refusal(&holder, hold), Some(ErrorKind::Revoked));
        node.wait(term / 100);
    }
    assert!(!revocation.has_returned());
    node.wait(term / 100);
    assert!(revocation.has_returned());
}

#[test]
fn a_close_passes_batches_that_are_already_full() {
    let node = default_node();
    let (mut holder, _) = lend(&node);
    let document = node.kept().references[0].clone();
    (0..20).for_each(|_| document.send(Payload::of_bytes(vec![0; 31 << 10])).unwrap());
    let _revocation = Revocation::begin(&node);
    assert!(holder.hear_one(&node));
    assert_eq!(refusal(&holder, 0), Some(ErrorKind::Revoked));
}

#[test]
fn a_link_that_has_ended_is_waited_for_until_its_goodbye_or_its_fence() {
    for says_goodbye in [false, true] {
        let node = default_node();
        let ((holder, _), term) = (lend(&node), node.vat.config().lease);
        node.vat.links().abandon(holder.link, "the transport gave up");
        let mut revocation = Revocation::begin(&node);
        node.wait(term);
        assert!(!revocation.has_returned());
        match says_goodbye {
            true => holder.deliver(
                &node,
                &encode(&Packet::Goodbye { reason: "over", last_words: None, has_warrants: false }),
            ),
            false => node.wait(term / 50),
        }
        assert!(revocation.has_returned());
    }
}

#[test]
fn a_hold_that_came_early_is_waited_for_although_its_stamp_was_never_echoed() {
    let node = default_node();
    let ((mut holder, _), term) = (meet_share(&node, 0), node.vat.config().lease);
    node.wait(term / 2);
    let _lost = holder.seal();
    // Its first term begins now, whatever it has been echoed.
    holder.write(&Frame::Hold { hold: 0, gate: holder.heard.gates[0].id }, false);
    assert!(holder.send(&node) && holder.heard.loans[&0] == Ok(None));
    node.vat.links().abandon(holder.link, "the transport gave up");
    let mut revocation = Revocation::begin(&node);
    node.wait(term);
    assert!(!revocation.has_returned());
    node.wait(term / 50);
    assert!(revocation.has_returned());
}

#[test]
fn an_unknown_gate_is_closed_and_a_repeated_hold_ends_the_link() {
    let node = default_node();
    let (mut holder, gate) = lend(&node);
    holder.write(&Frame::Hold { hold: 1, gate: GateId(!gate.0) }, false);
    assert!(holder.send(&node));
    assert_eq!(refusal(&holder, 1), Some(ErrorKind::NotDelivered));
    holder.write(&Frame::Hold { hold: 0, gate }, false);
    assert!(!holder.send(&node));
    node.assert_recovers();
}

#[test]
fn a_gate_that_was_named_is_kept_for_a_certificate_s_lifetime() {
    let node = default_node();
    let (mut holder, share) = meet_share(&node, 0);
    let gate = holder.heard.gates[0].id;
    node.kept().gates.clear();
    holder.write(&Frame::Release { export: share.export, count: 1 }, true);
    outlast(node.vat.config().cert_ttl * 39 / 41, &node, &mut [&mut holder]);
    holder.write(&Frame::Hold { hold: 0, gate }, false);
    holder.send(&node);
    assert_eq!(refusal(&holder, 0), None);

    holder.write(&Frame::Unhold { hold: 0 }, true);
    outlast(Duration::from_secs(2), &node, &mut [&mut holder]);
    holder.write(&Frame::Hold { hold: 1, gate }, false);
    holder.send(&node);
    assert_eq!(refusal(&holder, 1), Some(ErrorKind::NotDelivered));
}

#[test]
fn a_result_that_another_object_gives_for_a_method_does_not_cross_a_closed_gate() {
    let node = default_node();
    let (mut caller, share) = meet_share(&node, 0);
    caller.call(Target::Export(share.export), After::Nothing, &Payload::call("call").bytes, &[own(2)]);
    caller.send(&node);
    let mut revocation = Revocation::begin(&node);
    caller.confirm_notices(&node);
    assert!(revocation.has_returned());
    caller.heard.kinds.clear();
    caller.answer(caller.heard.questions[0], own(3));
    caller.send(&node);
    assert!(caller.heard.kinds.contains(&"Fail") && !caller.heard.kinds.contains(&"Return"));
}

#[test]
fn a_listener_who_never_confirms_her_notices_holds_up_a_revocation_for_only_a_lease() {
    let node = default_node();
    let (mut caller, share) = meet_share(&node, 0);
    caller.call(Target::Export(share.export), After::Nothing, &Payload::call("tell").bytes, &[own(2)]);
    caller.send(&node);
    let mut revocation = Revocation::begin(&node);
    assert!(!revocation.has_returned());
    outlast(node.vat.config().lease * 103 / 100, &node, &mut [&mut caller]);
    assert!(revocation.has_returned());
}

#[test]
fn a_gateway_that_holds_all_the_gates_that_it_may_keeps_its_link() {
    let node = Node::new(10, Config { memory_budget: 16 << 20, ..Config::default() });
    let (mut gateway, gate) = lend(&node);
    let name = |name: u32| {
        let mut key = [0; 32];
        key[..4].copy_from_slice(&name.to_le_bytes());
        Frame::Name { name, key: PublicKey(key), vouch: None }
    };
    (4..6000).for_each(|user| gateway.write(&name(user), false));
    (1..=4000).for_each(|hold| gateway.write(&Frame::Hold { hold, gate }, false));
    assert!(gateway.send(&node), "the link has ended");
    assert_eq!((refusal(&gateway, 1), refusal(&gateway, 4000)), (None, Some(ErrorKind::Overloaded)));

    // Names cannot be refused, so the link ends once they alone take more than is free.
    (6000..30_000).for_each(|user| gateway.write(&name(user), false));
    assert!(!gateway.send(&node));
}
