//! A one-way message to a foreign peer arrives, or its sender's count includes it.

mod support;

use std::sync::Arc;
use std::time::Duration;

use grano::testing::give;
use grano::{Forward, Lost, Node, Ref};
use grano_ocapn::Config;
use grano_vat::untyped::AsCap;
use grano_vat::{Error, Gate, GateSpec};
use support::{Bot, Doc, Party, eventually, line::Line};
use tokio::time::timeout;

const WRITING: Duration = Duration::from_millis(500);

#[derive(grano::Trace)]
struct Desk(Vec<Ref<Bot>>);

#[grano::object]
impl Desk {
    pub fn bot(&self, index: usize) -> Ref<Bot> {
        self.0[index].clone()
    }
}

#[derive(grano::Trace)]
struct Commenter(Ref<Doc>);

#[grano::object]
impl Commenter {
    pub fn append(&self, line: String) -> Forward<()> {
        self.0.forward().append(line)
    }
}

#[derive(Clone, Copy, Debug)]
enum Way {
    FromItsNode,
    FromAnotherNode,
    ThroughFacet,
}

const WAYS: [Way; 3] = [Way::FromItsNode, Way::FromAnotherNode, Way::ThroughFacet];

/// Alice is Carol's foreign peer. She has left her document at Carol's node, and relies on an object behind `gate`.
struct Stage {
    parties: [Party; 3],
    line: Line,
    gate: Arc<Gate>,
    doc: Ref<Doc>,
    proxy: Ref<Doc>,
    bots: [Ref<Bot>; 2],
}

impl Stage {
    async fn new() -> Self {
        let client = Party::with(Node::builder().temporary(), Config::default());
        let (alice, carol, dave) = tokio::join!(client, Party::start(), Party::start());
        let (own, gate) = (carol.peer.host(Bot::default()), Gate::new(GateSpec::default()));
        let moving = Ref::from_cap(carol.peer.host(Bot::default()).as_cap().through(&gate).unwrap());
        let line = Line::to(carol.ocapn.publish(&carol.peer.host(Desk(vec![own.clone(), moving])))).await;
        let (desk, doc) = (alice.ocapn.open::<Desk>(&line.link), alice.peer.host(Doc::default()));
        let bots = [desk.bot(0).await.unwrap(), desk.bot(1).await.unwrap()];
        for bot in &bots {
            bot.keep(&doc).await.unwrap();
        }
        let proxy = own.take().await.unwrap().unwrap();
        Self { parties: [alice, carol, dave], line, gate, doc, proxy, bots }
    }

    async fn reference(&self, way: Way) -> grano::Result<Ref<Doc>> {
        let [_, carol, dave] = &self.parties;
        match way {
            Way::FromItsNode => Ok(self.proxy.clone()),
            Way::FromAnotherNode => give(&carol.peer, &self.proxy, &dave.peer).await,
            Way::ThroughFacet => {
                give(&carol.peer, &carol.peer.host(Commenter(self.proxy.clone())).cast(), &dave.peer).await
            }
        }
    }

    async fn arrived(&self) -> u64 {
        eventually("Alice is told", || Ref::failure(&self.bots[0]).is_some()).await;
        self.doc.summary().await.unwrap().lines.into()
    }
}

async fn lost(reference: &Ref<Doc>) -> Lost {
    // A facet's reference breaks only at a loss, which fails this.
    Ref::flush(reference).await.err().map(|why| why.lost()).unwrap_or_default()
}

#[tokio::test]
async fn those_that_the_peer_has_not_read_are_counted_when_its_session_ends() {
    // The large ones are more than the sockets take, so most wait for room.
    for (way, (lines, bytes)) in WAYS.into_iter().flat_map(|way| [(way, (3, 1)), (way, (120, 100_000))]) {
        let stage = Stage::new().await;
        let hers = stage.reference(way).await.unwrap();
        hers.append("read").await.unwrap();
        stage.line.hold_back();
        (0..lines).for_each(|_| hers.oneway().append("x".repeat(bytes)).unwrap());
        if bytes == 1 {
            // They are on the line by then.
            assert!(timeout(WRITING, Ref::flush(&hers)).await.is_err(), "{way:?}: it has confirmed them");
        }

        stage.line.cut();
        assert_eq!(
            (stage.arrived().await, hers.broken().await.lost().total()),
            (1, lines),
            "{way:?}, {bytes}"
        );
    }
}

#[tokio::test]
async fn a_flush_succeeds_only_once_the_peer_has_read_them() {
    for (way, is_read) in WAYS.into_iter().flat_map(|way| [(way, true), (way, false)]) {
        let stage = Stage::new().await;
        let hers = stage.reference(way).await.unwrap();
        hers.append("read").await.unwrap();
        stage.line.hold_back();
        hers.oneway().append("x").unwrap();
        let mut flush = std::pin::pin!(Ref::flush(&hers));
        assert!(timeout(WRITING, &mut flush).await.is_err(), "{way:?}");
        if is_read {
            stage.line.release();
        } else {
            stage.line.cut();
        }
        let expected = if is_read { Ok(()) } else { Err(1) };
        assert_eq!(flush.await.map_err(|why| why.lost().total()), expected, "{way:?}");
    }
}

#[tokio::test]
async fn a_flush_on_the_result_of_a_call_fails_if_that_does() {
    let stage = Stage::new().await;
    stage.line.hold_back();
    let results =
        [stage.proxy.fork().into_ref(), stage.proxy.clone().cast::<Desk>().bot(0).into_ref().cast()];
    // By then each call is on the line, and what is sent on its result follows it.
    tokio::time::sleep(WRITING).await;
    results.iter().for_each(|result| result.oneway().append("x").unwrap());
    let [fork, failed] = results.each_ref().map(Ref::flush);
    tokio::time::sleep(WRITING).await;
    stage.line.release();
    assert_eq!((fork.await, failed.await.map_err(|why| why.lost().total())), (Ok(()), Err(1)));
}

#[tokio::test]
async fn those_that_it_has_read_are_not() {
    let stage = Stage::new().await;
    (0..3).for_each(|_| stage.proxy.oneway().append("x").unwrap());
    stage.gate.close(Error::not_delivered("the ledger has moved"));
    assert_eq!((stage.proxy.broken().await.lost().total(), stage.arrived().await), (0, 3));
}

#[tokio::test]
async fn those_on_the_result_of_a_call_are_counted_only_if_that_fails() {
    let stage = Stage::new().await;
    stage.line.hold_back();
    let results =
        [stage.proxy.fork().into_ref(), stage.proxy.clone().cast::<Desk>().bot(0).into_ref().cast()];
    results.iter().for_each(|result| result.oneway().append("x").unwrap());
    // They are then behind their calls on the line.
    tokio::time::sleep(std::time::Duration::from_millis(200)).await;
    stage.line.release();
    let [fork, failed] = results;
    assert_eq!(fork.summary().await.unwrap().lines, 1);
    stage.gate.close(Error::not_delivered("the ledger has moved"));
    assert_eq!([fork.broken().await.lost().total(), failed.broken().await.lost().total()], [0, 1]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_move_loses_none_uncounted_of_senders_that_keep_coming() {
    for way in [Way::FromAnotherNode, Way::ThroughFacet] {
        let (stage, mut senders, mut accepted) = (Stage::new().await, Vec::new(), 0);
        stage.gate.close(Error::not_delivered("the ledger has moved"));
        while let (None, Ok(hers)) = (Ref::failure(&stage.proxy), stage.reference(way).await) {
            accepted += (0..3).filter(|_| hers.oneway().append("x").is_ok()).count() as u64;
            senders.push(hers);
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
        let (arrived, mut all) = (stage.arrived().await, Lost::default());
        for hers in &senders {
            all += lost(hers).await;
        }
        let missing = accepted - arrived;
        assert!(
            (all.not_started..=all.total()).contains(&missing),
            "{way:?}: {missing} are missing, and {all}"
        );
    }
}
