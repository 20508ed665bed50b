//! Calls through a share go straight to the object, and the gate is checked there.

use futures_util::future::join_all;
use grano::testing::give;
use grano::{CallOptions, ErrorKind, Promise, Ref, Result};
use tokio::time::sleep;

use crate::objects::{Doc, Folder, works};
use crate::scene::{A_MOMENT, Place, Scene, Way, eventually};

in_every_scene!(
    queued_writes_never_start_after_a_revocation,
    no_write_starts_after_a_revocation_that_it_races,
    late_and_cancelled_writes_never_run,
    a_shared_document_is_its_hosts_own,
    a_subscriber_is_dropped_when_it_goes_or_is_revoked,
    one_revocation_ends_one_share_and_every_copy_of_it,
    a_share_of_a_share_ends_with_either,
    a_document_that_was_sent_to_a_listener_ends_with_the_share,
    a_shared_document_ends_when_its_own_host_revokes,
);

async fn queued_writes_never_start_after_a_revocation(it: &Scene) -> Result<()> {
    let (folder, share) = it.share().await?;
    let (until, done) = Promise::<Doc>::pending();
    let busy = it.doc.stay_busy(until);
    let (awaited, pipelined) = (folder.get("draft").await?, folder.get("draft").into_ref());
    let mut writes = Vec::new();
    for doc in [&awaited, &pipelined].into_iter().cycle().take(1000) {
        doc.oneway().append("sent")?;
        writes.push(doc.append("called"));
    }
    sleep(A_MOMENT).await;
    share.revoke().await;

    drop(done);
    busy.await?;
    for outcome in join_all(writes).await {
        assert_eq!(outcome.unwrap_err().kind(), ErrorKind::Revoked);
    }
    assert_eq!(awaited.broken().await.kind(), ErrorKind::Revoked);
    assert!(it.doc.read().await?.is_empty() && works(&it.folder.get("draft")).await);
    Ok(())
}

async fn no_write_starts_after_a_revocation_that_it_races(it: &Scene) -> Result<()> {
    for head_start in 0..12 {
        let (folder, share) = it.share().await?;
        let doc = folder.get("draft").into_ref();
        let writes: Vec<_> = (0..20).map(|_| doc.append("line")).collect();
        for _ in 0..head_start * head_start {
            tokio::task::yield_now().await;
        }
        share.revoke().await;
        let lines = it.doc.read().await?.len();
        let outcomes = join_all(writes).await;
        assert!(outcomes.is_sorted_by_key(Result::is_err), "{outcomes:?}");
        assert!(outcomes.into_iter().filter_map(Result::err).all(|it| it.kind() == ErrorKind::Revoked));
        assert!(!works(&doc).await);
        assert_eq!(it.doc.read().await?.len(), lines);
    }
    Ok(())
}

async fn late_and_cancelled_writes_never_run(it: &Scene) -> Result<()> {
    let (folder, _share) = it.share().await?;
    let (until, done) = Promise::<Doc>::pending();
    let busy = it.doc.stay_busy(until);
    for doc in [folder.get("draft").await?, folder.get("draft").into_ref()] {
        let late = CallOptions::new().timeout(A_MOMENT).apply(|| doc.append("late"));
        let (cancelled, canceller) = CallOptions::new().cancellable(|| doc.append("cancelled"));
        assert!(matches!(late.await.unwrap_err().kind(), ErrorKind::Cancelled | ErrorKind::TimedOut));
        canceller.cancel();
        drop(cancelled);
    }
    // The cancellations have arrived once a later message to that node has.
    give(&it.alice, &it.alice.host(Doc::default()), &it.dave).await?;
    sleep(A_MOMENT).await;

    drop(done);
    busy.await?;
    folder.get("draft").append("in time").await?;
    assert_eq!(it.doc.read().await?, ["in time"]);
    Ok(())
}

async fn a_shared_document_is_its_hosts_own(it: &Scene) -> Result<()> {
    let (folder, _share) = it.share().await?;
    let (doc, given) = (folder.get("draft").await?, give(&it.dave, &it.doc, &it.alice).await?);
    assert_eq!(Ref::identity(&doc).await?, Ref::identity(&it.doc).await?);
    assert_eq!((Ref::host(&doc), Ref::is_local(&doc)), (Some(it.dave.key()), Ref::is_local(&given)));
    let caller = (!Ref::is_local(&given)).then(|| it.alice.key());
    let alices = folder.clone();
    let through_share = it.alice.spawn(async move { alices.get("draft").await?.caller().await }).await??;
    assert_eq!((given.caller().await?, through_share), (caller, caller));

    for doc in [&doc, &given, &folder.get("draft")] {
        assert_eq!(folder.name_of(doc).await?.as_deref(), Some("draft"));
    }
    let mine = it.alice.host(Doc::default());
    assert_eq!(folder.name_of(&mine).await?, None);
    folder.put("mine", &mine, false).await?;
    assert_eq!(Ref::identity(&folder.get("mine")).await?, Ref::identity(&mine).await?);
    for doc in [&doc, &mine] {
        assert!(folder.remove(Ref::identity(doc).await?).await?);
        assert_eq!(folder.name_of(doc).await?, None);
    }
    Ok(())
}

async fn a_subscriber_is_dropped_when_it_goes_or_is_revoked(it: &Scene) -> Result<()> {
    let ((folder, share), bobs_node) = (it.share().await?, it.network.node(grano::Node::builder()).await?);
    let (bob, listener) = (bobs_node.transient_peer(), it.alice.host(Doc::default()));
    folder.get("draft").subscribe(&listener).await?;
    give(&it.alice, &folder, &bob).await?.get("draft").await?.subscribe(bob.host(Doc::default())).await?;
    let are_left = async |count| {
        it.doc.append("line").await?;
        Ok(it.doc.listeners().await? == count)
    };
    bobs_node.remove_transient_peer(&bob).await?;
    eventually("Bob's listener is dropped", async || are_left(1).await).await;
    eventually("Alice hears", async || Ok(listener.read().await? == it.doc.read().await?)).await;

    share.revoke().await;
    let heard = listener.read().await?;
    eventually("Alice's listener is dropped", async || are_left(0).await).await;
    sleep(A_MOMENT).await;
    assert_eq!(listener.read().await?, heard);
    Ok(())
}

async fn one_revocation_ends_one_share_and_every_copy_of_it(it: &Scene) -> Result<()> {
    let ((folder, share), (other, _kept)) = (it.share().await?, it.share().await?);
    let doc = folder.get("draft").await?;
    let mut copies = Vec::new();
    for place in Place::ALL {
        copies.push(give(&it.alice, &doc, &it.peer_at(place)).await?);
        copies.push(give(&it.alice, &folder, &it.peer_at(place)).await?.get("draft").await?);
    }
    copies.push(give(&it.alice, &doc, &it.dave).await?);
    for copy in &copies {
        assert!(works(copy).await);
    }
    let (by_the_other, given) = (other.get("draft").await?, give(&it.dave, &it.doc, &it.alice).await?);

    share.revoke().await;
    for copy in &copies {
        assert!(!works(copy).await);
    }
    assert!(works(&by_the_other).await && works(&given).await);
    Ok(())
}

/// Alice puts the document in a folder of her own, and shares that with Bob.
async fn a_share_of_a_share_ends_with_either(it: &Scene) -> Result<()> {
    for is_carols_revoked in [false, true] {
        let ((folder, share), alices) = (it.share().await?, it.alice.host(Folder::default()));
        alices.mount("carol", folder, false).await?;
        let ((lent, revoker), bob) = (alices.revocable()?, it.network.peer().await);
        let doc = give(&it.alice, &lent, &bob).await?.folder("carol").get("draft").await?;
        assert!(works(&doc).await);
        if is_carols_revoked {
            share.revoke().await
        } else {
            revoker.revoke().await
        }
        assert!(!works(&doc).await);
        assert_eq!(works(&alices.folder("carol").get("draft")).await, !is_carols_revoked);
    }
    Ok(())
}

async fn a_document_that_was_sent_to_a_listener_ends_with_the_share(it: &Scene) -> Result<()> {
    let ((folder, share), mut sent) = (it.share().await?, Vec::new());
    for host in it.hosts() {
        let inbox = host.host(Folder::default());
        folder.send("draft", give(&host, &inbox, &it.alice).await?).await?;
        sent.push(inbox.get("draft").await?);
        assert!(works(&sent[sent.len() - 1]).await);
    }
    share.revoke().await;
    for (index, doc) in sent.iter().enumerate() {
        assert!(!works(doc).await, "{index}");
    }
    Ok(())
}

async fn a_shared_document_ends_when_its_own_host_revokes(it: &Scene) -> Result<()> {
    let ((folder, _share), (lent, revoker)) = (it.share().await?, it.doc.revocable()?);
    it.folder.put("lent", give(&it.dave, &lent, &it.carol).await?, false).await?;
    folder.put("moved", folder.take("lent"), true).await?;
    let doc = folder.get("moved").await?;
    assert!(works(&doc).await);
    revoker.revoke().await;
    assert!(!works(&doc).await && !works(&it.folder.get("moved")).await);
    assert!(works(&folder.get("draft")).await);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_first_contact_ticket_ends_only_what_was_opened_from_it() -> Result<()> {
    for place in Place::ALL {
        let it = Scene::new(Way::Ticket, place, false).await?;
        let grant = it.carol.mint_for(&it.folder, "folder").first_contact().outright().await?;
        let (folder, mine) = (it.alice.open::<Folder>(grant.ticket()).await?, it.alice.host(Doc::default()));
        let doc = folder.get("draft").await?;
        folder.put("final", folder.take("draft"), false).await?;
        folder.put("mine", &mine, false).await?;
        it.carol.revoke(grant.id()).await?;
        assert!(!works(&folder.get("final")).await);
        for doc in [&doc, &it.folder.get("final"), &it.folder.get("mine")] {
            assert!(works(doc).await, "{place:?}");
        }
    }
    Ok(())
}
