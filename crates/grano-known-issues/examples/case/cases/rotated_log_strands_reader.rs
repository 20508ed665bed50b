//! A log's reader hears that it was replaced, also if its object is not saved, and keeps the old one.

use grano::testing::Network;
use grano::{Fallible, Log, Position, Stream};
use tokio::time::timeout;

use crate::stage::{check, is_control, secs};

/// Its lines, and its archive.
#[derive(Default)]
struct Room(Log<u8>, Log<u8>);

#[grano::object]
impl Room {
    pub fn follow(&self) -> Stream<(Position, u8)> {
        self.0.follow(0)
    }

    pub fn rotate(&mut self) {
        self.1 = std::mem::replace(&mut self.0, Log::from_iter([1]));
    }
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let room = network.peer().await.host(Room::default());
    let mut lines = room.follow().await?;
    room.rotate().await?;
    if is_control() {
        room.rotate().await?;
    }
    check!(
        timeout(secs(600), lines.next()).await.is_ok(),
        "the reader gets neither the new line nor an error"
    );
    Ok(())
}
