//! A second node in each process, whose links carry nothing but heartbeats for longer than a lease.
//!
//! The main nodes' links are never quiet: they carry the load and the ledgers.

use std::time::Duration;

use futures_util::future::join_all;
use grano::{Peer, Ref};
use tokio::time::sleep;

use super::Spec;
use super::client::{self, Counter, roll};
use super::handle::Handle;

/// Uses every host at once, falls silent, and does so again.
pub async fn run(me: &Peer, spec: &Spec) {
    let mut held: Vec<Handle> = Vec::new();
    loop {
        let desks = (0..spec.relays.len()).map(|node| client::open_desk(me, node));
        let counters: Vec<Counter> = join_all(desks).await.into_iter().flatten().collect();
        held.extend(counters.iter().map(client::make));
        held.iter_mut().for_each(Handle::peek);

        // References are dropped, and written to, in the middle of a silence.
        silence().await;
        held.retain(|_| roll(3) > 0);
        silence().await;
        for handle in &mut held {
            handle.note(false);
            let recipient = counters.get(roll(2 * spec.relays.len() as u64) as usize);
            if let Some(counter) = recipient.filter(|counter| Ref::failure(&counter.desk).is_none()) {
                handle.pass_to(counter);
            }
        }
        silence().await;
    }
}

async fn silence() {
    sleep(client::cert_ttl() * 2 / 5 + Duration::from_millis(roll(2500))).await;
}
