//! A call's caller is the same in all of it.

use grano::testing::Network;
use grano::{PublicKey, Reply};

use crate::support::offer;

struct Door;

#[grano::object]
impl Door {
    pub fn who(&self) -> Reply<Option<PublicKey>> {
        Reply::later(async { Ok(grano::caller().map(|caller| caller.peer)) })
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_answer_knows_its_remote_caller() -> grano::Result<()> {
    let network = Network::new();
    let (carol, alice) = (network.peer().await, network.peer().await);
    assert_eq!(offer(&carol, Door, &alice).await?.who().await?, Some(alice.key()));
    assert_eq!(carol.host(Door).who().await?, None);
    Ok(())
}
