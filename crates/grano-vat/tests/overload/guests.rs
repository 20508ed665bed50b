//! A keeper's own tenants wait for no round of the tenants that it has taken over.

use std::slice::from_ref;
use std::time::Duration;

use grano_vat::{Payload, SecretKey};

use crate::heartbeats::Desk;
use crate::net::{HOST, Net, ready};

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
