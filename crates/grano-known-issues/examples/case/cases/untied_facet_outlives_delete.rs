//! Deleting an object revokes the ticket of a facet named after it, also one that was minted with `mint_for`.

use grano::{Fallible, Node, Peer};

use crate::stage::{check, home_with, is_control, site};

#[derive(serde::Serialize, serde::Deserialize)]
struct Doc;

#[grano::object]
impl Doc {}

struct Preview;

#[grano::object]
impl Preview {
    pub fn read(&self) {}
}

pub async fn run() -> Fallible<()> {
    let preview = |peer: Peer, key: String| async move { peer.load::<Doc>(&key).await.map(|_| Preview) };
    let (_c, carol) = home_with(Node::builder().saved::<Doc>().restore_with(preview)).await?;
    carol.create("plan", Doc).await?;
    let ((_a, alice), in_hand) = (site().await?, carol.host(Preview));
    let grant = match is_control() {
        true => carol.mint::<Preview>("plan").await?,
        false => carol.mint_for(&in_hand, "plan").await?,
    };
    carol.delete::<Doc>("plan").await?;
    check!(
        alice.open::<Preview>(grant.ticket()).read().await.is_err(),
        "the facet's ticket works after the deletion"
    );
    Ok(())
}
