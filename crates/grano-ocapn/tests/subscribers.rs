//! A foreign peer that only listens is told, by the end of its session, when what it listens to has broken.

mod support;

use std::{sync::Arc, time::Duration};

use grano::testing::give;
use grano::{Error, Node, Ref};
use grano_ocapn::Config;
use grano_vat::untyped::{AsCap, Raw};
use grano_vat::{Gate, GateSpec};
use support::{Bot, Doc, Party, eventually, line::Line};
use tokio::time::sleep;

#[derive(grano::Trace)]
struct Desk(Vec<Ref<Bot>>);

#[grano::object]
impl Desk {
    pub fn bot(&self, index: usize) -> Ref<Bot> {
        self.0[index].clone()
    }

    pub fn take(&mut self) -> Ref<Bot> {
        self.0.remove(0)
    }

    pub fn ping(&self) {}
}

async fn client() -> Party {
    Party::with(Node::builder().temporary(), Config::default()).await
}

#[tokio::test]
async fn a_session_ends_when_a_third_node_s_object_that_keeps_its_listener_breaks() {
    for is_one_way in [false, true] {
        let (alice, bob, carol, dave) = tokio::join!(client(), client(), Party::start(), Party::start());
        let daves = dave.peer.host(Bot::default());
        let shared = give(&dave.peer, &daves, &carol.peer).await.unwrap();
        let link = carol.ocapn.publish(&carol.peer.host(Desk(vec![shared.clone()])));
        let (hers, his) = (alice.ocapn.open::<Desk>(&link), bob.ocapn.open::<Desk>(&link));
        let (listener, _only_held) = (alice.peer.host(Doc::default()), his.bot(0).await.unwrap());
        let bot = hers.bot(0);
        if is_one_way {
            bot.oneway().keep(&listener).unwrap();
        } else {
            bot.keep(&listener).await.unwrap();
        }
        // It follows the first, and has no effect.
        bot.await.unwrap().cast::<Desk>().ping().await.unwrap_err();

        dave.node.shutdown().await;
        eventually("Alice is told", || Ref::failure(&hers).is_some()).await;
        his.ping().await.unwrap();
    }
}

#[tokio::test]
async fn a_session_outlasts_an_object_whose_call_failed_or_that_was_revoked() {
    let (alice, carol) = tokio::join!(client(), Party::start());
    let tenant = carol.node.peer("tenant").await.unwrap();
    let (lent, revoker) = carol.peer.host(Bot::default()).revocable().unwrap();
    let no_bot = tenant.host(Doc::default()).cast::<Bot>();
    let desk = carol.peer.host(Desk(vec![lent, no_bot.clone()]));
    let (desk, listener) =
        (alice.ocapn.open::<Desk>(&carol.ocapn.publish(&desk)), alice.peer.host(Doc::default()));
    desk.bot(0).keep(&listener).await.unwrap();
    desk.bot(1).keep(&listener).await.unwrap_err();
    revoker.revoke().await;
    tenant.raw().vat().remove_peer(tenant.raw());
    no_bot.broken().await;
    for _ in 0..10 {
        desk.ping().await.unwrap();
    }
}

#[tokio::test]
async fn a_ticket_is_watched_only_while_it_is_held() {
    let (alice, carol) = tokio::join!(client(), Party::start());
    let desk = alice.ocapn.open::<Desk>(&carol.ocapn.publish(&carol.peer.host(Desk(vec![])))).await.unwrap();
    let tenant = carol.node.peer("tenant").await.unwrap();
    let own = tenant.host(Doc::default());
    let grant = tenant.mint_for(&own, "doc").outright().await.unwrap();
    alice.ocapn.open::<Doc>(&carol.ocapn.sturdy_ref(grant.ticket())).await.unwrap();
    eventually("it is released", || carol.ocapn.stats().exports == 1).await;
    tenant.raw().vat().remove_peer(tenant.raw());
    own.broken().await;
    for _ in 0..10 {
        desk.ping().await.unwrap();
    }
}

#[tokio::test]
async fn a_session_ends_when_a_third_node_s_gate_breaks_after_its_object_was_released() {
    let (alice, carol, dave) = tokio::join!(client(), Party::start(), Party::start());
    let (daves, gate) = (dave.peer.host(Bot::default()), Gate::new(GateSpec::default()));
    let gated = Ref::<Bot>::from_cap(daves.as_cap().through(&gate).unwrap());
    let shared = give(&dave.peer, &gated, &carol.peer).await.unwrap();
    let desk = alice.ocapn.open::<Desk>(&carol.ocapn.publish(&carol.peer.host(Desk(vec![shared]))));
    let bot = desk.take().await.unwrap();
    bot.keep(alice.peer.host(Doc::default())).await.unwrap();
    let object = daves.as_cap().downgrade().unwrap();
    // Another keeps the listener, so the end of the object shows that Carol's node has let go of it.
    let _listener = daves.take().await.unwrap();
    drop((bot, gated, daves));
    eventually("the bot is freed", || !object.is_alive()).await;
    desk.ping().await.unwrap();

    // As a drain does.
    gate.close(Error::not_delivered("the ledger has moved"));
    eventually("Alice is told", || Ref::failure(&desk).is_some()).await;
}

#[tokio::test]
async fn a_session_that_ends_for_one_object_first_delivers_what_others_have_sent() {
    /// Together they are more than the sockets take.
    const LINES: u32 = 240;
    for is_sender_far in [false, true] {
        let (alice, carol, dave) = tokio::join!(client(), Party::start(), Party::start());
        let (own, gate) = (carol.peer.host(Bot::default()), Gate::new(GateSpec::default()));
        let moving = Ref::<Bot>::from_cap(carol.peer.host(Bot::default()).as_cap().through(&gate).unwrap());
        let line = Line::to(carol.ocapn.publish(&carol.peer.host(Desk(vec![own.clone(), moving])))).await;
        let (desk, doc) = (alice.ocapn.open::<Desk>(&line.link), alice.peer.host(Doc::default()));
        for bot in 0..2 {
            desk.bot(bot).keep(&doc).await.unwrap();
        }
        let hers = own.take().await.unwrap().unwrap();
        let hers = if is_sender_far { give(&carol.peer, &hers, &dave.peer).await.unwrap() } else { hers };
        line.hold_back();
        (0..LINES).for_each(|_| hers.oneway().append("x".repeat(100_000)).unwrap());

        gate.close(Error::not_delivered("the ledger has moved"));
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        line.release();
        eventually("Alice is told", || Ref::failure(&desk).is_some()).await;
        assert_eq!(doc.summary().await.unwrap().lines, LINES);
    }
}

#[tokio::test]
async fn it_also_starts_what_the_peer_has_sent_to_other_objects() {
    let (alice, carol) = tokio::join!(client(), Party::start());
    let (doc, gate) = (carol.peer.host(Doc::default()), Gate::new(GateSpec::default()));
    let moving = Ref::<Bot>::from_cap(carol.peer.host(Bot::default()).as_cap().through(&gate).unwrap());
    let link = carol.ocapn.publish(&carol.peer.host(Desk(vec![moving])));
    let desk = alice.ocapn.open::<Desk>(&link);
    let (bot, hers) =
        (desk.bot(0).await.unwrap(), alice.ocapn.open::<Doc>(&carol.ocapn.publish(&doc)).await.unwrap());
    bot.oneway().take().unwrap();
    bot.take().await.unwrap();
    let busy = doc.as_cap().pause();
    (0..20).for_each(|_| hers.oneway().append("x").unwrap());
    // Until the node has read them.
    for _ in 0..50 {
        desk.ping().await.unwrap();
    }

    gate.close(Error::not_delivered("the ledger has moved"));
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    drop(busy);
    eventually("Alice is told", || Ref::failure(&desk).is_some()).await;
    assert_eq!(doc.summary().await.unwrap().lines, 20);
}

/// Alice's line to Carol's desk, whose first bot moves when `gate` closes, and whose second is `other`.
async fn beside_a_mover(
    alice: &Party,
    carol: &Party,
    gate: &Arc<Gate>,
    other: Ref<Bot>,
) -> (Line, [Ref<Bot>; 2]) {
    let moving = Ref::<Bot>::from_cap(carol.peer.host(Bot::default()).as_cap().through(gate).unwrap());
    let line = Line::to(carol.ocapn.publish(&carol.peer.host(Desk(vec![moving, other])))).await;
    let desk = alice.ocapn.open::<Desk>(&line.link);
    let bots = [desk.bot(0).await.unwrap(), desk.bot(1).await.unwrap()];
    bots[0].oneway().take().unwrap();
    bots[0].take().await.unwrap();
    (line, bots)
}

#[tokio::test]
async fn it_starts_what_is_still_on_the_peer_s_line() {
    let ((alice, carol), gate) = (tokio::join!(client(), Party::start()), Gate::new(GateSpec::default()));
    let doc = carol.peer.host(Doc::default());
    let (line, [_mover, hers]) = beside_a_mover(&alice, &carol, &gate, doc.clone().cast()).await;
    let hers = hers.cast::<Doc>();
    // Until Carol knows that Alice has read all, so that closing needs no pong.
    sleep(Duration::from_secs(1)).await;
    line.hold();
    (0..20).for_each(|_| hers.oneway().append("x").unwrap());

    gate.close(Error::not_delivered("the ledger has moved"));
    sleep(Duration::from_secs(1)).await;
    line.release();
    eventually("Alice is told", || Ref::failure(&hers).is_some()).await;
    assert_eq!(doc.summary().await.unwrap().lines, 20);
}

#[tokio::test]
async fn a_message_to_the_object_that_has_moved_drops_no_earlier_one() {
    let ((alice, carol), gate) = (tokio::join!(client(), Party::start()), Gate::new(GateSpec::default()));
    let doc = carol.peer.host(Doc::default());
    let (_line, [mover, hers]) = beside_a_mover(&alice, &carol, &gate, doc.clone().cast()).await;
    let (hers, busy) = (hers.cast::<Doc>(), doc.as_cap().pause());
    (0..20).for_each(|_| hers.oneway().append("x").unwrap());
    for _ in 0..50 {
        mover.take().await.unwrap();
    }

    gate.close(Error::not_delivered("the ledger has moved"));
    mover.oneway().take().unwrap();
    sleep(Duration::from_secs(2)).await;
    drop(busy);
    eventually("Alice is told", || Ref::failure(&hers).is_some()).await;
    assert_eq!(doc.summary().await.unwrap().lines, 20);
}

#[tokio::test]
async fn another_node_accepts_no_message_that_the_session_s_end_would_lose() {
    let (alice, carol, dave) = tokio::join!(client(), Party::start(), Party::start());
    let (own, gate) = (carol.peer.host(Bot::default()), Gate::new(GateSpec::default()));
    let (_line, [_mover, bot]) = beside_a_mover(&alice, &carol, &gate, own.clone()).await;
    let doc = alice.peer.host(Doc::default());
    bot.keep(&doc).await.unwrap();
    let hers = give(&carol.peer, &own.take().await.unwrap().unwrap(), &dave.peer).await.unwrap();
    hers.summary().await.unwrap();

    gate.close(Error::not_delivered("the ledger has moved"));
    let mut accepted = 0;
    while !hers.oneway().append("x").inspect(|()| accepted += 1).is_err_and(|why| why.is_broken()) {
        sleep(Duration::from_millis(20)).await;
    }
    eventually("Alice is told", || Ref::failure(&bot).is_some()).await;
    assert_eq!(doc.summary().await.unwrap().lines, accepted);
}

#[tokio::test]
async fn it_starts_what_it_reads_while_earlier_messages_wait() {
    let scene = async |has_listener: bool| {
        let ((alice, carol), gate) = (tokio::join!(client(), Party::start()), Gate::new(GateSpec::default()));
        let docs = [(); 4].map(|()| carol.peer.host(Doc::default()));
        let mut objects = Vec::from_iter(docs.iter().map(|doc| doc.clone().cast::<Bot>()));
        objects.push(carol.peer.host(Bot::default()));
        let desk = carol.peer.host(Desk(objects));
        let (_line, [_mover, desk]) = beside_a_mover(&alice, &carol, &gate, desk.cast()).await;
        let desk = desk.cast::<Desk>();
        if has_listener {
            desk.bot(docs.len()).keep(alice.peer.host(Doc::default())).await.unwrap();
        }

        // Each document is busy until the next one's message has been read, so one always waits.
        let mut busy = None;
        for (index, doc) in docs.iter().enumerate() {
            let next = doc.as_cap().pause();
            let hers = desk.bot(index).await.expect("it ended while a message waited").cast::<Doc>();
            hers.oneway().append("x").unwrap();
            for _ in 0..50 {
                desk.ping().await.unwrap();
            }
            drop(std::mem::replace(&mut busy, next));
            if index == 0 {
                gate.close(Error::not_delivered("the ledger has moved"));
            }
            // Time for the session to end too early.
            sleep(Duration::from_secs(1)).await;
        }
        drop(busy);
        eventually("Alice is told", || Ref::failure(&desk).is_some()).await;
        for doc in docs {
            assert_eq!(doc.summary().await.unwrap().lines, 1);
        }
    };
    tokio::join!(scene(false), scene(true));
}

#[tokio::test]
async fn behind_a_gap_it_waits_for_no_lull_in_the_peer_s_feed() {
    let ((alice, carol), gate) = (tokio::join!(client(), Party::start()), Gate::new(GateSpec::default()));
    let (own, doc) = (carol.peer.host(Bot::default()), alice.peer.host(Doc::default()));
    let (_line, [mover, bot]) = beside_a_mover(&alice, &carol, &gate, own.clone()).await;
    bot.keep(&doc).await.unwrap();
    let (hers, news) = (own.take().await.unwrap().unwrap(), "x".repeat(20_000));

    gate.close(Error::not_delivered("the ledger has moved"));
    // It fails only if the session has ended already.
    _ = mover.oneway().take();
    let mut accepted = 0;
    let feed = async {
        while !hers
            .oneway()
            .append(news.clone())
            .inspect(|()| accepted += 1)
            .is_err_and(|why| why.is_broken())
        {
            sleep(Duration::from_millis(20)).await;
        }
    };
    // Half of the longest wait for a lull.
    tokio::time::timeout(Duration::from_secs(30), feed).await.expect("the feed kept the session open");
    eventually("Alice is told", || Ref::failure(&bot).is_some()).await;
    assert_eq!(doc.summary().await.unwrap().lines, accepted);
}

#[tokio::test]
async fn a_message_to_the_object_that_has_moved_drops_no_later_one_to_another() {
    let ((alice, carol), gate) = (tokio::join!(client(), Party::start()), Gate::new(GateSpec::default()));
    let docs = [(); 2].map(|()| carol.peer.host(Doc::default()));
    let desk = carol.peer.host(Desk(docs.iter().map(|doc| doc.clone().cast()).collect()));
    let (_line, [mover, desk]) = beside_a_mover(&alice, &carol, &gate, desk.cast()).await;
    let desk = desk.cast::<Desk>();
    let (slow, idle) = (desk.bot(0).await.unwrap().cast::<Doc>(), desk.bot(1).await.unwrap().cast::<Doc>());
    // This keeps the session open, as a dead holder of one of Alice's objects does.
    let busy = docs[0].as_cap().pause();
    slow.oneway().append("x").unwrap();
    for _ in 0..50 {
        desk.ping().await.unwrap();
    }

    gate.close(Error::not_delivered("the ledger has moved"));
    for _ in 0..20 {
        mover.oneway().take().unwrap();
        idle.oneway().append("x").unwrap();
    }
    assert_eq!(idle.summary().await.unwrap().lines, 20);
    drop(busy);
    eventually("Alice is told", || Ref::failure(&desk).is_some()).await;
}

#[tokio::test]
async fn a_holder_s_messages_on_a_long_poll_do_not_keep_the_session_open() {
    struct Queue;

    #[grano::object]
    impl Queue {
        pub async fn poll(&self) -> Ref<Doc> {
            std::future::pending().await
        }

        pub fn ping(&self) {}
    }

    let (alice, carol, dave) = tokio::join!(client(), Party::start(), Party::start());
    let (own, gate) = (carol.peer.host(Bot::default()), Gate::new(GateSpec::default()));
    let (_line, [_mover, bot]) = beside_a_mover(&alice, &carol, &gate, own.clone()).await;
    bot.keep(alice.peer.host(Queue).cast::<Doc>()).await.unwrap();
    let hers =
        give(&carol.peer, &own.take().await.unwrap().unwrap(), &dave.peer).await.unwrap().cast::<Queue>();
    hers.ping().await.unwrap();
    let next = hers.poll();
    (0..10).for_each(|_| next.oneway().append("x".repeat(10_000)).unwrap());
    hers.ping().await.unwrap();

    gate.close(Error::not_delivered("the ledger has moved"));
    eventually("Alice is told", || Ref::failure(&bot).is_some()).await;
}

#[tokio::test]
async fn a_listener_is_still_watched_when_one_of_its_two_shares_is_revoked() {
    let (alice, carol, dave) = tokio::join!(client(), Party::start(), Party::start());
    let (daves, mut bots) = (dave.peer.host(Bot::default()), Vec::new());
    let gates = [(); 2].map(|()| Gate::new(GateSpec::default()));
    for gate in &gates {
        let gated = Ref::<Bot>::from_cap(daves.as_cap().through(gate).unwrap());
        bots.push(give(&dave.peer, &gated, &carol.peer).await.unwrap());
    }
    let desk = alice.ocapn.open::<Desk>(&carol.ocapn.publish(&carol.peer.host(Desk(bots.clone()))));
    let listener = alice.peer.host(Doc::default());
    for bot in 0..2 {
        desk.bot(bot).keep(&listener).await.unwrap();
    }
    // Until then the revocation could come before the second watch.
    sleep(Duration::from_millis(300)).await;
    gates[0].close(Error::new(grano::ErrorKind::Revoked, "logged out"));
    bots[0].broken().await;
    desk.ping().await.unwrap();

    dave.node.shutdown().await;
    eventually("Alice is told", || Ref::failure(&desk).is_some()).await;
}
