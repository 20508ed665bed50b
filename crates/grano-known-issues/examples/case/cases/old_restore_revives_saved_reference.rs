//! A restore closes a saved reference to an object that was deleted after the backup, whichever release made it.
//!
//! 0.4.0 (5236d93) wrote the folder. Carol gave Dave her paper, and Alice saved it through a ticket to his drawer.
//! The node was backed up, Carol deleted the paper, and the node was restored. Only the drawers' tickets were reopened.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::time::UNIX_EPOCH;

use grano::{Data, Fallible, Node, Promise, Purpose, Result, SavedRef, Ticket};

use crate::stage::{check, is_control, shell};

#[derive(Data)]
struct Paper(String);

#[grano::object]
impl Paper {
    pub fn read(&self) -> &str {
        &self.0
    }
}

#[derive(Data)]
struct Drawer(Option<SavedRef<Paper>>);

#[grano::object]
impl Drawer {
    pub fn paper(&self) -> Promise<Paper> {
        self.0.as_ref().unwrap().get()
    }
}

async fn start(folder: &str) -> Result<Node> {
    let builder = Node::builder().threads(2).saved::<Paper>().saved::<Drawer>().allow_saved_refs::<Paper>();
    builder.data_dir(folder).start().await
}

fn ticket_of(name: &str) -> Fallible<Ticket> {
    Ok(fs::read_to_string(format!("{name}.ticket"))?.parse()?)
}

/// A seal ends with its file's time of birth, which shows up a copy. An upgrade meets the original folder.
fn pass_for_the_original(seal: &str) -> Fallible<()> {
    let (mut bytes, file) = (fs::read(seal)?, fs::metadata(seal)?);
    let born =
        file.created().map_or(file.ino(), |at| at.duration_since(UNIX_EPOCH).unwrap().as_nanos() as u64);
    *bytes.last_chunk_mut().unwrap() = born.to_be_bytes();
    Ok(fs::write(seal, bytes)?)
}

pub async fn run() -> Fallible<()> {
    fs::write("old.tar.gz", include_bytes!("../deleted_paper.tar.gz"))?;
    shell("tar --no-same-owner -xzf old.tar.gz");
    pass_for_the_original("data/ledger.seal")?;
    let mut node = start("data").await?;
    if is_control() {
        // The manual's step.
        node.peers().await?;
        node.backup("backup").await?;
        node.shutdown().await;
        grano::restore_backup("backup", "again", Purpose::Live)?;
        node = start("again").await?;
        for name in ["alice", "dave"] {
            node.peer(name).await?.reopen(ticket_of(name)?.grant_id()).await?;
        }
    }
    node.peers().await?;
    let drawer = node.transient_peer().open::<Drawer>(&ticket_of("alice")?).await?;
    let read = drawer.paper().read().await;
    check!(read.is_err(), "the saved reference reads the deleted paper: {read:?}");
    Ok(())
}
