//! The fleet's commands two at once, interrupted and repeated, beside a node that is down, paused, rolled back or rebuilt.
//!
//! A node's folder is deleted as soon as it has retired. `GRANO_CHURN_SEEDS=0..200` runs other seeds.

use std::collections::BTreeSet;
use std::time::Duration;

use grano::{Node, Peer, Result, Ticket};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

use super::SECOND;
use super::yard::{Files, Yard};
use crate::objects::Shelf;

const NODES: usize = 7;
const ROUNDS: usize = 4;
const FEWEST: usize = 5;

#[derive(Clone, Copy, Debug)]
enum Command {
    Retire(usize),
    Replace { home: usize, old: usize, new: usize },
    Add { by: usize, new: usize },
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Kill,
    Pause,
    /// To its copy from the beginning, beside its present settings.
    RollBack,
    /// With no data, and its first settings.
    Rebuild,
}

struct Churn {
    yard: Yard,
    random: StdRng,
    alice: Peer,
    first_files: Vec<Files>,
    /// Each with its last confirmed count.
    tickets: Vec<(Ticket, u32)>,
}

impl Churn {
    async fn new(seed: u64) -> Result<Self> {
        let yard = Yard::running(seed, NODES).await;
        let mut tickets = Vec::new();
        for node in 0..NODES {
            tickets.push((yard.furnish(node).await?, 0));
        }
        let (alice, first_files) =
            (yard.network.peer().await, (0..NODES).map(|node| yard.files(node)).collect());
        let mut it = Self { yard, random: StdRng::seed_from_u64(seed), alice, first_files, tickets };
        for node in 0..NODES {
            it.yard.copy_aside(node).await;
            it.settle().await;
        }
        Ok(it)
    }

    fn live(&self) -> Vec<usize> {
        (0..self.yard.nodes.len()).filter(|&node| self.yard.nodes[node].is_some()).collect()
    }

    /// A replacement may name a node that is retiring, as the old keeper or as the new.
    fn choose_commands(&mut self) -> Vec<Command> {
        let mut live = self.live();
        live.shuffle(&mut self.random);
        let retiring = self.random.random_range(0..=2.min(live.len() - FEWEST));
        let mut commands = Vec::from_iter(live[..retiring].iter().map(|&node| Command::Retire(node)));
        if commands.len() < 2 {
            let home = live[retiring];
            let keepers = Vec::from_iter(self.yard.keepers(home));
            let new = *live.iter().find(|it| **it != home && !keepers.contains(it)).unwrap();
            commands.push(Command::Replace { home, old: *keepers.choose(&mut self.random).unwrap(), new });
        }
        if commands.len() < 2 || live.len() - retiring == FEWEST {
            commands
                .push(Command::Add { by: live[2], new: self.yard.plan_another(live[2], [live[3], live[4]]) });
        }
        commands
    }

    fn begin(&self, command: Command, delay: Duration) -> JoinHandle<Result<()>> {
        let (Command::Retire(at) | Command::Replace { home: at, .. } | Command::Add { by: at, .. }) = command;
        let (node, all) = (self.yard.node(at).clone(), self.yard.contacts(0..self.yard.nodes.len()));
        tokio::spawn(async move {
            sleep(delay).await;
            match command {
                Command::Retire(_) => node.retire_node(node.key(), &[]).await.map(drop),
                Command::Replace { old, new, .. } => {
                    node.replace_keeper(all[old].key, all[new].clone()).await
                }
                Command::Add { new, .. } => node.add_node(all[new].clone()).await.map(drop),
            }
        })
    }

    async fn inflict(&mut self, fault: Fault, victim: usize) {
        match fault {
            Fault::Pause => self.yard.network.pause(self.yard.node(victim)),
            Fault::Kill => self.yard.kill(victim).await,
            Fault::RollBack | Fault::Rebuild => self.yard.lose(victim).await,
        }
        sleep(self.random.random_range(0..15) * SECOND).await;
        match fault {
            Fault::Pause => return self.yard.network.heal(),
            Fault::Kill => {}
            Fault::RollBack => self.yard.put_back(victim),
            Fault::Rebuild => self.yard.edit(victim, |files| *files = self.first_files[victim].clone()),
        }
        self.yard.start(victim).await;
    }

    async fn round(&mut self) {
        let commands = self.choose_commands();
        let fault =
            *[Fault::Kill, Fault::Pause, Fault::RollBack, Fault::Rebuild].choose(&mut self.random).unwrap();
        let victims = Vec::from_iter(self.live().into_iter().filter(|&node| node < NODES));
        let victim = victims.choose(&mut self.random).copied();
        println!("{commands:?}, and {fault:?} at {victim:?}");
        let mut delay = || Duration::from_millis(self.random.random_range(0..60));
        let (delays, until_fault) = (Vec::from_iter(commands.iter().map(|_| delay())), 3 * delay());
        let tasks = Vec::from_iter(commands.iter().zip(delays).map(|(&it, delay)| self.begin(it, delay)));
        sleep(until_fault).await;
        if let Some(victim) = victim {
            self.inflict(fault, victim).await;
        }
        for (command, task) in commands.into_iter().zip(tasks) {
            let (mut outcome, end) = (task.await.unwrap(), Instant::now() + 300 * SECOND);
            // A retirement may have made a replacement moot.
            while outcome.is_err() && !matches!(command, Command::Replace { .. }) {
                assert!(Instant::now() < end, "{command:?}: {outcome:?}\n{}", self.describe());
                outcome = self.begin(command, SECOND).await.unwrap();
            }
            println!("{command:?}: {outcome:?}");
            match command {
                Command::Retire(node) => self.yard.lose(node).await,
                Command::Replace { .. } => {}
                Command::Add { by, new } => {
                    self.yard.edit(new, |files| files.fleet = self.yard.files(by).fleet);
                    self.yard.start(new).await;
                }
            }
        }
    }

    fn describe(&self) -> String {
        let describe = |node: usize| {
            let (files, yard) = (self.yard.files(node), &self.yard);
            let ledgers = yard.node(node).ledger_status().into_iter();
            let ledgers = Vec::from_iter(
                ledgers.map(|it| (yard.index(it.home), yard.indices(&it.members), it.absent.len(), it.phase)),
            );
            let (fleet, keepers) = (yard.indices(files.fleet.everyone()), yard.indices(&files.keepers));
            format!("{node} ({}) lists {fleet:?}, names {keepers:?}, and has {ledgers:?}\n", yard.key(node))
        };
        self.live().into_iter().map(describe).collect()
    }

    /// Waits until all lists agree, and each ledger has three live members, which its home's settings name.
    async fn settle(&self) {
        let (live, end) = (BTreeSet::from_iter(self.live()), Instant::now() + 300 * SECOND);
        let is_sound = |&node: &usize| {
            let (files, keepers) = (self.yard.files(node), self.yard.keepers(node));
            let is_in_step =
                self.yard.node(node).ledger_status().iter().all(|it| it.is_in_step || !it.is_member);
            let are_named = self.yard.indices(&files.keepers) == keepers && keepers.is_subset(&live);
            self.yard.is_whole(node)
                && is_in_step
                && are_named
                && self.yard.indices(files.fleet.everyone()) == live
        };
        while !live.iter().all(is_sound) {
            assert!(Instant::now() < end, "it has not settled:\n{}", self.describe());
            sleep(SECOND).await;
        }
    }

    async fn check_tenants(&mut self) -> Result<()> {
        let nodes: Vec<&Node> = self.yard.nodes.iter().flatten().collect();
        let hosted = Vec::from_iter(nodes.into_iter().flat_map(Node::hosted_peers).map(|peer| peer.key()));
        for (ticket, count) in &mut self.tickets {
            *count += 1;
            assert_eq!(self.alice.open::<Shelf>(ticket).bump().await?, *count);
            assert!(hosted.iter().filter(|key| **key == ticket.host()).count() <= 1);
        }
        Ok(())
    }
}

#[test]
fn every_ledger_keeps_its_data_and_three_live_members() {
    let seeds = std::env::var("GRANO_CHURN_SEEDS").unwrap_or("2..7".into());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().start_paused(true).build();
        let churning = async {
            let mut it = Churn::new(seed).await?;
            for _ in 0..ROUNDS {
                it.check_tenants().await?;
                it.round().await;
                it.settle().await;
            }
            it.check_tenants().await
        };
        runtime.unwrap().block_on(churning).unwrap();
    }
}
