//! References that saved objects hold.
//!
//! Dave's paper is in Carol's drawer, which she shares with Alice.

use std::time::Duration;

use grano::testing::{Network, give};
use grano::{
    Any, Data, Error, ErrorKind, GrantId, Node, NodeBuilder, Peer, Promise, Quotas, Ref, Reply, Result,
    SavedRef, Table, This, Ticket, Trace, Value,
};
use tokio::time::sleep;

use crate::objects::eventually;
use crate::sites::{Cluster, Site};
use crate::tickets::assert_refused;

#[derive(Default, Data)]
pub struct Paper(u32);

#[grano::object]
impl Paper {
    pub fn edit(&mut self) -> u32 {
        self.0 += 1;
        self.0
    }

    pub fn edit_and_hang(&mut self) -> Reply<()> {
        self.0 += 1;
        Reply::later(std::future::pending())
    }

    pub fn read(&self) -> u32 {
        self.0
    }

    pub fn whose(&self) -> Option<GrantId> {
        grano::grant()
    }

    pub async fn share(_: &This<Self>) -> Result<Ticket> {
        let (host, key) = (Peer::current().unwrap(), grano::key().unwrap());
        Ok(host.mint::<Paper>(&key).under(&grano::access()?).await?.into_ticket())
    }
}

#[derive(Default, Data)]
pub struct Drawer {
    items: Table<String, SavedRef<Any>>,
    favourite: Option<SavedRef<Any>>,
}

#[grano::object]
impl Drawer {
    async fn keep(this: &This<Self>, name: String, item: Ref<Any>) -> Result<()> {
        let item = Ref::save(&item).await?;
        this.update(|drawer| _ = drawer.items.insert(name, item)).await
    }

    pub async fn put(this: &This<Self>, name: String, item: Ref<Any>) -> Result<()> {
        Self::keep(this, name, Ref::outright(&item)).await
    }

    /// It ends with the caller's access.
    pub async fn lend(this: &This<Self>, name: String, item: Ref<Any>) -> Result<()> {
        Self::keep(this, name, item).await
    }

    pub fn get(&self, name: String) -> Result<Promise<Any>, &str> {
        self.items.get(&name).map(SavedRef::get).ok_or("no such item")
    }

    pub fn all(&self) -> &Table<String, SavedRef<Any>> {
        &self.items
    }

    pub fn take(&mut self, name: String) -> Result<Promise<Any>, &str> {
        self.items.remove(&name).map(|item| item.get()).ok_or("no such item")
    }

    pub fn favour(&mut self, name: Option<String>) {
        self.favourite = name.and_then(|name| self.items.get(&name).cloned());
    }

    pub fn clear_and_panic(&mut self) {
        *self = Self::default();
        panic!("as asked");
    }

    /// The drawer's own call.
    pub fn edit(&self, name: String) -> Reply<u32> {
        Reply::later(paper(self.items.get(&name).unwrap().get()).edit())
    }

    pub fn plant(&mut self, item: SavedRef<Any>) {
        self.favourite = Some(item);
    }
}

fn paper(item: Promise<Any>) -> Ref<Paper> {
    item.into_ref().cast()
}

fn any<T>(item: &Ref<T>) -> Ref<Any> {
    item.clone().cast()
}

pub fn register(builder: NodeBuilder) -> NodeBuilder {
    builder.saved::<Paper>().saved::<Drawer>().allow_saved_refs::<Paper>().allow_saved_refs::<Drawer>()
}

/// A tenant whose node has no keepers.
struct Home {
    site: Site,
    node: Node,
    peer: Peer,
}

impl Home {
    /// Its quota is three descendants, so that a test can count them.
    async fn new(network: &Network) -> Result<Self> {
        Self::on(network, Site::new()).await
    }

    async fn on(network: &Network, site: Site) -> Result<Self> {
        let node =
            network.node(site.builder().quotas(Quotas { descendants: 3, ..Quotas::default() })).await?;
        Ok(Self { peer: node.peer("owner").await?, site, node })
    }

    async fn restart(self, network: &Network) -> Result<Self> {
        self.node.close().await;
        Self::on(network, self.site).await
    }

    async fn paper(&self, key: &str) -> Result<Ticket> {
        self.peer.create(key, Paper(0)).await?;
        Ok(self.peer.mint::<Paper>(key).outright().await?.into_ticket())
    }

    async fn drawer(&self, key: &str) -> Result<Ticket> {
        drawer_of(&self.peer, key).await
    }

    /// How many saved references there are under a ticket, by the room that its quota has left.
    async fn saved_under(&self, ticket: &Ticket) -> Result<usize> {
        let (paper, mut children) = (self.peer.open::<Paper>(ticket).await?, Vec::new());
        while let Ok(child) = paper.share().await {
            children.push(child);
        }
        for child in &children {
            self.peer.revoke(child.grant_id()).await?;
        }
        Ok(3 - children.len())
    }

    async fn await_saved_under(&self, ticket: &Ticket, count: usize) {
        eventually("it is released", async || self.saved_under(ticket).await == Ok(count)).await;
    }
}

async fn drawer_of(owner: &Peer, key: &str) -> Result<Ticket> {
    owner.create(key, Drawer::default()).await?;
    Ok(owner.mint::<Drawer>(key).outright().await?.into_ticket())
}

async fn two_homes() -> Result<(Network, Home, Home, Peer)> {
    let network = Network::new();
    let (carol, dave, alice) = (Home::new(&network).await?, Home::new(&network).await?, network.peer().await);
    Ok((network, carol, dave, alice))
}

/// Longer than a round of releases.
const A_ROUND: Duration = Duration::from_secs(7);

#[track_caller]
fn assert_kind<T: std::fmt::Debug>(result: Result<T>, kind: ErrorKind) {
    assert_eq!(result.as_ref().err().map(Error::kind), Some(kind), "{result:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_saved_reference_outlasts_restarts_of_both_sides_and_ends_with_its_grant() -> Result<()> {
    let (network, mut carol, mut dave, alice) = two_homes().await?;
    let (drawer, plan) = (carol.drawer("drawer").await?, dave.paper("plan").await?);
    let drawer = || alice.open::<Drawer>(&drawer);
    drawer().put("plan", alice.open::<Any>(&plan)).await?;
    assert_eq!(drawer().edit("plan").await?, 1);

    dave = dave.restart(&network).await?;
    eventually("it reopens", async || paper(drawer().get("plan")).read().await == Ok(1)).await;
    carol = carol.restart(&network).await?;
    let fetched = paper(drawer().get("plan"));
    assert_eq!((fetched.edit().await?, fetched.whose().await?), (2, Some(plan.grant_id())));
    assert_eq!(dave.peer.grants().await?.len(), 1);

    dave.peer.revoke(plan.grant_id()).await?;
    assert_kind(fetched.edit().await, ErrorKind::Revoked);
    assert_kind(paper(drawer().get("plan")).edit().await, ErrorKind::Revoked);
    let (_carol, dave) = (carol.restart(&network).await?, dave.restart(&network).await?);
    assert_kind(paper(drawer().get("plan")).edit().await, ErrorKind::Revoked);
    assert_eq!(dave.peer.load::<Paper>("plan").await?.read().await?, 2);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_saved_reference_works_at_a_keeper_on_either_side_and_repeats_no_call() -> Result<()> {
    let mut cluster = Cluster::in_memory(true).await;
    let (carol, dave, alice) =
        (cluster.carol().await, Home::new(cluster.network()).await?, cluster.alice.clone());
    carol.create("own", Paper(0)).await?;
    let (carols, own) = (drawer_of(&carol, "drawer").await?, carol.mint::<Paper>("own").outright().await?);
    let (daves, plan) = (dave.drawer("drawer").await?, dave.paper("plan").await?);
    alice.open::<Drawer>(&carols).put("plan", alice.open::<Any>(&plan)).await?;
    let daves = alice.open::<Drawer>(&daves).await?;
    daves.put("carol's", alice.open::<Any>(own.ticket())).await?;
    let held = paper(daves.get("carol's"));
    let hanging = held.edit_and_hang();
    assert_eq!(held.read().await?, 1);

    cluster.close(0).await;
    let carol = cluster.await_takeover().await;
    assert_kind(hanging.await, ErrorKind::OutcomeUnknown);
    assert_eq!(alice.open::<Drawer>(&carols).edit("plan").await?, 1);
    eventually("it reopens", async || paper(daves.get("carol's")).read().await.is_ok()).await;
    assert_eq!(daves.edit("carol's").await?, 2);

    drop(alice.open::<Drawer>(&carols).take("plan").await?);
    dave.await_saved_under(&plan, 0).await;
    carol.revoke(own.id()).await?;
    assert_kind(paper(daves.get("carol's")).edit().await, ErrorKind::Revoked);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_save_that_meets_a_takeover_fails_as_a_break() -> Result<()> {
    let cluster = Cluster::in_memory(true).await;
    let (carol, dave) = (cluster.carol().await, Home::new(cluster.network()).await?);
    carol.create("plan", Paper(0)).await?;
    let plan = dave.peer.open::<Paper>(carol.mint::<Paper>("plan").outright().await?.ticket()).await?;
    plan.edit().await?;

    cluster.network().pause(cluster.node(0));
    let (saved, ()) = tokio::join!(Ref::save(&plan), async {
        cluster.await_takeover().await;
        cluster.network().heal();
    });
    let error = saved.map(drop).unwrap_err();
    assert!(error.is_broken(), "{error}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_is_taken_out_during_its_hosts_takeover_is_not_released_before_it_has_opened() -> Result<()> {
    let mut cluster = Cluster::in_memory(true).await;
    let (carol, mut holders) = (cluster.carol().await, Vec::new());
    carol.create("plan", Paper(0)).await?;
    let plan = carol.mint::<Paper>("plan").outright().await?;
    for _ in 0..5 {
        let home = Home::new(cluster.network()).await?;
        let drawer = home.peer.create("drawer", Drawer::default()).await?;
        for name in 0..6 {
            drawer.put(name.to_string(), home.peer.open::<Any>(plan.ticket())).await?;
        }
        holders.push((home, drawer));
    }

    cluster.close(0).await;
    let mut taken = Vec::new();
    for name in 0..6 {
        taken.extend(holders.iter().map(|(_, drawer)| paper(drawer.take(name.to_string()))));
        // So that their searches ask the keeper at every point between two tries of a release.
        sleep(Duration::from_millis(50)).await;
    }
    for paper in taken {
        paper.edit().await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn it_opens_again_after_a_break_that_ends_no_link() -> Result<()> {
    let cluster = Cluster::in_memory(true).await;
    let (carol, dave) = (cluster.carol().await, Home::new(cluster.network()).await?);
    carol.create("plan", Paper(0)).await?;
    let plan = carol.mint::<Paper>("plan").outright().await?;
    let saved = Ref::save(&dave.peer.open::<Paper>(plan.ticket()).await?).await?;
    assert_eq!(saved.get().edit().await?, 1);

    cluster.node(0).drain().await?;
    eventually("it reopens", async || saved.get().read().await == Ok(1)).await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn it_opens_again_with_its_ticket_once_the_hosts_clock_has_been_put_right() -> Result<()> {
    let (network, carol, dave, _) = two_homes().await?;
    let (hour, date) = (Duration::from_secs(3600), network.date(&dave.node));
    dave.peer.create("plan", Paper(0)).await?;
    let plan = dave.peer.mint::<Paper>("plan").outright().expires_in(hour).await?;
    let saved = Ref::save(&carol.peer.open::<Paper>(plan.ticket()).await?).await?;
    saved.get().read().await?;

    network.set_date(&dave.node, date + 2 * hour);
    eventually("it expires", async || saved.get().read().await.is_err()).await;
    network.set_date(&dave.node, date);
    eventually("it reopens", async || saved.get().read().await.is_ok()).await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_came_out_of_another_tenants_share_is_saved_with_that_gate() -> Result<()> {
    let (network, carol, mut dave, alice) = two_homes().await?;
    let mut erin = Home::new(&network).await?;
    let (shared, hers, plan) = (carol.drawer("a").await?, erin.drawer("b").await?, dave.paper("plan").await?);
    alice.open::<Drawer>(&shared).put("plan", alice.open::<Any>(&plan)).await?;
    alice.open::<Drawer>(&hers).put("copy", alice.open::<Drawer>(&shared).get("plan")).await?;
    let bobs = paper(alice.open::<Drawer>(&hers).get("copy")).share().await?;
    (erin, dave) = (erin.restart(&network).await?, dave.restart(&network).await?);
    let copy = || paper(alice.open::<Drawer>(&hers).get("copy"));
    let held = copy();
    assert_eq!((held.edit().await?, alice.open::<Paper>(&bobs).edit().await?), (1, 2));

    carol.peer.revoke(shared.grant_id()).await?;
    assert_kind(held.edit().await, ErrorKind::Revoked);
    let _restarted = (erin.restart(&network).await?, dave.restart(&network).await?);
    assert_kind(copy().edit().await, ErrorKind::Revoked);
    assert_refused(&alice, &bobs).await;
    let own = carol.peer.load::<Drawer>("a").await?;
    eventually("Carol's reopens", async || own.edit("plan").await == Ok(3)).await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_guard_is_saved_too_and_only_outright_leaves_it_off() -> Result<()> {
    let (network, mut carol, dave, alice) = two_homes().await?;
    let (drawer, plan) = (carol.drawer("drawer").await?, dave.paper("plan").await?);
    let (hers, item) = (alice.open::<Drawer>(&drawer).await?, alice.open::<Any>(&plan).await?);
    hers.lend("lent", &item).await?;
    hers.put("given", &item).await?;
    carol = carol.restart(&network).await?;
    let own = carol.peer.load::<Drawer>("drawer").await?;
    assert_eq!(own.edit("lent").await?, 1);
    // Saving it again, even outright, takes nothing off.
    own.put("again", own.get("lent")).await?;

    carol.peer.revoke(drawer.grant_id()).await?;
    for _ in 0..2 {
        let own = carol.peer.load::<Drawer>("drawer").await?;
        for name in ["lent", "again"] {
            assert!(own.edit(name).await.is_err(), "{name}");
            assert_kind(paper(own.get(name)).edit().await, ErrorKind::Revoked);
        }
        own.edit("given").await?;
        carol = carol.restart(&network).await?;
    }
    assert_eq!(item.cast::<Paper>().read().await?, 3);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_holder_cannot_hold_a_put_back_until_after_her_revocation() -> Result<()> {
    let (network, carol, dave, _) = two_homes().await?;
    let erin = Home::new(&network).await?;
    let (drawer, plan) = (carol.drawer("drawer").await?, dave.paper("plan").await?);
    let (hers, memo) =
        (erin.peer.open::<Drawer>(&drawer).await?, any(&erin.peer.create("memo", Paper(0)).await?));
    // One waits for a promise, and the others for a host that is slow to answer.
    let (promised, resolver) = Promise::<Any>::pending();
    network.mute(&carol.node, &erin.node);
    hers.oneway().put("promised", promised)?;
    hers.oneway().put("given", &memo)?;
    hers.oneway().lend("lent", &memo)?;
    sleep(Duration::from_secs(1)).await;

    carol.peer.revoke(drawer.grant_id()).await?;
    let (own, names) = (carol.peer.load::<Drawer>("drawer").await?, ["promised", "given", "lent"]);
    for name in names {
        own.put(name, carol.peer.open::<Any>(&plan)).await?;
    }
    network.heal();
    resolver.resolve(Ok(memo));
    sleep(Duration::from_secs(3)).await;
    let mut whose = Vec::new();
    for name in names {
        whose.push(paper(own.get(name)).whose().await);
    }
    assert_eq!(whose, names.map(|_| Ok(Some(plan.grant_id()))));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_move_within_a_drawer_ties_nothing_to_the_mover_and_one_to_another_is_refused() -> Result<()> {
    let (network, mut carol, dave, alice) = two_homes().await?;
    let (drawer, plan) = (carol.drawer("drawer").await?, dave.paper("plan").await?);
    let own = carol.peer.load::<Drawer>("drawer").await?;
    own.put("draft", carol.peer.open::<Any>(&plan)).await?;
    own.put("inner", any(&carol.peer.create("inner", Drawer::default()).await?)).await?;
    let hers = alice.open::<Drawer>(&drawer).await?;
    hers.lend("final", hers.take("draft").await?).await?;
    let inner = hers.get("inner").await?.cast::<Drawer>();
    let error = inner.put("stolen", hers.get("final").await?).await.unwrap_err();
    assert!(error.message().contains("only borrowed"), "{error}");

    dave.await_saved_under(&plan, 1).await;
    carol.peer.revoke(drawer.grant_id()).await?;
    carol = carol.restart(&network).await?;
    assert_eq!(carol.peer.load::<Drawer>("drawer").await?.edit("final").await?, 1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn it_is_released_only_when_no_record_and_no_handle_has_it_and_copies_go_on() -> Result<()> {
    let (network, mut carol, dave, _) = two_homes().await?;
    let plan = dave.paper("plan").await?;
    let handle = Ref::save(&carol.peer.open::<Any>(&plan).await?).await?;
    sleep(A_ROUND).await;
    assert_eq!(paper(handle.get()).edit().await?, 1);
    let items = Table::from_iter([("plan".to_owned(), handle.clone())]);
    carol.peer.create("one", Drawer { items, favourite: None }).await?;
    carol.peer.create("other", Drawer { favourite: Some(handle), ..Drawer::default() }).await?;

    carol = carol.restart(&network).await?;
    let one = carol.peer.load::<Drawer>("one").await?;
    assert!(one.clear_and_panic().await.is_err());
    one.favour(Some("plan".to_owned())).await?;
    let taken = paper(one.take("plan"));
    assert!(carol.peer.delete::<Drawer>("other").await?);
    // The term's first round looks at every row, also this one.
    let in_hand = Ref::save(&taken).await?;
    sleep(A_ROUND).await;
    assert_eq!(dave.saved_under(&plan).await?, 2);

    drop(in_hand);
    one.favour(None::<String>).await?;
    dave.await_saved_under(&plan, 0).await;
    assert_eq!(taken.edit().await?, 2);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_crash_or_a_silent_host_only_puts_a_release_off() -> Result<()> {
    let (network, carol, dave, _) = two_homes().await?;
    let plan = dave.paper("plan").await?;
    let item = carol.peer.open::<Any>(&plan).await?;
    let _never_stored = Ref::save(&item).await?;
    for key in ["emptied", "deleted"] {
        carol.peer.create(key, Drawer::default()).await?.put("plan", &item).await?;
    }
    assert!(Ref::save(&item).await.unwrap_err().message().contains("`descendants`"));

    network.cut(&carol.node, &dave.node);
    drop(carol.peer.load::<Drawer>("emptied").await?.take("plan"));
    carol.peer.delete::<Drawer>("deleted").await?;
    let _carol = carol.restart(&network).await?;
    sleep(A_ROUND).await;
    assert_eq!(dave.saved_under(&plan).await?, 3);
    network.heal();
    dave.await_saved_under(&plan, 0).await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_deletion_releases_what_the_object_held_and_ends_what_was_saved_of_it() -> Result<()> {
    let (network, mut carol, dave, _) = two_homes().await?;
    let (plan, memo) = (dave.paper("plan").await?, dave.peer.create("memo", Paper(0)).await?);
    let drawer = carol.peer.create("drawer", Drawer::default()).await?;
    drawer.put("plan", carol.peer.open::<Any>(&plan)).await?;
    drawer.put("memo", give(&dave.peer, &any(&memo), &carol.peer).await?).await?;
    dave.peer.delete::<Paper>("memo").await?;
    assert_kind(paper(drawer.get("memo")).edit().await, ErrorKind::Revoked);

    // It is not in memory, and the term's first look at all rows is over.
    carol = carol.restart(&network).await?;
    sleep(A_ROUND).await;
    carol.peer.delete::<Drawer>("drawer").await?;
    dave.await_saved_under(&plan, 0).await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn in_a_message_it_is_a_live_reference_behind_the_callers_gate() -> Result<()> {
    let (_network, carol, dave, alice) = two_homes().await?;
    let (drawer, plan) = (carol.drawer("drawer").await?, dave.paper("plan").await?);
    let hers = alice.open::<Drawer>(&drawer).await?;
    hers.put("plan", alice.open::<Any>(&plan)).await?;
    let Value::Map(mut all) = any(&hers).call("all", &[]).await? else { panic!("it is no map") };
    let Some((_, Value::Ref(item))) = all.pop() else { panic!("it is no reference") };
    let error = any(&hers).call("plant", &[Value::Ref(item.clone())]).await.unwrap_err();
    assert!(error.message().contains("`Ref::save`"), "{error}");

    let item = item.cast::<Paper>();
    item.edit().await?;
    carol.peer.revoke(drawer.grant_id()).await?;
    assert_kind(item.edit().await, ErrorKind::Revoked);
    Ok(())
}

/// It stands in front of a paper. Restored by its key, it has the owner's own reference.
#[derive(Trace)]
struct Window(Ref<Paper>);

#[grano::object]
impl Window {
    pub async fn for_caller(&self) -> Result<Ref<Window>> {
        let window = Ref::new(Window(grano::this::<Self>().cast()));
        Peer::current().unwrap().mint_for(&window, "other").under(&grano::access()?).await?;
        Ok(Ref::outright(&window))
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_could_not_be_brought_back_as_it_is_is_not_saved() -> Result<()> {
    let (network, carol, dave, alice) = two_homes().await?;
    let refusal = async |item: Ref<Any>| {
        let error = Ref::save(&item).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::Invalid, "{error}");
        error.message().to_owned()
    };
    let own = dave.peer.create("plan", Paper(0)).await?;
    let given = async |from: &Peer, item: Ref<Any>| give(from, &item, &carol.peer).await;
    let (revocable, _revoker) = own.revocable()?;
    assert!(refusal(given(&dave.peer, any(&revocable)).await?).await.contains("only in memory"));
    assert!(refusal(given(&dave.peer, any(&dave.peer.host(Paper(0)))).await?).await.contains("by a key"));
    assert!(
        refusal(given(&alice, any(&alice.host(Paper(0)))).await?).await.contains("no tenant with a ledger")
    );
    let sheet = dave.peer.mint::<crate::parents::Sheet>("sheet").outright().await?;
    let closed_type = carol.peer.open(sheet.ticket()).await?;
    assert!(refusal(closed_type).await.contains("allow_saved_refs::<Sheet>"));
    assert!(refusal(alice.open(&dave.paper("memo").await?).await?).await.contains("transient"));

    let restore = |peer: Peer, _| async move { peer.load("plan").await.map(Window) };
    let builder = register(Node::builder()).temporary().restore_with(restore).allow_saved_refs::<Window>();
    let node = network.node(builder).await?;
    let erin = node.peer("erin").await?;
    erin.create("plan", Paper(0)).await?;
    let window = carol.peer.open::<Window>(erin.mint::<Window>("first").outright().await?.ticket()).await?;
    Ref::save(&window).await?;
    assert!(refusal(any(&window.for_caller().await?)).await.contains("by a key"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn another_peer_cannot_store_it() -> Result<()> {
    let (_network, carol, dave, _) = two_homes().await?;
    let favourite = Some(Ref::save(&carol.peer.open::<Any>(&dave.paper("plan").await?).await?).await?);
    let neighbour = carol.node.peer("neighbour").await?;
    let error = neighbour.create("drawer", Drawer { favourite, ..Drawer::default() }).await.unwrap_err();
    assert!(error.message().contains("another peer's"), "{error}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_closes_it_until_its_grant_or_all_are_reopened() -> Result<()> {
    let (network, carol, dave, _) = two_homes().await?;
    let (plan, memo) = (dave.paper("plan").await?, dave.peer.create("memo", Paper(0)).await?);
    let gated = Ref::save(&carol.peer.open::<Paper>(&plan).await?).await?;
    let outright = Ref::save(&give(&dave.peer, &memo, &carol.peer).await?).await?;
    dave.node.close().await;
    dave.site.copy_aside();
    dave.site.put_copy_back();
    let dave = Home::on(&network, dave.site).await?;

    let is_closed = async |saved: &SavedRef<Paper>| {
        saved.get().read().await.is_err_and(|error| error.message().contains("closed until"))
    };
    eventually("both are closed", async || is_closed(&gated).await && is_closed(&outright).await).await;
    dave.peer.reopen(plan.grant_id()).await?;
    assert!(gated.get().read().await.is_ok() && is_closed(&outright).await);
    dave.peer.reopen_all().await?;
    outright.get().read().await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn drawers_within_drawers_add_no_gates_however_deep() -> Result<()> {
    let (network, mut carol, dave, alice) = two_homes().await?;
    let mut item = carol.peer.open::<Any>(&dave.paper("plan").await?).await?;
    for level in 0..100 {
        let drawer = carol.peer.create(&level.to_string(), Drawer::default()).await?;
        drawer.put("next", item).await?;
        item = any(&drawer);
    }
    let top = carol.peer.mint::<Drawer>("99").outright().await?;
    carol = carol.restart(&network).await?;
    let mut item = alice.open::<Any>(top.ticket()).await?;
    for _ in 0..100 {
        item = item.cast::<Drawer>().get("next").await?;
    }
    let plan = item.cast::<Paper>();
    plan.edit().await?;
    carol.peer.revoke(top.id()).await?;
    assert_kind(plan.edit().await, ErrorKind::Revoked);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_host_that_never_answers_a_release_keeps_half_of_the_quota_for_a_month() -> Result<()> {
    let (network, site) = (Network::new(), Site::new());
    let node = network.node(site.builder().quotas(Quotas { saved_refs: 4, ..Quotas::default() })).await?;
    let (carol, dave) = (node.peer("carol").await?, Home::new(&network).await?);
    let own = carol.create("own", Paper(0)).await?;
    let room = async || {
        let mut saved = Vec::new();
        while saved.len() < 10 {
            match Ref::save(&own).await {
                Ok(reference) => saved.push(reference),
                refused => return (assert_kind(refused, ErrorKind::Overloaded), saved.len()).1,
            }
        }
        saved.len()
    };
    let mut his = Vec::new();
    for key in ["one", "two", "three", "four"] {
        his.push(Ref::save(&carol.open::<Paper>(&dave.paper(key).await?)).await?);
    }
    assert_eq!(room().await, 0);
    dave.node.close().await;
    drop(his);
    sleep(10 * A_ROUND).await;
    assert_eq!(room().await, 2);
    network.set_date(&node, network.date(&node) + Duration::from_secs(31 * 86_400));
    sleep(10 * A_ROUND).await;
    assert_eq!(room().await, 4);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_host_that_was_away_for_over_a_month_still_hears_of_a_release() -> Result<()> {
    let network = Network::new();
    let (carol, dave) = (Home::new(&network).await?, Home::new(&network).await?);
    let saved = Ref::save(&carol.peer.open::<Paper>(&dave.paper("plan").await?)).await?;
    network.isolate(&dave.node);
    drop(saved);
    sleep(10 * A_ROUND).await;
    network.set_date(&carol.node, network.date(&carol.node) + Duration::from_secs(31 * 86_400));
    sleep(10 * A_ROUND).await;
    network.heal();
    sleep(Duration::from_secs(3600)).await;
    assert!(dave.peer.holders::<Paper>("plan").await?.iter().all(|it| it.saved_by.is_none()));
    Ok(())
}
