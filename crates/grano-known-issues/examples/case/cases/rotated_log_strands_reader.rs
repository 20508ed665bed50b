//! A log's reader hears that it was replaced, also if it is in a table's row that keeps the old one.

use grano::testing::Network;
use grano::{Fallible, Log, Node, Position, Stream, Table};
use tokio::time::timeout;

use crate::stage::{check, is_control, secs};

/// Each room has its lines, and its archive.
#[derive(grano::Data)]
struct Rooms(Table<u8, (Log<u8>, Log<u8>)>);

#[grano::object]
impl Rooms {
    pub fn follow(&self) -> Stream<(Position, u8)> {
        self.0[&0].0.follow(0)
    }

    pub fn rotate(&mut self) {
        let (lines, archive) = self.0.get_mut(&0).expect("the one room");
        *archive = std::mem::replace(lines, Log::from_iter([1]));
    }
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let node = network.node(Node::builder().temporary().saved::<Rooms>()).await?;
    let carol = node.peer("carol").await?;
    let rooms = carol.create("it", Rooms(Table::from_iter([(0, Default::default())]))).await?;
    let mut lines = rooms.follow().await?;
    rooms.rotate().await?;
    if is_control() {
        rooms.rotate().await?;
    }
    check!(
        timeout(secs(600), lines.next()).await.is_ok(),
        "the reader gets neither the new line nor an error"
    );
    Ok(())
}
