//! What goes back through the share that it came out of is what it was, at the object that handed it out.

use grano::testing::give;
use grano::{ErrorKind, Promise, Ref, Result};

use crate::objects::{Doc, Facet, Folder, works};
use crate::scene::{Place, SECOND, Scene, Way};

in_every_scene!(
    a_moved_document_stays_its_owners,
    two_calls_are_not_one,
    a_move_that_races_a_revocation_ties_nothing_to_it,
    a_document_that_is_moved_before_it_is_known_stays_its_owners,
    a_document_stays_its_owners_in_the_subfolder_that_it_came_from,
    a_document_that_is_moved_by_name_stays_its_owners,
    a_document_that_a_listener_returns_stays_its_owners,
    so_does_one_in_a_piped_call_that_the_listeners_host_declines,
    a_document_that_is_moved_within_its_hosts_subfolder_stays_his,
    a_document_that_is_moved_through_a_facet_stays_its_owners,
    a_document_that_is_moved_through_a_share_of_a_share_stays_its_owners,
    a_document_that_is_moved_by_two_holders_of_one_share_stays_its_owners,
    moving_what_a_revoked_editor_added_does_not_keep_it,
);

/// Whether Carol can still use the document under that name, and share it. It goes back to being "draft".
async fn is_carols(it: &Scene, folder: &Ref<Folder>, name: &str) -> Result<bool> {
    it.folder.put("draft", folder.take(name).await?, false).await?;
    let (next, share) = it.share().await?;
    let doc = next.get("draft").await?;
    let is_carols = works(&it.folder.get("draft")).await && works(&doc).await;
    share.revoke().await;
    assert!(!works(&doc).await);
    Ok(is_carols)
}

async fn a_moved_document_stays_its_owners(it: &Scene) -> Result<()> {
    for (is_awaited, is_outright) in [(true, false), (true, true), (false, false), (false, true)] {
        let (folder, share) = it.share().await?;
        let mut doc = None;
        for (from, to) in [("draft", "review"), ("review", "final")] {
            let taken = folder.take(from).into_ref();
            let taken = if is_awaited { taken.resolved().await? } else { taken };
            folder.put(to, &taken, is_outright).await?;
            doc = Some(taken);
        }
        share.revoke().await;
        assert!(!works(&doc.unwrap()).await);
        assert!(is_carols(it, &it.folder, "final").await?, "{is_awaited} {is_outright}");
    }
    Ok(())
}

/// The limit in docs/guarantees.md: the `take` stands, and the holder is told that the `put` did not run.
async fn two_calls_are_not_one(it: &Scene) -> Result<()> {
    let (folder, share) = it.share().await?;
    let doc = folder.take("draft").await?;
    share.revoke().await;
    assert_eq!(folder.put("final", &doc, false).await.unwrap_err().kind(), ErrorKind::Revoked);
    assert!(it.folder.get("draft").await.is_err() && it.folder.get("final").await.is_err());
    Ok(())
}

async fn a_move_that_races_a_revocation_ties_nothing_to_it(it: &Scene) -> Result<()> {
    for (head_start, is_outright) in (0..12).zip([false, true].into_iter().cycle()) {
        let (folder, share) = it.share().await?;
        let put = folder.put("final", folder.get("draft"), is_outright);
        for _ in 0..head_start * head_start {
            tokio::task::yield_now().await;
        }
        share.revoke().await;
        if put.await.is_ok() {
            assert!(works(&it.folder.take("final")).await, "{head_start}");
        }
    }
    Ok(())
}

async fn a_document_that_is_moved_before_it_is_known_stays_its_owners(it: &Scene) -> Result<()> {
    for is_outright in [false, true] {
        let ((folder, share), (promised, resolver)) = (it.share().await?, Promise::<Doc>::pending());
        let doc = folder.take("draft").await?;
        folder.put("review", promised, is_outright).await?;
        folder.put("final", folder.take("review"), is_outright).await?;
        share.revoke().await;
        resolver.resolve(Ok(doc));
        assert!(is_carols(it, &it.folder, "final").await?, "{is_outright}");
    }
    Ok(())
}

async fn a_document_stays_its_owners_in_the_subfolder_that_it_came_from(it: &Scene) -> Result<()> {
    it.folder.folder("a").folder("b").put("draft", it.folder.get("draft"), false).await?;
    for is_awaited in [false, true] {
        let (folder, share) = it.share().await?;
        let inner = folder.folder("a").folder("b").into_ref();
        let doc = inner.get("draft").into_ref();
        match is_awaited {
            true => inner.resolved().await?.put("final", doc.resolved().await?, false).await?,
            false => inner.put("final", doc, false).await?,
        }
        // The subfolder is renamed too.
        folder.folder("a").mount("c", &inner, false).await?;
        share.revoke().await;
        assert!(is_carols(it, &it.folder.folder("a").folder("c"), "final").await?, "{is_awaited}");
    }
    Ok(())
}

async fn a_document_that_is_moved_by_name_stays_its_owners(it: &Scene) -> Result<()> {
    let (folder, share) = it.share().await?;
    folder.file("draft", "a").await?;
    share.revoke().await;
    assert!(is_carols(it, &it.folder.folder("a"), "draft").await?);
    Ok(())
}

async fn a_document_that_a_listener_returns_stays_its_owners(it: &Scene) -> Result<()> {
    let (folder, share) = it.share().await?;
    folder.lend("draft", it.alice.host(Folder::default())).await?;
    it.folder.get("draft").resolved().await?;
    share.revoke().await;
    assert!(is_carols(it, &it.folder, "draft").await?);
    Ok(())
}

async fn so_does_one_in_a_piped_call_that_the_listeners_host_declines(it: &Scene) -> Result<()> {
    let (bob, hers) = (it.network.peer().await, it.alice.host(Folder::default()));
    hers.mount("sub", give(&bob, &bob.host(Folder::default()), &it.alice).await?, false).await?;
    let (folder, share) = it.share().await?;
    folder.lend_down("draft", hers).await?;
    it.folder.get("draft").resolved().await?;
    share.revoke().await;
    assert!(is_carols(it, &it.folder, "draft").await?);
    Ok(())
}

async fn a_document_that_is_moved_within_its_hosts_subfolder_stays_his(it: &Scene) -> Result<()> {
    let daves = it.dave.host(Folder::default());
    daves.put("draft", &it.doc, false).await?;
    it.folder.mount("dave", give(&it.dave, &daves, &it.carol).await?, false).await?;
    for is_awaited in [false, true] {
        let (folder, share) = it.share().await?;
        let inner = folder.folder("dave").into_ref();
        let doc = inner.take("draft").into_ref();
        match is_awaited {
            true => inner.resolved().await?.put("draft", doc.resolved().await?, false).await?,
            false => inner.put("draft", &doc, false).await?,
        }
        share.revoke().await;
        assert!(!works(&doc).await);
        assert!(works(&daves.get("draft")).await, "{is_awaited}");
    }
    Ok(())
}

async fn a_document_that_is_moved_through_a_facet_stays_its_owners(it: &Scene) -> Result<()> {
    for (index, host) in it.hosts().enumerate() {
        let inner = host.host(Folder::default());
        inner.put("0", give(&it.dave, &it.doc, &host).await?, false).await?;
        let carols = give(&host, &inner, &it.carol).await?;
        let facet = it.carol.host(Facet(carols.clone()));
        let (facet, share) = it.share_of(&facet, &index.to_string(), &it.alice).await?;
        // Another node's promise is news to Carol, and ends with the share. So there, each move is let finish.
        let finish = async |name| match Ref::is_local(&carols) {
            true => Ok(()),
            false => inner.get(name).resolved().await.map(drop),
        };
        facet.put("1", facet.take("0").await?).await?;
        finish("1").await?;
        facet.put("2", facet.take_slowly("1").await?).await?;
        finish("2").await?;
        facet.put("3", facet.take("2")).await?;
        share.revoke().await;
        assert!(works(&inner.get("3")).await, "{index}");
    }
    Ok(())
}

async fn a_document_that_is_moved_through_a_share_of_a_share_stays_its_owners(it: &Scene) -> Result<()> {
    let (parent, share) = it.share_of(&it.folder, "folder", &it.carol).await?;
    let (folder, _child) = it.share_of(&parent, "folder", &it.alice).await?;
    let doc = folder.take("draft").await?;
    folder.put("final", &doc, false).await?;
    share.revoke().await;
    assert!(!works(&doc).await && is_carols(it, &it.folder, "final").await?);
    Ok(())
}

async fn a_document_that_is_moved_by_two_holders_of_one_share_stays_its_owners(it: &Scene) -> Result<()> {
    for (index, bob) in it.hosts().enumerate() {
        let (folder, share) = it.share().await?;
        let (bobs, doc) = (give(&it.alice, &folder, &bob).await?, folder.take("draft").await?);
        bobs.put("final", give(&it.alice, &doc, &bob).await?, false).await?;
        share.revoke().await;
        assert!(is_carols(it, &it.folder, "final").await?, "{index}");
    }
    Ok(())
}

/// Bob's document is guarded by his share. Alice's move neither removes that guard nor adds hers.
async fn moving_what_a_revoked_editor_added_does_not_keep_it(it: &Scene) -> Result<()> {
    for is_outright in [false, true] {
        let bob = it.network.peer().await;
        let ((bobs, bobs_share), (folder, share)) =
            (it.share_of(&it.folder, "folder", &bob).await?, it.share().await?);
        bobs.put("added", give(&it.dave, &it.doc, &bob).await?, false).await?;
        folder.put("moved", folder.take("added"), is_outright).await?;
        share.revoke().await;
        assert!(works(&it.folder.get("moved")).await, "{is_outright}");
        bobs_share.revoke().await;
        assert!(!works(&it.folder.get("moved")).await, "{is_outright}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_job_goes_round_two_shared_stages_thousands_of_times() -> Result<()> {
    for (place, is_awaited) in Place::ALL.into_iter().flat_map(|place| [(place, true), (place, false)]) {
        let it = Scene::new(Way::Revocable, place, false).await?;
        let (bobs_node, (carols, share)) =
            (it.network.node(grano::Node::builder()).await?, it.share().await?);
        let bob = bobs_node.transient_peer();
        let bobs = give(&bob, &bob.host(Folder::default()).revocable()?.0, &it.alice).await?;
        let mut job = give(&it.dave, &it.doc, &it.alice).await?;
        for stage in [&carols, &bobs].into_iter().cycle().take(4000) {
            let next = stage.echo(job);
            job = if is_awaited { next.await? } else { next.into_ref() };
        }
        job.append("done").await.unwrap_or_else(|error| panic!("{place:?} {is_awaited}: {error}"));
        assert_eq!(Ref::identity(&job).await?, Ref::identity(&it.doc).await?);

        tokio::time::sleep(60 * SECOND).await;
        for stats in [&it.carols_node, &it.alices_node, &bobs_node].map(grano::Node::stats) {
            assert!(stats.table_entries < 100, "{place:?} {is_awaited}: {stats:?}");
        }
        share.revoke().await;
        assert!(!works(&job).await);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_broken_document_that_is_moved_keeps_its_error() -> Result<()> {
    for (is_alice_near, has_failed) in [(false, false), (false, true), (true, false), (true, true)] {
        let it = Scene::new(Way::Revocable, Place::OwnNode, is_alice_near).await?;
        let carols = it.folder.get("draft").await?;
        it.network.isolate(&it.other_node);
        carols.broken().await;

        let (folder, share) = it.share().await?;
        let taken = folder.take("draft").into_ref();
        if has_failed {
            taken.broken().await;
        }
        folder.put("final", &taken, false).await?;
        let error = async || it.folder.get("final").read().await.unwrap_err();
        let before = error().await;
        share.revoke().await;
        assert!(before.is_broken(), "{before}");
        assert_eq!(error().await, before, "{is_alice_near} {has_failed}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_document_that_came_in_through_two_shares_is_not_tied_to_its_mover() -> Result<()> {
    let cases = [(false, false), (true, false), (false, true), (true, true)];
    for (place, (is_outer_revoked, is_taken)) in
        [Place::OwnNode, Place::AlicesNode].into_iter().flat_map(|place| cases.map(|case| (place, case)))
    {
        let it = Scene::new(Way::Revocable, place, false).await?;
        let (erin, bob) = (it.network.peer().await, it.network.peer().await);
        let (alices, inner) = it.share().await?;
        let home = it.alice.host(Folder::default());
        home.put("team", alices.cast::<Doc>(), false).await?;
        let (lent, outer) = home.revocable()?;
        let doc = give(&it.dave, &it.doc, &erin).await?;
        give(&it.alice, &lent, &erin)
            .await?
            .get("team")
            .await?
            .cast::<Folder>()
            .put("old", doc, false)
            .await?;

        let (bobs, share) = it.share_of(&it.folder, "folder", &bob).await?;
        let doc = if is_taken { bobs.take("old") } else { bobs.get("old") }.await?;
        // By then nothing else needs the gates of one that was taken.
        tokio::time::sleep(120 * SECOND).await;
        bobs.put("new", doc, false).await?;
        share.revoke().await;
        assert!(works(&it.folder.get("new")).await, "{place:?} {is_taken}");
        if is_outer_revoked {
            outer.revoke().await
        } else {
            inner.revoke().await
        }
        assert!(!works(&it.folder.get("new")).await);
    }
    Ok(())
}
