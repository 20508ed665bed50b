//! What fixtures hold since b168c65: labels, first contact, and grants under another tenant's.

use grano::{ErrorKind, GrantId, Peer, Result};

use crate::Release;
use crate::objects::{Exact, Note};

/// Tickets that never open again.
pub const ENDED: [&str; 3] = ["child of expired", "revoked desk", "neighbour's behind revoked"];

impl Release {
    fn id(&self, name: &str) -> GrantId {
        self.tickets[name].grant_id()
    }

    pub async fn check_shared_tickets(&self) -> Result<()> {
        let notes = [
            ("labelled", "labelled"),
            ("first contact", "inbox"),
            ("minted through first contact", "inbox"),
            ("two parents", "dave's plan"),
        ];
        for (name, key) in notes {
            assert_eq!(self.open::<Note>(name).key().await?, key);
        }
        let neighbours = self.open::<Note>("neighbour's").key().await.ok();
        assert_eq!(neighbours.as_deref(), (!self.version.ends_with_desk).then_some("lent"));
        for name in ENDED {
            self.assert_refused(name).await;
        }
        assert_eq!(self.open::<Exact>("exact").contents().await?, Exact::sample().contents());
        Ok(())
    }

    pub async fn check_shared_records(&self, carol: &Peer, dave: &Peer) -> Result<()> {
        let grant = async |host: &Peer, name| host.grant(self.id(name)).await.unwrap().expect(name);
        let (labelled, inbox) = (grant(carol, "labelled").await, grant(carol, "first contact").await);
        assert_eq!((&*labelled.label, labelled.first_contact), ("For Zoë\n", false));
        assert_eq!((&*inbox.label, inbox.first_contact), ("Anyone", true));
        assert_eq!(grant(carol, "minted through first contact").await.parents, [inbox.id]);
        if !self.version.ends_with_desk {
            assert_eq!(grant(dave, "neighbour's").await.parents, [self.id("desk")]);
        }
        let mut parents =
            [grant(dave, "two parents").await.parents, vec![self.id("dave's note"), self.id("lent keyring")]];
        parents.iter_mut().for_each(|parents| parents.sort());
        assert_eq!(parents[0], parents[1]);
        Ok(())
    }

    pub async fn check_revoking_shared_tickets(&self, carol: &Peer) -> Result<()> {
        let desk = (!self.version.ends_with_desk).then_some(("desk", "neighbour's"));
        for (parent, child) in desk.into_iter().chain([("lent keyring", "two parents")]) {
            let daves = self.open::<Note>(child).await?;
            assert!(carol.revoke(self.id(parent)).await?);
            assert_eq!(daves.key().await.unwrap_err().kind(), ErrorKind::Revoked, "{child}");
            self.assert_refused(child).await;
        }
        assert_eq!(self.open::<Note>("dave's note").key().await?, "dave's plan");

        let copy = self.open::<Note>("first contact").copy().await?;
        assert!(carol.revoke(self.id("first contact")).await?);
        self.assert_refused("first contact").await;
        assert_eq!(copy.key().await?, "inbox", "first contact is no membrane");
        self.assert_refused("minted through first contact").await;
        Ok(())
    }
}
