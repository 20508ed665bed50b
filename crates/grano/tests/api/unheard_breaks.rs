//! A host ends a session, and frees its objects, without waiting for the holder to hear of that.

use std::sync::Arc;
use std::time::Duration;

use grano::testing::{Network, give};
use grano::{Node, Peer, Ref, Result};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep};

const SECOND: Duration = Duration::from_secs(1);
const STEP: Duration = Duration::from_millis(100);

/// When an object was freed.
#[derive(Clone, Default)]
struct Freed(Arc<Mutex<Option<Instant>>>);

impl Freed {
    fn at(&self) -> Option<Instant> {
        *self.0.lock()
    }
}

#[derive(grano::Trace)]
struct Thing(#[trace(skip)] Freed);

#[grano::object]
impl Thing {
    pub fn ping(&self) {}
}

impl Drop for Thing {
    fn drop(&mut self) {
        *self.0.0.lock() = Some(Instant::now());
    }
}

/// A reference that has answered.
struct Held {
    holder: usize,
    thing: Ref<Thing>,
    freed: Freed,
    /// When `Ref::failure` was last seen to be `None`.
    seemed_whole: Instant,
}

/// Holders fetch, share and drop the first node's objects, while paths fail one way at a time and that node stalls.
/// Returns the least warning that a holder had of each free.
async fn warnings(seed: u64) -> Result<Vec<Duration>> {
    let (network, mut random) = (Network::seeded(seed), StdRng::seed_from_u64(seed));
    let (mut peers, table, mut warnings) = (Vec::new(), Arc::new(Mutex::new(Vec::new())), Vec::new());
    for _ in 0..4 {
        let node = network.node(Node::builder()).await?;
        peers.extend([(node.transient_peer(), node.clone()), (node.transient_peer(), node)]);
    }
    let pass = |giver: &Peer, thing: Ref<Thing>, freed: Freed, holder: usize| {
        let (giver, to, table) = (giver.clone(), peers[holder].0.clone(), table.clone());
        tokio::spawn(async move {
            let thing = give(&giver, &thing, &to).await?;
            thing.ping().await?;
            table.lock().push(Held { holder, thing, freed, seemed_whole: Instant::now() });
            Result::<()>::Ok(())
        });
    };
    for _ in 0..1500 {
        let ([one, other], host) = ([(); 2].map(|()| random.random_range(0_usize..peers.len())), &peers[0].0);
        {
            let mut table = table.lock();
            let pick = random.random_range(0_usize..table.len().max(1));
            match (random.random_range(0_u32..200), table.get(pick)) {
                (0, _) => network.pause(host),
                (1..6, _) => network.mute(&peers[one].0, &peers[other].0),
                (6, _) => network.heal(),
                (7..30, _) => {
                    let freed = Freed::default();
                    pass(host, host.host(Thing(freed.clone())), freed, one);
                }
                (30..70, Some(it)) => pass(&peers[it.holder].0, it.thing.clone(), it.freed.clone(), one),
                (70..100, Some(it)) => drop(it.thing.ping()),
                (100..115, Some(_)) => drop(table.swap_remove(pick)),
                _ => {}
            }
            table.retain_mut(|it| {
                if Ref::failure(&it.thing).is_none() {
                    it.seemed_whole = Instant::now();
                }
                it.freed.at().inspect(|&at| warnings.push(at - it.seemed_whole)).is_none()
            });
        }
        sleep(STEP).await;
    }
    Ok(warnings)
}

/// She hears within two leases of her host's last packet, and it keeps her objects for 32.5 s from then.
#[tokio::test(start_paused = true)]
async fn a_holder_that_runs_knows_of_her_break_long_before_the_object_is_freed() -> Result<()> {
    let mut count = 0;
    for seed in 0..20 {
        let warnings = warnings(seed).await?;
        assert!(warnings.iter().all(|&it| it >= 12 * SECOND), "seed {seed}: {warnings:?}");
        count += warnings.len();
    }
    assert!(count > 100, "only {count} objects were freed under a holder");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_stalled_holder_s_object_can_be_freed_unheard_but_only_with_her_session_over() -> Result<()> {
    let network = Network::new();
    let (carol, alice, freed) = (network.peer().await, network.peer().await, Freed::default());
    let thing = give(&carol, &carol.host(Thing(freed.clone())), &alice).await?;
    thing.ping().await?;
    let began = Instant::now();
    network.pause(&alice);
    sleep(60 * SECOND).await;
    let lived = freed.at().expect("it is freed in time") - began;
    assert!(lived >= SECOND * 325 / 10, "{lived:?}");
    assert!(Ref::failure(&thing).is_none());
    network.heal();
    assert!(thing.ping().await.unwrap_err().is_broken());
    Ok(())
}
