//! A ticket that a method mints in a task of its own peer ends with the caller's access, or the mint fails.

use crate::support::{case, site, start};
use grano::{Node, Peer, Result, Ticket};

struct Doc;

#[grano::object]
impl Doc {
    pub fn read(&self) {}

    /// Mints side by side, so that the tickets share one write to the ledger.
    pub async fn invite(&self, guests: Vec<String>) -> Result<Vec<Ticket>> {
        let owner = Peer::current().unwrap();
        let mint = |guest| {
            let peer = owner.clone();
            owner.spawn(async move { peer.mint::<Doc>("plan").label(guest).await })
        };
        let mut tickets = Vec::new();
        for task in guests.into_iter().map(mint).collect::<Vec<_>>() {
            tickets.push(task.await??.into_ticket());
        }
        Ok(tickets)
    }
}

#[test]
fn an_invitation_ends_with_the_inviter() {
    case(async {
        let node = start(Node::builder().temporary().restore(|_| Ok(Doc))).await?;
        let (carol, (_node, alice)) = (node.peer("carol").await?, site().await?);
        let grant = carol.mint::<Doc>("plan").await?;
        let Ok(tickets) = alice.open::<Doc>(grant.ticket()).invite(vec!["Frank".to_owned()]).await else {
            return Ok(());
        };
        carol.revoke(grant.id()).await?;

        assert!(alice.open::<Doc>(&tickets[0]).read().await.is_err(), "the invitation still works");
        Ok(())
    });
}

struct Desk(Peer);

#[grano::object]
impl Desk {
    pub async fn invite(&self) -> Result<Ticket> {
        let owner = self.0.clone();
        let minting = tokio::spawn(async move { owner.mint::<Doc>("plan").await });
        Ok(minting.await.unwrap()?.into_ticket())
    }

    pub fn another(&self) -> grano::Ref<Desk> {
        grano::Ref::outright(&grano::Ref::new(Desk(self.0.clone())))
    }
}

#[test]
fn a_tokio_task_mints_nothing_with_a_handle_that_a_shared_call_cloned() {
    case(async {
        let node = start(Node::builder().temporary().restore(|_| Ok(Doc))).await?;
        let (carol, (_node, alice)) = (node.peer("carol").await?, site().await?);
        let desk = carol.host(Desk(carol.clone()));
        let shared = alice.open::<Desk>(carol.mint_for(&desk, "desk").await?.ticket()).await?;
        assert!(shared.invite().await.unwrap_err().message().contains("mint in the shared method itself"));
        desk.invite().await?;
        shared.another().invite().await?;
        Ok(())
    });
}
