//! Setting a node up and administering it.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use rustix::process::Signal;
use serde_json::json;

use crate::site::Site;

#[test]
fn only_the_private_admin_file_administers_a_node() {
    let mut site = Site::running(1);
    for secret in ["node0/admin.cap", "node0/node.key"] {
        assert_eq!(fs::metadata(site.path(secret)).unwrap().permissions().mode() & 0o777, 0o600);
    }
    fs::copy(site.path("node0/admin.cap"), site.path("copy.cap")).unwrap();
    let mut elsewhere = site.command("--admin copy.cap tenant add carol");
    assert!(elsewhere.env("GRANO_CONFIG", "nowhere").output().unwrap().status.success());
    fs::set_permissions(site.path("copy.cap"), Permissions::from_mode(0o644)).unwrap();
    let pasted = site.run(&format!("--admin '{}' status", site.read("copy.cap"))).fails(2, "not its content");
    assert!(!pasted.contains("secret"), "{pasted}");
    site.run("--admin copy.cap status").fails(78, "chmod 600 copy.cap");
    fs::set_permissions(site.path("copy.cap"), Permissions::from_mode(0o600)).unwrap();

    site.stop(0, Signal::TERM);
    site.run("status").fails(69, "is `grano node` running?");
    fs::remove_file(site.path("node0/admin.cap")).unwrap();
    site.start(0);
    site.await_ready(0);
    site.run("--admin copy.cap status").fails(77, "has been replaced");
    assert_eq!(site.run("tenant list --json").json()[0]["name"], "carol");
}

#[test]
fn slips_are_named_and_destroy_nothing() {
    let site = Site::running(1);
    site.furnish("node0", "carol", "document", "plan");
    site.run("call plan.ticket append kept").text();
    site.run("tenant add dave").text();

    site.run("init node0").fails(1, "never overwritten");
    site.run("node").fails(1, "another node is running");
    site.run("object create carol document plan").fails(65, "already exists");
    site.run("object create carl document plan").fails(65, "no tenant `carl`");
    site.run("object create carol doc plan").fails(65, "bot, document");
    site.run("ticket mint carol document plans").fails(65, "plans");
    site.run("ticket mint carol document plan --out plan.ticket").fails(74, "only copy");
    site.run("ticket revoke dave plan.ticket").fails(65, "another tenant's");
    site.run("tenant remove carol").fails(1, "--force");
    assert_eq!(site.run("call plan.ticket read").text(), "kept\n");
    assert_eq!(site.run("ticket list carol --json").json().as_array().unwrap().len(), 1);
    assert_eq!(site.run("object list carol --json").json(), json!([{ "kind": "document", "name": "plan" }]));

    site.run("tenant remove carol --force").text();
    site.run("call plan.ticket read").fails(77, "removed");
}

#[test]
fn a_node_that_others_know_never_makes_up_a_new_identity() {
    let site = Site::empty();
    site.run(&format!("init -a {},{},{}", site.address(0), site.address(1), site.address(2))).text();
    fs::remove_file(site.path("node0/node.key")).unwrap();
    site.run("node").fails(74, "node.key");
    site.set(1, "lease", "10");
    site.run("node -c node1").fails(78, "node1/grano.toml: key `lease`");
}

#[test]
fn nodes_have_the_same_metrics_port_unless_they_may_share_a_machine() {
    let site = Site::empty();
    site.run("init apart -a a.example.com:7100,b.example.com:7100,c.example.com:7100").text();
    site.run("init together -a a.example.com:7100,a.example.com:7101,a.example.com:7102").text();
    assert!(site.read("apart/node2/grano.toml").contains("metrics = \"127.0.0.1:7101\""));
    assert!(site.read("together/node2/grano.toml").contains("metrics = \"127.0.0.1:7105\""));
}

#[test]
fn completions_know_the_commands() {
    assert!(Site::empty().run("completions bash").text().contains("retention"));
}
