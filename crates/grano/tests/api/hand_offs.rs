//! Passing references between three and more parties.

use std::collections::HashSet;
use std::time::Duration;

use futures_util::future::join_all;
use grano::testing::{Network, give};
use grano::{ErrorKind, Ref};

use crate::support::{Bot, Census, Doc, Site, identity, offer, pair, trio};

#[tokio::test]
async fn the_recipient_reaches_the_host_after_the_gifter_has_gone() {
    let (alice, bob, carol) = trio().await;
    let bot = bob.peer.host(Bot::default());
    let (doc, alices_bot) =
        (carol.offer(Doc::default(), &alice).await, give(&bob.peer, &bot, &alice.peer).await.unwrap());
    doc.oneway().append("from Alice").unwrap();
    alices_bot.keep(&doc).await.unwrap();
    assert_eq!(bot.read_first().await.unwrap(), ["from Alice"]);

    alice.node.shutdown().await;
    assert_eq!(bot.first().append("from Bob").await.unwrap(), 2);
}

#[tokio::test]
async fn the_recipient_sees_every_write_made_before_the_share() {
    let (alice, bob, carol) = trio().await;
    let (bot, blank) = (bob.offer(Bot::default(), &alice).await, carol.offer(Doc::default(), &alice).await);
    let mut reviews = Vec::new();
    for writes in 0..300 {
        let doc = blank.fork().await.unwrap();
        (0..writes).for_each(|_| doc.oneway().append("draft").unwrap());
        reviews.push(bot.review(doc));
    }
    for (writes, review) in reviews.into_iter().enumerate() {
        assert_eq!(review.await.unwrap(), [vec!["draft"; writes], vec!["approved"]].concat());
    }
}

#[tokio::test]
async fn a_reference_is_shared_onward_through_a_chain() {
    let ((alice, bob, carol), dave) = (trio().await, Site::new().await);
    let (bobs, daves) = (bob.offer(Bot::default(), &alice).await, dave.offer(Bot::default(), &alice).await);
    let doc = carol.offer(Doc::default(), &alice).await;
    doc.oneway().append("draft").unwrap();
    assert_eq!(bobs.pass_on(doc, daves).await.unwrap(), ["draft", "approved"]);
}

#[tokio::test]
async fn references_to_one_object_have_one_identity_by_any_route() {
    let (alice, bob, carol) = trio().await;
    let (bot, doc) = (bob.offer(Bot::default(), &alice).await, carol.offer(Doc::default(), &alice).await);
    bot.keep(&doc).await.unwrap();
    let (through_bob, from_itself) = (bot.first().await.unwrap(), doc.itself().await.unwrap());
    let other = doc.fork().await.unwrap();

    assert!(bot.has(&from_itself).await.unwrap());
    assert!(!bot.has(&other).await.unwrap());
    let distinct: HashSet<_> =
        join_all([&doc, &through_bob, &from_itself, &other].map(identity)).await.into_iter().collect();
    assert_eq!(distinct.len(), 2);
}

#[tokio::test]
async fn a_reference_that_comes_home_is_local_again() {
    let (alice, carol) = pair().await;
    let (bot, doc) = (alice.offer(Bot::default(), &carol).await, carol.peer.host(Doc::default()));
    bot.keep(&doc).await.unwrap();
    let returned = bot.first().await.unwrap();
    assert_eq!(identity(&returned).await, identity(&doc).await);
    assert!(Ref::is_local(&returned));

    alice.node.shutdown().await;
    assert_eq!(returned.append("still here").await.unwrap(), 1);
}

#[tokio::test]
async fn peers_of_one_node_hand_off_in_every_arrangement() {
    let (here, there) = pair().await;
    let place = |bit: u8| if bit == 0 { here.node.transient_peer() } else { there.node.transient_peer() };
    for bits in 0..8 {
        let (alice, bob, carol) = (place(bits & 1), place(bits & 2), place(bits & 4));
        let (bot, doc) =
            (offer(&bob, Bot::default(), &alice).await, offer(&carol, Doc::default(), &alice).await);
        doc.oneway().append("draft").unwrap();
        assert_eq!(bot.review(doc).await.unwrap(), ["draft", "approved"], "arrangement {bits}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_hand_off_outlives_a_gifter_who_drops_it_and_crashes() {
    let (network, census) = (Network::new(), Census::default());
    let (alice, bob, carol) = (network.peer().await, network.peer().await, network.peer().await);
    let bot = bob.host(Bot::default());
    let alices_bot = give(&bob, &bot, &alice).await.unwrap();

    network.cut(&bob, &carol);
    alices_bot.keep(offer(&carol, Doc::counted(&census), &alice).await).await.unwrap();
    tokio::time::sleep(Duration::from_secs(2)).await;
    network.heal();
    network.isolate(&alice);
    assert_eq!(bot.first().append("late").await.unwrap(), 1);

    tokio::time::sleep(Duration::from_secs(120)).await;
    assert_eq!(bot.read_first().await.unwrap(), ["late"]);
    bot.forget().await.unwrap();
    tokio::time::sleep(Duration::from_secs(60)).await;
    assert_eq!(census.alive(), 0);
}

#[tokio::test]
async fn revoking_cuts_every_copy_but_not_the_object() {
    let (alice, bob, carol) = trio().await;
    let doc = carol.peer.host(Doc::default());
    let (lent, revoker) = doc.revocable().unwrap();
    let lent = give(&carol.peer, &lent, &alice.peer).await.unwrap();
    let bot = bob.offer(Bot::default(), &alice).await;
    bot.keep(&lent).await.unwrap();
    let (through_bob, from_itself) = (bot.first().await.unwrap(), lent.itself().await.unwrap());
    let (fork, watcher) = (lent.fork().await.unwrap(), lent.broken());
    assert_eq!(through_bob.append("before").await.unwrap(), 1);
    assert!(lent.revocable().is_err(), "only the host can revoke");

    revoker.revoke().await;
    for copy in [&lent, &through_bob, &from_itself, &fork] {
        assert_eq!(copy.append("after").await.unwrap_err().kind(), ErrorKind::Revoked);
    }
    assert_eq!(watcher.await.kind(), ErrorKind::Revoked);
    assert_eq!(doc.read().await.unwrap(), ["before"]);
}

#[derive(Default, grano::Trace)]
struct Vain(Option<Ref<Vain>>);

#[grano::object]
impl Vain {
    pub fn remember_itself(&mut self) {
        self.0 = Some(grano::this());
    }

    pub fn remembered(&self) -> Ref<Vain> {
        self.0.clone().unwrap()
    }

    pub fn remembered_later(&self) -> grano::Reply<Ref<Vain>> {
        let itself = self.remembered();
        grano::Reply::later(async { Ok(itself) })
    }
}

#[tokio::test]
async fn an_object_cannot_lead_a_caller_around_its_gate() {
    let (alice, carol) = pair().await;
    let vain = carol.peer.host(Vain::default());
    vain.remember_itself().await.unwrap();
    let (lent, revoker) = vain.revocable().unwrap();
    let lent = give(&carol.peer, &lent, &alice.peer).await.unwrap();
    let copies = [lent.remembered().await.unwrap(), lent.remembered_later().await.unwrap()];

    revoker.revoke().await;
    for copy in copies {
        assert_eq!(copy.remembered().await.unwrap_err().kind(), ErrorKind::Revoked);
    }
}

#[tokio::test]
async fn a_reference_of_another_node_in_this_process_is_turned_away_with_a_reason() {
    let (alice, bob, carol) = trio().await;
    let bot = bob.offer(Bot::default(), &alice).await;
    for foreign in [carol.peer.host(Doc::default()), alice.offer(Doc::default(), &carol).await] {
        let error = bot.review(foreign).await.unwrap_err();
        assert!(error.message().contains("another node"), "{error}");
    }
}

/// A keeper that takes a host over can put it on the node of a probe, which then has nothing to present.
#[tokio::test]
async fn a_probe_on_the_hosts_own_node_is_not_taken_for_a_refused_certificate() {
    use grano_vat::untyped::{AsCap, Raw};

    let (alice, carol) = pair().await;
    let (doc, bob) = (carol.offer(Doc::default(), &alice).await, carol.node.transient_peer());
    let certificate = grano_vat::probe::certify(doc.as_cap(), bob.key()).unwrap();
    let probed = Ref::<Doc>::from_cap(grano_vat::probe::redeem(bob.raw(), &certificate));
    assert_eq!(probed.append("probe").await.unwrap_err().kind(), ErrorKind::Failed);

    let bot = give(&bob, &bob.host(Bot::default()), &alice.peer).await.unwrap();
    assert_eq!(bot.review(&doc).await.unwrap(), ["approved"]);
}
