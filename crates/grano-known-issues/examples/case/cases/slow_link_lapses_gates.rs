//! A share of another node's object lasts for as long as the sharer's link to that node, however slow it is.

use grano::testing::give;
use grano::{Fallible, Ref, Trace};
use tokio::time::timeout;

use crate::stage::{check, is_control, offer, secs, shell, site};

struct Doc;

#[grano::object]
impl Doc {
    pub fn write(&self, _content: &[u8]) {}
}

#[derive(Trace)]
struct Folder(Ref<Doc>);

#[grano::object]
impl Folder {
    pub fn doc(&self) -> &Ref<Doc> {
        &self.0
    }
}

pub async fn run() -> Fallible<()> {
    let ((_a, alice), (_c, carol), (_d, dave)) = (site().await?, site().await?, site().await?);
    let own = offer(&dave, Doc, &carol).await?;
    let (share, _revoker) = carol.host(Folder(own.clone())).revocable()?;
    let shared = give(&carol, &share, &alice).await?.doc().await?;
    shared.write(vec![7u8]).await?;

    shell(
        "ip link set lo mtu 1500 gso_max_segs 1; tc qdisc add dev lo root tbf rate 128kbit burst 4k limit 8k",
    );
    for _ in 0..if is_control() { 0 } else { 1000 } {
        own.oneway().write(vec![7u8; 1000])?;
    }
    if let Ok(error) = timeout(secs(60), shared.broken()).await {
        check!(
            timeout(secs(1), own.broken()).await.is_ok(),
            "the share broke, though its sharer's link lives: {error}"
        );
    }
    Ok(())
}
