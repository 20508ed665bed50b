//! Tenants that move, and nodes that join and retire.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread::JoinHandle;
use std::time::Duration;

use grano::{Node, Ticket};
use grano_cli::stock::Document;
use rustix::process::Signal;

use crate::site::{Site, eventually};

/// Appends to one document through one ticket, which knows no seed but its own.
pub struct Writer {
    is_done: Arc<AtomicBool>,
    count: Arc<AtomicUsize>,
    /// Gives each acknowledged line, and the number that it was given.
    thread: JoinHandle<Vec<(String, u64)>>,
}

impl Writer {
    pub fn start(site: &Site, name: &str) -> Self {
        let ticket: Ticket = site.read(&format!("{name}.ticket")).parse().unwrap();
        let (is_done, count) = (Arc::<AtomicBool>::default(), Arc::<AtomicUsize>::default());
        let (stop, counter) = (is_done.clone(), count.clone());
        let writing = async move {
            let node = Node::builder().threads(1).start().await.unwrap();
            let (document, mut lines) = (node.transient_peer().keep_open::<Document>(&ticket), Vec::new());
            for line in (0u64..).map(|it| it.to_string()).take_while(|_| !stop.load(SeqCst)) {
                if let Ok(number) = document.get().await.unwrap().append(&line).await {
                    lines.push((line, number));
                    counter.fetch_add(1, SeqCst);
                }
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            lines
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        Self { is_done, count, thread: std::thread::spawn(move || runtime.block_on(writing)) }
    }

    pub fn goes_on(&self) {
        let before = self.count.load(SeqCst);
        eventually("a writer goes on", || self.count.load(SeqCst) > before + 1);
    }

    /// `read` is the command that gives the document's text.
    pub fn check(self, site: &Site, read: &str) {
        self.goes_on();
        self.is_done.store(true, SeqCst);
        let (acknowledged, text) = (self.thread.join().unwrap(), site.run(read).text());
        let lines = Vec::from_iter(text.lines());
        for (line, number) in acknowledged {
            assert_eq!(lines.get(number as usize - 1), Some(&&*line));
        }
    }
}

pub fn add(site: &mut Site, by: usize, node: usize, address: usize) {
    site.run(&format!("-c node{by} fleet add node{node} -a {}", site.address(address))).text();
    site.set(node, "metrics", &format!("\"{}\"", site.metrics_address(node)));
    site.set(node, "threads", "2");
    site.start(node);
    site.await_ready(node);
}

fn tenants(site: &Site, node: usize) -> usize {
    site.run(&format!("-c node{node} tenant list --json")).json().as_array().unwrap().len()
}

#[test]
fn every_node_is_replaced_under_load_and_no_write_or_ticket_is_lost() {
    let mut site = Site::running(3);
    let names = ["a", "b", "c", "d", "e", "f"];
    for (index, name) in names.iter().enumerate() {
        site.furnish(&format!("node{}", index % 3), name, "document", name);
    }
    site.run("ticket mint a document a --out revoked.ticket").text();
    site.run("ticket revoke a revoked.ticket").text();
    let writers = names.map(|name| Writer::start(&site, name));
    site.run(&format!("fleet retire {}", site.address(0))).fails(1, "add one first");
    assert_eq!(tenants(&site, 0), 2);

    // The last newcomer takes the first node's address.
    for (old, address) in [(0, 3), (1, 4), (2, 0)] {
        add(&mut site, old, old + 3, address);
        site.run(&format!("-c node{old} fleet retire {}", site.address(old))).text();
        site.stop(old, Signal::KILL);
        std::fs::remove_dir_all(site.path(&format!("node{old}"))).unwrap();
        writers.iter().for_each(Writer::goes_on);
        (old + 1..old + 4).for_each(|node| site.await_ready(node));
    }
    assert_eq!((3..6).map(|node| tenants(&site, node)).sum::<usize>(), names.len());

    // Each new node has keepers that can take over, and files that say so.
    site.stop(3, Signal::KILL);
    writers.iter().for_each(Writer::goes_on);
    (4..6).for_each(|node| site.stop(node, Signal::KILL));
    (3..6).for_each(|node| site.start(node));
    (3..6).for_each(|node| site.await_ready(node));
    let fleet = site.run("-c node3 fleet list").text();
    assert_eq!((fleet.lines().count(), &fleet), (4, &site.run("-c node5 fleet list").text()));
    for (writer, name) in writers.into_iter().zip(names) {
        writer.check(&site, &format!("call {name}.ticket read"));
    }
    site.run("call revoked.ticket read").fails(77, "revoked");
}

#[test]
fn a_lost_node_is_retired_by_the_keeper_that_serves_it() {
    let mut site = Site::running(4);
    ["a", "b", "c"].into_iter().for_each(|name| site.furnish("node0", name, "document", name));
    let writer = Writer::start(&site, "a");
    writer.goes_on();
    site.stop(0, Signal::KILL);
    writer.goes_on();
    let keeper = (1..3).find(|&node| tenants(&site, node) == 3).unwrap();
    site.run(&format!("-c node3 fleet retire {}", site.address(0))).fails(65, "the keeper that serves");
    site.run(&format!("-c node{keeper} fleet retire {}", site.address(0))).text();
    for node in 1..4 {
        site.await_ready(node);
        assert_eq!(tenants(&site, node), 1);
        assert!(
            !(site.read(&format!("node{node}/grano.toml")) + &site.read(&format!("node{node}/fleet.toml")))
                .contains(&site.address(0))
        );
    }
    writer.check(&site, "call a.ticket read");
}

#[test]
fn spares_replace_both_keepers_under_load_and_refill_a_home_that_has_lost_its_disk() {
    let mut site = Site::running(5);
    let spares = [3, 4].map(|node| site.run(&format!("-c node{node} id")).text().trim().to_owned());
    site.stop(0, Signal::TERM);
    site.set(0, "spares", &format!("{spares:?}"));
    site.set(0, "spare_after", "\"5s\"");
    site.start(0);
    site.await_ready(0);
    site.furnish("node0", "a", "document", "a");
    let writer = Writer::start(&site, "a");
    for keeper in [1, 2] {
        site.stop(keeper, Signal::KILL);
        let replaced = || site.read("node0.log").matches("a spare has taken the place").count();
        eventually("a spare steps in", || replaced() == keeper);
        writer.goes_on();
    }
    site.stop(0, Signal::KILL);
    writer.goes_on();
    // Its file still names the dead keepers.
    std::fs::remove_dir_all(site.path("node0/data")).unwrap();
    site.start(0);
    eventually("the home serves", || site.run("tenant add b").code == 0);
    writer.check(&site, "call a.ticket read");
}

#[test]
fn a_tenant_moves_with_one_command_and_a_mistake_changes_nothing() {
    let site = Site::running(3);
    site.furnish("node0", "carol", "document", "plan");
    site.run("-c node2 tenant add carol").text();
    let (writer, to) =
        (Writer::start(&site, "plan"), |node| format!("tenant move carol {}", site.address(node)));
    site.run(&to(0)).fails(65, "is the home");
    site.run(&to(2)).fails(65, "has a peer named");
    site.run(&to(9)).fails(65, "not one node of the fleet");
    site.run("tenant force carol --accept-loss").fails(65, "is arriving");
    site.run(&to(1)).text();
    site.run("tenant add carol").fails(65, "has moved to node");
    site.run("ticket revoke carol plan.ticket").fails(65, "has moved to node");
    writer.check(&site, "call plan.ticket read");
    site.run("-c node1 ticket revoke carol plan.ticket").text();
    site.run("call plan.ticket read").fails(77, "revoked");
}
