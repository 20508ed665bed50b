//! A node with no keepers and no backup, whose disk is damaged.

use std::fs;

use rustix::process::Signal;

use crate::site::{Site, eventually};

const TREE: &str = "node0/data/ledger/keyspaces/1";

/// Carol has a share and 60 labelled grants, and Dave a document. The first table is damaged where `place` says.
fn salvaged(place: impl Fn(&[u8]) -> usize) -> Site {
    let site = Site::running(1);
    site.furnish("node0", "carol", "share", "files");
    for _ in 0..60 {
        site.run(&format!("ticket mint carol share files --label {}", "a-label.".repeat(20))).text();
    }
    fill_a_table(&site);
    site.furnish("node0", "dave", "document", "plan");
    site.run("call plan.ticket append sound").text();
    salvage(site, place)
}

fn fill_a_table(site: &Site) {
    let random = || getrandom::u64().unwrap().to_le_bytes();
    fs::write(
        site.path("file"),
        (0..1 << 17).flat_map(|_| [*b"content.", random(), random(), random()]).collect::<Vec<_>>().concat(),
    )
    .unwrap();
    for index in 0..3 {
        site.run(&format!("call files.ticket put file{index} @file")).text();
    }
    eventually("the store has a table", || fs::read(site.path(TREE).join("current")).unwrap()[0] > 0);
}

/// Checks that the document `plan` comes through.
fn salvage(mut site: Site, place: impl Fn(&[u8]) -> usize) -> Site {
    site.stop(0, Signal::INT);
    let tree = site.path(TREE);
    let table = fs::read_dir(tree.join("tables")).unwrap().map(|it| it.unwrap().path()).min().unwrap();
    let mut bytes = fs::read(&table).unwrap();
    let offset = place(&bytes);
    bytes[offset..][..6].copy_from_slice(b"DAMAGE");
    fs::write(table, bytes).unwrap();
    site.start(0);
    assert_ne!(site.await_exit(0).code, 0);
    site.sh("touch node0/data/ledger.salvage");
    site.start(0);
    eventually("it serves", || site.run("tenant list").code == 0);
    site.run("backup backup").text();
    site.run("call plan.ticket read").fails(77, "closed");
    site.run("ticket reopen --all").text();
    assert_eq!(site.run("call plan.ticket read").text().trim(), "sound");
    site
}

fn places(bytes: &[u8], text: &[u8]) -> Vec<usize> {
    (0..bytes.len()).filter(|&at| bytes[at..].starts_with(text)).collect()
}

#[test]
fn damage_to_the_ledgers_own_keys_costs_no_record() {
    let site = salvaged(|_| 100);
    assert_eq!(site.run("call files.ticket get file0").stdout.len(), 4 << 20);
    site.await_ready(0);
}

#[test]
fn damage_to_grants_costs_only_those_in_the_block() {
    // The first half of them are in the log.
    let site = salvaged(|bytes| places(bytes, b"a-label.")[1800]);
    let count = |line| site.run(line).json().as_array().unwrap().len();
    let left = count("--json ticket list carol");
    assert!((20..61).contains(&left), "{left}");
    assert_eq!(count("--json ticket list carol share files"), left);
    assert!(site.read("node0.log").contains(r#"lost grants of a tenant tenant="carol""#));
    site.run("ticket mint carol share files --out new.ticket").text();
    assert_eq!(site.run("call new.ticket get file0").stdout.len(), 4 << 20);
    site.run("object delete carol share files").text();
    assert_eq!(count("--json ticket list carol"), 0);
}

#[test]
fn an_object_that_has_lost_a_row_can_only_be_deleted() {
    let site = salvaged(|bytes| *places(bytes, b"content.").last().unwrap());
    site.run("call files.ticket get file0").fails(1, "can only be deleted");
    site.run("object delete carol share files").text();
    site.await_ready(0);
}

#[test]
fn an_object_within_a_lost_blocks_range_of_keys_is_kept() {
    let site = Site::running(1);
    for index in 0..3 {
        site.run(&format!("tenant add tenant{index}")).text();
    }
    // Records are in the order of their tenants' keys.
    let mut tenants = site.run("--json tenant list").json().as_array().unwrap().clone();
    tenants.sort_by_key(|tenant| tenant["key"].to_string());
    let [first, between, damaged] = [0, 1, 2].map(|index| tenants[index]["name"].as_str().unwrap());
    let make = |tenant, kind, name| {
        site.run(&format!("object create {tenant} {kind} {name}")).text();
        site.run(&format!("ticket mint {tenant} {kind} {name} --out {name}.ticket")).text();
    };
    // This ends the block that has the ledger's own keys.
    make(first, "document", "long");
    site.run(&format!("call long.ticket append {}", "x".repeat(8000))).text();
    make(damaged, "share", "files");
    fill_a_table(&site);
    make(between, "document", "plan");
    site.run("call plan.ticket append sound").text();

    let site = salvage(site, |bytes| {
        let after = *places(bytes, &[b'x'; 100]).last().unwrap();
        after + places(&bytes[after..], b"content.")[0]
    });
    assert_eq!(site.run("call long.ticket read").text().trim().len(), 8000);
    assert_ne!(site.run("call files.ticket get file0").code, 0);
}
