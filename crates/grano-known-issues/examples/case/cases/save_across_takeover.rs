//! A `Ref::save` that meets a takeover fails as a break does, and does not say that the object cannot be saved.

use grano::testing::Network;
use grano::{ErrorKind, Fallible, Ref};

use crate::pages::{Page, await_takeover, builder, make, ring};
use crate::stage::check;

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (nodes, own) = (ring(&network).await?, network.node(builder()).await?);
    let ticket = make(&nodes[0].peer("dave").await?, "plan").await?;
    let plan = own.peer("alice").await?.open::<Page>(&ticket).await?;
    plan.add("one").await?;

    network.pause(&nodes[0]);
    let (saved, ()) = tokio::join!(Ref::save(&plan), async {
        await_takeover().await;
        network.heal();
    });
    let Err(error) = saved else { return Ok(()) };
    check!(error.kind() != ErrorKind::Invalid, "the save gave Invalid: {error}");
    Ok(())
}
