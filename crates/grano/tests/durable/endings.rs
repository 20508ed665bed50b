//! Whose a grant is, and that one which has ended stays so.

use futures_util::future::try_join_all;
use grano::{Data, GrantId, Node, Peer, Ref, Result, This, Ticket, Unsaved};

#[derive(Default, Data)]
struct Binder {
    inner: Unsaved<Option<Ref<Binder>>>,
}

#[grano::object]
impl Binder {
    pub fn hold(&mut self, inner: Ref<Binder>) {
        *self.inner = Some(inner);
    }

    pub fn inner(&self) -> Ref<Binder> {
        self.inner.0.clone().expect("it holds one")
    }

    pub fn grant(&self) -> Option<GrantId> {
        grano::grant()
    }

    pub async fn share(_: &This<Self>, key: String) -> Result<Ticket> {
        Ok(Peer::current().unwrap().mint::<Binder>(&key).under(&grano::access()?).await?.into_ticket())
    }

    pub async fn invite(_: &This<Self>, key: String) -> Result<Ticket> {
        Ok(Peer::current()
            .unwrap()
            .mint::<Binder>(&key)
            .first_contact()
            .under(&grano::access()?)
            .await?
            .into_ticket())
    }
}

async fn node() -> Result<Node> {
    Node::builder().temporary().saved::<Binder>().start().await
}

// Deleting "plans" revokes a page of grants that are not in use, among them the parent of a ticket that is being tried.
#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn a_deletion_revives_no_descendant_of_a_revoked_grant() -> Result<()> {
    let node = node().await?;
    let (carol, alice) = (node.peer("carol").await?, node.transient_peer());
    for key in ["top", "plans", "budget"] {
        carol.create(key, Binder::default()).await?;
    }
    let top = carol.mint::<Binder>("top").outright().await?;
    let opened = alice.open::<Binder>(top.ticket()).await?;
    let plans = try_join_all((0..1000).map(|_| opened.share("plans".to_owned()))).await?;
    let first = plans.iter().min_by_key(|ticket| ticket.grant_id().to_string()).unwrap();
    let budget = alice.open::<Binder>(first).share("budget").await?;
    carol.revoke(top.id()).await?;

    let deleting = tokio::spawn(async move { carol.delete::<Binder>("plans").await });
    while !deleting.is_finished() {
        assert!(alice.open::<Binder>(&budget).await.is_err());
    }
    deleting.await.unwrap().map(drop)
}

/// Has `peer`'s binder hold one of `other`'s, by a grant of his.
async fn mount(peer: &Peer, other: &Peer) -> Result<GrantId> {
    let grant = other.mint::<Binder>("own").outright().await?;
    peer.load::<Binder>("own").await?.hold(peer.open(grant.ticket()).await?).await?;
    Ok(grant.id())
}

async fn tenants<const N: usize>(node: &Node, names: [&str; N]) -> Result<[Peer; N]> {
    let tenant = async |name| {
        let peer = node.peer(name).await?;
        peer.create("own", Binder::default()).await.map(|_| peer)
    };
    Ok(try_join_all(names.map(tenant)).await?.try_into().unwrap())
}

#[tokio::test]
async fn a_method_is_never_told_a_neighbours_grant() -> Result<()> {
    let node = node().await?;
    let ([carol, dave], frank) = (tenants(&node, ["carol", "dave"]).await?, node.transient_peer());
    let daves = mount(&carol, &dave).await?;
    let bobs = carol.mint::<Binder>("own").outright().await?;
    let franks = frank.open::<Binder>(bobs.ticket()).share("own").await?;
    assert_eq!(frank.open::<Binder>(&franks).inner().grant().await?, Some(daves));
    Ok(())
}

// Dave's first-contact ticket is no membrane, so what it lets out gains only the gate of Carol's grant above it.
#[tokio::test]
async fn a_tenants_removal_ends_no_neighbours_grant() -> Result<()> {
    let site = crate::sites::Site::new();
    let start = async || site.builder().saved::<Binder>().listen(&site.contact().hints[0]).await;
    let node = start().await?;
    let [carol, dave, _] = tenants(&node, ["carol", "dave", "erin"]).await?;
    let daves = dave.mint::<Binder>("own").first_contact().outright().await?;
    carol.load::<Binder>("own").await?.hold(carol.open(daves.ticket()).await?).await?;
    let carols = carol.mint::<Binder>("own").outright().await?;
    let under = node.transient_peer().open::<Binder>(carols.ticket()).inner().invite("own").await?;
    node.shutdown().await;

    let node = start().await?;
    let (dave, erin, alice) = (node.peer("dave").await?, node.peer("erin").await?, node.transient_peer());
    mount(&dave, &erin).await?;
    let _erins = alice.open::<Binder>(&under).inner().await?;
    let binder = alice.open::<Binder>(carols.ticket()).await?;
    node.remove_peer("dave").await?;
    assert_eq!(binder.grant().await?, Some(carols.id()));
    Ok(())
}
