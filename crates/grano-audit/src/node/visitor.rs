//! Short-lived nodes, each of which shuts down while its messages or replies are still on their way.

use anyhow::Result;
use grano::{Node, Peer};
use tokio::time::sleep;

use super::client::{self, Counter, millis_below, noted, roll};
use super::handle::Handle;
use super::objects::Cell;
use super::{Phase, Spec};
use crate::record::{Authority, Event, Id, Origin, log, new_id};

pub async fn run(spec: &Spec) -> Result<()> {
    spec.folder.reached(Phase::Load).await;
    while !client::is_resting() {
        let node = Node::builder().cert_ttl(spec.cert_ttl).threads(2).start().await?;
        let (me, gate) = (node.transient_peer(), new_id());
        if let Some(counter) = client::open_desk(&me, roll(spec.relays.len() as u64) as usize).await {
            if roll(2) == 0 { send(&counter, gate).await } else { serve(&me, &counter, gate).await }
        }
        log(Event::Closing { gate });
        node.shutdown().await;
        log(Event::Left { gate });
        sleep(millis_below(1000)).await;
    }
    Ok(())
}

/// Sends one-way messages that have to wait: for credit, or at a busy object.
async fn send(counter: &Counter, gate: Id) {
    let object = new_id();
    let authority = Authority::of(object, counter.tenant).through(gate);
    let mut handle = Handle::obtain(authority, Origin::Made, false, || counter.desk.make(object).into_ref());
    // Half of the time they are all pipelined.
    if roll(2) == 0 {
        noted("making a cell", handle.cell.resolved().await);
    }
    for _ in 0..roll(200) {
        match roll(100) {
            0 => handle.send_large(),
            1..20 => handle.linger(),
            _ => handle.note(false),
        }
    }
}

/// Lets a tenant ask for large replies.
async fn serve(me: &Peer, counter: &Counter, gate: Id) {
    let object = new_id();
    let authority = Authority::of(object, gate);
    let handle = Handle::obtain(authority, Origin::Made, false, || me.host(Cell::new(object)));
    noted("passing a reference", counter.desk.drain(handle.give()).await);
    sleep(millis_below(5)).await;
}
