//! Once holders have been told that a ticket is revoked, a restart of its host does not bring it back.

use crate::support::{case, eventually, secs};
use grano::testing::{Network, give};
use grano::{ErrorKind, Node, Ref, SecretKey, Trace};
use tokio::time::sleep;

struct Doc;

#[grano::object]
impl Doc {
    pub fn read(&self) {}
}

#[derive(Default, Trace)]
struct Folder(Option<Ref<Doc>>);

#[grano::object]
impl Folder {
    pub fn put(&mut self, doc: Ref<Doc>) {
        self.0 = Some(doc);
    }

    pub fn get(&self) -> Ref<Doc> {
        self.0.clone().expect("it has been put")
    }

    pub fn list(&self) {}
}

// Dave's document went out through Alice's ticket, so `revoke` waits a lease for Dave, who is silent. Carol's ledger
// can write all the while. Alice is told that the ticket is revoked, and 3 s later Carol's node is restarted cleanly.
#[test]
fn a_ticket_that_was_refused_stays_refused_after_a_restart() {
    case(async {
        let (network, disk) = (Network::new(), tempfile::tempdir()?);
        let carols_node = || {
            let builder = Node::builder().key(SecretKey::from_seed([1; 32])).data_dir(disk.path());
            network.node(builder.restore(|_| Ok(Folder::default())))
        };
        let (node, alice, dave) = (carols_node().await?, network.peer().await, network.peer().await);
        let carol = node.peer("carol").await?;
        let grant = carol.mint::<Folder>("plans").outright().await?;
        let folder = alice.open::<Folder>(grant.ticket()).await?;
        folder.put(&give(&dave, &dave.host(Doc), &alice).await?).await?;
        let doc = folder.get().await?;
        doc.read().await?;

        network.isolate(&dave);
        let (id, broken) = (grant.id(), folder.broken());
        let revoking = tokio::spawn(async move { carol.revoke(id).await });
        assert_eq!(broken.await.kind(), ErrorKind::Revoked);
        let opened = alice.open::<Folder>(grant.ticket()).list().await;
        assert_eq!(opened.unwrap_err().kind(), ErrorKind::Refused);

        sleep(secs(3)).await;
        node.shutdown().await;
        assert!(eventually(secs(15), || revoking.is_finished()).await);
        drop(node);
        let _node = carols_node().await?;

        let opened = alice.open::<Folder>(grant.ticket()).list().await;
        assert_eq!(opened.map_err(|error| error.kind()), Err(ErrorKind::Refused), "the ticket works again");
        Ok(())
    });
}
