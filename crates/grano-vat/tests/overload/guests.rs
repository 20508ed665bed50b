//! A keeper's own tenants wait for no round of the tenants that it has taken over.

use std::slice::from_ref;
use std::time::Duration;

use grano_vat::{Payload, SecretKey};

use crate::heartbeats::Desk;
use crate::net::{GATEWAY, HOST, Net, calls, ready};

/// How long a call to one tenant takes, and how many of its 2,000 neighbours' calls have been answered after 200 ms of
/// calls to it.
fn beside_a_crowd(are_guests: bool) -> (Duration, usize) {
    let mut net = Net::new();
    let (own, node) = (net.peer(HOST), &net.nodes[HOST]);
    let keys = (0..2000_u64).map(|number| {
        SecretKey::from_seed(std::array::from_fn(|at| number.to_le_bytes()[at % 8] ^ at as u8))
    });
    let crowd = node.vat.add_peers(keys, are_guests);
    let call = |peer: &_| {
        grano_vat::Peer::host(peer, Box::new(Desk(Box::new(node.spender())))).call(Payload::call("ask"))
    };
    let mut calls = Vec::from_iter(crowd.iter().map(call));
    let (began, mut first) = (node.vat.now(), None);
    let mut own_calls = Vec::from_iter(from_ref(&own).iter().cycle().take(2000).map(call));
    while first.is_none() || node.vat.now() - began < Duration::from_millis(200) {
        node.vat.run(1);
        first = first.or_else(|| ready(&mut own_calls[0]).map(|_| node.vat.now() - began));
    }
    (first.unwrap(), calls.iter_mut().filter_map(ready).count())
}

#[test]
fn a_keepers_own_tenant_and_its_guests_take_equal_shifts() {
    let [(among, _), (apart, served)] = [false, true].map(beside_a_crowd);
    assert!(among > Duration::from_millis(400), "in one line it took {among:?}");
    assert!(apart < Duration::from_millis(2), "it took {apart:?}");
    assert!((350..450).contains(&served), "the guests had {served} of 800 turns");
}

/// A check takes about 50 µs, and here no time at all.
#[test]
fn a_busy_node_checks_five_vouches_a_millisecond() {
    let mut net = Net::new();
    let (users, host) = (net.peers(GATEWAY, 500), net.peer(HOST));
    let (spend, vat) = (net.nodes[HOST].spender(), net.nodes[HOST].vat.clone());
    let busy = host.host(Box::new(Desk(Box::new(move |work| spend(work / 25)))));
    let _link = net.ask(GATEWAY, HOST, "new");
    let _greetings = Vec::from_iter(
        users.iter().map(|it| it.root_of(&vat.contact(), host.key()).call(Payload::call("ping"))),
    );
    net.nodes[GATEWAY].run();
    while let Some(packet) = net.intercept(GATEWAY, HOST) {
        net.deliver(&packet);
    }
    let arrears = || vat.link_stats().iter().map(|it| it.arrears).sum::<usize>();
    let (_calls, before, began) = (calls(&busy, "ask", 5000), arrears(), vat.now());
    while vat.now() - began < Duration::from_millis(40) {
        vat.run(1);
    }
    assert!((180..260).contains(&(before - arrears())), "{} of {before} are left", arrears());
}
