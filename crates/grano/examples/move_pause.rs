//! Times a tenant's move among three nodes that keep each other, while it and two bystanders save.
//!
//! `cargo run --release --example move_pause -- MEGABYTES [ROW_BYTES]`

use std::cell::Cell;
use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use grano::{Bytes, Contact, Data, Fleet, Node, Peer, SecretKey, Table, Ticket};

const WRITERS: usize = 16;

#[derive(Default, Data)]
struct Store {
    count: u64,
    rows: Table<u64, Bytes>,
}

#[grano::object]
impl Store {
    pub fn fill(&mut self, rows: usize, bytes: usize) {
        for _ in 0..rows {
            let mut row = vec![0; bytes];
            rand::fill(&mut row[..]);
            self.rows.insert(self.rows.len() as u64, row.into());
        }
    }

    pub fn bump(&mut self) -> u64 {
        self.count += 1;
        self.count
    }

    pub fn bytes(&self) -> usize {
        self.rows.values().map(Bytes::len).sum()
    }
}

async fn store(owner: &Peer, key: &str) -> grano::Result<Ticket> {
    owner.create(key, Store::default()).await?;
    Ok(owner.mint::<Store>(key).outright().await?.into_ticket())
}

/// Saves until `is_done`. Returns the longest time between two replies, and how many calls failed.
async fn write(client: &Peer, ticket: &Ticket, is_done: &Cell<bool>) -> grano::Result<(Duration, usize)> {
    let store = client.keep_open::<Store>(ticket);
    let mut count = store.get().await?.bump().await?;
    let (mut last, mut longest, mut failures) = (Instant::now(), Duration::ZERO, 0);
    while !is_done.get() {
        let Ok(next) = store.get().await?.bump().await else {
            failures += 1;
            continue;
        };
        assert_eq!(next, count + 1, "a save was lost or repeated");
        (count, longest, last) = (next, longest.max(last.elapsed()), Instant::now());
    }
    Ok((longest, failures))
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let argument = |index, default| std::env::args().nth(index).map_or(Ok(default), |text| text.parse());
    let (megabytes, row_bytes): (usize, usize) = (argument(1, 1000)?, argument(2, 10_000)?);
    let (folder, keys) = (tempfile::tempdir_in(".")?, [(); 3].map(|()| SecretKey::from_seed(rand::random())));
    let address = |index: usize| format!("127.0.0.1:{}", 7480 + index % 3);
    let contact = |index: usize| Contact { key: keys[index % 3].public(), hints: vec![address(index)] };
    let start = |index: usize| {
        let others = [contact(index + 1), contact(index + 2)];
        let builder =
            Node::builder().key(keys[index].clone()).data_dir(folder.path().join(index.to_string()));
        let fleet = Fleet { seeds: (0..3).map(contact).collect(), nodes: Vec::new() };
        builder.keepers(others.clone()).keeps_for(others).fleet(fleet).saved::<Store>().listen(address(index))
    };
    let (nodes, client) = (try_join_all((0..3).map(start)).await?, Node::builder().start().await?);
    let (carol, alice, rows) =
        (nodes[0].peer("carol").await?, client.transient_peer(), 1_000_000 / row_bytes);
    for index in 0..megabytes {
        carol.create(&format!("bulk{index}"), Store::default()).await?.fill(rows, row_bytes).await?;
    }
    let mut tickets = Vec::new();
    for node in &nodes[..2] {
        tickets.push(store(&node.peer("dave").await?, "own").await?);
    }
    for index in 0..WRITERS {
        tickets.push(store(&carol, &format!("busy{index}")).await?);
    }

    let is_done = Cell::new(false);
    let moving = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        let began = Instant::now();
        nodes[0].move_peer(&carol, nodes[1].key()).await?;
        println!("moved {megabytes} MB in {:.2?}", began.elapsed());
        tokio::time::sleep(Duration::from_secs(10)).await;
        is_done.set(true);
        Ok(())
    };
    let writing = try_join_all(tickets.iter().map(|ticket| write(&alice, ticket, &is_done)));
    let (seen, ()) = tokio::try_join!(writing, moving)?;
    for (who, seen) in [("the tenant", &seen[2..]), ("bystanders", &seen[..2])] {
        let (pause, failures) = (seen.iter().map(|it| it.0).max(), seen.iter().map(|it| it.1).sum::<usize>());
        println!(
            "{who}: longest pause {} ms, {failures} calls failed",
            pause.unwrap_or_default().as_millis()
        );
    }
    let carol = nodes[1].peer("carol").await?;
    for index in 0..megabytes {
        assert_eq!(carol.load::<Store>(&format!("bulk{index}")).await?.bytes().await?, rows * row_bytes);
    }
    Ok(())
}
