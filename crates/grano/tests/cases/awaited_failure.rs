//! Awaiting a promise gives its error, also when the method got that promise from another call.

use std::time::Duration;

use crate::support::{case, offer, site, site_with};
use grano::testing::give;
use grano::{Error, Node, Peer, Promise, Ref, Result, Ticket, Trace};

struct Doc;

#[grano::object]
impl Doc {
    pub fn read(&self) {}
}

struct Store;

#[grano::object]
impl Store {
    pub fn create(&mut self) -> Result<Ref<Doc>> {
        Err(Error::failed("over quota"))
    }
}

#[derive(Trace)]
struct Desk(Ref<Store>);

#[grano::object]
impl Desk {
    pub fn create(&self) -> Promise<Doc> {
        self.0.create()
    }

    pub fn log_in(&self, ticket: Ticket) -> Promise<Doc> {
        Peer::current().unwrap().open(&ticket)
    }
}

// A desk passes `create` on to a store, which refuses. The front end that awaits it must not answer "created".
#[test]
fn a_refused_create_is_an_error() {
    case(async {
        let ((_a, alice), (_b, bob), (_c, carol)) = (site().await?, site().await?, site().await?);
        let store = offer(&carol, Store, &bob).await?;
        assert!(store.create().await.is_err());
        let desk = offer(&bob, Desk(store), &alice).await?;

        assert!(
            desk.create().await.is_err(),
            "`create().await` gave `Ok`, though the store said \"over quota\""
        );
        Ok(())
    });
}

// A desk opens a ticket that has been revoked. The front end that awaits it must not let the user in.
#[test]
fn a_revoked_ticket_is_an_error() {
    case(async {
        let ((_a, alice), (_b, bob)) = (site().await?, site().await?);
        let (host, _) = site_with(Node::builder().temporary().restore(|_: &str| Ok(Doc))).await?;
        let carol = host.peer("carol").await?;
        let grant = carol.mint::<Doc>("plan").outright().await?;
        carol.revoke(grant.id()).await?;
        assert!(bob.open::<Doc>(grant.ticket()).await.is_err());
        let desk = offer(&bob, Desk(offer(&carol, Store, &bob).await?), &alice).await?;

        assert!(
            desk.log_in(grant.ticket()).await.is_err(),
            "`log_in(..).await` gave `Ok` for a revoked ticket"
        );
        Ok(())
    });
}

#[tokio::test(start_paused = true)]
async fn a_promise_can_be_given_before_it_settles() -> Result<()> {
    let network = grano::testing::Network::new();
    let (alice, carol) = (network.peer().await, network.peer().await);
    let (doc, resolver) = Promise::<Doc>::pending();
    let gift = tokio::time::timeout(Duration::from_secs(60), give(&carol, &doc, &alice));
    let read = gift.await.expect("`give` waited for the promise")?.read();
    resolver.resolve(Ok(carol.host(Doc)));
    read.await
}

#[tokio::test(start_paused = true)]
async fn a_promise_breaks_if_its_object_has_no_host_for_a_one_way_message() -> Result<()> {
    let network = grano::testing::Network::new();
    let carol = network.peer().await;
    let (doc, resolver) = Promise::<Doc>::pending();
    doc.oneway().read()?;
    resolver.resolve(Ok(Ref::new(Doc)));
    // A peer's call would give it a host, and run after the message that was dropped.
    let later = carol.spawn(async move { doc.read().await }).await?;
    assert_eq!(later.map_err(|it| it.kind()), Err(grano::ErrorKind::NotDelivered));
    Ok(())
}
