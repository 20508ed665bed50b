//! A drain or a hand-back finishes the work that its node has accepted, or gives up. It serves meanwhile.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use grano::testing::give;
use grano::{Bytes, Node, Peer, Ref, Result, Trace};
use grano_vat::untyped::AsCap;
use tokio::time::{Instant, sleep, timeout};

use crate::objects::eventually;
use crate::stopping::{Account, Bank};

const SECOND: Duration = Duration::from_secs(1);

/// Counts its jobs at their end.
#[derive(Clone, Default, Trace)]
pub struct Worker(#[trace(skip)] Arc<AtomicU32>);

impl Worker {
    pub fn done(&self) -> u32 {
        self.0.load(SeqCst)
    }
}

#[grano::object]
impl Worker {
    pub async fn work(&mut self, millis: u64, _load: Bytes) {
        sleep(Duration::from_millis(millis)).await;
        self.0.fetch_add(1, SeqCst);
    }

    pub async fn work_for_ever(&mut self, millis: u64) -> Result<()> {
        let next = grano::this::<Self>().oneway().work_for_ever(millis);
        self.work(millis, Bytes::new()).await;
        next
    }

    pub async fn find(&self, millis: u64, worker: Ref<Worker>) -> Ref<Worker> {
        sleep(Duration::from_millis(millis)).await;
        worker
    }

    pub async fn pass_on(&self, worker: Ref<Worker>) -> Result<()> {
        worker.work(20, Bytes::new()).await
    }

    pub fn notify(&self, listener: Ref<Worker>, millis: u64) -> Result<()> {
        (0..2).try_for_each(|_| listener.oneway().work(millis, Bytes::new()))
    }
}

/// Passes each payment on after a wait.
#[derive(Trace)]
struct Facet(Ref<Account>);

#[grano::object]
impl Facet {
    pub async fn count(&mut self) -> Result<()> {
        sleep(Duration::from_millis(30)).await;
        self.0.count().await
    }
}

impl Bank {
    /// Drains the home. Returns the keeper that serves, and its guest.
    async fn guest(&self) -> Result<(&Node, Peer)> {
        self.nodes[0].drain().await?;
        let guest = || self.nodes[1..].iter().find_map(|node| Some((node, node.hosted_peers().pop()?)));
        eventually("a keeper serves", async || guest().is_some()).await;
        Ok(guest().expect("just seen"))
    }

    fn is_at_home(&self) -> bool {
        self.nodes[0].ledger_status()[0].is_serving
    }

    /// Calls the account until `is_over`, and checks that no call is held.
    async fn serves_until(&self, account: &Ref<Account>, is_over: impl Fn() -> bool) {
        while !is_over() {
            assert_eq!(timeout(3 * SECOND, account.paid()).await.map(|it| it.map(drop)), Ok(Ok(())));
            sleep(SECOND / 20).await;
        }
    }
}

#[tokio::test]
async fn a_drain_works_off_a_facet_that_is_behind_no_ticket() -> Result<()> {
    let bank = Bank::new().await?;
    let carol = bank.nodes[0].peer("carol").await?;
    let facet = carol.host(Facet(carol.load("savings").await?));
    (0..50).try_for_each(|_| facet.oneway().count())?;
    bank.nodes[0].drain().await?;
    assert_eq!(bank.paid().await?, 50);
    Ok(())
}

#[tokio::test]
async fn a_drain_works_off_what_another_node_has_sent() -> Result<()> {
    // The larger ones have no credit yet, and wait at their sender.
    for size in [0, 32 << 10] {
        let (bank, jobs) = (Bank::new().await?, Worker::default());
        let (carol, alice) = (bank.nodes[0].peer("carol").await?, bank.network.peer().await);
        let own = carol.host(jobs.clone());
        let worker = alice.open::<Worker>(carol.mint_for(&own, "jobs").outright().await?.ticket()).await?;
        (0..100).try_for_each(|_| worker.oneway().work(20, Bytes::from(vec![7; size])))?;
        eventually("the first has run", async || jobs.done() > 0).await;
        bank.nodes[0].drain().await?;
        assert_eq!(jobs.done(), 100, "{size} bytes each");
    }
    Ok(())
}

#[tokio::test]
async fn a_drain_starts_the_calls_that_pass_another_nodes_sends_on() -> Result<()> {
    let (bank, jobs) = (Bank::new().await?, Worker::default());
    let (carol, alice) = (bank.nodes[0].peer("carol").await?, bank.network.peer().await);
    let own = carol.host(jobs.clone());
    let worker = alice.open::<Worker>(carol.mint_for(&own, "jobs").outright().await?.ticket()).await?;
    let relay = alice.host(Worker::default());
    (0..100).try_for_each(|_| relay.oneway().pass_on(&worker))?;
    eventually("they have been passed on", async || jobs.done() > 10).await;
    bank.nodes[0].drain().await?;
    assert_eq!(jobs.done(), 100);
    Ok(())
}

#[tokio::test]
async fn a_drain_waits_for_a_neighbours_send_on_a_promise_that_settles_on_its_object() -> Result<()> {
    let (bank, jobs) = (Bank::new().await?, Worker::default());
    let (carol, dave) = (bank.nodes[0].peer("carol").await?, bank.nodes[0].transient_peer());
    let (own, bob) = (carol.host(jobs.clone()), bank.network.peer().await);
    let worker = dave.open::<Worker>(carol.mint_for(&own, "jobs").outright().await?.ticket()).await?;
    let directory = give(&bob, &bob.host(Worker::default()), &dave).await?;
    directory.find(3000, &worker).oneway().work(0, Bytes::new())?;
    bank.nodes[0].drain().await?;
    assert_eq!(jobs.done(), 1);
    Ok(())
}

#[tokio::test]
async fn a_hand_back_holds_no_call_while_a_tenant_works() -> Result<()> {
    for is_chain in [false, true] {
        let (bank, jobs) = (Bank::new().await?, Worker::default());
        let (_, carol) = bank.guest().await?;
        let account = bank.network.peer().await.open::<Account>(&bank.ticket).await?;
        let worker = carol.host(jobs.clone());
        if is_chain {
            worker.oneway().work_for_ever(7000)?;
        } else {
            (0..14).try_for_each(|_| worker.oneway().work(500, Bytes::new()))?;
        }
        let began = Instant::now();
        bank.nodes[0].undrain();
        bank.serves_until(&account, || began.elapsed() > 6 * SECOND).await;
        eventually("the home serves", async || bank.is_at_home()).await;
        assert_eq!(jobs.done(), if is_chain { 2 } else { 14 });
    }
    Ok(())
}

#[tokio::test]
async fn a_hand_back_does_not_wait_for_a_strangers_slow_listeners() -> Result<()> {
    let (bank, heard) = (Bank::new().await?, Worker::default());
    let (keeper, _) = bank.guest().await?;
    let (dave, visitor) = (keeper.peer("dave").await?, bank.network.node(Node::builder()).await?);
    let own = dave.host(Worker::default());
    let news =
        visitor.transient_peer().open::<Worker>(dave.mint_for(&own, "news").outright().await?.ticket());
    // The visitor's node comes to hold one of Dave's gates.
    let shared = news.find(0, visitor.transient_peer().host(Worker::default())).await?;
    shared.work(0, Bytes::new()).await?;
    news.notify(visitor.transient_peer().host(heard.clone()), 60_000).await?;
    bank.nodes[0].undrain();
    let back = eventually("the home serves", async || bank.is_at_home());
    assert_eq!((timeout(20 * SECOND, back).await, heard.done()), (Ok(()), 0));
    Ok(())
}

#[tokio::test]
async fn a_drain_gives_up_on_a_stuck_tenant_and_loses_nothing() -> Result<()> {
    let (bank, jobs) = (Bank::with_grace(4 * SECOND).await?, Worker::default());
    let (mallory, alice) = (bank.nodes[0].peer("mallory").await?, bank.network.peer().await);
    let (account, own) = (alice.open::<Account>(&bank.ticket).await?, mallory.host(jobs.clone()));
    let (worker, stuck) = (give(&mallory, &own, &alice).await?, own.as_cap().pause());
    let (mut accepted, mut paid, began) = (0, 0, Instant::now());
    let sending = async {
        loop {
            accepted += u32::from(worker.oneway().work(0, Bytes::new()).is_ok());
            account.oneway().count()?;
            paid += 1;
            sleep(SECOND / 20).await;
        }
    };
    let draining = async {
        sleep(SECOND / 4).await;
        bank.nodes[0].drain().await
    };
    let why = tokio::select! {
        drained = draining => drained.expect_err("it gives up"),
        refused = sending => return refused,
        () = bank.serves_until(&account, || false) => unreachable!(),
    };
    assert!(why.message().contains("tenant \"mallory\" has "), "{why}");
    assert!(!why.message().contains("carol") && began.elapsed() < 10 * SECOND, "{why}");
    assert!(accepted < paid, "only the tenant that was behind took no more");

    drop(stuck);
    Ref::flush(&worker).await?;
    eventually("all has run", async || jobs.done() == accepted).await;
    assert_eq!((bank.is_at_home(), account.paid().await?), (true, paid));
    bank.nodes[0].drain().await
}

#[tokio::test]
async fn a_hand_back_that_is_put_off_says_why_and_tries_again() -> Result<()> {
    let (bank, jobs) = (Bank::with_grace(2 * SECOND).await?, Worker::default());
    let ((_, carol), bob) = (bank.guest().await?, bank.network.peer().await);
    let (account, directory) = (bob.open::<Account>(&bank.ticket).await?, bob.host(Worker::default()));
    let stuck = directory.as_cap().pause();
    give(&bob, &directory, &carol).await?.find(0, carol.host(jobs.clone())).oneway().work(0, Bytes::new())?;
    bank.nodes[0].undrain();
    let (why, began) = (|| bank.nodes[0].ledger_status().remove(0).put_off, Instant::now());
    bank.serves_until(&account, || why().is_some() && began.elapsed() > 8 * SECOND).await;
    // Bob holds her objects, and counts it too.
    assert!(why().unwrap().contains("tenant \"carol\" has 2 unfinished; node "), "{:?}", why());
    drop(stuck);
    eventually("the home serves", async || bank.is_at_home()).await;
    assert_eq!((jobs.done(), why()), (1, None));
    Ok(())
}

#[tokio::test]
async fn an_undrain_calls_a_drain_off() -> Result<()> {
    let (bank, jobs) = (Bank::new().await?, Worker::default());
    let account = bank.network.peer().await.open::<Account>(&bank.ticket).await?;
    let worker = bank.nodes[0].peer("carol").await?.host(jobs.clone());
    worker.oneway().work(4000, Bytes::new())?;
    let (drained, ()) = tokio::join!(bank.nodes[0].drain(), async {
        sleep(2 * SECOND).await;
        bank.nodes[0].undrain();
    });
    assert!(drained.is_err());
    eventually("the job is done", async || jobs.done() == 1).await;
    sleep(SECOND).await;
    account.count().await
}

#[tokio::test]
async fn a_drain_ends_though_another_node_goes_on_sending_on_promises() -> Result<()> {
    let (bank, jobs) = (Bank::with_grace(8 * SECOND).await?, Worker::default());
    let (carol, alice) = (bank.nodes[0].peer("carol").await?, bank.network.peer().await);
    let own = carol.host(jobs.clone());
    let worker = alice.open::<Worker>(carol.mint_for(&own, "jobs").outright().await?.ticket()).await?;
    // Alice's node accepts each before it knows where that will go, so no warning stops them.
    let directory = alice.host(Worker::default());
    let sending = async {
        loop {
            let _ = directory.find(50, &worker).oneway().work(0, Bytes::new());
            sleep(SECOND / 50).await;
        }
    };
    let draining = async {
        eventually("they arrive", async || jobs.done() > 0).await;
        bank.nodes[0].drain().await
    };
    tokio::select! { () = sending => unreachable!(), drained = draining => drained }
}

#[tokio::test]
async fn a_stop_counts_what_it_drops_for_want_of_keepers() -> Result<()> {
    let (bank, jobs) = (Bank::new().await?, Worker::default());
    let (carol, dave) = (bank.nodes[0].peer("carol").await?, bank.nodes[0].peer("dave").await?);
    let (own, alice) = (dave.host(jobs.clone()), bank.network.peer().await);
    let worker = alice.open::<Worker>(dave.mint_for(&own, "jobs").outright().await?.ticket()).await?;
    let account = alice.open::<Account>(&bank.ticket).await?;
    (0..50).try_for_each(|_| worker.oneway().work(200, Bytes::new()))?;
    account.paid().await?;
    bank.nodes[1..].iter().for_each(|keeper| bank.network.isolate(keeper));
    // These run, and are never saved.
    (0..3).try_for_each(|_| account.oneway().count())?;
    Ref::flush(&account).await?;
    let unfinished = bank.nodes[0].close().await;
    let of =
        |peer: &Peer| unfinished.iter().find(|it| it.name.as_deref() == peer.name()).map(|it| it.messages);
    assert_eq!((of(&carol), of(&dave)), (Some(3), Some(50 - jobs.done() as usize)));
    Ok(())
}

#[tokio::test]
async fn keepers_that_stop_with_the_home_stay_until_it_has_caught_up() -> Result<()> {
    let bank = Bank::new().await?;
    let carol = bank.nodes[0].peer("carol").await?;
    let facet = carol.host(Facet(carol.load("savings").await?));
    (0..150).try_for_each(|_| facet.oneway().count())?;
    let home = async {
        // No two signals come at the same moment.
        sleep(SECOND / 5).await;
        bank.nodes[0].close().await
    };
    assert_eq!(tokio::join!(home, bank.nodes[1].close(), bank.nodes[2].close()), (vec![], vec![], vec![]));
    assert_eq!(bank.restart().await?.paid().await?, 150);
    Ok(())
}
