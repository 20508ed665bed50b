//! Nothing that a peer sent starts after its removal, even from a keeper that its home cannot reach.

use std::sync::atomic::Ordering::SeqCst;

use grano::Fallible;

use crate::stage::{check, drop_packets, is_control, pause};
use crate::town::{OPENING, TAKINGS, Town};

pub async fn run() -> Fallible<()> {
    let town = Town::after_a_visit().await?;
    let port = town.visited;
    if !is_control() {
        drop_packets(&format!("th sport 20000 th dport {port}"));
        drop_packets(&format!("th sport {port} th dport 20000"));
        // Or they would fall back on TCP, from other ports.
        drop_packets("meta l4proto tcp");
    }
    town.home.remove_peer("carol").await?;
    OPENING.notify_one();
    pause(1000).await;
    check!(TAKINGS.load(SeqCst) == 0, "a removed peer's message started");
    Ok(())
}
