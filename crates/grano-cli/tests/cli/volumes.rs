//! Nodes in a mount namespace of their own, as in a container: each can write only in its volume.

use std::process::Command;

use rustix::process::Signal;

use crate::census::key;
use crate::fleet::Writer;
use crate::site::{GRANO, Ran, Site};

/// Leaves only the volumes writable, and a `/dev/shm` that is new at each start.
const CONFINE: &str = r#"
    for place in "$GRANO_VOLUME" witness; do mkdir -p $place; mount --bind $place $place; done
    mount -o remount,bind,ro /
    mount --rbind "$PWD" "$PWD"; mount -o remount,bind,ro "$PWD"; cd "$PWD"
    mount -t tmpfs -o ro none /var/tmp; export TMPDIR=/var/tmp
    mount -t tmpfs none /dev/shm
    [ ! -w "$GRANO_CONFIG" ]"#;

fn start_after(site: &mut Site, prelude: &str, node: usize) {
    let mut container = Command::new("unshare");
    let script = format!("{CONFINE}\n{prelude}\nexec \"$0\" node --supervised");
    container.args(["--map-root-user", "--mount", "sh", "-ec", &script, GRANO]);
    container.env("GRANO_VOLUME", format!("volume{node}"));
    container.env("GRANO_METRICS", site.metrics_address(node));
    site.start_as(container, node);
}

fn start(site: &mut Site, node: usize) {
    start_after(site, "", node);
}

fn init(nodes: usize) -> Site {
    let site = Site::empty();
    let addresses = Vec::from_iter((0..nodes).map(|node| site.address(node))).join(",");
    site.run(&format!("init {} -a {addresses}", if nodes == 1 { "node0" } else { "." })).text();
    (0..nodes).for_each(|node| site.set(node, "threads", "2"));
    site
}

fn run(site: &Site, node: usize, line: &str) -> Ran {
    site.run(&format!("--admin volume{node}/admin.cap {line}"))
}

/// Mints `plan.ticket` and `revoked.ticket`, and revokes the second after a snapshot of the volume.
fn snapshot_and_revoke(site: &mut Site) {
    run(site, 0, "tenant add carol").text();
    run(site, 0, "object create carol document plan").text();
    for name in ["plan", "revoked"] {
        run(site, 0, &format!("ticket mint carol document plan --out {name}.ticket")).text();
    }
    site.stop(0, Signal::TERM);
    // A snapshot keeps each file as it was, with its time of birth, and a copy does not.
    site.sh("mv volume0 snapshot && cp -a snapshot volume0");
    start(site, 0);
    crate::site::eventually("it serves", || run(site, 0, "ticket reopen --all").code == 0);
    site.await_ready(0);
    run(site, 0, "ticket revoke carol revoked.ticket").text();
    site.stop(0, Signal::TERM);
    site.sh("rm -r volume0 && mv snapshot volume0");
    start(site, 0);
}

#[test]
fn a_fleet_changes_though_no_node_can_write_its_configuration() {
    let mut site = init(3);
    (0..3).for_each(|node| start(&mut site, node));
    (0..3).for_each(|node| site.await_ready(node));
    std::fs::write(site.path("list"), "carol/document/plan").unwrap();
    run(&site, 0, "tenant import list --out tickets").text();
    site.sh("cut -f 2 tickets > plan.ticket");
    let writer = Writer::start(&site, "plan");
    run(&site, 0, "backup backup").text();

    run(&site, 0, &format!("fleet add node3 -a {}", site.address(3))).text();
    site.set(3, "threads", "2");
    start(&mut site, 3);
    site.await_ready(3);
    run(&site, 0, &format!("fleet retire {}", site.address(0))).text();
    site.stop(0, Signal::KILL);
    run(&site, 1, "fleet restart").text();

    // Their files name node 0 and not node 3, so only their volumes can say otherwise.
    (1..4).for_each(|node| site.stop(node, Signal::KILL));
    (1..4).for_each(|node| start(&mut site, node));
    (1..4).for_each(|node| site.await_ready(node));
    let (old, new) = (key(&site, 0), key(&site, 3));
    assert!(site.read("node1/grano.toml").contains(&old) && !site.read("node1/fleet.toml").contains(&new));
    let fleet = run(&site, 1, "fleet list").text();
    assert!(fleet.contains(&new) && !fleet.contains(&old), "{fleet}");
    assert!(
        site.command("-c node1 status").env("GRANO_VOLUME", "volume1").output().unwrap().status.success()
    );

    // A new volume catches up, once its node has been told its keepers.
    site.stop(1, Signal::KILL);
    site.sh("rm -r volume1/data volume1/admin.*");
    start(&mut site, 1);
    site.await_ready(1);
    writer.check(&site, "call plan.ticket read");
}

#[test]
fn keepers_keep_a_rolled_back_volume_from_reviving_a_ticket() {
    let mut site = init(3);
    (0..3).for_each(|node| start(&mut site, node));
    (0..3).for_each(|node| site.await_ready(node));
    snapshot_and_revoke(&mut site);
    site.await_ready(0);
    site.run("call plan.ticket read").text();
    site.run("call revoked.ticket read").fails(77, "revoked");
}

#[test]
fn a_node_with_no_keepers_needs_a_witness_that_outlasts_a_rollback_of_its_volume() {
    let mut site = init(1);
    start(&mut site, 0);
    site.await_exit(0).fails(78, "key `witness_file`");
    site.set(0, "witness_file", &format!("{:?}", site.path("witness/node")));
    start(&mut site, 0);
    site.await_ready(0);
    snapshot_and_revoke(&mut site);
    site.await_closed_grants(0);
    assert_ne!(site.run("call revoked.ticket read").code, 0);
}

#[test]
fn a_node_does_not_start_afresh_beside_its_data() {
    let mut site = Site::running(1);
    site.stop(0, Signal::TERM);
    site.start_after("export GRANO_VOLUME=volume", 0);
    site.await_exit(0).fails(74, "mount the node's volume");
    site.start_after("mkdir volume && export GRANO_VOLUME=volume", 0);
    site.await_exit(0).fails(78, "this node's data is in node0/data");
}

#[test]
fn a_node_takes_half_of_its_cgroups_memory_unless_it_is_given_a_budget() {
    // Mock files, in place of the namespace's own.
    let limit = r#"
        mount -t tmpfs none /dev/shm; mkdir /dev/shm/group; echo 600000000 > /dev/shm/group/memory.max
        echo 0::/group > /dev/shm/groups; echo '1 0 0:1 / /dev/shm rw - cgroup2 none rw' > /dev/shm/mounts
        mount --bind /dev/shm/groups /proc/$$/cgroup; mount --bind /dev/shm/mounts /proc/$$/mountinfo"#;
    let mut site = init(1);
    site.set(0, "witness_file", &format!("{:?}", site.path("witness/node")));
    for budget in [300_000_000, 2_147_483_648_u64] {
        start_after(&mut site, limit, 0);
        site.await_ready(0);
        assert_eq!(run(&site, 0, "status --json").json()["budget_bytes"], budget);
        site.stop(0, Signal::TERM);
        site.set(0, "memory_budget", "2_147_483_648");
    }
}
