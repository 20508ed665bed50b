//! A deletion beside a facet's method that runs on: the facet has one instance, and its re-shares are safe meanwhile.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use grano::testing::Network;
use grano::{ErrorKind, Grant, Node, Peer, Ref, Result, Ticket, Trace};
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::objects::{Note, eventually};
use crate::sites::Site;
use crate::tickets::assert_refused;

#[derive(grano::Data)]
struct Plan;

#[grano::object]
impl Plan {}

#[derive(Default)]
struct Controls {
    /// Each instance has a copy.
    count: Arc<()>,
    has_overlapped: AtomicBool,
    needs_plan: AtomicBool,
    cannot_restore: AtomicBool,
    release: Notify,
}

#[derive(Trace)]
struct Editor {
    plan: Option<Ref<Plan>>,
    #[trace(skip)]
    controls: (Arc<Controls>, Arc<()>),
}

#[grano::object]
impl Editor {
    async fn load(controls: Arc<Controls>, host: Peer) -> Result<Self> {
        controls.has_overlapped.fetch_or(Arc::strong_count(&controls.count) > 1, SeqCst);
        if controls.cannot_restore.load(SeqCst) {
            return Err(grano::Error::failed("its database is down"));
        }
        let plan = match host.load("roof").await {
            Err(_) if !controls.needs_plan.load(SeqCst) => None,
            plan => Some(plan?),
        };
        Ok(Self { plan, controls: (controls.clone(), controls.count.clone()) })
    }

    pub async fn share(&self) -> Result<Ticket> {
        Ok(Peer::current().unwrap().mint::<Note>("note").under(&grano::access()?).await?.into_ticket())
    }

    pub async fn linger(&mut self) {
        self.controls.0.release.notified().await;
    }

    pub async fn delete_plan(&self) -> Result<bool> {
        Peer::current().unwrap().delete::<Plan>("roof").await
    }
}

/// Alice holds Carol's editor, and a note that was shared through it.
struct Office {
    site: Site,
    network: Network,
    node: Node,
    controls: Arc<Controls>,
    carol: Peer,
    alice: Peer,
    grant: Grant,
    editor: Ref<Editor>,
    child: Ticket,
    note: Ref<Note>,
}

async fn start(network: &Network, site: &Site, controls: &Arc<Controls>) -> Result<Node> {
    let controls = controls.clone();
    let restore = move |host, _| Editor::load(controls.clone(), host);
    network.node(site.builder().saved::<Plan>().restore_with(restore)).await
}

impl Office {
    async fn new(needs_plan: bool) -> Result<Self> {
        let (site, network) = (Site::new(), Network::new());
        let controls = Arc::new(Controls { needs_plan: needs_plan.into(), ..Controls::default() });
        let (node, alice) = (start(&network, &site, &controls).await?, network.peer().await);
        let carol = node.peer("carol").await?;
        carol.create("roof", Plan).await?;
        let grant = carol.mint::<Editor>("editor").outright().await?;
        let editor = alice.open::<Editor>(grant.ticket()).await?;
        let child = editor.share().await?;
        let note = alice.open::<Note>(&child).await?;
        Ok(Self { site, network, node, controls, carol, alice, grant, editor, child, note })
    }

    async fn delete_beside_a_method(&self) -> Result<()> {
        self.editor.oneway().linger()?;
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert!(self.carol.delete::<Plan>("roof").await?);
        assert!(self.note.key().await.is_err(), "what came from the facet works after the deletion");
        let opened = timeout(Duration::from_secs(60), self.alice.open::<Note>(&self.child).key()).await;
        assert!(opened.is_ok_and(|it| it.is_err_and(|why| why.kind() == ErrorKind::Failed)));
        Ok(())
    }

    async fn await_revocation(&self) {
        eventually("the grants are revoked", async || self.carol.grants().await == Ok(vec![])).await;
        assert_refused(&self.alice, &self.child).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_facet_that_can_do_without_its_object_is_restored_only_once_its_last_method_has_ended() -> Result<()>
{
    let office = Office::new(false).await?;
    office.delete_beside_a_method().await?;
    office.controls.release.notify_one();
    assert_eq!(office.alice.open::<Note>(&office.child).key().await?, "note");
    office.alice.open::<Editor>(office.grant.ticket()).await?;
    assert!(!office.controls.has_overlapped.load(SeqCst));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn one_that_cannot_loses_its_grants_then() -> Result<()> {
    let office = Office::new(true).await?;
    office.delete_beside_a_method().await?;
    office.controls.release.notify_one();
    assert_refused(&office.alice, &office.child).await;
    office.await_revocation().await;
    assert!(!office.controls.has_overlapped.load(SeqCst));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_method_that_deletes_its_facets_object_answers() -> Result<()> {
    let office = Office::new(true).await?;
    assert!(office.editor.delete_plan().await?);
    assert!(office.note.key().await.is_err());
    office.await_revocation().await;
    assert!(!office.controls.has_overlapped.load(SeqCst));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_grant_that_is_revoked_meanwhile_stays_so() -> Result<()> {
    let office = Office::new(false).await?;
    office.delete_beside_a_method().await?;
    assert!(office.carol.revoke(office.grant.id()).await?);
    office.controls.release.notify_one();
    office.await_revocation().await;
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_suspension_outlasts_a_restart() -> Result<()> {
    let mut office = Office::new(true).await?;
    office.delete_beside_a_method().await?;
    office.controls.cannot_restore.store(true, SeqCst);
    office.node.close().await;

    office.node = start(&office.network, &office.site, &office.controls).await?;
    office.carol = office.node.peer("carol").await?;
    let error = office.carol.open::<Note>(&office.child).await.unwrap_err();
    assert!(error.message().contains("its database is down"), "{error}");
    office.controls.cannot_restore.store(false, SeqCst);
    office.await_revocation().await;
    Ok(())
}
