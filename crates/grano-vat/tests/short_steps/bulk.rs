//! Work on many rows is done in steps that do not grow with their number.
//!
//! Each operation makes its own rows, does its work, checks the outcome, and returns its longest step.

use std::time::Duration;

use grano_vat::{Cap, Config, Error, ErrorKind, Gate, GateSpec, PEERS_AT_ONCE, Payload, TICK, turn};

use crate::doc::{keep, note};
use crate::net::{GATEWAY, HOST, Net, THIRD, assert_all_broke, calls, ready, results, watch};
use crate::{has_grown, longest_step};

const SECOND: Duration = Duration::from_secs(1);
/// Long enough for a certificate to expire, and for what a break leaves to be swept.
const LINGERING: Duration = Duration::from_secs(45);

/// Each name is an operation, with a number of rows that fills a batch or a slice.
macro_rules! operations {
    ($($name:ident: $rows:expr,)*) => {
        pub const OPERATIONS: &[(&str, fn(&mut Net, usize) -> usize)] = &[$((stringify!($name), $name)),*];

        mod in_short_steps {
            $(#[test]
            fn $name() {
                super::assert_short(super::$name, $rows);
            })*
        }
    };
}

operations! {
    removing_a_tenant_with_many_holders: 2000,
    removing_a_tenant_with_a_full_mailbox: 2000,
    removing_a_ledger_whose_tenants_each_have_few_holders: 640,
    logging_users_out: 2000,
    logging_out_users_who_are_owed_large_replies: 200,
    breaking_a_session_with_many_rows: 5000,
    ending_a_link: 2000,
    cancelling: 10_000,
    revoking_under_watchers: 5000,
    revoking_under_watchers_of_one_reference: 2000,
    reaching_an_expiry: 10_000,
    expiring_certificates: 5000,
    releasing: 10_000,
    losing_a_batch_ahead_of_a_long_line: 10_000,
    losing_a_batch_ahead_of_many_lines: 10_000,
    holding_calls_back_behind_replies: 5000,
    ending_a_congestion: 1000,
}

fn assert_short(operation: fn(&mut Net, usize) -> usize, rows: usize) {
    // All the rows are to reach the host, also when it is muted and can give no more credit.
    let config = Config { credit_pool: 1 << 20, ..Config::default() };
    let [few, many] = [rows, 10 * rows].map(|rows| operation(&mut Net::with(&config), rows));
    println!("{few} -> {many}");
    assert!(!has_grown(few, many), "with ten times {rows} rows, the longest step went from {few} to {many}");
}

fn revoke(gate: &Gate) {
    gate.close(Error::new(ErrorKind::Revoked, "revoked"));
}

/// The host's end of a reference, which is paused until the result is dropped.
fn pause(net: &mut Net, doc: &Cap) -> (Cap, impl Sized + use<>) {
    doc.send(keep(doc)).unwrap();
    net.flow();
    let object = net.shelf(HOST).references.pop().unwrap();
    let pause = object.pause();
    (object, pause)
}

fn removing_a_tenant_with_many_holders(net: &mut Net, rows: usize) -> usize {
    let (users, tenant) = (net.peers(GATEWAY, rows), net.peer(HOST));
    let held = net.ask_each(&users, &tenant, "new");
    let mut watchers = watch(&held);
    net.flow();
    let longest = longest_step(|| {
        tenant.vat().remove_peer(&tenant);
        net.wait(LINGERING);
    });
    assert_all_broke(&mut watchers);
    assert_eq!(tenant.stats().exports, 0);
    longest
}

fn removing_a_tenant_with_a_full_mailbox(net: &mut Net, rows: usize) -> usize {
    let doc = net.ask(GATEWAY, HOST, "new");
    let pages = net.pages(&doc, rows);
    let tenant = pause(net, &doc).0.local_peer().unwrap();
    tenant.throttle(Some(0.0));
    let queued: Vec<_> = pages.iter().map(|page| page.call(Payload::call("ping"))).collect();
    let local = calls(&tenant.root_of(&tenant.vat().contact(), tenant.key()), "ping", rows);
    net.flow();
    let longest = longest_step(|| tenant.vat().remove_peer(&tenant));
    net.wait(SECOND);
    assert!(
        results(queued).chain(results(local)).all(|it| it.unwrap_err().kind() == ErrorKind::NotDelivered)
    );
    longest
}

fn removing_a_ledger_whose_tenants_each_have_few_holders(net: &mut Net, rows: usize) -> usize {
    let (users, tenants) = (net.peers(GATEWAY, rows / PEERS_AT_ONCE), net.peers(HOST, PEERS_AT_ONCE));
    let held = Vec::from_iter(tenants.iter().flat_map(|tenant| net.ask_each(&users, tenant, "new")));
    let mut watchers = watch(&held);
    net.flow();
    let longest = longest_step(|| tenants[0].vat().remove_moved_peers(&tenants));
    net.wait(LINGERING);
    assert_all_broke(&mut watchers);
    assert!(tenants.iter().all(|tenant| tenant.stats().exports == 0));
    longest
}

fn logging_users_out(net: &mut Net, rows: usize) -> usize {
    let (users, tenant) = (net.peers(GATEWAY, rows), net.peer(HOST));
    let held = net.ask_each(&users, &tenant, "new");
    let polls = held.iter().flat_map(|doc| calls(doc, "poll", 1)).collect();
    net.flow();
    let longest = longest_step(|| {
        users.iter().for_each(|user| user.vat().remove_peer(user));
        net.wait(LINGERING);
    });
    assert!(results(polls).all(|result| result.is_err()));
    assert_eq!(tenant.stats().sessions, 0);
    longest
}

/// One of them leaves, while the replies to all wait for the link.
fn logging_out_users_who_are_owed_large_replies(net: &mut Net, rows: usize) -> usize {
    let (users, tenant) = (net.peers(GATEWAY, rows), net.peer(HOST));
    let held = net.ask_each(&users, &tenant, "new");
    net.wait(SECOND);
    net.muted = Some(HOST);
    let reads = held.iter().flat_map(|doc| calls(doc, "large", 1)).collect();
    net.flow();
    let longest = longest_step(|| {
        users[0].vat().remove_peer(&users[0]);
        net.flow();
    });
    net.muted = None;
    net.wait(SECOND);
    assert_eq!(results(reads).filter(Result::is_ok).count(), rows - 1);
    longest
}

fn breaking_a_session_with_many_rows(net: &mut Net, rows: usize) -> usize {
    let (user, tenant) = (net.peers(GATEWAY, 1), net.peer(HOST));
    let doc = net.ask_each(&user, &tenant, "new").remove(0);
    let pages = net.pages(&doc, rows);
    let (mut watchers, polls) = (watch(&pages), calls(&doc, "poll", rows));
    let promises: Vec<_> = (0..rows).map(|_| Cap::promise()).collect();
    promises.iter().for_each(|(promise, _)| doc.send(keep(promise)).unwrap());
    net.wait(SECOND);
    let longest = longest_step(|| {
        user[0].vat().remove_peer(&user[0]);
        net.wait(LINGERING);
    });
    assert_all_broke(&mut watchers);
    assert!(results(polls).all(|result| result.is_err()));
    assert_eq!(tenant.stats().exports, 0);
    longest
}

/// The third node holds a gate of the host's for each row, and then falls silent.
fn ending_a_link(net: &mut Net, rows: usize) -> usize {
    let (users, tenant) = (net.peers(THIRD, rows), net.peer(HOST));
    let shares = net.ask_each(&users, &tenant, "share");
    let (mut watchers, doc) = (watch(&shares), net.ask(HOST, THIRD, "new"));
    net.shelf(HOST).references.push(doc);
    let _lent = net.references(shares.iter().map(|share| share.call(Payload::call("give"))).collect());
    let gate = net.shelf(HOST).gates.last().unwrap().clone();
    net.wait(SECOND);
    net.muted = Some(THIRD);
    revoke(&gate);
    let mut revocation = Box::pin(gate.drained());
    net.flow();
    assert!(ready(&mut revocation).is_none(), "the gate was not lent");
    let longest = longest_step(|| net.wait(LINGERING + 15 * SECOND));
    net.muted = None;
    assert_all_broke(&mut watchers);
    assert!(ready(&mut revocation).is_some() && net.nodes[THIRD].vat.link_stats().iter().all(|it| it.open));
    assert_eq!(tenant.stats().sessions, 0);
    longest
}

fn cancelling(net: &mut Net, rows: usize) -> usize {
    let doc = net.ask(GATEWAY, HOST, "new");
    let _pause = pause(net, &doc);
    let (queued, controls) = turn::with_options(Default::default(), || calls(&doc, "ping", rows));
    net.flow();
    // Those in the middle are furthest from either end of the queue.
    let (first, last) = controls.split_at(rows / 2);
    let longest = longest_step(|| last.iter().chain(first.iter().rev()).for_each(|call| call.cancel()));
    net.flow();
    assert!(results(queued).all(|result| result.unwrap_err().kind() == ErrorKind::Cancelled));
    longest
}

fn revoke_under(net: &mut Net, references: &[Cap]) -> usize {
    let (mut watchers, gate) = (watch(references), net.shelf(HOST).gates.pop().unwrap());
    net.flow();
    let longest = longest_step(|| {
        revoke(&gate);
        net.wait(SECOND);
    });
    assert_all_broke(&mut watchers);
    longest
}

fn revoking_under_watchers(net: &mut Net, rows: usize) -> usize {
    let share = net.ask(GATEWAY, HOST, "share");
    let pages = net.pages(&share, rows);
    revoke_under(net, &pages)
}

fn revoking_under_watchers_of_one_reference(net: &mut Net, rows: usize) -> usize {
    let share = net.ask(GATEWAY, HOST, "share");
    revoke_under(net, &vec![share; rows])
}

/// References behind a gate that expires in 20 s.
fn expiring_pages(net: &mut Net, rows: usize) -> Vec<Cap> {
    let doc = net.ask(GATEWAY, HOST, "new");
    let expires = Some(net.nodes[HOST].vat.now() + 20 * SECOND);
    let gate = Gate::new(GateSpec { expires, is_membrane: true, ..GateSpec::default() });
    let share = pause(net, &doc).0.through(&gate).unwrap();
    net.shelf(HOST).references.push(share);
    let share = net.references(calls(&doc, "give", 1)).remove(0);
    net.pages(&share, rows)
}

#[test]
fn watchers_behind_a_gate_that_will_expire_sleep() {
    let net = &mut Net::new();
    let pages = expiring_pages(net, 100_000);
    let _watchers = watch(&pages);
    net.wait(2 * SECOND);
    for _ in 0..30 {
        net.nodes.iter().for_each(|node| node.pass(TICK));
        assert_eq!(net.nodes.each_ref().map(|node| node.vat.run(usize::MAX)), [0; 3], "jobs of idle nodes");
        net.flow();
    }
}

fn reaching_an_expiry(net: &mut Net, rows: usize) -> usize {
    let pages = expiring_pages(net, rows);
    let mut watchers = watch(&pages);
    net.wait(6 * SECOND);
    let longest = longest_step(|| net.wait(15 * SECOND));
    assert_all_broke(&mut watchers);
    longest
}

fn expiring_certificates(net: &mut Net, rows: usize) -> usize {
    let (user, tenants) = (net.peers(GATEWAY, 1), [HOST, THIRD].map(|node| net.peer(node)));
    let [doc, recipient] = tenants.each_ref().map(|tenant| net.ask_each(&user, tenant, "new").remove(0));
    net.pages(&doc, rows).iter().for_each(|page| recipient.send(keep(page)).unwrap());
    net.wait(SECOND);
    assert_eq!(user[0].stats().certificates, rows);
    let longest = longest_step(|| net.wait(LINGERING));
    assert_eq!((user[0].stats().certificates, tenants[0].stats().exports), (0, rows + 1));
    longest
}

fn releasing(net: &mut Net, rows: usize) -> usize {
    let (user, tenant) = (net.peers(GATEWAY, 1), net.peer(HOST));
    let doc = net.ask_each(&user, &tenant, "new").remove(0);
    let pages = net.pages(&doc, rows);
    let longest = longest_step(|| {
        drop(pages);
        net.wait(SECOND);
    });
    assert_eq!(tenant.stats().exports, 1);
    longest
}

/// Holds back the batches of the first `lost` notes until `behind` more have arrived. They go to each target in turn.
fn lose_batches(net: &mut Net, targets: &[Cap], lost: usize, behind: usize) -> usize {
    net.wait(SECOND);
    let send = |mark: usize| targets[mark % targets.len()].send(note(mark as u32)).unwrap();
    (0..lost).for_each(send);
    let packets: Vec<_> = std::iter::from_fn(|| net.intercept(GATEWAY, HOST)).collect();
    (lost..lost + behind).for_each(send);
    net.flow();
    assert_eq!(net.shelf(HOST).notes, [], "notes passed those that were lost");
    let longest = longest_step(|| {
        packets.iter().for_each(|packet| net.deliver(packet));
        net.run();
    });
    net.flow();
    let mut notes = std::mem::take(&mut net.shelf(HOST).notes);
    notes.sort_by_key(|&mark| mark as usize % targets.len());
    let in_order = (0..targets.len()).flat_map(|first| (first..lost + behind).step_by(targets.len()));
    assert!(notes.into_iter().map(|mark| mark as usize).eq(in_order));
    longest
}

fn losing_a_batch_ahead_of_a_long_line(net: &mut Net, rows: usize) -> usize {
    let doc = net.ask(GATEWAY, HOST, "new");
    lose_batches(net, &[doc], 1, rows)
}

fn losing_a_batch_ahead_of_many_lines(net: &mut Net, rows: usize) -> usize {
    let doc = net.ask(GATEWAY, HOST, "new");
    let pages = net.pages(&doc, 500);
    lose_batches(net, &pages, pages.len(), rows)
}

/// Calls wait at the host while earlier replies cannot leave, and are looked at again on each tick.
fn holding_calls_back_behind_replies(net: &mut Net, rows: usize) -> usize {
    let (users, tenant) = (net.peers(GATEWAY, 20), net.peer(HOST));
    let docs = net.ask_each(&users, &tenant, "new");
    net.muted = Some(HOST);
    let each = |doc| calls(doc, "large", 130).into_iter().chain(calls(doc, "ping", rows / 20));
    let waiting = docs.iter().flat_map(each).collect();
    net.flow();
    assert!(tenant.stats().inbox_messages >= rows);
    let longest = longest_step(|| net.wait(SECOND));
    net.muted = None;
    net.wait(SECOND);
    assert!(results(waiting).all(|result| result.is_ok()));
    longest
}

/// Each user has a call that waits until the link's output has been acknowledged.
fn ending_a_congestion(net: &mut Net, rows: usize) -> usize {
    let (users, tenant) = (net.peers(GATEWAY, rows), net.peer(HOST));
    let docs = net.ask_each(&users, &tenant, "new");
    net.muted = Some(HOST);
    for doc in docs.iter().cycle().take(600) {
        doc.send(Payload::of_bytes([Payload::call("ping").bytes, vec![0; 30 << 10]].concat())).unwrap();
    }
    net.flow();
    let waiting = docs.iter().flat_map(|doc| calls(doc, "ping", 1)).collect();
    net.wait(3 * SECOND);
    assert!(users.iter().all(|user| user.stats().waiting_bytes > 0));
    let acknowledgements: Vec<_> = std::iter::from_fn(|| net.intercept(HOST, GATEWAY)).collect();
    let longest = longest_step(|| {
        acknowledgements.iter().for_each(|packet| net.deliver(packet));
        // The first slices will do. Later ones also grow the link's table of lanes, up to its fixed limit.
        net.nodes[GATEWAY].vat.run(20);
    });
    net.muted = None;
    net.flow();
    assert!(results(waiting).all(|result| result.is_ok()));
    longest
}
