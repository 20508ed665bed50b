//! Dave's document is linked in Carol's share, on another node.

use grano::{Any, ErrorKind, Node, Ticket};
use grano_cli::stock::{Document, Folder};
use rustix::process::Signal;
use serde_json::json;

use crate::site::{Site, eventually};

/// Appends a line through a link, as a program would, and reads the document.
fn append(site: &Site, ticket: &str, path: &str) -> grano::Result<String> {
    let ticket: Ticket = site.read(ticket).parse()?;
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let node = Node::builder().start().await?;
        let document =
            node.transient_peer().open::<Folder>(&ticket).follow(path).into_ref().cast::<Document>();
        let text = async { document.append("Seen.").await.and(document.read().await) }.await;
        node.shutdown().await;
        text
    })
}

fn furnished() -> Site {
    let site = Site::running(3);
    site.furnish("node0", "carol", "share", "team");
    site.furnish("node1", "dave", "document", "roof");
    site.run("-c node0 ticket mint carol folder team/plans --out plans.ticket").text();
    site
}

#[test]
fn a_link_outlasts_the_death_of_either_node_and_ends_with_its_ticket() {
    let mut site = furnished();
    site.run("call plans.ticket link roof roof.ticket").text();
    assert_eq!(site.run("call team.ticket links --json").json(), json!(["plans/roof"]));
    assert_eq!(site.run("call plans.ticket links --json").json(), json!(["roof"]));
    // The link was made through this ticket, and does not end with it.
    site.run("-c node0 ticket revoke carol plans.ticket").text();
    assert_eq!(append(&site, "team.ticket", "plans/roof").unwrap(), "Seen.\n");

    for (node, lines) in [(0, 2), (1, 3)] {
        site.stop(node, Signal::KILL);
        eventually("it reopens", || site.run("call team.ticket follow plans/roof").code == 0);
        assert_eq!(append(&site, "team.ticket", "plans/roof").unwrap().lines().count(), lines);
        site.start(node);
        site.await_ready(node);
    }

    site.run("-c node1 ticket revoke dave roof.ticket").text();
    eventually("it is revoked", || {
        append(&site, "team.ticket", "plans/roof").unwrap_err().kind() == ErrorKind::Revoked
    });
    assert_eq!(site.run("call team.ticket unlink plans/roof --json").json(), json!(true));
    site.run("call team.ticket follow plans/roof").fails(1, "no such link");
}

#[test]
fn what_a_folder_lets_out_ends_with_its_ticket_wherever_it_is_linked() {
    let site = furnished();
    site.furnish("node2", "alice", "share", "hers");
    site.run("call team.ticket link plans/roof roof.ticket").text();
    site.run("call team.ticket link private roof.ticket").text();
    site.run("call plans.ticket follow ../private").fails(1, "a path is names");
    let ticket = |name: &str| site.read(name).parse::<Ticket>().unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let node = Node::builder().start().await.unwrap();
        let open = |name| node.transient_peer().open::<Folder>(&ticket(name));
        let (plans, hers) = (open("plans.ticket"), open("hers.ticket"));
        let roof: grano::Ref<Any> = plans.follow("roof").await.unwrap();
        hers.link("copy", &roof).await.unwrap();
        // It goes back to the folder that it came from, so it is Carol's as before.
        plans.link("renamed", &roof).await.unwrap();
        node.shutdown().await;
    });
    append(&site, "hers.ticket", "copy").unwrap();

    site.run("-c node0 ticket revoke carol plans.ticket").text();
    assert_eq!(append(&site, "hers.ticket", "copy").unwrap_err().kind(), ErrorKind::Revoked);
    assert_eq!(append(&site, "team.ticket", "plans/renamed").unwrap().lines().count(), 2);
}

#[test]
fn a_link_that_waits_for_a_promise_is_not_made_after_its_callers_revocation() {
    let site = furnished();
    let ticket = |name: &str| site.read(name).parse::<Ticket>().unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let node = Node::builder().start().await.unwrap();
        let (alice, (promised, resolver)) = (node.transient_peer(), grano::Promise::<Any>::pending());
        let plans = alice.open::<Folder>(&ticket("plans.ticket")).await.unwrap();
        plans.oneway().link("late", promised).unwrap();
        // The link has started by now.
        plans.links(None::<String>).await.unwrap();
        site.run("-c node0 ticket revoke carol plans.ticket").text();

        resolver.resolve(alice.open(&ticket("roof.ticket")).await);
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        node.shutdown().await;
    });
    assert_eq!(site.run("call team.ticket links --json").json(), json!([]));
}
