//! What objects learn of a foreign caller, and what it learns of them.

mod support;

use std::sync::Arc;

use grano::testing::give;
use grano::{Any, Node, PublicKey, Ref, Reply, Trace};
use grano_ocapn::{Config, Value};
use grano_vat::untyped::Raw;
use support::{Doc, Party, counted_doc, eventually, listening};

#[derive(Default, Trace)]
struct Porter {
    next: Option<Ref<Porter>>,
    /// Each poll holds a copy.
    #[trace(skip)]
    polls: Arc<()>,
    heard: Option<PublicKey>,
}

#[grano::object]
impl Porter {
    pub fn who(&self) -> Option<PublicKey> {
        grano::caller().map(|caller| caller.peer)
    }

    pub fn knock(&mut self) {
        self.heard = self.who();
    }

    pub fn heard(&self) -> Option<PublicKey> {
        self.heard
    }

    pub fn next(&self) -> Ref<Porter> {
        self.next.clone().unwrap()
    }

    pub fn poll(&self) -> Reply<()> {
        let poll = self.polls.clone();
        Reply::later(async move {
            let _poll = poll;
            std::future::pending().await
        })
    }
}

#[tokio::test]
async fn a_foreign_caller_is_the_endpoint_s_peer_on_every_node() {
    let (alice, carol, dave) = tokio::join!(Party::start(), Party::start(), Party::start());
    let (tenant, gateway) = (carol.node.peer("tenant").await.unwrap(), Some(carol.peer.key()));
    let daves = give(&dave.peer, &dave.peer.host(Porter::default()), &tenant).await.unwrap();
    let own = tenant.host(Porter { next: Some(daves.clone()), ..Porter::default() });
    let grant = tenant.mint_for(&own, "porter").outright().await.unwrap();

    let porter = alice.ocapn.open::<Porter>(&carol.ocapn.sturdy_ref(grant.ticket()));
    porter.oneway().knock().unwrap();
    assert_eq!((porter.who().await.unwrap(), porter.heard().await.unwrap()), (gateway, gateway));
    assert_eq!(own.who().await.unwrap(), None);
    assert_eq!(porter.next().who().await.unwrap(), gateway);
    assert_eq!(porter.next().await.unwrap().who().await.unwrap(), gateway);
    assert_eq!(alice.ocapn.open::<Porter>(&carol.ocapn.publish(&daves)).who().await.unwrap(), gateway);
}

#[tokio::test]
async fn a_long_poll_ends_with_its_caller_s_session() {
    let (alice, carol) = tokio::join!(Party::start(), Party::start());
    let polls = Arc::new(());
    let own = carol.peer.host(Porter { polls: polls.clone(), ..Porter::default() });
    let _poll = alice.ocapn.open::<Porter>(&carol.ocapn.publish(&own)).poll();
    eventually("the poll waits", || Arc::strong_count(&polls) == 3).await;
    alice.ocapn.shutdown().await;
    eventually("the poll is dropped", || Arc::strong_count(&polls) == 2).await;
}

#[tokio::test]
async fn a_ticket_whose_tenant_is_not_there_yet_is_not_refused() {
    let (alice, carol) = tokio::join!(Party::start(), Party::start());
    let tenant = carol.node.peer("tenant").await.unwrap();
    let grant = tenant.mint_for(&tenant.host(Doc::default()), "doc").outright().await.unwrap();
    tenant.raw().vat().remove_peer(tenant.raw());
    let error = alice.ocapn.open::<Doc>(&carol.ocapn.sturdy_ref(grant.ticket())).await.unwrap_err();
    assert!(error.message().contains("not delivered"), "{error}");
}

#[tokio::test]
async fn a_session_ends_when_a_ticket_s_object_breaks_but_not_when_it_is_revoked() {
    let dialling = Config { listen: None, ..listening() };
    let (alice, carol) = tokio::join!(Party::with(Node::builder().temporary(), dialling), Party::start());
    let tenant = carol.node.peer("tenant").await.unwrap();
    let own = tenant.host(Doc::default());
    let (kept, revoked) = (
        tenant.mint_for(&own, "doc").outright().await.unwrap(),
        tenant.mint_for(&own, "doc").outright().await.unwrap(),
    );
    let open = |grant: &grano::Grant| alice.ocapn.open::<Doc>(&carol.ocapn.sturdy_ref(grant.ticket()));
    let (doc, _other) = (open(&kept).await.unwrap(), open(&revoked).await.unwrap());
    tenant.revoke(revoked.id()).await.unwrap();
    doc.read().await.unwrap();

    tenant.raw().vat().remove_peer(tenant.raw());
    eventually("Alice is told", || Ref::failure(&doc).is_some()).await;
}

#[tokio::test]
async fn a_promise_whose_value_holds_it_is_freed() {
    let carol = Party::start().await;
    let ((promise, resolver), (doc, census)) = (carol.ocapn.promise(), counted_doc());
    let value = Value::List(vec![promise.into(), carol.peer.host(doc).cast::<Any>().into()]);
    grano_ocapn::call(&resolver, vec![Value::symbol("fulfill"), value]).await.unwrap();
    eventually("the document is freed", || Arc::strong_count(&census) == 1).await;
}
