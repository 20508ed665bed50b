//! A sender who awaits `ready` loses nothing, whoever has her host's memory.

use std::time::Duration;

use futures_util::future::try_join_all;
use grano::testing::{Network, give};
use grano::{Bytes, Node, Ref, Result};
use tokio::time::sleep;

const SECOND: Duration = Duration::from_secs(1);
const BUDGET: usize = 64 << 20;

struct Store;

#[grano::object]
impl Store {
    pub async fn keep(&self, data: Bytes) {
        sleep(15 * SECOND).await;
        drop(data);
    }

    pub async fn compute(&self, seconds: u64) {
        let state = std::hint::black_box([0u8; 100_000]);
        sleep(Duration::from_secs(seconds)).await;
        std::hint::black_box(&state);
    }

    pub async fn pause(&self) {
        sleep(15 * SECOND).await;
    }

    pub async fn stay_busy(&mut self) {
        sleep(30 * SECOND).await;
    }

    pub fn append(&mut self, _data: Bytes) {}
}

#[tokio::test(start_paused = true)]
async fn methods_that_overlap_and_keep_their_arguments_only_slow_her() -> Result<()> {
    let network = Network::new();
    let node = network.node(Node::builder().memory_budget(BUDGET)).await?;
    let carol = node.transient_peer();
    let send = async |_| {
        let alice = network.peer().await;
        let store = give(&carol, &carol.host(Store), &alice).await?;
        for _ in 0..30 {
            store.ready().await;
            store.oneway().keep(Bytes::from(vec![0; 500_000]))?;
            assert!(node.stats().budget_bytes < BUDGET / 2);
        }
        Ref::flush(&store).await
    };
    try_join_all((0..3).map(send)).await.map(drop)
}

#[tokio::test(start_paused = true)]
async fn so_do_methods_whose_state_is_far_larger_than_their_messages() -> Result<()> {
    for (is_large, count) in [(true, 1_500), (false, 60_000)] {
        let network = Network::new();
        let (node, alice) =
            (network.node(Node::builder().memory_budget(BUDGET)).await?, network.peer().await);
        let carol = node.transient_peer();
        let store = give(&carol, &carol.host(Store), &alice).await?;
        for _ in 0..count {
            store.ready().await;
            if is_large { store.oneway().compute(15u64)? } else { store.oneway().pause()? }
        }
        let mut flushed = std::pin::pin!(Ref::flush(&store));
        while tokio::time::timeout(SECOND, &mut flushed).await.map(Result::unwrap).is_err() {
            assert!(node.stats().budget_bytes < BUDGET / 2);
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn while_hers_wait_for_memory_her_recipient_waits_and_others_do_not() -> Result<()> {
    let network = Network::new();
    let node = network.node(Node::builder().memory_budget(BUDGET)).await?;
    let (carol, alice, bob, dave) =
        (node.transient_peer(), network.peer().await, network.peer().await, network.peer().await);
    let own = carol.host(Store);
    let (hers, daves) = (give(&carol, &own, &alice).await?, give(&carol, &own, &dave).await?);
    (0..400).try_for_each(|_| hers.oneway().compute(15u64))?;
    sleep(SECOND).await;
    let began = tokio::time::Instant::now();
    Ref::flush(&daves).await?;
    assert!(began.elapsed() < SECOND);
    Ref::flush(&give(&alice, &hers, &bob).await?).await?;
    assert!(began.elapsed() > 13 * SECOND);
    Ref::flush(&hers).await
}

#[tokio::test(start_paused = true)]
async fn she_hears_if_the_methods_that_have_the_memory_never_end() -> Result<()> {
    let network = Network::new();
    let (node, alice) = (network.node(Node::builder().memory_budget(BUDGET)).await?, network.peer().await);
    let carol = node.transient_peer();
    let store = give(&carol, &carol.host(Store), &alice).await?;
    (0..400).try_for_each(|_| store.oneway().compute(1_000_000u64))?;
    let why = tokio::time::timeout(130 * SECOND, store.broken()).await.expect("it hangs");
    assert!(why.lost().total() > 0, "{why}");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn her_large_message_to_an_idle_tenant_waits_for_its_neighbours_to_make_room() -> Result<()> {
    let network = Network::new();
    let (node, alice) = (network.node(Node::builder().memory_budget(BUDGET)).await?, network.peer().await);
    let (tenants, mut busy) = ([(); 7].map(|()| node.transient_peer()), Vec::new());
    for tenant in tenants[1..].iter().cycle().take(60) {
        let store = give(tenant, &tenant.host(Store), &alice).await?;
        store.oneway().stay_busy()?;
        store.oneway().append(Bytes::from(vec![0; 500_000]))?;
        busy.push(store);
    }
    let idle = give(&tenants[0], &tenants[0].host(Store), &alice).await?;
    sleep(SECOND).await;
    idle.ready().await;
    idle.oneway().append(Bytes::from(vec![0; 8 << 20]))?;
    Ref::flush(&idle).await
}
