//! A ledger changes hands, though a holder of one of its objects has a one-way message on a promise that never settles.

use grano::testing::give;
use grano::{Fallible, Ref};
use grano_vat::untyped::AsCap;

use crate::group::Group;
use crate::stage::{check, is_control, offer};

struct Bell;

#[grano::object]
impl Bell {
    pub fn ring(&self) {}

    pub fn other(&self) -> Ref<Bell> {
        Ref::new(Bell)
    }
}

pub async fn run() -> Fallible<()> {
    let group = Group::new();
    let [node, _keeper, _other, _spare] = group.start_all().await?;
    let (carol, alice, bob) =
        (node.peer("carol").await?, group.network.peer().await, group.network.peer().await);
    let _held = offer(&carol, Bell, &alice).await?;

    let busy = bob.host(Bell);
    let _stuck = (!is_control()).then(|| busy.as_cap().pause());
    give(&bob, &busy, &alice).await?.other().oneway().ring()?;
    let outcome = node.drain().await;
    check!(outcome.is_ok(), "the ledger stayed: {outcome:?}");
    Ok(())
}
