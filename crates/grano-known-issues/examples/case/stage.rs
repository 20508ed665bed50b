//! What the cases share. Each has a network and a folder to itself, so ports and paths can be fixed.

use std::process::Command;
use std::time::Duration;

use grano::{Node, NodeBuilder, Object, Peer, Ref, Result};
use tokio::time::{Instant, sleep};

/// Ends the case with `BUG:` and the message, unless the right behaviour holds.
macro_rules! check {
    ($holds:expr, $($message:tt)+) => {
        if !$holds {
            println!("BUG: {}", format!($($message)+));
            std::process::exit(1);
        }
    };
}
pub(crate) use check;

/// Whether to leave the trigger out.
pub fn is_control() -> bool {
    std::env::var("CONTROL").is_ok_and(|it| it == "1")
}

pub fn secs(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub async fn pause(millis: u64) {
    sleep(Duration::from_millis(millis)).await;
}

/// Whether `holds` comes true within `limit`.
pub async fn eventually(limit: Duration, mut holds: impl FnMut() -> bool) -> bool {
    let deadline = Instant::now() + limit;
    while !holds() {
        if Instant::now() >= deadline {
            return false;
        }
        pause(2).await;
    }
    true
}

pub fn shell(command: &str) {
    assert!(Command::new("sh").args(["-ec", command]).status().unwrap().success(), "{command}");
}

/// A node on loopback with the default settings, and a tenant on it.
pub async fn site() -> Result<(Node, Peer)> {
    site_with(Node::builder()).await
}

pub async fn site_with(builder: NodeBuilder) -> Result<(Node, Peer)> {
    let node = builder.threads(2).listen("127.0.0.1:0").await?;
    let peer = node.transient_peer();
    Ok((node, peer))
}

/// A node with a ledger and no keepers, and its named peer.
pub async fn home_with(builder: NodeBuilder) -> Result<(Node, Peer)> {
    let (node, _) = site_with(builder.temporary()).await?;
    let carol = node.peer("carol").await?;
    Ok((node, carol))
}

/// Hosts an object at `host`, and returns the reference that `holder` gets to it.
pub async fn offer<O: Object>(host: &Peer, object: O, holder: &Peer) -> Result<Ref<O::Interface>> {
    grano::testing::give(host, &host.host(object), holder).await
}
