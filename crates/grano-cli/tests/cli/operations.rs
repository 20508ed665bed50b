//! Restarts, drains, new keepers and backups.

use std::collections::BTreeSet;
use std::fs;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use grano::{ErrorKind, Node, Peer, Ticket};
use grano_cli::stock::Document;
use rustix::process::Signal;

use crate::site::{Site, eventually, get};

#[derive(Default)]
struct Load {
    acknowledged: AtomicUsize,
    over: AtomicBool,
}

/// What one writer was told about its lines.
#[derive(Default)]
struct Told {
    saved: Vec<String>,
    unknown: BTreeSet<String>,
}

async fn write_lines(peer: Peer, ticket: Ticket, writer: usize, load: Arc<Load>) -> Told {
    let mut told = Told::default();
    let mut document = peer.open::<Document>(&ticket).await.unwrap();
    for line in (0..).map(|number| format!("{writer} {number}")).take_while(|_| !load.over.load(SeqCst)) {
        match document.append(&line).await {
            Ok(_) => {
                told.saved.push(line);
                load.acknowledged.fetch_add(1, SeqCst);
                continue;
            }
            Err(error) if error.kind() == ErrorKind::OutcomeUnknown => drop(told.unknown.insert(line)),
            Err(error) => assert_eq!(error.kind(), ErrorKind::NotDelivered, "{error}"),
        }
        document = peer.open::<Document>(&ticket).await.expect("some node serves the ticket throughout");
    }
    told
}

#[test]
fn a_rolling_restart_under_load_loses_nothing() {
    const WRITERS: usize = 9;
    let mut site = Site::running(3);
    (0..3).for_each(|node| site.furnish(&format!("node{node}"), "carol", "document", &format!("log{node}")));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(Node::builder().threads(2).start()).unwrap();
    let loads: [Arc<Load>; 3] = Default::default();
    let start = |writer: usize| {
        let ticket = site.read(&format!("log{}.ticket", writer % 3)).parse().unwrap();
        runtime.spawn(write_lines(client.transient_peer(), ticket, writer, loads[writer % 3].clone()))
    };
    let writers: Vec<_> = (0..WRITERS).map(start).collect();
    let every_document_grows = || {
        for load in &loads {
            let target = load.acknowledged.load(SeqCst) + 30;
            eventually("writes are acknowledged", || load.acknowledged.load(SeqCst) >= target);
        }
    };

    for node in 0..3 {
        every_document_grows();
        site.stop(node, Signal::TERM);
        every_document_grows();
        site.start(node);
        site.await_ready(node);
    }
    every_document_grows();
    loads.iter().for_each(|load| load.over.store(true, SeqCst));

    for (writer, task) in writers.into_iter().enumerate() {
        let told = runtime.block_on(task).unwrap();
        let text = site.run(&format!("call log{}.ticket read", writer % 3)).text();
        let own = text.lines().filter(|line| line.starts_with(&format!("{writer} ")));
        let certain: Vec<_> = own.filter(|line| !told.unknown.contains(*line)).collect();
        // Every acknowledged line once and in order, and none that was reported as not delivered.
        assert_eq!(certain, told.saved);
    }
    assert!(site.read("node1.log").contains("the node shut down"), "a stopping node says goodbye");
}

#[test]
fn a_drained_node_lets_a_keeper_serve_until_it_is_undrained() {
    let site = Site::running(3);
    site.furnish("node0", "carol", "document", "plan");
    site.run("drain").text();
    assert_eq!(get(&site.metrics_address(0), "/readyz").unwrap().0, 503);
    site.run("call plan.ticket append elsewhere").text();
    assert_eq!(site.run("status --json").json()["ledgers"][0]["serving_here"], false);
    site.run("ticket list carol").fails(69, "serves this node's tenants");
    site.run("undrain").text();
    site.await_ready(0);
    assert_eq!(site.run("call plan.ticket read").text(), "elsewhere\n");
}

#[test]
fn a_ticket_can_be_revoked_at_the_keeper_while_its_home_is_down() {
    let mut site = Site::running(3);
    site.furnish("node0", "carol", "document", "plan");
    site.stop(0, Signal::TERM);
    site.run("call plan.ticket append elsewhere").text();
    let revoke = |node| site.run(&format!("-c node{node} ticket revoke carol plan.ticket")).code;
    assert_eq!(BTreeSet::from([revoke(1), revoke(2)]), [0, 65].into());
    site.start(0);
    site.await_ready(0);
    site.run("call plan.ticket read").fails(77, "revoked");
}

#[test]
fn a_new_keeper_stands_in_for_a_dead_one() {
    let mut site = Site::running(3);
    site.furnish("node0", "carol", "document", "plan");
    let id = |site: &Site, node| site.run(&format!("id -c node{node}")).text().trim().to_owned();
    site.stop(2, Signal::KILL);
    site.run(&format!("init node3 -a {}", site.address(3))).text();
    site.set(3, "metrics", "false");
    site.set(3, "keeps_for", &format!("[\"{}\"]", id(&site, 0)));
    site.start(3);

    site.run(&format!("keeper replace {} {}", &id(&site, 2)[..12], id(&site, 3))).text();
    let config: toml::Table = site.read("node0/grano.toml").parse().unwrap();
    assert_eq!(config["keepers"], vec![id(&site, 1), id(&site, 3)].into());
    // With both of the first keepers gone, only the new one can make a majority.
    site.stop(1, Signal::KILL);
    eventually("a write commits", || site.run("call plan.ticket append again").code == 0);
    assert!(site.run("call plan.ticket read").text().starts_with("again\n"));
}

#[test]
fn a_node_forced_on_alone_closes_its_grants() {
    let mut site = Site::running(3);
    site.furnish("node0", "carol", "document", "plan");
    site.run("call plan.ticket append kept").text();
    site.run("keeper force --accept-loss").fails(65, "needs no force");
    site.stop(1, Signal::KILL);
    site.stop(2, Signal::KILL);
    eventually("it may be forced", || site.run("keeper force --accept-loss").code == 0);
    assert_eq!(site.run("ticket list carol --json").json()[0]["state"], "closed");
    site.run("call plan.ticket read").fails(77, "closed");
    site.run("ticket reopen carol --all").text();
    assert_eq!(site.run("call plan.ticket read").text(), "kept\n");
}

#[test]
fn two_members_that_restart_without_the_third_go_on_once_both_are_forced() {
    let mut site = Site::running(3);
    site.furnish("node0", "carol", "document", "plan");
    site.run("call plan.ticket append kept").text();
    (0..3).for_each(|node| site.stop(node, Signal::KILL));
    let force = format!("keeper force --accept-loss {}", &site.run("id").text()[..12]);
    for node in [0, 1] {
        site.start(node);
        eventually("it answers", || site.run(&format!("-c node{node} status")).code == 0);
    }
    assert!(site.run(&force).text().contains("on that node too"));
    site.run(&format!("-c node1 {force}")).text();
    eventually("it serves", || site.run("call plan.ticket read").stdout == b"kept\n");
}

/// Backs node 0 up, revokes a ticket and writes a line, then puts the backup in place of its data.
fn go_back_in_time(site: &mut Site, await_serving: fn(&Site, usize)) {
    site.furnish("node0", "carol", "document", "plan");
    site.run("ticket mint carol document plan --out revoked.ticket").text();
    site.run("call plan.ticket append before").text();
    site.run("backup old.backup").text();
    site.run("ticket revoke carol revoked.ticket").text();
    site.run("call plan.ticket append after").text();
    site.run("restore --live old.backup").fails(1, "not empty");
    site.stop(0, Signal::KILL);
    fs::remove_dir_all(site.path("node0/data")).unwrap();
    site.run("restore --live old.backup").text();
    site.start(0);
    await_serving(site, 0);
    site.run("call revoked.ticket read").fails(77, "");
}

#[test]
fn a_restored_node_catches_up_from_its_keepers() {
    let mut site = Site::running(3);
    go_back_in_time(&mut site, Site::await_ready);
    assert_eq!(site.run("call plan.ticket read").text(), "before\nafter\n");
}

#[test]
fn a_restored_node_with_no_keepers_opens_only_the_grants_that_it_is_told_to() {
    let mut site = Site::running(1);
    go_back_in_time(&mut site, Site::await_closed_grants);
    site.run("call plan.ticket read").fails(77, "");
    let grant = site.read("plan.ticket").parse::<Ticket>().unwrap().grant_id();
    site.run(&format!("ticket reopen carol {grant}")).text();
    assert_eq!(get(&site.metrics_address(0), "/readyz").unwrap().0, 200);
    site.run("ticket reopen carol plan.ticket").fails(65, &format!("no closed grant {grant}"));
    assert_eq!(site.run("call plan.ticket read").text(), "before\n");
    site.run("call revoked.ticket read").fails(77, "");
}
