//! A restore function that cannot finish does not block its key for good.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};

use crate::support::{case, secs, site, start};
use grano::{Node, Peer, Ticket};
use tokio::time::{sleep, timeout};

struct Page;

#[grano::object]
impl Page {
    pub fn ping(&self) {}
}

// A user has two objects whose restore functions each open the other's ticket, and opens one.
// The open ends within 35 s, with an error or with the object.
#[test]
fn two_restores_that_need_each_other() {
    case(async {
        let tickets = Arc::new(OnceLock::<[Ticket; 2]>::new());
        let known = tickets.clone();
        let restore = move |peer: Peer, key: String| {
            let [left, right] = known.get().unwrap();
            let other = peer.open::<Page>(if key == "left" { right } else { left });
            async move { other.await.map(|_| Page) }
        };
        let node = start(Node::builder().temporary().restore_with(restore)).await?;
        let carol = node.peer("carol").await?;
        let (left, right) =
            (carol.mint::<Page>("left").outright().await?, carol.mint::<Page>("right").outright().await?);
        tickets.set([left.ticket().clone(), right.into_ticket()]).unwrap();

        let (_a, alice) = site().await?;
        let opened = timeout(secs(35), alice.open::<Page>(left.ticket())).await;
        assert!(opened.is_ok(), "the open gave neither an object nor an error in 35 s");
        Ok(())
    });
}

// A user's restore function hangs once, on a store that never answers, and would work the next time.
// A client that gives up on each open after 2 s, and tries again, gets the object within 35 s.
#[test]
fn a_restore_that_hangs_once() {
    case(async {
        let has_hung = AtomicBool::new(false);
        let restore = move |_, _| {
            let wait = if has_hung.swap(true, SeqCst) { 0 } else { 3600 };
            async move {
                sleep(secs(wait)).await;
                Ok(Page)
            }
        };
        let node = start(Node::builder().temporary().restore_with(restore)).await?;
        let grant = node.peer("carol").await?.mint::<Page>("home").outright().await?;

        let (_a, alice) = site().await?;
        let retrying = async {
            while !matches!(timeout(secs(2), alice.open::<Page>(grant.ticket())).await, Ok(Ok(_))) {
                sleep(secs(1) / 4).await;
            }
        };
        assert!(timeout(secs(35), retrying).await.is_ok(), "the key was still blocked after 35 s");
        Ok(())
    });
}
