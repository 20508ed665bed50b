//! Writes the fixtures that `main.rs` opens. Run it at the commit that is being released:
//!
//! ```sh
//! cargo run --example write_release -- crates/grano/tests/released/COMMIT
//! ```

mod accounts;
mod neighbours;
mod objects;
mod sites;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use grano::testing::Network;
use grano::{Bytes, CallKey, Node, Peer, Ticket};

use crate::accounts::{Account, HOUR};
use crate::neighbours::{Drawer, Paper};
use crate::objects::{
    Clicker, Counter, Desk, Exact, Fields, Fleeting, Keyring, Note, Peephole, Tables, anything,
};

#[tokio::main]
async fn main() -> Result<()> {
    let out = PathBuf::from(std::env::args().nth(1).context("name a folder for the fixtures")?);
    fs::create_dir_all(&out)?;
    write_owed(&out.join("owed.tar.gz")).await?;
    write_lone(&out.join("lone.tar.gz")).await?;
    write_group(&out.join("group.tar.gz")).await?;
    write_restored(&out.join("restored.tar.gz")).await
}

/// It has been restored once before, and is archived while it runs, which is what a kill leaves.
async fn write_lone(archive: &Path) -> Result<()> {
    let scratch = tempfile::tempdir()?;
    let (folder, earlier) = (scratch.path(), tempfile::NamedTempFile::new()?);
    let node = sites::start_lone(folder).await?;
    let carol = node.peer("carol").await?;
    let (closed, reopened) =
        (carol.mint::<Note>("closed").outright().await?, carol.mint::<Note>("reopened").outright().await?);
    node.backup(earlier.path()).await?;
    node.shutdown().await;
    fs::remove_dir_all(folder.join("data"))?;
    grano::restore_backup(earlier.path(), folder.join("data"), grano::Purpose::Live)?;

    let node = sites::start_lone(folder).await?;
    node.peer("carol").await?.reopen(reopened.id()).await?;
    let tickets = [("closed", closed.into_ticket()), ("reopened", reopened.into_ticket())];
    furnish(&node, folder, tickets.into()).await?;
    // `tar` fails if the store is still merging its tables.
    tokio::time::sleep(Duration::from_secs(5)).await;
    pack(folder, archive)
}

/// It is stopped in good order.
async fn write_group(archive: &Path) -> Result<()> {
    let scratch = tempfile::tempdir()?;
    let nodes = sites::start_group(scratch.path()).await?;
    furnish(&nodes[0], scratch.path(), BTreeMap::new()).await?;
    for node in nodes {
        node.close().await;
    }
    pack(scratch.path(), archive)
}

/// Carol's paper is in Dave's drawer. It is re-shared through his tickets, and Alice has saved it through one. Their
/// node has been restored twice since, and then Dave was rolled back to before a revocation.
async fn write_restored(archive: &Path) -> Result<()> {
    let scratch = tempfile::tempdir()?;
    let folder = scratch.path();
    let restore = async |node: Node| {
        node.backup(folder.join("backup")).await?;
        node.shutdown().await;
        neighbours::start_restored(folder).await
    };
    let node = neighbours::start(folder).await?;
    let carol = node.peer("carol").await?;
    carol.create("paper", Paper("plan".into())).await?;
    let mut tickets =
        BTreeMap::from([("left closed", carol.mint::<Paper>("paper").outright().await?.into_ticket())]);

    let mut node = restore(node).await?;
    let (alice, carol, dave) =
        (node.peer("alice").await?, node.peer("carol").await?, node.peer("dave").await?);
    tickets.insert("paper", carol.mint::<Paper>("paper").outright().await?.into_ticket());
    let paper = grano::testing::give(&carol, &carol.load::<Paper>("paper").await?, &dave).await?;
    dave.create("drawer", Drawer::default()).await?.put(&paper).await?;
    for (parent, child) in [("dave's drawer", "re-share"), ("revoked", "re-share of revoked")] {
        let ticket = dave.mint::<Drawer>("drawer").outright().await?.into_ticket();
        tickets.insert(child, alice.open::<Drawer>(&ticket).paper().share().await?);
        tickets.insert(parent, ticket);
    }
    let paper = alice.open::<Drawer>(&tickets["dave's drawer"]).paper().await?;
    alice.create("drawer", Drawer::default()).await?.put(&paper).await?;
    tickets.insert("alice's drawer", alice.mint::<Drawer>("drawer").outright().await?.into_ticket());
    for _ in 0..2 {
        node = restore(node).await?;
        node.reopen_grants().await?;
    }

    let back_up =
        async |name| node.peer(name).await?.begin_backup().await?.collect::<grano::Result<Vec<_>>>();
    let earlier = back_up("dave").await?.concat();
    node.peer("dave").await?.revoke(tickets["revoked"].grant_id()).await?;
    neighbours::roll_back(&node, "dave", &earlier).await?.reopen(tickets["dave's drawer"].grant_id()).await?;

    for name in ["carol", "dave"] {
        fs::write(folder.join(name).with_extension("backup"), back_up(name).await?.concat())?;
    }
    node.backup(folder.join("backup")).await?;
    fs::write(folder.join("tickets.json"), serde_json::to_string_pretty(&tickets)?)?;
    node.shutdown().await;
    pack(folder, archive)
}

/// Alice has posts and alarms waiting, under each kind of access and on each kind of saved reference. Bob's node was
/// stopped before she posted to him. Her node and she have a backup each.
async fn write_owed(archive: &Path) -> Result<()> {
    let (scratch, network) = (tempfile::tempdir()?, Network::new());
    let folder = scratch.path();
    let payer = accounts::start(&network, folder, "payer").await?;
    let payee = accounts::start(&network, folder, "payee").await?;
    let (alice, carol, bob) =
        (payer.peer("alice").await?, payer.peer("carol").await?, payee.peer("bob").await?);
    let client = network.peer().await;
    network.set_date(&client, accounts::written());

    let (mut tickets, mut ending, mut routes) = (BTreeMap::new(), Vec::new(), BTreeMap::new());
    for host in [&alice, &carol, &bob] {
        let name = host.name().unwrap();
        host.create("account", Account::default()).await?;
        let mint = || host.mint::<Account>("account");
        let (grant, revoked) = (mint().label(name).outright().await?, mint().outright().await?);
        let (login, ended) =
            (host.log_in(grant.id(), 48 * HOUR).await?, host.log_in(grant.id(), 48 * HOUR).await?);
        let open = async |ticket| client.open::<Account>(ticket).await;
        let plain = open(grant.ticket()).await?;
        let ways = [
            ("editor", plain.narrow(Account::EDITOR).expires_in(48 * HOUR)),
            ("expired", plain.narrow(Account::EDITOR).expires_in(HOUR / 2)),
            ("viewer", plain.narrow(Account::VIEWER)),
            ("login", open(login.ticket()).await?),
            ("logged out", open(ended.ticket()).await?),
            ("revoked", open(revoked.ticket()).await?),
            ("plain", plain),
        ];
        routes.extend(ways.map(|(way, account)| ((name, way), account)));
        ending.extend([(host, revoked.id()), (host, ended.id())]);
        tickets.insert(format!("{name}'s login"), login.into_ticket());
        tickets.insert(name.to_owned(), grant.into_ticket());
    }

    let hers = &routes[&("alice", "plain")];
    for ((name, way), account) in routes.iter().filter(|((name, _), _)| *name != "alice") {
        hers.add_payee(format!("{name} {way}"), account).await?;
    }
    hers.pay("bob plain", "delivered", false).await?;
    for (name, through) in [("neighbour", "carol"), ("other node", "bob")] {
        routes[&(through, "plain")].add_payee("alice", hers).await?;
        routes[&(through, "plain")].payee("alice").remind(format!("alarm by {name}"), 1).await?;
    }
    for ((_, way), account) in routes.iter().filter(|((name, way), _)| *name == "alice" && *way != "viewer") {
        account.remind(format!("alarm by {way}"), 1).await?;
        account.pay("bob plain", format!("timed by {way}"), true).await?;
    }
    let own = alice.load::<Account>("account").await?;
    own.remind("alarm by herself", 1).await?;
    own.remind("far off", 1000).await?;
    for way in ["plain", "login"] {
        routes[&("alice", way)]
            .write_once(CallKey::new(way), format!("key by {way}"), accounts::details())
            .await?;
    }
    for (host, grant) in ending {
        host.revoke(grant).await?;
    }

    // A post that has run stays among the waiting ones for 5 s.
    tokio::time::sleep(Duration::from_secs(6)).await;
    payee.shutdown().await;
    for (_, way) in routes.keys().filter(|(name, _)| *name == "bob") {
        hers.pay(format!("bob {way}"), format!("post to {way}"), false).await?;
        hers.pay(format!("carol {way}"), format!("timed to {way}"), true).await?;
    }
    own.pay("bob plain", "post by herself", false).await?;

    fs::write(
        folder.join("alice.backup"),
        alice.begin_backup().await?.collect::<grano::Result<Vec<_>>>()?.concat(),
    )?;
    payer.backup(folder.join("backup")).await?;
    fs::write(folder.join("tickets.json"), serde_json::to_string_pretty(&tickets)?)?;
    payer.shutdown().await;
    pack(folder, archive)
}

/// Fills a node, and leaves `tickets.json` and `backup` in `folder`.
async fn furnish(node: &Node, folder: &Path, mut tickets: BTreeMap<&str, Ticket>) -> Result<()> {
    let (carol, dave, erin) =
        (node.peer("carol").await?, node.peer("dave é").await?, node.peer("erin").await?);
    let mut keep = |name, ticket: &Ticket| {
        tickets.insert(name, ticket.clone());
        ticket.clone()
    };
    let note = keep("note", carol.mint::<Note>("plan").outright().await?.ticket());
    let daves = keep("dave's note", dave.mint::<Note>("dave's plan").outright().await?.ticket());
    keep("removed peer", erin.mint::<Note>("plan").outright().await?.ticket());
    let far_off = UNIX_EPOCH + Duration::from_secs(10_000_000_000);
    keep("expiring", carol.mint::<Note>("expiring").expires_at(far_off).outright().await?.ticket());
    let revoked = keep("revoked", carol.mint::<Note>("plan").outright().await?.ticket());
    let parent = keep("parent", carol.mint::<Note>("family").outright().await?.ticket());
    let child = keep("child", &carol.open::<Note>(&parent).mint_again().await?);
    keep("grandchild", &carol.open::<Note>(&child).mint_again().await?);
    keep("child of revoked", &carol.open::<Note>(&revoked).mint_again().await?);
    let (in_hand, fleeting) = (carol.host(Note("in hand".into())), carol.host(Fleeting));
    keep("in hand", carol.mint_for(&in_hand, "in hand").outright().await?.ticket());
    keep("fleeting", carol.mint_for(&fleeting, "fleeting").outright().await?.ticket());

    let fields = carol.create("fields", Fields::sample()).await?;
    keep("fields", carol.mint::<Fields>("fields").outright().await?.ticket());
    keep("peephole", carol.mint::<Peephole>("fields").outright().await?.ticket());
    carol.create("untouched", Tables::sample()).await?;
    keep("untouched", carol.mint::<Tables>("untouched").outright().await?.ticket());
    let tables = carol.create("tables", Tables::sample()).await?;
    keep("tables", carol.mint_for(&tables, "tables").outright().await?.ticket());
    carol.create("deleted", Tables::sample()).await?;
    keep("deleted", carol.mint::<Tables>("deleted").outright().await?.ticket());
    let keyring = Keyring {
        grant: note.grant_id(),
        ticket: note,
        tickets: [("dave".to_owned(), daves)].into_iter().collect(),
        note: grano::UntilRestart(Some(in_hand.clone())),
        notes: grano::UntilRestart([(1, in_hand.clone()), (2, in_hand)].into_iter().collect()),
        anything: anything(),
        padding: Bytes::new(),
    };
    let keyring = carol.create("keyring", keyring).await?;
    keep("keyring", carol.mint::<Keyring>("keyring").outright().await?.ticket());

    dave.create("exact", Exact::sample()).await?;
    keep("exact", dave.mint::<Exact>("exact").outright().await?.ticket());
    for (name, ticket) in share(&carol, &dave).await? {
        keep(name, &ticket);
    }

    // Enough to move all of the above out of the journal and into table files.
    for byte in 0..80 {
        keyring.pad(byte, 1 << 19).await?;
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    keyring.pad(0, 0).await?;

    fields.edit().await?;
    tables.edit().await?;
    carol.revoke(revoked.grant_id()).await?;
    carol.delete::<Tables>("deleted").await?;
    node.remove_peer("erin").await?;
    dave.create("clicks", Clicker(40)).await?.add(2).await?;
    keep("clicks", dave.mint::<dyn Counter>("clicks").outright().await?.ticket());
    keep(
        "expired",
        carol.mint::<Note>("expired").expires_in(Duration::from_millis(1)).outright().await?.ticket(),
    );

    node.backup(folder.join("backup")).await?;
    Ok(fs::write(folder.join("tickets.json"), serde_json::to_string_pretty(&tickets)?)?)
}

/// The kinds of grant that came after 94158cd.
async fn share(carol: &Peer, dave: &Peer) -> Result<Vec<(&'static str, Ticket)>> {
    let labelled = carol.mint::<Note>("labelled").label("For Zoë\n").outright().await?.into_ticket();
    let inbox = carol.mint::<Note>("inbox").first_contact().label("Anyone").outright().await?.into_ticket();
    let brief =
        carol.mint::<Note>("brief").expires_in(Duration::from_secs(2)).outright().await?.into_ticket();
    let mut tickets = vec![
        ("child of expired", carol.open::<Note>(&brief).mint_again().await?),
        ("minted through first contact", carol.open::<Note>(&inbox).mint_again().await?),
        ("labelled", labelled),
        ("first contact", inbox),
    ];

    let daves = grano::testing::give(dave, &dave.host(Note("lent".into())), carol).await?;
    let desk = carol.host(Desk(daves));
    for (parent, child) in [("desk", "neighbour's"), ("revoked desk", "neighbour's behind revoked")] {
        let ticket = carol.mint_for(&desk, "desk").outright().await?.into_ticket();
        tickets.push((child, carol.open::<Desk>(&ticket).note().await?.mint_again().await?));
        if parent == "revoked desk" {
            carol.revoke(ticket.grant_id()).await?;
        }
        tickets.push((parent, ticket));
    }
    let keyring = carol.mint::<Keyring>("keyring").outright().await?.into_ticket();
    tickets.push(("two parents", carol.open::<Keyring>(&keyring).open("dave").await?.mint_again().await?));
    tickets.push(("lent keyring", keyring));
    Ok(tickets)
}

fn pack(folder: &Path, archive: &Path) -> Result<()> {
    let mut tar = Command::new("tar");
    tar.args(["--sparse", "--numeric-owner", "-czf"]).arg(archive).arg("-C").arg(folder).arg(".");
    ensure!(tar.status()?.success(), "tar failed");
    Ok(())
}
