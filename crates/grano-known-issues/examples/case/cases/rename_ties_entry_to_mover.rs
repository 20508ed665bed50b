//! What comes back to the object that handed it out is what it was, and outlasts its carrier's revocation.
//!
//! Alice reaches Carol's folder through her own, and lends it her draft. Bob renames that entry, and is revoked.

use grano::Fallible;
use grano::testing::Network;

use crate::pages::{Page, builder, make};
use crate::stage::{check, is_control};

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let nodes = [network.node(builder()).await?, network.node(builder()).await?];
    let (carol, alice) = (nodes[0].peer("carol").await?, nodes[1].peer("alice").await?);
    let team = network.peer().await.open::<Page>(&make(&carol, "team").await?).await?;
    let mint = || carol.mint::<Page>("team").outright();
    let (hers, his) = (mint().await?, mint().await?);

    let laptop = network.peer().await;
    let home = laptop.open::<Page>(&make(&alice, "home").await?).await?;
    let draft = laptop.open::<Page>(&make(&alice, "draft").await?).await?;
    let direct = laptop.open::<Page>(hers.ticket()).await?;
    home.put("team", &direct).await?;
    // In the control one grant guards her entry, and otherwise two do.
    let folder = if is_control() { direct } else { home.get("team").await? };
    folder.lend("old", draft).await?;

    let bobs = network.peer().await.open::<Page>(his.ticket()).await?;
    let name = if bobs.put("new", bobs.get("old").await?).await.is_ok() { "new" } else { "old" };
    team.get(name).read().await?;
    carol.revoke(his.id()).await?;
    let read = team.get(name).read().await;
    check!(read.is_ok(), "after the mover's revocation, the folder's owner got {read:?}");
    Ok(())
}
