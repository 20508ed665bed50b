//! A ticket never opens a namesake of its object, also if the program keeps that in a store of its own.

use std::sync::{Arc, Mutex};

use grano::testing::Network;
use grano::{Fallible, Node};

use crate::stage::{check, is_control};

struct Row(String);

#[grano::object]
impl Row {
    pub fn read(&self) -> String {
        self.0.clone()
    }
}

pub async fn run() -> Fallible<()> {
    let (network, row) = (Network::seeded(1), Arc::new(Mutex::new("Alice's")));
    let stored = row.clone();
    let builder = Node::builder().temporary().restore(move |_| Ok(Row(stored.lock().unwrap().to_string())));
    let home = network.node(builder).await?;
    let carol = home.peer("carol").await?;
    let grant = carol.mint::<Row>("1").outright().await?;
    if is_control() {
        carol.revoke(grant.id()).await?;
    }
    // The program deletes the row, and its store gives the key to the next.
    *row.lock().unwrap() = "Bob's";
    let read = network.peer().await.open::<Row>(grant.ticket()).read().await;
    check!(!read.is_ok_and(|text| text == "Bob's"), "the old ticket reads the namesake");
    Ok(())
}
