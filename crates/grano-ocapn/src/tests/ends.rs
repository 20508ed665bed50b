//! What becomes of a peer's queued messages when its session ends, on this node and on a third.

use std::sync::Arc;

use grano::{Reply, testing::give};
use tokio::sync::{Semaphore, watch};

use super::*;

/// Takes one note for each permit.
#[derive(grano::Trace)]
struct Log {
    #[trace(skip)]
    permits: Arc<Semaphore>,
    #[trace(skip)]
    started: watch::Sender<Vec<u64>>,
    /// Each poll holds a copy.
    #[trace(skip)]
    polls: Arc<()>,
}

#[grano::object]
impl Log {
    pub async fn note(&mut self, number: u64) {
        self.started.send_modify(|started| started.push(number));
        self.permits.acquire().await.unwrap().forget();
    }

    pub fn notes(&self) -> Vec<u64> {
        self.started.borrow().clone()
    }

    pub fn same(&self) -> Ref<Log> {
        grano::this()
    }

    pub fn poll(&self) -> Reply<()> {
        let poll = self.polls.clone();
        Reply::later(async move {
            let _poll = poll;
            std::future::pending().await
        })
    }
}

struct Scene {
    host: Host,
    _far: Host,
    wire: Wire,
    position: Position,
    /// The endpoint's own reference, whose calls follow the peer's.
    log: Ref<Log>,
    owner: grano::Peer,
    permits: Arc<Semaphore>,
    started: watch::Receiver<Vec<u64>>,
    polls: Arc<()>,
}

fn note(number: u64) -> Vec<Syrup> {
    vec![Syrup::symbol("note"), Syrup::int(number)]
}

async fn until(holds: impl Fn() -> bool) {
    let wait = async {
        while !holds() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(PATIENCE, wait).await.unwrap();
}

impl Scene {
    /// The log is busy with the peer's note 0.
    async fn start(is_far: bool) -> Self {
        let quotas = grano::Quotas { queue_delay: Duration::from_millis(100), ..Default::default() };
        let start = || Host::on(Node::builder().threads(1).quotas(quotas.clone()), Config::default());
        let (host, far) = tokio::join!(start(), start());
        let (permits, (notes, mut started), polls) =
            (Arc::new(Semaphore::new(0)), watch::channel(Vec::new()), Arc::new(()));
        let owner = if is_far { &far } else { &host }.node.transient_peer();
        let own = owner.host(Log { permits: permits.clone(), started: notes, polls: polls.clone() });
        host.ocapn.publish_as("log", &give(&owner, &own, &host.node.transient_peer()).await.unwrap());
        let sturdy = SturdyRef { peer: host.ocapn.locator().clone(), swiss: b"log".into() };
        let log = host.ocapn.open::<Log>(&sturdy).await.unwrap().same().await.unwrap();
        let mut wire = Site::new("a").await.session(&host).await;
        let position = wire.fetch("log").await;
        wire.ask(Target::Export(position), note(0)).await;
        started.changed().await.unwrap();
        Self { host, _far: far, wire, position, log, owner, permits, started, polls }
    }

    async fn ask(&mut self, args: Vec<Syrup>) {
        self.wire.ask(Target::Export(self.position), args).await;
    }

    async fn end(&mut self, op: Op) {
        self.wire.send(op).await;
        self.host.reaches(|stats| stats.sessions == 0).await;
    }

    async fn notes(&self) -> Vec<u64> {
        self.permits.add_permits(1000);
        self.log.notes().await.unwrap()
    }
}

fn goodbye() -> Op {
    Op::Abort("goodbye".into())
}

#[tokio::test]
async fn nothing_starts_after_a_break() {
    let mut scene = Scene::start(false).await;
    scene.ask(note(1)).await;
    scene.wire.tell(scene.position, note(2)).await;
    scene.end(Op::GcAnswers(vec![404])).await;
    assert_eq!(scene.notes().await, [0]);
}

#[tokio::test]
async fn after_a_goodbye_only_one_way_messages_and_the_calls_ahead_of_them_start() {
    for is_far in [false, true] {
        let mut scene = Scene::start(is_far).await;
        scene.ask(note(1)).await;
        scene.wire.tell(scene.position, note(2)).await;
        scene.ask(note(3)).await;
        scene.end(goodbye()).await;
        if is_far {
            // The last call has been withdrawn, and two remain.
            until(|| scene.owner.stats().inbox_messages >= 2 && scene.host.peer.stats().questions == 2).await;
        }
        assert_eq!(scene.notes().await, [0, 1, 2]);
    }
}

#[tokio::test]
async fn a_call_ahead_of_a_one_way_message_that_has_started_outlasts_a_goodbye() {
    for is_far in [false, true] {
        let mut scene = Scene::start(is_far).await;
        let echo = scene.wire.fetch("echo").await;
        scene.ask(note(1)).await;
        scene.wire.tell(echo, vec![]).await;
        scene.wire.call(echo, vec![]).await.unwrap();
        scene.end(goodbye()).await;
        tokio::time::sleep(Duration::from_millis(200)).await;
        assert_eq!(scene.notes().await, [0, 1]);
    }
}

#[tokio::test]
async fn a_peer_hears_that_its_one_way_messages_go_to_a_broken_object() {
    for (is_far, is_sent_after) in [(false, true), (false, false), (true, false)] {
        let mut scene = Scene::start(is_far).await;
        let gate = grano_vat::Gate::new(Default::default());
        let why = grano::Error::not_delivered("its ledger has moved");
        if !is_far {
            use grano_vat::untyped::AsCap;
            let gated = Ref::<Any>::from_cap(scene.log.as_cap().through(&gate).unwrap());
            scene
                .host
                .ocapn
                .publish_as("get", &scene.host.ocapn.function(move |_| Ok(Value::Ref(gated.clone()))));
            let get = scene.wire.fetch("get").await;
            scene.position =
                op::position(&scene.wire.call(get, vec![]).await.unwrap(), IMPORT_OBJECT).unwrap();
        }
        if is_sent_after {
            gate.close(why);
            scene.wire.tell(scene.position, note(1)).await;
            scene.wire.send(goodbye()).await;
            scene.wire.expect_abort("").await;
            continue;
        }
        scene.wire.tell(scene.position, note(1)).await;
        scene.wire.fetch("echo").await;
        gate.close(why);
        if is_far {
            scene._far.node.remove_transient_peer(&scene.owner).await.unwrap();
        }
        while !matches!(scene.wire.next_call().await, Op::Abort(_)) {}
    }
}

#[tokio::test]
async fn a_one_way_message_on_a_result_outlasts_a_goodbye() {
    let mut scene = Scene::start(false).await;
    let result = scene.wire.pipeline(Target::Export(scene.position), vec![Syrup::symbol("same")], 1).await;
    scene.wire.send(Op::Deliver { to: result, args: note(1), answer: None, resolver: None }).await;
    scene.end(goodbye()).await;
    scene.permits.add_permits(2);
    timeout(PATIENCE, scene.started.wait_for(|notes| *notes == [0, 1])).await.unwrap().unwrap();
}

#[tokio::test]
async fn it_does_so_however_long_the_call_for_that_result_is_queued() {
    let mut scene = Scene::start(false).await;
    let result = scene.wire.pipeline(Target::Export(scene.position), vec![Syrup::symbol("same")], 1).await;
    scene.wire.send(Op::Deliver { to: result, args: note(1), answer: None, resolver: None }).await;
    scene.end(goodbye()).await;
    tokio::time::pause();
    tokio::time::sleep(Duration::from_secs(100)).await;
    tokio::time::resume();
    scene.permits.add_permits(2);
    timeout(PATIENCE, scene.started.wait_for(|notes| *notes == [0, 1])).await.unwrap().unwrap();
}

#[tokio::test]
async fn a_one_way_message_on_a_long_poll_does_not_keep_that_for_ever() {
    let mut scene = Scene::start(false).await;
    scene.permits.add_permits(1);
    let result = scene.wire.pipeline(Target::Export(scene.position), vec![Syrup::symbol("poll")], 1).await;
    scene.wire.send(Op::Deliver { to: result, args: note(1), answer: None, resolver: None }).await;
    until(|| Arc::strong_count(&scene.polls) == 3).await;
    scene.end(goodbye()).await;
    tokio::time::pause();
    let began = std::time::Instant::now();
    while Arc::strong_count(&scene.polls) == 3 {
        assert!(began.elapsed() < PATIENCE);
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

#[tokio::test]
async fn a_long_poll_at_a_third_node_ends_with_the_session() {
    for is_followed in [false, true] {
        let mut scene = Scene::start(true).await;
        scene.permits.add_permits(2);
        scene.ask(vec![Syrup::symbol("poll")]).await;
        if is_followed {
            scene.wire.tell(scene.position, note(1)).await;
        }
        until(|| Arc::strong_count(&scene.polls) == 3).await;
        scene.end(goodbye()).await;
        until(|| Arc::strong_count(&scene.polls) == 2).await;
    }
}

#[tokio::test]
async fn a_foreign_peer_s_calls_are_not_shed() {
    for is_far in [false, true] {
        let mut scene = Scene::start(is_far).await;
        for number in 1..=100 {
            scene.ask(note(number)).await;
        }
        until(|| scene.owner.stats().inbox_messages == 100).await;
        tokio::time::sleep(Duration::from_millis(400)).await;
        scene.ask(note(101)).await;
        scene.wire.tell(scene.position, note(102)).await;
        scene.permits.add_permits(1000);
        let last = scene.started.wait_for(|notes| notes.last() == Some(&102));
        assert!(timeout(PATIENCE, last).await.unwrap().unwrap().iter().copied().eq(0..=102));
    }
}

#[tokio::test]
async fn a_peer_that_gave_its_listener_as_a_promise_hears_of_the_object_s_break() {
    use grano_vat::untyped::AsCap;

    let (host, gate) = (Host::start().await, grano_vat::Gate::new(Default::default()));
    let (keep, _kept) = tokio::sync::mpsc::unbounded_channel();
    let feed = host.ocapn.function(move |args| Ok(keep.send(args).is_ok().into()));
    let feed = Ref::<Any>::from_cap(feed.as_cap().through(&gate).unwrap());
    host.ocapn.publish_as("get", &host.ocapn.function(move |_| Ok(Value::Ref(feed.clone()))));
    let mut wire = Site::new("a").await.session(&host).await;
    let get = wire.fetch("get").await;
    let feed = op::position(&wire.call(get, vec![]).await.unwrap(), IMPORT_OBJECT).unwrap();

    wire.ask(Target::Export(feed), vec![op::descriptor(op::IMPORT_PROMISE, 900)]).await;
    let Op::Listen { resolver, .. } = wire.next_call().await else { panic!("no listen") };
    wire.outcome().await.unwrap();
    wire.tell(resolver, vec![Syrup::symbol("fulfill"), import(1)]).await;
    gate.close(grano::Error::not_delivered("its ledger has moved"));
    wire.expect_abort("fetch it again").await;
}

#[tokio::test]
async fn a_result_that_a_one_way_message_has_as_an_argument_outlasts_a_goodbye() {
    for is_far in [false, true] {
        let mut scene = Scene::start(is_far).await;
        let (keep, mut kept) = tokio::sync::mpsc::unbounded_channel();
        let ocapn = &scene.host.ocapn;
        ocapn.publish_as("keep", &ocapn.function(move |args| Ok(keep.send(args).is_ok().into())));
        let keeper = scene.wire.fetch("keep").await;
        let same = scene.wire.pipeline(Target::Export(scene.position), vec![Syrup::symbol("same")], 1).await;
        scene.wire.tell(keeper, vec![same.to_syrup()]).await;
        let [Value::Ref(argument)] = &kept.recv().await.unwrap()[..] else { panic!("no reference") };
        let permits = scene.permits.clone();
        scene.end(goodbye()).await;
        // The ended session learns that nothing is left to start before it learns the result.
        permits.add_permits(1);
        assert_eq!(argument.clone().cast::<Log>().notes().await.unwrap(), [0]);
    }
}

/// As a proxy's does when its connection fills, which may be after all the calls have been queued.
#[tokio::test]
async fn a_pause_that_begins_after_a_backlog_sheds_no_call() {
    use grano_vat::untyped::AsCap;

    let quotas = grano::Quotas { queue_delay: Duration::from_millis(100), ..Default::default() };
    let host = Host::on(Node::builder().threads(1).quotas(quotas), Config::default()).await;
    let (permits, started) = (Arc::new(Semaphore::new(0)), watch::Sender::default());
    let [log, other] = [(); 2].map(|()| {
        host.peer.host(Log { permits: permits.clone(), started: started.clone(), polls: Arc::new(()) })
    });
    (0..300).for_each(|number| log.oneway().note(number).unwrap());
    // A message to another object shows that those ahead of it have been sorted into the backlog.
    let sorted = async || while other.notes().await.is_err() {};
    sorted().await;
    let pause = log.as_cap().pause();
    tokio::time::sleep(Duration::from_millis(500)).await;
    let late = log.notes();
    sorted().await;
    drop(pause);
    permits.add_permits(300);
    assert_eq!(late.await.unwrap().len(), 300);
}

#[tokio::test]
async fn a_peer_that_asked_for_no_result_hears_that_its_one_way_message_to_it_was_lost() {
    let host = Host::start().await;
    for is_late in [false, true] {
        let (promise, resolver) = grano::Promise::<Any>::pending();
        let fail = || resolver.resolve(Err(grano::Error::not_delivered("its tenant is away")));
        host.ocapn.publish_as("away", &promise);
        let mut wire = Site::new("a").await.session(&host).await;
        let answer = wire.pipeline(Target::Export(BOOTSTRAP), fetch("away"), 1).await;
        let send = Op::Deliver { to: answer, args: vec![], answer: None, resolver: None };
        if is_late {
            fail();
            wire.listen(answer).await;
            wire.outcome().await.unwrap_err();
            wire.send(send).await;
            wire.send(goodbye()).await;
        } else {
            wire.send(send).await;
            wire.fetch("echo").await;
            fail();
        }
        wire.expect_abort(if is_late { "its tenant is away" } else { "fetch it again" }).await;
    }
}

/// Fetches a promise and sends it a one-way message, which the host has read.
async fn send_on_fetch(host: &Host, promise: &grano::Promise<Any>, is_told: bool) -> Wire {
    host.ocapn.publish_as("promise", promise);
    let mut wire = Site::new("a").await.session(host).await;
    let (to, resolver) = (Target::Export(BOOTSTRAP), is_told.then_some(1));
    wire.send(Op::Deliver { to, args: fetch("promise"), answer: Some(1), resolver }).await;
    wire.send(Op::Deliver { to: Target::Answer(1), args: vec![], answer: None, resolver: None }).await;
    wire.fetch("echo").await;
    wire
}

#[tokio::test]
async fn a_peer_that_asked_for_no_result_hears_of_a_one_way_message_behind_a_refused_call() {
    let (host, (promise, resolver)) = (Host::start().await, grano::Promise::pending());
    let mut wire = send_on_fetch(&host, &promise, false).await;
    resolver.resolve(Err(grano::Error::overloaded("the node is stopping")));
    wire.expect_abort("the node is stopping").await;
}

#[tokio::test]
async fn a_methods_failure_ends_no_session_but_the_goodbye_tells_of_the_send_behind_it() {
    let (host, (promise, resolver)) = (Host::start().await, grano::Promise::pending());
    let mut wire = send_on_fetch(&host, &promise, false).await;
    resolver.resolve(Err(grano::Error::failed("no such folder")));
    wire.listen(Target::Answer(1)).await;
    wire.outcome().await.unwrap_err();
    wire.fetch("echo").await;
    wire.send(goodbye()).await;
    wire.expect_abort("no such folder").await;
}

#[tokio::test]
async fn a_goodbye_is_answered_once_the_results_that_have_one_way_messages_are_known() {
    let host = Host::start().await;
    for (is_told, fails) in [(false, true), (true, true), (false, false)] {
        let (promise, resolver) = grano::Promise::pending();
        let mut wire = send_on_fetch(&host, &promise, is_told).await;
        wire.send(goodbye()).await;
        host.reaches(|stats| stats.sessions == 0).await;
        if fails {
            resolver.resolve(Err(grano::Error::not_delivered("its tenant is away")));
            wire.expect_abort("its tenant is away").await;
        } else {
            resolver.resolve(Ok(host.ocapn.function(|_| Ok(Value::Null))));
            while let Some(message) = wire.next_raw().await {
                assert!(!matches!(Op::from_syrup(message), Some(Op::Abort(_))));
            }
        }
    }
}

#[tokio::test]
async fn a_bare_connection_that_ends_is_no_goodbye() {
    let mut scene = Scene::start(false).await;
    scene.wire.tell(scene.position, note(1)).await;
    // With nothing unread, its socket closes and is not reset.
    scene.wire.fetch("echo").await;
    let other = Site::new("b").await.session(&scene.host).await;
    drop(std::mem::replace(&mut scene.wire, other));
    scene.host.reaches(|stats| stats.sessions == 1).await;
    assert_eq!(scene.notes().await, [0]);
}

#[tokio::test]
async fn an_abort_says_how_many_one_way_messages_were_read_and_did_not_start() {
    use grano_vat::untyped::AsCap;

    let host = Host::start().await;
    let (permits, started) = (Arc::new(Semaphore::new(0)), watch::Sender::default());
    let log = host.peer.host(Log { permits, started: started.clone(), polls: Arc::new(()) });
    let gate = grano_vat::Gate::new(grano_vat::GateSpec::default());
    host.ocapn.publish_as("log", &Ref::<Any>::from_cap(log.as_cap().through(&gate).unwrap()));
    let mut wire = Site::new("a").await.session(&host).await;
    let position = wire.fetch("log").await;
    // The first starts, and the others wait behind it.
    for number in 0..4u64 {
        wire.tell(position, vec![Syrup::symbol("note"), Syrup::int(number)]).await;
    }
    wire.fetch("echo").await;
    started.subscribe().wait_for(|it| !it.is_empty()).await.unwrap();
    gate.close(grano::Error::not_delivered("its ledger has moved"));
    wire.expect_abort("fetch it again (one-way messages: read=4 not_started=3 unconfirmed=0)").await;
}

#[tokio::test]
async fn a_close_is_clean_only_if_every_one_way_message_has_started() {
    for (is_far, fits) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut scene = Scene::start(is_far).await;
        scene.permits.add_permits(2);
        scene.wire.tell(scene.position, if fits { note(1) } else { vec![Syrup::symbol("unknown")] }).await;
        scene.wire.send(goodbye()).await;
        let mut reason = None;
        while let Some(message) = scene.wire.next_raw().await {
            if let Some(Op::Abort(why)) = Op::from_syrup(message) {
                reason = Some(why);
            }
        }
        assert_eq!(reason.is_some_and(|why| why.contains("not_started=1")), !fits);
    }
}
