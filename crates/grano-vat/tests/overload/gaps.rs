//! Nothing starts behind a refusal that nobody hears of, whichever batches are lost.

use std::slice::from_ref;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use grano_vat::{Call, Cap, Error, Method, Payload, Peer, Servant};

use crate::net::{GATEWAY, HOST, Net, THIRD};

const METHODS: &[&str] = &["write", "commit"];

fn method(name: &str) -> Option<Method> {
    let index = METHODS.iter().position(|it| *it == name)? as u32;
    Some(Method { index, exclusive: false, is_async: false })
}

/// It has no room for a `write`, and counts its commits.
#[derive(Clone, Default)]
struct Full(Arc<Mutex<usize>>);

impl Servant for Full {
    fn method(&self, name: &str) -> Option<Method> {
        method(name)
    }

    fn call(&self, Call { method, responder, .. }: Call) {
        if METHODS[method as usize] == "write" {
            return responder.reply(Err(Error::overloaded("no room")));
        }
        *self.0.lock().unwrap() += 1;
        responder.reply(Ok(Payload::default()));
    }
}

struct Facet(Cap);

impl Servant for Facet {
    fn method(&self, name: &str) -> Option<Method> {
        method(name)
    }

    fn answers_later(&self, _: u32) -> bool {
        true
    }

    fn forwarding_methods(&self) -> &'static [&'static str] {
        METHODS
    }

    fn call(&self, Call { payload, responder, .. }: Call) {
        self.0.forward(payload, responder);
    }
}

fn give(net: &mut Net, (node, host): (usize, &Arc<Peer>), object: impl Servant, holder: &Arc<Peer>) -> Cap {
    net.shelf(node).references.push(host.host(Box::new(object)));
    net.ask_each(from_ref(holder), host, "give").remove(0)
}

fn carry(net: &mut Net, from: usize, to: usize) {
    net.run();
    while let Some(packet) = net.intercept(from, to) {
        net.deliver(&packet);
    }
    net.run();
}

/// Loses what a node has for the host, and brings a later batch.
fn lose_batches(net: &mut Net, from: usize, bystander: &Cap) {
    while net.intercept(from, HOST).is_some() {}
    let _reply = bystander.call(Payload::call("ping"));
    carry(net, from, HOST);
}

#[test]
fn no_one_way_forward_starts_behind_one_that_was_refused() {
    let (mut net, document) = (Net::new(), Full::default());
    let [alice, bob, carol] = [GATEWAY, THIRD, HOST].map(|node| net.peer(node));
    let bystander = net.ask(THIRD, HOST, "new");
    let target = give(&mut net, (HOST, &carol), document.clone(), &bob);
    let facet = give(&mut net, (THIRD, &bob), Facet(target), &alice);
    facet.send(Payload::call("commit")).unwrap();
    net.wait(Duration::from_secs(1));

    METHODS.iter().for_each(|name| facet.send(Payload::call(name)).unwrap());
    carry(&mut net, GATEWAY, THIRD);
    carry(&mut net, THIRD, HOST);
    carry(&mut net, HOST, THIRD);
    lose_batches(&mut net, THIRD, &bystander);
    assert_eq!(*document.0.lock().unwrap(), 1);
}

#[test]
fn no_call_starts_behind_a_refusal_that_reached_a_broken_session() {
    let (mut net, document) = (Net::new(), Full::default());
    let [alice, carol] = [GATEWAY, HOST].map(|node| net.peer(node));
    let bystander = net.ask(GATEWAY, HOST, "new");
    let target = give(&mut net, (HOST, &carol), document.clone(), &alice);

    let _replies = Vec::from_iter(METHODS.iter().map(|name| target.call(Payload::call(name))));
    carry(&mut net, GATEWAY, HOST);
    alice.vat().remove_peer(&alice);
    carry(&mut net, HOST, GATEWAY);
    lose_batches(&mut net, GATEWAY, &bystander);
    assert_eq!(*document.0.lock().unwrap(), 0);
}
