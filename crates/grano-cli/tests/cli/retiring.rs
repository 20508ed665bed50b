//! Changes to the fleet that meet each other, or that a node misses.

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::census::{fleet, key};
use crate::site::{Site, eventually};

#[test]
fn a_new_nodes_keeper_retires_only_once_it_is_replaced_and_the_command_can_be_repeated() {
    let mut site = Site::running(4);
    let [first, second, new] = [1, 2, 4].map(|node| site.address(node));
    site.run(&format!("fleet add node4 -a {new} --keeper {first} --keeper {second}")).text();
    let retire = format!("-c node2 fleet retire {second}");
    site.run(&retire).fails(1, &format!("{} cannot do without it", key(&site, 4)));

    site.set(4, "metrics", &format!("{:?}", site.metrics_address(4)));
    site.set(4, "threads", "2");
    site.start(4);
    (0..5).for_each(|node| site.await_ready(node));
    site.run(&retire).text();
    assert!(!site.read("node4/grano.toml").contains(&second));
    site.stop(2, Signal::KILL);
    site.start(2);
    eventually("it runs", || site.run("-c node2 status").code == 0);
    site.run(&retire).text();
}

#[test]
fn both_keepers_of_a_node_retire_at_once() {
    let mut site = Site::running(6);
    let [first, heir, second, new] = [0, 1, 3, 6].map(|node| site.address(node));
    site.run(&format!("fleet add node6 -a {new} --keeper {first} --keeper {second}")).text();
    site.set(6, "metrics", &format!("{:?}", site.metrics_address(6)));
    site.set(6, "threads", "2");
    site.start(6);
    (0..7).for_each(|node| site.await_ready(node));
    // Each proposes the same node for its place.
    let retire =
        |node| site.run(&format!("-c node{node} fleet retire {} --to {heir}", key(&site, node))).text();
    std::thread::scope(|scope| [0, 3].into_iter().for_each(|node| _ = scope.spawn(move || retire(node))));
    let config = site.read("node6/grano.toml");
    assert!(config.contains(&heir) && !config.contains(&first) && !config.contains(&second), "{config}");
    site.await_ready(6);
}

#[test]
fn a_node_that_is_no_seed_hears_of_anothers_new_address() {
    let mut site = fleet(3, false);
    let [seed, first, second] = [0, 1, 2].map(|node| format!("{}@{}", key(&site, node), site.address(node)));
    for node in 0..3 {
        site.stop(node, Signal::INT);
        let list = format!("seeds = [{seed:?}]\nnodes = [{first:?}, {second:?}]");
        std::fs::write(site.path(&format!("node{node}/fleet.toml")), list).unwrap();
    }
    (0..3).for_each(|node| site.start(node));
    (0..3).for_each(|node| site.await_ready(node));
    site.run(&format!("-c node1 readdress {}", site.address(5))).text();
    eventually("a tenant moves there", || {
        site.run(&format!("-c node2 tenant move carol {}", key(&site, 1))).code == 0
    });
}

#[test]
fn a_spare_that_is_rebuilt_from_an_old_folder_agrees_again() {
    let mut site = Site::running(4);
    let (safe_copy, spare) = (site.read("node3/grano.toml"), site.run("-c node3 id").text());
    site.stop(0, Signal::TERM);
    site.set(0, "spares", &format!("[{:?}]", spare.trim()));
    site.start(0);
    eventually("the spare agrees", || site.read("node3/grano.toml") != safe_copy);
    site.await_ready(0);
    site.stop(3, Signal::TERM);
    std::fs::write(site.path("node3/grano.toml"), &safe_copy).unwrap();
    site.start(3);
    eventually("the spare agrees again", || site.read("node3/grano.toml") != safe_copy);
}

#[test]
fn a_keeper_that_is_rebuilt_from_an_old_folder_gets_its_ledger_again() {
    let mut site = Site::running(4);
    let (safe_copy, [first, second, new]) =
        (site.read("node3/grano.toml"), [2, 3, 4].map(|it| site.address(it)));
    site.run(&format!("fleet add node4 -a {new} --keeper {first} --keeper {second}")).text();
    site.set(4, "metrics", &format!("{:?}", site.metrics_address(4)));
    site.set(4, "threads", "2");
    site.start(4);
    (0..5).for_each(|node| site.await_ready(node));
    site.furnish("node4", "carol", "document", "plan");
    for (line, loses_data) in [("first", false), ("second", true)] {
        site.stop(3, Signal::KILL);
        site.run(&format!("call plan.ticket append {line}")).text();
        std::fs::write(site.path("node3/grano.toml"), &safe_copy).unwrap();
        if loses_data {
            site.sh("rm -r node3/data node3/admin.*");
        }
        site.start(3);
        eventually("it agrees again", || site.read("node3/grano.toml").contains(&new));
        eventually("all have every write", || {
            let nodes = site.run("fleet status --json").json();
            let is_whole =
                |it: &Value| it["summary"]["absent"] == json!([]) && it["summary"]["trouble"].is_null();
            nodes.as_array().unwrap().iter().all(is_whole)
        });
    }
    // The other keeper cannot serve without it.
    site.stop(4, Signal::KILL);
    assert_eq!(site.run("call plan.ticket read").text().trim(), "first\nsecond");
}

#[test]
fn a_node_that_was_down_hears_of_a_retirement() {
    let mut site = fleet(3, false);
    let leaving = key(&site, 0);
    site.stop(1, Signal::INT);
    let retired = site.run(&format!("fleet retire {leaving} --json")).json();
    assert_eq!(retired["silent"], json!([key(&site, 1)]));
    site.stop(0, Signal::KILL);
    site.start(1);
    eventually("it has heard", || !site.read("node1/fleet.toml").contains(&leaving));
}

#[test]
fn a_node_hears_of_a_retirement_that_the_one_which_added_it_had_missed() {
    let mut site = fleet(4, false);
    let leaving = key(&site, 0);
    site.stop(1, Signal::INT);
    assert_eq!(site.run(&format!("fleet retire {leaving} --json")).json()["silent"], json!([key(&site, 1)]));
    site.stop(0, Signal::KILL);
    // Nobody is there to tell node 1.
    [2, 3].into_iter().for_each(|node| site.stop(node, Signal::INT));
    site.start(1);
    site.await_ready(1);
    let [first, second, new] = [1, 3, 4].map(|node| site.address(node));
    let add = format!("-c node1 fleet add node4 -a {new} --keeper {first} --keeper {second}");
    site.run(&add).fails(1, "Repeat this command");
    assert!(site.read("node4/fleet.toml").contains(&leaving));

    site.set(4, "metrics", &format!("{:?}", site.metrics_address(4)));
    site.set(4, "threads", "2");
    [2, 3, 4].into_iter().for_each(|node| site.start(node));
    eventually("every listed node takes the change", || site.run(&add).code == 0);
    for node in [1, 4] {
        eventually("it has heard", || !site.read(&format!("node{node}/fleet.toml")).contains(&leaving));
    }
}

#[test]
fn a_retired_node_that_has_come_back_must_answer_before_its_tenant_is_restored() {
    let mut site = fleet(3, false);
    let (listing, retired) = (site.read("node0/fleet.toml"), key(&site, 0));
    site.run("-c node2 tenant backup carol carol.backup").text();
    site.run(&format!("fleet retire {retired}")).text();
    // Carol's new home is lost, so the operator brings her old one back.
    (0..3).for_each(|node| site.stop(node, Signal::INT));
    site.sh("rm -r node0/data node0/admin.* node2/data node2/admin.*");
    site.run("restore --live node0.backup").text();
    for node in 0..3 {
        std::fs::write(site.path(&format!("node{node}/fleet.toml")), &listing).unwrap();
        site.start(node);
    }
    eventually("it serves", || site.run("tenant list").code == 0);
    assert!(site.run("tenant list").text().contains("carol"));

    site.stop(0, Signal::INT);
    site.run("-c node1 tenant restore carol.backup").fails(69, &retired);
    assert!(site.read("node1/fleet.toml").contains(&retired));
}
