//! A foreign peer that asks for more than its session may hold loses some calls, and not the session.

mod support;

use futures_util::future::join_all;
use grano::testing::give;
use grano::{Any, Node, Result};
use grano_ocapn::Config;
use grano_vat::untyped::AsCap;
use support::{Doc, Party, eventually, line::Line, listening};

const MEGABYTE: usize = 1 << 20;

async fn with_room_for_sixteen() -> Party {
    Party::with(Node::builder().temporary(), Config { session_bytes: 16 * MEGABYTE, ..listening() }).await
}

/// How many succeeded. The others must have failed in these words.
fn count_successes<T>(outcomes: &[Result<T>], words: &str) -> usize {
    let errors: Vec<_> = outcomes.iter().filter_map(|outcome| outcome.as_ref().err()).collect();
    errors.iter().for_each(|error| assert!(error.message().contains(words), "{error}"));
    outcomes.len() - errors.len()
}

#[tokio::test]
async fn a_slow_reader_of_another_nodes_object_keeps_her_session() {
    let (alice, bob, carol) = tokio::join!(Party::start(), with_room_for_sixteen(), Party::start());
    let carols = carol.peer.host(Doc::default());
    carols.append("x".repeat(MEGABYTE)).await.unwrap();
    let bobs = give(&carol.peer, &carols, &bob.peer).await.unwrap();
    let line = Line::to(bob.ocapn.publish(&bobs)).await;
    let doc = alice.ocapn.open::<Doc>(&line.link).await.unwrap();

    line.hold_back();
    let reads: Vec<_> = (0..60).map(|_| doc.read()).collect();
    doc.oneway().append("last").unwrap();
    while carols.summary().await.unwrap().lines < 2 {}
    // Its reply comes behind all of hers.
    bobs.read().await.unwrap();
    line.release();
    assert!((10..60).contains(&count_successes(&join_all(reads).await, "ask for fewer at once")));
    assert_eq!(doc.read().await.unwrap().len(), 2);
}

#[tokio::test]
async fn an_upload_behind_a_refused_call_keeps_its_session() {
    let (alice, bob) = tokio::join!(Party::start(), with_room_for_sixteen());
    let [bobs, other] = [(); 2].map(|()| bob.peer.host(Doc::default()));
    let line = Line::to(bob.ocapn.publish(&bobs)).await;
    let doc = alice.ocapn.open::<Doc>(&line.link).await.unwrap();
    let same_session = alice.ocapn.open::<Doc>(&bob.ocapn.publish(&other)).await.unwrap();

    line.hold_back();
    let busy = other.as_cap().pause();
    let refused = same_session.cast::<Any>().call("append", &[]);
    eventually("it has come", || bob.peer.stats().inbox_messages == 1).await;
    drop(busy);
    other.summary().await.unwrap();
    let uploads: Vec<_> = (0..40).map(|_| doc.append("x".repeat(MEGABYTE))).collect();
    eventually("she has sent them all", || alice.peer.stats().inbox_messages == 0).await;
    line.release();
    assert!(refused.await.is_err());
    let stored = count_successes(&join_all(uploads).await, "send this again");
    assert!((10..40).contains(&stored), "{stored}");
    assert_eq!(doc.summary().await.unwrap().lines as usize, stored);
}
