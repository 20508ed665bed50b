//! A sender learns how many of her one-way messages did not start, and how many may not have.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use grano::testing::{Network, give};
use grano::{Error, ErrorKind, Forward, Lost, Node, Peer, Promise, Ref, Result, Trace};
use tokio::time::sleep;

const SECOND: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
struct Log(Arc<AtomicU64>);

#[grano::object]
impl Log {
    fn started(&self) -> u64 {
        self.0.load(SeqCst)
    }

    pub async fn add(&mut self, seconds: u32) {
        self.0.fetch_add(1, SeqCst);
        sleep(seconds * SECOND).await;
    }

    pub fn fail(&self) -> Result<(), &str> {
        Err("it has started all the same")
    }

    pub async fn copy(&self, seconds: u32) -> Ref<Log> {
        sleep(seconds * SECOND).await;
        Ref::new(self.clone())
    }
}

#[derive(Trace)]
struct Facet(Ref<Log>);

#[grano::object]
impl Facet {
    pub fn add(&self, seconds: u32) -> Forward<()> {
        self.0.forward().add(seconds)
    }
}

/// Sends nothing on what it is given.
struct Clerk;

#[grano::object]
impl Clerk {
    pub async fn losses(&self, log: Ref<Log>) -> u64 {
        log.broken().await.lost().total()
    }
}

/// What a sender may take a log for.
struct Other;

#[grano::object]
impl Other {
    pub fn add(&self, _seconds: u32, _more: u32) {}

    pub fn unknown(&self) {}
}

struct Scene {
    network: Network,
    hers: Node,
    carols: Node,
    alice: Peer,
    carol: Peer,
    log: Log,
    held: Ref<Log>,
}

async fn scene(is_neighbour: bool) -> Result<Scene> {
    let (network, log) = (Network::new(), Log::default());
    let hers = network.node(Node::builder()).await?;
    let carols = if is_neighbour { hers.clone() } else { network.node(Node::builder()).await? };
    let (alice, carol) = (hers.transient_peer(), carols.transient_peer());
    let held = give(&carol, &carol.host(log.clone()), &alice).await?;
    Ok(Scene { network, hers, carols, alice, carol, log, held })
}

/// One starts and keeps the object, and five wait behind it.
async fn clog(log: &Ref<Log>) -> Result<()> {
    (0..6).try_for_each(|_| log.oneway().add(100u32))?;
    sleep(SECOND / 2).await;
    Ok(())
}

fn lost(not_started: u64, unconfirmed: u64) -> Lost {
    Lost { not_started, unconfirmed }
}

fn counts<T>(result: Result<T>) -> Lost {
    result.err().as_ref().map(Error::lost).expect("an error")
}

#[tokio::test(start_paused = true)]
async fn a_planned_cut_is_counted_exactly_and_told_in_three_ways() -> Result<()> {
    for is_neighbour in [false, true] {
        let it = scene(is_neighbour).await?;
        let early = it.held.broken();
        clog(&it.held).await?;
        it.carols.remove_transient_peer(&it.carol).await?;
        let error = early.await;
        assert!(error.to_string().ends_with("(5 one-way messages did not start)"), "{error}");
        assert_eq!((it.log.started(), it.held.broken().await.lost()), (1, lost(5, 0)));
        assert_eq!(counts(Ref::flush(&it.held).await), lost(5, 0));
        // One that is refused was never accepted.
        assert_eq!([(); 2].map(|()| counts(it.held.oneway().add(0u32))), [lost(5, 0); 2]);
        drop(it.held);
        sleep(5 * SECOND).await;
        assert_eq!(it.hers.stats().one_way_lost, lost(0, 0));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_peers_own_reference_is_counted_too() -> Result<()> {
    let it = scene(true).await?;
    let own = it.carol.host(Log::default());
    clog(&own).await?;
    it.carols.remove_transient_peer(&it.carol).await?;
    assert_eq!(own.broken().await.lost(), lost(5, 0));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_close_is_counted_exactly() -> Result<()> {
    let it = scene(false).await?;
    clog(&it.held).await?;
    it.carols.close().await;
    assert_eq!((it.held.broken().await.lost(), it.log.started()), (lost(5, 0), 1));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn silence_leaves_unconfirmed_only_what_the_host_had_not_named() -> Result<()> {
    let it = scene(false).await?;
    (0..7).try_for_each(|_| it.held.oneway().add(0u32))?;
    sleep(5 * SECOND).await;
    it.network.mute(&it.carol, &it.alice);
    (0..3).try_for_each(|_| it.held.oneway().add(0u32))?;
    assert_eq!((it.held.broken().await.lost(), it.log.started()), (lost(0, 3), 10));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn the_senders_node_counts_what_nobody_is_left_to_hear() -> Result<()> {
    for is_neighbour in [false, true] {
        let it = scene(is_neighbour).await?;
        clog(&it.held).await?;
        drop(it.held);
        it.carols.remove_transient_peer(&it.carol).await?;
        // A neighbour's method that is running has her very reference.
        sleep(if is_neighbour { 100 } else { 1 } * SECOND).await;
        assert_eq!(it.hers.stats().one_way_lost, lost(5, 0));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_message_that_fits_no_method_fails_the_next_flush_and_no_other() -> Result<()> {
    for is_neighbour in [false, true] {
        let it = scene(is_neighbour).await?;
        let other = it.held.clone().cast::<Other>();
        it.held.oneway().fail()?;
        Ref::flush(&it.held).await?;
        other.oneway().add(0u32, 1u32)?;
        other.oneway().unknown()?;
        it.held.oneway().add(0u32)?;
        let error = Ref::flush(&it.held).await.unwrap_err();
        assert_eq!((error.kind(), error.lost(), it.log.started()), (ErrorKind::Invalid, lost(2, 0), 1));
        assert!(error.message().contains("no method \"unknown\""), "{error}");
        assert_eq!(it.carols.stats().one_way_invalid, 2);
        Ref::flush(&it.held).await?;
        other.oneway().unknown()?;
        assert_eq!(counts(Ref::flush(&it.held).await), lost(3, 0));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_message_that_a_facet_does_not_accept_is_no_loss() -> Result<()> {
    let it = scene(true).await?;
    let own = it.alice.host(Facet(it.held.clone()));
    assert_eq!(own.oneway().add(0u32).unwrap_err().kind(), ErrorKind::Invalid);
    Ref::flush(&own).await
}

#[tokio::test(start_paused = true)]
async fn a_neighbour_who_is_given_a_broken_reference_does_not_get_its_counts() -> Result<()> {
    for is_promise in [false, true] {
        let it = scene(false).await?;
        let bob = it.hers.transient_peer();
        let clerk = give(&bob, &bob.host(Clerk), &it.alice).await?;
        let log = if is_promise { it.held.copy(100u32).into_ref() } else { it.held };
        clog(&log).await?;
        it.carols.remove_transient_peer(&it.carol).await?;
        sleep(SECOND).await;
        assert_eq!(clerk.losses(&log).await?, 0);
        // So she has not been told either.
        drop(log);
        sleep(5 * SECOND).await;
        assert_eq!(it.hers.stats().one_way_lost.total(), 5 + u64::from(is_promise));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_neighbour_who_is_given_a_revoked_reference_as_its_link_ends_does_not_get_its_counts() -> Result<()>
{
    let it = scene(false).await?;
    let (bob, key) = (it.hers.transient_peer(), it.network.key());
    let clerk = give(&bob, &bob.host(Clerk), &it.alice).await?;
    let host = it.network.node(Node::builder().key(key.clone())).await?;
    let dave = host.transient_peer();
    let (shared, revoker) = dave.host(Log::default()).revocable()?;
    let log = give(&dave, &shared, &it.alice).await?;
    clog(&log).await?;
    revoker.revoke().await;
    sleep(SECOND).await;
    assert_eq!(log.broken().await.lost(), lost(5, 0));

    // The restart ends the link at once, but its sessions fail only once the old process can start nothing.
    it.network.isolate(&host);
    drop((host, dave, shared, revoker));
    sleep(SECOND).await;
    it.network.heal();
    let _restarted = it.network.node(Node::builder().key(key)).await?;
    while it.hers.stats().links_broken == 0 {
        sleep(SECOND / 10).await;
    }
    assert_eq!(Ref::failure(&log).map(|why| why.kind()), Some(ErrorKind::Revoked));
    assert_eq!(clerk.losses(&log).await?, 0);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_promise_counts_what_was_sent_on_it_and_passes_that_to_its_object() -> Result<()> {
    for is_neighbour in [false, true] {
        let it = scene(is_neighbour).await?;
        let promise = it.held.copy(1u32);
        clog(&promise).await?;
        let settled = promise.await?;
        settled.oneway().add(0u32)?;
        sleep(SECOND).await;
        it.carols.remove_transient_peer(&it.carol).await?;
        assert_eq!((settled.broken().await.lost(), it.held.broken().await.lost()), (lost(6, 0), lost(0, 0)));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_promise_that_settles_after_the_cut_counts_all_that_waited() -> Result<()> {
    let it = scene(false).await?;
    let (promise, resolver) = Promise::<Log>::pending();
    let broken = promise.broken();
    clog(&promise).await?;
    it.carols.remove_transient_peer(&it.carol).await?;
    it.held.broken().await;
    resolver.resolve(Ok(it.held));
    assert_eq!((broken.await.lost(), it.log.started()), (lost(6, 0), 0));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_forward_is_unconfirmed_until_its_target_starts_it() -> Result<()> {
    for is_neighbour in [false, true] {
        let it = scene(false).await?;
        let bob = if is_neighbour { it.hers.transient_peer() } else { it.network.peer().await };
        let facet = give(&it.alice, &it.alice.host(Facet(it.held.clone())), &bob).await?;
        facet.oneway().add(0u32)?;
        sleep(5 * SECOND).await;
        it.held.oneway().add(1000u32)?;
        (0..4).try_for_each(|_| facet.oneway().add(0u32))?;
        sleep(5 * SECOND).await;
        it.carols.remove_transient_peer(&it.carol).await?;
        assert_eq!(facet.broken().await.lost().total(), 4);
        sleep(SECOND).await;
        assert_eq!((facet.broken().await.lost(), it.log.started()), (lost(4, 0), 2));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn word_of_starts_takes_no_packet_of_its_own() -> Result<()> {
    let it = scene(false).await?;
    let batches_in_a_minute = async |sends: bool| {
        let before = it.carols.stats().batches_sent;
        for _ in 0..120 {
            sends.then(|| it.held.oneway().add(0u32).unwrap());
            sleep(SECOND / 2).await;
        }
        it.carols.stats().batches_sent - before
    };
    sleep(10 * SECOND).await;
    batches_in_a_minute(false).await;
    // The host answers each new stamp within half a heartbeat, whatever came with it.
    let batches = batches_in_a_minute(true).await;
    assert!(batches <= 60 * 4 * 2 / 10, "{batches}");
    Ok(())
}
