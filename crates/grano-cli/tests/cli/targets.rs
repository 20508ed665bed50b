//! A command acts on the node and the tenant that were named, and says what it did.

use grano_cli::stock::{Document, Folder};
use rustix::process::{Signal, kill_process};

use crate::site::{Site, eventually};

#[test]
fn a_configuration_on_the_command_line_beats_the_admin_variable() {
    let site = Site::running(1);
    site.furnish("node0", "carol", "document", "plan");
    site.run(&format!("init drill -a {}", site.address(1))).text();
    let code = |line: &str| {
        let mut command = site.command(line);
        command.env("GRANO_ADMIN", "node0/admin.cap").output().unwrap().status.code()
    };
    assert_eq!(code("-c drill tenant remove carol --force"), Some(74));
    assert_eq!(code("tenant remove carol --force -c drill"), Some(74));
    assert_eq!(code("tenant remove carol --force"), Some(2));
    assert_eq!(code("-c drill --admin node0/admin.cap tenant remove carol --force"), Some(2));
    site.run("call plan.ticket read").text();
}

#[test]
fn a_keeper_takes_none_of_its_own_tenants_for_one_that_it_has_taken_over() {
    let site = Site::running(3);
    (0..3)
        .for_each(|node| site.furnish(&format!("node{node}"), "support", "document", &format!("log{node}")));
    let carol = site.run("tenant add carol --json").json()["key"].as_str().unwrap().to_owned();
    site.run("drain").text();
    site.run("call log0.ticket append elsewhere").text();
    site.run("tenant list").fails(69, "serves this node's tenants");

    let list = |node: &str| site.run(&format!("-c {node} tenant list")).text();
    let keeper = ["node1", "node2"].into_iter().find(|node| list(node).contains("carol")).unwrap();
    site.run(&format!("-c {keeper} tenant remove support --force")).fails(65, "several tenants");
    site.run(&format!("-c {keeper} tenant remove carol")).fails(65, "only served here");
    site.run(&format!("-c {keeper} tenant add carol")).fails(65, "is here already");
    site.run(&format!("-c {keeper} ticket reopen --all")).fails(65, "name a tenant");
    (0..3).for_each(|node| drop(site.run(&format!("call log{node}.ticket read")).text()));

    site.run("tenant remove carol").fails(69, "serves this node's tenants");
    site.run(&format!("tenant remove {carol} --force")).text();
    assert!(!list(keeper).contains("carol"));
}

#[test]
fn a_name_means_no_neighbours_tenant_while_the_nodes_own_are_not_loaded() {
    let mut site = Site::running(4);
    (0..2).for_each(|node| site.furnish(&format!("node{node}"), "carol", "document", &format!("plan{node}")));
    let theirs = site.run("tenant list --json").json()[0]["key"].as_str().unwrap().to_owned();
    // Node 1 comes back to keepers that will not talk about its ledger.
    site.stop(1, Signal::KILL);
    for (keeper, other) in [(2, 0), (3, 2)] {
        let other = site.run(&format!("-c node{other} id")).text();
        site.stop(keeper, Signal::KILL);
        site.set(keeper, "keeps_for", &format!("[{:?}]", other.trim()));
        site.start(keeper);
        eventually("it answers", || site.run(&format!("-c node{keeper} status")).code == 0);
    }
    site.start(1);
    for node in [2, 0] {
        eventually("it has drained", || site.run(&format!("-c node{node} drain")).code == 0);
    }
    eventually("node 1 has the other carol", || {
        site.run(&format!("-c node1 ticket list {theirs}")).code == 0
    });

    site.run("-c node1 object delete carol document plan0").fails(65, &theirs);
    site.run("call plan0.ticket read").text();
}

#[test]
fn a_folders_listing_has_the_tickets_that_spell_it_otherwise() {
    let mut site = Site::running(1);
    site.furnish("node0", "carol", "share", "files");
    site.stop(0, Signal::TERM);
    let builder =
        grano::Node::builder().restore(|_| Err::<Folder, _>(grano::Error::failed("it is not opened")));
    site.with_library(builder, async |node| {
        for name in ["files/reports/", "files//reports", "files/reports", "files/reports2"] {
            node.peer("carol").await?.mint::<Folder>(name).outright().await?;
        }
        Ok(())
    });
    site.start(0);
    site.await_ready(0);
    let listed = site.run("ticket list carol folder files/reports --json").json();
    assert_eq!(listed.as_array().unwrap().len(), 3, "{listed}");
}

#[test]
fn a_tenant_is_removed_by_its_key() {
    let site = Site::running(1);
    let added = site.run("tenant add carol --json").json();
    site.run(&format!("tenant remove {}", &added["key"].as_str().unwrap()[..12])).text();
    assert_eq!(site.run("tenant list --json").json(), serde_json::json!([]));
}

#[test]
fn a_name_holds_no_ticket_and_no_byte_order_mark() {
    let mut site = Site::running(1);
    site.furnish("node0", "carol", "document", "plan");
    let ticket = site.read("plan.ticket").trim().to_owned();
    site.run("tenant add \u{feff}dave").fails(65, "byte-order mark");
    site.run(&format!("tenant add for-{}", &ticket[..100])).fails(65, "not a ticket");

    // The library takes any name.
    let name = format!("for-{}", &ticket[..100]);
    site.stop(0, Signal::TERM);
    site.with_library(grano::Node::builder(), async |node| node.peer(&name).await.map(drop));
    site.start(0);
    site.await_ready(0);
    site.run(&format!("object create {name} document notes")).text();
    let log = site.read("node0.log");
    assert!(log.contains("for-<ticket>") && !log.contains(&ticket[..100]), "{log}");
}

#[test]
fn a_drain_that_fails_does_not_take_effect_later() {
    let site = Site::running(3);
    let signal_keepers = |signal| [1, 2].map(|node| kill_process(site.pid(node), signal).unwrap());
    signal_keepers(Signal::STOP);
    std::thread::sleep(std::time::Duration::from_millis(1200));
    site.run("drain").fails(1, "no other member is ready");
    signal_keepers(Signal::CONT);
    (0..3).for_each(|node| site.await_ready(node));
    std::thread::sleep(std::time::Duration::from_secs(2));
    site.await_ready(0);
}

#[test]
fn a_hangup_leaves_a_node_running() {
    let site = Site::running(1);
    kill_process(site.pid(0), Signal::HUP).unwrap();
    eventually("it says so", || site.read("node0.log").contains("ignoring SIGHUP"));
    site.run("tenant add carol").text();
}

#[test]
fn a_busy_port_is_an_error_of_a_port() {
    let site = Site::empty();
    site.run(&format!("init node0 -a {}", site.address(0))).text();
    let _other = std::net::TcpListener::bind(site.address(0)).unwrap();
    site.run("node").fails(74, "cannot listen on");
}

#[test]
fn a_drain_fails_unless_a_keeper_serves() {
    let mut site = Site::running(3);
    site.run("drain").text();
    (0..3).for_each(|node| site.stop(node, Signal::KILL));
    site.start(0);
    eventually("it answers", || site.run("status").code == 0);
    site.run("drain").fails(1, "no keeper has begun to serve");
}

#[test]
fn a_tenant_is_not_removed_past_an_object_that_is_being_created() {
    let site = Site::running(3);
    site.run("tenant add carol").text();
    let signal_keepers = |signal| [1, 2].map(|node| kill_process(site.pid(node), signal).unwrap());
    signal_keepers(Signal::STOP);
    let [mut create, mut remove] = ["object create carol document plan", "tenant remove carol"].map(|line| {
        let command = site.command(line).spawn().unwrap();
        std::thread::sleep(std::time::Duration::from_millis(500));
        command
    });
    signal_keepers(Signal::CONT);
    let outcomes = [&mut create, &mut remove].map(|command| command.wait().unwrap().success());
    assert_ne!(outcomes, [true, true]);
}

#[test]
fn a_folder_has_one_name_and_it_holds_no_ticket() {
    let site = Site::running(1);
    site.furnish("node0", "carol", "share", "files");
    for name in ["files/reports/", "files//reports"] {
        site.run(&format!("ticket mint carol folder {name}")).fails(65, "`files/reports`");
    }
    let ticket = site.read("files.ticket");
    site.run(&format!("ticket mint carol folder files/{ticket}")).fails(65, "must not hold a ticket");
}

#[test]
fn a_tenants_quota_does_not_lock_the_operator_out() {
    let mut site = Site::running(1);
    site.stop(0, Signal::TERM);
    site.set(0, "quotas", "{ sessions = 3 }");
    site.start(0);
    site.await_ready(0);
    (0..8).for_each(|_| drop(site.run("tenant add carol").text()));
}

#[test]
fn a_far_expiry_is_listed() {
    let mut site = Site::running(1);
    site.furnish("node0", "carol", "document", "plan");
    site.stop(0, Signal::TERM);
    site.with_library(grano::Node::builder().saved::<Document>(), async |node| {
        let far = std::time::Duration::from_secs(1 << 40);
        node.peer("carol").await?.mint::<Document>("plan").expires_in(far).outright().await.map(drop)
    });
    site.start(0);
    site.await_ready(0);
    assert!(site.run("ticket list carol").text().contains("9999-12-31"));
}

#[test]
fn a_start_that_is_refused_for_its_metrics_port_does_not_open_the_data_folder() {
    let site = Site::empty();
    site.run(&format!("init node0 -a {}", site.address(0))).text();
    site.set(0, "metrics", &format!("\"{}\"", site.metrics_address(0)));
    let _other = std::net::TcpListener::bind(site.metrics_address(0)).unwrap();
    site.run("node").fails(74, "metrics");
    assert!(!site.path("node0/data").exists());
}
