//! One method may drop any number of files. A migration that drops them makes the same save.

use grano::testing::Network;
use grano::{Bytes, Fallible, Node, Result, SavedFile, Stream, Table, This};

use crate::stage::{check, is_control};

#[derive(grano::Data)]
struct Album(Table<u64, SavedFile>);

#[grano::object]
impl Album {
    pub async fn add(this: &This<Self>, number: u64) -> Result<()> {
        let file = SavedFile::write(Stream::iter([Bytes::from("x")])).await?;
        this.update(|album| _ = album.0.insert(number, file)).await
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let node = network.node(Node::builder().temporary().saved::<Album>()).await?;
    // With a long key it takes 8,000 files, and not 150,000.
    let key = "x".repeat(if is_control() { 10 } else { 1_000 });
    let album = node.peer("carol").await?.create(&key, Album(Table::new())).await?;
    for number in 0..9_000 {
        album.add(number).await?;
    }
    let cleared = album.clear().await;
    check!(cleared.is_ok(), "dropping the files gave {:?}", cleared.map_err(|error| error.kind()));
    Ok(())
}
