//! A turn is saved if its state is within 8 MiB, and its posts within 4 MiB.

use grano::testing::Network;
use grano::{Fallible, Node, Result};

use crate::stage::{check, is_control};

#[derive(grano::Data)]
struct Draft(String);

#[grano::object]
impl Draft {
    pub fn write(&mut self, bytes: usize, posts: u32) -> Result<()> {
        self.0 = "x".repeat(bytes);
        (0..posts).try_for_each(|_| grano::post::<Self>().receive("x".repeat(900_000)).outright().send())
    }

    pub fn receive(&mut self, _text: String) {}
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let node = network.node(Node::builder().temporary().saved::<Draft>()).await?;
    let draft = node.peer("carol").await?.create("plan", Draft(String::new())).await?;
    let saved = draft.write(if is_control() { 1_000_000 } else { 5_000_000 }, 4).await;
    check!(saved.is_ok(), "a turn within both limits gave {saved:?}");
    Ok(())
}
