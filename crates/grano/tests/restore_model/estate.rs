//! The real nodes, and the objects of their tenants.

use std::path::{Path, PathBuf};

use grano::testing::Network;
use grano::{
    Contact, Data, Fleet, Node, Peer, Promise, Ref, Result, SavedRef, SecretKey, Table, This, Ticket,
};
use tempfile::TempDir;

use crate::model::TenantId;

/// The name of each tenant's paper, and of its drawer.
pub const OWN: &str = "own";

#[derive(Default, Data)]
pub struct Paper(u32);

#[grano::object]
impl Paper {
    pub fn edit(&mut self) {
        self.0 += 1;
    }

    pub fn edits(&self) -> u32 {
        self.0
    }

    pub async fn share(_: &This<Self>) -> Result<Ticket> {
        Ok(Peer::current().unwrap().mint::<Paper>(OWN).under(&grano::access()?).await?.into_ticket())
    }
}

#[derive(Default, Data)]
pub struct Drawer(Table<u64, SavedRef<Paper>>);

#[grano::object]
impl Drawer {
    pub async fn put(this: &This<Self>, place: u64, paper: Ref<Paper>) -> Result<()> {
        let paper = Ref::save(&paper).await?;
        this.update(|drawer| _ = drawer.0.insert(place, paper)).await
    }

    pub fn get(&self, place: u64) -> Result<Promise<Paper>, &str> {
        self.0.get(&place).map(SavedRef::get).ok_or("that place is empty")
    }

    pub fn places(&self) -> Vec<u64> {
        self.0.keys().copied().collect()
    }
}

/// A fleet with no keepers, so that a lost disk is a lost ledger.
pub struct Estate {
    pub network: Network,
    pub folder: TempDir,
    /// Those that have not retired.
    pub nodes: Vec<Node>,
    keys: Vec<SecretKey>,
}

impl Estate {
    pub async fn new(keys: Vec<SecretKey>) -> Result<Self> {
        let mut it =
            Self { network: Network::new(), folder: TempDir::new().unwrap(), nodes: Vec::new(), keys };
        for index in 0..it.keys.len() {
            it.nodes.push(it.start(index).await?);
        }
        Ok(it)
    }

    fn data(&self, index: usize) -> PathBuf {
        self.folder.path().join(self.keys[index].public().to_string())
    }

    fn fleet(&self) -> Fleet {
        let seeds = self.keys.iter().map(|key| Contact { key: key.public(), hints: Vec::new() });
        Fleet { seeds: seeds.collect(), nodes: Vec::new() }
    }

    async fn start(&self, index: usize) -> Result<Node> {
        let builder =
            Node::builder().key(self.keys[index].clone()).data_dir(self.data(index)).fleet(self.fleet());
        self.network.node(builder.saved::<Paper>().saved::<Drawer>().allow_saved_refs::<Paper>()).await
    }

    pub async fn restart(&mut self, index: usize) -> Result<()> {
        self.nodes[index].close().await;
        self.nodes[index] = self.start(index).await?;
        Ok(())
    }

    /// Stops all these nodes, and starts each from its backup or empty.
    pub async fn replace_disks(&mut self, disks: &[(usize, Option<&Path>)]) -> Result<()> {
        for &(index, backup) in disks {
            self.nodes[index].close().await;
            std::fs::remove_dir_all(self.data(index)).unwrap();
            std::fs::remove_file(self.data(index).with_extension("witness")).unwrap();
            backup
                .map(|file| grano::restore_backup(file, self.data(index), grano::Purpose::Live))
                .transpose()?;
        }
        for &(index, _) in disks {
            self.nodes[index] = self.start(index).await?;
        }
        Ok(())
    }

    pub async fn retire(&mut self, index: usize) -> Result<()> {
        let (node, _) = (self.nodes.remove(index), self.keys.remove(index));
        node.retire_node(node.key(), &[]).await?;
        // They have no `on_fleet_change`, with which they would do this themselves.
        self.nodes.iter().for_each(|other| other.set_fleet(self.fleet()));
        node.close().await;
        Ok(())
    }

    /// Waits until that node serves.
    pub async fn tenants(&self, index: usize) -> Result<Vec<TenantId>> {
        Ok(self.nodes[index].peers().await?.iter().map(|it| it.name().unwrap().parse().unwrap()).collect())
    }

    pub async fn find(&self, tenant: TenantId) -> Result<(usize, Peer)> {
        for (index, node) in self.nodes.iter().enumerate() {
            if let Some(peer) = node.find_peer(&tenant.to_string()).await? {
                return Ok((index, peer));
            }
        }
        panic!("tenant {tenant} has no home");
    }
}
