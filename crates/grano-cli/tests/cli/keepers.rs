//! What a node says of its keepers, and recoveries that involve them.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::{Signal, kill_process};

use crate::site::{Site, eventually, first_line, get};

fn id(site: &Site, node: usize) -> String {
    site.run(&format!("id -c node{node}")).text().trim().to_owned()
}

/// A keeper that knew only of silence would wait for 4.35 s at least. The command exits later than it answers (11.221).
#[test]
fn a_keeper_answers_three_seconds_after_a_kill() {
    let mut site = Site::running(3);
    site.furnish("node0", "carol", "document", "plan");
    sleep(Duration::from_secs(1));
    let killed = Instant::now();
    site.stop(0, Signal::KILL);
    let mut call = site.command("call plan.ticket append later").spawn().unwrap();
    let (answer, took) = (first_line(&mut call), killed.elapsed());
    assert!(call.wait().unwrap().success());
    assert_eq!(answer, "1");
    assert!(took < Duration::from_secs(3), "it took {took:?}");
}

#[test]
fn a_call_that_a_keeper_has_answered_does_not_wait_for_its_home() {
    let mut site = Site::running(3);
    site.furnish("node0", "carol", "document", "plan");
    site.stop(0, Signal::KILL);
    let lingering = || {
        let mut call = site.command("call plan.ticket append later").spawn().unwrap();
        let (_, answered) = (first_line(&mut call), Instant::now());
        assert!(call.wait().unwrap().success());
        answered.elapsed()
    };
    lingering();
    // A busy machine may hold any one up.
    let least = [(); 3].map(|()| lingering()).into_iter().min().unwrap();
    assert!(least < Duration::from_secs(1), "it took {least:?}");
}

#[test]
fn a_keeper_that_refuses_the_ledger_is_counted_as_unreachable() {
    let mut site = Site::running(3);
    site.stop(1, Signal::TERM);
    site.set(1, "keeps_for", &format!("[\"{}\"]", id(&site, 2)));
    // It would agree again for a node of its fleet.
    site.sh(&format!("sed -i /{}/d node1/fleet.toml", &id(&site, 0)[..64]));
    site.start(1);
    site.await_ready(1);
    site.await_ready(0);
    let refuser = id(&site, 1);
    eventually("the home counts it out", || {
        let status = site.run("status --json").json();
        let is_refuser = |member: &serde_json::Value| refuser.starts_with(member["key"].as_str().unwrap());
        let members = status["ledgers"][0]["members"].as_array().unwrap();
        members.iter().all(|member| member["reachable"] == !is_refuser(member))
    });
}

#[test]
fn a_replacement_that_did_not_reach_the_file_is_finished_by_repeating_it() {
    let mut site = Site::running(3);
    site.run(&format!("init node3 -a {}", site.address(3))).text();
    site.set(3, "metrics", "false");
    site.set(3, "keeps_for", &format!("[\"{}\"]", id(&site, 0)));
    site.start(3);
    let replace = format!("keeper replace {} {}", &id(&site, 2)[..12], id(&site, 3));
    let earlier = site.read("node0/grano.toml");
    site.run(&replace).text();
    fs::write(site.path("node0/grano.toml"), earlier).unwrap();

    site.run(&replace).text();
    let config: toml::Table = site.read("node0/grano.toml").parse().unwrap();
    assert_eq!(config["keepers"], vec![id(&site, 1), id(&site, 3)].into());
    assert!(site.run(&replace).text().contains("keeps the ledger already"));
    site.stop(2, Signal::TERM);
    site.start(2);
    site.await_ready(2);
}

#[test]
fn a_replacement_that_the_file_has_already_fails_unless_the_keeper_has_its_copy() {
    let mut site = Site::running(3);
    let replace = format!("keeper replace {} {}", "f".repeat(64), id(&site, 2));
    site.stop(2, Signal::TERM);
    // A new leader knows nothing of what a silent keeper holds.
    site.run("drain").text();
    site.run("undrain").text();
    site.run(&replace).fails(1, "not known to have a current copy");
    site.start(2);
    site.await_ready(2);
    site.run(&replace).text();
}

#[test]
fn a_replacement_is_refused_an_address_at_which_the_keeper_does_not_answer() {
    let mut site = Site::running(3);
    site.run(&format!("init node3 -a {}", site.address(3))).text();
    site.set(3, "metrics", &format!("\"{}\"", site.metrics_address(3)));
    site.set(3, "keeps_for", &format!("[\"{}\"]", id(&site, 0)));
    site.start(3);
    // It has dialled the home by then.
    site.await_ready(3);
    let (config, wrong) = (site.read("node0/grano.toml"), site.address(4));
    let new = id(&site, 3).replace(&site.address(3), &wrong);
    let replace = site.run(&format!("keeper replace {} {new}", &id(&site, 2)[..12]));
    assert!(replace.code != 0 && replace.stderr.contains(&wrong), "{replace:?}");
    assert_eq!(site.read("node0/grano.toml"), config);
}

#[test]
fn a_repeated_drain_that_fails_leaves_the_node_drained() {
    let site = Site::running(3);
    site.furnish("node0", "carol", "document", "plan");
    site.run("drain").text();
    let own = || site.run("status --json").json()["ledgers"][0].clone();
    let signal_keepers = |signal| [1, 2].map(|node| kill_process(site.pid(node), signal).unwrap());
    signal_keepers(Signal::STOP);
    eventually("it is cut off", || own()["phase"].as_str().unwrap().contains("waiting for a majority"));
    site.run("drain").fails(1, "no keeper has begun to serve");
    signal_keepers(Signal::CONT);
    eventually("the ticket works", || site.run("call plan.ticket append later").code == 0);
    sleep(Duration::from_secs(3));
    assert_eq!(own()["serving_here"], false);
}

#[test]
fn a_keeper_with_no_keepers_of_its_own_is_drained_unless_it_has_tenants() {
    let mut site = Site::empty();
    for node in 0..3 {
        site.run(&format!("init node{node} -a {}", site.address(node))).text();
        site.set(node, "metrics", &format!("\"{}\"", site.metrics_address(node)));
        site.set(node, "threads", "2");
    }
    site.set(0, "keepers", &format!("{:?}", [id(&site, 1), id(&site, 2)]));
    (1..3).for_each(|node| site.set(node, "keeps_for", &format!("{:?}", [id(&site, 0)])));
    (0..3).for_each(|node| site.start(node));
    (0..3).for_each(|node| site.await_ready(node));
    site.furnish("node0", "carol", "document", "plan");
    site.run("drain").text();
    let serves = |node| site.run(&format!("-c node{node} tenant list")).text().contains("carol");
    eventually("a keeper has the tenant", || serves(1) || serves(2));
    let (first, second) = if serves(1) { (1, 2) } else { (2, 1) };

    site.run(&format!("-c node{first} drain")).text();
    eventually("the other has it", || serves(second));
    site.run(&format!("-c node{first} undrain")).text();
    site.run(&format!("-c node{second} tenant add dave")).text();
    site.run(&format!("-c node{second} drain")).fails(1, "no keepers");
    assert!(serves(second));
    site.run("call plan.ticket read").text();
}

#[test]
fn both_keepers_are_forced_on_without_their_home_though_one_has_lost_its_data() {
    let mut site = Site::running(3);
    site.furnish("node0", "carol", "document", "plan");
    // A backup waits until its node has every write.
    site.run("-c node2 backup node2.backup").text();
    (0..3).for_each(|node| site.stop(node, Signal::KILL));
    site.sh("rm -r node1/data");
    (1..3).for_each(|node| site.start(node));
    for node in 1..3 {
        eventually("it answers", || site.run(&format!("-c node{node} status")).code == 0);
    }
    // Their own ledgers too, since Carol may have moved to one of those.
    for home in [1, 2, 0].map(|node| id(&site, node)) {
        for node in 1..3 {
            site.run(&format!("-c node{node} keeper force --accept-loss {}", &home[..12]));
        }
    }
    let serves = |node| {
        let status = site.run(&format!("-c node{node} status --json")).json();
        status["tenants"].as_array().unwrap().iter().any(|tenant| tenant["name"] == "carol")
    };
    eventually("a keeper serves", || serves(1) || serves(2));
    // It may lack a revocation.
    assert_eq!(site.run("call plan.ticket read").code, 77);
}

#[test]
fn a_backup_beside_members_that_started_empty_is_kept_when_it_gives_way() {
    let mut site = Site::running(3);
    site.furnish("node0", "carol", "document", "plan");
    site.run("backup old.backup").text();
    (0..3).for_each(|node| site.stop(node, Signal::KILL));
    site.sh("rm -r node?/data node?/admin.*");
    (0..3).for_each(|node| site.start(node));
    (0..3).for_each(|node| site.await_ready(node));
    site.run("tenant add dave").text();
    site.stop(0, Signal::KILL);
    site.sh("rm -r node0/data");
    site.run("restore --live old.backup").text();
    site.start(0);
    eventually("it says what is wrong", || {
        get(&site.metrics_address(0), "/readyz").is_some_and(|page| page.1.contains("different histories"))
    });
    site.run("keeper force --accept-loss").text();
    eventually("it serves", || site.run("tenant list").stdout.windows(4).any(|word| word == b"dave"));

    site.sh("mkdir node3 && cp -p node0/node.key node3");
    fs::write(site.path("node3/grano.toml"), format!("listen = \"{}\"\nmetrics = false", site.address(3)))
        .unwrap();
    site.run(&format!("-c node3 restore --live node0/data/ledger.superseded.{}.1", &id(&site, 0)[..12]))
        .text();
    site.start(3);
    eventually("it may be forced", || site.run("-c node3 keeper force --accept-loss").code == 0);
    assert_eq!(site.run("-c node3 object list carol --json").json()[0]["name"], "plan");
}

#[test]
fn a_backup_holds_large_files_of_the_data_folder_and_no_secret_of_the_node() {
    let mut site = Site::running(1);
    site.stop(0, Signal::TERM);
    site.sh("mv node0/node.key node0/admin.* node0/data && head -c 70000001 /dev/urandom > node0/data/large");
    site.set(0, "key_file", "\"data/node.key\"");
    site.set(0, "admin_file", "\"data/admin.cap\"");
    site.start(0);
    site.await_ready(0);
    site.run("backup all.backup").text();
    grano::restore_backup(site.path("all.backup"), site.path("restored"), grano::Purpose::Live).unwrap();
    site.sh("cmp node0/data/large restored/large && [ -z \"$(ls restored | grep -e node.key -e admin)\" ]");
}

#[test]
fn a_ticket_opens_while_its_home_stops_on_slow_disks() {
    let mut site = Site::running(3);
    let source = r#"#include <sys/syscall.h>
        #include <unistd.h>
        int fdatasync(int file) {
            if (!access("slow", F_OK)) usleep(1500000);
            return syscall(SYS_fdatasync, file);
        }"#;
    fs::write(site.path("slow.c"), source).unwrap();
    site.sh("cc -shared -fPIC -o slow.so slow.c");
    (0..3).for_each(|node| site.stop(node, Signal::INT));
    (0..3).for_each(|node| site.start_after("export LD_PRELOAD=$PWD/slow.so", node));
    (0..3).for_each(|node| site.await_ready(node));
    site.furnish("node0", "carol", "document", "plan");
    site.sh("touch slow");
    kill_process(site.pid(0), Signal::TERM).unwrap();
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(20) {
        let read = site.run("call plan.ticket read");
        assert!(!read.stderr.contains("cannot open"), "{}", read.stderr);
    }
}
