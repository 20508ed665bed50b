//! What a host has no memory for waits at its sender.

use std::sync::Arc;
use std::time::Duration;

use grano_vat::{Cap, Config, Payload, Peer, turn};

use crate::doc::note;
use crate::net::{GATEWAY, HOST, Net, ready};
use crate::node::Node;

fn of_size(bytes: usize) -> Payload {
    let mut payload = Payload::call("ping");
    payload.bytes.resize(bytes, 0);
    payload
}

/// That many documents of the tenant's, each with one new holder's reference to it.
fn documents_of(net: &mut Net, host: &Arc<Peer>, count: usize) -> Vec<(Cap, Cap)> {
    let holder = net.peer(GATEWAY);
    let root = net.ask_each(std::slice::from_ref(&holder), host, "new").remove(0);
    let share = |_| {
        let object = host.host(Box::new(net.doc(HOST)));
        net.shelf(HOST).references.push(object.clone());
        (object, net.references(vec![root.call(Payload::call("give"))]).remove(0))
    };
    (0..count).map(share).collect()
}

fn documents(net: &mut Net, count: usize) -> Vec<(Cap, Cap)> {
    let host = net.peer(HOST);
    documents_of(net, &host, count)
}

#[test]
fn a_session_with_too_much_at_busy_objects_goes_on_once_it_has_less() {
    let mut net = Net::new();
    let documents = documents(&mut net, 12);
    let mut pauses = Vec::from_iter(documents[..11].iter().map(|(object, _)| object.pause()));
    for (_, reference) in &documents[..9] {
        (0..8).for_each(|_| reference.send(of_size(1_000_000)).unwrap());
    }
    net.wait(Duration::from_secs(1));
    for (_, reference) in &documents[9..11] {
        (0..30).for_each(|_| reference.send(of_size(30_000)).unwrap());
    }
    net.wait(Duration::from_secs(1));
    pauses.drain(..9);
    let mut reply = documents[11].1.call(note(1));
    net.wait(Duration::from_secs(1));
    assert!(ready(&mut reply).is_some_and(|it| it.is_ok()));
}

const BUDGET: usize = 64 << 20;

fn small_host() -> (Net, Arc<Peer>) {
    let mut net = Net::new();
    net.nodes[HOST] = Node::new(10, Config { memory_budget: BUDGET, ..Config::default() });
    let host = net.peer(HOST);
    (net, host)
}

/// Sends on each reference for as long as it is ready. Returns how many were sent.
fn flood_politely(net: &mut Net, documents: &[(Cap, Cap)], size: usize) -> usize {
    let mut sent = 0;
    loop {
        let is_ready = |it: &&(Cap, Cap)| ready(&mut Box::pin(it.1.ready())).is_some();
        let more = documents.iter().filter(is_ready).map(|it| it.1.send(of_size(size)).unwrap()).count();
        net.flow();
        if more == 0 {
            return sent;
        }
        sent += more;
    }
}

#[test]
fn senders_who_await_ready_lose_nothing_whatever_the_size_of_their_messages() {
    for (size, senders, each) in [(1_000_000, 5, 4), (100_000, 8, 4), (30_000, 40, 1)] {
        let (mut net, host) = small_host();
        let all = Vec::from_iter((0..senders).flat_map(|_| documents_of(&mut net, &host, each)));
        let (pauses, before) = (Vec::from_iter(all.iter().map(|it| it.0.pause())), host.stats().delivered);
        let sent = flood_politely(&mut net, &all, size);
        assert!(net.nodes[HOST].vat.stats().budget_bytes < BUDGET / 3, "with {size} bytes");
        drop(pauses);
        net.wait(Duration::from_secs(2));
        assert!(all.iter().all(|it| it.1.failure().is_none()), "with {size} bytes");
        assert_eq!((host.stats().delivered - before) as usize, sent, "with {size} bytes");
    }
}

#[test]
fn a_full_inbox_holds_up_neither_its_idle_objects_nor_its_neighbours_on_the_link() {
    let (mut net, host) = small_host();
    let all = Vec::from_iter((0..40).flat_map(|_| documents_of(&mut net, &host, 2)));
    let (busy, neighbour) = (Vec::from_iter(all.iter().step_by(2).cloned()), documents(&mut net, 1));
    let _pauses = Vec::from_iter(busy.iter().map(|it| it.0.pause()));
    flood_politely(&mut net, &busy, 30_000);
    for (target, size) in [(&all[1].1, 1000), (&neighbour[0].1, 1000), (&neighbour[0].1, 2_000_000)] {
        let mut reply = target.call(of_size(size));
        net.flow();
        assert!(ready(&mut reply).is_some_and(|it| it.is_ok()), "with {size} bytes");
    }
}

#[test]
fn space_that_was_asked_for_is_free_again_once_its_message_is_cancelled_or_its_sender_goes() {
    let (mut net, host) = small_host();
    let (holder, charged) = (net.peer(GATEWAY), |net: &Net| net.nodes[HOST].vat.stats().budget_bytes);
    let document = net.ask_each(std::slice::from_ref(&holder), &host, "new").remove(0);
    for is_removed in [false, true] {
        let (_reply, calls) = turn::with_options(Default::default(), || document.call(of_size(4_000_000)));
        net.run();
        while let Some(packet) = net.intercept(GATEWAY, HOST) {
            net.deliver(&packet);
        }
        assert!(charged(&net) >= 4_000_000);
        if is_removed {
            holder.vat().remove_peer(&holder)
        } else {
            calls[0].cancel()
        }
        net.wait(Duration::from_secs(2));
        assert!(charged(&net) < 100_000);
    }
}
