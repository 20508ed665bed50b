//! Transient peers: who they are, what they use, and how they end.

use std::time::Duration;

use grano::testing::{Network, give};
use grano::{ErrorKind, Node, Promise, Ref, Resolver, Result, Trace};
use tokio::time::{sleep, timeout};

use crate::support::{Bot, Census, Doc, Site, eventually, offer};

struct Porter;

#[grano::object]
impl Porter {
    pub fn who(&self) -> Option<(String, String)> {
        grano::caller().map(|caller| (caller.node.to_string(), caller.peer.to_string()))
    }
}

#[tokio::test(start_paused = true)]
async fn a_method_learns_who_calls_and_a_node_what_is_held() {
    let network = Network::new();
    let (near, far) =
        (network.node(Node::builder()).await.unwrap(), network.node(Node::builder()).await.unwrap());
    let (alice, carol) = (near.transient_peer(), far.transient_peer());
    let porter = offer(&carol, Porter, &alice).await;

    assert_eq!(porter.who().await.unwrap(), Some((near.key().to_string(), alice.key().to_string())));
    assert_eq!(grano::caller(), None);
    eventually("one reference is held", || (carol.stats().exports, near.stats().imports) == (1, 1)).await;
    let links = far.link_stats();
    assert_eq!(links.iter().map(|link| (link.remote, link.exports)).collect::<Vec<_>>(), [(near.key(), 1)]);
}

#[tokio::test]
async fn only_a_nodes_own_transient_peers_are_removed_as_such() -> Result<()> {
    let (site, other) = (Site::with(Node::builder().temporary()).await, Site::new().await);
    let doc = site.offer(Doc::default(), &other).await;
    for peer in [site.node.peer("named").await?, other.peer.clone()] {
        assert_eq!(site.node.remove_transient_peer(&peer).await.unwrap_err().kind(), ErrorKind::Invalid);
    }
    doc.read().await?;

    site.node.remove_transient_peer(&site.peer).await?;
    assert!(doc.read().await.unwrap_err().is_broken());
    site.node.remove_transient_peer(&site.peer).await
}

#[tokio::test(start_paused = true)]
async fn a_transient_peer_is_freed_with_the_last_thing_that_needs_it() -> Result<()> {
    let network = Network::new();
    let (near, far) = (network.node(Node::builder()).await?, network.node(Node::builder()).await?);
    let (carol, census) = (far.transient_peer(), Census::default());
    let bot = offer(&carol, Bot::default(), &near.transient_peer()).await;
    let idle = near.stats().peers;

    for _ in 0..50 {
        drop(near.transient_peer());
        let (holder, host) = (near.transient_peer(), near.transient_peer());
        let doc = offer(&carol, Doc::counted(&census), &holder).await;
        bot.review(doc.fork()).await?;
        bot.keep(offer(&host, Doc::counted(&census), &holder).await).await?;
        give(&host, &host.host(Doc::counted(&census)), &carol).await?.read().await?;
    }
    eventually("only the hosts of the kept documents remain", || near.stats().peers == idle + 50).await;
    bot.read_first().await?;

    bot.forget().await?;
    eventually("they are freed too", || near.stats().peers == idle && census.alive() == 0).await;
    eventually("their sessions end", || near.stats().sessions == 1 && far.stats().sessions == 1).await;
    Ok(())
}

#[tokio::test]
async fn a_gift_that_is_passed_on_at_once_within_a_node_outlives_its_first_recipient() -> Result<()> {
    #[derive(Trace)]
    struct Forwarder(grano::Ticket, Option<Promise<Bot>>);

    #[grano::object]
    impl Forwarder {
        pub fn take(&mut self, doc: Ref<Doc>) -> grano::Reply<()> {
            grano::Reply::later(self.1.insert(grano::Peer::current().unwrap().open(&self.0)).keep(doc))
        }
    }

    let (giver, carol) = (Site::new().await, Site::new().await);
    let site = Site::with(Node::builder().temporary().restore(|_| Ok(Bot::default()))).await;
    let bob = site.node.peer("bob").await?;
    for round in 0..20 {
        let ticket = bob.mint::<Bot>(&round.to_string()).outright().await?.ticket().clone();
        // In odd rounds the open has to restore the bot, which the forwarder then keeps in memory.
        let _early = if round % 2 == 0 { Some(bob.open::<Bot>(&ticket).await?) } else { None };
        let alice = site.node.transient_peer();
        let forwarder = offer(&alice, Forwarder(ticket.clone(), None), &giver.peer).await;
        forwarder.take(carol.offer(Doc::default(), &giver).await).await?;
        let bot = bob.open::<Bot>(&ticket).await?;
        bot.read_first().await?;

        site.node.remove_transient_peer(&alice).await?;
        assert_eq!(bot.read_first().await, Ok(Vec::new()), "round {round}");
    }
    Ok(())
}

/// Makes one promise, and resolves it when told to.
#[derive(Default, Trace)]
struct Pledge(#[trace(skip)] Option<Resolver<Doc>>);

#[grano::object]
impl Pledge {
    pub fn make(&mut self) -> Promise<Doc> {
        let (promise, resolver) = Promise::pending();
        self.0 = Some(resolver);
        promise
    }

    pub fn resolve(&mut self, to: Promise<Doc>) {
        self.0.take().unwrap().resolve(Ok(to.into_ref()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_ring_of_promises_breaks_and_is_freed_on_any_number_of_nodes() -> Result<()> {
    for (peers, nodes) in [(1, 1), (2, 1), (3, 1), (3, 2), (3, 3), (5, 5)] {
        let network = Network::new();
        let (alice, mut sites, mut pledges) = (network.peer().await, Vec::new(), Vec::new());
        for _ in 0..nodes {
            sites.push(network.node(Node::builder()).await?);
        }
        for site in sites.iter().cycle().take(peers) {
            pledges.push(offer(&site.transient_peer(), Pledge::default(), &alice).await);
        }
        let promises: Vec<_> = pledges.iter().map(|pledge| pledge.make()).collect();
        let early = promises[0].read();
        for (pledge, next) in pledges.iter().zip(promises.iter().cycle().skip(1)) {
            pledge.resolve(next).await?;
        }

        for call in promises.iter().map(|promise| promise.read()).chain([early]) {
            let outcome = timeout(Duration::from_secs(30), call).await;
            assert!(matches!(outcome, Ok(Err(_))), "{peers} peers on {nodes} nodes: {outcome:?}");
        }
        drop((promises, pledges));
        sleep(Duration::from_secs(60)).await;
        for site in &sites {
            assert_eq!((site.stats().exports, site.stats().imports), (0, 0), "{peers} on {nodes}");
        }
    }
    Ok(())
}
