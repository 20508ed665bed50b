//! A fleet whose programs save their settings, as `grano node` does.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use grano::testing::Network;
use grano::{Contact, Fleet, FleetChange, Node, PublicKey, Result, SecretKey, Ticket};
use tempfile::TempDir;
use tokio::time::sleep;

use super::SECOND;
use crate::objects::{Shelf, builder, eventually};

#[derive(Clone, Default)]
pub struct Files {
    pub fleet: Fleet,
    pub keepers: Vec<Contact>,
    pub keeps_for: Vec<Contact>,
    pub spares: Vec<Contact>,
    /// Its configuration names a fleet file that is not there.
    pub lacks_fleet: bool,
}

pub struct Yard {
    pub network: Network,
    keys: Vec<SecretKey>,
    folder: TempDir,
    files: Vec<Arc<Mutex<Files>>>,
    pub nodes: Vec<Option<Node>>,
}

impl Yard {
    /// Each node is kept by the next two. None runs yet.
    pub async fn plan(seed: u64, size: usize) -> Self {
        let (network, folder) = (Network::seeded(seed), TempDir::new().unwrap());
        let keys = Vec::from_iter((0..size).map(|_| network.key()));
        let mut it = Self { network, keys, folder, files: Vec::new(), nodes: vec![None; size] };
        for node in 0..size {
            let at = |steps: [usize; 2]| it.contacts(steps.map(|step| (node + step) % size));
            let fleet = Fleet { seeds: it.contacts(0..size), nodes: Vec::new() };
            let files =
                Files { fleet, keepers: at([1, 2]), keeps_for: at([size - 1, size - 2]), ..Files::default() };
            it.files.push(Arc::new(files.into()));
        }
        it
    }

    /// Gives a new node its key and its settings, and returns its number.
    pub fn plan_another(&mut self, like: usize, keepers: [usize; 2]) -> usize {
        let files =
            Files { fleet: self.files(like).fleet, keepers: self.contacts(keepers), ..Files::default() };
        self.keys.push(self.network.key());
        self.files.push(Arc::new(files.into()));
        self.nodes.push(None);
        self.nodes.len() - 1
    }

    pub async fn running(seed: u64, size: usize) -> Self {
        let mut it = Self::plan(seed, size).await;
        it.start_all().await;
        it
    }

    pub fn key(&self, node: usize) -> PublicKey {
        self.keys[node].public()
    }

    pub fn index(&self, key: PublicKey) -> usize {
        self.keys.iter().position(|it| it.public() == key).unwrap()
    }

    pub fn contact(&self, node: usize) -> Contact {
        Contact { key: self.key(node), hints: vec!["test.invalid:1".into()] }
    }

    pub fn contacts(&self, nodes: impl IntoIterator<Item = usize>) -> Vec<Contact> {
        nodes.into_iter().map(|node| self.contact(node)).collect()
    }

    pub fn indices<'a>(&self, nodes: impl IntoIterator<Item = &'a Contact>) -> BTreeSet<usize> {
        nodes.into_iter().map(|it| self.index(it.key)).collect()
    }

    pub fn files(&self, node: usize) -> Files {
        self.files[node].lock().unwrap().clone()
    }

    pub fn edit(&self, node: usize, change: impl FnOnce(&mut Files)) {
        change(&mut self.files[node].lock().unwrap());
    }

    pub fn node(&self, node: usize) -> &Node {
        self.nodes[node].as_ref().unwrap()
    }

    pub async fn start(&mut self, node: usize) {
        let (Files { fleet, keepers, keeps_for, spares, lacks_fleet }, files) =
            (self.files(node), self.files[node].clone());
        let save = move |change| {
            let mut files = files.lock().unwrap();
            match change {
                FleetChange::Fleet(fleet) => files.fleet = fleet,
                FleetChange::Keepers(keepers) => files.keepers = keepers,
                FleetChange::KeepsFor(homes) => files.keeps_for = homes,
            }
            Ok(())
        };
        let builder =
            builder().key(self.keys[node].clone()).data_dir(self.folder.path().join(format!("{node}/data")));
        let builder = if lacks_fleet { builder.expect_fleet() } else { builder.fleet(fleet) };
        let builder = builder.keepers(keepers).keeps_for(keeps_for).on_fleet_change(save);
        let builder = builder.spares(spares).spare_after(2 * SECOND);
        self.nodes[node] = Some(self.network.node(builder).await.unwrap());
    }

    pub async fn start_all(&mut self) {
        for node in 0..self.nodes.len() {
            self.start(node).await;
        }
        for node in 0..self.nodes.len() {
            eventually("its keepers have joined", async || self.is_whole(node)).await;
        }
        sleep(SECOND).await;
    }

    /// It also ends every cut.
    pub async fn kill(&mut self, node: usize) {
        let node = self.nodes[node].take().unwrap();
        self.network.kill(&node);
        node.close().await;
        self.network.heal();
    }

    fn shell(&self, line: &str) {
        let mut shell = std::process::Command::new("sh");
        assert!(shell.args(["-c", line]).current_dir(self.folder.path()).status().unwrap().success());
    }

    /// Kills it, and deletes its data.
    pub async fn lose(&mut self, node: usize) {
        self.kill(node).await;
        self.shell(&format!("rm -r {node}"));
    }

    /// Keeps a copy of its data. It restarts for that.
    pub async fn copy_aside(&mut self, node: usize) {
        self.kill(node).await;
        self.shell(&format!("rm -rf {node}.copy && cp -a {node} {node}.copy"));
        self.start(node).await;
    }

    /// After [`lose`](Self::lose).
    pub fn put_back(&self, node: usize) {
        self.shell(&format!("cp -a {node}.copy {node}"));
    }

    /// Those that its own records name.
    pub fn keepers(&self, node: usize) -> BTreeSet<usize> {
        self.indices(self.node(node).ledger_status()[0].members.iter().filter(|it| it.key != self.key(node)))
    }

    pub fn is_whole(&self, node: usize) -> bool {
        let own = &self.node(node).ledger_status()[0];
        own.is_serving && own.members.len() == 3 && own.absent.is_empty()
    }

    pub async fn retire(&self, node: usize, heirs: &[usize]) -> Result<()> {
        let heirs = Vec::from_iter(heirs.iter().map(|&heir| self.key(heir)));
        self.node(node).retire_node(self.key(node), &heirs).await.map(drop)
    }

    /// Gives it a tenant with a shelf.
    pub async fn furnish(&self, node: usize) -> Result<Ticket> {
        let tenant = self.node(node).peer(&format!("tenant{node}")).await?;
        tenant.create("shelf", Shelf::default()).await?;
        Ok(tenant.mint::<Shelf>("shelf").outright().await?.into_ticket())
    }
}
