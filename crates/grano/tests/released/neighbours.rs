//! The program of `restored.tar.gz`: tenants of one node who re-share and save each other's objects.

use std::fs;
use std::path::Path;

use grano::{Data, Node, Peer, Promise, Ref, Result, SavedRef, This, Ticket};

pub async fn start(folder: &Path) -> Result<Node> {
    // Tickets are opened on this node, so its copies need not take turns at one port.
    let _ = fs::remove_file(folder.join("data/node.port"));
    let builder = Node::builder().threads(2).saved::<Paper>().saved::<Drawer>().allow_saved_refs::<Paper>();
    let node = builder.data_dir(folder.join("data")).start().await?;
    node.peers().await.map(|_| node)
}

/// Starts it from the file `backup` in that folder.
pub async fn start_restored(folder: &Path) -> Result<Node> {
    fs::remove_dir_all(folder.join("data")).unwrap();
    grano::restore_backup(folder.join("backup"), folder.join("data"), grano::Purpose::Live)?;
    start(folder).await
}

pub async fn roll_back(node: &Node, name: &str, backup: &[u8]) -> Result<Peer> {
    node.remove_peer(name).await?;
    node.restore_peer().append(backup).await?.finish().await
}

#[derive(Data)]
pub struct Paper(pub String);

#[grano::object]
impl Paper {
    pub fn read(&self) -> &str {
        &self.0
    }

    pub async fn share(_: &This<Self>) -> Result<Ticket> {
        let (host, key) = (Peer::current().unwrap(), grano::key().unwrap());
        Ok(host.mint::<Paper>(&key).under(&grano::access()?).await?.into_ticket())
    }
}

#[derive(Default, Data)]
pub struct Drawer(Option<SavedRef<Paper>>);

#[grano::object]
impl Drawer {
    pub async fn put(this: &This<Self>, paper: Ref<Paper>) -> Result<()> {
        let paper = Ref::save(&Ref::outright(&paper)).await?;
        this.update(|drawer| drawer.0 = Some(paper)).await
    }

    pub fn paper(&self) -> Promise<Paper> {
        self.0.as_ref().unwrap().get()
    }
}
