//! Shares under cuts, pauses, deaths and the passing of time. Everyone has a node.

use std::time::Duration;

use grano::testing::{Network, give};
use grano::{Config, ErrorKind, Node, Peer, Ref, Result};
use grano_vat::untyped::{AsCap, Raw};
use grano_vat::{Gate, GateSpec};
use tokio::time::{Instant, sleep, timeout};

use crate::objects::{Doc, Folder, works};
use crate::scene::{A_MOMENT, Place, SECOND, Scene, Way, eventually};

type Fault = fn(&Network, &Peer, &Peer);

/// Each way for the first to lose touch with the second.
const SILENCES: [Fault; 4] = [
    |network, one, other| network.cut(one, other),
    |network, one, other| network.mute(one, other),
    |network, one, other| network.mute(other, one),
    |network, _, other| network.pause(other),
];

fn lease() -> Duration {
    Config::default().lease
}

/// Writes through `doc` until `work` ends.
async fn writing_during(doc: &Ref<Doc>, work: impl Future<Output = ()>) {
    let writing = async {
        loop {
            let _ = doc.oneway().append("line");
            sleep(A_MOMENT / 10).await;
        }
    };
    tokio::select! { () = work => {}, () = writing => {} }
}

#[tokio::test(start_paused = true)]
async fn a_revocation_waits_out_a_silent_host_and_no_longer() -> Result<()> {
    for (index, silence) in SILENCES.into_iter().enumerate() {
        for silent_for in [0, 3, 9, 11].map(Duration::from_secs) {
            let it = Scene::apart().await?;
            let (folder, share) = it.share().await?;
            let doc = folder.get("draft").resolved().await?;
            silence(&it.network, &it.carol, &it.dave);
            writing_during(&doc, sleep(silent_for)).await;
            let start = Instant::now();
            writing_during(&doc, share.revoke()).await;
            assert!(start.elapsed() < lease() + SECOND, "{index} {silent_for:?}: {:?}", start.elapsed());

            let lines = it.doc.read();
            writing_during(&doc, sleep(SECOND)).await;
            it.network.heal();
            writing_during(&doc, sleep(SECOND)).await;
            assert_eq!(lines.await?.len(), it.doc.read().await?.len(), "{index} {silent_for:?}");
            assert!(doc.read().await.is_err());
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_revocation_waits_for_no_silent_caller_and_no_host_that_has_let_go() -> Result<()> {
    let it = Scene::apart().await?;
    let ((folder, share), (dropped, dropped_share)) = (it.share().await?, it.share().await?);
    let _held = folder.get("draft").resolved().await?;
    dropped.get("draft").read().await?;
    sleep(60 * SECOND).await;
    it.network.isolate(&it.alice);
    timeout(A_MOMENT, share.revoke()).await.expect("Dave answers at once");
    it.network.isolate(&it.dave);
    timeout(A_MOMENT, dropped_share.revoke()).await.expect("Dave holds nothing of it");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn an_outage_of_four_seconds_breaks_no_share() -> Result<()> {
    let it = Scene::apart().await?;
    let ((folder, _share), listener) = (it.share().await?, it.alice.host(Doc::default()));
    let doc = folder.get("draft").resolved().await?;
    doc.subscribe(&listener).await?;
    let pairs = [(&it.carol, &it.dave), (&it.dave, &it.carol), (&it.dave, &it.alice), (&it.alice, &it.carol)];
    for ((one, other), silence) in pairs.into_iter().flat_map(|pair| SILENCES.map(|it| (pair, it))) {
        // Each starts at another point between two heartbeats.
        for idle in 0..5 {
            sleep(10 * SECOND + idle * 7 * A_MOMENT).await;
            let (unused, _share) = it.share().await?;
            silence(&it.network, one, other);
            let calls = [doc.append("held"), unused.get("draft").append("first use")];
            sleep(4 * SECOND).await;
            it.network.heal();
            for call in calls {
                call.await?;
            }
        }
    }
    sleep(SECOND).await;
    assert_eq!(listener.read().await?.len(), 160);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn calls_go_straight_to_the_host_while_the_sharer_is_out_of_reach() -> Result<()> {
    let it = Scene::apart().await?;
    let (folder, share) = it.share().await?;
    let doc = folder.get("draft").resolved().await?;
    it.network.cut(&it.alice, &it.carol);
    assert!(folder.broken().await.is_broken());
    sleep(600 * SECOND).await;
    assert!(works(&doc).await);
    share.revoke().await;
    assert!(!works(&doc).await);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_share_breaks_when_its_host_loses_the_sharer_and_stays_broken() -> Result<()> {
    let it = Scene::apart().await?;
    let ((folder, _share), listener) = (it.share().await?, it.alice.host(Doc::default()));
    let (doc, given) = (folder.get("draft").resolved().await?, give(&it.dave, &it.doc, &it.alice).await?);
    doc.subscribe(&listener).await?;
    it.network.cut(&it.carol, &it.dave);
    let error = timeout(lease() + SECOND, doc.broken()).await.expect("its holder is told");
    assert_eq!(error.kind(), ErrorKind::NotDelivered);

    it.network.heal();
    sleep(SECOND).await;
    it.folder.put("draft", give(&it.dave, &it.doc, &it.carol).await?, false).await?;
    folder.get("draft").append("fetched again").await?;
    assert_eq!(doc.append("late").await.unwrap_err().kind(), ErrorKind::NotDelivered);
    assert_eq!(given.read().await?, ["fetched again"]);
    sleep(SECOND).await;
    assert!(listener.read().await?.is_empty());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_silent_sharer_holds_up_only_what_it_shared() -> Result<()> {
    let it = Scene::apart().await?;
    let ((folder, _share), given) = (it.share().await?, give(&it.dave, &it.doc, &it.alice).await?);
    it.network.cut(&it.carol, &it.dave);
    let unconfirmed = folder.get("draft").append("never");
    sleep(SECOND).await;
    timeout(A_MOMENT, given.append("at once")).await.expect("it does not wait")?;
    assert!(timeout(60 * SECOND, unconfirmed).await.expect("it ends").unwrap_err().is_broken());
    assert_eq!(given.read().await?, ["at once"]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_gate_that_was_passed_on_is_held_from_its_maker() -> Result<()> {
    let it = Scene::apart().await?;
    let (eve, daves) = (it.network.peer().await, it.dave.host(Folder::default()));
    let eves = eve.host(Doc::default());
    daves.put("eve's", give(&eve, &eves, &it.dave).await?, false).await?;
    it.folder.mount("dave", give(&it.dave, &daves, &it.carol).await?, false).await?;
    let (folder, share) = it.share().await?;
    let doc = folder.folder("dave").get("eve's").resolved().await?;

    it.network.isolate(&it.dave);
    sleep(60 * SECOND).await;
    assert!(works(&doc).await);
    timeout(A_MOMENT, share.revoke()).await.expect("Eve answers at once");
    assert!(!works(&doc).await);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_share_that_is_dropped_on_the_way_still_gives_its_document_and_then_leaves_nothing() -> Result<()> {
    let it = Scene::apart().await?;
    sleep(60 * SECOND).await;
    let entries = || [&it.carol, &it.dave].map(|peer| peer.raw().vat().stats().table_entries);
    let before = entries();
    let (folder, share) = it.share().await?;
    it.network.cut(&it.alice, &it.dave);
    let doc = folder.get("draft").into_ref();
    drop((folder, share));
    sleep(4 * SECOND).await;
    it.network.heal();
    sleep(60 * SECOND).await;
    assert!(works(&doc).await);

    drop(doc);
    sleep(60 * SECOND).await;
    assert_eq!(entries(), before);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_share_expires_on_time_at_a_host_that_cannot_hear_its_sharer() -> Result<()> {
    for life in [5, 100, 3600].map(Duration::from_secs) {
        let it = Scene::apart().await?;
        let (end, expires) = (Instant::now() + life, Some(it.carol.raw().vat().now() + life));
        let gate = Gate::new(GateSpec { expires, is_membrane: true, ..GateSpec::default() });
        let lent = Ref::<Folder>::from_cap(it.folder.as_cap().through(&gate)?);
        let doc = give(&it.carol, &lent, &it.alice).await?.get("draft").resolved().await?;
        let poll = doc.next();
        tokio::time::sleep_until(end - SECOND).await;
        it.network.cut(&it.carol, &it.dave);
        tokio::time::sleep_until(end - 2 * A_MOMENT).await;
        assert!(works(&doc).await, "{life:?}");

        tokio::time::sleep_until(end).await;
        it.doc.append("secret").await?;
        assert!(!works(&doc).await, "{life:?}");
        assert_eq!(poll.await.unwrap_err().kind(), ErrorKind::Failed);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn removing_the_sharer_ends_what_it_shared() -> Result<()> {
    for place in [Place::CarolsNode, Place::OwnNode, Place::AlicesNode] {
        for is_silent in [false, true] {
            let it = Scene::new(Way::Revocable, place, false).await?;
            let doc = it.share().await?.0.get("draft").resolved().await?;
            if is_silent && place != Place::CarolsNode {
                it.network.cut(&it.carol, &it.dave);
            }
            writing_during(&doc, async { it.carols_node.remove_transient_peer(&it.carol).await.unwrap() })
                .await;
            let lines = it.doc.read().await?;
            assert_eq!(doc.append("late").await.unwrap_err().kind(), ErrorKind::NotDelivered);
            assert_eq!(it.doc.read().await?, lines);
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_share_outlasts_no_restart_of_its_sharer() -> Result<()> {
    let it = Scene::apart().await?;
    let key = grano::SecretKey::from_seed(rand::random());
    let node = it.network.node(Node::builder().key(key.clone())).await?;
    let (bob, draft) = (node.transient_peer(), &it.doc);
    let bobs = bob.host(Folder::default());
    bobs.put("draft", give(&it.dave, draft, &bob).await?, false).await?;
    let doc = give(&bob, &bobs.revocable()?.0, &it.alice).await?.get("draft").resolved().await?;
    it.network.isolate(&node);
    drop(node);
    let restarted = it.network.node(Node::builder().key(key)).await?;
    it.network.heal();
    let _linked = give(&it.dave, draft, &restarted.transient_peer()).await?;
    eventually("the share breaks", async || Ok(doc.read().await.is_err_and(|it| it.is_broken()))).await;
    Ok(())
}
