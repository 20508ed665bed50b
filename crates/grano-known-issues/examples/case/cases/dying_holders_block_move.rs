//! Dead holders delay a move by a lease, also if another comes and dies every 3 s.

use grano::Fallible;
use grano::testing::Network;

use crate::pages::{Page, make, pair};
use crate::stage::{check, is_control, pause};

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let nodes = pair(&network).await?;
    let carol = nodes[0].peer("carol").await?;
    let (ticket, mut held) = (make(&carol, "plan").await?, Vec::new());
    let visits = async {
        for _ in 0..30 {
            let visitor = network.peer().await;
            held.push(visitor.open::<Page>(&ticket));
            pause(1_000).await;
            if !is_control() {
                network.isolate(&visitor);
            }
            pause(2_000).await;
        }
    };
    let ((), moved) = tokio::join!(visits, async {
        pause(5_000).await;
        nodes[0].move_peer(&carol, nodes[1].key()).await
    });
    check!(moved.is_ok(), "with no message outstanding, the move gave {moved:?}");
    Ok(())
}
