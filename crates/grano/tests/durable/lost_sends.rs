//! A one-way message that comes too late for a move fails at its sender, and is counted.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use grano::testing::give;
use grano::{Bytes, Lost, Node, Peer, Ref, Result, Trace};
use tokio::time::sleep;

use crate::rehoming::Estate;

const MILLISECOND: Duration = Duration::from_millis(1);
const ONE_NOT_STARTED: Lost = Lost { not_started: 1, unconfirmed: 0 };

#[derive(Clone, Default)]
struct Doc(Arc<AtomicU64>);

#[grano::object]
impl Doc {
    fn started(&self) -> u64 {
        self.0.load(SeqCst)
    }

    pub async fn append(&mut self, millis: u32, _body: Option<Bytes>) {
        self.0.fetch_add(1, SeqCst);
        sleep(millis * MILLISECOND).await;
    }
}

#[derive(Default, grano::Data)]
struct Teller(u64);

#[grano::object]
impl Teller {
    pub fn tell(&mut self, doc: Ref<Doc>) {
        self.0 += 1;
        drop(doc.append(0u32, None::<Bytes>));
    }
}

#[derive(Trace)]
struct Finder(Ref<Doc>);

#[grano::object]
impl Finder {
    pub async fn find(&self, millis: u32) -> Ref<Doc> {
        sleep(millis * MILLISECOND).await;
        self.0.clone()
    }
}

async fn offer(host: &Peer, doc: &Doc, holder: &Peer) -> Result<Ref<Doc>> {
    give(host, &host.host(doc.clone()), holder).await
}

/// Bob's teller makes a call during Carol's hold, and the cut comes while it is on its way. Returns what his reference
/// says was lost if he asks, and what his node counts.
async fn dropped_reply(asks: bool) -> Result<(Option<Lost>, Lost)> {
    let (it, doc) = (Estate::new(2).await?, Doc::default());
    let bobs = it.network.node(Node::builder().temporary().saved::<Teller>()).await?;
    let (carol, bob) = (it.nodes[0].peer("carol").await?, bobs.peer("bob").await?);
    let (teller, held) = (bob.create("teller", Teller::default()).await?, offer(&carol, &doc, &bob).await?);
    let _keeps_hold = offer(&carol, &Doc::default(), &bob).await?.append(3_000u32, None::<Bytes>);
    sleep(200 * MILLISECOND).await;
    let (moved, told) = tokio::join!(it.send(&carol, 1), async {
        sleep(1_500 * MILLISECOND).await;
        it.network.mute(&bob, &carol);
        teller.tell(&held).await
    });
    it.network.heal();
    moved.and(told)?;
    sleep(5_000 * MILLISECOND).await;
    let heard = if asks { Some(held.broken().await.lost()) } else { None };
    drop(held);
    sleep(5_000 * MILLISECOND).await;
    assert_eq!(doc.started(), 0);
    Ok((heard, bobs.stats().one_way_lost))
}

#[tokio::test(start_paused = true)]
async fn a_call_whose_reply_was_dropped_counts_as_one_way() -> Result<()> {
    assert_eq!(dropped_reply(true).await?, (Some(ONE_NOT_STARTED), Lost::default()));
    assert_eq!(dropped_reply(false).await?, (None, ONE_NOT_STARTED));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn an_old_home_counts_what_it_could_not_deliver_and_tells_the_new_one() -> Result<()> {
    let (it, doc) = (Estate::new(2).await?, Doc::default());
    let (carol, bob) = (it.nodes[0].peer("carol").await?, it.network.peer().await);
    let held = offer(&it.alice, &doc, &carol).await?;
    held.oneway().append(12_000u32, None::<Bytes>)?;
    held.oneway().append(0u32, None::<Bytes>)?;
    // He must not pass them, nor wait for long.
    let _bobs = give(&carol, &held, &bob).await?;
    drop(held);
    let carol = it.send(&carol, 1).await?;
    it.network.cut(&it.nodes[0], &it.nodes[1]);
    sleep(30_000 * MILLISECOND).await;
    assert_eq!((doc.started(), it.nodes[0].stats().one_way_lost), (1, ONE_NOT_STARTED));
    it.network.heal();
    sleep(30_000 * MILLISECOND).await;
    assert_eq!((doc.started(), carol.stats().one_way_lost_elsewhere), (1, ONE_NOT_STARTED));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_host_in_the_old_homes_fleet_keeps_those_messages_and_her_recipient_waits() -> Result<()> {
    let (it, doc) = (Estate::new(3).await?, Doc::default());
    let (carol, bob) = (it.nodes[0].peer("carol").await?, it.network.peer().await);
    let held = offer(&it.nodes[2].transient_peer(), &doc, &carol).await?;
    held.oneway().append(12_000u32, None::<Bytes>)?;
    held.oneway().append(0u32, None::<Bytes>)?;
    let his = give(&carol, &held, &bob).await?.append(0u32, None::<Bytes>);
    it.send(&carol, 1).await?;
    it.network.cut(&it.nodes[0], &it.nodes[1]);
    sleep(300_000 * MILLISECOND).await;
    assert_eq!(doc.started(), 1);
    it.network.heal();
    his.await?;
    assert_eq!((doc.started(), it.nodes[0].stats().one_way_lost.total()), (3, 0));
    Ok(())
}

/// A keeper of her new ledger passes her old home's question on.
#[tokio::test(start_paused = true)]
async fn a_cut_between_her_two_homes_alone_costs_no_message_at_a_host_outside_their_fleet() -> Result<()> {
    let (it, doc) = (crate::virtual_time::yard::Yard::running(1, 5).await, Doc::default());
    let (carol, alice, bob) =
        (it.node(0).peer("carol").await?, it.network.peer().await, it.network.peer().await);
    let held = offer(&alice, &doc, &carol).await?;
    held.oneway().append(25_000u32, None::<Bytes>)?;
    held.oneway().append(0u32, None::<Bytes>)?;
    let his = give(&carol, &held, &bob).await?.append(0u32, None::<Bytes>);
    it.node(0).move_peer(&carol, it.key(3)).await?;
    it.network.cut(it.node(0), it.node(3));
    his.await?;
    assert_eq!((doc.started(), it.node(0).stats().one_way_lost.total()), (3, 0));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn her_removal_still_ends_them_across_such_a_cut() -> Result<()> {
    let (it, doc) = (crate::virtual_time::yard::Yard::running(1, 5).await, Doc::default());
    let carol = it.node(0).peer("carol").await?;
    let held = offer(&it.network.peer().await, &doc, &carol).await?;
    (0..100).try_for_each(|_| held.oneway().append(1_000u32, None::<Bytes>))?;
    it.node(0).move_peer(&carol, it.key(3)).await?;
    it.network.cut(it.node(0), it.node(3));
    sleep(20_000 * MILLISECOND).await;
    assert!(it.node(3).remove_peer("carol").await?);
    let started = doc.started();
    sleep(100_000 * MILLISECOND).await;
    assert!(doc.started() == started && started < 100, "{} after {started}", doc.started());
    Ok(())
}

/// They cannot be piped, so they wait at their sender until the answer comes.
#[tokio::test(start_paused = true)]
async fn large_messages_on_a_neighbours_answer_start_or_are_counted() -> Result<()> {
    for (millis, is_dead) in
        [0u32, 50, 150, 400, 2_000, 6_000, 12_000].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let (it, doc) = (Estate::new(2).await?, Doc::default());
        let (carol, dave) = (it.nodes[0].peer("carol").await?, it.nodes[0].peer("dave").await?);
        let finder = give(&dave, &dave.host(Finder(offer(&carol, &doc, &dave).await?)), &it.alice).await?;
        let promise = finder.find(millis);
        (0..3).try_for_each(|_| promise.oneway().append(0u32, Some(Bytes::from(vec![0; 100_000]))))?;
        if is_dead {
            it.network.mute(&it.alice, &carol);
        }
        it.send(&carol, 1).await?;
        it.network.heal();
        let lost = promise.broken().await.lost();
        assert_eq!(doc.started() + lost.total(), 3, "{millis}");
    }
    Ok(())
}

#[derive(Trace)]
struct Wicket(Ref<Doc>);

#[grano::object]
impl Wicket {
    pub fn append(&self, millis: u32) -> grano::Forward<()> {
        self.0.forward().append(millis, None::<Bytes>)
    }
}

#[tokio::test(start_paused = true)]
async fn a_ticket_opens_throughout_a_move_that_waits_for_its_openers_forwards() -> Result<()> {
    let it = Estate::new(2).await?;
    let (carol, bob) = (it.nodes[0].peer("carol").await?, it.network.peer().await);
    let own = carol.host(Wicket(carol.host(Doc::default())));
    let ticket = carol.mint_for(&own, "doc").outright().await?.into_ticket();
    let facet =
        give(&carol, &carol.host(Wicket(offer(&it.alice, &Doc::default(), &carol).await?)), &bob).await?;
    let _waiting = [(); 2].map(|()| facet.append(8_000u32));
    sleep(500 * MILLISECOND).await;
    let (moved, ()) = tokio::join!(it.send(&carol, 1), async {
        for _ in 0..1000 {
            // Her new home answers too, but has nothing to restore it with.
            let failure = bob.open::<Wicket>(&ticket).await.err();
            assert!(
                failure.as_ref().is_none_or(|it| it.message().contains("no longer in memory")),
                "{failure:?}"
            );
            sleep(10 * MILLISECOND).await;
        }
    });
    moved.map(drop)
}

#[tokio::test(start_paused = true)]
async fn the_first_count_after_a_stop_is_exact_for_a_reference_from_a_ticket() -> Result<()> {
    for (asks_by_sending, is_neighbour) in [false, true].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let (network, folder, doc) =
            (grano::testing::Network::new(), tempfile::tempdir().unwrap(), Doc::default());
        let builder = Node::builder().data_dir(folder.path().join("data")).grace(1000 * MILLISECOND);
        let node = network.node(builder).await?;
        let carol = node.peer("carol").await?;
        let alice = if is_neighbour { node.transient_peer() } else { network.peer().await };
        let own = carol.host(doc.clone());
        let hers = alice.open::<Doc>(carol.mint_for(&own, "doc").outright().await?.ticket()).await?;
        (0..6).try_for_each(|_| hers.oneway().append(100_000u32, None::<Bytes>))?;
        sleep(1000 * MILLISECOND).await;
        let first = async {
            let why = hers.broken().await;
            if asks_by_sending { hers.oneway().append(0u32, None::<Bytes>).unwrap_err() } else { why }
        };
        let (_, first) = tokio::join!(node.shutdown(), first);
        assert_eq!(
            (doc.started(), first.lost()),
            (1, Lost { not_started: 5, unconfirmed: 0 }),
            "{is_neighbour}"
        );
        sleep(30_000 * MILLISECOND).await;
        assert_eq!(hers.broken().await.lost(), first.lost());
    }
    Ok(())
}

/// Carol's session with Bob outlasts her move, since she has yet to hear that her message to him has started.
#[tokio::test(start_paused = true)]
async fn the_first_count_after_a_move_is_exact_for_a_message_that_is_still_on_its_way() -> Result<()> {
    let (it, doc) = (Estate::new(2).await?, Doc::default());
    let (carol, bob) = (it.nodes[0].peer("carol").await?, it.network.peer().await);
    let (held, bobs) = (offer(&carol, &doc, &bob).await?, offer(&bob, &Doc::default(), &carol).await?);
    bobs.oneway().append(0u32, None::<Bytes>)?;
    Ref::flush(&bobs).await?;
    let (promise, resolver) = grano::Promise::<Doc>::pending();
    promise.oneway().append(0u32, None::<Bytes>)?;
    let _keeps_hold = offer(&carol, &Doc::default(), &bob).await?.append(3_000u32, None::<Bytes>);
    sleep(200 * MILLISECOND).await;
    let (moved, (), first) = tokio::join!(
        it.send(&carol, 1),
        async {
            sleep(1_500 * MILLISECOND).await;
            it.network.mute(&bob, &carol);
            resolver.resolve(Ok(held.clone()));
        },
        async { tokio::time::timeout(5_000 * MILLISECOND, held.broken()).await.expect("he is told") }
    );
    moved?;
    assert_eq!((doc.started(), first.lost()), (0, ONE_NOT_STARTED));
    Ok(())
}
