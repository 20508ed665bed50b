//! A move that waits for a slow object behind its gate refuses none of a neighbour's messages to that for a few seconds.

use std::time::Duration;

use grano::{Fallible, Ref, Trace};
use grano_vat::untyped::AsCap;
use tokio::time::sleep;

use crate::group::Group;
use crate::stage::{check, is_control};

struct Bell;

#[grano::object]
impl Bell {
    pub fn ring(&self) {}
}

#[derive(Trace)]
struct Tray(Ref<Bell>);

#[grano::object]
impl Tray {
    pub fn take(&self) -> Ref<Bell> {
        self.0.clone()
    }
}

pub async fn run() -> Fallible<()> {
    let group = Group::new();
    let [node, _keeper, _other, _spare] = group.start_all().await?;
    let (carol, dave, alice) = (node.peer("carol").await?, node.transient_peer(), group.network.peer().await);
    let bell = alice.host(Bell);
    let tray = carol.host(Tray(grano::testing::give(&alice, &bell, &carol).await?));
    let gated = dave.open::<Tray>(carol.mint_for(&tray, "tray").outright().await?.ticket()).take().await?;
    gated.ring().await?;

    let stuck = bell.as_cap().pause();
    let sending = async {
        let mut refused = 0;
        for _ in 0..30 {
            refused += u32::from(gated.oneway().ring().is_err());
            sleep(Duration::from_millis(200)).await;
        }
        drop(stuck);
        refused
    };
    let moving = async { if is_control() { Ok(()) } else { node.drain().await } };
    let (refused, moved) = tokio::join!(biased; sending, moving);
    moved?;
    check!(refused == 0, "sends through the gate were refused: {refused} of 30");
    Ok(())
}
