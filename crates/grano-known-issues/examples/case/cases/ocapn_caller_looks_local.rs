//! `caller()` does not take an OCapN client for a peer of the host's own node.

use grano::Fallible;

use crate::ocapn::Party;
use crate::stage::check;

struct Desk;

#[grano::object]
impl Desk {
    pub fn is_caller_local(&self) -> bool {
        grano::caller().is_none()
    }
}

pub async fn run() -> Fallible<()> {
    let (alice, carol) = (Party::start().await?, Party::start().await?);
    check!(!carol.offer(Desk, &alice).await?.is_caller_local().await?, "a remote client has no `caller()`");
    Ok(())
}
