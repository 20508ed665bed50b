//! A ticket whose parent is in another ledger.
//!
//! Dave's sheet is in a clip of Carol's, which she shares with Alice. Alice re-shares the sheet with Bob.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::join_all;
use grano::testing::{Network, give};
use grano::{
    ErrorKind, Forward, Grant, Node, NodeBuilder, Peer, Promise, Quotas, Ref, Result, Ticket, Trace,
};
use tokio::time::sleep;

use crate::objects::eventually;
use crate::sites::{Cluster, Site};
use crate::tickets::assert_refused;

/// How many writes each sheet has had, by its key.
static WRITES: Mutex<BTreeMap<String, u64>> = Mutex::new(BTreeMap::new());

fn host() -> Peer {
    Peer::current().unwrap()
}

pub struct Sheet(String);

#[grano::object]
impl Sheet {
    pub fn write(&self) {
        *WRITES.lock().unwrap().entry(self.0.clone()).or_default() += 1;
    }

    pub fn itself(&self) -> Ref<Sheet> {
        grano::this()
    }

    pub async fn share(&self) -> Result<Ticket> {
        Ok(host().mint::<Sheet>(&self.0).under(&grano::access()?).await?.into_ticket())
    }
}

/// Its key is the ticket of what it holds.
pub struct Clip(Ticket);

#[grano::object]
impl Clip {
    pub fn sheet(&self) -> Promise<Sheet> {
        host().open(&self.0)
    }

    pub fn clip(&self) -> Promise<Clip> {
        host().open(&self.0)
    }

    pub async fn share(&self) -> Result<Ticket> {
        Ok(host().mint::<Clip>(&grano::key().unwrap()).under(&grano::access()?).await?.into_ticket())
    }
}

pub fn register(builder: NodeBuilder) -> NodeBuilder {
    builder.restore(|key| Ok(Sheet(key.to_owned()))).restore(|key| Ok(Clip(key.parse()?)))
}

async fn lone(network: &Network, name: &str) -> Result<(Node, Peer)> {
    let node = network.node(register(Node::builder()).temporary()).await?;
    let peer = node.peer(name).await?;
    Ok((node, peer))
}

/// A new sheet, and the grant for it.
async fn sheet_of(owner: &Peer) -> Result<(String, Grant)> {
    let key = rand::random::<u64>().to_string();
    Ok((key.clone(), owner.mint::<Sheet>(&key).outright().await?))
}

async fn clip(owner: &Peer, item: &Ticket) -> Result<Grant> {
    owner.mint::<Clip>(&item.to_string()).outright().await
}

fn writes(key: &str) -> u64 {
    WRITES.lock().unwrap().get(key).copied().unwrap_or_default()
}

struct Scene {
    /// Carol's.
    cluster: Cluster,
    site: Site,
    node: Node,
    dave: Peer,
    bob: Peer,
    key: String,
    carols: Grant,
    alices: Grant,
    bobs: Ticket,
}

impl Scene {
    async fn new() -> Result<Self> {
        let (cluster, site) = (Cluster::in_memory(true).await, Site::new());
        let (node, bob) = (cluster.network().node(site.builder()).await?, cluster.network().peer().await);
        let dave = node.peer("dave").await?;
        let (key, carols) = sheet_of(&dave).await?;
        let alices = clip(&cluster.carol().await, carols.ticket()).await?;
        let bobs = cluster.alice.open::<Clip>(alices.ticket()).sheet().share().await?;
        Ok(Self { cluster, site, node, dave, bob, key, carols, alices, bobs })
    }

    async fn sheet(&self) -> Result<Ref<Sheet>> {
        let sheet = self.bob.open::<Sheet>(&self.bobs).await?;
        sheet.write().await?;
        Ok(sheet)
    }

    async fn restart_dave(&mut self) -> Result<()> {
        self.node.close().await;
        self.node = self.cluster.network().node(self.site.builder()).await?;
        self.dave = self.node.peer("dave").await?;
        Ok(())
    }

    async fn is_listed(&self) -> Result<bool> {
        let id = self.bobs.grant_id();
        let tree = self.dave.grant_tree(Some(self.carols.id())).await?.next_page(10).await?;
        let is_listed = self.dave.grant(id).await?.is_some();
        assert_eq!(self.dave.grants().await?.iter().any(|it| it.id == id), is_listed);
        assert_eq!(tree.iter().any(|it| it.grant.id == id), is_listed);
        Ok(is_listed)
    }
}

/// `sheet` is written to all along, and never once `revocation` has returned.
async fn cuts_off(
    key: &str,
    sheet: &Ref<Sheet>,
    revocation: impl Future<Output = Result<bool>>,
) -> Result<()> {
    let writing = async {
        while sheet.write().await.is_ok() {
            sleep(Duration::from_millis(2)).await;
        }
    };
    let (at_revocation, ()) = tokio::join!(async { revocation.await.map(|_| writes(key)) }, writing);
    assert_eq!(at_revocation?, writes(key));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reshare_outlasts_restarts_and_ends_with_a_parent_in_another_ledger() -> Result<()> {
    let mut it = Scene::new().await?;
    let parents = it.dave.grant(it.bobs.grant_id()).await?.unwrap().parents;
    assert_eq!(parents, [it.carols.id(), it.alices.id()]);
    it.restart_dave().await?;
    it.cluster.close(0).await;
    it.cluster.start(0).await;
    it.cluster.await_home().await;

    let sheet = it.sheet().await?;
    let grandchild = sheet.share().await?;
    assert!(it.is_listed().await?);
    cuts_off(&it.key, &sheet, it.cluster.carol().await.revoke(it.alices.id())).await?;
    assert_eq!(sheet.write().await.unwrap_err().kind(), ErrorKind::Revoked);
    for _ in 0..2 {
        assert_refused(&it.bob, &it.bobs).await;
        assert_refused(&it.bob, &grandchild).await;
        assert!(!it.is_listed().await?);
        it.restart_dave().await?;
    }
    it.bob.open::<Sheet>(it.carols.ticket()).write().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reshare_opens_again_when_its_parents_ledger_has_moved_and_the_keeper_revokes_it() -> Result<()> {
    let mut it = Scene::new().await?;
    // It keeps the old gate in use.
    let old = it.sheet().await?;
    it.cluster.close(0).await;
    let carol = it.cluster.await_takeover().await;
    assert_eq!(old.broken().await.kind(), ErrorKind::NotDelivered);

    let sheet = it.sheet().await?;
    cuts_off(&it.key, &sheet, carol.revoke(it.alices.id())).await?;
    assert_refused(&it.bob, &it.bobs).await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revocation_waits_for_a_childs_host_that_cannot_hear_it() -> Result<()> {
    let it = Scene::new().await?;
    let sheet = it.sheet().await?;
    it.cluster.network().cut(it.cluster.node(0), &it.dave);
    cuts_off(&it.key, &sheet, it.cluster.carol().await.revoke(it.alices.id())).await?;
    it.cluster.network().heal();
    assert_refused(&it.bob, &it.bobs).await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_silent_parent_is_not_delivered_and_ends_nothing() -> Result<()> {
    let mut it = Scene::new().await?;
    it.restart_dave().await?;
    (0..3).for_each(|member| it.cluster.network().cut(it.cluster.node(member), &it.dave));
    let error = it.sheet().await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::NotDelivered);
    assert!(error.message().contains("another ledger"), "{error}");
    assert!(it.is_listed().await?);
    assert_eq!(writes(&it.key), 0);

    it.cluster.network().heal();
    eventually("it opens", async || it.sheet().await.is_ok()).await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reshare_ends_with_its_own_revocation_and_with_each_ancestor() -> Result<()> {
    let network = Network::new();
    let (alice, (_daves, dave)) = (network.peer().await, lone(&network, "dave").await?);
    for ending in ["itself", "Carol's", "expiry", "removal"] {
        let ((key, carols), (node, carol)) = (sheet_of(&dave).await?, lone(&network, "carol").await?);
        let life = Duration::from_secs(if ending == "expiry" { 3 } else { 3600 });
        let alices = carol.mint::<Clip>(&carols.ticket().to_string()).expires_in(life).outright().await?;
        let bobs = alice.open::<Clip>(alices.ticket()).sheet().share().await?;
        let sheet = alice.open::<Sheet>(&bobs).await?;
        let end = async {
            match ending {
                "itself" => dave.revoke(bobs.grant_id()).await,
                "Carol's" => dave.revoke(carols.id()).await,
                "expiry" => sleep(life).map(|()| Ok(true)).await,
                _ => node.remove_peer("carol").await,
            }
        };
        cuts_off(&key, &sheet, end).await?;
        assert_refused(&alice, &bobs).await;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_chain_of_reshares_through_many_ledgers_ends_from_any_link() -> Result<()> {
    let network = Network::new();
    let alice = network.peer().await;
    let sites =
        join_all((0..4).map(|_| lone(&network, "owner"))).await.into_iter().collect::<Result<Vec<_>>>()?;
    // Each ledger comes up twice.
    let owner = |level: usize| &sites[level % 4].1;
    for revoked in [0, 3, 7] {
        let (key, mut inner) = sheet_of(owner(8)).await?;
        for level in (0..8).rev() {
            inner = clip(owner(level), inner.ticket()).await?;
        }
        let mut shares = vec![inner.into_ticket()];
        for _ in 1..8 {
            shares.push(alice.open::<Clip>(shares.last().unwrap()).clip().share().await?);
        }
        let last = alice.open::<Clip>(&shares[7]).sheet().share().await?;
        let sheet = alice.open::<Sheet>(&last).await?;
        cuts_off(&key, &sheet, owner(revoked).revoke(shares[revoked].grant_id())).await?;
        assert_refused(&alice, &last).await;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn another_nodes_sheet_is_fetched_and_reshared_from_sixty_clips_down() -> Result<()> {
    let network = Network::new();
    let (alice, (_a, carol), (_b, dave)) =
        (network.peer().await, lone(&network, "carol").await?, lone(&network, "dave").await?);
    let (key, sheet) = sheet_of(&dave).await?;
    let mut grants = vec![sheet];
    for level in 0..60 {
        grants.push(clip(&carol, grants[level].ticket()).await?);
    }
    let mut clip = alice.open::<Clip>(grants[60].ticket()).await?;
    for _ in 1..60 {
        clip = clip.clip().await?;
    }
    let sheet = alice.open::<Sheet>(&clip.sheet().share().await?).await?;
    sheet.write().await?;
    cuts_off(&key, &sheet, carol.revoke(grants[30].id())).await
}

/// Erin's sheet goes out through Dave's re-share, whose parent is Carol's. Dave loses Carol, and then Erin loses Dave.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revocation_holds_at_a_third_node_that_hears_nothing_from_the_childs_host() -> Result<()> {
    let network = Network::new();
    let (alice, (_a, carol)) = (network.peer().await, lone(&network, "carol").await?);
    let ((_b, dave), (_c, erin)) = (lone(&network, "dave").await?, lone(&network, "erin").await?);
    let (key, daves) = sheet_of(&erin).await?;
    let alices = clip(&carol, clip(&dave, daves.ticket()).await?.ticket()).await?;
    let bobs = alice.open::<Clip>(alices.ticket()).clip().share().await?;
    let sheet = alice.open::<Clip>(&bobs).sheet().await?;
    sheet.write().await?;

    network.cut(&carol, &dave);
    let revocation = async {
        let later = async {
            sleep(Duration::from_secs(7)).await;
            network.cut(&dave, &erin);
        };
        tokio::join!(carol.revoke(alices.id()), later).0
    };
    cuts_off(&key, &sheet, revocation).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_parent_may_be_in_another_ledger_that_the_same_node_serves() -> Result<()> {
    let mut cluster = Cluster::in_memory(true).await;
    cluster.carol().await;
    cluster.node(0).drain().await?;
    let carol = cluster.await_takeover().await;
    let dave = cluster.node(cluster.server().unwrap()).peer("dave").await?;
    let (key, carols) = sheet_of(&dave).await?;
    let alices = clip(&carol, carols.ticket()).await?;
    let bobs = cluster.alice.open::<Clip>(alices.ticket()).sheet().share().await?;
    let old = cluster.alice.open::<Sheet>(&bobs).await?;

    cluster.close(0).await;
    cluster.start(0).await;
    cluster.await_home().await;
    assert_eq!(old.broken().await.kind(), ErrorKind::NotDelivered);
    let sheet = cluster.alice.open::<Sheet>(&bobs).await?;
    cuts_off(&key, &sheet, cluster.carol().await.revoke(alices.id())).await?;
    assert_refused(&cluster.alice, &bobs).await;
    Ok(())
}

#[derive(Trace)]
struct Tray(Ref<Sheet>);

#[grano::object]
impl Tray {
    pub fn itself(&self) -> Forward<Ref<Sheet>> {
        self.0.forward().itself()
    }

    pub fn sheet(&self) -> &Ref<Sheet> {
        &self.0
    }

    pub async fn ask_another(&self) -> Result<Ticket> {
        Ref::new(Tray(self.0.clone())).share().await
    }

    pub fn share(&self) -> Forward<Ticket> {
        self.0.forward().share()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_mint_that_a_facet_forwards_to_another_node_ends_with_the_facets_share() -> Result<()> {
    let network = Network::new();
    let (alice, (_a, carol), (_b, dave)) =
        (network.peer().await, lone(&network, "carol").await?, lone(&network, "dave").await?);
    let (key, carols) = sheet_of(&dave).await?;
    let tray = carol.host(Tray(carol.open(carols.ticket()).await?));
    for is_first_contact in [false, true] {
        let mint = carol.mint_for(&tray, "tray").outright();
        let alices = if is_first_contact { mint.first_contact() } else { mint }.await?;
        let hers = alice.open::<Tray>(alices.ticket());
        let bobs = hers.share().await?;
        // The gates of a call of the facet's own do not go along, even if that is forwarded in turn.
        assert!(is_first_contact || hers.ask_another().await.unwrap_err().message().contains("unknown here"));
        let grandchild = alice.open::<Sheet>(&bobs).share().await?;
        let sheet = alice.open::<Sheet>(&grandchild).await?;
        if is_first_contact {
            carol.revoke(alices.id()).await?;
            assert_eq!(hers.share().await.unwrap_err().kind(), ErrorKind::Revoked);
            alice.open::<Sheet>(&bobs).await?;
            sheet.share().await?;
        } else {
            cuts_off(&key, &sheet, carol.revoke(alices.id())).await?;
            assert_refused(&alice, &bobs).await;
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nothing_is_minted_under_another_nodes_revocable_reference() -> Result<()> {
    let network = Network::new();
    let (alice, carol, (_node, dave)) =
        (network.peer().await, network.peer().await, lone(&network, "dave").await?);
    let sheet = carol.open(sheet_of(&dave).await?.1.ticket()).await?;
    let (tray, _revoker) = carol.host(Tray(sheet)).revocable()?;
    let error = give(&carol, &tray, &alice).await?.sheet().share().await.unwrap_err();
    assert!(error.message().contains("only in memory"), "{error}");
    assert_eq!(dave.grants().await?.len(), 1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_root_grant_has_a_quota_of_descendants_at_any_depth_and_after_a_restart() -> Result<()> {
    let (network, site) = (Network::new(), Site::new());
    let start = || network.node(site.builder().quotas(Quotas { descendants: 20, ..Quotas::default() }));
    let (mut node, alice) = (start().await?, network.peer().await);
    let mut dave = node.peer("dave").await?;
    let ((_, hers), (_, others)) = (sheet_of(&dave).await?, sheet_of(&dave).await?);
    let child = alice.open::<Sheet>(hers.ticket()).share().await?;
    let sheet = alice.open::<Sheet>(&child).await?;
    let (minted, refused): (Vec<_>, Vec<_>) =
        join_all((0..50).map(|_| sheet.share())).await.into_iter().partition(Result::is_ok);
    // A count that meets a write may take that for two.
    assert!(minted.len() <= 19 && refused.iter().all(|it| format!("{it:?}").contains("`descendants`")));
    while sheet.share().await.is_ok() {}
    assert_eq!(dave.grants().await?.len(), 22);

    node.close().await;
    node = start().await?;
    dave = node.peer("dave").await?;
    let sheet = alice.open::<Sheet>(hers.ticket()).await?;
    assert!(sheet.share().await.is_err());
    alice.open::<Sheet>(others.ticket()).share().await?;
    dave.revoke(child.grant_id()).await?;
    eventually("there is room", async || sheet.share().await.is_ok()).await;
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_first_contact_gate_is_no_parent_once_its_reference_is_saved_either() -> Result<()> {
    let network = Network::new();
    let (alice, (_node, carol)) = (network.peer().await, lone(&network, "carol").await?);
    let node = network.node(register(Node::builder()).allow_saved_refs::<Sheet>().temporary()).await?;
    let dave = node.peer("dave").await?;
    let carols = dave.mint::<Sheet>("introduced").outright().first_contact().await?;
    let tray = carol.host(Tray(carol.open(carols.ticket()).await?));
    let alices = carol.mint_for(&tray, "tray").outright().first_contact().await?;
    let sheet = alice.open::<Tray>(alices.ticket()).itself().await?;
    let sheet = give(&alice, &sheet, &dave).await?;
    let saved = dave.spawn(async move { Ref::save(&sheet).await }).await??;
    let minted = saved.get().share().await?;

    carol.revoke(alices.id()).await?;
    assert!(saved.get().write().await.is_err());
    alice.open::<Sheet>(&minted).write().await
}

#[tokio::test(start_paused = true)]
async fn a_tree_has_the_reshares_outside_the_fleet_or_ends_with_an_error() -> Result<()> {
    let network = Network::new();
    let ((_a, carol), (_b, dave)) = (lone(&network, "carol").await?, lone(&network, "dave").await?);
    let (node, alice) = (register(Node::builder()).temporary().show_holders::<Sheet>(), network.peer().await);
    let node = network.node(node).await?;
    let erin = node.peer("erin").await?;
    // Carol's clip holds Dave's, which holds Erin's sheet.
    let daves = clip(&dave, sheet_of(&erin).await?.1.ticket()).await?;
    let root = clip(&carol, daves.ticket()).await?;
    let child = alice.open::<Clip>(root.ticket()).clip().share().await?;
    let grandchild = alice.open::<Clip>(&child).share().await?;
    let far = alice.open::<Clip>(&grandchild).sheet().share().await?;
    let revoked = alice.open::<Clip>(root.ticket()).clip().share().await?;
    dave.revoke(revoked.grant_id()).await?;

    let mut tree = carol.grant_tree(Some(root.id())).await?;
    let shown = [tree.next_page(2).await?, tree.next_page(9).await?, tree.next_page(9).await?].concat();
    let find = |id| shown.iter().find(|it| it.grant.id == id).map(|it| (it.depth, it.host)).unwrap();
    assert_eq!(shown.len(), 4);
    assert_eq!([find(child.grant_id()), find(grandchild.grant_id())], [(1, dave.key()), (2, dave.key())]);
    // Erin's has both Carol's grant and Dave's for parents.
    assert!([(1, erin.key()), (3, erin.key())].contains(&find(far.grant_id())));
    // Only Erin shows her holders.
    assert!(shown[1..].iter().all(|it| it.is_outside && it.grant.key.is_empty()));
    assert!(shown.iter().all(|it| it.host != dave.key() || it.grant.type_name.is_empty()));
    let daves_tree = dave.grant_tree(Some(grandchild.grant_id())).await?.next_page(9).await?;
    assert_eq!((&*daves_tree[1].grant.type_name, &*daves_tree[1].grant.key), ("Sheet", ""));

    network.isolate(&dave);
    let mut tree = carol.grant_tree(Some(root.id())).await?;
    assert!(tree.next_page(9).await?.iter().all(|it| it.host != dave.key()));
    assert!(tree.next_page(9).await.unwrap_err().message().contains(&dave.key().to_string()));
    Ok(())
}
