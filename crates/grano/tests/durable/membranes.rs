//! Revoking a grant ends the sharing, with objects that are written the obvious way.

use std::sync::Arc;
use std::time::Duration;

use grano::{
    Data, ErrorKind, Forward, Grant, GrantId, NodeBuilder, Peer, Ref, Reply, Result, This, Ticket, Trace,
    Unsaved,
};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::objects::{Tally, eventually};
use crate::sites::Cluster;
use crate::tickets::assert_refused;

pub fn register(builder: NodeBuilder) -> NodeBuilder {
    builder.saved::<Doc>().restore(|_: &str| Ok(Folder)).restore_with(View::restore)
}

fn host() -> Peer {
    Peer::current().unwrap()
}

struct Folder;

#[grano::object]
impl Folder {
    pub async fn doc(&self, name: String) -> Result<Ref<Doc>> {
        host().load(&name).await
    }
}

#[derive(Default, Data)]
struct Doc {
    lines: Vec<String>,
    listeners: Unsaved<Vec<Ref<Listener>>>,
}

#[grano::object]
impl Doc {
    pub fn read(&self) -> &[String] {
        &self.lines
    }

    pub fn append(&mut self, line: String) {
        self.listeners.retain(|listener| listener.oneway().appended(&line).is_ok());
        self.lines.push(line);
    }

    pub fn subscribe(&mut self, listener: Ref<Listener>) {
        self.listeners.push(listener);
    }

    pub async fn share(_: &This<Self>) -> Result<Ticket> {
        Ok(host().mint::<Doc>(&grano::key().unwrap()).under(&grano::access()?).await?.into_ticket())
    }

    pub fn share_read_only(&self) -> Reply<Ticket> {
        Reply::later(async {
            Ok(host().mint::<View>(&grano::key().unwrap()).under(&grano::access()?).await?.into_ticket())
        })
    }

    pub async fn give(_: &This<Self>) -> Result<Ticket> {
        Ok(host().mint::<Doc>(&grano::key().unwrap()).outright().await?.into_ticket())
    }

    pub fn fork(&self) -> Ref<Doc> {
        Ref::outright(&Ref::new(Doc { lines: self.lines.clone(), ..Doc::default() }))
    }

    pub fn who(&self) -> (Option<String>, Option<GrantId>) {
        (grano::key(), grano::grant())
    }
}

#[derive(Trace)]
struct View(Ref<Doc>);

#[grano::object]
impl View {
    async fn restore(peer: Peer, key: String) -> Result<Self> {
        peer.load(&key).await.map(Self)
    }

    pub fn read(&self) -> Forward<Vec<String>> {
        self.0.forward().read()
    }

    pub fn share(&self) -> Forward<Ticket> {
        self.0.forward().share_read_only()
    }

    pub fn subscribe(&self, listener: Ref<Listener>) -> Forward<()> {
        self.0.forward().subscribe(listener)
    }
}

#[derive(Clone, Default, Trace)]
struct Listener(#[trace(skip)] Arc<Mutex<Vec<String>>>);

#[grano::object]
impl Listener {
    pub fn appended(&self, line: String) {
        self.0.lock().push(line);
    }
}

impl Listener {
    async fn hears(&self, line: &str) {
        eventually("the listener hears", async || self.0.lock().iter().any(|it| it == line)).await;
    }

    fn heard(&self) -> Vec<String> {
        self.0.lock().clone()
    }
}

/// A live object, which needs no ledger, and which holds one on another node.
#[derive(Trace)]
struct Desk(Ref<Tally>, Ref<Doc>);

#[grano::object]
impl Desk {
    pub fn tally(&self) -> Ref<Tally> {
        self.0.clone()
    }

    pub fn doc(&self) -> Ref<Doc> {
        self.1.clone()
    }
}

/// What one editor has made of a ticket for the folder.
struct Shares {
    grant: Grant,
    /// Minted from a document that the folder returned.
    own: Ticket,
    /// For a read-only view, minted through `own` and given to Frank.
    franks: Ticket,
    /// Minted for Frank by the document, which his view called with no gate of his.
    graces: Ticket,
}

/// The references that come of those tickets.
struct Access {
    fetched: Ref<Doc>,
    reopened: Ref<Doc>,
    franks: Ref<View>,
    fork: Ref<Doc>,
    listener: Listener,
}

impl Shares {
    async fn make(carol: &Peer, editor: &Peer) -> Result<Self> {
        let grant = carol.mint::<Folder>("folder").outright().await?;
        let own = editor.open::<Folder>(grant.ticket()).doc("plan").share().await?;
        let franks = editor.open::<Doc>(&own).share_read_only().await?;
        let graces = editor.open::<View>(&franks).share().await?;
        Ok(Self { grant, own, franks, graces })
    }

    async fn open(&self, editor: &Peer) -> Result<Access> {
        let fetched = editor.open::<Folder>(self.grant.ticket()).doc("plan").await?;
        let (reopened, franks) =
            (editor.open::<Doc>(&self.own).await?, editor.open::<View>(&self.franks).await?);
        let listener = Listener::default();
        fetched.subscribe(editor.host(listener.clone())).await?;
        franks.subscribe(editor.host(listener.clone())).await?;
        Ok(Access { fork: fetched.fork().await?, fetched, reopened, franks, listener })
    }

    async fn assert_refused(&self, editor: &Peer) {
        for ticket in [self.grant.ticket(), &self.own, &self.franks, &self.graces] {
            assert_refused(editor, ticket).await;
        }
    }
}

/// Revokes Bob, and shows that he has lost everything but his fork, while Eve has lost nothing.
async fn revoke(carol: &Peer, editor: &Peer, bob: &Shares, eve: &Shares, round: &str) -> Result<()> {
    let (bobs, eves) = (bob.open(editor).await?, eve.open(editor).await?);
    let (before, after) = (format!("before {round}"), format!("after {round}"));
    bobs.fetched.append(&before).await?;
    eventually("both of Bob's listeners hear", async || bobs.listener.heard().len() == 2).await;

    carol.revoke(bob.grant.id()).await?;
    assert_eq!(bobs.fetched.append("sneaked in").await.unwrap_err().kind(), ErrorKind::Revoked);
    assert_eq!(bobs.fetched.share().await.unwrap_err().kind(), ErrorKind::Revoked);
    assert_eq!(bobs.reopened.read().await.unwrap_err().kind(), ErrorKind::Revoked);
    assert_eq!(bobs.franks.read().await.unwrap_err().kind(), ErrorKind::Revoked);
    bob.assert_refused(editor).await;
    assert_eq!(bobs.fork.append("mine").await, Ok(()));

    eves.reopened.append(&after).await?;
    eves.listener.hears(&after).await;
    assert!(eves.franks.read().await?.ends_with(&[before.clone(), after]));
    sleep(Duration::from_millis(200)).await;
    assert_eq!(bobs.listener.heard(), [before.clone(), before]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn revoking_ends_the_sharing_before_and_after_a_restart_and_a_takeover() -> Result<()> {
    let mut cluster = Cluster::on_sockets().await;
    let (editor, carol) = (cluster.alice.clone(), cluster.carol().await);
    carol.create("plan", Doc::default()).await?;
    let (eve, mut bobs) = (Shares::make(&carol, &editor).await?, Vec::new());
    for _ in 0..3 {
        bobs.push(Shares::make(&carol, &editor).await?);
    }
    revoke(&carol, &editor, &bobs[0], &eve, "the first").await?;

    for index in 0..3 {
        cluster.close(index).await;
    }
    for index in 0..3 {
        cluster.start(index).await;
    }
    cluster.await_home().await;
    bobs[0].assert_refused(&editor).await;
    revoke(&cluster.carol().await, &editor, &bobs[1], &eve, "a restart").await?;

    for keeper in [1, 2] {
        cluster.await_in_step(keeper).await;
    }
    cluster.close(0).await;
    revoke(&cluster.await_takeover().await, &editor, &bobs[2], &eve, "a takeover").await?;

    cluster.start(0).await;
    cluster.await_home().await;
    for bob in &bobs {
        bob.assert_refused(&editor).await;
    }
    assert_eq!(eve.open(&editor).await?.franks.read().await?.len(), 6);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_method_knows_its_key_and_the_grant_that_its_call_came_through() -> Result<()> {
    let cluster = Cluster::in_memory(true).await;
    let (bob, carol) = (&cluster.alice, cluster.carol().await);
    let (plan, key) = (carol.create("plan", Doc::default()).await?, Some("plan".to_owned()));
    let shares = Shares::make(&carol, bob).await?;
    let access = shares.open(bob).await?;
    assert_eq!(plan.who().await?, (key.clone(), None));
    assert_eq!(access.fetched.who().await?, (key.clone(), Some(shares.grant.id())));
    assert_eq!(access.reopened.who().await?, (key.clone(), Some(shares.own.grant_id())));
    assert_eq!(access.fork.who().await?, (None, None));
    let inbox = carol.mint::<Doc>("plan").first_contact().outright().await?;
    assert_eq!(bob.open::<Doc>(inbox.ticket()).who().await?, (key, Some(inbox.id())));
    Ok(())
}

/// Bob has a desk's ticket. Through it he has a third node's tally, and a subscription to a live document.
struct Visit {
    grant: Grant,
    tally: Ref<Tally>,
    listener: Listener,
}

impl Visit {
    async fn to(desk: &Ref<Desk>, carol: &Peer, bob: &Peer, is_first_contact: bool) -> Result<Self> {
        let mint = carol.mint_for(desk, "desk");
        let grant = if is_first_contact { mint.first_contact() } else { mint }.outright().await?;
        let (desk, listener) = (bob.open::<Desk>(grant.ticket()), Listener::default());
        desk.doc().subscribe(bob.host(listener.clone())).await?;
        Ok(Self { tally: desk.tally().await?, grant, listener })
    }
}

async fn desk_of(cluster: &Cluster, carol: &Peer) -> Result<(Ref<Desk>, Ref<Doc>)> {
    let (dave, doc) = (cluster.network().peer().await, carol.host(Doc::default()));
    let tally = grano::testing::give(&dave, &dave.host(Tally::default()), carol).await?;
    Ok((carol.host(Desk(tally, doc.clone())), doc))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_ticket_minted_at_another_peers_object_ends_with_the_grant() -> Result<()> {
    let cluster = Cluster::in_memory(true).await;
    let (bob, carol) = (&cluster.alice, cluster.carol().await);
    let elsewhere = cluster.network().node(register(grano::Node::builder()).temporary()).await?;
    for (node, key) in [(cluster.node(0), "neighbour"), (&elsewhere, "stranger")] {
        let dave = node.peer("dave").await?;
        let daves = grano::testing::give(&dave, &dave.create("plan", Doc::default()).await?, &carol).await?;
        let desk = carol.host(Desk(carol.host(Tally::default()), daves.clone()));
        let grant = carol.mint_for(&desk, key).outright().await?;
        let doc = bob.open::<Desk>(grant.ticket()).doc().await?;
        let (tickets, gift) = ([doc.share().await, doc.share_read_only().await], doc.give().await?);
        carol.revoke(grant.id()).await?;
        for ticket in tickets {
            assert_refused(bob, &ticket?).await;
        }
        bob.open::<Doc>(&gift).read().await?;
        bob.open::<Doc>(&daves.share().await?).read().await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_deposed_home_neither_shares_nor_tells_a_listener() -> Result<()> {
    let cluster = Cluster::in_memory(true).await;
    let (bob, carol) = (&cluster.alice, cluster.carol().await);
    let (desk, doc) = desk_of(&cluster, &carol).await?;
    let shared = Visit::to(&desk, &carol, bob, false).await?;
    let introduced = Visit::to(&desk, &carol, bob, true).await?;
    assert_eq!(shared.tally.add().await?, 1);

    for keeper in [1, 2] {
        cluster.network().cut(cluster.node(0), cluster.node(keeper));
    }
    cluster.await_takeover().await.revoke(shared.grant.id()).await?;
    let late = shared.tally.add();
    doc.append("secret").await?;
    introduced.listener.hears("secret").await;
    assert_eq!(introduced.tally.add().await?, 2, "first contact ties nothing to the ledger");

    cluster.network().heal();
    assert!(late.await.is_err());
    cluster.await_home().await;
    assert!(shared.tally.add().await.is_err());
    assert_eq!((introduced.tally.add().await?, shared.listener.heard()), (3, Vec::new()));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lease_that_lapses_and_returns_only_delays_what_is_behind_a_grant() -> Result<()> {
    let cluster = Cluster::in_memory(true).await;
    let (bob, carol) = (&cluster.alice, cluster.carol().await);
    let (desk, doc) = desk_of(&cluster, &carol).await?;
    let shared = Visit::to(&desk, &carol, bob, false).await?;

    for keeper in [1, 2] {
        cluster.network().isolate(cluster.node(keeper));
    }
    sleep(Duration::from_millis(2700)).await;
    let adds = [shared.tally.add(), shared.tally.add()];
    doc.append("one").await?;
    doc.append("two").await?;
    sleep(Duration::from_millis(200)).await;
    assert_eq!(shared.listener.heard(), [""; 0]);

    cluster.network().heal();
    assert_eq!(futures_util::future::try_join_all(adds).await?, [1, 2]);
    doc.append("three").await?;
    shared.listener.hears("three").await;
    assert_eq!(shared.listener.heard(), ["one", "two", "three"]);
    Ok(())
}
