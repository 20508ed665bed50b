//! A cycle within one peer is freed, also if it goes through an `Arc`.

use std::sync::{Arc, OnceLock};

use grano::testing::Network;
use grano::{Fallible, Ref, Trace};
use tokio::time::sleep;

use crate::stage::{check, secs};

#[derive(Trace)]
struct Room(#[trace(skip)] Arc<OnceLock<Ref<Room>>>);

#[grano::object]
impl Room {
    pub fn join(&self) {
        self.0.get_or_init(grano::this);
    }
}

pub async fn run() -> Fallible<()> {
    let (network, shared) = (Network::new(), Arc::default());
    let (carol, watch) = (network.peer().await, Arc::downgrade(&shared));
    carol.host(Room(shared)).join().await?;
    sleep(secs(600)).await;
    check!(watch.upgrade().is_none(), "10 minutes after its last holder let go, the cycle is still there");
    Ok(())
}
