//! Short-lived nodes, each of which shuts down while its messages or replies are still on their way.

use std::time::Duration;

use anyhow::Result;
use grano::{Node, Peer, Ref};
use tokio::time::sleep;

use super::client::{self, Counter, millis_below, noted, roll};
use super::handle::{Handle, log_answer};
use super::objects::Cell;
use super::{Phase, Spec, shut_down};
use crate::record::{Authority, Event, Id, Origin, Stay, log, new_id};

pub async fn run(spec: &Spec) -> Result<()> {
    spec.folder.reached(Phase::Load).await;
    while !client::is_resting() {
        let node = Node::builder().cert_ttl(spec.cert_ttl).threads(2).start().await?;
        let (me, gate) = (node.transient_peer(), new_id());
        if let Some(counter) = client::open_desk(&me, roll(spec.relays.len() as u64) as usize).await {
            if roll(2) == 0 { send(&counter, gate).await } else { serve(&me, &counter, gate).await }
        }
        leave(&node, gate).await;
        sleep(millis_below(1000)).await;
    }
    Ok(())
}

/// Hosts that stop under a stream of one-way messages. Every third has more to do than its grace and its hold allow.
pub async fn stop_while_sent_to(spec: &Spec) -> Result<()> {
    spec.folder.reached(Phase::Load).await;
    for slow_calls in [400, 0, 0].into_iter().cycle().take_while(|_| !client::is_resting()) {
        let node =
            Node::builder().cert_ttl(spec.cert_ttl).threads(2).grace(Duration::from_secs(1)).start().await?;
        let (me, gate, object) = (node.transient_peer(), new_id(), new_id());
        if let Some(counter) = client::open_desk(&me, roll(spec.relays.len() as u64) as usize).await {
            let authority = Authority::of(object, gate);
            let handle = Handle::obtain(authority, Origin::Made, Stay::Visit, || me.host(Cell::new(object)));
            noted("passing a reference", counter.desk.pester(handle.give(), slow_calls).await);
            sleep(millis_below(100)).await;
        }
        leave(&node, gate).await;
        sleep(millis_below(3000)).await;
    }
    Ok(())
}

pub async fn pester(mut handle: Handle, slow_calls: usize) {
    let stamp = handle.stamp(true);
    log_answer(stamp, handle.cell.peek(stamp).await);
    // Calls that began after the rest would be cut off by the audit's end.
    (0..slow_calls).filter(|_| !client::is_resting()).for_each(|_| handle.linger());
    tokio::spawn(async move {
        while !client::is_resting() && Ref::failure(&handle.cell).is_none() {
            handle.note(false);
            sleep(millis_below(if slow_calls > 0 { 200 } else { 10 })).await;
        }
    });
}

async fn leave(node: &Node, gate: Id) {
    log(Event::Closing { gate });
    log(Event::Left { gate, unfinished: shut_down(node).await });
}

/// Sends one-way messages that have to wait: for credit, or at a busy object.
async fn send(counter: &Counter, gate: Id) {
    let object = new_id();
    let authority = Authority::of(object, counter.tenant).through(gate);
    let mut handle =
        Handle::obtain(authority, Origin::Made, Stay::Visit, || counter.desk.make(object).into_ref());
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
    let handle = Handle::obtain(authority, Origin::Made, Stay::Visit, || me.host(Cell::new(object)));
    noted("passing a reference", counter.desk.drain(handle.give()).await);
    sleep(millis_below(5)).await;
}
