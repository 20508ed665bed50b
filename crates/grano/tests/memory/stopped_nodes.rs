//! A node that has shut down leaves no memory behind.

use grano::Result;

use crate::heap;
use crate::support::{case, eventually, secs, site};

async fn start_and_stop(nodes: usize) -> Result<()> {
    for _ in 0..nodes {
        site().await?.0.shutdown().await;
    }
    Ok(())
}

#[test]
fn stopped_nodes_are_freed() {
    let _turn = heap::TURN.lock();
    case(async {
        start_and_stop(10).await?;
        let before = heap::used();
        start_and_stop(100).await?;
        let each = || (heap::used() - before) / 100;
        assert!(eventually(secs(10), || each() < 500).await, "each node left {} bytes", each());
        Ok(())
    });
}
