//! What a host has no memory for waits at its sender.

use std::time::Duration;

use grano_vat::{Cap, Payload};

use crate::doc::note;
use crate::net::{GATEWAY, HOST, Net, ready};

fn of_size(bytes: usize) -> Payload {
    let mut payload = Payload::call("ping");
    payload.bytes.resize(bytes, 0);
    payload
}

/// That many documents of one tenant's, each with one holder's reference to it.
fn documents(net: &mut Net, count: usize) -> Vec<(Cap, Cap)> {
    let (holder, host) = (net.peer(GATEWAY), net.peer(HOST));
    let root = net.ask_each(std::slice::from_ref(&holder), &host, "new").remove(0);
    let share = |_| {
        let object = host.host(Box::new(net.doc(HOST)));
        net.shelf(HOST).references.push(object.clone());
        (object, net.references(vec![root.call(Payload::call("give"))]).remove(0))
    };
    (0..count).map(share).collect()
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
