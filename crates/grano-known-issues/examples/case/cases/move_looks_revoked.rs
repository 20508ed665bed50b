//! A call that is waiting when the ledger moves to a keeper gets a break, and is not told of a revocation.

use grano::{Fallible, Node, Reply};

use crate::stage::{check, is_control, members, pause, site};

#[derive(serde::Serialize, serde::Deserialize)]
struct Account(u64);

#[grano::object]
impl Account {
    pub fn pay(&mut self, amount: u64) -> Reply<()> {
        self.0 -= amount;
        Reply::later(async {
            pause(5000).await;
            Ok(())
        })
    }
}

pub async fn run() -> Fallible<()> {
    let ((home, _keepers), (_a, alice)) =
        (members(|| Node::builder().saved::<Account>()).await?, site().await?);
    let carol = home.peer("carol").await?;
    carol.create("alice", Account(100)).await?;
    let paying = alice.open::<Account>(carol.mint::<Account>("alice").await?.ticket()).await?.pay(30);
    pause(1000).await;
    if !is_control() {
        home.drain().await?;
    }
    if let Err(error) = paying.await {
        check!(error.is_broken(), "nothing was revoked, and the caller got: {error}");
    }
    Ok(())
}
