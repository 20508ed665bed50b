//! A node that also listens as an OCapN peer.

use std::time::Duration;

use grano::{Any, Node};
use grano_ocapn::{Config, Ocapn, SturdyRef, Value};
use rustix::process::{Signal, kill_process};

use crate::site::Site;

#[tokio::test]
async fn a_link_works_across_a_crash_until_its_grant_is_revoked() {
    let mut site = Site::running(1);
    site.furnish("node0", "carol", "document", "plan");
    let mint = "ticket mint carol document plan --ocapn --json";
    site.run(mint).fails(65, "[ocapn]");
    let restart = |site: &mut Site| {
        site.stop(0, Signal::KILL);
        site.start(0);
        site.await_ready(0);
    };
    site.set(0, "ocapn", &format!("{{ listen = \"{}\" }}", site.address(50)));
    restart(&mut site);
    let minted = site.run(mint).json();
    let link: SturdyRef = minted["ticket"].as_str().unwrap().parse().unwrap();

    let node = Node::builder().threads(1).listen("127.0.0.1:0").await.unwrap();
    let client = Ocapn::start(&node.transient_peer(), Config::default()).await.unwrap();
    let append = |line: &str| vec![Value::symbol("append"), line.into()];
    let doc = client.open::<Any>(&link).await.unwrap();
    grano::testing::assert_same(grano_ocapn::call(&doc, append("before")).await.unwrap(), Value::int(1));
    restart(&mut site);
    assert!(doc.broken().await.is_broken());

    let doc = client.open::<Any>(&link);
    grano::testing::assert_same(grano_ocapn::call(&doc, append("after")).await.unwrap(), Value::int(2));
    site.run(&format!("ticket revoke carol {}", minted["grant"].as_str().unwrap())).text();
    assert!(grano_ocapn::call(&doc, append("late")).await.unwrap_err().message().contains("revoked"));
    assert_eq!(site.run("call plan.ticket read --json").json(), "before\nafter\n");
}

#[tokio::test]
async fn a_link_is_kept_out_of_documents_and_revoked_as_a_ticket_is() {
    let mut site = Site::running(1);
    site.stop(0, Signal::INT);
    site.set(0, "ocapn", &format!("{{ listen = \"{}\" }}", site.address(50)));
    site.start(0);
    site.await_ready(0);
    site.furnish("node0", "carol", "document", "plan");
    site.run("ticket mint carol document plan --ocapn --out link").text();
    let (link, ticket) = (site.read("link"), site.read("plan.ticket"));
    for text in [link.trim(), &format!("Ticket: {ticket}")] {
        site.run(&format!("call plan.ticket append '{text}'")).fails(65, "passed as a reference");
    }
    let (first, second) = ticket.split_at(64);
    assert!(!site.run(&format!("describe {first} {second}")).fails(2, "<ticket>").contains(second.trim()));

    site.run("call plan.ticket append '\u{feff}Notes'").text();
    let node = Node::builder().threads(1).listen("127.0.0.1:0").await.unwrap();
    let client = Ocapn::start(&node.transient_peer(), Config::default()).await.unwrap();
    let doc = client.open::<Any>(&link.parse().unwrap());
    let read = || grano_ocapn::call(&doc, vec![Value::symbol("read")]);
    grano::testing::assert_same(read().await.unwrap(), Value::from("Notes\n"));
    site.run("ticket revoke carol link").text();
    assert!(read().await.unwrap_err().message().contains("revoked"));
}

#[tokio::test]
async fn a_fetch_waits_out_a_pause_of_the_keepers() {
    let mut site = Site::running(3);
    site.stop(0, Signal::INT);
    site.set(0, "ocapn", &format!("{{ listen = \"{}\" }}", site.address(50)));
    site.start(0);
    site.await_ready(0);
    site.furnish("node0", "carol", "document", "plan");
    site.run("-c node0 ticket mint carol document plan --ocapn --out link").text();
    let node = Node::builder().threads(1).listen("127.0.0.1:0").await.unwrap();
    let client = Ocapn::start(&node.transient_peer(), Config::default()).await.unwrap();

    let signal_keepers = |signal| (1..3).for_each(|index| kill_process(site.pid(index), signal).unwrap());
    signal_keepers(Signal::STOP);
    tokio::time::sleep(Duration::from_secs(3)).await;
    let doc = client.open::<Any>(&site.read("link").parse().unwrap());
    tokio::time::sleep(Duration::from_millis(500)).await;
    signal_keepers(Signal::CONT);
    doc.await.unwrap();
}
