//! Drills, copied folders and missing ones, and backups.

use std::fs;

use rustix::process::Signal;

use crate::site::{Site, eventually, get};

/// Makes folder 3 from node 0's key, configuration and admin file, with ports of its own.
fn copy_of_node_0(site: &Site) {
    site.sh("rm -rf node3* && mkdir node3 && cp -p node0/node.key node0/grano.toml node0/admin.cap node3");
    site.set(3, "listen", &format!("\"{}\"", site.address(3)));
    site.set(3, "metrics", &format!("\"{}\"", site.metrics_address(3)));
}

/// The terms of the three ledgers, which any contest for node 0's place would raise.
fn terms(site: &Site) -> Vec<serde_json::Value> {
    let status = site.run("status --json").json();
    status["ledgers"].as_array().unwrap().iter().map(|ledger| ledger["term"].clone()).collect()
}

fn assert_undisturbed(site: &Site) {
    site.run("call plan.ticket append later").text();
    assert_eq!(site.run("call plan.ticket read").text(), "before\nlater\n");
    assert_eq!(site.run("status --json").json()["ledgers"][0]["serving_here"], true);
    let home = site.run("id").text();
    for keeper in ["node1.log", "node2.log"] {
        let log = site.read(keeper);
        let mut closings =
            log.lines().filter(|line| line.contains("link closed") && line.contains(&home[..8]));
        // A keeper that starts asks the home about itself, and closes that link from its own side.
        assert!(closings.all(|line| line.contains("reason=\"the node shut down\"")), "{log}");
    }
}

#[test]
fn a_restore_drill_leaves_the_real_keepers_alone() {
    let mut site = Site::running(3);
    site.furnish("node0", "carol", "document", "plan");
    site.run("call plan.ticket append before").text();
    site.run("backup drill.backup").text();
    let before = terms(&site);
    copy_of_node_0(&site);
    site.set(3, "keepers", "[]");
    site.set(3, "keeps_for", "[]");
    site.sh("sed -i /^fleet/d node3/grano.toml");
    // It advertises the real node and holds its admin secret, but commands about it go nowhere else.
    site.run("-c node3 tenant remove carol --force").fails(69, &site.address(3));

    site.run("-c node3 restore --live drill.backup").text();
    site.start(3);
    eventually("the drill says what it needs", || {
        get(&site.metrics_address(3), "/readyz").is_some_and(|page| page.1.contains("not configured"))
    });
    eventually("it may be forced", || site.run("-c node3 keeper force --accept-loss").code == 0);
    site.await_closed_grants(3);
    assert_eq!(site.run("-c node3 object list carol --json").json()[0]["name"], "plan");
    site.run("-c node3 tenant remove carol --force").text();

    assert!(!site.read("node3.log").contains(&site.address(1)));
    assert_eq!(terms(&site), before);
    assert_undisturbed(&site);
}

/// Tries out the backup `FILE` as the manual says, and runs `then` before the copy stops. Returns what they printed.
pub fn run_the_manuals_drill(site: &Site, had_keepers: bool, then: &str) -> String {
    let manual = include_str!("../../../../docs/operating.md");
    let drill = manual.split_once("### Trying out a backup\n\n```sh").unwrap().1.split_once("```").unwrap().0;
    let drill = drill.replace("127.0.0.1:7300", &site.address(3));
    let applies = |line: &&str| had_keepers || !line.contains("had keepers");
    let drill = String::from_iter(drill.split_inclusive('\n').filter(applies));
    let programs = std::path::Path::new(env!("CARGO_BIN_EXE_grano")).parent().unwrap().display();
    site.sh(&format!(
        "PATH='{programs}':$PATH; trap 'kill $!; wait' EXIT; set -e; exec > said 2> drill.log{drill}{then}"
    ));
    site.read("said")
}

#[test]
fn a_restore_must_say_what_it_is_for_and_a_drill_joins_nobody() {
    let mut site = Site::running(3);
    site.run("backup FILE").text();
    copy_of_node_0(&site);
    site.run("-c node3 restore FILE").fails(2, "--live|--drill");
    site.run("-c node3 restore --live --drill FILE").fails(2, "cannot be used with");
    assert!(!site.path("node3/data").exists());
    site.run("-c node3 restore --drill FILE").text();
    site.start(3);
    site.await_exit(3).fails(65, "restored for a drill");
}

#[test]
fn the_manuals_drill_runs_as_it_is_written() {
    let site = Site::running(3);
    site.run("tenant add carol").text();
    site.run("backup FILE").text();
    assert!(run_the_manuals_drill(&site, true, "").contains("carol"));
}

#[test]
fn a_second_node_with_the_key_of_a_running_one_is_refused() {
    let mut site = Site::running(3);
    site.furnish("node0", "carol", "document", "plan");
    site.run("call plan.ticket append before").text();
    site.run("backup drill.backup").text();
    let elsewhere = format!("[\"{}\"]", site.address(3));
    let restore = |site: &Site| drop(site.run("-c node3 restore --live drill.backup").text());
    let mistakes: [&dyn Fn(&Site); 5] = [
        &|_| (),
        &|site| site.sh("cp -a node0/data node3"),
        &restore,
        &|site| site.set(3, "advertise", &elsewhere),
        &|site| {
            site.set(3, "advertise", &elsewhere);
            site.set(3, "keepers", "[]");
            restore(site);
        },
    ];
    for mistake in mistakes {
        copy_of_node_0(&site);
        mistake(&site);
        site.start(3);
        site.await_exit(3).fails(1, &format!("already running at \"{}\"", site.address(0)));
    }
    assert_undisturbed(&site);
}

#[test]
fn a_folder_that_was_copied_back_by_hand_revives_no_ticket() {
    let ways = [
        ("cp -a node0/data old", "rm -r node0/data && cp -a old node0/data"),
        ("cp -a node0/data old", "rm -r node0/data && mv old node0/data"),
        ("cp -a node0/data old", "cp -a old/. node0/data"),
        ("mv node0/data old && cp -a old node0/data", "rm -r node0/data && mv old node0/data"),
        ("cp -a node0 old", "rm -r node0 && cp -a old node0"),
    ];
    for (set_aside, put_back) in ways {
        let mut site = Site::running(1);
        site.furnish("node0", "carol", "document", "plan");
        site.furnish("node0", "dave", "document", "notes");
        site.run("ticket mint carol document plan --out revoked.ticket").text();
        site.stop(0, Signal::TERM);
        site.sh(set_aside);
        site.start(0);
        site.await_ready(0);
        site.run("call revoked.ticket append before").text();
        site.run("ticket revoke carol revoked.ticket").text();
        site.stop(0, Signal::KILL);
        site.sh(put_back);

        site.start(0);
        site.await_closed_grants(0);
        site.run("call revoked.ticket read").fails(77, "");
        site.run("call plan.ticket read").fails(77, "closed");
        assert!(site.read("node0.log").contains("`grano ticket reopen --all`"));
        site.run("ticket revoke carol revoked.ticket").text();
        assert_eq!(site.run("ticket reopen --all --json").json()["reopened"], 2);
        site.stop(0, Signal::KILL);
        site.start(0);
        site.await_ready(0);
        site.run("call plan.ticket read").text();
        site.run("call notes.ticket read").text();
        site.run("call revoked.ticket read").fails(77, "revoked");
    }
}

#[test]
fn a_snapshot_of_a_running_node_that_is_put_back_after_a_crash_revives_no_ticket() {
    let mut site = Site::running(1);
    site.furnish("node0", "carol", "document", "plan");
    site.sh("cp -a node0/data old");
    site.run("ticket revoke carol plan.ticket").text();
    site.stop(0, Signal::KILL);
    // Writing over the files leaves them the same files, as a snapshot does.
    site.sh("cp -a old/. node0/data");
    site.start(0);
    site.await_closed_grants(0);
    site.run("call plan.ticket read").fails(77, "closed");
}

#[test]
fn a_folder_that_was_only_moved_keeps_its_tickets() {
    let mut site = Site::running(1);
    site.furnish("node0", "carol", "document", "plan");
    let moves = [
        (Signal::TERM, "cp -a node0/data new && rm -r node0/data && mv new node0/data"),
        (Signal::KILL, "mv node0 away && chmod -R u+w away && find away -exec touch {} + && mv away node0"),
        (Signal::KILL, "rm node0/admin.cap"),
    ];
    for (signal, moving) in moves {
        site.stop(0, signal);
        site.sh(moving);
        site.start(0);
        site.await_ready(0);
        site.run("call plan.ticket read").text();
    }
}

#[test]
fn a_node_whose_data_is_missing_starts_only_when_told_to() {
    let mut site = Site::running(1);
    site.furnish("node0", "carol", "document", "plan");
    site.stop(0, Signal::KILL);
    for (mistake, is_there) in [("mv node0/data away", false), ("mkdir -p node0/data/lost+found", true)] {
        site.sh(mistake);
        site.start(0);
        site.await_exit(0).fails(74, "grano restore --empty --config node0/grano.toml");
        assert_eq!(fs::read_dir(site.path("node0/data")).map(Iterator::count).ok(), is_there.then_some(1));
    }
    site.sh("rm -r node0/data && mv away node0/data");
    site.start(0);
    site.await_ready(0);
    site.run("call plan.ticket read").text();

    site.run("restore --empty").fails(1, "has not been lost");
    site.stop(0, Signal::TERM);
    site.sh("rm -r node0/data");
    site.run("restore --empty").text();
    site.start(0);
    site.await_ready(0);
    assert_eq!(site.run("tenant list --json").json(), serde_json::json!([]));
}

#[test]
fn a_backup_takes_no_room_in_the_data_folder_and_leaves_nothing_when_killed() {
    let mut site = Site::running(1);
    site.furnish("node0", "carol", "share", "files");
    let content: Vec<u8> = (0..3 << 20).map(|n: u32| (n % 251) as u8).collect();
    site.pipe(&content, "call files.ticket put big @-").text();
    let changed = || fs::metadata(site.path("node0/data")).unwrap().modified().unwrap();
    let before = changed();
    site.sh("mkdir out");
    // It is killed by its first write past 512 KiB, or 1 MiB where a shell's blocks are larger.
    site.sh(&format!(
        "(ulimit -c 0; ulimit -f 1024; '{}' backup out/killed); [ $? -gt 128 ]",
        crate::site::GRANO
    ));
    assert_eq!(fs::read_dir(site.path("out")).unwrap().count(), 0);
    site.run("backup out/whole").text();
    site.run("backup out/whole").fails(74, "only copy");
    assert_eq!(changed(), before);

    site.stop(0, Signal::KILL);
    site.sh("rm -r node0/data");
    site.run("restore --live out/whole").text();
    site.start(0);
    site.await_closed_grants(0);
    site.run("ticket reopen --all").text();
    assert!(site.run("call files.ticket get big").stdout == content);
}

#[test]
fn copies_that_the_first_release_staged_are_removed() {
    let mut site = Site::running(1);
    site.stop(0, Signal::KILL);
    site.sh("cd node0/data && mkdir .tmpAb12Cd .tmpmine && touch .tmpAb12Cd/backup.0badf00d.partial .tmpmine/notes");
    site.start(0);
    site.await_ready(0);
    assert!(!site.path("node0/data/.tmpAb12Cd").exists() && site.path("node0/data/.tmpmine/notes").exists());
}

#[test]
fn an_old_folder_that_is_put_back_under_a_running_node_revives_no_ticket() {
    let mut site = Site::running(1);
    site.furnish("node0", "carol", "document", "plan");
    site.sh("cp -a node0/data old");
    site.run("ticket revoke carol plan.ticket").text();
    site.sh("mv node0/data bad && mv old node0/data");
    site.stop(0, Signal::TERM);
    site.start(0);
    site.await_closed_grants(0);
    site.run("call plan.ticket read").fails(77, "closed");
}

#[test]
fn snapshots_that_are_put_back_on_every_member_revive_no_ticket() {
    let mut site = Site::running(3);
    site.furnish("node0", "carol", "document", "plan");
    site.sh("for n in 0 1 2; do cp -a node$n/data old$n; done");
    site.run("ticket revoke carol plan.ticket").text();
    // Each member then holds a write that its copy lacks.
    (0..3).for_each(|node| drop(site.run(&format!("-c node{node} tenant add dave")).text()));
    (0..3).for_each(|node| site.stop(node, Signal::KILL));
    site.sh("for n in 0 1 2; do cp -a old$n/. node$n/data; done");
    (0..3).for_each(|node| site.start(node));
    site.await_closed_grants(0);
    site.run("call plan.ticket read").fails(77, "");
}

#[test]
fn an_old_disk_in_a_machine_with_no_witness_revives_no_ticket() {
    let mut site = Site::running(1);
    site.furnish("node0", "carol", "document", "plan");
    site.stop(0, Signal::KILL);
    site.sh("rm node0/admin.*");
    site.start(0);
    site.await_closed_grants(0);
    site.run("call plan.ticket read").fails(77, "closed");
}

#[test]
fn nodes_that_started_before_their_disks_were_mounted_keep_their_tickets() {
    let mut site = Site::running(3);
    site.furnish("node0", "carol", "document", "plan");
    (0..3).for_each(|node| site.stop(node, Signal::KILL));
    site.sh("for n in 0 1 2; do mv node$n/data disk$n; done");
    for signal in [Signal::KILL, Signal::INT] {
        (0..3).for_each(|node| site.start(node));
        for node in 0..3 {
            let page = || get(&site.metrics_address(node), "/readyz");
            eventually("it waits", || page().is_some_and(|page| page.1.contains("lost their disks")));
        }
        (0..3).for_each(|node| site.stop(node, signal));
    }
    site.sh("for n in 0 1 2; do rm -r node$n/data && mv disk$n node$n/data; done");
    (0..3).for_each(|node| site.start(node));
    site.await_ready(0);
    site.run("call plan.ticket read").text();
}

#[test]
fn a_snapshot_with_the_witness_revives_no_ticket_if_the_machine_has_not_rebooted() {
    for signal in [Signal::KILL, Signal::TERM] {
        let mut site = Site::running(1);
        site.furnish("node0", "carol", "document", "plan");
        site.sh("cp -a node0 snapshot && ln node0/data/ledger.seal seal");
        site.run("ticket revoke carol plan.ticket").text();
        site.stop(0, signal);
        // A stop replaces the seal, so only a link to the old one can stand for its snapshot.
        site.sh("cp -a snapshot/. node0 && rm node0/data/ledger.seal && mv seal node0/data/ledger.seal");
        site.start(0);
        eventually("it serves", || site.run("tenant list").code == 0);
        site.run("call plan.ticket read").fails(77, "closed");
    }
}
