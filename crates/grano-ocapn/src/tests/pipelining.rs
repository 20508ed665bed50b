//! Our own calls on results that have yet to come.

use grano::{ErrorKind, Promise};
use tokio::sync::mpsc;

use super::*;
use crate::certificate::{Give, Receive};

fn fulfill(value: Syrup) -> Vec<Syrup> {
    vec![Syrup::symbol("fulfill"), value]
}

impl Wire {
    /// Expects a call, and returns its answer, which is also its resolver.
    async fn expect_call(&mut self, target: Target, method: &'static str) -> Position {
        let Op::Deliver { to, args, answer, resolver } = self.next_call().await else { panic!("no call") };
        assert_eq!((to, &args[0], answer), (target, &Syrup::symbol(method), resolver));
        answer.unwrap()
    }

    async fn expect_text(&mut self, to: Target, words: &str) {
        let message = Op::Deliver { to, args: vec![text(words)], answer: None, resolver: None };
        assert_eq!(self.next_call().await, message);
    }

    async fn expect_listen(&mut self, answer: Position) -> Position {
        let Op::Listen { to, resolver } = self.next_call().await else { panic!("no listen") };
        assert_eq!(to, Target::Answer(answer));
        resolver
    }

    /// Waits until these answers have been released, each once.
    async fn expect_answers_released(&mut self, answers: &[Position]) {
        let times = |releases: &[Op], answer| {
            let batches =
                releases.iter().filter_map(|op| if let Op::GcAnswers(all) = op { Some(all) } else { None });
            batches.flatten().filter(|at| *at == answer).count()
        };
        while answers.iter().any(|answer| times(&self.releases, answer) == 0) {
            let op = self.next().await;
            self.releases.push(op);
        }
        assert!(answers.iter().all(|answer| times(&self.releases, answer) == 1));
    }
}

/// The host has called `get`, and the peer has read that and the message "early" on its promise.
struct Asked {
    host: Host,
    wire: Wire,
    promise: Promise<Any>,
    answer: Position,
}

impl Asked {
    async fn start() -> Self {
        let (host, site) = (Host::start().await, Site::new("a").await);
        let mut wire = site.session(&host).await;
        let promise = host.import_from(&site, &mut wire).await.call_for_ref("get", &[]);
        crate::send(&promise, vec!["early".into()]).unwrap();
        let answer = wire.expect_call(Target::Export(1), "get").await;
        wire.expect_text(Target::Answer(answer), "early").await;
        Self { host, wire, promise, answer }
    }

    /// Resolves the call to something that is not the peer's, and sends "late" while the host asks again.
    async fn resolve_elsewhere(&mut self, result: Syrup) -> Position {
        self.wire.tell(self.answer, fulfill(result)).await;
        let listener = self.wire.expect_listen(self.answer).await;
        crate::send(&self.promise, vec!["late".into()]).unwrap();
        listener
    }
}

#[tokio::test]
async fn a_chain_of_calls_from_a_link_takes_one_round_trip() {
    let (host, site) = (Host::start().await, Site::new("a").await);
    let mut wire = site.session(&host).await;
    let end = (0..10).fold(host.ocapn.open::<Any>(&site.sturdy()), |link, _| link.call_for_ref("next", &[]));
    let reply = end.call("read", &[]);
    drop(end);

    // The peer has all twelve calls before it says a word.
    let mut answers = vec![wire.expect_call(Target::Export(BOOTSTRAP), "fetch").await];
    for (earlier, method) in ["next"; 10].into_iter().chain(["read"]).enumerate() {
        answers.push(wire.expect_call(Target::Answer(answers[earlier]), method).await);
    }
    wire.tell(answers[11], fulfill(text("done"))).await;
    grano::testing::assert_same(reply.await.unwrap(), "done");

    for (answer, object) in answers[..11].iter().zip(1..) {
        wire.tell(*answer, fulfill(import(object))).await;
    }
    wire.expect_answers_released(&answers).await;
    wire.send(Op::GcExports(answers.iter().map(|resolver| (*resolver, 1)).collect())).await;
    host.reaches(|stats| stats == Stats { sessions: 1, ..Stats::default() }).await;
}

#[tokio::test]
async fn a_result_of_the_peers_own_is_used_with_no_further_round_trip() {
    let Asked { host: _host, mut wire, promise, answer } = Asked::start().await;
    wire.tell(answer, fulfill(import(2))).await;
    crate::send(&promise.await.unwrap(), vec!["late".into()]).unwrap();
    wire.expect_text(Target::Export(2), "late").await;
}

#[tokio::test]
async fn a_result_that_comes_home_waits_for_what_the_peer_forwards() {
    let mut asked = Asked::start().await;
    let (record, mut heard) = mpsc::unbounded_channel();
    let log = asked.host.ocapn.function(move |args| Ok(record.send(args).is_ok().into()));
    asked.host.ocapn.publish_as("log", &log);
    let ours = asked.wire.fetch("log").await;

    let listener = asked.resolve_elsewhere(Target::Export(ours).to_syrup()).await;
    asked.wire.tell(ours, vec![text("early")]).await;
    asked.wire.tell(listener, fulfill(Target::Export(ours).to_syrup())).await;
    for words in ["early", "late"] {
        grano::testing::assert_same(heard.recv().await.unwrap(), vec![words.into()]);
    }
    assert_eq!(
        Ref::identity(&asked.promise.await.unwrap()).await.unwrap(),
        Ref::identity(&log).await.unwrap()
    );
    asked.wire.expect_answers_released(&[asked.answer]).await;
}

#[tokio::test]
async fn a_third_partys_result_waits_for_a_gift_deposited_behind_what_the_peer_forwards() {
    let (mut asked, carol) = (Asked::start().await, Site::new("carol").await);
    let receiver = asked.wire.their_key;
    let give =
        |gift| Give::sign(&KeyPair::generate(), [7; 32], carol.tcp.locator.to_syrup(), receiver, text(gift));
    let listener = asked.resolve_elsewhere(give("first")).await;

    // Both gifts are collected, and nothing else is sent until the second has come.
    let mut exporter = carol.accept().await.greeted().await;
    for gift in ["first", "second"] {
        let Op::Deliver { args, resolver, .. } = exporter.next_call().await else { panic!("no withdrawal") };
        assert_eq!(Receive::from_syrup(&args[1]).unwrap().give.gift, text(gift));
        exporter.tell(resolver.unwrap(), fulfill(import(9))).await;
        if gift == "first" {
            exporter.expect_release(9, 1).await;
            asked.wire.tell(listener, fulfill(give("second"))).await;
        }
    }
    exporter.expect_text(Target::Export(9), "late").await;
}

#[tokio::test]
async fn a_promise_that_nobody_called_is_not_asked_for_twice() {
    let (host, site) = (Host::start().await, Site::new("a").await);
    let mut wire = site.session(&host).await;
    let echo = wire.fetch("echo").await;
    let promise = host.import_from(&site, &mut wire).await.call_for_ref("get", &[]);
    let answer = wire.expect_call(Target::Export(1), "get").await;
    wire.tell(answer, fulfill(Target::Export(echo).to_syrup())).await;
    grano::testing::assert_same(
        crate::call(&promise.await.unwrap(), vec![]).await.unwrap(),
        Value::List(vec![]),
    );
}

#[tokio::test]
async fn a_pipelined_promise_breaks_with_its_call_or_its_session() {
    let Asked { host: _host, mut wire, promise, answer } = Asked::start().await;
    wire.tell(answer, vec![Syrup::symbol("break"), text("no")]).await;
    assert_eq!(promise.await.unwrap_err().message(), "no");
    wire.expect_answers_released(&[answer]).await;

    let Asked { host: _host, mut wire, promise, answer } = Asked::start().await;
    let reply = promise.call("read", &[]);
    wire.expect_call(Target::Answer(answer), "read").await;
    wire.send(Op::Abort("gone".into())).await;
    assert_eq!(reply.await.unwrap_err().kind(), ErrorKind::OutcomeUnknown);
    assert_eq!(promise.await.unwrap_err().kind(), ErrorKind::OutcomeUnknown);

    // "early" may be lost, so "late" must not arrive.
    let mut asked = Asked::start().await;
    let echo = asked.wire.fetch("echo").await;
    asked.resolve_elsewhere(Target::Export(echo).to_syrup()).await;
    asked.wire.send(Op::Abort("gone".into())).await;
    assert_eq!(asked.promise.await.unwrap_err().kind(), ErrorKind::OutcomeUnknown);
}

#[tokio::test]
async fn only_so_much_goes_ahead_of_a_result_and_then_the_sender_waits() {
    let Asked { host: _host, mut wire, promise, answer } = Asked::start().await;
    let page = |number: usize| format!("{number:>32768}");
    let sender = tokio::spawn(async move {
        for number in 0..300 {
            // Slowly enough that no queue on the way fills up.
            tokio::time::sleep(Duration::from_millis(1)).await;
            promise.ready().await;
            crate::send(&promise, vec![page(number).into()]).unwrap();
        }
    });
    let mut ahead = 0;
    while let Ok(call) = timeout(Duration::from_millis(300), wire.next_call()).await {
        assert!(matches!(call, Op::Deliver { args, .. } if args == [text(&page(ahead))]));
        ahead += 1;
    }
    assert!(ahead < 100 && !sender.is_finished(), "{ahead} pages went ahead");

    wire.tell(answer, fulfill(import(2))).await;
    for number in ahead..300 {
        assert!(matches!(wire.next_call().await, Op::Deliver { args, .. } if args == [text(&page(number))]));
    }
}

#[tokio::test]
async fn a_link_may_still_lead_to_data() {
    let (host, site) = (Host::start().await, Site::new("a").await);
    let mut wire = site.session(&host).await;
    let promise = host.ocapn.open::<Any>(&site.sturdy());
    let answer = wire.expect_call(Target::Export(BOOTSTRAP), "fetch").await;
    wire.tell(answer, fulfill(text("data"))).await;
    grano::testing::assert_same(host.ocapn.settle(&promise).await.unwrap(), "data");
}

#[tokio::test]
async fn as_the_peer_in_the_middle_it_answers_a_listen_behind_what_it_forwards() {
    let host = Host::start().await;
    host.ocapn.publish_as("first", &host.ocapn.function(|mut args| Ok(args.remove(0))));
    let mut wire = Site::new("a").await.session(&host).await;
    let first = Target::Export(wire.fetch("first").await);
    let answer = wire.pipeline(first, vec![import(5)], 0).await;
    let lines: Vec<_> = (0..200).map(|line| line.to_string()).collect();
    for line in &lines {
        wire.send(Op::Deliver { to: answer, args: vec![text(line)], answer: None, resolver: None }).await;
    }
    wire.listen(answer).await;
    for line in &lines {
        let forwarded = wire.next_call().await;
        assert!(
            matches!(&forwarded, Op::Deliver { to: Target::Export(5), args, .. } if *args == [text(line)]),
            "{forwarded:?} is not {line}"
        );
    }
    assert_eq!(wire.outcome().await, Ok(Target::Export(5).to_syrup()));
}

#[tokio::test]
async fn a_call_that_was_answered_is_not_denied_if_the_peer_then_leaves() {
    let Asked { host: _host, mut wire, promise, answer } = Asked::start().await;
    let ours = wire.fetch("echo").await;
    wire.tell(answer, fulfill(Target::Export(ours).to_syrup())).await;
    drop(wire);
    assert_eq!(promise.await.unwrap_err().kind(), grano::ErrorKind::OutcomeUnknown);
}

#[tokio::test]
async fn a_result_that_comes_home_breaks_if_what_the_peer_forwarded_is_lost() {
    use grano_vat::untyped::AsCap;

    let mut asked = Asked::start().await;
    let object = asked.host.ocapn.function(|_| Ok(Value::Null));
    asked.host.ocapn.publish_as("busy", &object);
    let (ours, busy) = (asked.wire.fetch("busy").await, object.as_cap().pause());

    let listener = asked.resolve_elsewhere(Target::Export(ours).to_syrup()).await;
    asked.wire.tell(ours, vec![text("early")]).await;
    asked.wire.tell(listener, fulfill(Target::Export(ours).to_syrup())).await;
    timeout(PATIENCE, &mut asked.promise).await.unwrap().unwrap();
    asked.wire.send(Op::GcAnswers(vec![404])).await;
    asked.host.reaches(|stats| stats.sessions == 0).await;
    drop(busy);
    assert!(crate::call(&asked.promise, vec!["later".into()]).await.is_err());
}
