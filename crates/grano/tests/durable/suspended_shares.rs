//! What came through a facet's grants, when a deletion suspends them: nothing leaks, and nothing saved is lost.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use grano::testing::{Network, give};
use grano::{Bytes, Data, ErrorKind, Grant, Node, Peer, Promise, Ref, Result, SavedRef, This, Ticket, Trace};
use tokio::sync::Notify;
use tokio::time::sleep;

const SECOND: Duration = Duration::from_secs(1);

#[derive(Data)]
struct Plan;

#[grano::object]
impl Plan {}

#[derive(Default)]
struct Controls {
    needs_plan: AtomicBool,
    release: Notify,
    news: Notify,
    late_mint: Mutex<Option<Result<()>>>,
}

#[derive(Trace)]
struct Editor(Option<Ref<Plan>>, #[trace(skip)] Arc<Controls>);

async fn share() -> Result<Ticket> {
    Ok(Peer::current().unwrap().mint::<Till>("till").under(&grano::access()?).await?.into_ticket())
}

#[grano::object]
impl Editor {
    async fn load(controls: Arc<Controls>, host: Peer) -> Result<Self> {
        match host.load("roof").await {
            Err(_) if !controls.needs_plan.load(SeqCst) => Ok(Self(None, controls)),
            plan => Ok(Self(Some(plan?), controls)),
        }
    }

    pub async fn share(&self) -> Result<Ticket> {
        share().await
    }

    pub async fn fetch(&self, ticket: Ticket) -> Result<Ref<Till>> {
        Peer::current().unwrap().open(&ticket).await
    }

    pub fn pager(&self) -> Ref<Pager> {
        Ref::new(Pager(self.1.clone()))
    }

    pub async fn linger(&mut self) {
        self.1.release.notified().await;
        let minted = share().await.map(drop);
        *self.1.late_mint.lock().unwrap() = Some(minted);
    }
}

#[derive(Trace)]
struct Pager(#[trace(skip)] Arc<Controls>);

#[grano::object]
impl Pager {
    pub async fn next_news(&self) -> u32 {
        self.0.news.notified().await;
        7
    }

    pub fn page(&self, ear: Promise<Ear>, bytes: usize) -> Result<()> {
        ear.into_ref().oneway().hear(Bytes::from(vec![0; bytes]))
    }
}

#[derive(Clone, Default, Trace)]
struct Ear(#[trace(skip)] Arc<AtomicU32>);

#[grano::object]
impl Ear {
    pub fn hear(&self, _news: Bytes) {
        self.0.fetch_add(1, SeqCst);
    }
}

#[derive(Default, Data)]
struct Till {
    takings: Vec<u32>,
    payee: Option<SavedRef<Till>>,
}

#[grano::object]
impl Till {
    pub fn take(&mut self, number: u32) {
        self.takings.push(number);
    }

    pub fn takings(&self) -> Vec<u32> {
        self.takings.clone()
    }

    pub fn take_later(&mut self, number: u32, seconds: u32) -> Result<()> {
        grano::post::<Self>().take(number).after(seconds * SECOND).send()
    }

    pub async fn share(_this: &This<Self>) -> Result<Ticket> {
        share().await
    }

    pub async fn set_payee(this: &This<Self>, ticket: Ticket) -> Result<()> {
        let payee = Ref::save(&Peer::current().unwrap().open::<Till>(&ticket).await?).await?;
        this.update(|till| till.payee = Some(payee)).await
    }

    pub fn pay(&mut self, number: u32) -> Result<()> {
        self.payee.as_ref().unwrap().post().take(number).send()
    }
}

/// Alice holds Carol's editor. Carol and Dave each have a node and a till.
struct Office {
    network: Network,
    nodes: [Node; 2],
    controls: Arc<Controls>,
    carol: Peer,
    dave: Peer,
    alice: Peer,
    grant: Grant,
    editor: Ref<Editor>,
}

impl Office {
    async fn new(needs_plan: bool) -> Result<Self> {
        let network = Network::new();
        let controls = Arc::new(Controls { needs_plan: needs_plan.into(), ..Controls::default() });
        let start = || {
            let (controls, builder) = (controls.clone(), Node::builder().temporary().saved::<Plan>());
            let builder = builder.saved::<Till>().allow_saved_refs::<Till>();
            network.node(builder.restore_with(move |host, _| Editor::load(controls.clone(), host)))
        };
        let (nodes, alice) = ([start().await?, start().await?], network.peer().await);
        let (carol, dave) = (nodes[0].peer("carol").await?, nodes[1].peer("dave").await?);
        carol.create("roof", Plan).await?;
        for host in [&carol, &dave] {
            host.create("till", Till::default()).await?;
        }
        let grant = carol.mint::<Editor>("editor").outright().await?;
        let editor = alice.open::<Editor>(grant.ticket()).await?;
        Ok(Self { network, nodes, controls, carol, dave, alice, grant, editor })
    }

    async fn suspend(&self) -> Result<()> {
        self.editor.oneway().linger()?;
        sleep(SECOND).await;
        assert!(self.carol.delete::<Plan>("roof").await?);
        Ok(())
    }

    /// After this long the facet's method ends, and the deletion is finished.
    async fn decide_after(&self, seconds: u32) {
        sleep(seconds * SECOND).await;
        self.controls.release.notify_one();
        sleep(150 * SECOND).await;
    }

    async fn takings(&self) -> Result<Vec<u32>> {
        self.carol.load::<Till>("till").await?.takings().await
    }
}

#[tokio::test(start_paused = true)]
async fn a_waiting_call_gets_no_later_data_and_is_not_told_that_it_never_ran() -> Result<()> {
    let it = Office::new(true).await?;
    let news = it.editor.pager().await?.next_news();
    it.suspend().await?;
    it.controls.news.notify_waiters();
    let error = news.await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::OutcomeUnknown, "{error}");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_notice_that_waits_on_a_promise_does_not_start_after_the_revocation() -> Result<()> {
    let mut heard = Vec::new();
    for case in 0..16 {
        let [is_suspended, is_neighbour, is_large, is_elsewhere] = [1, 2, 4, 8].map(|bit| case & bit > 0);
        let (it, ear) = (Office::new(true).await?, Ear::default());
        let holder = if is_neighbour { it.nodes[0].transient_peer() } else { it.alice.clone() };
        let host = if is_elsewhere { it.network.peer().await } else { holder.clone() };
        let hers = if is_elsewhere {
            give(&host, &host.host(ear.clone()), &holder).await?
        } else {
            host.host(ear.clone())
        };
        let (promise, resolver) = Promise::<Ear>::pending();
        let pager = holder.open::<Editor>(it.grant.ticket()).pager().await?;
        pager.page(promise, if is_large { 2_000_000usize } else { 1 }).await?;
        if is_suspended {
            it.suspend().await?;
        }
        assert!(it.carol.revoke(it.grant.id()).await?);
        resolver.resolve(Ok(hers));
        sleep(30 * SECOND).await;
        heard.extend((ear.0.load(SeqCst) > 0).then_some((
            is_suspended,
            is_neighbour,
            is_large,
            is_elsewhere,
        )));
    }
    assert_eq!(heard, []);

    let (it, ear, (promise, resolver)) =
        (Office::new(true).await?, Ear::default(), Promise::<Ear>::pending());
    it.editor.pager().page(promise, 1usize).await?;
    resolver.resolve(Ok(it.alice.host(ear.clone())));
    sleep(SECOND).await;
    assert_eq!(ear.0.load(SeqCst), 1, "it starts if nothing has ended");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_mint_meanwhile_is_not_told_of_a_revocation() -> Result<()> {
    let it = Office::new(false).await?;
    it.suspend().await?;
    it.decide_after(1).await;
    let error = it.controls.late_mint.lock().unwrap().take().expect("it has ended").unwrap_err();
    assert!(error.is_broken(), "{error:?}");
    it.alice.open::<Editor>(it.grant.ticket()).await.map(drop)
}

#[tokio::test(start_paused = true)]
async fn alarms_and_posts_wait_and_then_run_once_only_if_the_facet_lasts() -> Result<()> {
    for (needs_plan, seconds) in [false, true].into_iter().flat_map(|it| [(it, 10), (it, 200)]) {
        let it = Office::new(needs_plan).await?;
        let (child, daves) = (it.editor.share().await?, it.dave.load::<Till>("till").await?);
        daves.set_payee(child.clone()).await?;
        daves.pay(0).await?;
        it.alice.open::<Till>(&child).take_later(100, 10).await?;
        it.suspend().await?;
        for number in 1..4 {
            daves.pay(number).await?;
        }
        sleep(8 * SECOND).await;
        assert_eq!(it.takings().await?, [0], "{needs_plan}, {seconds}");
        it.decide_after(seconds).await;

        let (alarms, posts): (Vec<_>, Vec<_>) = it.takings().await?.into_iter().partition(|&it| it == 100);
        let failed = it.dave.failed_posts(None, 10).await?.len();
        let expected = if needs_plan { (0, vec![0], 3) } else { (1, vec![0, 1, 2, 3], 0) };
        assert_eq!((alarms.len(), posts, failed), expected, "{needs_plan}, {seconds}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_child_in_another_ledger_and_a_login_open_again_only_if_the_facet_lasts() -> Result<()> {
    for needs_plan in [false, true] {
        let it = Office::new(needs_plan).await?;
        let daves = it.dave.mint::<Till>("till").outright().await?.into_ticket();
        let far = it.editor.fetch(daves).share().await?;
        let login = it.carol.log_in(it.editor.share().await?.grant_id(), 3600 * SECOND).await?.into_ticket();
        let open = |ticket: &Ticket| it.alice.open::<Till>(ticket).into_ref();
        let held = [open(&far), open(&login)];
        for till in &held {
            till.takings().await?;
        }
        it.suspend().await?;
        for (till, ticket) in held.iter().zip([&far, &login]) {
            assert!(till.takings().await.is_err());
            assert_ne!(open(ticket).takings().await.unwrap_err().kind(), ErrorKind::Refused);
        }
        it.decide_after(1).await;
        for ticket in [&far, &login] {
            let outcome = open(ticket).takings().await.map_err(|it| it.kind());
            assert_eq!(outcome, if needs_plan { Err(ErrorKind::Refused) } else { Ok(Vec::new()) });
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_stream_of_one_way_messages_is_counted_exactly() -> Result<()> {
    let it = Office::new(false).await?;
    let (till, mut accepted) = (it.alice.open::<Till>(&it.editor.share().await?).await?, 0);
    let sending = async {
        while till.oneway().take(accepted).is_ok() {
            accepted += 1;
            sleep(SECOND / 200).await;
        }
    };
    tokio::join!(it.suspend(), sending).0?;
    let (takings, lost) = (it.takings().await?, till.broken().await.lost());
    assert_eq!(takings, Vec::from_iter(0..accepted - lost.not_started as u32), "{lost}");
    Ok(())
}
