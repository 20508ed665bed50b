//! An error says that a method did not run only if it did not, and no message is skipped in silence.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use grano::testing::Network;
use grano::{Any, Error, ErrorKind, Node, Promise, Quotas, Ref, Reply};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::support::{Doc, offer};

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

    pub fn count(&self) -> usize {
        self.ended.lock().len()
    }

    pub fn failing(&self, kind: ErrorKind) -> Promise<Doc> {
        let (promise, resolver) = Promise::pending();
        resolver.resolve(Err(Error::new(kind, "it is no use")));
        promise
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
            assert!(matches!(told, Failed | OutcomeUnknown | TimedOut), "{kind:?} became {told:?}");
        }
        let no_reference: Ref<Any> = log.cast();
        assert_eq!(no_reference.call_for_ref("count", &[]).await.unwrap_err().kind(), Failed);
    }
}
