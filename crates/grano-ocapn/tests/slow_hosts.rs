//! A foreign host that is slow to read delays messages. It neither loses, sheds nor reorders them.

mod support;

use std::time::{Duration, Instant};

use futures_util::{FutureExt, future::join_all};
use grano::{Any, CallOptions, ErrorKind, Node, Ref, Result};
use grano_ocapn::Config;
use grano_vat::untyped::AsCap;
use support::{Doc, Party, eventually, line::Line, listening};
use tokio::time::sleep;

/// Long enough for the other tasks to do all that they can while a line is held.
const MOMENT: Duration = Duration::from_millis(300);

/// With these the sockets and the session's window are full, and the last waits at its proxy.
fn fill(doc: &Ref<Doc>) -> u32 {
    (0..16).map(|_| doc.oneway().append("x".repeat(1 << 20)).unwrap()).count() as u32
}

async fn has_lines(doc: &Ref<Doc>, lines: u32) {
    assert_eq!(doc.summary().await.unwrap().lines, lines);
}

#[tokio::test]
async fn a_stopping_endpoint_delivers_what_it_has_accepted() {
    send_and_stop(async |alice| alice.ocapn.shutdown().await).await;
}

#[tokio::test]
async fn a_stopping_node_delivers_what_its_endpoint_has_accepted() {
    send_and_stop(async |alice| _ = alice.node.shutdown().await).await;
}

async fn send_and_stop(stop: impl AsyncFn(&Party)) {
    let (alice, bob) = tokio::join!(Party::start(), Party::start());
    let [near, far] = [(); 2].map(|()| bob.peer.host(Doc::default()));
    let line = Line::to(bob.ocapn.publish(&near)).await;
    let doc = alice.ocapn.open::<Doc>(&line.link).await.unwrap();
    line.hold();
    let sent = fill(&doc);
    let promise = alice.ocapn.open::<Doc>(&bob.ocapn.publish(&far));
    (0..4).for_each(|_| promise.oneway().append("x".repeat(100_000)).unwrap());
    let exit = async move { stop(&alice).await };
    tokio::join!(exit, async {
        sleep(MOMENT).await;
        line.release();
    });
    has_lines(&near, sent).await;
    has_lines(&far, 4).await;
}

#[tokio::test]
async fn a_session_is_not_idle_until_its_host_has_read_everything() {
    let few = Config { max_connections: 1, ..listening() };
    let (alice, bob, carol) =
        tokio::join!(Party::with(Node::builder().temporary(), few), Party::start(), Party::start());
    let bobs = bob.peer.host(Doc::default());
    let line = Line::to(bob.ocapn.publish(&bobs)).await;
    let doc = alice.ocapn.open::<Doc>(&line.link).await.unwrap();
    line.hold();
    doc.oneway().append("x".repeat(15 << 20)).unwrap();
    drop(doc);
    eventually("the message has left its proxy", || alice.ocapn.stats().imports == 0).await;
    let other = alice.ocapn.open::<Doc>(&carol.ocapn.publish(&carol.peer.host(Doc::default())));
    sleep(MOMENT).await;
    assert_eq!((alice.ocapn.stats().sessions, carol.ocapn.stats().sessions), (1, 0));
    line.release();
    other.await.unwrap();
    has_lines(&bobs, 1).await;
}

#[tokio::test]
async fn calls_behind_a_full_connection_are_not_shed() {
    let hasty = Node::builder()
        .temporary()
        .quotas(grano::Quotas { queue_delay: Duration::from_millis(100), ..Default::default() });
    let (alice, bob) = tokio::join!(Party::with(hasty, listening()), Party::start());
    let line = Line::to(bob.ocapn.publish(&bob.peer.host(Doc::default()))).await;
    let doc = alice.ocapn.open::<Doc>(&line.link).await.unwrap();
    line.hold();
    fill(&doc);
    let mut calls: Vec<_> = (0..300).map(|_| doc.append("early")).collect();
    sleep(3 * MOMENT).await;
    calls.push(doc.append("late"));
    sleep(MOMENT).await;
    line.release();
    calls.pop().unwrap().await.unwrap();
}

#[tokio::test]
async fn a_call_that_waits_for_the_connection_is_not_sent_after_its_deadline() {
    let (alice, bob) = tokio::join!(Party::start(), Party::start());
    let [busy, idle] = [(); 2].map(|()| bob.peer.host(Doc::default()));
    let line = Line::to(bob.ocapn.publish(&busy)).await;
    let busy = alice.ocapn.open::<Doc>(&line.link).await.unwrap();
    let doc = alice.ocapn.open::<Doc>(&bob.ocapn.publish(&idle)).await.unwrap();
    line.hold();
    (0..2).for_each(|_| busy.oneway().append("x".repeat(15 << 20)).unwrap());
    eventually("the second waits for the window", || alice.peer.stats().inbox_messages == 0).await;
    let late = CallOptions::new().timeout(MOMENT).apply(|| doc.append("late")).await;
    assert_eq!(late.unwrap_err().kind(), ErrorKind::TimedOut);
    line.release();
    has_lines(&doc, 0).await;
}

#[tokio::test]
async fn a_call_that_must_start_in_time_is_not_sent_over_ocapn() {
    let (alice, bob) = tokio::join!(Party::start(), Party::start());
    let line = Line::to(bob.ocapn.publish(&bob.peer.host(Doc::default()))).await;
    let doc = alice.ocapn.open::<Doc>(&line.link).await.unwrap();
    // Carol is a native caller, whose call learns only at Alice's node where it would go.
    let carol = Node::builder().temporary().threads(1).listen("127.0.0.1:0").await.unwrap();
    let holder = alice.peer.host(Holder(doc.clone()));
    let grant = alice.peer.mint_for(&holder, "holder").outright().await.unwrap();
    let holder = carol.peer("carol").await.unwrap().open::<Holder>(grant.ticket()).await.unwrap();
    let carols = holder.get().await.unwrap();

    line.hold();
    let (fork, soon) = (doc.fork(), CallOptions::new().start_by(Instant::now() + MOMENT));
    let calls = soon.apply(|| {
        let nested = CallOptions::new().timeout(100 * MOMENT).apply(|| doc.append("nested"));
        let piped = [fork.append("piped here"), holder.get().append("piped there")];
        [doc.append("local"), carols.append("remote"), nested].into_iter().chain(piped).collect::<Vec<_>>()
    });
    sleep(2 * MOMENT).await;
    line.release();
    for outcome in join_all(calls).await {
        let error = outcome.expect_err("it started late");
        // On a busy machine it may be late before it reaches the proxy.
        assert!(matches!(error.kind(), ErrorKind::Invalid | ErrorKind::Cancelled), "{error}");
    }
    let relaxed = CallOptions::new().start_by(Instant::now() + 1000 * MOMENT);
    assert_eq!(relaxed.apply(|| carols.append("")).await.unwrap_err().kind(), ErrorKind::Invalid);
    has_lines(&carols, 0).await;
    has_lines(&fork.await.unwrap(), 0).await;
}

#[tokio::test]
async fn a_call_that_waits_for_the_connection_is_sent_though_its_foreign_caller_leaves() {
    let alice = Party::with(Node::builder().temporary(), listening());
    let (alice, bob, carol) = tokio::join!(alice, Party::start(), Party::start());
    let [busy, idle] = [(); 2].map(|()| bob.peer.host(Doc::default()));
    let line = Line::to(bob.ocapn.publish(&busy)).await;
    let busy = alice.ocapn.open::<Doc>(&line.link).await.unwrap();
    let doc = alice.ocapn.open::<Doc>(&bob.ocapn.publish(&idle)).await.unwrap();
    // A reference with a gate of Alice's on it is relayed by her, and not handed off.
    let tenant = alice.node.peer("tenant").await.unwrap();
    let holder = tenant.host(Holder(doc.clone()));
    let grant = tenant.mint_for(&holder, "holder").outright().await.unwrap();
    let relayed = carol.ocapn.open::<Holder>(&alice.ocapn.sturdy_ref(grant.ticket())).get().await.unwrap();
    line.hold();
    (0..2).for_each(|_| busy.oneway().append("x".repeat(15 << 20)).unwrap());
    eventually("the second waits for the window", || alice.peer.stats().inbox_messages == 0).await;
    let _call = relayed.append("a call");
    relayed.oneway().append("a send").unwrap();
    eventually("the send waits behind the call", || alice.peer.stats().inbox_messages == 1).await;
    carol.ocapn.shutdown().await;
    sleep(2 * MOMENT).await;
    line.release();
    has_lines(&doc, 2).await;
}

#[derive(grano::Trace)]
struct Holder(Ref<Doc>);

#[grano::object]
impl Holder {
    pub fn get(&self) -> Ref<Doc> {
        self.0.clone()
    }
}

#[tokio::test]
async fn an_object_behind_a_full_connection_has_no_room_of_its_own() {
    let (alice, bob) = tokio::join!(Party::start(), Party::start());
    let line = Line::to(bob.ocapn.publish(&bob.peer.host(Doc::default()))).await;
    let doc = alice.ocapn.open::<Doc>(&line.link).await.unwrap();
    line.hold();
    (0..2).for_each(|_| doc.oneway().append("x".repeat(15 << 20)).unwrap());
    (0..2).for_each(|_| doc.oneway().append("small").unwrap());
    let is_waiting = || alice.peer.stats().inbox_messages <= 2 && doc.ready().now_or_never().is_none();
    eventually("small messages are too many", is_waiting).await;
    line.release();
    doc.ready().await;
    has_lines(&doc, 4).await;
}

#[derive(Default)]
struct Desk;

#[grano::object]
impl Desk {
    pub async fn count(&self, doc: Ref<Doc>) -> Result<u32> {
        Ok(doc.summary().await?.lines)
    }

    /// Returns the document inside a value, after writing to it.
    pub fn write(&self, doc: Ref<Doc>) -> (u32, Ref<Doc>) {
        (fill(&doc), doc)
    }

    pub fn meet(&self, _other: Ref<Desk>) {}
}

#[tokio::test]
async fn an_object_that_goes_back_to_its_host_has_had_the_earlier_messages() {
    let (alice, bob) = tokio::join!(Party::start(), Party::start());
    let desk = alice.ocapn.open::<Desk>(&bob.ocapn.publish(&bob.peer.host(Desk))).await.unwrap();
    let doc = alice.ocapn.open::<Doc>(&bob.ocapn.publish(&bob.peer.host(Doc::default()))).await.unwrap();
    let sent = fill(&doc);
    assert_eq!(desk.count(&doc).await.unwrap(), sent);

    let (sent, hers) = desk.write(alice.peer.host(Doc::default())).await.unwrap();
    has_lines(&hers, sent).await;
}

#[tokio::test]
async fn two_objects_that_are_passed_to_each_other_do_not_wait_for_ever() {
    let (alice, bob) = tokio::join!(Party::start(), Party::start());
    let open = || alice.ocapn.open::<Desk>(&bob.ocapn.publish(&bob.peer.host(Desk)));
    let (one, other) = (open().await.unwrap(), open().await.unwrap());
    let calls = (0..100).flat_map(|_| [one.meet(&other), other.meet(&one), one.meet(&one)]);
    assert!(join_all(calls.map(IntoFuture::into_future)).await.iter().all(Result::is_ok));
}

#[tokio::test]
async fn a_revocation_waits_until_a_foreign_host_has_read_what_passed_it() {
    let (alice, bob) = tokio::join!(Party::start(), Party::start());
    let line = Line::to(bob.ocapn.publish(&bob.peer.host(Doc::default()))).await;
    let doc = alice.ocapn.open::<Doc>(&line.link).await.unwrap();
    let (lent, revoker) = doc.revocable().unwrap();
    line.hold();
    // Two fill the connection, and the third waits at the proxy.
    (0..3).for_each(|_| lent.oneway().append("x".repeat(15 << 20)).unwrap());
    eventually("all have passed the gate", || alice.peer.stats().inbox_messages == 0).await;
    let mut revocation = Box::pin(revoker.revoke());
    assert!(tokio::time::timeout(MOMENT, &mut revocation).await.is_err());
    line.release();
    revocation.await;
    has_lines(&doc, 2).await;
}

#[tokio::test]
async fn no_call_passes_one_that_was_refused_until_its_foreign_sender_has_heard() {
    let small =
        Node::builder().temporary().quotas(grano::Quotas { inbox_bytes: 500_000, ..Default::default() });
    let (alice, bob) = tokio::join!(Party::start(), Party::with(small, listening()));
    let bobs = bob.peer.host(Doc::default());
    let line = Line::to(bob.ocapn.publish(&bobs)).await;
    let doc = alice.ocapn.open::<Doc>(&line.link).await.unwrap();
    line.hold_back();
    let busy = bobs.as_cap().pause();
    let (_first, refused) = (doc.append("x".repeat(600_000)), doc.append("refused"));
    eventually("the first waits", || bob.peer.stats().inbox_messages > 0).await;
    sleep(MOMENT).await;
    drop(busy);
    eventually("it has started", || bob.peer.stats().inbox_messages == 0).await;
    let later = doc.append("later");
    sleep(MOMENT).await;
    has_lines(&bobs, 1).await;
    line.release();
    assert!(refused.await.unwrap_err().message().contains("overloaded"));
    later.await.unwrap();
}

#[tokio::test]
async fn no_queued_call_passes_one_that_its_object_refused_until_its_foreign_sender_has_heard() {
    let (alice, bob) = tokio::join!(Party::start(), Party::start());
    let bobs = bob.peer.host(Doc::default());
    let line = Line::to(bob.ocapn.publish(&bobs)).await;
    let doc = alice.ocapn.open::<Doc>(&line.link).await.unwrap();
    line.hold_back();
    let busy = bobs.as_cap().pause();
    let (refused, later) = (doc.clone().cast::<Any>().call("append", &[]), doc.append("later"));
    eventually("both wait", || bob.peer.stats().inbox_messages == 2).await;
    drop(busy);
    // It comes behind both, and does not wait for her.
    has_lines(&bobs, 0).await;
    line.release();
    assert!(refused.await.is_err());
    later.await.unwrap();
}

#[tokio::test]
async fn a_foreign_giver_who_reads_no_refusal_is_cut_off_before_her_recipient_passes_her() {
    let (alice, bob) = tokio::join!(Party::start(), Party::start());
    let (bobs, desk) = (bob.peer.host(Doc::default()), bob.peer.host(Desk));
    let line = Line::to(bob.ocapn.publish(&bobs)).await;
    let doc = alice.ocapn.open::<Doc>(&line.link).await.unwrap();
    let desk = alice.ocapn.open::<Desk>(&bob.ocapn.publish(&desk)).await.unwrap();
    let busy = bobs.as_cap().pause();
    let (_refused, later) = (doc.clone().cast::<Any>().call("append", &[]), doc.append("later"));
    let _count = desk.count(&doc);
    let has_called = || bob.peer.stats().running_methods == 1 && bob.peer.stats().inbox_messages == 3;
    eventually("the desk's call waits behind hers", has_called).await;
    line.hold_back();
    drop(busy);
    has_lines(&bobs, 0).await;
    line.release();
    // Had the desk passed her write, that would still run.
    assert!(later.await.is_err());
}

#[tokio::test]
async fn a_foreign_giver_who_reads_her_refusal_is_heard_though_her_backlog_has_paused_the_reading() {
    let (alice, bob) = tokio::join!(Party::start(), Party::start());
    let [bobs, other] = [(); 2].map(|()| bob.peer.host(Doc::default()));
    let doc = alice.ocapn.open::<Doc>(&bob.ocapn.publish(&bobs)).await.unwrap();
    let stuck = alice.ocapn.open::<Doc>(&bob.ocapn.publish(&other)).await.unwrap();
    let desk = alice.ocapn.open::<Desk>(&bob.ocapn.publish(&bob.peer.host(Desk))).await.unwrap();
    let (busy, _stuck) = (bobs.as_cap().pause(), other.as_cap().pause());
    let (_refused, later) = (doc.clone().cast::<Any>().call("append", &[]), doc.append("later"));
    let count = desk.count(&doc);
    eventually("the desk's call waits behind hers", || bob.peer.stats().inbox_messages == 3).await;
    stuck.oneway().append("x".repeat(2 << 20)).unwrap();
    eventually("her backlog is there", || bob.peer.stats().inbox_messages == 4).await;
    drop(busy);
    later.await.unwrap();
    assert_eq!(count.await.unwrap(), 1);
}
