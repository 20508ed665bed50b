//! A reader that panics under a lock, with nothing changed, fails only its own call.

use std::sync::Mutex;

use grano::testing::give;
use grano::{Fallible, Node};

use crate::stage::{check, home_with, is_control, pause, site};

#[derive(Default, serde::Serialize, serde::Deserialize)]
struct Book(Mutex<Vec<u64>>);

#[grano::object]
impl Book {
    pub fn line(&self, number: usize) -> u64 {
        self.0.lock().unwrap()[number]
    }

    pub async fn wait(&self) {
        pause(3000).await;
    }
}

pub async fn run() -> Fallible<()> {
    let ((_a, alice), (_c, carol)) = (site().await?, home_with(Node::builder().saved::<Book>()).await?);
    let book = carol.create("book", Book(vec![7].into())).await?;
    let waiting = give(&carol, &book, &alice).await?.wait();
    pause(1000).await;
    let _ = book.line(if is_control() { 0usize } else { 3 }).await;
    let waited = waiting.await;
    check!(waited.is_ok(), "another caller's read failed: {waited:?}");
    Ok(())
}
