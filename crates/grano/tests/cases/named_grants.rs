//! A host that enforces someone's share cannot pass for its holder.

use grano::testing::give;
use grano::{ErrorKind, GrantId, Node, Ref};

use crate::support::{case, site, site_with};

#[derive(Default, grano::Trace)]
struct Shelf(Option<Ref<Shelf>>);

#[grano::object]
impl Shelf {
    pub fn put(&mut self, shelf: Ref<Shelf>) {
        self.0 = Some(Ref::outright(&shelf));
    }

    pub fn get(&self) -> Option<Ref<Shelf>> {
        self.0.clone()
    }

    pub fn fresh(&self) -> Ref<Shelf> {
        Ref::new(Shelf::default())
    }

    pub async fn share(&self) -> grano::Result<grano::Ticket> {
        let peer = grano::Peer::current().unwrap();
        Ok(peer.mint_for(&grano::this::<Self>(), "folder").under(&grano::access()?).await?.into_ticket())
    }

    pub fn whose(&self) -> Option<GrantId> {
        grano::grant()
    }
}

// Dave's shelf is in the folder that Carol shares with Alice, and holds what he opened with his own ticket.
// That gains Alice's gate on his word alone. So it ends with her share, but is still used under his grant.
#[test]
fn an_object_that_another_node_hands_out_keeps_its_own_grant() {
    case(async {
        let ((host, _), (_a, alice), (_d, dave)) =
            (site_with(Node::builder().temporary()).await?, site().await?, site().await?);
        let carol = host.peer("carol").await?;
        let (folder, office) = (carol.host(Shelf::default()), carol.host(Shelf::default()));
        let (hers, his) = (
            carol.mint_for(&folder, "folder").outright().await?,
            carol.mint_for(&office, "office").outright().await?,
        );
        let shelf = dave.host(Shelf(Some(dave.open(his.ticket()).await?)));
        folder.put(give(&dave, &shelf, &carol).await?).await?;

        let shared = alice.open::<Shelf>(hers.ticket()).await?;
        let office = shared.get().await?.unwrap().get().await?.unwrap();
        assert_eq!(shared.whose().await?, Some(hers.id()));
        assert_eq!(office.whose().await?, Some(his.id()));
        assert_eq!(office.fresh().whose().await?, Some(his.id()));

        carol.revoke(hers.id()).await?;
        assert_eq!(office.whose().await.unwrap_err().kind(), ErrorKind::Revoked);
        Ok(())
    });
}

// Alice's own reference comes back to her out of Dave's shelf, which she has reached by a child of her grant.
#[test]
fn a_gate_that_another_node_puts_on_hides_no_grant_that_the_reference_had() {
    case(async {
        let ((host, _), (_a, alice), (_d, dave)) =
            (site_with(Node::builder().temporary()).await?, site().await?, site().await?);
        let carol = host.peer("carol").await?;
        let (folder, shelf) = (carol.host(Shelf::default()), dave.host(Shelf::default()));
        folder.put(give(&dave, &shelf, &carol).await?).await?;
        let hers = carol.mint_for(&folder, "folder").outright().await?;
        let shared = alice.open::<Shelf>(hers.ticket()).await?;
        give(&dave, &shelf, &alice).await?.put(&shared).await?;

        let again = alice.open::<Shelf>(&shared.share().await?).await?;
        let back = again.get().await?.unwrap().get().await?.unwrap();
        assert_eq!(back.whose().await?, Some(hers.id()));
        assert_eq!(back.fresh().whose().await?, Some(hers.id()));
        Ok(())
    });
}
