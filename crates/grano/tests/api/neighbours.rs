//! A neighbour's load is not your wait.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use grano::testing::Network;
use grano::{ErrorKind, Node, Result};
use tokio::time::{Instant, sleep, timeout};

use crate::support::{Doc, PATIENCE, Site, eventually, offer};

const SECOND: Duration = Duration::from_secs(1);

struct Store;

#[grano::object]
impl Store {
    pub async fn occupy(&mut self, seconds: u32) {
        sleep(SECOND * seconds).await;
    }

    pub fn put(&mut self, _data: &[u8]) {}
}

#[tokio::test(start_paused = true)]
async fn a_backlog_at_one_object_neither_stalls_nor_refuses_calls_to_another() -> Result<()> {
    for (count, size) in [(12, 100 << 10), (3000, 1 << 10), (8, 4 << 20)] {
        let network = Network::new();
        let (alice, carol) = (network.peer().await, network.peer().await);
        let (store, doc) = (offer(&carol, Store, &alice).await, offer(&carol, Doc::default(), &alice).await);
        let _busy = store.occupy(30);
        let backlog: Vec<_> = (0..count).map(|_| store.put(vec![0; size])).collect();

        for _ in 0..20 {
            let asked = Instant::now();
            for call in (0..100).map(|_| doc.append("x")).collect::<Vec<_>>() {
                call.await?;
            }
            doc.fork().read().await?;
            assert!(asked.elapsed() < SECOND / 10, "{count} of {size} bytes: {:?}", asked.elapsed());
            sleep(SECOND).await;
        }
        for put in backlog {
            // The busy object itself may shed what has waited too long.
            assert!(put.await.err().is_none_or(|error| error.kind() == ErrorKind::Overloaded));
        }
    }
    Ok(())
}

/// Blocks its thread until the test lets go.
#[derive(grano::Trace)]
struct Blocker {
    started: Arc<AtomicUsize>,
    #[trace(skip)]
    gate: Arc<parking_lot::RwLock<()>>,
}

#[grano::object]
impl Blocker {
    pub fn block(&self) {
        self.started.fetch_add(1, SeqCst);
        drop(self.gate.read());
    }
}

#[tokio::test]
#[expect(clippy::await_holding_lock, reason = "the lock is what blocks the methods")]
async fn one_tenants_blocking_methods_freeze_no_other() -> Result<()> {
    for count in [32, 300] {
        let (alice, host) = (Site::new().await, Site::new().await);
        let (started, gate) = <(Arc<AtomicUsize>, Arc<parking_lot::RwLock<()>>)>::default();
        let mut blockers = Vec::new();
        for _ in 0..count {
            blockers.push(host.offer(Blocker { started: started.clone(), gate: gate.clone() }, &alice).await);
        }
        let doc = offer(&host.node.transient_peer(), Doc::default(), &alice.peer).await;

        let shut = gate.write();
        let blocked: Vec<_> = blockers.iter().map(|blocker| blocker.block()).collect();
        eventually("a method blocks", || started.load(SeqCst) > 0).await;
        // Long enough for the tenant to take every thread that it can get.
        for _ in 0..100 {
            timeout(PATIENCE, doc.read()).await.expect("the neighbour is frozen")?;
            sleep(SECOND / 100).await;
        }
        drop(shut);
        for call in blocked {
            call.await?;
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_pause_of_three_and_a_half_seconds_refuses_nothing() -> Result<()> {
    type Fault = fn(&Network, &grano::Peer, &grano::Peer);
    let faults: [Fault; 5] = [
        |network, _, host| network.pause(host),
        |network, caller, _| network.pause(caller),
        |network, caller, host| network.cut(caller, host),
        |network, caller, host| network.mute(caller, host),
        |network, caller, host| network.mute(host, caller),
    ];
    // The pause starts at each phase of the heartbeat, under a light load and one that fills the window.
    for (index, fault) in faults.iter().enumerate() {
        for (quiet, size) in [(0, 10), (0, 4000), (1200, 4000), (2400, 10), (2400, 4000)] {
            let network = Network::new();
            let (alice, carol) = (network.peer().await, network.peer().await);
            let store = offer(&carol, Store, &alice).await;
            sleep(Duration::from_millis(quiet)).await;

            fault(&network, &alice, &carol);
            let mut calls = Vec::new();
            for step in 0..600 {
                if step == 350 {
                    network.heal();
                }
                calls.extend((0..5).map(|_| store.put(vec![0; size])));
                store.oneway().put([])?;
                sleep(SECOND / 100).await;
            }
            for call in calls {
                assert_eq!(call.await, Ok(()), "fault {index} after {quiet} ms, with {size} bytes a call");
            }
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn two_hundred_greedy_tenants_stay_within_the_budget_and_leave_room_for_another() -> Result<()> {
    const BUDGET: usize = 64 << 20;
    let network = Network::new();
    let node = network.node(Node::builder().memory_budget(BUDGET)).await?;
    let (mut stores, mut puts, mut docs) = (Vec::new(), Vec::new(), Vec::new());
    let far = network.node(Node::builder()).await?;
    for _ in 0..200 {
        let (tenant, client) = (node.transient_peer(), far.transient_peer());
        let store = offer(&tenant, Store, &client).await;
        puts.push(store.occupy(3600));
        stores.push((store, offer(&tenant, Doc::default(), &client).await));
    }

    let mut refused = 0;
    for _ in 0..30 {
        let mut forks = Vec::new();
        for (store, doc) in &stores {
            puts.push(store.put(vec![0; 32 << 10]));
            forks.extend((0..80).map(|_| doc.fork()));
        }
        for fork in forks {
            match fork.await {
                Ok(doc) => docs.push(doc),
                Err(error) if error.message().contains("memory budget") => refused += 1,
                Err(error) => return Err(error),
            }
        }
        assert!(node.stats().budget_bytes <= BUDGET, "{} bytes are in use", node.stats().budget_bytes);
    }
    assert!(refused > 0 && node.stats().budget_bytes > BUDGET / 2, "the budget was not reached");

    let doc = offer(&node.transient_peer(), Doc::default(), &far.transient_peer()).await;
    assert_eq!(doc.fork().append("a newcomer").await, Ok(1));
    Ok(())
}
