//! How long a node's messages wait just now, and which of its tenants make its work.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use grano::Peer;
use grano_vat::untyped::Raw;
use serde::{Deserialize, Serialize};

use super::Monitor;

/// What a message costs its node apart from its method, roughly.
const MESSAGE_S: f64 = 10e-6;
/// So that idle tenants are spread too, each counts for ten messages a second.
const IDLE_WORK: f64 = 10.0 * MESSAGE_S;
const MOST_TENANTS: usize = 64;
/// A window is watched in so many slices, each with so many probes.
const SLICES: u32 = 3;
const PROBES: u32 = 100;
/// A tenant with fewer messages says little about waits.
const ENOUGH_MESSAGES: u64 = 10;

#[derive(Clone, Debug, Default, grano::Data, Serialize, Deserialize)]
#[data(ignore_serde)]
#[serde(default)]
pub(crate) struct Load {
    /// Why the node is not ready, if it is not.
    pub trouble: Option<String>,
    /// The mean wait of a message for a thread, and then in the queue of a typical tenant.
    pub wait_s: f64,
    /// That of all the tenants which it serves, in seconds for each second.
    pub work: f64,
    pub tenants: u64,
    /// Its `work` when it last had to be relieved.
    pub full_at: Option<f64>,
    /// Of its own tenants, with the most work first.
    pub busiest: Vec<TenantLoad>,
}

#[derive(Clone, Debug, Default, grano::Data, Serialize, Deserialize)]
#[data(ignore_serde)]
pub(crate) struct TenantLoad {
    pub name: String,
    pub key: String,
    pub work: f64,
    /// Another node holds a reference that would not follow it.
    pub would_break: bool,
}

/// A queue's clock misses the time for which a message waits in a socket, because its thread is busy or has no core. So
/// this gives the node empty tasks at fixed times, and sees how late they run.
async fn probe(peer: Peer, window: Duration) -> f64 {
    let sending = tokio::task::spawn_blocking(move || {
        let began = Instant::now();
        // Unevenly, so that they keep step with no tick.
        let dues = (0..PROBES).map(|it| began + window * it / PROBES + window / PROBES * (it * it % 7) / 7);
        Vec::from_iter(dues.map(|due| {
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            peer.spawn(async move { due.elapsed() })
        }))
    });
    let delays = join_all(sending.await.unwrap_or_default()).await;
    delays.iter().flatten().map(Duration::as_secs_f64).sum::<f64>() / f64::from(PROBES)
}

impl Monitor {
    pub(crate) async fn load(&self, window: Duration) -> Load {
        let (peers, began) = (self.node.hosted_peers(), Instant::now());
        let (prober, mut for_thread) = (self.node.transient_peer(), 0.0);
        let mut readings = Vec::from_iter(peers.iter().map(|peer| vec![peer.stats()]));
        for _ in 0..SLICES {
            for_thread += probe(prober.clone(), window / SLICES).await / f64::from(SLICES);
            readings.iter_mut().zip(&peers).for_each(|(its, peer)| its.push(peer.stats()));
        }
        let seconds = began.elapsed().as_secs_f64();
        let (mut load, mut waits) = (Load::default(), Vec::new());
        for (peer, readings) in peers.iter().zip(readings) {
            let (before, after) = (&readings[0], &readings[SLICES as usize]);
            let messages = after.delivered.saturating_sub(before.delivered);
            // A method in which its thread loses the core seems long, but that seldom hits one tenant in each slice.
            let ran = readings.windows(2).map(|it| it[1].ran.saturating_sub(it[0].ran)).min();
            let busy = messages as f64 * MESSAGE_S + (ran.unwrap_or_default() * SLICES).as_secs_f64();
            let work = IDLE_WORK + busy / seconds;
            if messages >= ENOUGH_MESSAGES {
                waits.push(after.waited.saturating_sub(before.waited).as_secs_f64() / messages as f64);
            }
            (load.work, load.tenants) = (load.work + work, load.tenants + 1);
            if peer.home() == Some(self.node.key()) {
                let (name, key) = (peer.name().unwrap_or_default().to_owned(), peer.key().to_string());
                load.busiest.push(TenantLoad {
                    name,
                    key,
                    work,
                    would_break: peer.raw().would_break_references(),
                });
            }
        }
        load.busiest.sort_by(|a, b| b.work.total_cmp(&a.work).then_with(|| a.name.cmp(&b.name)));
        // So that those which may not move hide none that may.
        let mut listed = [0; 2];
        load.busiest.retain(|it| {
            listed[usize::from(it.would_break)] += 1;
            listed[usize::from(it.would_break)] <= MOST_TENANTS
        });
        // One tenant's wait may be for an object of its own, and no move shortens that.
        waits.sort_by(f64::total_cmp);
        let in_queue = if waits.len() > 1 { waits[(waits.len() - 1) / 2] } else { 0.0 };
        Load { trouble: self.trouble(), wait_s: for_thread + in_queue, full_at: *self.full_at.lock(), ..load }
    }
}
