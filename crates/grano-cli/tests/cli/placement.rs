//! Tenants that are added to the fleet from any node, and spread over it.

use std::collections::BTreeMap;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::{JoinHandle, scope, sleep};
use std::time::Duration;

use futures_util::future::try_join_all;
use grano::{Node, Ticket};
use grano_cli::stock::Document;
use rustix::process::{Signal, kill_process};
use serde_json::Value;

use crate::census::key;
use crate::fleet::add;
use crate::site::{Site, eventually};

/// On a busy machine any node's messages may wait, so only a test that starves one says which are full.
const FILL: &str = "fleet rebalance --watch 1s --long-wait 1h --json";

/// Each tenant's name, and the nodes that serve one of that name.
fn census(site: &Site, nodes: impl IntoIterator<Item = usize>) -> BTreeMap<String, Vec<usize>> {
    let mut all = BTreeMap::<_, Vec<_>>::new();
    for node in nodes {
        for tenant in site.run(&format!("-c node{node} tenant list --json")).json().as_array().unwrap() {
            all.entry(tenant["name"].as_str().unwrap().to_owned()).or_default().push(node);
        }
    }
    all
}

/// How many each node has. It fails unless each of that many tenants has one home.
fn counts<const N: usize>(site: &Site, tenants: usize) -> [usize; N] {
    let all = census(site, 0..N);
    assert!(all.len() == tenants && all.values().all(|homes| homes.len() == 1), "{all:?}");
    std::array::from_fn(|node| all.values().filter(|homes| homes[0] == node).count())
}

/// Gives each tenant a document, and returns their tickets.
fn import(site: &Site, options: &str, tenants: std::ops::Range<usize>) -> Vec<Ticket> {
    let list = String::from_iter(tenants.map(|number| format!("user{number}/document/notes\n")));
    std::fs::write(site.path("list"), list).unwrap();
    site.sh("rm -f tickets");
    site.run(&format!("tenant import list --out tickets {options}")).text();
    site.read("tickets").lines().map(|line| line.split_once('\t').unwrap().1.parse().unwrap()).collect()
}

/// Appends through references that are opened once. Any error, and any line that is lost or repeated, fails the test.
struct Writers(Arc<AtomicBool>, JoinHandle<grano::Result<()>>);

impl Writers {
    fn start(tickets: Vec<Ticket>) -> Self {
        let (is_done, (opened, all_opened)) = (Arc::<AtomicBool>::default(), std::sync::mpsc::channel());
        let stop = is_done.clone();
        let writing = async move {
            let node = Node::builder().threads(1).start().await?;
            let peer = node.transient_peer();
            let documents =
                try_join_all(tickets.iter().map(async |it| peer.open::<Document>(it).await)).await?;
            opened.send(()).unwrap();
            let write = async |document: &grano::Ref<Document>| {
                for line in 1.. {
                    let is_last = stop.load(SeqCst);
                    assert_eq!(document.append("a line").await?, line);
                    if is_last {
                        break;
                    }
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
                Ok(())
            };
            try_join_all(documents.iter().map(write)).await.map(drop)
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let thread = std::thread::spawn(move || runtime.block_on(writing));
        all_opened.recv().unwrap();
        Self(is_done, thread)
    }

    fn check(self) {
        self.0.store(true, SeqCst);
        self.1.join().unwrap().unwrap();
    }
}

#[test]
fn a_name_gets_one_tenant_from_every_node_at_once_even_while_its_home_is_down() {
    let mut site = Site::running(5);
    let add_everywhere = |site: &Site, nodes: &[usize], name: &str| -> Value {
        let mut answers = scope(|scope| {
            let add =
                |node| move || site.run(&format!("-c node{node} tenant add {name} --fleet --json")).json();
            let threads = Vec::from_iter(nodes.iter().map(|node| scope.spawn(add(node))));
            Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()))
        });
        answers.dedup_by_key(|answer| answer["key"].clone());
        assert_eq!(answers.len(), 1, "{answers:?}");
        answers.remove(0)
    };
    let carol = add_everywhere(&site, &[0, 1, 2, 3, 4], "carol");
    let home = (0..5).find(|&node| carol["home"] == key(&site, node)).unwrap();
    site.stop(home, Signal::KILL);
    let others = Vec::from_iter((0..5).filter(|&node| node != home));
    assert_eq!(add_everywhere(&site, &others, "carol")["key"], carol["key"]);
    let dave = add_everywhere(&site, &others, "dave");
    site.start(home);
    site.await_ready(home);
    assert_eq!(add_everywhere(&site, &[home], "dave")["key"], dave["key"]);
    counts::<5>(&site, 2);
    site.run("tenant add a/b --fleet").fails(65, "a name is");
}

#[test]
fn a_list_is_spread_over_the_fleet_and_can_be_repeated() {
    let site = Site::running(3);
    let tickets = import(&site, "--fleet", 0..60);
    let counts_at_first = counts::<3>(&site, 60);
    assert!(counts_at_first.iter().all(|&count| count > 0), "{counts_at_first:?}");
    site.run(&format!("call {} append once", tickets[7])).text();
    let again = import(&site, "--fleet -c node2", 0..60);
    assert_eq!(site.run(&format!("call {} read", again[7])).text().trim(), "once");
    assert_eq!(counts(&site, 60), counts_at_first);
}

#[test]
fn a_rebalance_fills_a_new_node_and_breaks_no_reference() {
    let mut site = Site::running(3);
    let tickets = (0..3).flat_map(|node| import(&site, &format!("-c node{node}"), 4 * node..4 * node + 4));
    let tickets = Vec::from_iter(tickets);
    assert_eq!(site.run(FILL).json()["moves"], Value::Array(Vec::new()));
    add(&mut site, 0, 3, 3);
    let plan = site.run("fleet rebalance --dry-run --watch 1s --long-wait 1h").text();
    assert!(plan.contains("these moves: 3.") && counts(&site, 12) == [4, 4, 4, 0], "{plan}");

    let writers = Writers::start(tickets);
    let report = site.run(FILL).json();
    writers.check();
    assert!(counts::<4>(&site, 12)[3] > 0, "{report}");
    site.stop(2, Signal::KILL);
    let report = site.run("fleet rebalance --dry-run --watch 1s").text();
    assert!(report.lines().any(|it| it.starts_with(&site.address(2)) && it.contains("LEFT OUT")), "{report}");
}

#[test]
fn a_rebalance_leaves_tenants_whose_references_would_break_unless_it_is_told() {
    let site = Site::running(3);
    let tickets = import(&site, "", 0..6);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let holding = async {
        let node = Node::builder().threads(1).start().await?;
        let peer = node.transient_peer();
        // A facet does not follow.
        let readers =
            try_join_all(tickets.iter().map(async |it| peer.open::<Document>(it).read_only().await)).await?;
        Ok::<_, grano::Error>((readers, peer, node))
    };
    let (readers, _peer, _node) = runtime.block_on(holding).unwrap();
    let report = site.run(FILL).json();
    assert!(report["spared"].as_u64() > Some(0) && counts(&site, 6) == [6, 0, 0], "{report}");
    assert!(readers.iter().all(|it| grano::Ref::failure(it).is_none()));
    site.run(&format!("{FILL} --break-references")).text();
    assert!(counts::<3>(&site, 6)[0] < 6);
}

#[test]
fn rebalances_that_run_together_or_are_killed_give_no_tenant_two_homes() {
    let mut site = Site::running(3);
    let writers = Writers::start(import(&site, "", 0..24));
    let start =
        |site: &Site, node| site.command(&format!("-c node{node} {FILL}")).stderr(Stdio::null()).spawn();
    let mut killed = start(&site, 1).unwrap();
    eventually("it has begun to move them", || site.read("node0.log").contains("a peer has moved"));
    killed.kill().and_then(|()| killed.wait()).unwrap();
    add(&mut site, 0, 3, 3);
    for command in [0, 1, 2].map(|node| start(&site, node).unwrap()) {
        command.wait_with_output().unwrap();
    }
    writers.check();
    assert!(counts::<4>(&site, 24).iter().all(|&count| count > 0));
}

#[test]
fn a_rebalance_relieves_a_node_that_seldom_gets_a_core() {
    let site = Site::running(3);
    (0..3).for_each(|node| drop(import(&site, &format!("-c node{node}"), 6 * node..6 * node + 6)));
    let (starved, is_done) = (site.pid(1), AtomicBool::new(false));
    let report = scope(|scope| {
        // As a CPU quota does.
        scope.spawn(|| {
            while !is_done.load(SeqCst) {
                for (signal, millis) in [(Signal::STOP, 300), (Signal::CONT, 200)] {
                    kill_process(starved, signal).unwrap();
                    sleep(Duration::from_millis(millis));
                }
            }
        });
        let report = site.run("fleet rebalance --watch 2s --long-wait 50ms --json");
        is_done.store(true, SeqCst);
        report.json()
    });
    let moves = report["moves"].as_array().unwrap();
    assert!(moves.iter().all(|it| it["from"] == site.address(1) && it["why"] == "relieve"), "{report}");
    let relieved = counts::<3>(&site, 18);
    assert!(relieved[1] < 3, "{report}");
    site.run(FILL).text();
    assert_eq!(counts(&site, 18), relieved);
}
