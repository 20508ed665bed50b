//! Nodes that change their addresses, and tickets that follow.

use std::fs;
use std::time::Duration;

use rustix::process::Signal;

use crate::site::{Site, eventually};

fn id(site: &Site, node: usize) -> String {
    site.run(&format!("id -c node{node}")).text().trim().to_owned()
}

fn readdress(site: &Site, node: usize, to: usize) {
    site.run(&format!("-c node{node} readdress {}", site.address(to))).text();
    assert!(id(site, node).ends_with(&site.address(to)));
    site.await_ready(node);
}

/// Long enough for every node to have told its neighbours and seeds.
fn let_word_spread() {
    std::thread::sleep(Duration::from_secs(3));
}

/// Adds a node with no keepers, whose fleet file is the site's.
fn add_lone(site: &Site, node: usize, address: usize) {
    site.run(&format!("init node{node} -a {}", site.address(address))).text();
    site.set(node, "metrics", &format!("\"{}\"", site.metrics_address(node)));
    site.set(node, "fleet", "\"../fleet.toml\"");
}

fn write_fleet(site: &Site, seed: usize, nodes: &[usize]) {
    let nodes: Vec<_> = nodes.iter().map(|&node| id(site, node)).collect();
    fs::write(site.path("fleet.toml"), format!("seeds = [{:?}]\nnodes = {nodes:?}", id(site, seed))).unwrap();
}

#[test]
fn a_ticket_follows_its_home_while_one_of_its_addresses_answers() {
    let mut site = Site::running(3);
    site.furnish("node0", "carol", "document", "plan");
    for node in [0, 1] {
        readdress(&site, node, 10 + node);
        site.run(&format!("call plan.ticket append line{node}")).text();
    }
    let_word_spread();
    let ticket: grano::Ticket = site.run("ticket mint carol document plan").text().parse().unwrap();
    let mut hints: Vec<_> = ticket.nodes().iter().flat_map(|node| node.hints.clone()).collect();
    hints.sort();
    assert_eq!(hints, [2, 10, 11].map(|index| site.address(index)));

    // No file but their own has the new addresses.
    (0..3).for_each(|node| site.stop(node, Signal::KILL));
    (0..3).for_each(|node| site.start(node));
    (0..3).for_each(|node| site.await_ready(node));
    site.stop(0, Signal::KILL);
    assert_eq!(site.run("call plan.ticket read").text().trim(), "line0\nline1");
}

#[test]
fn a_ticket_follows_by_its_seeds_when_every_node_in_it_has_moved() {
    let mut site = Site::running(5);
    site.furnish("node0", "carol", "document", "plan");
    (0..3).for_each(|node| readdress(&site, node, 10 + node));
    let_word_spread();
    site.stop(3, Signal::KILL);
    site.run("call plan.ticket append moved").text();
    site.stop(4, Signal::KILL);
    site.run("call plan.ticket read").fails(69, "cannot be reached");
}

#[test]
fn a_ticket_with_no_seed_follows_by_a_given_seed_or_by_the_heir_of_its_address() {
    let mut site = Site::running(1);
    site.furnish("node0", "carol", "document", "plan");
    add_lone(&site, 1, 1);
    add_lone(&site, 2, 0);
    write_fleet(&site, 1, &[2]);
    site.start(1);
    site.await_ready(1);
    site.set(0, "fleet", "\"../fleet.toml\"");
    readdress(&site, 0, 10);
    let by_seed = format!("call plan.ticket read --ask {}", id(&site, 1));
    site.run(&by_seed).fails(69, "cannot be reached");
    assert!(site.read("node0.log").contains("fleet does not list"));

    write_fleet(&site, 1, &[0, 2]);
    eventually("the seed takes its address", || site.run(&by_seed).code == 0);
    site.stop(1, Signal::KILL);
    site.start(1);
    site.run("call plan.ticket read").fails(69, "cannot be reached");
    site.start(2);
    [1, 2].into_iter().for_each(|node| site.await_ready(node));
    site.run("call plan.ticket read").text();
}

#[test]
fn a_node_that_advertises_nine_addresses_is_followed_to_the_first() {
    let mut site = Site::running(3);
    site.furnish("node0", "carol", "document", "plan");
    site.stop(0, Signal::TERM);
    site.set(0, "listen", &format!("{:?}", site.address(10)));
    site.set(0, "advertise", &format!("{:?}", Vec::from_iter((10..19).map(|index| site.address(index)))));
    site.start(0);
    site.await_ready(0);
    site.run("call plan.ticket read").text();
    // That may have followed the tenant's own signed address.
    eventually("its neighbour knows", || {
        site.run("-c node1 fleet list").text().contains(&site.address(10).to_string())
    });
}

#[test]
fn a_node_that_moves_keeps_its_url_unless_it_is_given_another() {
    let site = Site::running(1);
    for (to, given, expected) in
        [(10, "wss://localhost/a", "/a"), (11, "", "/a"), (12, "wss://localhost/b", "/b")]
    {
        site.run(format!("readdress {} {given}", site.address(to)).trim()).text();
        site.await_ready(0);
        assert!(id(&site, 0).ends_with(&format!("{},wss://localhost{expected}", site.address(to))));
    }
}

#[test]
fn an_address_that_cannot_work_changes_nothing() {
    let site = Site::running(1);
    let (before, _taken) =
        (site.read("node0/grano.toml"), std::net::TcpListener::bind(site.address(10)).unwrap());
    site.run(&format!("readdress {}", site.address(10))).fails(74, "Nothing was changed");
    site.run("readdress 0.0.0.0:7100").fails(78, "nobody can dial");
    site.run("readdress nonsense").fails(2, "HOST:PORT");
    assert_eq!(site.read("node0/grano.toml"), before);
    assert!(!site.read("node0.log").contains("stopping"));
}

#[test]
fn keepers_that_know_only_their_home_find_each_other_after_all_three_have_moved() {
    let mut site = Site::empty();
    for node in 0..3 {
        site.run(&format!("init node{node} -a {}", site.address(node))).text();
        site.set(node, "metrics", &format!("\"{}\"", site.metrics_address(node)));
    }
    let start_at = |site: &mut Site, base: usize| {
        for (node, key) in (0..3).flat_map(|node| [(node, "listen"), (node, "advertise")]) {
            site.set(node, key, &format!("{:?}", site.address(base + node)));
        }
        site.set(0, "keepers", &format!("{:?}", [id(site, 1), id(site, 2)]));
        [1, 2].into_iter().for_each(|node| site.set(node, "keeps_for", &format!("{:?}", id(site, 0))));
        (0..3).for_each(|node| site.start(node));
        (0..3).for_each(|node| site.await_ready(node));
    };
    start_at(&mut site, 0);
    (0..3).for_each(|node| site.stop(node, Signal::KILL));
    start_at(&mut site, 10);
    site.furnish("node0", "carol", "document", "plan");
    site.stop(0, Signal::KILL);
    site.run("call plan.ticket read").text();
}

#[test]
fn a_ticket_from_before_the_keepers_finds_them_while_the_histories_differ() {
    let mut site = Site::running(1);
    site.furnish("node0", "carol", "document", "plan");
    site.stop(0, Signal::TERM);
    site.sh("mv node0/data old && cp -a old node0/data && ln node0/admin.witness old.witness");
    for node in [1, 2] {
        site.run(&format!("init node{node} -a {}", site.address(node))).text();
        site.set(node, "metrics", "false");
        site.set(node, "keeps_for", &format!("{:?}", id(&site, 0)));
        site.start(node);
    }
    let keepers = format!("{:?}", [id(&site, 1), id(&site, 2)]);
    site.set(0, "keepers", &keepers);
    site.start(0);
    eventually("the keepers have joined", || site.run("drain").code == 0);
    site.run("call plan.ticket append kept").text();
    site.stop(0, Signal::TERM);

    site.sh("rm -r node0/data && mv old node0/data && mv old.witness node0/admin.witness");
    site.reboot(0);
    for keepers in ["[]", &keepers] {
        site.set(0, "keepers", keepers);
        site.start(0);
        eventually("it has started", || site.run("status").code == 0);
        let_word_spread();
        site.stop(0, Signal::KILL);
    }
    site.start(0);
    eventually("the home has stopped", || {
        String::from_utf8_lossy(&site.run("status").stdout).contains("histories")
    });
    assert_eq!(site.run("call plan.ticket read").text().trim(), "kept");
}

#[test]
fn the_dial_policy_does_not_keep_a_node_from_its_keepers() {
    let mut site = Site::running(3);
    site.furnish("node0", "carol", "document", "plan");
    readdress(&site, 1, 11);
    let_word_spread();
    for node in 0..3 {
        site.stop(node, Signal::KILL);
        site.set(node, "dial", "\"public\"");
    }
    (0..3).for_each(|node| site.start(node));
    (0..3).for_each(|node| site.await_ready(node));
    site.stop(0, Signal::KILL);
    site.run("call plan.ticket read").text();
}

/// For a stopped node's folder.
fn set_address(site: &Site, node: usize, address: usize) {
    for key in ["listen", "advertise"] {
        site.set(node, key, &format!("{:?}", site.address(address)));
    }
    site.set(node, "metrics", &format!("{:?}", site.metrics_address(node)));
}

#[test]
fn a_copy_of_a_running_node_is_refused_though_its_neighbours_have_moved() {
    let mut site = Site::running(3);
    [1, 2].into_iter().for_each(|node| readdress(&site, node, 10 + node));
    let_word_spread();
    // The fleet file would lead it to the original.
    site.sh("cp -a node0 node3 && rm node3/fleet.toml");
    set_address(&site, 3, 3);
    site.start(3);
    site.await_exit(3).fails(1, "already running");
}

#[test]
fn a_new_machine_learns_from_a_seed_where_its_keepers_have_gone() {
    let mut site = Site::running(3);
    site.furnish("node0", "carol", "document", "plan");
    add_lone(&site, 3, 3);
    write_fleet(&site, 3, &[0, 1, 2]);
    site.start(3);
    for node in 0..3 {
        site.set(node, "fleet", "\"../fleet.toml\"");
        readdress(&site, node, 10 + node);
    }
    let_word_spread();
    site.sh("mkdir node4 && cp -p node0/node.key node0/grano.toml node4");
    set_address(&site, 4, 4);
    site.start(4);
    site.await_exit(4).fails(1, "already running");

    site.stop(0, Signal::KILL);
    site.start(4);
    site.await_ready(4);
    assert!(site.run("-c node4 tenant list").text().contains("carol"));
}

#[test]
fn a_node_that_cannot_start_at_its_new_address_goes_back() {
    let site = Site::running(1);
    site.furnish("node0", "carol", "document", "plan");
    let busy = format!("{}.251:7100", site.address(0).rsplit_once('.').unwrap().0);
    let (before, _taken) = (site.read("node0/grano.toml"), std::net::TcpListener::bind(&busy).unwrap());
    for (to, why) in [(busy, "already in use"), (format!("{} wss://", site.address(0)), "cannot advertise")] {
        assert!(site.run(&format!("readdress {to}")).fails(1, "has gone back").contains(why));
        assert_eq!(site.read("node0/grano.toml"), before);
        site.run("call plan.ticket read").text();
    }
}
