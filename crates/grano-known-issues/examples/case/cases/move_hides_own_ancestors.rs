//! A holder can revoke what was minted under his access, also after a tenant on the way has moved.
//!
//! Bob has Dave's folder. It holds one of Carol's, which holds Dave's plan. Bob invites Frank to Carol's folder,
//! and Frank invites Gina to the plan.

use grano::Fallible;
use grano::testing::Network;

use crate::pages::{Page, make, pair};
use crate::stage::{check, is_control};

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let nodes = pair(&network).await?;
    let (carol, dave) = (nodes[0].peer("carol").await?, nodes[0].peer("dave").await?);
    let open = async |ticket| network.peer().await.open::<Page>(ticket).await;

    let (top, sub, plan) =
        (make(&dave, "top").await?, make(&carol, "sub").await?, make(&dave, "plan").await?);
    let owner = network.peer().await;
    owner.open::<Page>(&top).put("sub", owner.open::<Page>(&sub).await?).await?;
    owner.open::<Page>(&sub).put("plan", owner.open::<Page>(&plan).await?).await?;
    let bobs = dave.mint::<Page>("top").outright().await?.into_ticket();
    let (franks, _) = open(&bobs).await?.get("sub").invite().await?;
    let (ginas, grant) = open(&franks).await?.get("plan").invite().await?;
    if !is_control() {
        nodes[0].move_peer(&carol, nodes[1].key()).await?;
    }
    open(&ginas).await?;

    let answer = open(&bobs).await?.get("sub").get("plan").unshare(grant).await?;
    check!(open(&ginas).await.is_err(), "`revoke_under` gave {answer}, and the re-share still opens");
    Ok(())
}
