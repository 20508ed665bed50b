//! An error says that a method did not run only if it did not, and no message is skipped in silence.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use grano::testing::{Network, give};
use grano::{Any, CallOptions, Error, ErrorKind, Node, Promise, Quotas, Ref, Reply, Value};
use grano_vat::untyped::AsCap;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};
use tokio::time::{sleep, timeout};

use crate::support::{Doc, PATIENCE, offer, pair};

const SECOND: Duration = Duration::from_secs(1);

/// The numbers of the messages that have started, and of those whose work has ended.
#[derive(Clone, Default, grano::Trace)]
struct Log {
    #[trace(skip)]
    started: Arc<Mutex<Vec<usize>>>,
    #[trace(skip)]
    ended: Arc<Mutex<Vec<usize>>>,
}

#[grano::object]
impl Log {
    pub fn work_later(&self, number: usize) -> Reply<()> {
        self.started.lock().push(number);
        let ended = self.ended.clone();
        Reply::later(async move {
            sleep(SECOND).await;
            ended.lock().push(number);
            Ok(())
        })
    }

    pub async fn work(&mut self, number: usize) {
        self.started.lock().push(number);
        sleep(SECOND / 50).await;
    }

    pub fn count(&self) -> usize {
        self.ended.lock().len()
    }

    pub fn never(&self) -> Reply<()> {
        Reply::later(std::future::pending())
    }

    pub fn failing(&self, kind: ErrorKind) -> Promise<Doc> {
        let (promise, resolver) = Promise::pending();
        resolver.resolve(Err(Error::new(kind, "it is no use")));
        promise
    }

    /// It fails, or else settles, after two seconds.
    pub fn slowly(&self, fails: bool) -> Promise<Doc> {
        let (promise, resolver) = Promise::pending();
        let outcome =
            if fails { Err(Error::not_delivered("it is no use")) } else { Ok(Ref::new(Doc::default())) };
        grano::Peer::current().unwrap().spawn(async move {
            sleep(2 * SECOND).await;
            resolver.resolve(outcome);
        });
        promise
    }

    pub fn useless(&self) -> Promise<Doc> {
        self.failing(ErrorKind::Revoked)
    }
}

async fn node_with_room_for_five(network: &Network) -> Node {
    network.node(Node::builder().quotas(Quotas { running_methods: 5, ..Quotas::default() })).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn the_quota_drops_no_late_work_of_a_one_way_send() {
    let network = Network::new();
    let node = node_with_room_for_five(&network).await;
    let carol = node.transient_peer();
    for (holder, is_local) in [(network.peer().await, false), (carol.clone(), true)] {
        let log = Log::default();
        let reference = offer(&carol, log.clone(), &holder).await;
        (0..50).for_each(|number| reference.oneway().work_later(number).unwrap());
        sleep(30 * SECOND).await;
        assert_eq!(log.started.lock().len(), log.ended.lock().len());
        match reference.count().await {
            Ok(count) => assert_eq!(count, 50),
            Err(error) => assert!(error.is_broken() && !is_local, "{error}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_call_that_the_quota_refuses_has_not_started() {
    let (network, log) = (Network::new(), Log::default());
    let node = node_with_room_for_five(&network).await;
    let reference = offer(&node.transient_peer(), log.clone(), &network.peer().await).await;
    let outcomes = join_all((0..8).map(|number| reference.work_later(number))).await;
    let kinds: Vec<_> = outcomes.into_iter().map(|outcome| outcome.err().map(|it| it.kind())).collect();
    assert_eq!(kinds, [[None; 5].as_slice(), &[Some(ErrorKind::Overloaded); 3]].concat());
    assert_eq!(*log.started.lock(), [0, 1, 2, 3, 4]);
}

#[tokio::test(start_paused = true)]
async fn a_method_that_returns_a_failed_promise_has_run() {
    use ErrorKind::*;
    let network = Network::new();
    let carol = network.peer().await;
    for holder in [network.peer().await, carol.clone()] {
        let log = offer(&carol, Log::default(), &holder).await;
        for kind in ErrorKind::ALL {
            let told = log.failing(kind).await.unwrap_err().kind();
            let may_have_run =
                matches!((kind, told), (_, Failed | OutcomeUnknown | TimedOut) | (Interrupted, Interrupted));
            assert!(may_have_run, "{kind:?} became {told:?}");
        }
        let no_reference: Ref<Any> = log.cast();
        assert_eq!(no_reference.call_for_ref("count", &[]).await.unwrap_err().kind(), Failed);
    }
}

#[tokio::test(start_paused = true)]
async fn a_call_by_name_waits_for_the_promise_that_it_returns() {
    let network = Network::new();
    let carol = network.peer().await;
    for holder in [network.peer().await, carol.clone()] {
        let log: Ref<Any> = offer(&carol, Log::default(), &holder).await.cast();
        assert_eq!(log.call("useless", &[]).await.unwrap_err().kind(), ErrorKind::Failed);
        let error = log.call("slowly", &[true.into()]).await.unwrap_err();
        assert!(error.kind() == ErrorKind::OutcomeUnknown && error.message().contains("no use"), "{error}");
        let Value::Ref(doc) = log.call("slowly", &[false.into()]).await.unwrap() else {
            panic!("no reference")
        };
        assert_eq!(Ref::host(&doc), Some(carol.key()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_timeout_ends_the_wait_for_a_returned_promise() {
    let network = Network::new();
    let carol = network.peer().await;
    for holder in [network.peer().await, carol.clone()] {
        let log = offer(&carol, Log::default(), &holder).await;
        let (typed, by_name) = CallOptions::new()
            .timeout(SECOND)
            .apply(|| (log.slowly(false), log.clone().cast::<Any>().call("slowly", &[false.into()])));
        assert_eq!(typed.await.unwrap_err().kind(), ErrorKind::TimedOut);
        assert_eq!(by_name.await.unwrap_err().kind(), ErrorKind::TimedOut);
    }
}

#[tokio::test(start_paused = true)]
async fn no_call_passes_one_that_was_shed_until_its_sender_has_heard() {
    let (network, log) = (Network::new(), Log::default());
    // Its inbox takes about 150 of these calls.
    let quotas = grano::Quotas { inbox_bytes: 40_000, ..Default::default() };
    let host = network.node(grano::Node::builder().quotas(quotas)).await.unwrap();
    let (alice, carol) = (network.peer().await, host.transient_peer());
    let reference = offer(&carol, log.clone(), &alice).await;
    let mut replies: Vec<_> = (0..180usize).map(|number| reference.work(number)).collect();
    for number in 180..220usize {
        sleep(SECOND / 100).await;
        replies.push(reference.work(number));
        // The host is shedding calls by now.
        if number == 201 {
            network.mute(&carol, &alice);
        }
    }
    let outcomes = join_all(replies).await;
    let started = log.started.lock();
    let is_shed =
        |number: usize| outcomes[number].as_ref().is_err_and(|it| it.kind() == ErrorKind::Overloaded);
    assert!((0..220).any(is_shed));
    for skipped in (0..started[started.len() - 1]).filter(|number| !started.contains(number)) {
        assert!(is_shed(skipped), "call {skipped} was passed, and got {:?}", outcomes[skipped]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_giver_who_never_hears_of_a_refusal_holds_up_only_those_whom_she_let_in() {
    for is_refused_after_the_gift in [false, true] {
        let (network, log) = (Network::new(), Log::default());
        let [alice, bob, carol, dave, erin, fred] =
            join_all([(); 6].map(|()| network.peer())).await.try_into().ok().unwrap();
        let own = carol.host(log.clone());
        let (alices, daves) =
            (give(&carol, &own, &alice).await.unwrap(), give(&carol, &own, &dave).await.unwrap());
        network.mute(&carol, &alice);
        let busy = is_refused_after_the_gift.then(|| own.as_cap().pause());
        let _refused = alices.clone().cast::<Any>().call("nothing", &[]);
        alices.oneway().work(1usize).unwrap();
        let bobs = give(&alice, &alices, &bob).await.unwrap();
        let erins = give(&bob, &bobs, &erin).await.unwrap();
        let mut behind = vec![bobs.work(2usize), erins.work(3usize)];
        sleep(SECOND / 10).await;
        drop(busy);
        let mut passes = vec![own.work(10usize)];
        sleep(SECOND / 10).await;
        // The host's own code could pass it on to anybody, once it has been given it.
        let carols = give(&erin, &erins, &carol).await.unwrap();
        behind.extend([carols.work(4usize), give(&carol, &carols, &fred).await.unwrap().work(5usize)]);
        passes.push(daves.work(11usize));

        timeout(SECOND, join_all(passes)).await.expect("a bystander waits");
        sleep(SECOND).await;
        assert_eq!(*log.started.lock(), [10, 11]);
        network.heal();
        assert!(join_all(behind).await.iter().all(Result::is_ok));
        assert_eq!(log.started.lock()[..3], [10, 11, 1]);
    }
}

/// A facet, which passes each message on as a call.
#[derive(grano::Trace)]
struct Front(Ref<Log>);

#[grano::object]
impl Front {
    pub fn work(&self, number: usize) -> Reply<()> {
        Reply::later(self.0.work(number))
    }
}

#[tokio::test(start_paused = true)]
async fn a_one_way_message_that_facets_pass_on_is_not_shed_behind_them() {
    for is_far in [false, true] {
        let (network, log) = (Network::new(), Log::default());
        let (alice, carol) = (network.peer().await, network.peer().await);
        let own = if is_far {
            offer(&network.peer().await, log.clone(), &carol).await
        } else {
            carol.host(log.clone())
        };
        let front = offer(&carol, Front(carol.host(Front(own)).cast()), &alice).await;
        for number in 0..400usize {
            front.oneway().work(number).unwrap();
            if number >= 300 {
                sleep(SECOND / 20).await;
            }
        }
        front.work(400usize).await.unwrap_or_default();
        sleep(10 * SECOND).await;
        assert_eq!(log.started.lock().iter().take_while(|&&number| number < 400).count(), 400);
    }
}

#[test]
fn a_deadline_fires_whatever_becomes_of_the_callers_runtime() {
    let main = Runtime::new().unwrap();
    let (alice, carol) = main.block_on(pair());
    let log = main.block_on(carol.offer(Log::default(), &alice));
    let with_timers = || Builder::new_current_thread().enable_time().build().unwrap();
    let without_timers = Builder::new_multi_thread().worker_threads(1).build().unwrap();
    for (caller, is_kept) in [(with_timers(), false), (with_timers(), true), (without_timers, true)] {
        let [reply] =
            caller.block_on(async { [CallOptions::new().timeout(SECOND / 5).apply(|| log.never())] });
        let _caller = is_kept.then_some(caller);
        let kind = main.block_on(async { timeout(PATIENCE, reply).await }).unwrap().unwrap_err().kind();
        assert!(matches!(kind, ErrorKind::TimedOut | ErrorKind::Cancelled));
    }
}
