//! A holder's listener ends with her access, also for a peer to whom the host returns it through no share.

use grano::testing::{Network, give};
use grano::{ErrorKind, Node, Peer, Promise, Ref, Result, Trace};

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

    pub fn get_later(&self) -> Promise<Board> {
        grano::this::<Self>().get()
    }

    pub fn hear(&self) {}
}

async fn returned_to(bob: &Peer, alice: &Peer, carol: &Peer) -> Result<()> {
    let board = carol.host(Board::default());
    let (hers, revoker) = board.revocable()?;
    give(carol, &hers, alice).await?.put(alice.host(Board::default())).await?;
    let his = give(carol, &board, bob).await?;
    let listeners = [his.get().await?, his.get_later().await?];
    for listener in &listeners {
        listener.hear().await?;
    }

    revoker.revoke().await;
    for listener in &listeners {
        assert_eq!(listener.hear().await.unwrap_err().kind(), ErrorKind::Revoked);
    }
    assert!(his.get().hear().await.is_err() && his.get_later().hear().await.is_err());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_listener_that_is_returned_through_no_share_ends_with_its_givers_access() -> Result<()> {
    let network = Network::new();
    let (own, far) = (network.node(Node::builder()).await?, network.node(Node::builder()).await?);
    let third = network.node(Node::builder()).await?;
    for (bobs, alices) in [(&third, &far), (&own, &far), (&far, &far), (&far, &own), (&own, &own)] {
        returned_to(&bobs.transient_peer(), &alices.transient_peer(), &own.transient_peer()).await?;
    }
    Ok(())
}
