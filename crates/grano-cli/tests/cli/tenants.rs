//! Adding many tenants, and backing one up.

use std::fs;

use rustix::process::Signal;

use crate::site::Site;

#[test]
fn two_thousand_tenants_are_added_from_a_list_with_their_objects_and_tickets() {
    let site = Site::running(1);
    let count = || site.run("tenant list").text().lines().count() - 1;
    let list = String::from_iter((0..2000).map(|index| format!("team {index}/document/plan\r\n")));
    fs::write(site.path("list"), list.clone() + "\nlast/sheet/plan\n").unwrap();
    site.run("tenant import list --out tickets").fails(65, "line 2002");
    fs::write(site.path("list"), list + "last\n").unwrap();
    site.run("tenant import list").fails(65, "--out");
    assert!(count() == 0 && !site.path("tickets").exists());

    site.furnish("node0", "'team 7'", "document", "plan");
    site.run("call plan.ticket append kept").text();
    site.run("tenant import list --out tickets").text();
    let tickets = site.read("tickets");
    assert_eq!((count(), tickets.lines().count()), (2001, 2000));
    for (name, text) in [("team 7", "kept"), ("team 1999", "")] {
        let ticket = tickets.lines().find_map(|line| line.strip_prefix(&format!("{name}/document/plan\t")));
        assert_eq!(site.pipe(ticket.unwrap().as_bytes(), "call - read").text().trim(), text);
    }
}

#[test]
fn one_tenant_is_restored_with_its_grants_closed_and_never_gets_a_second_home() {
    let mut site = Site::running(3);
    site.furnish("node0", "carol", "document", "plan");
    site.furnish("node1", "dave", "document", "notes");
    site.run("call plan.ticket append before").text();
    site.run("tenant backup carol carol.backup").text();
    site.run("call plan.ticket append after").text();
    site.run(&format!("tenant move carol {}", site.address(1))).text();

    let sound = fs::read(site.path("carol.backup")).unwrap();
    let mut flipped = sound.clone();
    flipped[sound.len() / 2] ^= 1;
    for damaged in [&flipped, &sound[..sound.len() - 1], &[&sound[..], b"\n"].concat(), b""] {
        fs::write(site.path("damaged"), damaged).unwrap();
        site.run("-c node1 tenant restore damaged").fails(65, "damaged");
    }
    for node in 0..3 {
        site.run(&format!("-c node{node} tenant restore carol.backup")).fails(65, "remove it first");
    }
    site.run("-c node1 tenant remove carol --force").text();
    site.run("call plan.ticket read").fails(77, "removed");
    site.run("tenant restore carol.backup").fails(65, "restore it there");
    site.run("-c node1 tenant restore carol.backup").text();

    site.run("call notes.ticket read").text();
    site.run("call plan.ticket read").fails(77, "closed");
    site.run("-c node1 ticket reopen carol --all").text();
    site.run("call plan.ticket append again").text();
    site.stop(1, Signal::KILL);
    assert_eq!(site.run("call plan.ticket read").text().trim(), "before\nagain");
}

#[test]
fn a_tenant_that_is_removed_for_a_restore_keeps_its_name_until_it_is_restored_or_removed() {
    let site = Site::running(1);
    site.furnish("node0", "carol", "document", "plan");
    site.furnish("node0", "dave", "document", "notes");
    site.run("tenant backup carol carol.backup").text();
    for name in ["carol", "dave", "dave"] {
        site.run(&format!("tenant remove {name} --force --for-restore")).text();
        site.run(&format!("tenant add {name}")).fails(65, "waits to be restored");
    }
    site.run("tenant restore carol.backup").text();
    site.run("ticket reopen carol --all").text();
    site.run("call plan.ticket read").text();

    site.run("tenant remove dave --force").text();
    site.run("call notes.ticket read").fails(77, "removed");
    site.run("tenant add dave").text();
}

#[test]
fn an_import_that_fails_part_way_does_not_say_that_it_did_nothing() {
    let site = Site::running(1);
    site.run("tenant add dave").text();
    site.run("tenant remove dave --force --for-restore").text();
    fs::write(site.path("list"), "carol\ndave\n").unwrap();
    site.run("tenant import list").fails(1, "part of the list");
    assert!(site.run("tenant list").text().contains("carol"));
}

#[test]
fn a_reopening_that_is_cut_short_after_its_writes_does_not_say_that_it_did_nothing() {
    let site = Site::running(1);
    site.sh("seq -f carol/document/%g 4000 > list");
    site.run("tenant import list --out tickets").text();
    site.run("tenant backup carol carol.backup").text();
    site.run("tenant remove carol --force --for-restore").text();
    site.run("tenant restore carol.backup").text();
    let grants = site.run("ticket list carol --json").json();
    let ids = grants.as_array().unwrap().iter().map(|grant| grant["id"].as_str().unwrap());

    let mut reopening = site.command("ticket reopen carol").args(ids).spawn().unwrap();
    // It then reads each grant again. If the removal comes too late for that, it succeeds.
    while !site.read("node0.log").contains("grants reopened") && reopening.try_wait().unwrap().is_none() {
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
    site.run("tenant remove carol --force").text();
    let code = reopening.wait().unwrap().code();
    assert!(matches!(code, Some(0 | 76)), "{code:?}");
}
