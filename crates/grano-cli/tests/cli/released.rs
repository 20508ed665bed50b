//! Nodes' folders, a backup and tickets that a released `grano` wrote, by `released/write.sh`.

use std::net::TcpListener;
use std::process::Command;

use grano::{Any, Node};
use grano_ocapn::{Config, Ocapn, SturdyRef, Value};
use rustix::process::Signal;
use serde_json::json;

use crate::site::{Site, eventually};

fn start(site: &mut Site) {
    (0..3).for_each(|index| site.start(index));
    (0..3).for_each(|index| site.await_ready(index));
}

fn check(site: &Site, text: &str) {
    assert_eq!(site.run("call plan.ticket read").text(), text);
    assert_eq!(site.run("call reader.ticket read").text(), text);
    let files = json!([{ "path": "raw.bin", "bytes": 2 }, { "path": "reports/may.txt", "bytes": 13 }]);
    assert_eq!(site.run("call files.ticket list --json").json(), files);
    assert_eq!(site.run("call files.ticket get raw.bin").stdout, b"\0\xff");
    assert_eq!(site.run("call reports.ticket get may.txt").stdout, b"A good month.");
    for ended in ["revoked", "deleted"] {
        assert_eq!(site.run(&format!("call {ended}.ticket read")).code, 77);
    }
    let readers = site.run("ticket list carol reader plan --json").json();
    assert_eq!((readers.as_array().unwrap().len(), &readers[0]["first_contact"]), (1, &json!(false)));
    let objects = site.run("object list carol").text();
    assert!(objects.contains("plan") && objects.contains("files") && !objects.contains("scrap"), "{objects}");
}

/// What fixtures hold since b168c65.
fn check_sharing(site: &Site) {
    assert_eq!(site.run("call inbox.ticket read").text(), site.run("call plan.ticket read").text());
    assert_eq!(site.run("call expired.ticket read").code, 77);
    let grants = site.run("ticket list carol document plan --json").json();
    let marked = grants.as_array().unwrap().iter().filter(|grant| grant["first_contact"] == true);
    assert_eq!(marked.map(|grant| &grant["label"]).collect::<Vec<_>>(), ["For Zoë"]);
}

#[tokio::test]
async fn a_cluster_and_a_backup_from_94158cd_open_whole() {
    open_whole("94158cd", |_| {}).await;
}

#[tokio::test]
async fn a_cluster_and_a_backup_from_b168c65_open_whole() {
    open_whole("b168c65", check_sharing).await;
}

#[tokio::test]
async fn a_cluster_and_a_backup_from_c7a24b3_open_whole() {
    open_whole("c7a24b3", check_sharing).await;
}

#[tokio::test]
async fn a_cluster_and_a_backup_from_c80e62b_open_whole() {
    open_whole("c80e62b", check_sharing).await;
}

#[tokio::test]
async fn a_cluster_and_a_backup_from_041c74f_open_whole() {
    open_whole("041c74f", check_sharing).await;
}

#[tokio::test]
async fn a_cluster_and_a_backup_from_493204e_open_whole() {
    open_whole("493204e", check_sharing).await;
}

#[tokio::test]
async fn a_cluster_and_a_backup_from_d110e4e_open_whole() {
    open_whole("d110e4e", check_sharing).await;
}

#[tokio::test]
async fn a_cluster_and_a_backup_from_5236d93_open_whole() {
    open_whole("5236d93", check_sharing).await;
}

#[tokio::test]
async fn a_cluster_and_a_backup_from_4941232_open_whole() {
    open_whole("4941232", check_sharing).await;
}

#[tokio::test]
async fn a_cluster_and_a_backup_from_b49e504_open_whole() {
    open_whole("b49e504", check_sharing).await;
}

async fn open_whole(commit: &str, check_more: fn(&Site)) {
    let archive = format!("{}/tests/cli/released/{commit}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    // Tickets carry the fixture's addresses, so runs of this test take turns at them.
    let mut turn = None;
    eventually("the fixture's addresses are free", || {
        turn = TcpListener::bind("127.41.58.3:7099").ok();
        turn.is_some()
    });
    let mut site = Site::empty();
    let mut tar = Command::new("tar");
    assert!(
        tar.args(["--no-same-owner", "-xzf", &archive, "-C"]).arg(site.path("")).status().unwrap().success()
    );
    (0..3).for_each(|index| site.set(index, "metrics", &format!("\"{}\"", site.metrics_address(index))));

    start(&mut site);
    let text = "Ship on Friday.\nGrüße\n";
    check(&site, text);
    check_more(&site);
    let link: SturdyRef = site.read("plan.link").trim().parse().unwrap();
    let node = Node::builder().threads(1).start().await.unwrap();
    let client = Ocapn::start(&node.transient_peer(), Config::default()).await.unwrap();
    let read = grano_ocapn::call(&client.open::<Any>(&link), vec![Value::symbol("read")]).await;
    grano::testing::assert_same(read.unwrap(), text);
    let review = site.run("call bot.ticket review plan.ticket").text();
    assert_eq!(review, "Reviewed: lines 2, words 4.\n");

    (0..3).for_each(|index| site.stop(index, Signal::KILL));
    std::fs::remove_dir_all(site.path("node0/data")).unwrap();
    site.run("restore --live node0.backup").text();
    start(&mut site);
    check(&site, &format!("{text}{review}"));
    check_more(&site);
}
