//! `grano upload` and `grano download`.

use std::fs;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use grano::{Node, Ref, Result};
use grano_cli::stock::Document;
use rustix::process::Signal;

use crate::site::{GRANO, Site, eventually};
use crate::stock::open;

const MB: u64 = 1_000_000;

fn counter(site: &Site, node: usize, file: &str, name: &str) -> u64 {
    let text = fs::read_to_string(format!("/proc/{}/{file}", site.pid(node).as_raw_nonzero())).unwrap();
    text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next()?.parse().ok()).unwrap()
}

fn on_disk(site: &Site, node: usize) -> u64 {
    let du = Command::new("du").arg("-sB1").arg(site.path(&format!("node{node}/data"))).output().unwrap();
    str::from_utf8(&du.stdout).unwrap().split_whitespace().next().unwrap().parse().unwrap()
}

/// The median and the 99th percentile of a neighbour's saves, while a command runs.
async fn saves_during(mut command: Child, document: &Ref<Document>) -> Result<[Duration; 2]> {
    let mut times = Vec::new();
    while times.is_empty() || command.try_wait().unwrap().is_none() {
        let began = Instant::now();
        document.append("line").await?;
        times.push(began.elapsed());
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    assert!(command.wait().unwrap().success());
    times.sort();
    Ok([50, 99].map(|percent| times[times.len() * percent / 100]))
}

/// `GRANO_FILE_BYTES` sets another size.
#[tokio::test]
async fn a_large_file_takes_little_memory_and_few_writes_and_gives_its_room_back() -> Result<()> {
    let size = std::env::var("GRANO_FILE_BYTES").map_or(100 * MB, |size| size.parse().unwrap());
    let (site, client) = (Site::running(3), Node::builder().threads(1).start().await?);
    site.furnish("node0", "carol", "share", "files");
    site.furnish("node0", "dave", "document", "plan");
    site.sh(&format!("head -c {size} /dev/urandom >film && sync film"));
    let plan = open::<Document>(&client.transient_peer(), &site, "plan").await?;
    let pause = || Command::new("sleep").arg("3").spawn().unwrap();
    println!("a neighbour's saves (p50, p99) before: {:.1?}", saves_during(pause(), &plan).await?);
    // A download to a file would keep the nodes' disk busy.
    for line in ["upload files.ticket film film", "call files.ticket download film | cmp - film"] {
        let mut shell = Command::new("sh");
        shell.args(["-c", &format!("\"$0\" {line}"), GRANO]).current_dir(site.path(""));
        let (began, saves) = (Instant::now(), saves_during(shell.spawn().unwrap(), &plan).await?);
        println!("during `{line}`, which took {:.1?}: {saves:.1?}", began.elapsed());
    }
    println!("after: {:.1?}", saves_during(pause(), &plan).await?);
    for node in 0..3 {
        let (peak, written) =
            (counter(&site, node, "status", "VmHWM:") * 1024, counter(&site, node, "io", "wchar:"));
        let (blocks, room) = (counter(&site, node, "io", "write_bytes:") / MB, on_disk(&site, node) / MB);
        println!(
            "node {node}: {} MB of memory, {} MB written ({blocks} in blocks), {room} MB on disk",
            peak / MB,
            written / MB
        );
        assert!(peak < 200 * MB && (size..3 * size).contains(&written));
    }
    site.run("call files.ticket remove film").text();
    // The Raft log keeps its last 32 MiB.
    eventually("its room is free", || (0..3).all(|node| on_disk(&site, node) < 50 * MB));
    Ok(())
}

#[test]
fn a_transfer_that_is_cut_off_changes_nothing() {
    let mut site = Site::running(1);
    site.furnish("node0", "carol", "share", "files");
    site.run("ticket mint carol folder files/films --out films.ticket").text();
    site.sh("head -c 300000 /dev/urandom >first");
    assert_eq!(site.run("upload films.ticket film first --json").json()["bytes"], 300_000);

    let mut endless = site.command("upload films.ticket film /dev/zero").spawn().unwrap();
    eventually("some is written", || on_disk(&site, 0) > 5 * MB);
    site.stop(0, Signal::KILL);
    site.start(0);
    site.await_ready(0);
    assert!(!endless.wait().unwrap().success());
    assert_eq!(
        site.run("call films.ticket list --json").json(),
        serde_json::json!([{"path": "film", "bytes": 300_000}])
    );
    site.run("download films.ticket film copy").text();
    site.run("download films.ticket other none").fails(1, "no such file");
    assert_ne!(site.run("download films.ticket film files.ticket").code, 0);
    site.run("upload films.ticket film node0").fails(1, "directory");
    site.sh("cmp first copy && test ! -e none && grep -q grano1 files.ticket");
}

#[test]
fn a_pipe_is_uploaded_only_if_its_end_is_trusted() {
    let site = Site::running(1);
    site.furnish("node0", "carol", "share", "files");
    let upload = |options: &str| {
        let grano = env!("CARGO_BIN_EXE_grano");
        format!("printf half | '{grano}' upload files.ticket film /dev/stdin {options}")
    };
    site.sh(&format!("! {} 2>said && grep -q -e --trust-end said", upload("")));
    assert_eq!(site.run("call files.ticket list --json").json(), serde_json::json!([]));
    site.sh(&upload("--trust-end"));
    site.run("download files.ticket film copy").text();
    assert_eq!(site.read("copy"), "half");
}

#[test]
fn an_endless_upload_does_not_fill_the_disk() {
    let script = r#"
        mount -t tmpfs -o size=200m none small && cd small && ip link set lo up
        "$0" init node -a 127.0.0.1:7100 && cd node
        "$0" node >log 2>&1 &
        until "$0" tenant add carol; do kill -0 $!; sleep 0.2; done
        "$0" object create carol share files
        "$0" ticket mint carol share files --out ticket
        "$0" upload ticket film /dev/zero 2>&1 | grep 'of disk left'
        "$0" call ticket put note text"#;
    beside_a_small_disk(script);
}

/// Runs a script with its own network and processes. It may mount something on `small`.
fn beside_a_small_disk(script: &str) {
    let site = tempfile::tempdir().unwrap();
    fs::create_dir(site.path().join("small")).unwrap();
    let mut apart = Command::new("unshare");
    apart.args(["--map-root-user", "--mount", "--net", "--pid", "--kill-child", "sh", "-ec", script]);
    let output = apart.arg(env!("CARGO_BIN_EXE_grano")).current_dir(site.path()).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn many_large_uploads_do_not_fill_a_keepers_disk() {
    let script = r#"
        ip link set lo up
        "$0" init site -a 127.0.0.1:7100 -a 127.0.0.1:7101 -a 127.0.0.1:7102
        mount -t tmpfs -o size=60m none small && cp -a site/node1/. small
        "$0" -c small node >log1 2>&1 & keeper=$!
        "$0" -c site/node2 node >log2 2>&1 &
        cd site/node0
        "$0" node >log 2>&1 &
        until "$0" tenant add carol; do kill -0 $!; sleep 0.2; done
        until "$0" -c ../../small tenant add erin; do kill -0 $keeper; sleep 0.2; done
        "$0" object create carol share files
        "$0" ticket mint carol share files --out ticket
        truncate -s 100M film
        for name in 1 2 3 4 5 6; do
            "$0" upload ticket $name film 2>&1 | grep 'of disk left' & uploads="$uploads $!"
        done
        for upload in $uploads; do wait $upload; done
        "$0" call ticket put note text
        "$0" -c ../../small tenant add dave"#;
    beside_a_small_disk(script);
}

#[test]
fn a_keeper_that_has_missed_an_upload_waits_for_room() {
    let script = r#"
        ip link set lo up
        "$0" init site -a 127.0.0.1:7100 -a 127.0.0.1:7101 -a 127.0.0.1:7102
        mount -t tmpfs -o size=400m none small && cp -a site/node1/. small && fallocate -l 330M small/ballast
        "$0" -c small node >log 2>&1 & keeper=$!
        "$0" -c site/node2 node >log2 2>&1 &
        "$0" -c site/node0 node >log0 2>&1 &
        for node in site/node0 small site/node2; do
            until "$0" -c $node status; do kill -0 $! $keeper; sleep 0.2; done
        done
        "$0" -c site/node0 tenant add carol
        "$0" -c site/node0 object create carol share files
        "$0" -c site/node0 ticket mint carol share files --out ticket
        kill $keeper && wait $keeper
        truncate -s 100M film && "$0" upload ticket film film
        "$0" -c small node >log 2>&1 &
        until grep 'until its disk has more room' log; do kill -0 $!; sleep 0.2; done
        rm small/ballast
        until "$0" -c small status; do kill -0 $!; sleep 0.2; done"#;
    beside_a_small_disk(script);
}

#[test]
fn a_spare_with_no_room_for_the_files_is_passed_over() {
    let script = r#"
        ip link set lo up
        "$0" init site -a 127.0.0.1:7100,127.0.0.1:7101,127.0.0.1:7102,127.0.0.1:7103,127.0.0.1:7104
        mount -t tmpfs -o size=100m none small && cp -a site/node3/. small
        small=$("$0" -c small id) large=$("$0" -c site/node4 id)
        sed -i "1i spares = ['$small', '$large']\nspare_after = '10s'" site/node0/grano.toml
        "$0" -c site/node1 node >log 2>&1 & keeper=$!
        for node in site/node[024] small; do "$0" -c $node node >$node/log 2>&1 & done
        for node in site/node[0124] small; do
            until "$0" -c $node status; do kill -0 $! $keeper; sleep 0.2; done
        done
        cd site/node0
        "$0" tenant add carol
        "$0" object create carol share files
        "$0" ticket mint carol share files --out ticket
        truncate -s 120M film && "$0" upload ticket film film
        kill -9 $keeper
        until grep 'a spare has taken the place' log; do kill -0 $!; sleep 0.2; done
        grep "a spare has taken the place.*$(echo $large | cut -c -8)" log"#;
    beside_a_small_disk(script);
}

#[test]
fn small_uploads_leave_room_for_the_copies_that_the_store_will_make() {
    let script = r#"
        mount -t tmpfs -o size=100m none small && cd small && ip link set lo up
        "$0" init node -a 127.0.0.1:7100 && cd node
        "$0" node >log 2>&1 &
        until "$0" tenant add carol; do kill -0 $!; sleep 0.2; done
        "$0" object create carol share files
        "$0" ticket mint carol share files --out ticket
        free() { df --output=avail -k . | tail -1; }
        fallocate -l $(($(free) - 16384))K ballast && truncate -s 28K photo
        name=0
        while "$0" upload ticket $name photo 2>error; do name=$((name + 1)); done
        grep 'of disk left' error
        test $name -gt 0
        test $(free) -gt $((10240 + 28 * name))"#;
    beside_a_small_disk(script);
}

#[test]
fn uploads_leave_each_member_room_for_the_whole_copy_that_follows_an_absence() {
    let script = r#"
        ip link set lo up
        "$0" init site -a 127.0.0.1:7100 -a 127.0.0.1:7101 -a 127.0.0.1:7102
        mount -t tmpfs -o size=100m none small && cp -a site/node1/. small
        "$0" -c small node >log1 2>&1 & keeper=$!
        "$0" -c site/node2 node >log2 2>&1 &
        "$0" -c site/node0 node >log0 2>&1 &
        for node in site/node0 small site/node2; do
            until "$0" -c $node status; do kill -0 $! $keeper; sleep 0.2; done
        done
        "$0" -c small tenant add carol
        "$0" -c small object create carol share files
        "$0" -c small ticket mint carol share files --out ticket
        "$0" -c small tenant add dave
        "$0" -c small tenant backup dave dave.backup
        "$0" -c small tenant remove dave --force --for-restore
        fallocate -l 60M small/data/ballast
        "$0" -c small tenant restore dave.backup
        rm small/data/ballast
        truncate -s 4M film && name=0
        while "$0" upload ticket $name film 2>error; do name=$((name + 1)); done
        grep 'of disk left' error
        test $name -gt 2
        test $(df --output=avail -m small | tail -1) -gt $((4 * name))"#;
    beside_a_small_disk(script);
}

#[test]
fn a_move_that_the_new_homes_keepers_have_no_room_for_holds_up_nobody() {
    let script = r#"
        ip link set lo up
        "$0" init site -a 127.0.0.1:7100 -a 127.0.0.1:7101 -a 127.0.0.1:7102 -a 127.0.0.1:7103 -a 127.0.0.1:7104 -a 127.0.0.1:7105
        for node in 1 2; do
            cp -a site/node$node small/ && mount -t tmpfs -o size=60m none site/node$node
            cp -a small/node$node/. site/node$node
        done
        for node in 0 1 2 3 4 5; do "$0" -c site/node$node node >log$node 2>&1 & nodes="$nodes $!"; done
        for node in 0 3; do
            until "$0" -c site/node$node tenant add of$node; do kill -0 $nodes; sleep 0.2; done
            "$0" -c site/node$node object create of$node share files
            "$0" -c site/node$node ticket mint of$node share files --out ticket$node
        done
        head -c 80M /dev/urandom >film
        "$0" upload ticket3 film film
        "$0" -c site/node3 tenant move of3 127.0.0.1:7100 2>&1 | grep 'of disk left'
        "$0" call ticket0 put note text"#;
    beside_a_small_disk(script);
}
