//! The counts of a reference that came in through a ticket, and leads to an object of the peer that holds it.

use std::time::Duration;

use grano::testing::give;
use grano::{Ref, Result};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

use crate::objects::Note;
use crate::sites::Cluster;

#[derive(grano::Trace)]
struct Inbox(#[trace(skip)] UnboundedSender<Ref<Note>>);

#[grano::object]
impl Inbox {
    pub fn put(&self, note: Ref<Note>) {
        self.0.send(Ref::while_shared(&note)).unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn its_break_counts_the_messages_that_were_waiting_for_the_lease() -> Result<()> {
    let (cluster, (sender, mut inbox)) = (Cluster::in_memory(true).await, unbounded_channel());
    let carol = cluster.carol().await;
    let (own, door) = (carol.host(Note::load("plan")?), carol.host(Inbox(sender)));
    let grant = carol.mint_for(&door, "door").outright().await?;
    cluster.alice.open::<Inbox>(grant.ticket()).put(give(&carol, &own, &cluster.alice).await?).await?;
    let guarded = inbox.recv().await.unwrap();
    guarded.push(0).await?;

    cluster.network().isolate(cluster.node(0));
    tokio::time::sleep(Duration::from_secs(3)).await;
    (1..=20).try_for_each(|line| guarded.oneway().push(line))?;
    assert_eq!((guarded.broken().await.lost().total(), own.lines().await?), (20, vec![0]));
    Ok(())
}
