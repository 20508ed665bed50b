//! A node that is overloaded until its process is killed, so that refusals and a break meet.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use grano::{Node, Peer};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::client::{self, Counter, noted, roll};
use super::handle::Handle;
use super::objects::Cell;
use super::{Phase, Spec};
use crate::record::{Authority, Id, Origin, Stamp, Stay, new_id};

/// Each hosts cells that are flooded.
const PEERS: usize = 10;
/// For each of those.
const CELLS: usize = 20;
/// So many more have work of their own, so that the host is busy even while it waits for every flooder.
const BUSY_PEERS: usize = 4;
/// About 100 calls. A ration is refused by its sender's own node, so only a quota makes the host itself shed.
const INBOX_BYTES: usize = 32 << 10;
/// The first calls of `grind` for each peer, so that every cell has some shed.
const BACKLOG: usize = 400;
/// So many more come in each tick, which is several times what it can take.
const PER_TICK: usize = 12;
const TICK: Duration = Duration::from_millis(20);
/// By then there is room for calls that pass those.
const LULL: Duration = Duration::from_secs(2);
/// The host is killed once so many messages have passed calls that it shed, whose refusals must have arrived by then.
const GAPS: usize = 10;
/// Or else after this long.
const LONGEST: Duration = Duration::from_secs(30);

/// The last `grind` on each handle, and how often one has come after a gap.
static GROUND: Mutex<(BTreeMap<Id, u32>, usize)> = Mutex::new((BTreeMap::new(), 0));

/// Returns whether it has come after a gap.
pub fn note_grind(Stamp { handle, seq }: Stamp) -> bool {
    let (last, gaps) = &mut *GROUND.lock();
    let follows_gap = last.insert(handle, seq).is_some_and(|last| seq > last + 1);
    *gaps += usize::from(follows_gap);
    follows_gap
}

/// Hosts cells for the other nodes to flood, if it is this node's turn, and says when to kill it.
pub async fn host(spec: &Spec) -> Result<()> {
    spec.folder.reached(Phase::Swamp).await;
    if spec.process.node != spec.swamped || spec.folder.has_reached(Phase::Swamped) {
        return Ok(());
    }
    // With one worker, the load that swamps it is the same on every machine.
    let quotas = grano::Quotas { inbox_bytes: INBOX_BYTES, ..Default::default() };
    let node =
        Node::builder().cert_ttl(spec.cert_ttl).quotas(quotas).threads(1).listen("127.0.0.1:0").await?;
    let peers = [(); PEERS].map(|()| node.transient_peer());
    let others = (0..spec.relays.len()).filter(|&other| other != spec.swamped).cycle();
    let counters = join_all(peers.iter().zip(others).map(|(me, other)| insist(me, other))).await;
    for (me, counter) in peers.iter().zip(counters) {
        let flooding = counter.desk.flood(Vec::from_iter((0..CELLS).map(|_| new_cell(me).give())));
        flooding.on_reply(|flooding| _ = noted("passing a reference", flooding));
    }
    let _work = [(); BUSY_PEERS].map(|()| node.transient_peer().spawn(keep_busy()));
    let end = Instant::now() + LONGEST;
    while GROUND.lock().1 < GAPS && Instant::now() < end {
        sleep(TICK).await;
    }
    spec.folder.enter(Phase::Swamped)?;
    std::future::pending().await
}

fn new_cell(me: &Peer) -> Handle {
    let object = new_id();
    Handle::obtain(Authority::of(object, new_id()), Origin::Made, Stay::Visit, || me.host(Cell::new(object)))
}

async fn keep_busy() {
    loop {
        std::thread::sleep(Duration::from_millis(1));
        tokio::task::yield_now().await;
    }
}

async fn insist(me: &Peer, node: usize) -> Counter {
    loop {
        match client::open_desk(me, node).await {
            Some(counter) => return counter,
            None => sleep(Duration::from_millis(200)).await,
        }
    }
}

/// Builds up a backlog, and then asks for its part of more than the host can do.
pub async fn flood(mut handles: Vec<Handle>) {
    (0..BACKLOG).for_each(|turn| handles[turn % CELLS].grind());
    sleep(LULL).await;
    while !client::has_reached(Phase::Swamped) && !client::is_resting() {
        let handle = &mut handles[roll(CELLS as u64) as usize];
        (0..PER_TICK).for_each(|_| handle.grind());
        if roll(20) == 0 {
            client::any_counter().inspect(|counter| _ = counter.desk.sample(handle.give()));
        }
        sleep(TICK).await;
    }
}
