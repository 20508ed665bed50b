//! A backlog that has waited for its sender's own hold goes on one message at a time, and nobody slips in between.

use std::sync::Arc;
use std::time::Duration;

use grano::testing::{Network, give};
use grano::{Forward, Node, Ref, Trace};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

const SECOND: Duration = Duration::from_secs(1);
const NOTES: u32 = 5000;

#[derive(Trace)]
struct Doc(#[trace(skip)] Arc<Notify>);

#[grano::object]
impl Doc {
    pub fn touch(&mut self) {}

    pub async fn stay_busy(&mut self) {
        sleep(5 * SECOND).await;
    }

    /// It sends its note once the fork has started the first of the others.
    pub async fn follow(&mut self, fork: Ref<Fork>) {
        self.0.notified().await;
        fork.note(NOTES).await.unwrap();
    }
}

#[derive(Trace)]
struct Fork(Vec<Ref<Doc>>, #[trace(skip)] Arc<Notify>, #[trace(skip)] Arc<Mutex<Vec<u32>>>);

#[grano::object]
impl Fork {
    pub fn touch(&self, index: usize) -> Forward<()> {
        self.0[index].forward().touch()
    }

    pub fn note(&self, number: u32) {
        self.2.lock().push(number);
        self.1.notify_one();
    }
}

#[tokio::test(start_paused = true)]
async fn a_recipient_whom_another_caller_awaits_does_not_pass_his_givers_backlog() {
    let network = Network::new();
    let (near, far) =
        (network.node(Node::builder()).await.unwrap(), network.node(Node::builder()).await.unwrap());
    let (carol, alice) = (near.transient_peer(), far.transient_peer());
    let (first_note, notes) = (Arc::new(Notify::new()), Arc::new(Mutex::new(Vec::new())));
    let [slow, idle, recipient] = [(); 3].map(|()| carol.host(Doc(first_note.clone())));
    let fork = carol.host(Fork(vec![slow.clone(), idle, recipient.clone()], first_note, notes.clone()));
    let (own, hers) =
        (give(&carol, &fork, &carol).await.unwrap(), give(&carol, &fork, &alice).await.unwrap());

    slow.oneway().stay_busy().unwrap();
    (0..2usize).try_for_each(|index| own.oneway().touch(index)).unwrap();
    (0..NOTES).try_for_each(|number| own.oneway().note(number)).unwrap();
    sleep(SECOND).await;
    let followed = recipient.follow(&own);
    sleep(SECOND).await;
    [2usize, 1].into_iter().try_for_each(|index| hers.oneway().touch(index)).unwrap();

    followed.await.unwrap();
    Ref::flush(&own).await.unwrap();
    assert_eq!(notes.lock().iter().position(|&it| it == NOTES), Some(NOTES as usize));
}
