//! While blocking methods hold all of a node's threads, a new peer's first message does not end its link.

use grano::{Fallible, Node};

use crate::stage::{check, home_with, is_control, offer, pause, secs, site};

struct Store;

#[grano::object]
impl Store {
    /// As when a database or a network disk hangs.
    pub fn query(&self) {
        std::thread::sleep(secs(14));
    }
}

pub async fn run() -> Fallible<()> {
    let ((a, alice), (c, carol)) = (site().await?, home_with(Node::builder().restore(|_| Ok(Store))).await?);
    let (grant, mut stores) = (carol.mint::<Store>("store").await?, Vec::new());
    alice.open::<Store>(grant.ticket()).await?;
    for _ in 0..70 {
        stores.push(offer(&c.transient_peer(), Store, &alice).await?);
    }
    let queries: Vec<_> = stores.iter().map(|store| store.query()).collect();
    pause(2000).await;
    let opener = if is_control() { alice } else { a.transient_peer() };
    let _opening = opener.open::<Store>(grant.ticket());
    for query in queries {
        let answer = query.await;
        check!(answer.is_ok(), "the link broke: {answer:?}");
    }
    Ok(())
}
