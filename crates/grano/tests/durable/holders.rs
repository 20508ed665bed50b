//! Who has access: the path of a call, an object's holders, and whose shares a caller may revoke.
//!
//! Dave's memo is in Carol's binder, on another node.

use std::collections::BTreeSet;
use std::time::Duration;

use grano::testing::Network;
use grano::{
    Any, Data, ErrorKind, Fleet, GrantId, Holder, Node, NodeBuilder, Peer, Promise, Ref, Result, SavedRef,
    Table, This, Ticket, Trace,
};

#[derive(Data)]
struct Memo;

#[grano::object]
impl Memo {
    pub async fn share(_: &This<Self>, with: String) -> Result<Ticket> {
        share::<Self>(with).await
    }

    pub async fn unshare(_: &This<Self>, grant: GrantId) -> Result<bool> {
        Peer::current().unwrap().revoke_under(&grano::access()?, grant).await
    }

    pub async fn path(_: &This<Self>) -> Result<Vec<String>> {
        Ok(grano::access()?.path().await?.into_iter().map(|share| share.label).collect())
    }

    pub async fn who(_: &This<Self>) -> Result<Vec<Holder>> {
        Peer::current().unwrap().holders::<Self>("it").await
    }
}

#[derive(Trace)]
struct Viewer(Ref<Memo>);

#[grano::object]
impl Viewer {}

#[derive(Default, Data)]
struct Binder(Table<u8, SavedRef<Any>>);

#[grano::object]
impl Binder {
    pub async fn put(this: &This<Self>, item: Ref<Any>) -> Result<()> {
        let item = Ref::save(&Ref::outright(&item)).await?;
        this.update(|binder| _ = binder.0.insert(binder.0.len() as u8, item)).await
    }

    pub fn first(&self) -> Promise<Any> {
        self.0.get(&0).unwrap().get()
    }

    pub async fn share(_: &This<Self>, with: String) -> Result<Ticket> {
        share::<Self>(with).await
    }
}

async fn share<T: grano::Interface>(with: String) -> Result<Ticket> {
    Ok(Peer::current().unwrap().mint::<T>("it").label(with).under(&grano::access()?).await?.into_ticket())
}

async fn mint<T: grano::Interface>(host: &Peer, label: &str) -> Result<Ticket> {
    Ok(host.mint::<T>("it").label(label).outright().await?.into_ticket())
}

struct World {
    network: Network,
    nodes: Vec<Node>,
    client: Peer,
}

impl World {
    /// With Dave and Carol.
    async fn new(shows: bool) -> Result<(Self, Peer, Peer)> {
        let network = Network::new();
        let mut world = Self { client: network.peer().await, network, nodes: Vec::new() };
        let (dave, carol) = (world.tenant(false).await?, world.tenant(shows).await?);
        keep(&carol, &mint::<Memo>(&dave, "Carol").await?).await?;
        Ok((world, dave, carol))
    }

    async fn tenant(&mut self, shows: bool) -> Result<Peer> {
        let builder = Node::builder().temporary().saved::<Memo>().saved::<Binder>();
        let builder = builder.restore_with(|peer: Peer, _| async move { peer.load("it").await.map(Viewer) });
        let builder = builder.allow_saved_refs::<Memo>().allow_saved_refs::<Binder>();
        let node = self
            .network
            .node(if shows { NodeBuilder::show_holders::<Binder>(builder) } else { builder })
            .await?;
        let peer = node.peer("owner").await?;
        peer.create("it", Memo).await?;
        peer.create("it", Binder::default()).await?;
        self.nodes.push(node);
        Ok(peer)
    }

    /// The memo at the end of that many binders.
    fn fetch(&self, binder: &Ticket, depth: usize) -> Ref<Memo> {
        let first = |item: Ref<Any>, _| item.cast::<Binder>().first().into_ref();
        (0..depth).fold(self.client.open::<Any>(binder).into_ref(), first).cast()
    }
}

async fn keep(owner: &Peer, ticket: &Ticket) -> Result<()> {
    owner.load::<Binder>("it").await?.put(owner.open::<Any>(ticket)).await
}

/// Each ticket's label and each saved reference, with a `?` if there may be more behind it, after how it gets there.
async fn holders(owner: &Peer) -> Result<Vec<String>> {
    fn name(all: &[Holder], id: GrantId) -> String {
        let it = all.iter().find(|it| it.share.id == id).unwrap();
        match (it.saved_by, it.through) {
            (Some(_), _) => name(all, it.share.parents[0]) + if it.may_hide_others { "/?" } else { "/" },
            (None, through) => through.map(|id| name(all, id)).unwrap_or_default() + &it.share.label,
        }
    }
    let all = owner.load::<Memo>("it").await?.who().await?;
    let mut names: Vec<_> = all.iter().map(|it| name(&all, it.share.id)).collect();
    names.sort();
    Ok(names)
}

#[tokio::test(start_paused = true)]
async fn a_method_sees_every_grant_that_its_call_came_through() -> Result<()> {
    let (mut world, _dave, carol) = World::new(true).await?;
    let alice = mint::<Binder>(&carol, "Alice").await?;
    assert_eq!(world.fetch(&alice, 1).path().await?, ["Carol", "Alice"]);

    let erin = world.tenant(true).await?;
    keep(&erin, &world.client.open::<Binder>(&alice).share("Erin").await?).await?;
    let memo = world.fetch(&mint::<Binder>(&erin, "Frank").await?, 2);
    assert_eq!(memo.path().await?, ["Carol", "Alice", "Erin", "Frank"]);
    let gina = world.fetch(&memo.share("Gina").await?, 0);
    assert_eq!(gina.path().await?, ["Carol", "Alice", "Erin", "Frank", "Gina"]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_guest_revokes_what_she_and_her_guests_have_shared_and_nothing_else() -> Result<()> {
    let (world, dave, carol) = World::new(false).await?;
    let (alice, other) = (mint::<Binder>(&carol, "Alice").await?, mint::<Binder>(&carol, "Other").await?);
    let bob = world.client.open::<Binder>(&alice).share("Bob").await?;
    let carols = carol.load::<Binder>("it").await?.first().into_ref().cast::<Memo>();
    let memos = [
        carols,
        world.fetch(&alice, 1),
        world.fetch(&bob, 1),
        world.fetch(&other, 1),
        dave.load("it").await?,
    ];
    let root = dave.grants().await?[0].id;
    for (revoker, may_revoke) in [&[0, 1, 2, 3][..], &[1, 2], &[2], &[3], &[]].into_iter().enumerate() {
        for (sharer, memo) in memos.iter().enumerate() {
            let ticket = memo.share("somebody").await?;
            let is_revoked = memos[revoker].unshare(ticket.grant_id()).await?;
            assert_eq!(is_revoked, may_revoke.contains(&sharer), "{revoker} revoking for {sharer}");
            assert_eq!(world.client.open::<Memo>(&ticket).await.is_err(), is_revoked);
        }
        assert!(!memos[revoker].unshare(root).await?);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_chain_that_leaves_a_tenant_and_comes_back_is_whole_after_a_move() -> Result<()> {
    let (world, ..) = World::new(true).await?;
    let fleet = Fleet { seeds: world.nodes.iter().map(Node::contact).collect(), nodes: Vec::new() };
    world.nodes.iter().for_each(|node| node.set_fleet(fleet.clone()));
    let (erin, ida) = (world.nodes[0].peer("erin").await?, world.nodes[0].peer("ida").await?);
    erin.create("it", Memo).await?;
    erin.create("it", Binder::default()).await?;
    ida.create("it", Binder::default()).await?;
    keep(&erin, &mint::<Binder>(&ida, "Erin").await?).await?;
    keep(&ida, &mint::<Memo>(&erin, "Ida").await?).await?;
    let alice = mint::<Binder>(&erin, "Alice").await?;
    let bob = world.client.open::<Binder>(&alice).share("Bob").await?;
    let frank = world.fetch(&bob, 1).cast::<Binder>().share("Frank").await?;
    let gina = world.fetch(&frank, 1).share("Gina").await?;
    let path = async || world.fetch(&gina, 0).path().await.map(BTreeSet::from_iter);

    world.nodes[0].move_peer(&ida, world.nodes[1].key()).await?;
    assert_eq!(Vec::from_iter(path().await?), ["Alice", "Bob", "Erin", "Frank", "Gina", "Ida"]);
    let other = mint::<Binder>(&erin, "Other").await?;
    assert!(!world.fetch(&other, 2).unshare(gina.grant_id()).await?);
    assert!(world.fetch(&alice, 2).unshare(gina.grant_id()).await?);
    assert_eq!(path().await.unwrap_err().kind(), ErrorKind::Refused);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn an_owner_lists_holders_through_folders_that_hold_each_other() -> Result<()> {
    let (mut world, dave, carol) = World::new(true).await?;
    let erin = world.tenant(true).await?;
    mint::<Viewer>(&dave, "Viewer").await?;
    let (alice, erins) = (mint::<Binder>(&carol, "Alice").await?, mint::<Binder>(&carol, "Erin").await?);
    keep(&erin, &erins).await?;
    keep(&carol, &mint::<Binder>(&erin, "Back").await?).await?;
    let near = ["Carol", "Carol/", "Carol/Alice", "Carol/Erin"];
    assert_eq!(
        holders(&dave).await?,
        [near, ["Carol/Erin/", "Carol/Erin/Back", "Carol/Erin/Back/", "Viewer"]].concat()
    );

    world.network.isolate(&erin);
    assert_eq!(holders(&dave).await?, [&near[..], &["Carol/Erin/?", "Viewer"]].concat());
    world.network.heal();
    tokio::time::sleep(Duration::from_secs(20)).await;
    carol.revoke(erins.grant_id()).await?;
    assert_eq!(holders(&dave).await?, ["Carol", "Carol/", "Carol/Alice", "Viewer"]);

    // A saved reference has no gate to close, so no revocation may claim to have ended it.
    let saved =
        dave.holders::<Memo>("it").await?.into_iter().find(|it| it.saved_by == Some(carol.key())).unwrap();
    assert!(!dave.revoke(saved.share.id).await?);
    assert!(dave.revoke(saved.share.parents[0]).await?);
    assert_eq!(world.fetch(&alice, 1).path().await.unwrap_err().kind(), ErrorKind::Revoked);
    assert_eq!(holders(&dave).await?, ["Viewer"]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_tenant_tells_no_label_unless_its_node_shows_that_type() -> Result<()> {
    let (world, dave, carol) = World::new(false).await?;
    let alice = mint::<Binder>(&carol, "Alice").await?;
    assert_eq!(world.fetch(&alice, 1).path().await?, ["Carol", ""]);
    assert_eq!(holders(&dave).await?, ["Carol", "Carol/?"]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn so_it_is_for_tenants_of_one_ledger() -> Result<()> {
    let (world, dave, _) = World::new(false).await?;
    let neighbour = world.nodes[0].peer("neighbour").await?;
    neighbour.create("it", Binder::default()).await?;
    keep(&neighbour, &mint::<Memo>(&dave, "Neighbour").await?).await?;
    let guest = world.fetch(&mint::<Binder>(&neighbour, "Guest").await?, 1);
    assert_eq!(guest.path().await?, ["Neighbour", ""]);
    assert_eq!(holders(&dave).await?, ["Carol", "Carol/?", "Neighbour", "Neighbour/?"]);

    let hosts =
        neighbour.load::<Binder>("it").await?.first().into_ref().cast::<Memo>().share("somebody").await?;
    assert!(!guest.unshare(hosts.grant_id()).await?);
    assert!(guest.unshare(guest.share("somebody").await?.grant_id()).await?);
    Ok(())
}

/// Its key is `GUEST@MEMO`, or a binder's.
#[derive(Trace)]
struct Role(Ref<Any>);

#[grano::object]
impl Role {}

async fn host_of_roles(builder: NodeBuilder) -> Result<(Node, Peer)> {
    let role = |peer: Peer, key: String| async move {
        Result::<_>::Ok(Role(match key.split_once('@') {
            Some(("faulty", _)) => return Err(grano::Error::failed("as asked")),
            Some(("counter", memo)) if peer.holders::<Memo>(memo).await?.len() != 1 => {
                panic!("it lacks this one")
            }
            Some((_, memo)) => peer.load::<Memo>(memo).await?.cast(),
            None => peer.load::<Binder>(&key).await?.cast(),
        }))
    };
    let node = builder.temporary().saved::<Memo>().saved::<Binder>().restore_with(role).start().await?;
    let carol = node.peer("carol").await?;
    carol.create("it", Memo).await?;
    Ok((node, carol))
}

#[tokio::test]
async fn a_facets_ticket_is_listed_before_it_is_opened() -> Result<()> {
    let (_node, carol) = host_of_roles(Node::builder()).await?;
    carol.create("other", Memo).await?;
    for key in ["bob@it", "erin@other", "frank@none"] {
        carol.mint::<Role>(key).label(key).outright().await?;
    }
    for _ in 0..2 {
        assert_eq!(holders(&carol).await?, ["bob@it"]);
    }
    // Nobody can tell where this one leads.
    let unknown = carol.mint::<Role>("faulty@it").outright().await?;
    assert!(holders(&carol).await.unwrap_err().message().contains("faulty@it"));
    carol.revoke(unknown.id()).await?;
    assert_eq!(holders(&carol).await?, ["bob@it"]);
    Ok(())
}

#[tokio::test]
async fn a_facet_that_is_named_after_an_object_is_listed_though_it_has_yet_to_load_it() -> Result<()> {
    let (_node, carol) = host_of_roles(Node::builder().facet_of::<Role, Memo>()).await?;
    carol.create("it", Binder::default()).await?;
    carol.mint::<Role>("it").label("bob").outright().await?;
    assert_eq!(holders(&carol).await?, ["bob"]);
    Ok(())
}

#[tokio::test]
async fn the_facet_of_a_namesake_is_no_holder() -> Result<()> {
    let (_node, carol) = host_of_roles(Node::builder().facet_of::<Role, Binder>()).await?;
    carol.create("it", Binder::default()).await?;
    let grant = carol.mint::<Role>("it").outright().await?;
    for _ in 0..2 {
        assert_eq!(carol.holders::<Memo>("it").await?, []);
        assert_eq!(carol.holders::<Binder>("it").await?[0].share.id, grant.id());
    }
    Ok(())
}

#[tokio::test]
async fn a_facet_of_a_facet_leads_where_that_one_does() -> Result<()> {
    let viewer = |peer: Peer, key: String| async move { peer.load(&key).await.map(Viewer) };
    let builder = Node::builder().restore_with(viewer).facet_of::<Role, Viewer>().facet_of::<Viewer, Memo>();
    let (_node, carol) = host_of_roles(builder).await?;
    carol.mint::<Role>("it/bob").label("bob").outright().await?;
    assert_eq!(holders(&carol).await?, ["bob"]);
    Ok(())
}

#[tokio::test]
async fn holders_does_not_guess_where_a_namesakes_facet_leads() -> Result<()> {
    let (_node, carol) = host_of_roles(Node::builder()).await?;
    carol.create("it", Binder::default()).await?;
    let grant = carol.mint::<Role>("it").outright().await?;
    for _ in 0..2 {
        let error = carol.holders::<Memo>("it").await.unwrap_err();
        assert!(error.kind() == ErrorKind::Invalid && error.message().contains("facet_of::<Role"), "{error}");
        // Its restore function loads this one.
        assert_eq!(carol.holders::<Binder>("it").await?[0].share.id, grant.id());
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_strangers_removed_tenant_is_marked_as_disowned() -> Result<()> {
    let (world, dave, carol) = World::new(true).await?;
    let is_disowned = async || {
        let holders = dave.holders::<Memo>("it").await?;
        Result::<_>::Ok(holders.iter().find(|it| it.saved_by == Some(carol.key())).map(|it| it.is_disowned))
    };
    assert_eq!(is_disowned().await?, Some(false));
    world.network.isolate(&carol);
    assert_eq!(is_disowned().await?, Some(false));
    world.network.heal();
    tokio::time::sleep(Duration::from_secs(20)).await;
    world.nodes[1].remove_peer("owner").await?;
    assert_eq!(is_disowned().await?, Some(true));
    Ok(())
}

#[tokio::test]
async fn a_restore_function_can_list_holders() -> Result<()> {
    let (_node, carol) = host_of_roles(Node::builder()).await?;
    let grant = carol.mint::<Role>("counter@it").outright().await?;
    carol.open::<Role>(grant.ticket()).await.map(drop)
}
