//! `fleet restart` ends no node, and stops no two members of a ledger together.

use std::net::TcpListener;
use std::process::Stdio;

use grano::Node;
use rustix::process::Signal;

use crate::overview::{install, runs, start_by_link};
use crate::site::{Site, eventually};

#[test]
fn two_commands_at_once_stop_one_member_at_a_time() {
    let mut site = Site::running(3);
    for node in [1, 2] {
        start_by_link(&mut site, node);
        (0..3).for_each(|node| site.await_ready(node));
        // Both checks end together, and a node is then down for long enough to be seen.
        let check = format!(
            "touch checked{node}; for _ in $(seq 200); do [ -e checked1 -a -e checked2 ] || sleep 0.05; done"
        );
        let other = 3 - node;
        let is_down = format!("grep -q 'restarting, as' node{other}.log && [ ! -e up{other} ]");
        let start = format!("sleep 2; {is_down} && touch together; touch up{node}");
        install(&site, node, &format!("if [ $2 = --check ]; then {check}; else {start}; fi"));
    }
    let before = runs(&site);
    let restart =
        |node| site.command(&format!("fleet restart {}", site.address(node))).stderr(Stdio::null()).spawn();
    let outcomes = [1, 2].map(restart).map(|command| command.unwrap().wait().unwrap().success());
    assert!(!site.path("together").exists() && outcomes.contains(&true));
    let after = runs(&site);
    assert_eq!([1, 2].map(|node| after[node] != before[node]), outcomes);
}

#[test]
fn nodes_that_have_come_to_share_a_ledger_do_not_restart_together() {
    let mut site = Site::running(7);
    [1, 2, 5].into_iter().for_each(|node| start_by_link(&mut site, node));
    install(
        &site,
        1,
        "[ $2 = --check ] && touch began && for _ in $(seq 500); do [ -e added ] || sleep 0.05; done",
    );
    let start = "[ $2 = --check ] || { mkdir down || touch together; sleep 2; rm -rf down; }";
    [2, 5].into_iter().for_each(|node| install(&site, node, start));
    let [first, second, third, new] = [1, 2, 5, 7].map(|node| site.address(node));
    let mut restart =
        site.command(&format!("fleet restart --at-once 2 {first} {second} {third}")).spawn().unwrap();
    eventually("it has begun", || site.path("began").exists());
    site.run(&format!("fleet add node7 -a {new} --keeper {second} --keeper {third}")).text();
    site.set(7, "threads", "2");
    site.start(7);
    eventually("its keepers have joined", || {
        let status = site.run("-c node7 status --json");
        status.code == 0 && status.json()["ledgers"][0]["members"].as_array().unwrap().len() == 2
    });
    site.sh("touch added");
    assert!(restart.wait().unwrap().success() && !site.path("together").exists());
}

#[test]
fn a_node_goes_on_running_if_a_new_setting_would_keep_it_from_starting() {
    let site = Site::running(3);
    let (before, restart) = (runs(&site), format!("fleet restart {} --patience 10s", site.address(1)));
    let (config, free, taken) = (site.read("node1/grano.toml"), site.address(8), site.address(9));
    let _other_program = TcpListener::bind(&taken).unwrap();
    for (key, value, why) in [
        (
            "ocapn",
            format!("{{ listen = {free:?}, tls_certificate = 'no.pem', tls_key = 'no.key' }}"),
            "ocapn",
        ),
        ("witness_file", "'missing/witness'".into(), "missing/witness"),
        ("metrics", format!("{taken:?}"), "metrics"),
        ("listen", format!("{taken:?}"), "cannot listen"),
        ("advertise", format!("[{free:?}, 'wss://']"), "wss://"),
    ] {
        site.set(1, key, &value);
        let refusal = site.run(&restart).fails(1, "it goes on running");
        assert!(refusal.contains(why) && runs(&site) == before, "{refusal}");
        std::fs::write(site.path("node1/grano.toml"), &config).unwrap();
    }
    site.run(&restart).text();
}

#[test]
fn a_command_waits_for_a_node_that_is_opening_its_data() {
    let mut site = Site::running(1);
    site.stop(0, Signal::TERM);
    let mut command = None;
    // A node of the library listens as one that is starting does, with no admin object.
    site.with_library(Node::builder(), async |node| {
        command = Some(site.command("status").stderr(Stdio::null()).spawn().unwrap());
        while node.link_stats().is_empty() {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        Ok(())
    });
    site.start(0);
    assert!(command.unwrap().wait_with_output().unwrap().status.success());
}
