//! A ledger changes hands, though a neighbour's message that passes none of its gates waits at a node that holds one.

use grano::testing::give;
use grano::{Fallible, Ref, Trace};
use grano_vat::untyped::AsCap;

use crate::group::Group;
use crate::stage::{check, is_control, offer};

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
    let tray = carol.host(Tray(offer(&alice, Bell, &carol).await?));
    let gated = dave.open::<Tray>(carol.mint_for(&tray, "tray").outright().await?.ticket()).take().await?;
    gated.ring().await?;

    let busy = alice.host(Bell);
    let unrelated = give(&alice, &busy, &dave).await?;
    let _stuck = (!is_control()).then(|| busy.as_cap().pause());
    unrelated.oneway().ring()?;
    let outcome = node.drain().await;
    check!(outcome.is_ok(), "the ledger stayed: {outcome:?}");
    Ok(())
}
