//! Facets and other objects in hand, and what becomes of their tickets when they lose what they stand on.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures_util::future::try_join_all;
use grano::{Any, ErrorKind, GrantId, Node, NodeBuilder, Peer, Ref, Reply, Result, This, Ticket, Trace};
use grano_vat::untyped::Raw;
use tokio::time::{sleep, timeout};

use crate::objects::{Note, eventually};
use crate::sites::Site;
use crate::tickets::assert_refused;

fn host() -> Peer {
    Peer::current().unwrap()
}

async fn share_note() -> Result<Ticket> {
    Ok(host().mint::<Note>("note").under(&grano::access()?).await?.into_ticket())
}

#[derive(grano::Data)]
struct Plan;

#[grano::object]
impl Plan {
    pub fn serving(&self) -> (Option<String>, Option<GrantId>) {
        (grano::key(), grano::grant())
    }

    pub fn role(&self) -> Ref<Role> {
        Ref::new(Role(Some(grano::this())))
    }

    pub async fn publish_role(_: &This<Self>) -> Result<Ref<Role>> {
        let role = Plan.role();
        host().mint_for(&role, "roof").outright().await?;
        Ok(role)
    }
}

/// A facet of the plan "roof". One whose key ends in "preview" does not keep it.
#[derive(Trace)]
struct Role(Option<Ref<Plan>>);

#[grano::object]
impl Role {
    async fn load(peer: Peer, key: String) -> Result<Self> {
        Ok(Self(Some(peer.load("roof").await?).filter(|_| !key.ends_with("preview"))))
    }

    pub fn serving(&self) -> Reply<(Option<String>, Option<GrantId>)> {
        Reply::later(self.0.as_ref().unwrap().serving())
    }

    pub async fn share(&self) -> Result<Ticket> {
        share_note().await
    }

    pub async fn share_itself(&mut self, is_outright: bool) -> Result<Ticket> {
        let mint = host().mint_for(&grano::this::<Self>(), "roof");
        Ok(if is_outright { mint.outright() } else { mint.under(&grano::access()?) }.await?.into_ticket())
    }

    pub async fn linger(&self) {
        sleep(Duration::from_secs(3)).await;
    }

    pub async fn delete_and_linger(&self) -> Result<()> {
        Namesake.delete_and_linger().await
    }
}

#[derive(Trace)]
struct Shelf(Ref<Plan>);

#[grano::object]
impl Shelf {
    pub fn plan(&self) -> Ref<Plan> {
        self.0.clone()
    }
}

/// It stands on nothing.
struct Namesake;

#[grano::object]
impl Namesake {
    /// Deletes the plan that has its key, and then waits.
    pub async fn delete_and_linger(&self) -> Result<()> {
        host().delete::<Plan>(&grano::key().unwrap()).await?;
        sleep(Duration::from_secs(1)).await;
        Ok(())
    }
}

/// It is not registered.
struct Visit;

#[grano::object]
impl Visit {
    pub async fn share(&self) -> Result<Ticket> {
        share_note().await
    }
}

fn with_types(builder: NodeBuilder) -> NodeBuilder {
    builder.saved::<Plan>().restore_with(Role::load)
}

/// Carol, who has the plan "roof", and Alice.
async fn start(builder: NodeBuilder, site: &Site) -> Result<(Node, Peer, Peer)> {
    let node = builder.listen(&site.contact().hints[0]).await?;
    let (carol, alice) = (node.peer("carol").await?, node.transient_peer());
    if carol.saved_objects().await?.is_empty() && carol.grants().await?.is_empty() {
        // After its deletion the key stays taken.
        let _ = carol.create("roof", Plan).await;
    }
    Ok((node, carol, alice))
}

async fn office(site: &Site) -> Result<(Node, Peer, Peer)> {
    start(with_types(site.builder()), site).await
}

#[tokio::test]
async fn a_deletion_ends_what_came_through_any_facet_before_it_returns() -> Result<()> {
    let site = Site::new();
    let (_node, carol, alice) = office(&site).await?;
    let in_hand = [(); 2].map(|()| carol.load::<Plan>("roof"));
    let in_hand: Vec<_> =
        try_join_all(in_hand).await?.into_iter().map(|it| carol.host(Role(Some(it)))).collect();
    let grants = [
        carol.mint_for(&in_hand[0], "roof/member").outright().await?,
        carol.mint_for(&in_hand[1], "member@roof").outright().await?,
        carol.mint::<Role>("alice@roof").outright().await?,
        carol.mint::<Role>("roof/busy").outright().await?,
    ];
    let roles = grants.each_ref().map(|grant| alice.open::<Role>(grant.ticket()).into_ref());
    let children = try_join_all(roles.iter().map(|role| role.share())).await?;
    let notes = try_join_all(children.iter().map(|child| alice.open::<Note>(child).into_future())).await?;
    let _running = roles[3].linger();
    roles[3].serving().await?;

    assert!(carol.delete::<Plan>("roof").await?);
    assert_eq!(carol.grants().await?, []);
    for (child, note) in children.iter().zip(notes) {
        assert_eq!(note.key().await.unwrap_err().kind(), ErrorKind::Revoked);
        assert_refused(&alice, child).await;
    }
    Ok(())
}

#[tokio::test]
async fn a_deletion_finds_a_facet_that_was_last_opened_before_a_restart() -> Result<()> {
    let site = Site::new();
    let (node, carol, alice) = office(&site).await?;
    let child =
        alice.open::<Role>(carol.mint::<Role>("alice@roof").outright().await?.ticket()).share().await?;
    node.shutdown().await;

    let (_node, carol, alice) = office(&site).await?;
    alice.open::<Note>(&child).await?;
    assert!(carol.delete::<Plan>("roof").await?);
    assert_refused(&alice, &child).await;
    Ok(())
}

#[tokio::test]
async fn a_restart_resumes_revoking_the_grants_of_a_deleted_objects_facets() -> Result<()> {
    let (site, is_stuck) = (Site::new(), Arc::new(AtomicBool::new(false)));
    let builder = || {
        let is_stuck = is_stuck.clone();
        site.builder().saved::<Plan>().restore_with(move |peer, key| {
            let is_stuck = is_stuck.load(SeqCst);
            async move { if is_stuck { pending().await } else { Role::load(peer, key).await } }
        })
    };
    let (node, carol, alice) = start(builder(), &site).await?;
    let child = alice.open::<Role>(carol.mint::<Role>("roof").outright().await?.ticket()).share().await?;

    is_stuck.store(true, SeqCst);
    let is_gone = eventually("the plan is gone", async || carol.saved_objects().await == Ok(vec![]));
    tokio::select! {
        early = carol.delete::<Plan>("roof") => panic!("it returned {early:?}"),
        () = is_gone => drop(node.shutdown().await),
    }

    is_stuck.store(false, SeqCst);
    let (_node, carol, alice) = start(builder(), &site).await?;
    eventually("the grants are revoked", async || carol.grants().await.is_ok_and(|it| it.is_empty())).await;
    assert_refused(&alice, &child).await;
    Ok(())
}

#[tokio::test]
async fn a_facet_outlasts_its_objects_idling_and_not_its_deletion() -> Result<()> {
    let site = Site::new();
    let (_node, carol, alice) = office(&site).await?;
    let grant = carol.mint::<Role>("roof/preview").outright().await?;
    let preview = alice.open::<Role>(grant.ticket()).await?;
    let objects = carol.raw().stats().objects;
    let has_idled = async || {
        while carol.raw().stats().objects >= objects {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(Duration::from_secs(60), has_idled()).await.expect("the plan stays in memory");
    carol.load::<Plan>("roof").await?;
    let child = preview.share().await?;

    assert!(carol.delete::<Plan>("roof").await?);
    assert_eq!(preview.share().await.unwrap_err().kind(), ErrorKind::Revoked);
    assert_refused(&alice, grant.ticket()).await;
    assert_refused(&alice, &child).await;
    Ok(())
}

#[tokio::test]
async fn a_facet_may_stand_on_more_objects_than_a_reference_has_gates() -> Result<()> {
    let index = |peer: Peer, _| async move {
        for key in 0..1100 {
            peer.load::<Plan>(&key.to_string()).await?;
        }
        Ok(Visit)
    };
    let node = Node::builder().temporary().saved::<Plan>().restore_with(index).start().await?;
    let carol = node.peer("carol").await?;
    try_join_all((0..1100).map(async |key| carol.create(&key.to_string(), Plan).await)).await?;
    carol.open::<Visit>(carol.mint::<Visit>("index").outright().await?.ticket()).await.map(drop)
}

#[tokio::test]
async fn a_ticket_for_a_cast_reference_ends_with_its_saved_object() -> Result<()> {
    let site = Site::new();
    let (_node, carol, alice) = office(&site).await?;
    let plan = carol.load::<Plan>("roof").await?;
    let grant = carol.mint_for(&plan.clone().cast::<Any>(), "for Alice").outright().await?;
    let opened = alice.open::<Plan>(grant.ticket()).await?;
    assert_eq!(opened.serving().await?.0.unwrap(), "roof");

    carol.delete::<Plan>("roof").await?;
    assert!(opened.serving().await.is_err() && alice.open::<Plan>(grant.ticket()).await.is_err());
    Ok(())
}

#[tokio::test]
async fn a_reshare_ends_with_a_parents_object_that_nothing_can_rebuild() -> Result<()> {
    let site = Site::new();
    let (node, carol, alice) = office(&site).await?;
    let visit = carol.host(Visit);
    let child =
        alice.open::<Visit>(carol.mint_for(&visit, "alice").outright().await?.ticket()).share().await?;
    alice.open::<Note>(&child).await?;
    node.shutdown().await;

    let (_node, carol, alice) = office(&site).await?;
    assert_refused(&alice, &child).await;
    assert_eq!(carol.grant(child.grant_id()).await?, None);
    Ok(())
}

#[tokio::test]
async fn a_facet_that_mints_itself_is_no_other_holders() -> Result<()> {
    let site = Site::new();
    let (_node, carol, alice) = office(&site).await?;
    for is_outright in [false, true] {
        let (alices, bobs) =
            (carol.mint::<Plan>("roof").outright().await?, carol.mint::<Role>("roof").outright().await?);
        let hers = alice.open::<Plan>(alices.ticket()).role().await?;
        hers.share_itself(is_outright).await?;
        let his = alice.open::<Role>(bobs.ticket()).await?;
        assert_ne!(his.serving().await?.1, Some(alices.id()));
        carol.revoke(alices.id()).await?;
        his.serving().await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_facet_that_is_minted_under_a_revocable_reference_is_no_other_holders() -> Result<()> {
    let site = Site::new();
    let (_node, carol, alice) = office(&site).await?;
    let bobs = carol.mint::<Role>("roof").outright().await?;
    let (shared, revoker) = carol.load::<Plan>("roof").await?.revocable()?;
    let _hers = grano::testing::give(&carol, &shared, &alice).await?.publish_role().await?;
    let his = alice.open::<Role>(bobs.ticket()).await?;
    revoker.revoke().await;
    his.serving().await?;
    Ok(())
}

#[tokio::test]
async fn a_facet_that_is_minted_under_another_nodes_share_is_no_other_holders() -> Result<()> {
    let site = Site::new();
    let (_node, carol, alice) = office(&site).await?;
    let far = Node::builder().listen("127.0.0.1:0").await?;
    let (bobs, dave) = (carol.mint::<Role>("roof").outright().await?, far.transient_peer());
    let plan = grano::testing::give(&carol, &carol.load::<Plan>("roof").await?, &dave).await?;
    let (shelf, revoker) = dave.host(Shelf(plan)).revocable()?;
    let _hers = grano::testing::give(&dave, &shelf, &alice).await?.plan().publish_role().await?;
    let his = alice.open::<Role>(bobs.ticket()).await?;
    revoker.revoke().await;
    his.serving().await?;
    Ok(())
}

#[tokio::test]
async fn deleting_a_namesake_excuses_a_call_from_no_revocation() -> Result<()> {
    let site = Site::new();
    let (_node, carol, alice) = start(with_types(site.builder()).restore(|_| Ok(Namesake)), &site).await?;
    carol.create("draft", Plan).await?;
    let grant = carol.mint::<Namesake>("draft").outright().await?;
    let waiting = alice.open::<Namesake>(grant.ticket()).delete_and_linger();
    eventually("the draft is gone", async || carol.saved_objects().await.is_ok_and(|it| it.len() == 1)).await;
    carol.revoke(grant.id()).await?;
    assert_eq!(waiting.await.unwrap_err().kind(), ErrorKind::Failed);
    Ok(())
}

/// The deletion restores such a facet anew, so the call does close a gate of its own.
#[tokio::test]
async fn a_facet_that_deletes_its_namesake_answers_only_a_caller_who_was_not_revoked() -> Result<()> {
    let site = Site::new();
    let (_node, carol, alice) = office(&site).await?;
    let mut calls = Vec::new();
    for key in ["draft", "memo"] {
        carol.create(key, Plan).await?;
        let grant = carol.mint::<Role>(key).outright().await?;
        calls.push((alice.open::<Role>(grant.ticket()).delete_and_linger(), grant));
    }
    eventually("both are gone", async || carol.saved_objects().await.is_ok_and(|it| it.len() == 1)).await;
    let [(revoked, grant), (standing, _)] = calls.try_into().ok().unwrap();
    carol.revoke(grant.id()).await?;
    let (revoked, standing) = (revoked.await, standing.await);
    assert!(revoked.is_err() && standing.is_ok(), "{revoked:?} {standing:?}");
    Ok(())
}

/// It stands in front of another node's note, and is told of other things too.
#[derive(Trace)]
struct Window(Ref<Note>, Vec<Ref<Note>>);

#[grano::object]
impl Window {
    pub fn key(&self) -> Reply<String> {
        Reply::later(self.0.key())
    }

    /// Lets go of the note that it was restored with.
    pub fn close(&mut self) {
        self.0 = Ref::new(Visit).cast();
    }

    pub fn hold(&mut self, other: Ref<Note>) -> usize {
        self.1.push(other);
        self.1.len()
    }
}

#[tokio::test]
async fn a_facet_is_restored_again_only_once_a_reference_from_its_restore_has_broken() -> Result<()> {
    let site = Site::new();
    let daves = site.start().await;
    let entry = daves.peer("dave").await?.mint::<Note>("plan").outright().await?.into_ticket();
    let restore = move |carol: Peer, _| {
        let note = carol.open(&entry);
        async move { Ok(Window(note.await?, Vec::new())) }
    };
    let node = Node::builder().temporary().restore_with(restore).listen("127.0.0.1:0").await?;
    let (ticket, alice) = (
        node.peer("carol").await?.mint::<Window>("plan").outright().await?.into_ticket(),
        node.transient_peer(),
    );
    let held = alice.open::<Window>(&ticket).await?;

    let bobs = Node::builder().start().await?;
    let bob = bobs.transient_peer();
    bob.open::<Window>(&ticket).hold(bob.host(Visit).cast::<Note>()).await?;
    bobs.shutdown().await;
    assert_eq!(alice.open::<Window>(&ticket).hold(alice.host(Visit).cast::<Note>()).await?, 2);

    daves.shutdown().await;
    assert!(held.key().await.is_err());
    let _daves = site.start().await;
    assert_eq!(alice.open::<Window>(&ticket).key().await?, "plan");
    assert!(held.broken().await.is_broken());

    // Later references may take the memory of the one that it has dropped.
    let held = alice.open::<Window>(&ticket).await?;
    held.close().await?;
    let bobs = Node::builder().start().await?;
    let bob = bobs.transient_peer();
    let his = bob.open::<Window>(&ticket).await?;
    try_join_all((0..200).map(|_| his.hold(bob.host(Visit).cast::<Note>()))).await?;
    bobs.shutdown().await;
    assert_eq!(alice.open::<Window>(&ticket).hold(alice.host(Visit).cast::<Note>()).await?, 201);
    Ok(())
}

#[tokio::test]
async fn a_reshares_open_references_end_with_its_parents_object() -> Result<()> {
    let site = Site::new();
    let (_node, carol, alice) = office(&site).await?;
    let visit = carol.host(Visit);
    let child =
        alice.open::<Visit>(carol.mint_for(&visit, "alice").outright().await?.ticket()).share().await?;
    let note = alice.open::<Note>(&child).await?;
    drop(visit);
    let ended = timeout(Duration::from_secs(60), note.broken()).await.expect("it goes on working");
    assert_eq!(ended.kind(), ErrorKind::Revoked);
    Ok(())
}

#[tokio::test]
async fn a_deletion_ends_a_facet_whose_restore_rewords_the_refusal() -> Result<()> {
    let site = Site::new();
    let reworded =
        |peer, key| async { Role::load(peer, key).await.map_err(|it| grano::Error::new(it.kind(), "gone")) };
    let (_node, carol, alice) = start(site.builder().saved::<Plan>().restore_with(reworded), &site).await?;
    let child = alice.open::<Role>(carol.mint::<Role>("roof").outright().await?.ticket()).share().await?;
    assert!(carol.delete::<Plan>("roof").await?);
    assert_refused(&alice, &child).await;
    Ok(())
}

#[tokio::test]
async fn a_deletion_ends_a_facet_in_memory_however_that_came_by_its_object() -> Result<()> {
    async fn load(peer: Peer, key: String) -> Result<Role> {
        if key == "creator" && peer.load::<Plan>("roof").await.is_err() {
            return peer.create("roof", Plan).await.map(|_| Role(None));
        }
        let loading = peer.clone().spawn(Role::load(peer, key));
        loading.await?.map_err(|error| grano::Error::new(error.kind(), "gone"))
    }
    let node = Node::builder().temporary().saved::<Plan>().restore_with(load).start().await?;
    let (carol, alice) = (node.peer("carol").await?, node.transient_peer());
    let (in_hand, mut roles) = (carol.host(Role(None)), Vec::new());
    for key in ["creator", "roof/preview", "alice@roof"] {
        roles.push(alice.open::<Role>(carol.mint::<Role>(key).outright().await?.ticket()).await?);
    }
    roles.push(alice.open::<Role>(carol.mint_for(&in_hand, "roof").outright().await?.ticket()).await?);

    assert!(carol.delete::<Plan>("roof").await?);
    assert!(roles.iter().all(|role| Ref::failure(role).is_some()));
    assert_eq!(carol.grants().await?, []);
    Ok(())
}

/// A facet whose reference the collector is not shown.
#[derive(Trace)]
struct Veil(#[trace(skip)] Ref<Plan>);

#[grano::object]
impl Veil {
    pub fn serving(&self) -> Reply<(Option<String>, Option<GrantId>)> {
        Reply::later(self.0.serving())
    }

    pub async fn share_itself(&mut self) -> Result<Ticket> {
        Ok(host().mint_for(&grano::this::<Self>(), "roof").under(&grano::access()?).await?.into_ticket())
    }
}

#[derive(grano::Data)]
struct Tailor;

#[grano::object]
impl Tailor {
    pub fn veil(&self) -> Ref<Veil> {
        Ref::new(Veil(grano::this()))
    }

    pub async fn share_veil(_: &This<Self>) -> Result<Ticket> {
        Ok(host().mint_for(&Tailor.veil(), "roof").under(&grano::access()?).await?.into_ticket())
    }

    /// A role in front of a role in front of this.
    pub async fn share_layers(_: &This<Self>) -> Result<Ticket> {
        let inner = Ref::new(Role(Some(grano::this())));
        Ok(host()
            .mint_for(&Ref::new(Role(Some(inner.cast()))), "roof")
            .under(&grano::access()?)
            .await?
            .into_ticket())
    }
}

#[tokio::test]
async fn a_facet_that_may_hide_the_sharers_reference_is_no_other_holders() -> Result<()> {
    let site = Site::new();
    let veil = |peer: Peer, key: String| async move { Ok(Veil(peer.load(&key).await?)) };
    let (_node, carol, alice) =
        start(with_types(site.builder()).saved::<Tailor>().restore_with(veil), &site).await?;
    carol.create("tailor", Tailor).await?;
    let tailor = alice.open::<Tailor>(carol.mint::<Tailor>("tailor").outright().await?.ticket()).await?;
    for refused in [tailor.share_veil().await, tailor.share_layers().await] {
        assert!(refused.unwrap_err().message().contains("use `mint` with its key"));
    }

    // A busy object cannot be looked into until it is opened.
    let (bobs, hers) = (carol.mint::<Veil>("roof").outright().await?, tailor.veil().await?);
    hers.share_itself().await?;
    let refused = alice.open::<Veil>(bobs.ticket()).await.unwrap_err();
    assert!(refused.message().contains("use `mint` with its key"));
    drop(hers);
    let opens = async || alice.open::<Veil>(bobs.ticket()).serving().await.is_ok_and(|it| it.1.is_none());
    eventually("his ticket restores a facet of its own", opens).await;
    Ok(())
}
