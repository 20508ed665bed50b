//! A ticket that is minted for a shared call ends with the caller's access, whichever task or worker mints it.

use std::sync::Arc;

use grano::{Access, ErrorKind, Node, Peer, Result, Ticket, Trace};
use tokio::sync::{mpsc, oneshot};

use crate::support::{case, site, start};

struct Doc;

#[grano::object]
impl Doc {}

type Job = (Access, oneshot::Sender<Result<Ticket>>);

#[derive(Trace)]
struct Desk {
    /// No shared call cloned this handle.
    #[trace(skip)]
    owner: Arc<Peer>,
    #[trace(skip)]
    worker: mpsc::UnboundedSender<Job>,
}

async fn invitation(owner: Arc<Peer>, access: Access) -> Result<Ticket> {
    Ok(owner.mint::<Doc>("plan").under(&access).await?.into_ticket())
}

#[grano::object]
impl Desk {
    pub async fn invite(&self) -> Result<Vec<Ticket>> {
        let (access, (answer, from_worker)) = (grano::access()?, oneshot::channel());
        let in_task = self.owner.spawn(invitation(self.owner.clone(), access.clone()));
        let in_tokio = tokio::spawn(invitation(self.owner.clone(), access.clone()));
        self.worker.send((access, answer)).unwrap();
        Ok(vec![in_task.await??, in_tokio.await.unwrap()?, from_worker.await.unwrap()?])
    }
}

#[test]
fn an_invitation_ends_with_the_inviter() {
    case(async {
        let node = start(Node::builder().temporary().restore(|_| Ok(Doc))).await?;
        let (carol, (_node, alice)) = (Arc::new(node.peer("carol").await?), site().await?);
        let ((worker, mut jobs), owner) = (mpsc::unbounded_channel::<Job>(), carol.clone());
        tokio::spawn(async move {
            while let Some((access, answer)) = jobs.recv().await {
                _ = answer.send(invitation(owner.clone(), access).await);
            }
        });
        let desk = carol.host(Desk { owner: carol.clone(), worker });
        let grant = carol.mint_for(&desk, "desk").outright().await?;
        let (hers, own) = (alice.open::<Desk>(grant.ticket()).invite().await?, desk.invite().await?);
        for ticket in &hers {
            alice.open::<Doc>(ticket).await?;
        }
        carol.revoke(grant.id()).await?;

        for (hers, own) in hers.iter().zip(&own) {
            assert_eq!(alice.open::<Doc>(hers).await.unwrap_err().kind(), ErrorKind::Refused);
            alice.open::<Doc>(own).await?;
        }
        Ok(())
    });
}

#[test]
fn there_is_no_access_outside_a_call() {
    assert_eq!(grano::access().unwrap_err().kind(), ErrorKind::Invalid);
}
