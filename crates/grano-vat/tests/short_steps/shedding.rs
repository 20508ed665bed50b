//! Turning calls away holds up nothing else.

use grano_vat::{Config, ErrorKind, Payload, TICK};

use crate::net::{GATEWAY, HOST, Net, THIRD, calls, ready, results};

/// The replies that renew a ledger's lease are heard this way too.
#[test]
fn a_host_hears_its_replies_while_it_sheds_calls() {
    let mut net = Net::new();
    let (crowded, elsewhere) = (net.ask(GATEWAY, HOST, "new"), net.ask(HOST, THIRD, "new"));
    let carry = |net: &mut Net, from, to| {
        while let Some(packet) = net.intercept(from, to) {
            net.deliver(&packet);
        }
    };
    let _queued = calls(&crowded, "ping", 100);
    carry(&mut net, GATEWAY, HOST);
    for _ in 0..=Config::default().quotas.queue_delay.div_duration_f64(TICK).ceil() as usize {
        net.nodes[HOST].pass(TICK);
    }
    let shed = calls(&crowded, "ping", 500);
    carry(&mut net, GATEWAY, HOST);

    let mut reply = elsewhere.call(Payload::call("ping"));
    carry(&mut net, HOST, THIRD);
    net.nodes[THIRD].run();
    carry(&mut net, THIRD, HOST);
    net.nodes[HOST].vat.run(20);
    assert!(ready(&mut reply).is_some(), "the reply waits behind the refusals");

    net.flow();
    assert!(results(shed).all(|result| result.is_err_and(|error| error.kind() == ErrorKind::Overloaded)));
}
