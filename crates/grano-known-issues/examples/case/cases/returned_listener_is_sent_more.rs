//! After a revocation, a peer to whom the host returned a holder's listener sends nothing more to her node.

use grano::testing::{Network, give};
use grano::{Fallible, Ref, Trace};

use crate::stage::check;

#[derive(Default, Trace)]
struct Board(Option<Ref<Board>>);

#[grano::object]
impl Board {
    pub fn put(&mut self, item: Ref<Board>) {
        self.0 = Some(item);
    }

    pub fn get(&self) -> Ref<Board> {
        self.0.clone().unwrap()
    }

    pub fn hear(&self) {}
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (alice, bob, carol) = (network.peer().await, network.peer().await, network.peer().await);
    let board = carol.host(Board::default());
    let ((hers, revoker), (his, _)) = (board.revocable()?, board.revocable()?);
    give(&carol, &hers, &alice).await?.put(alice.host(Board::default())).await?;
    let listener = give(&carol, &his, &bob).await?.get().resolved().await?;

    revoker.revoke().await;
    // Only her own node refuses it, which a dishonest one would not.
    check!(listener.oneway().hear().is_err(), "the revoked holder's node was sent a secret");
    Ok(())
}
