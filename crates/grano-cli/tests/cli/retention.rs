//! Why an object is still alive.

use grano::{Any, Node, Ticket};
use grano_cli::stock::{Bot, Document};
use grano_ocapn::{Config, Ocapn, SturdyRef};
use rustix::process::Signal;
use serde_json::Value;

use crate::site::Site;

fn holders_at<'a>(retention: &'a Value, place: &str) -> Vec<&'a Value> {
    retention["holders"].as_array().unwrap().iter().filter(|holder| holder["place"] == place).collect()
}

#[tokio::test]
async fn a_holder_on_the_same_node_is_named_and_can_be_asked_about_in_turn() -> grano::Result<()> {
    let site = Site::running(1);
    site.furnish("node0", "carol", "document", "plan");
    site.furnish("node0", "bob", "bot", "reviewer");
    let client = Node::builder().threads(1).start().await?;
    let alice = client.transient_peer();
    let bot = alice.open::<Bot>(&site.read("reviewer.ticket").parse::<Ticket>()?).await?;
    let plan = alice.open::<Document>(&site.read("plan.ticket").parse::<Ticket>()?).await?;
    bot.keep(Some(plan)).await?;

    let why = site.run("retention carol --object document/plan --json").json();
    let [holder] = holders_at(&why, "this_node")[..] else { panic!("{why}") };
    assert_eq!(holder["tenant"], "bob");
    assert_eq!(holder["grants"][0], site.run("ticket list carol --json").json()[0]["id"]);
    assert_eq!(why["objects"][0]["name"], "plan");
    let id = holder["object"].as_str().unwrap().strip_prefix("Bot reviewer (").unwrap().trim_end_matches(')');
    let why = site.run(&format!("retention bob --object {id} --json")).json();
    assert_eq!(holders_at(&why, "other_node")[0]["peer"], alice.key().to_string());
    assert!(site.run("retention").text().contains("this node"));

    bot.keep(None).await?;
    assert!(holders_at(&site.run("retention --json").json(), "this_node").is_empty());
    Ok(())
}

#[tokio::test]
async fn an_ocapn_holder_is_named() {
    let mut site = Site::running(1);
    site.furnish("node0", "carol", "document", "plan");
    site.stop(0, Signal::INT);
    site.set(0, "ocapn", &format!("{{ listen = \"{}\" }}", site.address(50)));
    site.start(0);
    site.await_ready(0);
    let minted = site.run("ticket mint carol document plan --ocapn --json").json();
    let link: SturdyRef = minted["ticket"].as_str().unwrap().parse().unwrap();
    let node = Node::builder().threads(1).listen("127.0.0.1:0").await.unwrap();
    let client = Ocapn::start(&node.transient_peer(), Config::default()).await.unwrap();
    let _held = client.open::<Any>(&link).await.unwrap();

    let why = site.run("retention carol --object document/plan --json").json();
    let [holder] = holders_at(&why, "ocapn")[..] else { panic!("{why}") };
    assert_eq!(holder["peer"], client.locator().designator);
    assert_eq!(holder["grants"][0], minted["grant"]);
}
