//! Commands that look at the whole fleet, or restart it.

use std::process::Command;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::census::{fleet, key};
use crate::fleet::Writer;
use crate::site::{GRANO, Site, eventually};

/// By each node's number: what is new at its every start, or null.
pub fn runs(site: &Site) -> Vec<Value> {
    let nodes = site.run("fleet status --json").json();
    nodes.as_array().unwrap().iter().map(|node| node["summary"]["run"].clone()).collect()
}

/// Starts a node again as `programN`, which the test may then replace.
pub fn start_by_link(site: &mut Site, node: usize) {
    site.stop(node, Signal::TERM);
    let link = site.path(&format!("program{node}"));
    std::os::unix::fs::symlink(GRANO, &link).unwrap();
    let mut program = Command::new(link);
    program.args(["node", "--supervised"]);
    site.start_as(program, node);
    site.await_ready(node);
}

/// The new program runs that line of shell, and then the real one.
pub fn install(site: &Site, node: usize, line: &str) {
    std::fs::write(site.path("script"), format!("#!/bin/sh\n{line}\nexec {GRANO} \"$@\"\n")).unwrap();
    site.sh(&format!("cp script new && chmod +x new && mv new program{node}"));
}

#[test]
fn status_names_the_nodes_that_are_down_not_ready_or_of_another_mind() {
    let mut site = Site::running(6);
    site.run("-c node3 drain").text();
    site.stop(1, Signal::KILL);
    site.sh(&format!("sed -i /{}/d node4/fleet.toml", key(&site, 1)));
    let mut status = String::new();
    eventually("it has read its file", || {
        status = site.run("fleet status").text();
        status.contains("1 with another list")
    });
    let row = |node| status.lines().find(|line| line.contains(&site.address(node))).unwrap();
    assert!(row(1).contains("NO ANSWER") && row(3).contains("NOT READY: keeper"), "{status}");
    assert!(row(4).contains("list of the fleet differs") && status.contains("6 nodes:"), "{status}");
}

#[test]
fn a_tenant_is_found_from_any_node_even_while_its_home_is_down() {
    let mut site = Site::running(5);
    let carol = site.run("-c node1 tenant add carol --json").json()["key"].clone();
    let find = |site: &Site, name: &str| site.run(&format!("-c node4 tenant find {name} --json"));
    for name in ["carol", &carol.as_str().unwrap()[..12]] {
        let found = &find(&site, name).json()["found"];
        let (home, address) = (key(&site, 1), site.address(1));
        let row =
            json!({ "name": "carol", "key": carol, "home": home, "served_by": home, "address": address });
        assert_eq!(*found, json!([row]));
    }
    find(&site, "dave").fails(65, "no node serves");

    site.stop(1, Signal::KILL);
    eventually("a keeper has her", || find(&site, "carol").code == 0);
    let search = find(&site, "carol").json();
    assert!([2, 3].iter().any(|&node| search["found"][0]["served_by"] == key(&site, node)));
    assert_eq!(search["unasked"], json!([]));
}

#[test]
fn a_search_does_not_say_that_there_is_none_while_a_ledger_is_silent() {
    let mut site = fleet(3, false);
    site.stop(2, Signal::KILL);
    site.run("tenant find carol").fails(69, &key(&site, 2)[..12]);
}

#[test]
fn a_restart_rolls_a_new_program_out_and_loses_no_write() {
    let mut site = Site::running(6);
    start_by_link(&mut site, 2);
    install(&site, 2, "echo $1 $2 >> commands");
    site.furnish("node0", "a", "document", "a");
    site.furnish("node4", "b", "document", "b");
    let (writers, before) = (["a", "b"].map(|name| Writer::start(&site, name)), runs(&site));
    writers.iter().for_each(Writer::goes_on);
    let done = site.run("fleet restart --at-once 2 --json").json();
    assert_eq!((&done["restarted"][5], &done["left_out"]), (&json!(key(&site, 0)), &json!([])));
    assert!(runs(&site).iter().zip(&before).all(|(now, before)| now.is_string() && now != before));
    assert_eq!(site.read("commands"), "node --check\nnode --supervised\n");
    for (writer, name) in writers.into_iter().zip(["a", "b"]) {
        writer.check(&site, &format!("call {name}.ticket read"));
    }
    assert_eq!(site.run("fleet restart --older-than 1h --json").json()["restarted"], json!([]));
}

#[test]
fn a_restart_stops_at_a_program_that_does_not_start() {
    let mut site = Site::running(3);
    start_by_link(&mut site, 1);
    let before = runs(&site);
    install(&site, 1, "echo it lacks a library >&2; exit 1");
    site.run("fleet restart").fails(1, "it lacks a library");
    assert_eq!(runs(&site), before);

    install(&site, 1, "[ $2 = --check ] || exit 1");
    site.run("fleet restart --patience 10s").fails(1, "stopped after 0 nodes, with 2 untouched");
    assert_eq!(runs(&site), [before[0].clone(), Value::Null, before[2].clone()]);
}

#[test]
fn a_node_goes_on_running_if_one_of_its_files_would_keep_it_from_starting() {
    let site = Site::running(3);
    let (before, restart) = (runs(&site), format!("fleet restart {} --patience 10s", site.address(1)));
    for (file, spoil, why) in [
        ("grano.toml", "echo app.colour = 1 >>", "no settings of its own"),
        ("fleet.toml", "echo 'seeds = [' >", "fleet.toml"),
        ("admin.cap", "chmod 644", "admin.cap"),
    ] {
        site.sh(&format!("cp -p node1/{file} sound && {spoil} node1/{file}"));
        assert!(site.run(&restart).fails(1, "it goes on running").contains(why));
        site.run("-c node1 node --check").fails(78, why);
        site.sh(&format!("mv sound node1/{file}"));
        assert_eq!(runs(&site), before);
    }
    site.run("-c node1 node --check").text();
}

#[test]
fn a_keeper_that_is_ready_without_a_ledger_is_named_and_stops_the_restart_of_the_others() {
    let mut site = Site::running(3);
    let (home, keeper) = (key(&site, 1), key(&site, 2));
    site.stop(2, Signal::TERM);
    site.sh(&format!("sed -i /{home}/d node2/fleet.toml"));
    site.set(2, "keeps_for", &format!("[{:?}]", site.run("id").text().trim()));
    site.start(2);
    (0..3).for_each(|node| site.await_ready(node));
    eventually("its home misses it", || {
        site.run("fleet status").text().contains(&format!("ready, but {} lacks", &keeper[..12]))
    });
    let before = runs(&site);
    site.run(&format!("fleet restart {home}"))
        .fails(1, &format!("{} lacks the writes of {}", &keeper[..12], &home[..12]));
    assert_eq!(runs(&site), before);
}

#[test]
fn a_restart_leaves_out_the_nodes_that_share_a_ledger_with_one_that_is_down() {
    let mut site = Site::running(6);
    let before = runs(&site);
    site.stop(3, Signal::TERM);
    let why = site.run("fleet restart").fails(1, "left as they are");
    assert!((1..6).all(|node| why.contains(&format!("  {}: ", &key(&site, node)[..12]))), "{why}");
    let after = runs(&site);
    assert!(after[0] != before[0] && [1, 2, 4, 5].iter().all(|&node| after[node] == before[node]));
}
