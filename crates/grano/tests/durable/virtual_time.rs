//! Takeovers, hand-backs, moves and restores on a paused clock: they are quick, and a seed repeats them.

use std::fmt::Debug;
use std::time::Duration;

use grano::testing::Network;
use grano::{Contact, Fleet, Node, Peer, Result, SecretKey, Ticket};
use tempfile::TempDir;
use tokio::time::{Instant, sleep, timeout};

use crate::objects::{Shelf, builder, eventually};

mod churn;
mod founding;
mod retirements;
mod tickets;
pub mod yard;

const SECOND: Duration = Duration::from_secs(1);

/// Three nodes that keep each other's ledgers, with Carol's shelf at the first.
struct Ring {
    network: Network,
    keys: [SecretKey; 3],
    folder: TempDir,
    nodes: [Option<Node>; 3],
    alice: Peer,
    began: Instant,
    history: History,
}

#[derive(Debug, Default, PartialEq)]
struct History {
    events: Vec<String>,
    /// When each happened, and how far each copy of each ledger had got.
    details: Vec<String>,
}

impl Ring {
    async fn start(seed: u64) -> Result<(Self, Ticket)> {
        let (network, folder, began) = (Network::seeded(seed), TempDir::new().unwrap(), Instant::now());
        let (alice, keys) = (network.peer().await, [(); 3].map(|()| network.key()));
        let mut it = Self {
            network,
            keys,
            folder,
            nodes: Default::default(),
            alice,
            began,
            history: History::default(),
        };
        for index in 0..3 {
            it.start_node(index).await?;
        }
        let carol = it.node(0).peer("carol").await?;
        carol.create("shelf", Shelf::default()).await?;
        let ticket = carol.mint::<Shelf>("shelf").outright().await?.into_ticket();
        sleep(5 * SECOND).await;
        it.bump(&ticket, 1).await?;
        Ok((it, ticket))
    }

    async fn start_node(&mut self, index: usize) -> Result<()> {
        let contact =
            |at: usize| Contact { key: self.keys[at % 3].public(), hints: vec!["test.invalid:1".into()] };
        let others = [contact(index + 1), contact(index + 2)];
        let builder = builder()
            .key(self.keys[index].clone())
            .data_dir(self.folder.path().join(index.to_string()))
            .keepers(others.clone())
            .keeps_for(others)
            .fleet(Fleet { seeds: (0..3).map(contact).collect(), nodes: Vec::new() });
        self.nodes[index] = Some(self.network.node(builder).await?);
        Ok(())
    }

    fn node(&self, index: usize) -> &Node {
        self.nodes[index].as_ref().expect("it is running")
    }

    fn crash(&mut self, index: usize) {
        self.network.isolate(self.node(index));
        self.nodes[index] = None;
        self.network.heal();
    }

    /// The node that serves the first one's ledger.
    fn server(&self) -> Option<usize> {
        let home = self.keys[0].public();
        let serves = |node: &Node| node.ledger_status().iter().any(|it| it.home == home && it.is_serving);
        self.nodes.iter().rposition(|node| node.as_ref().is_some_and(serves))
    }

    fn note(&mut self, event: impl Debug) {
        let ledgers = self.nodes.iter().flatten().flat_map(Node::ledger_status);
        let ledgers = Vec::from_iter(ledgers.map(|it| (it.served_by, it.term, it.applied)));
        self.history.events.push(format!("{event:?}"));
        self.history.details.push(format!("{:?}: {ledgers:?}", self.began.elapsed()));
    }

    async fn await_server(&mut self, is_right: impl Fn(usize) -> bool) {
        eventually("the right node serves", async || self.server().is_some_and(&is_right)).await;
        self.note(("served by", self.server()));
    }

    async fn bump(&mut self, ticket: &Ticket, expected: u32) -> Result<()> {
        assert_eq!(self.alice.open::<Shelf>(ticket).bump().await?, expected);
        self.note(("bumped", ticket.host(), expected));
        Ok(())
    }
}

async fn takeover(it: &mut Ring, ticket: &Ticket) -> Result<()> {
    let crashed = Instant::now();
    it.crash(0);
    it.await_server(|server| server != 0).await;
    assert!((4 * SECOND..8 * SECOND).contains(&crashed.elapsed()), "it took {:?}", crashed.elapsed());
    it.bump(ticket, 2).await
}

async fn hand_back(it: &mut Ring, ticket: &Ticket) -> Result<()> {
    takeover(it, ticket).await?;
    it.start_node(0).await?;
    it.await_server(|server| server == 0).await;
    it.bump(ticket, 3).await
}

async fn moving(it: &mut Ring, ticket: &Ticket) -> Result<()> {
    // With quick disks it would take 12 ms.
    (0..3).for_each(|index| it.network.set_sync_time(it.node(index), SECOND / 4));
    it.node(0).move_peer(&it.node(0).peer("carol").await?, it.node(1).key()).await?;
    it.note("moved");
    assert_eq!(it.node(1).peer("carol").await?.home(), Some(it.node(1).key()));
    it.bump(ticket, 2).await
}

async fn restore(it: &mut Ring, ticket: &Ticket) -> Result<()> {
    let (backup, data) = (it.folder.path().join("backup"), it.folder.path().join("0"));
    it.node(0).backup(&backup).await?;
    it.bump(ticket, 2).await?;
    it.crash(0);
    std::fs::remove_dir_all(&data).unwrap();
    grano::restore_backup(backup, data, grano::Purpose::Live)?;
    it.start_node(0).await?;
    it.await_server(|server| server == 0).await;
    it.bump(ticket, 3).await
}

/// Plays a scene and half a quiet minute after it, on a runtime of its own.
fn play(seed: u64, scene: impl AsyncFn(&mut Ring, &Ticket) -> Result<()>) -> History {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().start_paused(true).build();
    runtime.unwrap().block_on(async {
        let (mut it, ticket) = Ring::start(seed).await.unwrap();
        let (began, worked) = (Instant::now(), std::time::Instant::now());
        scene(&mut it, &ticket).await.unwrap();
        println!("seed {seed}: the scene's {:?} took {:?}", began.elapsed(), worked.elapsed());
        sleep(30 * SECOND).await;
        it.await_server(|_| true).await;
        let (virtual_time, real_time) = (began.elapsed(), worked.elapsed());
        println!("seed {seed}: {virtual_time:?} took {real_time:?}");
        assert!(real_time < virtual_time / 2, "{virtual_time:?} took {real_time:?}");
        it.history
    })
}

/// Tokio orders what happens at one instant, and takes no seed, so the times can come out in a few ways.
fn is_quick_and_repeats(scene: impl AsyncFn(&mut Ring, &Ticket) -> Result<()> + Copy) {
    let [first, second] = [1, 2].map(|seed| {
        let mut plays = vec![play(seed, scene)];
        loop {
            let history = play(seed, scene);
            assert_eq!(history.events, plays[0].events, "seed {seed}");
            if plays.contains(&history) {
                return history.events;
            }
            plays.push(history);
            assert!(plays.len() < 8, "seed {seed} has not repeated: {plays:#?}");
        }
    });
    assert_ne!(first, second);
}

#[test]
fn a_takeover_is_quick_and_repeats() {
    is_quick_and_repeats(takeover);
}

#[test]
fn a_hand_back_is_quick_and_repeats() {
    is_quick_and_repeats(hand_back);
}

#[test]
fn a_move_is_quick_and_repeats() {
    is_quick_and_repeats(moving);
}

#[test]
fn a_restore_is_quick_and_repeats() {
    is_quick_and_repeats(restore);
}

#[tokio::test(start_paused = true)]
async fn a_save_waits_for_a_majority_of_disks() -> Result<()> {
    let (it, ticket) = Ring::start(1).await?;
    let shelf = it.alice.open::<Shelf>(&ticket).await?;
    (1..3).for_each(|keeper| it.network.set_sync_time(it.node(keeper), Duration::MAX));
    let mut saving = shelf.bump();
    assert!(timeout(SECOND, &mut saving).await.is_err());

    it.network.set_sync_time(it.node(1), Duration::ZERO);
    assert_eq!(timeout(SECOND / 100, saving).await.unwrap()?, 2);
    Ok(())
}

/// A dropped node's tasks share the test's runtime, which goes on.
#[tokio::test(start_paused = true)]
async fn a_crashed_node_leaves_no_task_behind() -> Result<()> {
    let (mut it, _) = Ring::start(1).await?;
    (0..3).for_each(|index| it.crash(index));
    drop(it);
    sleep(120 * SECOND).await;
    assert_eq!(tokio::runtime::Handle::current().metrics().num_alive_tasks(), 0);
    Ok(())
}
