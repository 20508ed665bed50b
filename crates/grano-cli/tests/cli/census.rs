//! A restored tenant is served only once the whole fleet has said that it has no other home.

use rustix::process::Signal;

use crate::site::{Site, eventually, get};

/// Node 0 has Carol, and `node0.backup` is from before she moves. Each node is kept by the next two, or by none.
pub fn fleet(nodes: usize, has_keepers: bool) -> Site {
    let mut site = Site::empty();
    let addresses = Vec::from_iter((0..nodes).map(|node| site.address(node)));
    site.run(&format!("init . -a {}", addresses.join(","))).text();
    for node in 0..nodes {
        site.set(node, "metrics", &format!("{:?}", site.metrics_address(node)));
        site.set(node, "threads", "2");
        if !has_keepers {
            ["keepers", "keeps_for"].into_iter().for_each(|key| site.set(node, key, "[]"));
        }
        site.start(node);
    }
    (0..nodes).for_each(|node| site.await_ready(node));
    site.furnish("node0", "carol", "document", "plan");
    site.run("backup node0.backup").text();
    site.run(&format!("tenant move carol {}", site.address(nodes - 1))).text();
    site
}

pub fn key(site: &Site, node: usize) -> String {
    site.run(&format!("-c node{node} id")).text()[..64].to_owned()
}

fn write_fleet(site: &Site, node: usize, listed: &[usize]) {
    let ids = Vec::from_iter(listed.iter().map(|&it| format!("{}@{}", key(site, it), site.address(it))));
    std::fs::write(site.path(&format!("node{node}/fleet.toml")), format!("seeds = {ids:?}")).unwrap();
}

/// Leaves it stopped.
fn restore(site: &mut Site) {
    site.stop(0, Signal::KILL);
    site.sh("rm -r node0/data node0/admin.*");
    site.run("restore --live node0.backup").text();
}

/// Waits until node 0 has asked the fleet, and returns why it is not ready.
fn trouble(site: &Site) -> String {
    let mut why = String::new();
    eventually("it has asked the fleet", || {
        let (code, text) = get(&site.metrics_address(0), "/readyz").unwrap_or_default();
        why = text;
        code == 200 || why.contains("restored, and waiting") || why.contains("every grant is closed")
    });
    why
}

fn assert_given_up(site: &Site) {
    eventually("it serves", || site.run("tenant list").code == 0);
    assert!(!site.run("tenant list").text().contains("carol"));
}

#[test]
fn a_restored_node_waits_for_its_fleet_file() {
    let mut site = fleet(3, false);
    restore(&mut site);
    site.sh("rm node0/fleet.toml");
    site.start(0);
    assert!(trouble(&site).contains("fleet file"));
    site.run("keeper force --accept-loss").fails(65, "fleet file");
    site.sh("cp node1/fleet.toml node0");
    assert_given_up(&site);
}

#[test]
fn a_node_without_its_fleet_file_restores_no_tenant() {
    let mut site = fleet(3, false);
    site.run("-c node2 tenant backup carol carol.backup").text();
    site.stop(0, Signal::INT);
    site.sh("rm node0/fleet.toml");
    site.start(0);
    site.await_ready(0);
    site.run("tenant restore carol.backup").fails(69, "fleet file");
}

#[test]
fn a_node_that_only_the_others_list_is_asked_too() {
    let mut site = fleet(3, false);
    site.run("-c node2 tenant backup carol carol.backup").text();
    restore(&mut site);
    write_fleet(&site, 0, &[0, 1]);
    site.start(0);
    assert_given_up(&site);
    site.run("tenant restore carol.backup").fails(65, "has its home there");
}

#[test]
fn no_force_passes_a_node_that_has_taken_this_one_out_of_its_fleet() {
    let mut site = fleet(3, false);
    restore(&mut site);
    site.stop(2, Signal::INT);
    write_fleet(&site, 2, &[1, 2]);
    site.start(2);
    site.await_ready(2);
    site.start(0);
    eventually("it is refused", || trouble(&site).contains("unless this one has retired"));
    site.run("keeper force --accept-loss").fails(65, &key(&site, 2));
    write_fleet(&site, 2, &[0, 1, 2]);
    assert_given_up(&site);
}

#[test]
fn forcing_a_ledger_on_without_its_keepers_gives_up_on_no_other_node() {
    let mut site = fleet(4, true);
    (1..4).for_each(|node| site.stop(node, Signal::KILL));
    restore(&mut site);
    site.start(0);
    eventually("it may be forced", || site.run("keeper force --accept-loss").code == 0);
    let why = trouble(&site);
    assert!(why.contains(&key(&site, 3)) && !why.contains(&key(&site, 1)), "{why}");
    site.run("keeper force --accept-loss").text();
    assert!(site.run("tenant list").text().contains("carol"));
}

#[test]
fn no_force_passes_a_running_node_whose_ledger_is_not_served() {
    let mut site = fleet(4, true);
    (1..4).for_each(|node| site.stop(node, Signal::KILL));
    restore(&mut site);
    // Carol's home runs, but one of its keepers is down, and the other keeps for nobody.
    site.set(0, "keeps_for", "[]");
    site.start(3);
    eventually("it runs", || site.run("-c node3 status").code == 0);
    site.start(0);
    eventually("it may be forced", || site.run("keeper force --accept-loss").code == 0);
    eventually("it hears her home", || trouble(&site).contains("its own ledger is not served"));
    site.run("keeper force --accept-loss").fails(65, &key(&site, 3));
}
