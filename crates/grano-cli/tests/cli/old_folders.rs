//! A node that comes back from a folder which is older than both its keepers.

use rustix::process::Signal;

use crate::census::key;
use crate::site::{Site, eventually};

#[test]
fn no_force_puts_an_old_folder_in_place_of_a_ledger_that_new_keepers_serve() {
    let mut site = Site::running(5);
    site.furnish("node0", "carol", "document", "plan");
    site.run("ticket mint carol document plan --out revoked.ticket").text();
    site.stop(0, Signal::TERM);
    site.sh("cp -a node0 old");
    site.start(0);
    (0..5).for_each(|node| site.await_ready(node));
    site.run("call plan.ticket append new").text();
    site.run("ticket revoke carol revoked.ticket").text();
    for (old, new) in [(1, 3), (2, 4)] {
        site.stop(old, Signal::KILL);
        let new = site.run(&format!("-c node{new} id")).text();
        site.run(&format!("keeper replace {} {}", key(&site, old), new.trim())).text();
    }
    // Node 0 is about to lose its copy of that ledger too.
    let new = site.run("-c node3 id").text();
    site.run(&format!("-c node4 keeper replace {} {}", key(&site, 1), new.trim())).text();

    let mut advice = String::new();
    for loss in ["true", "rm -r node0/data node0/admin.*"] {
        site.stop(0, Signal::KILL);
        site.sh(&format!("rm -r node0 && cp -a old node0 && {loss}"));
        site.start(0);
        eventually("it answers", || site.run("status").code == 0);
        eventually("a keeper serves", || site.run("call plan.ticket read").code == 0);
        advice = site.run("keeper force --accept-loss").fails(65, "nothing was forced");
        assert!([3, 4].iter().all(|&keeper| advice.contains(&key(&site, keeper))), "{advice}");
    }

    let keepers = advice.split('`').nth(1).and_then(|it| it.strip_prefix("keepers = ")).unwrap();
    site.stop(0, Signal::KILL);
    site.set(0, "keepers", keepers);
    site.start(0);
    site.await_ready(0);
    assert_eq!(site.run("call plan.ticket read").text().trim(), "new");
    site.run("call revoked.ticket read").fails(77, "revoked");
}

/// Node 0's folder is copied to `old`, and then nodes 3 and 4 take the places of its keepers, which stay down.
fn with_later_keepers() -> Site {
    let mut site = Site::running(5);
    site.furnish("node0", "carol", "document", "plan");
    site.stop(0, Signal::TERM);
    site.sh("cp -a node0 old");
    site.start(0);
    (0..5).for_each(|node| site.await_ready(node));
    site.run("backup old.backup").text();
    for (old, new) in [(1, 3), (2, 4)] {
        site.stop(old, Signal::KILL);
        let new = site.run(&format!("-c node{new} id")).text();
        site.run(&format!("keeper replace {} {}", key(&site, old), new.trim())).text();
    }
    site.run("call plan.ticket append new").text();
    site
}

fn await_new_line_at_home(site: &Site) {
    eventually("the home serves", || site.run("tenant list").code == 0 && serves_own_ledger(site));
    assert_eq!(site.run("call plan.ticket read").text().trim(), "new");
}

fn serves_own_ledger(site: &Site) -> bool {
    site.run("status --json").json()["ledgers"][0]["serving_here"] == true
}

#[test]
fn a_restored_home_does_not_go_on_with_empty_keepers_that_never_heard_of_their_successors() {
    let mut site = with_later_keepers();
    site.stop(0, Signal::KILL);
    site.sh("rm -r node0 && cp -a old node0 && rm -r node[012]/data node[012]/admin.*");
    site.run("restore --live old.backup").text();
    (0..3).for_each(|node| site.start(node));
    await_new_line_at_home(&site);
}

#[test]
fn an_empty_home_founds_no_ledger_with_empty_keepers_that_were_replaced() {
    let mut site = with_later_keepers();
    (1..3).for_each(|node| site.start(node));
    for former in 1..3 {
        (0..5).for_each(|node| site.await_ready(node));
        site.stop(former, Signal::KILL);
        site.sh(&format!("rm -r node{former}/data node{former}/admin.*"));
        site.start(former);
    }
    (0..5).for_each(|node| site.await_ready(node));
    (0..3).for_each(|node| site.stop(node, Signal::KILL));
    site.sh("rm -r node0 && cp -a old node0 && rm -r node0/data node0/admin.*");
    (0..3).for_each(|node| site.start(node));
    await_new_line_at_home(&site);
}

#[test]
fn no_force_goes_ahead_while_nodes_that_may_be_later_keepers_are_silent() {
    let mut site = with_later_keepers();
    [0, 3, 4].into_iter().for_each(|node| site.stop(node, Signal::KILL));
    site.sh("rm -r node0 && cp -a old node0");
    site.start(0);
    eventually("it answers", || site.run("status").code == 0);
    let advice = site.run("keeper force --accept-loss").fails(65, "nothing was forced");
    assert!([3, 4].iter().all(|&keeper| advice.contains(&key(&site, keeper))), "{advice}");

    // One of them is enough to show that the copy is old, though it cannot serve.
    site.start(3);
    eventually("it answers", || site.run("-c node3 status").code == 0);
    site.run("keeper force --accept-loss").fails(65, "this copy is out of date");
}
