//! A long poll is dropped when its caller is revoked, also if a facet's `&mut self` method forwarded it.

use std::sync::Arc;

use grano::testing::{Network, give};
use grano::{Fallible, Ref, Reply, Trace};

use crate::stage::{check, is_control, pause};

/// Each waiting poll holds a copy of the `Arc`.
struct Feed(Arc<()>);

#[grano::object]
impl Feed {
    pub fn poll(&self) -> Reply<()> {
        let waiting = self.0.clone();
        Reply::later(async move {
            let _waiting = waiting;
            std::future::pending().await
        })
    }
}

#[derive(Trace)]
struct Reader(Ref<Feed>);

#[grano::object]
impl Reader {
    pub fn poll(&mut self) -> Reply<()> {
        self.0.poll()
    }
}

pub async fn run() -> Fallible<()> {
    let (network, count) = (Network::new(), Arc::new(()));
    let (alice, carol) = (network.peer().await, network.peer().await);
    let feed = carol.host(Feed(count.clone()));
    let reader = if is_control() { feed.clone().cast() } else { carol.host(Reader(feed.clone())) };
    let (share, revoker) = reader.revocable()?;
    let _poll = give(&carol, &share, &alice).await?.poll();
    pause(1000).await;
    assert_eq!(Arc::strong_count(&count), 3);
    revoker.revoke().await;
    pause(600_000).await;
    check!(Arc::strong_count(&count) == 2, "10 minutes after the revocation, the poll still waits");
    Ok(())
}
