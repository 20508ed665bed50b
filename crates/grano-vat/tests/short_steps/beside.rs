//! A little work costs the same beside large tables as beside small ones.

use std::any::Any;
use std::time::Duration;

use grano_vat::Payload;

use crate::bulk::OPERATIONS;
use crate::doc::keep;
use crate::net::{GATEWAY, HOST, Net, THIRD, calls, watch};
use crate::{has_grown, longest_step};

/// More than any slice looks at.
const ROWS: usize = 2500;
const OWN_ROWS: usize = 500;

/// Fills the tables of the link between gateway and host, and of their peers, with rows that stay as they are.
fn crowd(net: &mut Net, rows: usize) -> impl Any {
    let (doc, share) = (net.ask(GATEWAY, HOST, "new"), net.ask(GATEWAY, HOST, "share"));
    let pages = [net.pages(&doc, rows), net.pages(&share, rows)].concat();
    let (users, tenant) = (net.peers(GATEWAY, rows), net.peer(HOST));
    let shares = net.ask_each(&users, &tenant, "share");
    let watchers = (watch(&pages), watch(&shares), calls(&doc, "poll", rows));
    let promises: Vec<_> = (0..rows).map(|_| grano_vat::Cap::promise()).collect();
    promises.iter().for_each(|(promise, _)| doc.send(keep(promise)).unwrap());
    net.flow();

    // Each of these makes the gateway hold a gate of the host's.
    shares[0].send(keep(&users[0].root_of(&users[0].vat().contact(), users[0].key()))).unwrap();
    net.flow();
    let lent = net.references(shares.iter().map(|share| share.call(Payload::call("give"))).collect());

    // The first of these wait at their object, and the rest for credit.
    let busy = net.ask(GATEWAY, HOST, "new");
    busy.send(keep(&busy)).unwrap();
    net.flow();
    let pause = net.shelf(HOST).references.pop().unwrap().pause();
    let queued = calls(&busy, "ping", 4 * rows);
    net.ask(GATEWAY, THIRD, "new");
    net.wait(Duration::from_secs(35));
    (pages, users, shares, watchers, promises, lent, pause, queued)
}

fn longest_steps(rows: usize) -> Vec<usize> {
    let mut net = Net::new();
    let _crowd = crowd(&mut net, rows);
    let idle = longest_step(|| net.wait(Duration::from_secs(3)));
    let steps = OPERATIONS.iter().map(|(_, operation)| operation(&mut net, OWN_ROWS));
    steps.chain([idle]).collect()
}

#[test]
fn no_step_grows_with_unrelated_tables() {
    let names = OPERATIONS.iter().map(|(name, _)| *name).chain(["idling"]);
    let steps: Vec<_> = names.zip(longest_steps(ROWS).into_iter().zip(longest_steps(10 * ROWS))).collect();
    println!("{steps:?}");
    let grown: Vec<_> = steps.iter().filter(|(_, (small, large))| has_grown(*small, *large)).collect();
    assert!(grown.is_empty(), "these touch more rows beside larger tables: {grown:?}");
}
