//! What nodes say to each other waits behind no crowd that is searching for a ticket's host.

use std::sync::Arc;

use grano_vat::{Call, Method, Payload, Peer, Servant};

use crate::net::{GATEWAY, HOST, Net, ready};
use crate::node::key;
use crate::stage::WORK;

/// Each of its calls takes [`WORK`].
pub struct Desk(pub Box<dyn Fn(std::time::Duration) + Send + Sync>);

impl Servant for Desk {
    fn method(&self, _: &str) -> Option<Method> {
        Some(Method { index: 0, exclusive: false, is_async: false })
    }

    fn call(&self, call: Call) {
        self.0(WORK);
        call.responder.reply(Ok(Payload::default()));
    }
}

/// How many jobs the host runs before it answers another node, when 6,000 searches came first.
fn jobs_before_answer(has_root_for_nodes: bool) -> usize {
    let mut net = Net::new();
    let [(home, _), (keeper, spender)] = [(GATEWAY, 0), (HOST, 10)].map(|(node, seed)| {
        let own = net.nodes[node].vat.add_peer(key(seed).clone());
        own.set_the_nodes();
        (own, &net.nodes[node])
    });
    let desk = || keeper.host(Box::new(Desk(Box::new(spender.spender()))));
    keeper.set_root(desk());
    if has_root_for_nodes {
        keeper.set_root_for_nodes(desk());
    }
    let ask =
        |from: &Arc<Peer>| from.root_of(&keeper.vat().contact(), keeper.key()).call(Payload::call("ask"));
    let openers = net.peers(GATEWAY, 2000);
    let _first = Vec::from_iter(openers.iter().chain([&home]).map(ask));
    net.flow();

    let carry = |net: &mut Net, from, to| {
        while let Some(packet) = net.intercept(from, to) {
            net.deliver(&packet);
        }
        net.nodes[GATEWAY].run();
    };
    let _searches = Vec::from_iter(openers.iter().cycle().take(6000).map(ask));
    (0..10).for_each(|_| carry(&mut net, GATEWAY, HOST));
    net.nodes[HOST].vat.run(1000);
    let (mut heartbeat, mut jobs) = (ask(&home), 0);
    while ready(&mut heartbeat).map(Result::unwrap).is_none() {
        carry(&mut net, GATEWAY, HOST);
        jobs += net.nodes[HOST].vat.run(10);
        carry(&mut net, HOST, GATEWAY);
    }
    jobs
}

#[test]
fn a_heartbeat_passes_thousands_of_searches() {
    let [shared, apart] = [false, true].map(jobs_before_answer);
    assert!(shared > 1000 && apart <= 100, "{shared} jobs at one root, and {apart} at two");
}
