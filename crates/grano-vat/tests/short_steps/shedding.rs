//! On a node that cannot keep up, no kind of work starves another.

use std::sync::Arc;
use std::time::Duration;

use grano_vat::{Cap, Config, Error, ErrorKind, Payload, Peer, Progress, Quotas, Reply, TICK, Tenure, Time};

use crate::doc::{Doc, note};
use crate::net::{GATEWAY, HOST, Net, THIRD, calls, ready, results};
use crate::node::key;

fn carry(net: &mut Net, from: usize, to: usize) {
    while let Some(packet) = net.intercept(from, to) {
        net.deliver(&packet);
    }
}

/// Runs jobs at the host, as if each took a millisecond.
fn run_slowly(net: &Net, jobs: usize) {
    for _ in 0..jobs {
        net.nodes[HOST].vat.run(1);
        net.nodes[HOST].pass(Duration::from_millis(1));
    }
}

/// The replies that renew a ledger's lease are heard this way too.
#[test]
fn a_host_hears_its_replies_while_it_sheds_calls() {
    let mut net = with_small_inboxes();
    let (crowded, elsewhere) = (net.ask(GATEWAY, HOST, "new"), net.ask(HOST, THIRD, "new"));
    let _queued = jam(&mut net, &crowded);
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

/// The node's own peer answers the heartbeats of the ledgers that it keeps. One visit in a round would not do.
#[test]
fn a_node_s_own_peer_keeps_up_beside_hundreds_of_busy_tenants() {
    let mut net = Net::new();
    let own = net.nodes[HOST].vat.add_peer(key(10).clone());
    own.set_root(own.host(Box::new(Doc::default())));
    let hosts: Vec<_> = net.peers(HOST, 300).into_iter().chain([own]).collect();
    let caller = net.peer(HOST);
    let roots: Vec<_> = hosts.iter().map(|host| caller.root_of(&host.vat().contact(), host.key())).collect();
    let (own, tenants) = roots.split_last().unwrap();
    let mut tenants_calls: Vec<_> = tenants.iter().map(|tenant| calls(tenant, "ping", 3)).collect();
    let mut heartbeats = calls(own, "ping", 1000);

    run_slowly(&net, 600);
    let answered = |calls: &mut Vec<_>| calls.iter_mut().filter_map(ready).count();
    let heard = answered(&mut heartbeats);
    assert!(heard >= 50, "the node answered only {heard} calls of its own");
    assert!(tenants_calls.iter_mut().all(|calls| answered(calls) > 0), "it starves a tenant");
    net.flow();
}

#[test]
fn many_objects_are_freed_within_a_few_rounds_of_busy_tenants() {
    let mut net = Net::new();
    let (tenants, docs) = (net.peers(HOST, 300), Doc::default());
    let objects: Vec<_> = (0..10_000).map(|_| tenants[0].host(Box::new(docs.clone()))).collect();
    let busy = |tenant: &Arc<Peer>| calls(&tenant.root_of(&tenant.vat().contact(), tenant.key()), "ping", 10);
    let _calls: Vec<_> = tenants.iter().map(busy).collect();
    drop(objects);
    run_slowly(&net, 1000);
    assert_eq!(Arc::strong_count(&docs.0) - 1, 0, "objects are left");
    net.flow();
}

/// On a slow machine a slice of long work is due at every step.
#[test]
fn a_host_hears_its_replies_while_it_has_long_work() {
    let mut net = Net::new();
    let (holders, leaver) = (net.peers(GATEWAY, 8000), net.peer(HOST));
    let (_held, elsewhere) = (net.ask_each(&holders, &leaver, "new"), net.ask(HOST, THIRD, "new"));
    let tenant = net.peer(HOST);
    let _busy = calls(&tenant.root_of(&tenant.vat().contact(), tenant.key()), "ping", 50);
    net.nodes[HOST].vat.remove_peer(&leaver);
    run_slowly(&net, 8);

    let mut reply = elsewhere.call(Payload::call("ping"));
    carry(&mut net, HOST, THIRD);
    net.nodes[THIRD].run();
    carry(&mut net, THIRD, HOST);
    run_slowly(&net, 8);
    assert!(net.nodes[HOST].vat.has_protocol_jobs());
    assert!(ready(&mut reply).is_some(), "the reply waits for the long work to end");
    net.flow();
}

#[test]
fn a_long_queue_moves_though_a_tick_passes_with_every_job() {
    let mut net = Net::new();
    let tenant = net.peer(HOST);
    let mut queued = calls(&tenant.root_of(&tenant.vat().contact(), tenant.key()), "ping", 200);
    run_slowly(&net, 100);
    assert!(queued.iter_mut().filter_map(ready).count() >= 50);
    net.flow();
}

#[test]
fn the_calls_that_a_move_holds_take_no_jobs_until_it_ends() {
    let (mut net, tenure) = (Net::new(), Tenure::new());
    tenure.extend(Time(u64::MAX / 2));
    let (holder, guest) = (net.peer(GATEWAY), net.peer(HOST));
    guest.keep_for(tenure.clone());
    let doc = net.ask_each(&[holder], &guest, "new").remove(0);
    assert_eq!(net.nodes[HOST].vat.begin_move(tenure.clone(), &[]).poll(), Progress::Done);
    let held = calls(&doc, "ping", 2000);
    net.flow();

    net.nodes[HOST].pass(TICK);
    let jobs = net.nodes[HOST].vat.run(usize::MAX);
    assert!(jobs < 10, "a tick took {jobs} jobs, which the node's own messages would wait behind");
    tenure.end(Error::not_delivered("the ledger has moved"));
    net.wait(TICK);
    assert_eq!(results(held).count(), 2000);
}

/// Each takes 100 pings.
fn with_small_inboxes() -> Net {
    let quotas = Quotas { inbox_bytes: 100 * Payload::call("ping").cost(), ..Quotas::default() };
    Net::with(&Config { quotas, ..Config::default() })
}

/// Fills such an inbox, so that its host sheds calls.
fn jam(net: &mut Net, target: &Cap) -> Vec<Reply> {
    let queued = calls(target, "ping", 100);
    carry(net, GATEWAY, HOST);
    queued
}

/// A break could swallow the refusal, and leave a gap that its sender cannot see.
#[test]
fn no_message_passes_a_shed_call_while_the_host_sheds_many_others() {
    let mut net = with_small_inboxes();
    let (holders, host) = (net.peers(GATEWAY, 2), net.peer(HOST));
    let [doc, crowded] = net.ask_each(&holders, &host, "new").try_into().ok().unwrap();
    let _queued = jam(&mut net, &crowded);
    let _others = calls(&crowded, "ping", 1000);
    let mut shed = doc.call(note(1));
    carry(&mut net, GATEWAY, HOST);
    net.nodes[HOST].vat.run(5);
    doc.send(note(2)).unwrap();
    carry(&mut net, GATEWAY, HOST);

    net.muted = Some(HOST);
    net.flow();
    assert_eq!(net.shelf(HOST).notes, [], "a message ran before its sender could know of the gap");

    net.muted = None;
    net.flow();
    assert_eq!(ready(&mut shed).unwrap().unwrap_err().kind(), ErrorKind::Overloaded);
    assert_eq!(net.shelf(HOST).notes, [2]);
}

/// The giver's call is shed, and she shares its object. The recipient's call reaches the host before she has heard.
fn share_behind_a_shed_call(net: &mut Net) -> Reply {
    let (doc, recipient) = (net.ask(GATEWAY, HOST, "new"), net.ask(GATEWAY, THIRD, "new"));
    let _link = net.ask(THIRD, HOST, "new");
    let _queued = jam(net, &doc);
    let shed = doc.call(note(1));
    recipient.send(Payload { caps: [doc].into_iter().collect(), ..Payload::call("keep") }).unwrap();
    carry(net, GATEWAY, HOST);
    carry(net, GATEWAY, THIRD);
    net.run();
    let copy = net.shelf(THIRD).references.pop().unwrap();
    copy.send(note(2)).unwrap();
    for _ in 0..5 {
        carry(net, THIRD, HOST);
        carry(net, HOST, THIRD);
        net.run();
    }
    assert_eq!(net.shelf(HOST).notes, [], "the recipient ran before his giver could know of the gap");
    shed
}

#[test]
fn no_recipient_passes_a_shed_call_until_its_sender_has_heard() {
    let mut net = with_small_inboxes();
    let mut shed = share_behind_a_shed_call(&mut net);
    net.flow();
    assert_eq!(ready(&mut shed).unwrap().unwrap_err().kind(), ErrorKind::Overloaded);
    assert_eq!(net.shelf(HOST).notes, [2]);
}

#[test]
fn a_recipient_outlasts_a_giver_who_never_hears_of_her_shed_call() {
    let mut net = with_small_inboxes();
    let _shed = share_behind_a_shed_call(&mut net);
    net.muted = Some(GATEWAY);
    net.wait(Duration::from_secs(9));
    assert_eq!(net.shelf(HOST).notes, []);
    net.wait(Duration::from_secs(2));
    assert_eq!(net.shelf(HOST).notes, [2]);
}
