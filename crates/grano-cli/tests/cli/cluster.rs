//! `grano cluster up`, and what an operator sees of a running cluster.

use rustix::process::{Pid, Signal, test_kill_process};
use serde_json::Value;

use crate::site::{Site, eventually, first_line, get, signal_and_wait};

/// The supervisor, which takes its nodes with it if the test fails.
struct Cluster {
    supervisor: std::process::Child,
    nodes: Vec<Value>,
}

impl Cluster {
    fn up(site: &Site) -> Self {
        let mut supervisor = site.command("cluster up --dir . --json").spawn().unwrap();
        Self { nodes: serde_json::from_str(&first_line(&mut supervisor)).unwrap(), supervisor }
    }

    fn page(&self, node: usize, path: &str) -> Option<(u16, String)> {
        get(self.nodes[node]["metrics"].as_str().unwrap().split('/').nth(2).unwrap(), path)
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.supervisor.kill().unwrap();
        self.supervisor.wait().unwrap();
    }
}

#[test]
fn a_hand_off_from_a_shell_goes_direct_shows_up_and_outlasts_ctrl_c() {
    let site = Site::empty();
    let mut cluster = Cluster::up(&site);
    site.furnish("node0", "carol", "document", "plan");
    site.furnish("node1", "bob", "bot", "bot");
    site.run("call plan.ticket append 'Ship on Friday.'").text();
    site.run(&format!("call bot.ticket keep {}", site.read("plan.ticket"))).text();
    assert_eq!(site.run("call bot.ticket review_kept").text(), "Reviewed: lines 1, words 3.\n");

    let metric = |node, line| cluster.page(node, "/metrics").unwrap().1.lines().any(|found| found == line);
    assert!(metric(0, "grano_handoffs_redeemed_total 1") && metric(1, "grano_share_wait_seconds_count 1"));
    assert_eq!(cluster.page(2, "/healthz").unwrap().0, 200);
    let top = site.run("top -n 1").text();
    assert!(top.contains("carol") && top.contains(cluster.nodes[1]["address"].as_str().unwrap()), "{top}");

    let bob = site.run("-c node1 tenant list --json").json()[0]["key"].clone();
    let retention = site.run("retention carol --object document/plan --json").json();
    let holder =
        retention["holders"].as_array().unwrap().iter().find(|holder| holder["peer"] == bob).unwrap();
    assert_eq!(holder["grants"][0], site.run("ticket list carol --json").json()[0]["id"]);
    assert_eq!(retention["objects"][0]["type"], "Document");

    assert!(signal_and_wait(&mut cluster.supervisor, Signal::INT).success());
    for (index, node) in cluster.nodes.iter().enumerate() {
        assert!(test_kill_process(Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap()).is_err());
        assert!(site.read(&format!("node{index}/node.log")).trim_end().ends_with("stopped"));
    }
    site.run("cluster up --dir . --nodes 5").fails(2, "a cluster of 3 nodes");

    let mut cluster = Cluster::up(&site);
    assert_eq!(site.run("call plan.ticket read").text(), "Ship on Friday.\nReviewed: lines 1, words 3.\n");
    site.run("call bot.ticket review_kept").fails(1, "");
    cluster.supervisor.kill().unwrap();
    eventually("the nodes have followed their supervisor", || {
        (0..3).all(|node| cluster.page(node, "/healthz").is_none())
    });
}

#[test]
fn a_tenant_moves_between_its_nodes() {
    let site = Site::empty();
    let cluster = Cluster::up(&site);
    site.furnish("node0", "carol", "document", "plan");
    site.run("call plan.ticket append moved").text();
    site.run(&format!("tenant move carol {}", cluster.nodes[1]["address"].as_str().unwrap())).text();
    assert_eq!(site.run("-c node1 tenant list --json").json()[0]["name"], "carol");
    assert_eq!(site.run("call plan.ticket read").text(), "moved\n");
}

#[cfg(feature = "bench")]
#[test]
fn the_demo_tells_its_story_and_keeps_every_promise() {
    let told = Site::empty().run("demo").text();
    for part in
        ["redeemed one certificate", "nothing is lost", "Bob's copy of it", "p99", "P1 kept", "P5 kept"]
    {
        assert!(told.contains(part), "no {part:?} in:\n{told}");
    }
}
