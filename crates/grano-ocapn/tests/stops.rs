//! A clean stop delivers what the endpoint has accepted, wherever it waits and whoever it is for.

mod support;

use std::{
    sync::Arc,
    sync::atomic::{AtomicU32, Ordering::SeqCst},
    time::Duration,
};

use grano::{Promise, Ref};
use grano_vat::{Progress, Tenure, Time, untyped::Raw};
use support::{Bot, Doc, Party, eventually, line::Line};
use tokio::time::sleep;

/// Long enough for a stop that waits for nothing to end.
const MOMENT: Duration = Duration::from_millis(300);

#[derive(grano::Trace)]
struct Shelf(Ref<Doc>);

#[grano::object]
impl Shelf {
    pub fn list(&self) -> Vec<Ref<Doc>> {
        vec![self.0.clone()]
    }

    pub fn fetch(&self) -> Promise<Doc> {
        self.0.clone().into()
    }

    /// It answers once a stopping node has begun to refuse its tasks' messages.
    pub async fn search(&self) -> Ref<Doc> {
        sleep(5 * MOMENT).await;
        self.0.clone()
    }
}

struct Writer;

#[grano::object]
impl Writer {
    pub fn write(&self, doc: Ref<Doc>) {
        doc.oneway().append("by a neighbour").unwrap();
    }
}

/// Writes two lines on `promise`, stops, and only then lets it settle.
async fn write_and_stop(alice: &Party, promise: &Ref<Doc>, whole_node: bool, settle: impl FnOnce()) {
    promise.oneway().append("by the program").unwrap();
    alice.node.transient_peer().host(Writer).write(promise).await.unwrap();
    tokio::join!(stop(alice, whole_node), async {
        sleep(MOMENT).await;
        settle();
    });
}

async fn stop(party: &Party, whole_node: bool) {
    if whole_node { assert_eq!(party.node.shutdown().await, []) } else { party.ocapn.shutdown().await }
}

async fn has_two_lines(doc: &Ref<Doc>) {
    assert_eq!(doc.summary().await.unwrap().lines, 2);
}

#[tokio::test]
async fn a_stop_waits_for_a_foreign_promise() {
    for whole_node in [false, true] {
        let (alice, carol) = tokio::join!(Party::start(), Party::start());
        let ((promise, resolver), doc) = (Promise::<Doc>::pending(), carol.peer.host(Doc::default()));
        let shelf = carol.ocapn.publish(&carol.peer.host(Shelf(promise.into_ref())));
        let list = alice.ocapn.open::<Shelf>(&shelf).list().await.unwrap();
        write_and_stop(&alice, &list[0], whole_node, || resolver.resolve(Ok(doc.clone()))).await;
        has_two_lines(&doc).await;
    }
}

#[tokio::test]
async fn a_stop_waits_for_a_withdrawal() {
    for whole_node in [false, true] {
        let (alice, bob, carol) = tokio::join!(Party::start(), Party::start(), Party::start());
        let (bot, doc) = (alice.peer.host(Bot::default()), carol.peer.host(Doc::default()));
        // The deposit is what takes time.
        let line = Line::to(carol.ocapn.publish(&doc)).await;
        let bobs = bob.ocapn.open::<Doc>(&line.link).await.unwrap();
        line.hold();
        bob.ocapn.open::<Bot>(&alice.ocapn.publish(&bot)).keep(&bobs).await.unwrap();
        let gift = bot.take().await.unwrap().unwrap();
        write_and_stop(&alice, &gift, whole_node, || line.release()).await;
        has_two_lines(&doc).await;
    }
}

#[tokio::test]
async fn a_stop_delivers_a_send_that_waits_for_a_slow_answer() {
    let (alice, carol) = tokio::join!(Party::start(), Party::start());
    let (bot, doc) = (carol.peer.host(Bot::default()), carol.peer.host(Doc::default()));
    let shelf = alice.ocapn.open::<Shelf>(&carol.ocapn.publish(&carol.peer.host(Shelf(doc.clone()))));
    let (shelf, bot) =
        (shelf.await.unwrap(), alice.ocapn.open::<Bot>(&carol.ocapn.publish(&bot)).await.unwrap());
    let found = shelf.search();
    found.oneway().append("straight").unwrap();
    bot.reflect(&found).oneway().append("by way of another call").unwrap();
    tokio::time::timeout(Duration::from_secs(25), alice.node.shutdown()).await.expect("it waited for itself");
    has_two_lines(&doc).await;
}

/// More than the sockets take.
const LARGE: usize = 15 << 20;

/// Stops while the caller reads nothing, for longer than an aborted session gets to write.
async fn stop_behind(line: &Line, host: &Party) {
    tokio::join!(host.node.shutdown(), async {
        sleep(5 * MOMENT).await;
        line.release();
    });
}

#[tokio::test]
async fn a_stop_delivers_its_sends_to_a_peer_that_has_fetched_a_ticket() {
    let (alice, carol) = tokio::join!(Party::start(), Party::start());
    let (bot, doc) = (carol.peer.host(Bot::default()), alice.peer.host(Doc::default()));
    let tenant = carol.node.peer("tenant").await.unwrap();
    let own = tenant.host(Doc::default());
    let grant = tenant.mint_for(&own, "doc").outright().await.unwrap();
    let line = Line::to(carol.ocapn.publish(&bot)).await;
    alice.ocapn.open::<Bot>(&line.link).keep(&doc).await.unwrap();
    alice.ocapn.open::<Doc>(&carol.ocapn.sturdy_ref(grant.ticket())).await.unwrap();
    let hers = bot.take().await.unwrap().unwrap();
    line.hold_back();
    (0..2).for_each(|_| hers.oneway().append("x".repeat(LARGE)).unwrap());
    stop_behind(&line, &carol).await;
    has_two_lines(&doc).await;
}

#[tokio::test]
async fn a_stop_delivers_the_replies_that_are_ready() {
    let (alice, carol) = tokio::join!(Party::start(), Party::start());
    let own = carol.peer.host(Doc::default());
    own.append("x".repeat(LARGE)).await.unwrap();
    let line = Line::to(carol.ocapn.publish(&own)).await;
    let doc = alice.ocapn.open::<Doc>(&line.link).await.unwrap();
    line.hold_back();
    let lines = doc.read();
    eventually("the reply is on its way", || carol.ocapn.stats().bytes > LARGE).await;
    stop_behind(&line, &carol).await;
    assert_eq!(lines.await.unwrap()[0].len(), LARGE);
}

#[tokio::test]
async fn a_stop_delivers_its_sends_to_a_peer_that_goes_on_talking() {
    let (alice, carol) = tokio::join!(Party::start(), Party::start());
    let (own, doc) = (carol.peer.host(Bot::default()), alice.peer.host(Doc::default()));
    let line = Line::to(carol.ocapn.publish(&own)).await;
    let bot = alice.ocapn.open::<Bot>(&line.link).await.unwrap();
    bot.keep(&doc).await.unwrap();
    let hers = own.take().await.unwrap().unwrap();
    line.hold_back();
    (0..2).for_each(|_| hers.oneway().append("x".repeat(LARGE)).unwrap());
    tokio::join!(stop_behind(&line, &carol), async {
        carol.peer.raw().vat().until_work_stopped().await;
        bot.oneway().take().unwrap();
    });
    has_two_lines(&doc).await;
}

async fn gets_a_line(doc: &Ref<Doc>) {
    let written = async {
        while doc.summary().await.unwrap().lines == 0 {
            sleep(MOMENT / 10).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(20), written).await.expect("the send was lost");
}

#[tokio::test]
async fn a_stop_first_resolves_the_arguments_of_its_sends() {
    for whole_node in [false, true] {
        let (alice, bob, carol) = tokio::join!(Party::start(), Party::start(), Party::start());
        let (doc, writer) = (carol.peer.host(Doc::default()), bob.ocapn.publish(&bob.peer.host(Writer)));
        let shelf = alice.ocapn.open::<Shelf>(&carol.ocapn.publish(&carol.peer.host(Shelf(doc.clone()))));
        let (shelf, writer) = (shelf.await.unwrap(), alice.ocapn.open::<Writer>(&writer).await.unwrap());
        writer.oneway().write(shelf.search().into_ref()).unwrap();
        tokio::time::timeout(Duration::from_secs(25), stop(&alice, whole_node)).await.unwrap();
        gets_a_line(&doc).await;
    }
}

#[tokio::test]
async fn a_stop_waits_for_an_answer_on_which_the_other_side_has_sent() {
    let (alice, bob, carol) = tokio::join!(Party::start(), Party::start(), Party::start());
    let ((promise, resolver), doc) = (Promise::<Doc>::pending(), bob.peer.host(Doc::default()));
    let found = carol.ocapn.open::<Doc>(&bob.ocapn.publish(&doc)).await.unwrap();
    let shelf = carol.ocapn.publish(&carol.peer.host(Shelf(promise.into_ref())));
    let shelf = alice.ocapn.open::<Shelf>(&shelf).await.unwrap();
    shelf.fetch().oneway().append("on an answer").unwrap();
    // The send has passed its proxy after one round trip, and has arrived after two.
    for _ in 0..2 {
        shelf.list().await.unwrap();
    }
    tokio::join!(carol.node.shutdown(), async {
        sleep(5 * MOMENT).await;
        resolver.resolve(Ok(found));
    });
    gets_a_line(&doc).await;
}

/// Carol's node, once it has accepted three lines for Alice, who reads nothing.
async fn three_lines_behind() -> (Party, Party, Line, Ref<Bot>, Ref<Doc>) {
    let (alice, carol) = tokio::join!(Party::start(), Party::start());
    let (own, doc) = (carol.peer.host(Bot::default()), alice.peer.host(Doc::default()));
    let line = Line::to(carol.ocapn.publish(&own)).await;
    let bot = alice.ocapn.open::<Bot>(&line.link).await.unwrap();
    bot.keep(&doc).await.unwrap();
    let hers = own.take().await.unwrap().unwrap();
    line.hold_back();
    (0..3).for_each(|_| hers.oneway().append("x".repeat(LARGE)).unwrap());
    (alice, carol, line, bot, doc)
}

#[tokio::test]
async fn a_stop_counts_the_sends_that_a_peer_may_have_missed() {
    let (_alice, carol, line, ..) = three_lines_behind().await;
    let (unfinished, ()) = tokio::join!(carol.node.shutdown(), async {
        carol.peer.raw().vat().until_work_stopped().await;
        line.cut();
    });
    let counts: Vec<_> = unfinished.iter().map(|it| (it.name.as_deref(), it.unconfirmed)).collect();
    assert_eq!(counts, [(Some("gateway"), 3)]);
}

#[tokio::test]
async fn a_stop_gives_a_slow_reader_all_its_time() {
    let (_alice, carol, line, _bot, doc) = three_lines_behind().await;
    let (unfinished, ()) = tokio::join!(carol.node.shutdown(), async {
        for _ in 0..17 {
            sleep(Duration::from_secs(2)).await;
            line.let_some_back();
        }
        line.release();
    });
    assert_eq!((unfinished, doc.summary().await.unwrap().lines), (vec![], 3));
}

#[derive(Clone, Default)]
struct Tally(Arc<AtomicU32>);

#[grano::object]
impl Tally {
    pub fn bump(&self) {
        self.0.fetch_add(1, SeqCst);
    }
}

#[tokio::test]
async fn a_move_waits_for_what_a_foreign_holder_has_sent_and_for_no_other_foreign_peer() {
    for is_beside in [true, false] {
        let (alice, bob, gateway, other) =
            tokio::join!(Party::start(), Party::start(), Party::start(), Party::start());
        let (node, tally) = (if is_beside { &gateway.node } else { &other.node }, Tally::default());
        let (guest, tenure) = (node.transient_peer(), Tenure::new());
        tenure.extend(Time::NEVER);
        guest.raw().keep_for(tenure.clone());
        let held = grano::testing::give(&guest, &guest.host(tally.clone()), &gateway.peer).await.unwrap();
        let line = Line::to(gateway.ocapn.publish(&held)).await;
        let silent = Line::to(gateway.ocapn.publish(&gateway.peer.host(Doc::default()))).await;
        let hers = alice.ocapn.open::<Tally>(&line.link).await.unwrap();
        let _his = bob.ocapn.open::<Doc>(&silent.link).await.unwrap();
        [&line, &silent].into_iter().for_each(Line::hold);
        hers.oneway().bump().unwrap();
        let mut drain = node.raw().begin_move(tenure, std::slice::from_ref(guest.raw()));
        let moving = async {
            while drain.poll() == Progress::Working {
                sleep(MOMENT / 30).await;
            }
            (drain.poll(), tally.0.load(SeqCst))
        };
        let (outcome, ()) = tokio::join!(tokio::time::timeout(Duration::from_secs(20), moving), async {
            sleep(5 * MOMENT).await;
            line.release();
        });
        assert_eq!(outcome, Ok((Progress::Done, 1)), "{is_beside}");
    }
}
