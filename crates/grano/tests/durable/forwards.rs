//! Forwards keep their order when a keeper takes over their facet or its target.

use std::sync::Arc;
use std::time::Duration;

use grano::testing::{Network, give};
use grano::{Data, Forward, Node, Ref, Result};
use grano_vat::untyped::{AsCap, Raw};
use grano_vat::{Gate, GateSpec, Tenure, Time};
use parking_lot::Mutex;

use crate::posts::Bureau;
use crate::rehoming::Estate;
use crate::sites::{Cluster, Site};

/// Its target is replaced outside any `&mut self` method, as that of a `SavedRef` or of `keep_open` is.
#[derive(grano::Trace)]
struct Clerk(#[trace(skip)] Arc<Mutex<Ref<Bureau>>>);

#[grano::object]
impl Clerk {
    pub fn note(&self, text: String) -> Forward<()> {
        self.0.lock().forward().note(text)
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_forward_to_a_keeper_passes_one_that_its_home_has_lost() -> Result<()> {
    let cluster = Cluster::in_memory(true).await;
    let (network, carol) = (cluster.network(), cluster.carol().await);
    carol.create("bureau", Bureau::default()).await?;
    let ticket = carol.mint::<Bureau>("bureau").outright().await?.into_ticket();
    let (other, mut clerks) = (network.node(Node::builder()).await?, Vec::new());
    for node in [cluster.node(1), cluster.node(2), &other] {
        for is_call in [false, true] {
            let bob = node.transient_peer();
            let target = Arc::new(Mutex::new(bob.open::<Bureau>(&ticket).await?));
            let clerk = give(&bob, &bob.host(Clerk(target.clone())), &cluster.alice).await?;
            clerks.push((bob, target, is_call, clerk));
        }
    }

    network.isolate(cluster.node(0));
    clerks.iter().try_for_each(|(.., clerk)| clerk.oneway().note("lost"))?;
    // That takes half as long as the references to the home take to break.
    let carol = cluster.await_takeover().await;
    for (bob, target, is_call, clerk) in &clerks {
        let again = give(&carol, &carol.load::<Bureau>("bureau").await?, bob).await?;
        *target.lock() = again;
        if *is_call { drop(clerk.note("later")) } else { drop(clerk.oneway().note("later")) }
    }
    for (.., clerk) in &clerks {
        assert!(Ref::flush(clerk).await.is_err_and(|why| why.is_broken()));
    }
    assert_eq!(carol.load::<Bureau>("bureau").await?.notes().await?, [""; 0]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_forward_by_a_keeper_passes_one_that_its_home_has_sent() -> Result<()> {
    let (cluster, site) = (Cluster::in_memory(true).await, Site::new());
    let (network, carol, home) = (cluster.network(), cluster.carol().await, cluster.node(0));
    let far = network.node(site.builder()).await?;
    let dave = far.peer("dave").await?;
    let target = dave.create("bureau", Bureau::default()).await?;
    carol.create("bureau", Bureau::default()).await?.link(give(&dave, &target, &carol).await?).await?;
    let ticket = carol.mint::<Bureau>("bureau").outright().await?.into_ticket();
    let facet = cluster.alice.open::<Bureau>(&ticket).await?;
    facet.pass("first").await?;

    network.cut(home, &far);
    let old = facet.pass("old");
    facet.notes().await?;
    network.isolate(home);
    cluster.await_takeover().await;
    let new = cluster.alice.open::<Bureau>(&ticket).await?.pass("new");
    tokio::time::sleep(Duration::from_millis(500)).await;
    network.heal();
    (1..3).for_each(|keeper| network.cut(home, cluster.node(keeper)));
    let _may_have_run = old.await;
    new.await?;
    assert_eq!(target.notes().await?.last().unwrap(), "new");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_move_waits_for_the_forwards_that_are_held_after_a_takeover() -> Result<()> {
    let estate = Estate::new(2).await?;
    let (carol, alice) = (estate.network.peer().await, estate.network.peer().await);
    let dave = estate.nodes[0].peer("dave").await?;
    let target = give(&dave, &dave.create("bureau", Bureau::default()).await?, &carol).await?;
    let tenure = Tenure::new();
    tenure.extend(Time::NEVER);
    tenure.allow_lending();
    tenure.hold_forwards_until(carol.raw().vat().now() + Duration::from_millis(18_400));
    let gate = Gate::new(GateSpec { tenure: Some(tenure.part(carol.raw())), tag: 1, ..GateSpec::default() });
    let clerk = carol.host(Clerk(Arc::new(Mutex::new(target))));
    let clerk = give(&carol, &Ref::<Clerk>::from_cap(clerk.as_cap().through(&gate)?), &alice).await?;

    ["first", "second"].into_iter().try_for_each(|text| clerk.oneway().note(text))?;
    tokio::time::sleep(Duration::from_secs(1)).await;
    let dave = estate.send(&dave, 1).await?;
    assert_eq!(dave.load::<Bureau>("bureau").await?.notes().await?, ["first", "second"]);
    Ref::flush(&clerk).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_forward_to_a_keeper_passes_a_flushed_one_that_its_home_never_saved() -> Result<()> {
    forward_to_keeper(false).await
}

async fn forward_to_keeper(is_promised: bool) -> Result<()> {
    let cluster = Cluster::in_memory(true).await;
    let (network, carol) = (cluster.network(), cluster.carol().await);
    let (bob, bureau) = (network.peer().await, carol.create("bureau", Bureau::default()).await?);
    let target = Arc::new(Mutex::new(give(&carol, &bureau, &bob).await?));
    let clerk = give(&bob, &bob.host(Clerk(target.clone())), &cluster.alice).await?;

    (1..3).for_each(|keeper| network.cut(cluster.node(0), cluster.node(keeper)));
    clerk.oneway().note("unsaved")?;
    // On a slow machine the home's lease may end first. The rest must hold either way.
    let _started = Ref::flush(&clerk).await;
    network.isolate(cluster.node(0));
    let carol = cluster.await_takeover().await;
    let bureau = carol.load::<Bureau>("bureau").await?;
    let again = give(&carol, &bureau, &bob).await?;
    let (promise, resolver) = grano::Promise::<Bureau>::pending();
    *target.lock() = if is_promised { Ref::clone(&promise) } else { again.clone() };
    let later = clerk.note("later");
    tokio::time::sleep(Duration::from_millis(100)).await;
    resolver.resolve(Ok(again));
    assert!(later.await.is_err());
    assert!(Ref::flush(&clerk).await.is_err_and(|why| why.is_broken()));
    assert_eq!(bureau.notes().await?, [""; 0]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_does_one_on_a_promise_of_the_keeper() -> Result<()> {
    forward_to_keeper(true).await
}

#[derive(Data)]
struct Herald;

#[grano::object]
impl Herald {
    pub fn announce(&mut self, facet: Ref<Bureau>) -> Result<()> {
        facet.oneway().pass("unheard")
    }
}

#[tokio::test(start_paused = true)]
async fn a_tenant_that_fetches_its_own_facet_again_outlasts_each_lost_forward() -> Result<()> {
    let (network, sites) = (Network::new(), [Site::new(), Site::new()]);
    let nodes =
        [network.node(sites[0].builder().saved::<Herald>()).await?, network.node(sites[1].builder()).await?];
    let (carol, dave) = (nodes[0].peer("carol").await?, nodes[1].peer("dave").await?);
    let (facet, log) =
        (carol.create("it", Bureau::default()).await?, dave.create("it", Bureau::default()).await?);
    facet.link(give(&dave, &log, &carol).await?).await?;
    let (saved, grant) = (Ref::save(&facet).await?, carol.mint::<Bureau>("it").outright().await?);
    for round in 0..6 {
        let fetch = async || match round / 2 {
            0 => carol.load::<Bureau>("it").await,
            1 => saved.get().await,
            _ => carol.open(grant.ticket()).await,
        };
        let old = fetch().await?;
        network.isolate(&nodes[1]);
        old.oneway().pass("lost")?;
        if round == 0 {
            facet.oneway().pass("lost too")?;
            Ref::flush(&facet).await.unwrap_err();
        }
        Ref::flush(&old).await.unwrap_err();
        network.heal();
        tokio::time::sleep(Duration::from_secs(5)).await;

        fetch().await?.oneway().pass("kept")?;
        Ref::flush(&fetch().await?).await?;
        assert!(old.oneway().pass("late").is_err());
        assert_eq!(log.notes().await?, vec!["kept"; round + 1]);
    }
    let herald = carol.create("herald", Herald).await?;
    assert!(herald.announce(&facet).await.unwrap_err().message().contains("or lost"));
    let own = carol.host(Bureau::default());
    assert!(herald.announce(own).await.unwrap_err().message().contains("cannot break"));
    Ok(())
}
