//! How soon tickets, `keep_open` and saved references follow a takeover, on virtual time.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use futures_util::future::try_join_all;
use grano::testing::Network;
use grano::{Contact, Node, Peer, Reconnecting, Ref, Result, Ticket};
use grano_vat::untyped::Raw;
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

use crate::objects::builder;
use crate::saved_refs::{Drawer, Paper, register};

const SEEDS: std::ops::Range<u64> = 0..24;

/// Carol's paper is at a home with two keepers. Alice, on a fourth node, has it in each of the three ways.
struct Scene {
    network: Network,
    home: Option<Node>,
    keepers: [Node; 2],
    alice: Peer,
    ticket: Ticket,
    kept: Reconnecting<Paper>,
    drawer: Ref<Drawer>,
    _node: Node,
    _folder: TempDir,
}

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

impl Scene {
    /// The seed also says how long the links have been idle.
    async fn new(seed: u64) -> Result<Self> {
        let (network, folder) = (Network::seeded(seed), TempDir::new().unwrap());
        let builder = |name, key| {
            register(builder()).restore_with(restore_slowly).key(key).data_dir(folder.path().join(name))
        };
        let key = network.key();
        let home = [Contact { key: key.public(), hints: vec!["test.invalid:1".into()] }];
        let keepers = [
            network.node(builder("first", network.key()).keeps_for(home.clone())).await?,
            network.node(builder("second", network.key()).keeps_for(home)).await?,
        ];
        let home = network.node(builder("home", key).keepers(keepers.iter().map(Node::contact))).await?;
        let node = network.node(builder("alice", network.key())).await?;
        let (alice, carol) = (node.peer("alice").await?, home.peer("carol").await?);
        carol.create("paper", Paper::default()).await?;
        alice.create("drawer", Drawer::default()).await?;
        let ticket = carol.mint::<Paper>("paper").outright().await?.into_ticket();
        let drawer = alice.open::<Drawer>(alice.mint::<Drawer>("drawer").outright().await?.ticket()).await?;
        let kept = alice.keep_open::<Paper>(&ticket);
        drawer.put("paper", kept.get().await?.cast()).await?;
        sleep(ms(3000)).await;
        assert_eq!(drawer.edit("paper").await?, 1);
        sleep(ms(seed * 137)).await;
        Ok(Self {
            network,
            home: Some(home),
            keepers,
            alice,
            ticket,
            kept,
            drawer,
            _node: node,
            _folder: folder,
        })
    }

    async fn expect_all_to_work_at_once(&self, seed: u64) -> Result<()> {
        let within = ms(20);
        let opened = timeout(within, self.alice.open::<Paper>(&self.ticket).edit()).await;
        let kept = timeout(within, async { self.kept.get().await?.edit().await }).await;
        let saved = timeout(within, self.drawer.edit("paper")).await;
        assert_eq!([opened, kept, saved], [Ok(Ok(2)), Ok(Ok(3)), Ok(Ok(4))], "seed {seed}");
        Ok(())
    }

    fn has_been_taken_over(&self) -> bool {
        let serves =
            |node: &Node| node.ledger_status().iter().any(|it| it.home != node.key() && it.is_serving);
        self.keepers.iter().any(serves)
    }
}

#[tokio::test(start_paused = true)]
async fn all_work_three_seconds_after_a_kill() -> Result<()> {
    for seed in SEEDS {
        let mut it = Scene::new(seed).await?;
        it.network.kill(&it.home.take().unwrap());
        sleep(ms(2940)).await;
        it.expect_all_to_work_at_once(seed).await?;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn all_work_five_and_a_half_seconds_after_a_cut() -> Result<()> {
    for seed in SEEDS {
        let it = Scene::new(seed).await?;
        it.network.isolate(it.home.as_ref().unwrap());
        sleep(ms(5440)).await;
        it.expect_all_to_work_at_once(seed).await?;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn an_outage_of_four_seconds_breaks_none() -> Result<()> {
    for seed in SEEDS {
        let it = Scene::new(seed).await?;
        let before = it.kept.get().await?;
        it.network.isolate(it.home.as_ref().unwrap());
        sleep(ms(4000)).await;
        it.network.heal();
        for _ in 0..100 {
            assert!(!it.has_been_taken_over(), "seed {seed}");
            sleep(ms(100)).await;
        }
        assert_eq!(before.read().await?, 1);
        it.expect_all_to_work_at_once(seed).await?;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn opens_that_wait_for_a_takeover_do_not_each_poll_the_keepers() -> Result<()> {
    let it = Scene::new(0).await?;
    let asked = |node: &Node| node.raw().peer(&node.key()).unwrap().stats().delivered;
    let started = || it.keepers.iter().map(asked).sum::<u64>();
    let before = started();
    it.network.isolate(it.home.as_ref().unwrap());
    try_join_all((0..500).map(|_| it.alice.open::<Paper>(&it.ticket).read())).await?;
    // Each still asks both, every two seconds, whether the host has moved.
    assert!(started() - before < 500 * 8, "the keepers got {} calls", started() - before);
    Ok(())
}

static RESTORING: AtomicUsize = AtomicUsize::new(0);
static MOST_RESTORING: AtomicUsize = AtomicUsize::new(0);

struct Slow;

#[grano::object]
impl Slow {}

async fn restore_slowly(_: Peer, _: String) -> Result<Slow> {
    MOST_RESTORING.fetch_max(RESTORING.fetch_add(1, SeqCst) + 1, SeqCst);
    sleep(ms(20)).await;
    RESTORING.fetch_sub(1, SeqCst);
    Ok(Slow)
}

#[tokio::test(start_paused = true)]
async fn a_crowd_of_opens_waits_at_its_own_node_for_a_keeper_and_not_for_a_home() -> Result<()> {
    let it = Scene::new(0).await?;
    let carol = it.home.as_ref().unwrap().peer("carol").await?;
    let grants = try_join_all((0..2000).map(|key| carol.mint::<Slow>(&key.to_string()).outright())).await?;
    let most_at_once = async || {
        try_join_all(grants.iter().map(|grant| it.alice.open::<Slow>(grant.ticket()))).await?;
        Ok::<_, grano::Error>(MOST_RESTORING.swap(0, SeqCst))
    };
    let at_home = most_at_once().await?;
    it.network.isolate(it.home.as_ref().unwrap());
    sleep(ms(6000)).await;
    let at_keeper = most_at_once().await?;
    assert!(
        at_home > 256 && at_keeper <= 128,
        "{at_home} at once at the home, and {at_keeper} at the keeper"
    );
    Ok(())
}
