//! What a ledger's return to its home costs the tenants that stay, and what it waits for in vain.

use std::time::Duration;

use grano_vat::{Cap, Error, Payload, Progress, Tenure};

use crate::doc::keep;
use crate::net::{GATEWAY, HOST, Net, THIRD, assert_all_broke, calls, ready, watch};
use crate::{has_grown, longest_step};

#[test]
fn a_reply_does_not_wait_until_the_holders_of_a_crowd_of_closed_gates_have_been_told() {
    let mut net = Net::new();
    let (docs, vat) = (net.ask(GATEWAY, HOST, "new"), net.nodes[HOST].vat.clone());
    let shares = (0..8).flat_map(|_| net.references(calls(&docs, "share", 500))).collect::<Vec<_>>();
    let mut watchers = watch(&shares);
    let result = net.ask(HOST, THIRD, "new").call_for_cap(Payload::call("new"));
    net.run();
    while let Some(packet) = net.intercept(HOST, THIRD) {
        net.deliver(&packet);
    }
    net.run();

    let gates = std::mem::take(&mut net.shelf(HOST).gates);
    gates.iter().for_each(|gate| gate.close(Error::failed("its term is over")));
    (0..20).for_each(|_| _ = vat.run(1));
    while let Some(packet) = net.intercept(THIRD, HOST) {
        net.deliver(&packet);
    }
    let mut resolved = Box::pin(result.resolved());
    assert!((0..40).any(|_| vat.run(1) > 0 && ready(&mut resolved).is_some()));
    net.flow();
    assert_all_broke(&mut watchers);
}

#[test]
fn a_message_does_not_wait_until_a_crowd_of_tenants_has_dropped_what_a_dead_holder_has_left() {
    let mut net = Net::new();
    let (tenants, vat) = (net.peers(HOST, 4000), net.nodes[HOST].vat.clone());
    let objects = Vec::from_iter(tenants.iter().map(|it| it.host(Box::new(net.doc(HOST)))));
    let doc = net.peer(HOST).host(Box::new(net.doc(HOST)));
    drop(objects);
    (0..20).for_each(|_| _ = vat.run(1));
    let mut reply = doc.call(Payload::call("ping"));
    assert!((0..1000).any(|_| vat.run(1) > 0 && ready(&mut reply).is_some()));
    net.flow();
    assert!(tenants.iter().all(|it| it.stats().objects == 1));
}

#[test]
fn a_pending_argument_holds_a_move_up_only_until_its_session_breaks() {
    let mut net = Net::new();
    let (guest, alice, bob) = (net.peer(HOST), net.peer(HOST), net.peer(GATEWAY));
    let doc = net.ask_each(std::slice::from_ref(&alice), &bob, "new").remove(0);
    let (promise, _resolver) = Cap::promise();
    alice.enter(|| doc.send(keep(&promise))).unwrap();
    net.flow();
    let mut drain = net.nodes[HOST].vat.begin_move(Tenure::new(), &[guest]);
    net.wait(Duration::from_secs(1));
    assert_eq!(drain.poll(), Progress::Working);
    net.nodes[GATEWAY].vat.remove_peer(&bob);
    net.flow();
    assert_eq!(drain.poll(), Progress::Done);
}

#[test]
fn a_slice_asks_as_many_senders_however_many_its_tenants_have() {
    let [few, many] = [8, 32].map(|users| {
        let mut net = Net::new();
        let (users, tenants) = (net.peers(GATEWAY, users), net.peers(HOST, 128));
        let _docs = Vec::from_iter(tenants.iter().map(|tenant| net.ask_each(&users, tenant, "new")));
        let (vat, mut drain) = (net.nodes[HOST].vat.clone(), None);
        longest_step(|| drain = Some(vat.begin_move(Tenure::new(), &tenants)))
    });
    assert!(!has_grown(few, many), "a step went from {few} rows to {many}");
}
