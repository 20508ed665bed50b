//! Changes to the fleet that meet each other, or that a node misses.

use rustix::process::Signal;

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
fn a_node_that_was_down_hears_of_a_retirement() {
    let mut site = fleet(4, false);
    site.stop(1, Signal::INT);
    site.run(&format!("-c node2 fleet retire {}", site.address(2))).fails(1, "It has retired");
    site.stop(2, Signal::KILL);
    site.start(1);
    eventually("it has heard", || !site.read("node1/fleet.toml").contains(&site.address(2)));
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
