//! A facet's recipient does not overtake his giver at another target, also if she is on the facet's own node.

use grano::testing::{Network, give};
use grano::{Fallible, Node};

use crate::router::{self, Pad};
use crate::stage::{check, is_control, pause};

pub async fn run() -> Fallible<()> {
    let (network, lines) = (Network::new(), Pad::default());
    let node = network.node(Node::builder()).await?;
    let (carol, bob) = (node.transient_peer(), network.peer().await);
    let alice = if is_control() { network.peer().await } else { node.transient_peer() };
    let (router, first) = router::host(&carol, &lines);
    let hers = give(&carol, &router, &alice).await?;

    let _busy = first.stay_busy();
    hers.oneway().write(0usize, 1u32)?;
    pause(500).await;
    give(&alice, &hers, &bob).await?.write(1usize, 2u32).await?;
    check!(*lines.0.lock().unwrap() == [1, 2], "his line started before his giver's");
    Ok(())
}
