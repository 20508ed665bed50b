//! Labels, one object's grants, and the tree of re-shares.

use grano::{Node, Peer, Result, Ticket};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::site::{Site, eventually};

fn column(rows: &Value, name: &str) -> Vec<Value> {
    rows.as_array().unwrap().iter().map(|row| row[name].clone()).collect()
}

#[test]
fn labels_stay_text_and_a_deleted_objects_grants_leave_the_list() {
    let site = Site::running(1);
    site.furnish("node0", "carol", "share", "files");
    site.run("object create carol document plan").text();
    let label = "Bob\x1b[2J\tthe\neditor\u{202e}";
    site.run(&format!("ticket mint carol document plan --first-contact --label '{label}'")).text();
    site.run("ticket mint carol reader plan --label Frank").text();
    site.run("ticket mint carol folder files/reports").text();

    let rows = site.run("ticket list carol document plan --json").json();
    assert_eq!(
        (column(&rows, "label"), column(&rows, "first_contact")),
        (vec![json!(label)], vec![json!(true)])
    );
    for command in ["list carol", "tree carol"] {
        let text = site.run(&format!("ticket {command}")).text();
        assert!(text.contains(r"Bob\u001b[2J\tthe\neditor\u202e") && text.lines().count() == 5, "{text}");
    }
    let ticket = site.read("files.ticket");
    site.run(&format!("ticket mint carol share files --label {ticket}")).fails(65, "must not hold a ticket");
    site.run(&format!("ticket mint carol share files --label {}", "x".repeat(1025))).fails(65, "the label");
    site.run("ticket list carol document paln").fails(65, "paln");
    site.run("ticket list carol document").fails(2, "NAME");

    site.run("object delete carol document plan").text();
    site.run("object delete carol share files").text();
    eventually("no grant is listed", || site.run("ticket list carol --json").json() == json!([]));
    site.run("ticket tree carol files.ticket").fails(65, "has no grant");
}

#[test]
fn a_ticket_with_a_role_is_read_only_and_is_listed_so() {
    let site = Site::running(1);
    site.furnish("node0", "carol", "document", "plan");
    site.run("ticket mint carol document plan --role viewer --expires-in 1d --out viewer.ticket").text();
    site.run("call plan.ticket append hello").text();
    assert!(site.run("call viewer.ticket read").text().contains("hello"));
    site.run("call viewer.ticket append mine").fails(65, "does not allow Document.append");
    site.run("ticket mint carol document plan --role veiwer").fails(65, "it has viewer, editor");
    site.run("ticket mint carol document plan --role 'two words'").fails(2, "a role's name");

    assert_eq!(
        column(&site.run("ticket tree carol viewer.ticket --json").json(), "roles"),
        [json!(["viewer"])]
    );
    for command in ["list carol", "tree carol"] {
        let text = site.run(&format!("ticket {command}")).text();
        assert_eq!(
            text.lines().filter(|it| it.contains("viewer") && !it.contains("never")).count(),
            1,
            "{text}"
        );
    }
}

struct Club;

#[grano::object]
impl Club {
    pub async fn invite(&self, guest: String) -> Result<Ticket> {
        Ok(Peer::current()
            .unwrap()
            .mint::<Club>("club")
            .label(guest)
            .under(&grano::access()?)
            .await?
            .into_ticket())
    }
}

#[test]
fn the_tree_shows_each_reshare_below_its_parent_until_that_is_revoked() {
    let mut site = Site::running(1);
    site.stop(0, Signal::TERM);
    let mut ids = Vec::new();
    site.with_library(Node::builder().restore(|_| Ok(Club)), async |node| {
        let carol = node.peer("carol").await?;
        let mut ticket = carol.mint::<Club>("club").label("bob").outright().await?.into_ticket();
        for guest in ["erin", "frank"] {
            ids.push(ticket.grant_id());
            ticket = carol.open::<Club>(&ticket).invite(guest).await?;
        }
        Ok(())
    });
    site.start(0);
    site.await_ready(0);

    let rows = site.run("ticket tree carol --json").json();
    assert_eq!(column(&rows, "label"), ["bob", "erin", "frank"]);
    assert_eq!(column(&rows, "depth"), [0, 1, 2]);
    assert_eq!(rows[2]["parents"], json!([ids[1]]));
    let text = site.run(&format!("ticket tree carol {}", ids[1])).text();
    let starts: Vec<_> = text.lines().skip(1).map(|line| line[1..].find(|c| c != ' ').unwrap()).collect();
    assert_eq!(starts, [6, 8], "{text}");

    site.run(&format!("ticket revoke carol {}", ids[1])).text();
    assert_eq!(column(&site.run("ticket tree carol --json").json(), "label"), ["bob"]);
    assert_eq!(column(&site.run("ticket list carol --json").json(), "label"), ["bob"]);
}
