//! Deliveries, promises and releases.

use futures_util::FutureExt;

use grano_vat::untyped::AsCap;

use super::*;
use crate::{
    netlayer::websocket::WebSocket,
    op::{IMPORT_PROMISE, Selector},
};

async fn start() -> (Host, Wire) {
    let host = Host::start().await;
    let wire = Site::new("a").await.session(&host).await;
    (host, wire)
}

fn tagged(tag: &'static str, value: Syrup) -> Syrup {
    Syrup::record("desc:tagged", [Syrup::symbol(tag), value])
}

#[tokio::test]
async fn every_kind_of_value_comes_back_unchanged() {
    let (_host, mut wire) = start().await;
    let echo = wire.fetch("echo").await;
    let args = vec![
        Syrup::symbol("method"),
        Syrup::record("null", []),
        Syrup::Bool(false),
        Syrup::int(u64::MAX),
        Syrup::int(i64::MIN),
        Syrup::int(i128::MIN),
        Syrup::Float(2.0),
        Syrup::Bytes(vec![0, 255]),
        Syrup::structure([("zz".into(), text("é")), ("a".repeat(10), Syrup::List(vec![]))]),
        tagged("outer", tagged("inner", Syrup::symbol(""))),
        Syrup::record("desc:error", [text("oops")]),
        Site::new("b").await.sturdy().to_syrup(),
    ];
    assert_eq!(wire.call(echo, args.clone()).await, Ok(Syrup::List(args)));

    let references = wire.call(echo, vec![import(5), Target::Export(echo).to_syrup()]).await;
    assert_eq!(references, Ok(Syrup::List(vec![Target::Export(5).to_syrup(), import(echo)])));
}

#[tokio::test]
async fn a_value_outside_the_model_fails_its_call_and_releases_its_references() {
    let (_host, mut wire) = start().await;
    let echo = wire.fetch("echo").await;
    assert_broken(wire.call(echo, vec![Syrup::record("novel", [import(7)]), import(7)]).await, "novel");
    assert_broken(wire.call(BOOTSTRAP, vec![import(7)]).await, "bootstrap");
    assert_broken(wire.call(BOOTSTRAP, fetch("guess")).await, "Swiss number");
    wire.expect_release(7, 3).await;
}

#[tokio::test]
async fn messages_pipeline_through_answers_and_parts_of_answers() {
    let (host, mut wire) = start().await;
    let echo = wire.pipeline(Target::Export(BOOTSTRAP), fetch("echo"), 0).await;
    let parcel = Syrup::structure([("inside".into(), tagged("box", echo.to_syrup()))]);
    let mut part = wire.pipeline(echo, vec![text("first"), parcel], 1).await;
    for (selector, answer) in
        [Selector::Index(1), Selector::Field("inside".into()), Selector::Tag("box".into())]
            .into_iter()
            .zip(2..)
    {
        wire.send(Op::Select { from: part, selector, answer }).await;
        part = Target::Answer(answer);
    }
    wire.ask(part, vec![text("found")]).await;
    assert_eq!(wire.outcome().await, Ok(Syrup::List(vec![text("found")])));

    let misses = [
        (1, Selector::Index(2), "no item 2"),
        (2, Selector::Field("outside".into()), "no field"),
        (3, Selector::Tag("bag".into()), "not tagged"),
        (0, Selector::Index(0), "not a list"),
    ];
    for ((from, selector, reason), answer) in misses.into_iter().zip(5..) {
        wire.send(Op::Select { from: Target::Answer(from), selector, answer }).await;
        wire.ask(Target::Answer(answer), vec![]).await;
        assert_broken(wire.outcome().await, reason);
    }
    wire.ask(Target::Answer(1), vec![]).await;
    assert_broken(wire.outcome().await, "cannot be called");

    wire.send(Op::GcAnswers((0..9).collect())).await;
    host.reaches(|stats| stats == Stats { sessions: 1, ..Stats::default() }).await;
}

#[tokio::test]
async fn listeners_hear_of_values_and_reasons_whenever_they_come() {
    let (host, mut wire) = start().await;
    for (verb, expected) in [("fulfill", Ok(Syrup::symbol("news"))), ("break", Err("4'news".to_owned()))] {
        let (promise, resolver) = host.ocapn.promise();
        let pair = Value::List(vec![promise.into(), resolver.into()]);
        host.ocapn.publish_as(verb, &host.ocapn.function(move |_| Ok(pair.clone())));
        let maker = wire.fetch(verb).await;
        let pair = wire.call(maker, vec![]).await.unwrap();
        let [promise, resolver] = pair.as_list().unwrap() else { panic!("not a pair") };
        let promise = Target::Export(op::position(promise, IMPORT_PROMISE).unwrap());
        let resolver = op::position(resolver, IMPORT_OBJECT).unwrap();

        wire.listen(promise).await;
        wire.tell(resolver, vec![Syrup::symbol(verb), Syrup::symbol("news")]).await;
        assert_eq!(wire.outcome().await, expected);
        wire.listen(promise).await;
        assert_eq!(wire.outcome().await, expected);
    }
}

#[tokio::test]
async fn messages_to_a_foreign_promise_follow_it_to_its_object() {
    let (_host, mut wire) = start().await;
    let greet = wire.fetch("greet").await;
    wire.tell(greet, vec![op::descriptor(IMPORT_PROMISE, 3)]).await;
    let Op::Listen { to: Target::Export(3), resolver } = wire.next_call().await else { panic!("no listen") };
    wire.tell(resolver, vec![Syrup::symbol("fulfill"), import(4)]).await;
    let hello =
        Op::Deliver { to: Target::Export(4), args: vec![text("Hello")], answer: None, resolver: None };
    assert_eq!(wire.next_call().await, hello);
    wire.expect_release(3, 1).await;
    wire.expect_release(4, 1).await;
}

#[tokio::test]
async fn releases_add_up_to_the_mentions() {
    let (host, mut wire) = start().await;
    let echo = wire.fetch("echo").await;
    wire.tell(echo, vec![import(1); 4]).await;
    for _ in 0..500 {
        wire.tell(echo, vec![import(2)]).await;
    }
    wire.expect_release(1, 4).await;
    wire.expect_release(2, 500).await;
    wire.expect_release(wire.next_resolver, 1).await;
    host.reaches(|stats| stats.imports == 0).await;
}

#[tokio::test]
async fn a_release_that_crosses_another_mention_frees_nothing() {
    let (host, mut wire) = start().await;
    let echo = wire.fetch("echo").await;
    assert_eq!(wire.fetch("echo").await, echo);
    wire.send(Op::GcExports(vec![(echo, 1)])).await;
    assert!(wire.call(echo, vec![]).await.is_ok());

    wire.send(Op::GcExports(vec![(echo, 1)])).await;
    host.reaches(|stats| stats.exports == 0).await;
    assert_ne!(wire.fetch("echo").await, echo);
    wire.tell(echo, vec![]).await;
    wire.expect_abort("no such export").await;
}

#[tokio::test]
async fn our_calls_release_their_answers_and_never_hang_on_a_bad_reply() {
    let (host, site) = (Host::start().await, Site::new("a").await);
    let mut wire = site.session(&host).await;
    let object = host.import_from(&site, &mut wire).await;
    for reply in [Some(Syrup::Set(vec![])), None] {
        let outcome = crate::call(&object, vec![]);
        let Op::Deliver { answer: Some(answer), resolver: Some(resolver), .. } = wire.next_call().await
        else {
            panic!("no call")
        };
        match reply {
            Some(unusable) => wire.tell(resolver, vec![Syrup::symbol("fulfill"), unusable]).await,
            None => wire.send(Op::GcExports(vec![(resolver, 1)])).await,
        }
        assert_eq!(outcome.await.unwrap_err().kind(), grano::ErrorKind::Failed);
        while !matches!(wire.next().await, Op::GcAnswers(released) if released.contains(&answer)) {}
    }
}

#[tokio::test]
async fn on_websocket_a_release_waits_for_a_round_trip() {
    let host =
        Host::with(Config { listen: "127.0.0.1:0".parse().ok(), ..Config::default() }, PATIENCE / 2).await;
    let hints = vec!["127.0.0.1:1".into()];
    let (websocket, _) = WebSocket::bind(&Config::default(), KeyPair::generate(), hints).await.unwrap();
    let connection = websocket.dial(host.ocapn.locator(), grano_vat::Reach::Loopback).await.unwrap().0;
    let mut wire = Site::new("a").await.wire(connection).greeted().await;
    wire.ask(Target::Export(BOOTSTRAP), fetch("echo")).await;

    // A peer that has read nothing has answered no ping, so all it finds at once is the reply.
    tokio::time::sleep(Duration::from_millis(200)).await;
    wire.outcome().await.unwrap();
    assert!(wire.connection.receive().now_or_never().is_none());
    wire.expect_release(wire.next_resolver, 1).await;
}

#[tokio::test]
async fn a_promise_that_is_passed_to_its_own_object_does_not_overtake_its_messages() {
    let (host, site) = (Host::start().await, Site::new("a").await);
    let mut wire = site.session(&host).await;
    let (object, (promise, resolver)) =
        (host.import_from(&site, &mut wire).await, grano::Promise::<Any>::pending());
    let backlog = object.as_cap().pause();
    object.as_cap().local_peer().unwrap().enter(|| {
        crate::send(&promise, vec!["earlier".into()]).unwrap();
        crate::send(&object, vec![(*promise).clone().into()]).unwrap();
    });
    resolver.resolve(Ok(object.clone()));
    drop(backlog);
    let Op::Deliver { args, .. } = wire.next_call().await else { panic!("no call") };
    let promise = op::position(&args[0], op::IMPORT_PROMISE).expect("the object has yet to get a message");
    wire.listen(Target::Export(promise)).await;
    assert!(matches!(wire.next_call().await, Op::Deliver { args, .. } if args == [text("earlier")]));
    assert_eq!(wire.outcome().await, Ok(Target::Export(1).to_syrup()));
}

#[tokio::test]
async fn a_revoked_reference_keeps_its_error_but_not_its_object() {
    let second = Duration::from_secs(1);
    let host = Host::on(Node::builder().threads(1).lease(second).cert_ttl(second), Config::default()).await;
    let (alive, freed) = tokio::sync::oneshot::channel::<()>();
    let object = host.ocapn.function(move |_| Ok(alive.is_closed().into()));
    let (share, revoker) = object.revocable().unwrap();
    let share = parking_lot::Mutex::new(Some(share));
    host.ocapn.publish_as("get", &host.ocapn.function(move |_| Ok(Value::Ref(share.lock().take().unwrap()))));
    let mut wire = Site::new("a").await.session(&host).await;
    let (to, resolver) = (Target::Export(wire.fetch("get").await), Some(wire.next_resolver));
    wire.send(Op::Deliver { to, args: vec![], answer: Some(1), resolver }).await;
    let export = Target::Export(op::position(&wire.outcome().await.unwrap(), IMPORT_OBJECT).unwrap());

    revoker.revoke().await;
    drop((object, revoker));
    timeout(PATIENCE, freed).await.unwrap().unwrap_err();
    for target in [export, Target::Answer(1)] {
        wire.ask(target, vec![]).await;
        assert_broken(wire.outcome().await, "revoked");
    }
}

#[tokio::test]
async fn a_goodbye_that_crosses_the_news_of_a_break_is_not_closed_cleanly() {
    use grano_vat::untyped::AsCap;

    let host =
        Host::with(Config { listen: "127.0.0.1:0".parse().ok(), ..Config::default() }, PATIENCE / 2).await;
    let ((keep, mut kept), gate) =
        (tokio::sync::mpsc::unbounded_channel(), grano_vat::Gate::new(Default::default()));
    let feed = host.ocapn.function(move |args| Ok(keep.send(args).is_ok().into()));
    host.ocapn.publish_as("feed", &Ref::<Any>::from_cap(feed.as_cap().through(&gate).unwrap()));
    let hints = vec!["127.0.0.1:1".into()];
    let (websocket, _) = WebSocket::bind(&Config::default(), KeyPair::generate(), hints).await.unwrap();
    let connection = websocket.dial(host.ocapn.locator(), grano_vat::Reach::Loopback).await.unwrap().0;
    let mut wire = Site::new("a").await.wire(connection).greeted().await;
    let feed = wire.fetch("feed").await;
    wire.call(feed, vec![import(1)]).await.unwrap();
    let [Value::Ref(listener)] = &kept.recv().await.unwrap()[..] else { panic!("no listener") };

    // The session begins to end, but waits for the pong behind that reply.
    gate.close(grano::Error::not_delivered("its ledger has moved"));
    let directory = &host.ocapn.endpoint.directory;
    host.reaches(|_| directory.lock().sessions.values().any(|it| it.parting.get().is_some())).await;
    wire.send(Op::Abort("goodbye".into())).await;
    wire.expect_abort("fetch it again").await;
    timeout(PATIENCE, listener.broken()).await.unwrap();
}

#[tokio::test]
async fn an_argument_beyond_syrup_s_limits_fails_only_its_call() {
    let host =
        Host::with(Config { listen: "127.0.0.1:0".parse().ok(), ..Config::default() }, PATIENCE / 2).await;
    let hints = vec!["127.0.0.1:1".into()];
    let (websocket, _) = WebSocket::bind(&Config::default(), KeyPair::generate(), hints).await.unwrap();
    let connection = websocket.dial(host.ocapn.locator(), grano_vat::Reach::Loopback).await.unwrap().0;
    let mut wire = Site::new("a").await.wire(connection).greeted().await;
    let echo = wire.fetch("echo").await;
    let deep = (0..100).fold(import(7), |inner, _| Syrup::List(vec![inner, text("]")]));
    let many = Syrup::List(vec![Syrup::Bool(true); crate::syrup::MAX_VALUES]);
    let large = Syrup::List(vec![Syrup::Bytes(vec![b']'; crate::MAX_MESSAGE + 1]), import(7)]);
    for value in [deep, many, large, Syrup::Int(num_bigint::BigInt::from(10).pow(2000))] {
        assert_broken(wire.call(echo, vec![value]).await, "too large for OCapN");
    }
    wire.call(echo, vec![]).await.unwrap();
    wire.expect_release(7, 2).await;
}
