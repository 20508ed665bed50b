//! Nothing of a foreign peer's passes a refusal that it has not heard, though the object is on another node.

mod support;

use std::time::Duration;

use grano::testing::give;
use grano::{Any, Ref, Reply, Value};
use grano_vat::untyped::AsCap;
use support::{Doc, Party, eventually, line::Line};
use tokio::time::{sleep, timeout};

/// Long enough for the other tasks to do all that they can while a line is held.
const MOMENT: Duration = Duration::from_millis(300);
const PATIENCE: Duration = Duration::from_secs(20);

/// Alice reaches Carol's document over a line to Bob's endpoint, which relays.
struct Scene {
    alice: Party,
    bob: Party,
    carol: Party,
    line: Line,
    alices: Ref<Doc>,
    bobs: Ref<Doc>,
    carols: Ref<Doc>,
}

impl Scene {
    async fn new() -> Self {
        let (alice, bob, carol) = tokio::join!(Party::start(), Party::start(), Party::start());
        let carols = carol.peer.host(Doc::default());
        let bobs = give(&carol.peer, &carols, &bob.peer).await.unwrap();
        let line = Line::to(bob.ocapn.publish(&bobs)).await;
        let alices = alice.ocapn.open::<Doc>(&line.link).await.unwrap();
        Self { alice, bob, carol, line, alices, bobs, carols }
    }

    /// Has a bad call refused, with these lines and then a call behind it, while Alice can hear nothing.
    async fn refuse_unheard(&self, lines: &[&str]) -> (Reply<Value>, Reply<()>) {
        self.line.hold_back();
        let busy = self.carols.as_cap().pause();
        let refused = self.alices.clone().cast::<Any>().call("append", &[]);
        lines.iter().for_each(|&line| self.alices.oneway().append(line).unwrap());
        let later = self.alices.append("called");
        eventually("all wait at Carol's", || self.waiting() == lines.len() + 2).await;
        drop(busy);
        eventually("it is refused", || self.waiting() <= lines.len() + 1).await;
        sleep(MOMENT).await;
        assert_eq!(self.carols.summary().await.unwrap().lines, 0, "a message passed the refusal");
        (refused, later)
    }

    fn waiting(&self) -> usize {
        self.carol.peer.stats().inbox_messages
    }
}

#[tokio::test]
async fn later_messages_wait_until_she_has_heard() {
    let it = Scene::new().await;
    let (refused, later) = it.refuse_unheard(&["sent"]).await;
    // Nobody waits behind her, so she may take her time. Nor is the relay's session held at other objects.
    let other = give(&it.carol.peer, &it.carol.peer.host(Doc::default()), &it.bob.peer).await.unwrap();
    other.append("Bob's").await.unwrap();
    sleep(5 * MOMENT).await;
    assert_eq!(it.waiting(), 2);

    it.line.release();
    assert!(refused.await.is_err());
    later.await.unwrap();
    assert_eq!(it.alices.read().await.unwrap(), ["sent", "called"]);
}

#[tokio::test]
async fn a_break_drops_what_was_behind_the_refusal() {
    let it = Scene::new().await;
    let _replies = it.refuse_unheard(&["sent"]).await;
    it.line.cut();
    eventually("they are dropped", || it.waiting() == 0).await;
    assert!(it.bobs.read().await.unwrap().is_empty());
}

#[tokio::test]
async fn a_break_also_drops_what_had_yet_to_leave_the_relay() {
    let it = Scene::new().await;
    it.line.hold_back();
    let busy = it.carols.as_cap().pause();
    let _refused = it.alices.clone().cast::<Any>().call("append", &[]);
    (0..200).for_each(|_| it.alices.oneway().append("x".repeat(20_000)).unwrap());
    eventually("some wait at Bob's", || it.bob.peer.stats().waiting_bytes > 0).await;
    drop(busy);
    sleep(MOMENT).await;
    it.line.cut();
    eventually("her session has ended", || it.bob.ocapn.stats().sessions == 0).await;
    assert_eq!(timeout(PATIENCE, it.bobs.summary()).await.unwrap().unwrap().lines, 0);
}

#[tokio::test]
async fn a_goodbye_lets_her_one_way_messages_start() {
    let it = Scene::new().await;
    let _replies = it.refuse_unheard(&["sent"]).await;
    // Her endpoint would wait for a pong before its goodbye.
    it.line.say_goodbye();
    eventually("they have gone on", || it.waiting() == 0).await;
    assert_eq!(it.bobs.read().await.unwrap()[0], "sent");
}

#[tokio::test]
async fn she_is_cut_off_rather_than_keep_others_waiting() {
    let it = Scene::new().await;
    let (_refused, later) = it.refuse_unheard(&["sent"]).await;
    let dave = Party::start().await;
    let daves = dave.ocapn.open::<Doc>(&it.bob.ocapn.publish(&it.bobs)).await.unwrap();
    // She could have handed it to him, so he does not pass her.
    assert!(timeout(PATIENCE, daves.read()).await.unwrap().unwrap().is_empty());
    it.line.release();
    assert!(later.await.is_err());
    eventually("her session has ended", || it.alice.ocapn.stats().sessions == 0).await;
    daves.append("Dave's").await.unwrap();
    assert_eq!(it.bobs.read().await.unwrap(), ["Dave's"]);
}

#[tokio::test]
async fn a_full_lane_does_not_hide_that_others_wait() {
    let it = Scene::new().await;
    it.line.hold_back();
    let busy = it.carols.as_cap().pause();
    let _refused = it.alices.clone().cast::<Any>().call("append", &[]);
    (0..200).for_each(|_| it.alices.oneway().append("x".repeat(20_000)).unwrap());
    eventually("some wait at Bob's", || it.bob.peer.stats().waiting_bytes > 0).await;
    drop(busy);
    assert_eq!(timeout(PATIENCE, it.bobs.summary()).await.unwrap().unwrap().lines, 0);
}
