//! Nothing comes from a peer once its removal has been seen.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use grano::ErrorKind::NotDelivered;
use grano::Ref;
use grano::testing::{Network, give};
use grano_vat::probe;
use grano_vat::untyped::{AsCap, Raw};
use tokio::sync::mpsc;
use tokio::time::sleep;

struct Listener(Arc<AtomicUsize>);

#[grano::object]
impl Listener {
    pub async fn hear(&mut self) {
        self.0.fetch_add(1, SeqCst);
        sleep(Duration::from_millis(100)).await;
    }
}

#[derive(grano::Trace)]
struct Feed(#[trace(skip)] mpsc::UnboundedSender<Ref<Listener>>);

#[grano::object]
impl Feed {
    pub fn subscribe(&self, listener: Ref<Listener>) {
        self.0.send(listener).unwrap();
    }

    pub async fn attend(&self) {
        grano::caller_gone().await;
    }

    pub async fn news(&self) {
        sleep(Duration::from_secs(5)).await;
    }
}

// Carol has queued notices at Alice's listener, and is removed while Alice's node cannot hear of that.
#[tokio::test(start_paused = true)]
async fn a_removed_peers_guard_breaks_after_its_last_delivery() -> grano::Result<()> {
    let (network, heard, (feed, mut listeners)) = (Network::new(), Arc::default(), mpsc::unbounded_channel());
    let (alice, host) = (network.peer().await, network.node(grano::Node::builder()).await?);
    let carol = host.transient_peer();
    let feed = give(&carol, &carol.host(Feed(feed)).revocable()?.0, &alice).await?;
    feed.subscribe(alice.host(Listener(Arc::clone(&heard)))).await?;
    let listener = listeners.recv().await.unwrap();
    (0..1000).try_for_each(|_| listener.oneway().hear())?;
    sleep(Duration::from_secs(1)).await;

    network.mute(&host, &alice);
    host.raw().remove_peer(carol.raw());
    assert!(listener.broken().await.is_broken());
    let at_the_break = heard.load(SeqCst);
    sleep(Duration::from_secs(60)).await;
    assert!(at_the_break > 0);
    assert_eq!(heard.load(SeqCst), at_the_break);
    Ok(())
}

// Alice waits for three methods of her neighbour's, one of them behind a membrane.
#[tokio::test(start_paused = true)]
async fn a_removed_neighbour_hears_that_its_callers_are_gone_and_answers_none() -> grano::Result<()> {
    let node = Network::new().node(grano::Node::builder()).await?;
    let (alice, carol) = (node.transient_peer(), node.transient_peer());
    let feed = carol.host(Feed(mpsc::unbounded_channel().0));
    let (plain, shared) =
        (give(&carol, &feed, &alice).await?, give(&carol, &feed.revocable()?.0, &alice).await?);
    let calls = [plain.attend(), plain.news(), shared.news()];
    sleep(Duration::from_secs(1)).await;

    node.remove_transient_peer(&carol).await?;
    for call in calls {
        let outcome = tokio::time::timeout(Duration::from_secs(60), call).await.expect("it still waits");
        assert_eq!(outcome.unwrap_err().kind(), grano::ErrorKind::Failed);
    }
    Ok(())
}

// Mallory watches the number of Alice's export, which her own session lacks. Both are on one node.
#[tokio::test(start_paused = true)]
async fn a_removed_neighbours_watch_breaks_nobody_elses() -> grano::Result<()> {
    let network = Network::new();
    let (node, carol) = (network.node(grano::Node::builder()).await?, network.peer().await);
    let (alice, mallory) = (node.transient_peer(), node.transient_peer());
    let listener = carol.host(Listener(Arc::default()));
    let (hers, own) = (give(&carol, &listener, &alice).await?, give(&carol, &listener, &mallory).await?);
    let guess = || probe::forge(own.as_cap(), probe::export_id(hers.as_cap()).unwrap()).when_broken();
    let (before, watch, after) = (guess(), hers.broken(), guess());

    node.remove_transient_peer(&mallory).await?;
    assert!(before.await.is_broken() && after.await.is_broken());
    assert!(tokio::time::timeout(Duration::from_secs(60), watch).await.is_err());
    hers.hear().await
}

// A keeper that was paused has yet to notice that its leadership is over, and the home may have removed Carol.
#[tokio::test(start_paused = true)]
async fn a_kept_peer_starts_nothing_once_its_lease_has_long_lapsed() -> grano::Result<()> {
    let (node, heard) = (Network::new().node(grano::Node::builder()).await?, Arc::<AtomicUsize>::default());
    let (carol, tenure) = (node.transient_peer(), grano_vat::Tenure::new());
    tenure.extend(node.raw().now());
    carol.raw().keep_for(tenure);
    let listener = carol.host(Listener(heard.clone()));
    listener.hear().await?;

    sleep(grano_vat::LONGEST_LAPSE).await;
    let late = listener.hear();
    sleep(Duration::from_secs(1)).await;
    node.remove_transient_peer(&carol).await?;
    assert_eq!((late.await.unwrap_err().kind(), heard.load(SeqCst)), (NotDelivered, 1));
    Ok(())
}

// Alice's task runs on after her removal, with a reference to her neighbour's listener.
#[tokio::test(start_paused = true)]
async fn a_removed_peer_reaches_no_neighbour() -> grano::Result<()> {
    let (node, heard) = (Network::new().node(grano::Node::builder()).await?, Arc::<AtomicUsize>::default());
    let (alice, carol) = (node.transient_peer(), node.transient_peer());
    let listener = give(&carol, &carol.host(Listener(heard.clone())), &alice).await?;
    let task = alice.spawn(async move {
        listener.hear().await.unwrap();
        sleep(Duration::from_secs(2)).await;
        let sent = [listener.hear().await, listener.oneway().hear()].map(Result::unwrap_err);
        (sent.map(|error| error.kind()), listener.broken().await.kind())
    });
    sleep(Duration::from_secs(1)).await;

    node.remove_transient_peer(&alice).await?;
    let outcomes = tokio::time::timeout(Duration::from_secs(60), task).await.expect("it still waits")?;
    assert_eq!((outcomes, heard.load(SeqCst)), (([NotDelivered; 2], NotDelivered), 1));
    Ok(())
}

#[derive(grano::Trace)]
struct Shelf(Ref<Listener>);

#[grano::object]
impl Shelf {
    pub fn get(&self) -> Ref<Listener> {
        self.0.clone()
    }

    pub fn give_for_good(&self) -> Ref<Listener> {
        Ref::outright(&self.0)
    }
}

// Code that runs as no peer has Alice's references: from her neighbour, from a call, and by way of another node.
#[tokio::test(start_paused = true)]
async fn a_removed_peers_references_break_in_any_hands_after_their_last_delivery() -> grano::Result<()> {
    let (network, heard) = (Network::new(), Arc::<AtomicUsize>::default());
    let (node, dave) = (network.node(grano::Node::builder()).await?, network.peer().await);
    let (alice, bob, carol) = (node.transient_peer(), node.transient_peer(), node.transient_peer());
    let listener = carol.host(Listener(heard.clone()));
    let shelves = [(&carol, listener.clone()), (&dave, give(&carol, &listener, &dave).await?)];
    let mut hers = vec![give(&carol, &listener, &alice).await?];
    for (host, item) in shelves {
        hers.push(give(host, &host.host(Shelf(item)), &alice).await?.get().resolved().await?);
    }
    let passed_on = [give(&alice, &hers[0], &bob).await?, give(&alice, &hers[0], &dave).await?];
    (0..10).try_for_each(|_| hers[0].oneway().hear())?;

    node.remove_transient_peer(&alice).await?;
    for reference in hers {
        assert!(reference.oneway().hear().is_err());
        let broken = tokio::time::timeout(Duration::from_secs(60), reference.broken());
        assert!(broken.await.expect("it never breaks").is_broken());
        assert_eq!((heard.load(SeqCst), reference.hear().await.unwrap_err().kind()), (10, NotDelivered));
    }
    for reference in passed_on {
        reference.hear().await?;
    }
    Ok(())
}

// Code that runs as no peer fetches Dave's listener from Carol, with the reference that her neighbour Alice was given.
#[tokio::test(start_paused = true)]
async fn an_outright_gift_outlasts_a_removed_neighbour_whatever_code_fetched_it() -> grano::Result<()> {
    let network = Network::new();
    let (node, dave) = (network.node(grano::Node::builder()).await?, network.peer().await);
    let (alice, carol) = (node.transient_peer(), node.transient_peer());
    let shelf = carol.host(Shelf(give(&dave, &dave.host(Listener(Arc::default())), &carol).await?));
    let gift = give(&carol, &shelf.revocable()?.0, &alice).await?.give_for_good().resolved().await?;
    node.remove_transient_peer(&carol).await?;
    gift.hear().await
}

#[tokio::test(start_paused = true)]
async fn a_reference_that_has_broken_does_not_later_say_revoked() -> grano::Result<()> {
    let node = Network::new().node(grano::Node::builder()).await?;
    let (carol, tenure) = (node.transient_peer(), grano_vat::Tenure::new());
    let leased =
        grano_vat::Gate::new(grano_vat::GateSpec { tenure: Some(tenure.clone()), ..Default::default() });
    let listener = carol.host(Listener(Arc::default()));
    let moved = Ref::<Listener>::from_cap(listener.as_cap().through(&leased)?);
    let [(moved, first), (removed, second)] = [moved.revocable()?, listener.revocable()?];

    tenure.end(grano::Error::not_delivered("the ledger has moved"));
    assert_eq!(moved.broken().await.kind(), NotDelivered);
    first.revoke().await;
    assert_eq!(moved.hear().await.unwrap_err().kind(), NotDelivered);

    node.remove_transient_peer(&carol).await?;
    second.revoke().await;
    assert_eq!(removed.hear().await.unwrap_err().kind(), NotDelivered);
    Ok(())
}
