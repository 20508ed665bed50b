//! Nodes that are down while the fleet changes, and catch up by themselves.

use std::time::{Duration, Instant};

use rustix::process::{Signal, kill_process};
use serde_json::json;

use crate::census::{fleet, key};
use crate::fleet::add;
use crate::site::{Site, eventually};

const PROMISED: Duration = Duration::from_secs(10);
/// Long enough for each node to have compared with several others.
const SETTLED: Duration = Duration::from_secs(10);

fn lists(site: &Site, node: usize, key: &str) -> bool {
    site.read(&format!("node{node}/fleet.toml")).contains(key)
}

#[track_caller]
fn soon(what: &str, holds: impl FnMut() -> bool) {
    let start = Instant::now();
    eventually(what, holds);
    assert!(start.elapsed() < PROMISED, "{what} only after {:?}", start.elapsed());
}

fn wipe(site: &mut Site, node: usize) {
    site.stop(node, Signal::INT);
    site.sh(&format!("rm -r node{node}/data node{node}/admin.*"));
}

#[test]
fn a_node_that_was_down_hears_of_a_newcomer_while_another_is_down() {
    let mut site = fleet(4, false);
    site.stop(1, Signal::KILL);
    let added = site.run(&format!("fleet add node4 -a {} --json", site.address(4))).json();
    assert_eq!(added["silent"], json!([key(&site, 1)]));
    add(&mut site, 0, 4, 4);
    site.run(&format!("-c node3 tenant move carol {}", site.address(4))).text();

    // The node that made the change is gone too.
    site.stop(0, Signal::KILL);
    site.start(1);
    let newcomer = key(&site, 4);
    soon("it has heard", || lists(&site, 1, &newcomer));
    site.await_ready(1);
    site.run(&format!("-c node4 tenant move carol {}", site.address(1))).text();
    let tree = site.run("-c node1 ticket tree carol").fails(1, &key(&site, 0));
    assert!((1..5).all(|node| !tree.contains(&key(&site, node))), "{tree}");
}

#[test]
fn a_node_that_was_frozen_hears_of_a_newcomer_and_a_retirement() {
    let mut site = fleet(5, false);
    kill_process(site.pid(1), Signal::STOP).unwrap();
    add(&mut site, 2, 5, 5);
    let [retired, newcomer] = [0, 5].map(|node| key(&site, node));
    site.run(&format!("fleet retire {retired}")).text();
    site.stop(0, Signal::KILL);
    kill_process(site.pid(1), Signal::CONT).unwrap();
    soon("it has heard", || lists(&site, 1, &newcomer) && !lists(&site, 1, &retired));
    // The newcomer has become a seed.
    assert_eq!(site.read("node1/fleet.toml"), site.read("node2/fleet.toml"));
    assert_eq!(site.run("-c node1 fleet list --json").json()["nodes"], json!([]));
}

#[test]
fn nodes_that_are_added_on_both_sides_of_an_outage_come_to_know_each_other() {
    let mut site = fleet(4, false);
    for (up, down, new) in [([0, 1], [2, 3], 4), ([2, 3], [0, 1], 5)] {
        down.into_iter().for_each(|node| site.stop(node, Signal::INT));
        if new == 5 {
            up.into_iter().for_each(|node| site.start(node));
            up.into_iter().for_each(|node| site.await_ready(node));
        }
        site.run(&format!("-c node{} fleet add node{new} -a {}", up[0], site.address(new))).text();
    }
    assert!(!lists(&site, 2, &key(&site, 4)));
    for node in [4, 5] {
        site.set(node, "metrics", &format!("{:?}", site.metrics_address(node)));
    }
    [0, 1, 4, 5].into_iter().for_each(|node| site.start(node));
    let keys = Vec::from_iter((0..6).map(|node| key(&site, node)));
    eventually("all list all", || (0..6).all(|node| keys.iter().all(|key| lists(&site, node, key))));
}

#[test]
fn a_machine_that_is_rebuilt_from_an_old_folder_catches_up() {
    let mut site = fleet(4, false);
    let (safe_copy, retired) = (site.read("node1/fleet.toml"), key(&site, 0));
    add(&mut site, 0, 4, 4);
    site.run(&format!("fleet retire {retired}")).text();
    wipe(&mut site, 1);
    std::fs::write(site.path("node1/fleet.toml"), safe_copy).unwrap();
    site.start(1);
    let newcomer = key(&site, 4);
    soon("it has heard", || lists(&site, 1, &newcomer) && !lists(&site, 1, &retired));
}

#[test]
fn a_change_that_is_undone_in_every_file_is_not_made_again() {
    let mut site = fleet(4, false);
    let (first, retired) = (site.read("node1/fleet.toml"), key(&site, 0));
    site.run(&format!("fleet retire {retired}")).text();
    site.run(&format!("-c node1 fleet add node4 -a {}", site.address(4))).text();
    // Node 1 forgets both changes, so they would be news to it.
    wipe(&mut site, 1);
    [0, 2, 3].into_iter().for_each(|node| site.stop(node, Signal::INT));
    for node in 1..4 {
        std::fs::write(site.path(&format!("node{node}/fleet.toml")), &first).unwrap();
        site.start(node);
    }
    (1..4).for_each(|node| site.await_ready(node));
    std::thread::sleep(SETTLED);
    (1..4).for_each(|node| assert_eq!(site.read(&format!("node{node}/fleet.toml")), first));
}

#[test]
fn a_retirement_that_nobody_has_heard_of_fails_until_it_is_repeated() {
    let mut site = fleet(3, false);
    let retire = format!("-c node1 fleet retire {}", key(&site, 1));
    [0, 2].into_iter().for_each(|node| site.stop(node, Signal::INT));
    site.run(&retire).fails(1, "no other node has heard");
    site.start(0);
    site.await_ready(0);
    eventually("it is told", || site.run(&retire).code == 0);
    assert!(!lists(&site, 0, &key(&site, 1)));
}

#[test]
fn a_tree_is_gathered_by_a_seed_or_without_one_and_names_the_silent() {
    let mut site = fleet(8, false);
    let [sixth, eighth] = [5, 7].map(|node| key(&site, node));
    site.furnish("node6", "dave", "document", "notes");
    std::thread::sleep(SETTLED);
    let links = |site: &Site| site.run("-c node6 status --json").json()["links"].to_string();
    assert!(site.run("-c node6 ticket tree dave").text().contains("notes"));
    assert!(!links(&site).contains(&sixth));

    site.stop(7, Signal::KILL);
    site.run("-c node6 ticket tree dave").fails(1, &format!("re-shares: node {eighth} has not answered"));
    (0..5).for_each(|node| site.stop(node, Signal::KILL));
    let why = site.run("-c node6 ticket tree dave").fails(1, &eighth);
    assert!((0..5).all(|node| why.contains(&key(&site, node))) && !why.contains(&sixth), "{why}");
}
