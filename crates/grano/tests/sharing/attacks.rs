//! Nothing that a holder does takes a gate off a reference that she can still reach.
//!
//! Alice is the attacker here. A *box* is a folder that she can reach without Carol's share.

use grano::testing::give;
use grano::{Ref, Result};
use tokio::time::sleep;

use crate::objects::{Doc, Folder, works};
use crate::scene::{A_MOMENT, Place, Scene, Share, Way};

in_every_scene!(
    a_box_that_is_passed_through_the_share_washes_no_gate_off,
    a_box_that_the_folder_gave_outright_washes_no_gate_off,
    a_box_from_another_share_washes_no_gate_off,
    the_sharers_own_echo_washes_no_gate_off,
    an_echoed_listener_keeps_its_guard,
    what_one_holder_added_ends_for_another_holder_of_the_same_share,
);

/// Stashes the document in every way in `seen`, which is `plain` behind the share. None outlasts the share.
async fn stash(folder: &Ref<Folder>, share: Share, boxes: &[(Ref<Folder>, Ref<Folder>)]) -> Result<()> {
    let mut loot = Vec::new();
    for (index, (plain, seen)) in boxes.iter().enumerate() {
        for inner in [false, true] {
            let within = |it: &Ref<Folder>| if inner { it.folder("inner").into_ref() } else { it.clone() };
            for way in 0..4 {
                let (name, doc) = (format!("{index} {inner} {way}"), folder.get("draft").into_ref());
                let doc = if way < 2 { doc } else { doc.resolved().await? };
                within(seen).keep(&name, doc, way % 2 == 0).await?;
                let early = within(plain).get(&name).await?;
                assert!(works(&early).await);
                loot.push((within(plain), name, early));
            }
        }
    }
    share.revoke().await;
    for (plain, name, early) in loot {
        assert!(!works(&early).await && !works(&plain.get(&name)).await, "box, inner and way: {name}");
    }
    Ok(())
}

async fn a_box_that_is_passed_through_the_share_washes_no_gate_off(it: &Scene) -> Result<()> {
    let ((folder, share), mut boxes) = (it.share().await?, Vec::new());
    for host in it.hosts() {
        let plain = give(&host, &host.host(Folder::default()), &it.alice).await?;
        folder.mount("box", &plain, false).await?;
        let fetched = folder.folder("box").await?;
        let twice = folder.echo_folder(&fetched).await?;
        for seen in [fetched, twice, folder.echo_folder(&plain).into_ref()] {
            boxes.push((plain.clone(), seen));
        }
    }
    stash(&folder, share, &boxes).await
}

async fn a_box_that_the_folder_gave_outright_washes_no_gate_off(it: &Scene) -> Result<()> {
    let (folder, share) = it.share().await?;
    let plain = folder.fresh().await?;
    folder.mount("box", &plain, false).await?;
    let boxes = [(plain.clone(), folder.folder("box").await?), (plain.clone(), plain)];
    stash(&folder, share, &boxes).await
}

async fn a_box_from_another_share_washes_no_gate_off(it: &Scene) -> Result<()> {
    let ((folder, share), own) = (it.share().await?, it.carol.host(Folder::default()));
    // A saved type has a saved object under each key.
    let own = if it.way == Way::Saved { it.carol.create("box", Folder::default()).await? } else { own };
    let (plain, _kept) = it.share_of(&own, "box", &it.alice).await?;
    let echoed = folder.echo_folder(&plain).await?;
    let there_and_back = plain.echo_folder(&echoed).await?;
    stash(&folder, share, &[plain.clone(), echoed, there_and_back].map(|seen| (plain.clone(), seen))).await
}

#[tokio::test(start_paused = true)]
async fn a_box_from_a_parent_share_washes_no_gate_of_its_child_off() -> Result<()> {
    for place in Place::ALL {
        let it = Scene::new(Way::Revocable, place, false).await?;
        let (own, _parent) = it.carol.host(Folder::default()).revocable()?;
        it.folder.mount("box", &own, false).await?;
        own.mount("main", &it.folder, true).await?;
        let (folder, child) = it.share_of(&own.folder("main").await?, "child", &it.alice).await?;
        let plain = give(&it.carol, &own, &it.alice).await?.fresh().folder("box").await?;
        let of_parent = give(&it.carol, &own.folder("spare").await?, &it.alice).await?;
        let mut boxes = Vec::new();
        for plain in [plain, of_parent] {
            boxes.extend([(plain.clone(), folder.echo_folder(&plain).await?), (plain.clone(), plain)]);
        }
        stash(&folder, child, &boxes).await?;
    }
    Ok(())
}

async fn the_sharers_own_echo_washes_no_gate_off(it: &Scene) -> Result<()> {
    let ((folder, share), (other, _kept)) = (it.share().await?, it.share().await?);
    let mut echoes = vec![other, folder.clone()];
    for host in [&it.carol, &it.dave] {
        echoes.push(give(host, &host.host(Folder::default()), &it.alice).await?);
    }
    let mut loot = Vec::new();
    for echo in &echoes {
        loot.extend([echo.echo(folder.get("draft").await?).await?, echo.echo(folder.get("draft")).await?]);
    }
    for doc in &loot {
        assert!(works(doc).await);
    }
    share.revoke().await;
    for (index, doc) in loot.iter().enumerate() {
        assert!(!works(doc).await, "{index}");
    }
    Ok(())
}

async fn an_echoed_listener_keeps_its_guard(it: &Scene) -> Result<()> {
    let ((folder, share), mut listeners) = (it.share().await?, Vec::new());
    let doc = folder.get("draft").await?;
    for host in it.hosts() {
        let listener = give(&host, &host.host(Doc::default()), &it.alice).await?;
        doc.subscribe(folder.echo(&listener).await?).await?;
        doc.subscribe(folder.echo(folder.echo(&listener))).await?;
        listeners.push(listener);
    }
    sleep(A_MOMENT).await;
    share.revoke().await;
    it.doc.append("secret").await?;
    sleep(A_MOMENT).await;
    for (index, listener) in listeners.iter().enumerate() {
        assert!(listener.read().await?.is_empty(), "{index}");
    }
    Ok(())
}

async fn what_one_holder_added_ends_for_another_holder_of_the_same_share(it: &Scene) -> Result<()> {
    let ((folder, share), mut fetched) = (it.share().await?, Vec::new());
    let (mine, daves) = (it.alice.host(Doc::default()), give(&it.dave, &it.doc, &it.alice).await?);
    folder.put("mine", &mine, false).await?;
    folder.put("dave's", daves, false).await?;
    for place in [Place::CarolsNode, Place::OwnNode, Place::AlicesNode] {
        let bobs = give(&it.alice, &folder, &it.peer_at(place)).await?;
        fetched.extend([bobs.get("mine").await?, bobs.get("dave's").await?]);
    }
    for doc in &fetched {
        assert!(works(doc).await);
    }
    share.revoke().await;
    for (index, doc) in fetched.iter().enumerate() {
        assert!(!works(doc).await, "{index}");
    }
    assert!(works(&mine).await);
    Ok(())
}
