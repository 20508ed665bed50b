//! Only an object's host can say what a reference is.

#![expect(clippy::mutable_key_type, reason = "a reference keeps its hash, as these tests show")]

use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use grano::testing::{Network, give};
use grano::{Node, Promise, Ref, Reply, Result, Trace};
use grano_vat::probe;
use grano_vat::untyped::{AsCap, IntoCap};
use tokio::time::{sleep, timeout};

use crate::support::{Doc, offer};

const SECOND: Duration = Duration::from_secs(1);

#[derive(Default, Trace)]
struct Hub(HashSet<Ref<Doc>>);

#[grano::object]
impl Hub {
    pub fn subscribe(&mut self, listener: Ref<Doc>) -> bool {
        self.0.insert(listener)
    }

    pub fn unsubscribe(&mut self, listener: Ref<Doc>) -> bool {
        self.0.remove(&listener)
    }

    pub fn knows(&self, listener: Ref<Doc>) -> bool {
        self.0.contains(&listener) || self.0.iter().any(|known| *known == listener)
    }

    pub fn knows_promised(&self, listener: Promise<Doc>) -> bool {
        self.knows(listener.into_ref())
    }

    /// Whether each is still found by its hash, and works.
    pub async fn is_sound(&self) -> Result<bool> {
        for listener in &self.0 {
            listener.read().await?;
        }
        Ok(self.0.iter().all(|listener| self.0.contains(listener)))
    }
}

struct Agent;

#[grano::object]
impl Agent {
    pub fn subscribe(&self, hub: Ref<Hub>, listener: Ref<Doc>) -> Reply<bool> {
        hub.subscribe(listener)
    }

    pub fn unsubscribe(&self, hub: Ref<Hub>, listener: Ref<Doc>) -> Reply<bool> {
        hub.unsubscribe(listener)
    }
}

#[tokio::test(start_paused = true)]
async fn a_promise_that_claims_an_identity_equals_nothing() {
    for (is_hosted_by_carol, shares_her_node) in [(true, false), (false, false), (true, true), (false, true)]
    {
        let network = Network::new();
        let node = network.node(Node::builder()).await.unwrap();
        let carol = node.transient_peer();
        let mallory = if shares_her_node { node.transient_peer() } else { network.peer().await };
        let host = if is_hosted_by_carol { carol.clone() } else { network.peer().await };
        let secret = host.host(Doc::default());
        let known = HashSet::from([give(&host, &secret, &carol).await.unwrap()]);
        let hub = offer(&carol, Hub(known), &mallory).await;
        let decoy = offer(&host, Doc::default(), &mallory).await;

        for outcome in [None, Some(Ok(decoy.clone())), Some(Err(grano::Error::failed("no")))] {
            let (claim, resolver) = probe::claim(secret.as_cap().identity().unwrap());
            let claim = Ref::<Doc>::from_cap(claim);
            assert!(!hub.knows_promised(&claim).await.unwrap());
            let verdict = hub.knows(&claim);
            sleep(SECOND).await;
            let _unresolved = match outcome {
                Some(outcome) => {
                    resolver.resolve(outcome.map_or_else(grano_vat::Cap::broken, Ref::into_cap));
                    None
                }
                None => Some(resolver),
            };
            let verdict = timeout(60 * SECOND, verdict).await;
            assert_ne!(verdict, Ok(Ok(true)), "{is_hosted_by_carol} {shares_her_node}");
        }
        assert!(hub.knows(give(&host, &secret, &mallory).await.unwrap()).await.unwrap());
    }
}

#[tokio::test(start_paused = true)]
async fn a_gift_that_its_host_never_confirms_equals_nothing() {
    let network = Network::new();
    let (mallory, carol, host) = (network.peer().await, network.peer().await, network.peer().await);
    let secret = host.host(Doc::default());
    let known = HashSet::from([give(&host, &secret, &carol).await.unwrap()]);
    let hub = offer(&carol, Hub(known), &mallory).await;
    let gift = give(&host, &secret, &mallory).await.unwrap();

    network.cut(&host, &carol);
    assert!(!hub.knows_promised(&gift).await.unwrap());
    assert_ne!(hub.knows(&gift).await, Ok(true));
}

#[tokio::test(start_paused = true)]
async fn a_listener_is_unsubscribed_through_a_third_party() {
    // Every way to put the listener's host, the agent and the hub on three nodes.
    for places in 0..27 {
        let network = Network::new();
        let mut nodes = Vec::new();
        for _ in 0..3 {
            nodes.push(network.node(Node::builder()).await.unwrap());
        }
        let [alice, bob, carol] = [1, 3, 9].map(|digit| nodes[places / digit % 3].transient_peer());
        let hub = offer(&carol, Hub::default(), &alice).await;
        let agent = offer(&bob, Agent, &alice).await;
        let listener = alice.host(Doc::default());

        assert!(hub.subscribe(&listener).await.unwrap());
        assert!(!agent.subscribe(&hub, &listener).await.unwrap(), "{places}: it was added twice");
        assert!(agent.unsubscribe(&hub, &listener).await.unwrap(), "{places}");
        assert!(agent.subscribe(&hub, &listener).await.unwrap());
        assert!(hub.unsubscribe(&listener).await.unwrap(), "{places}: the other way round");
        assert!(agent.subscribe(&hub, &listener).await.unwrap());
        assert!(agent.unsubscribe(&hub, &listener).await.unwrap(), "{places}: both through the agent");
    }
}

#[tokio::test(start_paused = true)]
async fn a_hash_stays_the_same_when_its_reference_resolves_or_breaks() {
    let network = Network::new();
    let (alice, bob, carol) = (network.peer().await, network.peer().await, network.peer().await);
    let doc = offer(&carol, Doc::default(), &alice).await;

    let hub = offer(&bob, Hub::default(), &alice).await;
    network.cut(&bob, &carol);
    assert!(hub.subscribe(&doc).await.unwrap() && hub.subscribe(doc.fork()).await.unwrap());
    network.heal();
    assert!(hub.is_sound().await.unwrap(), "a gift or a promise was lost in its set");

    let [(kept, keep), (failed, fail)] = [(); 2].map(|()| Promise::<Doc>::pending());
    let promises = [kept, failed, doc.fork(), doc.itself()].map(Promise::into_ref);
    let hasher = RandomState::new();
    let hashes = || promises.iter().chain([&doc]).map(|it| hasher.hash_one(it)).collect::<Vec<_>>();
    let before = hashes();
    keep.resolve(Ok(doc.clone()));
    drop(fail);
    sleep(SECOND).await;
    assert_eq!(hashes(), before);
    for promise in &promises {
        assert!(*promise != doc || hasher.hash_one(promise) == hasher.hash_one(&doc));
    }
    assert!(HashSet::from([doc.clone()]).contains(&promises[3].resolved().await.unwrap()));

    network.isolate(&carol);
    doc.broken().await;
    assert_eq!(hashes(), before);
}
