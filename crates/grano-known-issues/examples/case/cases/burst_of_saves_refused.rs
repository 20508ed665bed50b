//! When saves come faster than the ledger commits them, no call is refused for the delay.

use futures_util::future::join_all;
use grano::testing::give;
use grano::{Bytes, Fallible, Node, Table};

use crate::stage::{check, drop_packets, is_control, members, pause, site};

#[derive(Default, grano::Data)]
struct Book(Table<usize, Bytes>);

#[grano::object]
impl Book {
    pub fn write(&mut self, number: usize, page: Bytes) {
        self.0.insert(number, page);
    }
}

pub async fn run() -> Fallible<()> {
    let ((home, _keepers), (_a, alice)) = (members(|| Node::builder().saved::<Book>()).await?, site().await?);
    let (carol, mut books) = (home.peer("carol").await?, Vec::new());
    for key in 0..200 {
        books.push(give(&carol, &carol.create(&key.to_string(), Book::default()).await?, &alice).await?);
    }
    drop_packets("udp dport { 20001, 20002 } limit rate over 16 mbytes/second");
    let (page, mut writes) = (Bytes::from(vec![7; 4000]), Vec::new());
    for round in 0..160 {
        // A burst, and then a trickle.
        let count = if round < 140 && !is_control() { books.len() } else { 10 };
        writes.extend(books[..count].iter().map(|book| book.write(round, page.clone()).into_future()));
        pause(if round < 140 { 20 } else { 200 }).await;
    }
    let refusal = join_all(writes).await.into_iter().find_map(Result::err);
    check!(refusal.is_none(), "a write failed: {}", refusal.unwrap());
    Ok(())
}
