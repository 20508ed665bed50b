//! Only an object's host can say what a reference is, and no message waits for it to.

use std::collections::HashMap;
use std::time::Duration;

use grano::testing::{Network, give};
use grano::{Config, ErrorKind, Identity, Node, Promise, Ref, Reply, Result, Trace};
use tokio::time::{Instant, sleep, timeout};

use crate::support::{Doc, identity, offer};

const SECOND: Duration = Duration::from_secs(1);

#[derive(Default, Trace)]
struct Hub(HashMap<Identity, Ref<Doc>>);

#[grano::object]
impl Hub {
    fn knowing(listener: Ref<Doc>) -> Self {
        Self([(Ref::try_identity(&listener).unwrap().unwrap(), listener)].into())
    }

    pub async fn subscribe(&mut self, listener: Ref<Doc>) -> Result<bool> {
        Ok(self.0.insert(Ref::identity(&listener).await?, listener).is_none())
    }

    pub async fn unsubscribe(&mut self, listener: Ref<Doc>) -> Result<bool> {
        Ok(self.remove(Ref::identity(&listener).await?))
    }

    pub fn remove(&mut self, listener: Identity) -> bool {
        self.0.remove(&listener).is_some()
    }

    pub async fn knows(&self, listener: Ref<Doc>) -> Result<bool> {
        Ok(self.0.contains_key(&Ref::identity(&listener).await?))
    }

    /// `None` if it cannot tell yet.
    pub fn knows_now(&self, listener: Ref<Doc>) -> Result<Option<bool>> {
        Ok(Ref::try_identity(&listener)?.map(|listener| self.0.contains_key(&listener)))
    }

    /// Whether each is still under its own identity, and works.
    pub async fn is_sound(&self) -> Result<bool> {
        for listener in self.0.values() {
            listener.read().await?;
        }
        Ok(self.0.iter().all(|(key, listener)| Ref::try_identity(listener) == Ok(Some(*key))))
    }
}

struct Agent;

#[grano::object]
impl Agent {
    pub fn subscribe(&self, hub: Ref<Hub>, listener: Ref<Doc>) -> Reply<bool> {
        Reply::later(hub.subscribe(listener))
    }

    pub fn unsubscribe(&self, hub: Ref<Hub>, listener: Ref<Doc>) -> Reply<bool> {
        Reply::later(hub.unsubscribe(listener))
    }
}

#[tokio::test(start_paused = true)]
async fn a_promise_has_no_identity_but_that_of_what_it_settles_on() {
    for (is_hosted_by_carol, shares_her_node) in [(true, false), (false, false), (true, true), (false, true)]
    {
        let network = Network::new();
        let node = network.node(Node::builder()).await.unwrap();
        let carol = node.transient_peer();
        let mallory = if shares_her_node { node.transient_peer() } else { network.peer().await };
        let host = if is_hosted_by_carol { carol.clone() } else { network.peer().await };
        let secret = host.host(Doc::default());
        let hub = offer(&carol, Hub::knowing(give(&host, &secret, &carol).await.unwrap()), &mallory).await;
        let decoy = offer(&host, Doc::default(), &mallory).await;

        for outcome in [None, Some(Ok(decoy.clone())), Some(Err(grano::Error::failed("no")))] {
            let (promise, resolver) = Promise::<Doc>::pending();
            assert_eq!(hub.knows_now(&promise).await, Ok(None));
            let (verdict, is_kept) = (hub.knows(&promise), matches!(outcome, Some(Ok(_))));
            sleep(SECOND).await;
            let _unresolved = match outcome {
                Some(outcome) => {
                    resolver.resolve(outcome);
                    None
                }
                None => Some(resolver),
            };
            let verdict = timeout(60 * SECOND, verdict).await.expect("it gives up");
            assert_eq!(verdict.ok(), is_kept.then_some(false), "{is_hosted_by_carol} {shares_her_node}");
        }
        assert!(hub.knows(give(&host, &secret, &mallory).await.unwrap()).await.unwrap());
    }
}

#[tokio::test(start_paused = true)]
async fn a_gift_that_its_host_never_confirms_has_no_identity_and_delays_no_message() {
    let network = Network::new();
    let (mallory, carol, host) = (network.peer().await, network.peer().await, network.peer().await);
    let secret = host.host(Doc::default());
    let hub = offer(&carol, Hub::knowing(give(&host, &secret, &carol).await.unwrap()), &mallory).await;
    let gift = give(&host, &secret, &mallory).await.unwrap();

    network.cut(&host, &carol);
    assert_eq!(timeout(SECOND, hub.knows_now(&gift)).await, Ok(Ok(None)));
    assert!(hub.knows(&gift).await.is_err());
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
        assert!(agent.subscribe(&hub, &listener).await.unwrap());
        assert!(hub.remove(identity(&listener).await).await.unwrap(), "{places}: by its identity alone");
    }
}

#[tokio::test(start_paused = true)]
async fn an_identity_stays_the_same_when_its_reference_breaks_or_is_revoked() {
    let network = Network::new();
    let (alice, bob, carol) = (network.peer().await, network.peer().await, network.peer().await);
    let own = carol.host(Doc::default());
    let (lent, revoker) = own.revocable().unwrap();
    let (doc, lent) = (give(&carol, &own, &alice).await.unwrap(), give(&carol, &lent, &alice).await.unwrap());

    let hub = offer(&bob, Hub::default(), &alice).await;
    network.cut(&bob, &carol);
    let added = [hub.subscribe(&doc), hub.subscribe(doc.fork())];
    sleep(SECOND).await;
    network.heal();
    assert_eq!(futures_util::future::join_all(added).await, [Ok(true), Ok(true)]);
    assert!(hub.is_sound().await.unwrap(), "a gift or a promise was lost in its map");

    let [(kept, keep), (failed, fail)] = [(); 2].map(|()| Promise::<Doc>::pending());
    let promises = [kept, doc.itself(), doc.fork(), failed].map(Promise::into_ref);
    let identities = || promises.iter().chain([&doc, &lent]).map(|it| Ref::try_identity(it).ok());
    let (unknown, known) = (Some(None), Some(Some(identity(&own).await)));
    assert!(identities().eq([unknown, unknown, unknown, unknown, known, known]));
    keep.resolve(Ok(doc.clone()));
    drop(fail);
    sleep(SECOND).await;
    let forked = Some(Some(identity(&promises[2]).await));
    let settled = [known, known, forked, None, known, known];
    assert!(forked != known && identities().eq(settled));

    revoker.revoke().await;
    lent.broken().await;
    network.isolate(&carol);
    doc.broken().await;
    assert!(identities().eq(settled));
}

#[tokio::test(start_paused = true)]
async fn a_promise_that_never_settles_holds_an_object_for_one_certificates_life() {
    let network = Network::new();
    let node = network.node(Node::builder().cert_ttl(5 * SECOND)).await.unwrap();
    let (mallory, (never, _resolver)) = (network.peer().await, Promise::<Doc>::pending());
    let hub = offer(&node.transient_peer(), Hub::default(), &mallory).await;

    let (start, stuck) = (Instant::now(), hub.subscribe(&never));
    assert_eq!(hub.subscribe(mallory.host(Doc::default())).await, Ok(true));
    assert!((5 * SECOND..6 * SECOND).contains(&start.elapsed()), "{:?}", start.elapsed());
    assert!(stuck.await.unwrap_err().message().contains("did not settle"));

    let start = Instant::now();
    assert_eq!(Ref::identity(&never).await.unwrap_err().kind(), ErrorKind::TimedOut);
    assert_eq!(start.elapsed(), Config::default().cert_ttl);
}
