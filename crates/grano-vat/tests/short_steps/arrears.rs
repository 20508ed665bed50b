//! A node that is slow to get through what a link has brought keeps that link.

use std::sync::Arc;

use grano_vat::{Config, Payload, Peer, TICK};

use crate::net::{GATEWAY, HOST, Net, ready, results};

/// Whether a link outlasts two leases in which its host checks so many vouches each tick, of a batch of thousands.
fn outlasts_its_vouches(jobs_per_tick: usize) -> bool {
    let mut net = Net::new();
    let doc = net.ask(GATEWAY, HOST, "new");
    let (users, tenant) = (net.peers(GATEWAY, 1000), net.peer(HOST));
    let greet =
        |user: &Arc<Peer>| user.root_of(&tenant.vat().contact(), tenant.key()).call(Payload::call("ping"));
    let mut pings: Vec<_> = users.iter().map(greet).collect();
    for _ in 0..(2 * Config::default().lease).div_duration_f64(TICK) as usize {
        net.nodes.iter().for_each(|node| node.pass(TICK));
        net.nodes[GATEWAY].run();
        net.nodes[HOST].vat.run(jobs_per_tick);
        for (from, to) in [(GATEWAY, HOST), (HOST, GATEWAY)] {
            while let Some(packet) = net.intercept(from, to) {
                net.deliver(&packet);
            }
        }
    }
    assert!(!matches!(ready(pings.last_mut().unwrap()), Some(Ok(_))), "the host was not behind");
    if doc.failure().is_some() || net.nodes[GATEWAY].vat.link_stats().iter().any(|it| !it.open) {
        return false;
    }
    net.flow();
    results(pings).all(|result| result.is_ok())
}

#[test]
fn a_link_lasts_while_its_vouches_are_being_checked_and_lapses_once_none_is() {
    assert!(outlasts_its_vouches(1));
    assert!(!outlasts_its_vouches(0));
}
