//! The cycle collector never frees what someone can still reach, whatever they do during a pass.
//!
//! The node here has a clock that leaps at each tick, so that passes follow each other without a pause.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread::{self, JoinHandle};

use grano::testing::{Network, give};
use grano::{Node, Peer, Promise, Ref, SecretKey, Trace};
use grano_vat::untyped::AsCap;
use grano_vat::{Config, Env, Time, Vat};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::support::{Census, eventually};

struct Leaping(AtomicU64);

impl Env for Leaping {
    fn now(&self) -> Time {
        Time(self.0.load(SeqCst))
    }

    fn instant(&self) -> std::time::Instant {
        std::time::Instant::now()
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    fn wake(&self) {}
}

struct Rig {
    core: Arc<Vat>,
    clock: Arc<Leaping>,
    peer: Peer,
    census: Census,
}

#[derive(Trace)]
struct Cell {
    next: Option<Ref<Cell>>,
    _census: Census,
}

#[grano::object]
impl Cell {
    pub fn link(&mut self, next: Ref<Cell>) {
        self.next = Some(next);
    }

    pub fn next(&self) -> Option<&Ref<Cell>> {
        self.next.as_ref()
    }

    pub async fn next_after_a_wait(&self) -> Option<&Ref<Cell>> {
        tokio::task::yield_now().await;
        self.next.as_ref()
    }
}

impl Rig {
    fn new() -> Self {
        let clock = Arc::new(Leaping(1.into()));
        let core = Vat::new(Config::default(), SecretKey::from_seed([1; 32]), Vec::new(), clock.clone());
        let peer = Peer::from_raw(core.add_peer(SecretKey::from_seed([2; 32])));
        Self { core, clock, peer, census: Census::default() }
    }

    /// Runs a few jobs, and starts a pass unless one is under way.
    fn step(core: &Arc<Vat>, clock: &Leaping, jobs: usize) {
        clock.0.fetch_add(20_000_000_000, SeqCst);
        core.tick();
        core.run(jobs);
    }

    fn run_on_threads(&self, stop: &Arc<AtomicBool>) -> [JoinHandle<()>; 2] {
        [(); 2].map(|()| {
            let (core, clock, stop) = (self.core.clone(), self.clock.clone(), stop.clone());
            thread::spawn(move || {
                while !stop.load(SeqCst) {
                    Self::step(&core, &clock, 4);
                    thread::yield_now();
                }
            })
        })
    }

    /// A ring whose edges are plain, gated or promised. The result is the edge into its first cell.
    fn ring(&self, size: usize, random: &mut StdRng) -> Ref<Cell> {
        let mut wrap = |cell: Ref<Cell>| match random.random_range(0..3) {
            0 => cell,
            1 => cell.revocable().unwrap().0,
            _ => {
                let (promise, resolver) = Promise::pending();
                resolver.resolve(Ok(cell.revocable().unwrap().0));
                promise.into_ref()
            }
        };
        let cell = |next| self.peer.host(Cell { next, _census: self.census.clone() });
        let last = cell(None);
        let first = (1..size).fold(wrap(last.clone()), |next, _| wrap(cell(Some(next))));
        last.oneway().link(&first).unwrap();
        first
    }
}

/// Swaps a reference for another to the same cell, by a way that takes no turn.
fn hop(cell: Ref<Cell>, random: &mut StdRng) -> Ref<Cell> {
    match random.random_range(0..3) {
        0 => Ref::from_cap(cell.as_cap().shortest().clone()),
        1 => cell.revocable().unwrap().0,
        _ => Ref::from_cap(cell.as_cap().downgrade().unwrap().upgrade().unwrap()),
    }
}

/// Awaits on this thread, stepping the node meanwhile.
fn finish<T>(rig: &Rig, future: impl Future<Output = T>) -> T {
    let mut future = std::pin::pin!(future);
    loop {
        if let Some(output) = futures_util::FutureExt::now_or_never(&mut future) {
            return output;
        }
        Rig::step(&rig.core, &rig.clock, 1);
    }
}

#[test]
fn a_lone_holder_moving_between_slices_keeps_its_whole_ring() {
    const SIZE: usize = 150;
    for seed in 0..20 {
        let (rig, mut random) = (Rig::new(), StdRng::seed_from_u64(seed));
        let mut held = rig.ring(SIZE, &mut random);
        for _ in 0..1000 {
            held = match random.random_range(0..4) {
                0 => hop(held, &mut random),
                1 => finish(&rig, held.next_after_a_wait()).unwrap().unwrap(),
                _ => finish(&rig, held.next()).unwrap().unwrap(),
            };
            Rig::step(&rig.core, &rig.clock, random.random_range(0..12));
            assert_eq!(rig.census.alive(), SIZE, "seed {seed}");
        }
        drop(held);
        (0..100).for_each(|_| Rig::step(&rig.core, &rig.clock, 10));
        assert_eq!(rig.census.alive(), 0, "seed {seed}");
    }
}

#[test]
fn a_weak_pointer_gives_a_whole_ring_or_nothing() {
    const SIZE: usize = 150;
    let mut revived = 0;
    for jobs in 0..60 {
        let rig = Rig::new();
        let weak = rig.ring(SIZE, &mut StdRng::seed_from_u64(jobs)).as_cap().downgrade().unwrap();
        (0..jobs).for_each(|_| Rig::step(&rig.core, &rig.clock, 1));
        let held = weak.upgrade();
        (0..100).for_each(|_| Rig::step(&rig.core, &rig.clock, 10));
        assert_eq!(rig.census.alive(), if held.is_some() { SIZE } else { 0 }, "after {jobs} jobs");
        revived += usize::from(held.is_some());
    }
    assert!((10..50).contains(&revived), "the upgrades must fall on both sides of the verdict: {revived}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn holders_on_other_threads_keep_their_rings_while_dropped_ones_go() {
    let (rig, stop) = (Arc::new(Rig::new()), Arc::new(AtomicBool::new(false)));
    let threads = rig.run_on_threads(&stop);
    let walkers = (0..8).map(|seed| {
        let rig = rig.clone();
        tokio::spawn(async move {
            let mut random = StdRng::seed_from_u64(seed);
            for size in 1..25 {
                let mut held = rig.ring(size, &mut random);
                for _ in 0..30 {
                    held = hop(held.next().await?.unwrap(), &mut random);
                }
            }
            grano::Result::<()>::Ok(())
        })
    });
    let outcomes = futures_util::future::join_all(walkers).await;
    eventually("every ring was freed", || rig.census.alive() == 0).await;
    stop.store(true, SeqCst);
    threads.into_iter().for_each(|thread| thread.join().unwrap());
    outcomes.into_iter().for_each(|outcome| outcome.unwrap().unwrap());
}

#[test]
fn a_holder_that_dies_in_mid_pass_takes_no_shared_object_with_it() {
    for jobs in 0..40 {
        let (rig, mut random) = (Rig::new(), StdRng::seed_from_u64(jobs));
        let cell = |next| rig.peer.host(Cell { next, _census: rig.census.clone() });
        // The rings draw each phase out over several jobs.
        let _before = rig.ring(100, &mut random);
        let shared = cell(Some(cell(None)));
        let holder = cell(Some(shared.clone()));
        let _after = rig.ring(100, &mut random);
        (0..jobs).for_each(|_| Rig::step(&rig.core, &rig.clock, 1));
        drop(holder);
        (0..100).for_each(|_| Rig::step(&rig.core, &rig.clock, 10));
        assert_eq!(rig.census.alive(), 202, "after {jobs} jobs");
    }
}

#[tokio::test(start_paused = true)]
async fn a_dropped_node_frees_the_cycles_that_the_program_does_not_hold() -> grano::Result<()> {
    let (network, census) = (Network::new(), Census::default());
    let node = network.node(Node::builder()).await?;
    let (carol, dave) = (node.transient_peer(), node.transient_peer());
    let cycle = async || {
        let [hers, his] = [&carol, &dave].map(|it| it.host(Cell { next: None, _census: census.clone() }));
        hers.link(give(&dave, &his, &carol).await?).await?;
        his.link(give(&carol, &hers, &dave).await?).await.map(|()| hers)
    };
    let (_held, _) = (cycle().await?, cycle().await?);

    drop(node);
    tokio::time::sleep(std::time::Duration::from_secs(60)).await;
    assert_eq!(census.alive(), 2);
    Ok(())
}
