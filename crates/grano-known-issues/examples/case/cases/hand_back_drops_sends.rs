//! The one-way messages of a saved change arrive, also if a keeper hands their sender back to its home meanwhile.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use grano::{Fallible, Node, Ref, Result};

use crate::stage::{check, eventually, is_control, members, pause, secs, site};

static RECEIVED: AtomicUsize = AtomicUsize::new(0);

struct Shop;

#[grano::object]
impl Shop {
    pub async fn credit(&mut self) {
        pause(100).await;
        RECEIVED.fetch_add(1, SeqCst);
    }
}

#[derive(serde::Serialize, serde::Deserialize)]
struct Account(usize);

#[grano::object]
impl Account {
    pub async fn pay(&mut self, shop: Ref<Shop>, times: usize) -> Result<()> {
        let shop = shop.resolved().await?;
        self.0 -= times;
        (0..times).try_for_each(|_| shop.oneway().credit())
    }
}

pub async fn run() -> Fallible<()> {
    let ((home, _keepers), (_a, alice)) =
        (members(|| Node::builder().saved::<Account>()).await?, site().await?);
    let carol = home.peer("carol").await?;
    carol.create("alice", Account(100)).await?;
    let grant = carol.mint::<Account>("alice").first_contact().await?;
    home.drain().await?;
    alice.open::<Account>(grant.ticket()).await?.pay(alice.host(Shop), 100usize).await?;
    if !is_control() {
        home.undrain();
    }
    let is_paid = eventually(secs(25), || RECEIVED.load(SeqCst) == 100).await;
    check!(is_paid, "100 payments were saved, and {} arrived", RECEIVED.load(SeqCst));
    Ok(())
}
