//! Deadlines, cancellation and trace context, wherever a call happens to be waiting.

use std::sync::Arc;
use std::time::Duration;

use grano::testing::{Network, give};
use grano::{CallOptions, ErrorKind, Node, Peer, Promise, Ref, Reply, Result, TraceContext};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};
use tokio::time::{Instant, sleep};

use crate::support::{Census, eventually, offer, pair};

const SECOND: Duration = Duration::from_secs(1);

/// What the methods have done.
#[derive(Clone, Default)]
struct Log(Arc<Mutex<Vec<String>>>);

impl Log {
    fn add(&self, line: impl Into<String>) {
        self.0.lock().push(line.into());
    }

    fn lines(&self) -> Vec<String> {
        self.0.lock().clone()
    }
}

#[derive(Default, grano::Trace)]
struct Desk {
    #[trace(skip)]
    log: Log,
    census: Census,
}

#[grano::object]
impl Desk {
    pub fn note(&mut self, line: String) {
        self.log.add(line);
    }

    pub fn store(&mut self, _data: &[u8]) {}

    pub async fn occupy(&mut self, seconds: u32) -> Ref<Desk> {
        sleep(SECOND * seconds).await;
        grano::this()
    }

    pub async fn wait(&self) -> String {
        let why = format!("{:?}", grano::caller_gone().await.kind());
        self.log.add(&why);
        why
    }

    pub fn poll(&self) -> Reply<()> {
        let census = self.census.clone();
        Reply::later(async move {
            let _census = census;
            std::future::pending().await
        })
    }

    pub fn trace(&mut self) -> Option<String> {
        let trace = grano::trace_context().map(|trace| trace.to_string());
        self.log.add(trace.clone().unwrap_or_default());
        trace
    }

    pub async fn relay(&self, to: Ref<Desk>) -> Result<Option<String>> {
        sleep(SECOND).await;
        to.trace().await
    }

    pub fn relay_later(&self, to: Ref<Desk>) -> Reply<Option<String>> {
        Reply::later(async move {
            sleep(SECOND).await;
            assert!(grano::trace_context().is_some());
            to.trace().await
        })
    }
}

struct Scene {
    network: Network,
    alice: Peer,
    carol: Peer,
    desk: Ref<Desk>,
    log: Log,
    census: Census,
    _node: Node,
}

/// Alice holds Carol's desk, which is on her own node or another.
async fn scene(is_remote: bool) -> Scene {
    let network = Network::new();
    let node = network.node(Node::builder()).await.unwrap();
    let alice = node.transient_peer();
    let carol = if is_remote { network.peer().await } else { node.transient_peer() };
    let (log, census) = <(Log, Census)>::default();
    let desk = offer(&carol, Desk { log: log.clone(), census: census.clone() }, &alice).await;
    Scene { network, alice, carol, desk, log, census, _node: node }
}

fn within(seconds: u32) -> CallOptions {
    CallOptions::new().timeout(SECOND * seconds)
}

async fn kind<T>(call: impl Future<Output = Result<T>>) -> Option<ErrorKind> {
    call.await.err().map(|error| error.kind())
}

#[tokio::test(start_paused = true)]
async fn a_call_that_is_late_in_its_hosts_queue_never_runs() {
    for (is_remote, expected) in [(false, ErrorKind::Cancelled), (true, ErrorKind::TimedOut)] {
        let Scene { desk, log, .. } = &scene(is_remote).await;
        let (_busy, start) = (desk.occupy(3), Instant::now());
        let late = within(1).apply(|| desk.note("late"));
        let in_time = within(5).apply(|| desk.note("in time"));

        assert_eq!(kind(late).await, Some(expected));
        assert_eq!(start.elapsed(), SECOND);
        in_time.await.unwrap();
        assert_eq!(log.lines(), ["in time"]);
    }
}

#[tokio::test(start_paused = true)]
async fn start_by_bounds_the_start_and_not_the_wait() {
    for is_remote in [false, true] {
        let Scene { desk, log, .. } = &scene(is_remote).await;
        let soon = CallOptions::new().start_by(Instant::now() + SECOND);
        let (slow, late) = soon.apply(|| (desk.occupy(3), desk.note("late")));
        let nested = soon.apply(|| within(9).apply(|| desk.note("nested")));

        assert_eq!(kind(slow).await, None);
        assert_eq!([kind(late).await, kind(nested).await], [Some(ErrorKind::Cancelled); 2]);
        let both = within(2).start_by(Instant::now() + SECOND);
        assert_eq!(kind(both.apply(|| desk.occupy(3))).await, Some(ErrorKind::TimedOut));
        desk.note("next").await.unwrap();
        assert_eq!(log.lines(), ["next"]);
    }
}

#[tokio::test(start_paused = true)]
async fn the_host_keeps_a_deadline_when_it_cannot_hear_the_caller() {
    let Scene { network, alice, carol, desk, log, .. } = &scene(true).await;
    let _busy = desk.occupy(2);
    let late = within(1).apply(|| desk.note("late"));
    sleep(SECOND / 2).await;
    network.cut(alice, carol);
    assert_eq!(kind(late).await, Some(ErrorKind::TimedOut));
    sleep(2 * SECOND).await;
    network.heal();

    desk.note("next").await.unwrap();
    assert_eq!(log.lines(), ["next"]);
}

#[tokio::test(start_paused = true)]
async fn a_call_that_an_outage_makes_late_never_runs() {
    let Scene { network, alice, carol, desk, log, .. } = &scene(true).await;
    network.cut(alice, carol);
    let late = within(1).apply(|| desk.note("late"));
    let next = desk.note("next");
    assert_eq!(kind(late).await, Some(ErrorKind::TimedOut));
    sleep(SECOND).await;
    network.heal();

    next.await.unwrap();
    assert_eq!(log.lines(), ["next"]);
}

#[tokio::test(start_paused = true)]
async fn a_call_whose_deadline_has_passed_never_runs() {
    for is_remote in [false, true] {
        let Scene { desk, log, .. } = &scene(is_remote).await;
        sleep(2 * SECOND).await;
        for options in [within(0), CallOptions::new().start_by(Instant::now() - SECOND)] {
            assert!(options.apply(|| desk.note("late")).await.is_err());
        }
        CallOptions::new().timeout(Duration::MAX).apply(|| desk.note("next")).await.unwrap();
        assert_eq!(log.lines(), ["next"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_cancelled_call_never_runs_and_keeps_no_later_one_waiting() {
    for is_remote in [false, true] {
        let Scene { desk, log, .. } = &scene(is_remote).await;
        let _busy = desk.occupy(1);
        let queued = CallOptions::new().cancellable(|| desk.note("queued at the host"));
        let _uploads: Vec<_> = (0..4).map(|_| desk.store(vec![0; 1 << 20])).collect();
        let unsent = CallOptions::new().cancellable(|| desk.note("waiting for credit"));
        let next = desk.note("next");
        sleep(SECOND / 2).await;

        for (reply, canceller) in [unsent, queued] {
            canceller.cancel();
            assert_eq!(kind(reply).await, Some(ErrorKind::Cancelled), "remote: {is_remote}");
        }
        next.await.unwrap();
        assert_eq!(log.lines(), ["next"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_cancel_that_comes_too_late_does_not_say_that_the_call_did_not_run() {
    let Scene { network, alice, carol, desk, log, .. } = &scene(true).await;
    network.mute(carol, alice);
    let (reply, canceller) = CallOptions::new().cancellable(|| desk.note("ran"));
    sleep(SECOND).await;
    canceller.cancel();
    network.heal();

    reply.await.unwrap();
    canceller.cancel();
    assert_eq!(log.lines(), ["ran"]);
}

#[tokio::test(start_paused = true)]
async fn a_piped_call_is_cancelled_or_late_without_its_neighbours() {
    for is_remote in [false, true] {
        let Scene { desk, log, .. } = &scene(is_remote).await;
        let promised = desk.occupy(3);
        let first = promised.note("first");
        let (cancelled, canceller) = CallOptions::new().cancellable(|| promised.note("cancelled"));
        let late = within(1).apply(|| promised.note("late"));
        let last = promised.note("last");
        sleep(SECOND / 2).await;
        canceller.cancel();

        assert!(matches!(kind(late).await, Some(ErrorKind::Cancelled | ErrorKind::TimedOut)));
        assert_eq!(kind(cancelled).await, Some(ErrorKind::Cancelled));
        first.await.and(last.await).unwrap();
        assert_eq!(log.lines(), ["first", "last"]);
    }
}

#[tokio::test(start_paused = true)]
async fn one_deadline_covers_a_whole_pipeline() {
    for is_remote in [false, true] {
        let Scene { desk, log, .. } = &scene(is_remote).await;
        within(3).apply(|| desk.occupy(1).occupy(1).note("in time")).await.unwrap();
        let start = Instant::now();
        let late = within(3).apply(|| desk.occupy(2).occupy(2).note("late"));
        assert!(matches!(kind(late).await, Some(ErrorKind::Cancelled | ErrorKind::TimedOut)));
        assert_eq!(start.elapsed(), 3 * SECOND);

        sleep(5 * SECOND).await;
        assert_eq!(log.lines(), ["in time"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_call_that_waits_on_the_callers_own_promise_is_withdrawn_there() {
    for is_remote in [false, true] {
        let Scene { desk, log, .. } = &scene(is_remote).await;
        let (promise, resolver) = Promise::<Desk>::pending();
        let late = within(1).apply(|| promise.note("late"));
        let (cancelled, canceller) = CallOptions::new().cancellable(|| promise.note("cancelled"));
        let in_time = within(5).apply(|| promise.note("in time"));
        canceller.cancel();
        assert_eq!(kind(cancelled).await, Some(ErrorKind::Cancelled));
        assert_eq!(kind(late).await, Some(ErrorKind::Cancelled));

        resolver.resolve(Ok(desk.clone()));
        in_time.await.unwrap();
        assert_eq!(log.lines(), ["in time"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_running_method_learns_that_its_caller_has_gone() {
    for is_remote in [false, true] {
        let Scene { desk, log, census, .. } = &scene(is_remote).await;
        let (reply, canceller) = CallOptions::new().cancellable(|| desk.wait());
        sleep(SECOND).await;
        assert!(log.lines().is_empty());
        canceller.cancel();
        assert_eq!(reply.await.unwrap(), "Cancelled");

        let idle = census.alive();
        let (waiting, polling) = within(1).apply(|| (desk.wait(), desk.poll()));
        assert_eq!([kind(waiting).await, kind(polling).await], [Some(ErrorKind::TimedOut); 2]);
        sleep(SECOND).await;
        assert_eq!((log.lines().len(), census.alive()), (2, idle));
    }

    let Scene { network, alice, desk, log, .. } = &scene(true).await;
    let _reply = desk.wait();
    sleep(SECOND).await;
    network.isolate(alice);
    eventually("the method hears of the break", || log.lines().len() == 1).await;
}

#[tokio::test(start_paused = true)]
async fn inner_options_keep_the_outer_deadline_and_canceller() {
    let Scene { desk, log, .. } = &scene(false).await;
    let _busy = desk.occupy(3);
    let late = within(1).apply(|| within(9).apply(|| desk.note("late")));
    let (cancelled, canceller) = within(9).cancellable(|| within(9).apply(|| desk.note("cancelled")));
    canceller.cancel();
    let plain = desk.note("plain");
    within(1).apply(|| desk.oneway().note("one-way")).unwrap();

    assert_eq!([kind(late).await, kind(cancelled).await], [Some(ErrorKind::Cancelled); 2]);
    plain.await.and(desk.note("last").await).unwrap();
    assert_eq!(log.lines(), ["plain", "one-way", "last"]);
}

#[tokio::test]
async fn a_finished_call_leaves_no_timer_and_keeps_no_object() {
    let ((alice, carol), census) = (pair().await, Census::default());
    let desk = carol.offer(Desk { census: census.clone(), ..Desk::default() }, &alice).await;
    // The calls are made in a runtime with a clock of its own, so that every task in it is a timer.
    let timers = Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    let timers = scopeguard::guard(timers, Runtime::shutdown_background);
    let (gate, open) = Promise::<Desk>::pending();
    let (promises, _canceller) = {
        let _entered = timers.enter();
        within(3600).cancellable(|| (0..100).map(|_| gate.occupy(0)).collect::<Vec<_>>())
    };
    assert_eq!(timers.metrics().num_alive_tasks(), 100);

    open.resolve(Ok(desk));
    for promise in promises {
        promise.await.unwrap();
    }
    drop(gate);
    // Yielding runs them, and does not move their clock.
    let run =
        || std::thread::scope(|it| it.spawn(|| timers.block_on(tokio::task::yield_now())).join().unwrap());
    eventually("the timers end", || {
        run();
        timers.metrics().num_alive_tasks() == 0
    })
    .await;
    eventually("the object is freed", || census.alive() == 0).await;
}

#[tokio::test]
async fn a_deadline_works_over_sockets_from_a_thread_with_no_runtime() {
    let (alice, carol) = pair().await;
    let desk = carol.offer(Desk::default(), &alice).await;
    let options = CallOptions::new().timeout(SECOND / 20);
    let reply = std::thread::scope(|scope| scope.spawn(|| options.apply(|| desk.poll())).join().unwrap());
    assert!(matches!(kind(reply).await, Some(ErrorKind::TimedOut | ErrorKind::Cancelled)));
    desk.note("the reference works").await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_trace_context_follows_calls_sends_and_what_methods_call() {
    const HEADER: &str = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";
    let traced = CallOptions::new().trace(HEADER.parse::<TraceContext>().unwrap());
    for is_remote in [false, true] {
        let Scene { network, alice, desk, log, .. } = &scene(is_remote).await;
        let bob = network.peer().await;
        let far = give(&bob, &bob.host(Desk::default()), alice).await.unwrap();
        let (promise, resolver) = Promise::<Desk>::pending();

        traced.apply(|| desk.oneway().trace()).unwrap();
        assert_eq!(desk.trace().await.unwrap(), None);
        assert_eq!(log.lines(), [HEADER, ""]);

        let replies = traced.apply(|| {
            let piped = desk.occupy(1).trace();
            [desk.trace(), piped, promise.trace(), desk.relay(&far), desk.relay_later(&far)]
        });
        resolver.resolve(Ok(desk.clone()));
        for (index, reply) in replies.into_iter().enumerate() {
            assert_eq!(reply.await.unwrap().as_deref(), Some(HEADER), "call {index}, remote: {is_remote}");
        }
    }
}
