//! The posts and alarms that a release left waiting take effect as it would have had them, and its keys stay used.

use std::fs;
use std::time::Duration;

use grano::testing::Network;
use grano::{CallKey, ErrorKind, Node, Result};

use crate::accounts::{Account, HOUR, details, start, written};
use crate::unpack;

const COMMIT: &str = "b49e504";

#[derive(Clone, Copy, PartialEq)]
enum Source {
    Folder,
    NodesBackup,
    TenantsBackup,
}

/// In the order of the alphabet.
async fn lines(node: &Node, tenant: &str) -> Result<Vec<String>> {
    let mut lines = node.peer(tenant).await?.load::<Account>("account").await?.lines().await?;
    lines.sort();
    Ok(lines)
}

fn each<'a>(start: &'a str, ways: &'a [&str]) -> impl Iterator<Item = String> + 'a {
    ways.iter().map(move |way| format!("{start} {way}"))
}

fn sorted(lines: impl Iterator<Item = String>) -> Vec<String> {
    let mut lines = Vec::from_iter(lines);
    lines.sort();
    lines
}

async fn check(source: Source) -> Result<()> {
    let ((folder, tickets), network) = (unpack(COMMIT, "owed.tar.gz")?, Network::new());
    let folder = folder.path();
    if source == Source::NodesBackup {
        fs::remove_dir_all(folder.join("payer")).unwrap();
        grano::restore_backup(folder.join("backup"), folder.join("payer"), grano::Purpose::Live)?;
    }
    let (payee, payer) = (start(&network, folder, "payee").await?, start(&network, folder, "payer").await?);
    match source {
        Source::Folder => {}
        Source::NodesBackup => _ = payer.reopen_grants().await?,
        Source::TenantsBackup => {
            let backup = fs::read(folder.join("alice.backup")).unwrap();
            payer.remove_peer_dropping_posts("alice").await?;
            payer.restore_peer().append(&backup).await?.finish().await?.reopen_all().await?;
        }
    }

    let client = network.peer().await;
    let hers = client.open::<Account>(&tickets["alice"]);
    for (number, way) in [(1, "plain"), (2, "login")] {
        assert_eq!(hers.write_once(CallKey::new(way), format!("key by {way}"), details()).await?, number);
        let error = hers.write_once(CallKey::new(way), "another", details()).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::Invalid);
    }
    tokio::time::sleep(Duration::from_secs(60)).await;
    [&payer, &payee].into_iter().for_each(|node| network.set_date(node, written() + 2 * HOUR));
    tokio::time::sleep(Duration::from_secs(120)).await;

    // A restore ends every login, and what was saved through one belongs to its account.
    let (standing, ended): (&[_], &[_]) = match source {
        Source::Folder => (&["plain", "editor", "login"], &["expired", "logged out", "revoked"]),
        _ => (&["plain", "editor"], &["login", "expired", "logged out", "revoked"]),
    };
    let open = ["plain", "editor", "login", "logged out"];
    let expected = each("key by", &["plain", "login"])
        .chain(each("alarm by", standing))
        .chain(each("alarm by", &["herself", "neighbour", "other node"]))
        .chain(each("refund of alarm by", ended))
        .chain(each("refund of timed by", ended))
        .chain(each("refund of timed to", &["expired", "viewer", "revoked"]))
        .chain(each("refund of post to", &["viewer", "revoked"]));
    assert_eq!(lines(&payer, "alice").await?, sorted(expected));
    assert_eq!(lines(&payer, "carol").await?, sorted(each("timed to", &open)));
    let expected = each("post to", &open).chain(each("timed by", standing));
    let others = ["delivered", "post to expired", "post by herself"].map(String::from);
    assert_eq!(lines(&payee, "bob").await?, sorted(expected.chain(others)));

    let alice = payer.peer("alice").await?;
    assert_eq!(Vec::from_iter(alice.waiting_posts(None, 10).await?.iter().map(|it| &it.method)), ["ring"]);
    assert!(alice.failed_posts(None, 10).await?.is_empty());
    let login = client.open::<Account>(&tickets["alice's login"]).await;
    assert_eq!(login.is_ok(), source == Source::Folder);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn in_the_folder() -> Result<()> {
    check(Source::Folder).await
}

#[tokio::test(start_paused = true)]
async fn in_the_nodes_backup() -> Result<()> {
    check(Source::NodesBackup).await
}

#[tokio::test(start_paused = true)]
async fn in_the_tenants_backup() -> Result<()> {
    check(Source::TenantsBackup).await
}
