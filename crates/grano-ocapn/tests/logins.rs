//! A login, with its account's role, binds foreign peers too.

mod support;

use std::time::Duration;

use grano::testing::give;
use grano::{Peer, Ref, Result, Ticket, Trace};
use support::{Bot, Doc, Party};

#[derive(Trace)]
struct Folder {
    docs: Vec<Ref<Doc>>,
    watcher: Option<Ref<Bot>>,
}

#[grano::object(roles(viewer))]
impl Folder {
    #[role(viewer)]
    pub fn get(&self, index: usize) -> Ref<Doc> {
        self.docs[index].clone()
    }

    #[role(viewer)]
    pub fn watch(&mut self, watcher: Ref<Bot>) {
        self.watcher = Some(watcher);
    }

    pub async fn announce(&self, index: usize) -> Result<()> {
        self.watcher.as_ref().unwrap().keep(&self.docs[index]).await
    }

    #[role(viewer)]
    pub fn user(&self) -> Result<Option<String>> {
        Ok(grano::access()?.user())
    }

    #[role(viewer)]
    pub async fn share(&self) -> Result<Ticket> {
        let mint = Peer::current().unwrap().mint_for(&grano::this::<Self>(), "folder");
        Ok(mint.under(&grano::access()?).await?.into_ticket())
    }
}

async fn assert_views(doc: &Ref<Doc>) {
    doc.read().await.unwrap();
    let error = doc.append("mine").await.unwrap_err();
    assert!(error.message().contains("does not allow"), "{error}");
}

#[tokio::test]
async fn a_logout_ends_all_that_a_foreign_peer_got_or_passed_on_but_not_her_share() -> Result<()> {
    // The folder's tenant may be the one that speaks OCapN, or its neighbour.
    for tenant in ["gateway", "tenant"] {
        let (alice, carol, dave, erin) =
            tokio::join!(Party::start(), Party::start(), Party::start(), Party::start());
        let host = carol.node.peer(tenant).await?;
        let daves = give(&dave.peer, &dave.peer.host(Doc::default()), &host).await?;
        let own = host.host(Folder { docs: vec![host.host(Doc::default()), daves], watcher: None });
        let account = host.mint_for(&own, "folder").role(Folder::VIEWER).label("alice").outright().await?;
        let login = host.log_in(account.id(), Duration::from_secs(3600)).await?;

        let open = |ticket: &Ticket| alice.ocapn.open::<Folder>(&carol.ocapn.sturdy_ref(ticket));
        let (folder, listener, erins) =
            (open(login.ticket()), alice.peer.host(Bot::default()), erin.peer.host(Bot::default()));
        let bot = alice.ocapn.open::<Bot>(&erin.ocapn.publish(&erins));
        assert_eq!(folder.user().await?.as_deref(), Some("alice"));
        folder.watch(&listener).await?;
        let (share, mut docs) = (folder.share().await?, Vec::new());
        for index in 0..2 {
            bot.keep(folder.get(index).await?).await?;
            own.announce(index).await?;
            docs.extend([folder.get(index).await?, erins.take().await?.unwrap()]);
            docs.extend(listener.take().await?);
        }
        assert_eq!(docs.len(), 6);
        for doc in &docs {
            assert_views(doc).await;
        }

        assert!(host.revoke(login.id()).await?);
        for doc in &docs {
            let error = doc.read().await.unwrap_err();
            assert!(error.message().contains("revoked"), "{error}");
        }
        assert!(folder.share().await.is_err() && open(login.ticket()).user().await.is_err());
        assert!(own.announce(0).await.is_err());
        assert_eq!(open(&share).user().await?, None);
        assert_views(&open(&share).get(1)).await;
    }
    Ok(())
}
