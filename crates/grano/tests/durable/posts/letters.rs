//! Posts to other objects.

use std::time::Duration;

use futures_util::future::try_join_all;
use grano::{Any, ErrorKind, Result, Value};
use tokio::time::sleep;

use super::{A_WHILE, Bureau, DAY, Home, Slate, assert_says, linked};
use crate::objects::eventually;
use crate::sites::Site;

#[tokio::test(start_paused = true)]
async fn posts_wait_through_restarts_of_both_sides_and_run_once_in_order() -> Result<()> {
    let (_network, mut carol, mut dave, _) = linked().await?;
    let texts: Vec<_> = (0..600).map(|number| number.to_string()).collect();
    dave.node.close().await;
    let bureau = carol.bureau().await;
    try_join_all(texts.iter().map(|text| bureau.tell(text))).await?;
    // Only the posts use the saved reference now, and nobody loads their sender again.
    bureau.unlink().await?;
    carol.restart(|_| {}).await?;
    sleep(A_WHILE).await;
    dave.start().await?;
    eventually("some arrive", async || dave.bureau().await.notes().await.unwrap().len() > 1).await;
    // She has deleted none of them yet.
    carol.restart(|_| {}).await?;
    dave.assert_notes(&Vec::from_iter(texts.iter().map(|it| &**it))).await;
    assert_eq!(carol.failures().await, []);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_turn_that_is_undone_posts_nothing_and_uses_no_number() -> Result<()> {
    let (_network, carol, dave, _) = linked().await?;
    let bureau = carol.bureau().await;
    bureau.tell("one").await?;
    bureau.tell_and_panic("never").await.unwrap_err();
    bureau.tell_in_an_update("two").await?;
    assert_says(bureau.tell_once_deleted("lost").await, "not saved");
    dave.assert_notes(&["one", "two"]).await;
    assert_eq!(carol.failures().await, []);
    Ok(())
}

/// Has a post run whose receipt never reaches its sender.
async fn lose_a_receipt(carol: &Home, dave: &Home) -> Result<()> {
    carol.bureau().await.tell("first").await?;
    sleep(Duration::from_secs(1)).await;
    carol.network.mute(&dave.node, &carol.node);
    carol.bureau().await.tell("ran").await?;
    dave.assert_notes(&["first", "ran"]).await;
    carol.bureau().await.tell("late").await
}

#[tokio::test(start_paused = true)]
async fn after_a_revocation_just_the_posts_that_never_ran_come_back() -> Result<()> {
    let (network, mut carol, dave, ticket) = linked().await?;
    lose_a_receipt(&carol, &dave).await?;
    carol.node.close().await;
    dave.peer.revoke(ticket.grant_id()).await?;
    // The records of ended grants are swept meanwhile.
    sleep(Duration::from_secs(3700)).await;
    network.heal();
    carol.start().await?;
    carol.assert_notes(&["returned late"]).await;
    dave.assert_notes(&["first", "ran"]).await;
    assert_eq!(carol.failures().await, []);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn one_that_never_left_comes_back_however_long_ago_the_last_one_ran() -> Result<()> {
    for earlier in [&[][..], &["long ago"]] {
        let (network, mut carol, dave, ticket) = linked().await?;
        for text in earlier {
            carol.bureau().await.tell(*text).await?;
        }
        dave.assert_notes(earlier).await;
        [&carol, &dave].iter().for_each(|home| home.skip(100 * DAY));
        network.cut(&carol.node, &dave.node);
        carol.bureau().await.tell("unsent").await?;
        carol.node.close().await;
        dave.peer.revoke(ticket.grant_id()).await?;
        sleep(Duration::from_secs(2 * 3700)).await;
        network.heal();
        carol.start().await?;
        carol.assert_notes(&["returned unsent"]).await;
        dave.assert_notes(earlier).await;
        assert_eq!(carol.failures().await, []);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_removal_delivers_the_waiting_posts_first_or_is_refused() -> Result<()> {
    let (network, carol, dave, _) = linked().await?;
    network.cut(&carol.node, &dave.node);
    let bureau = carol.bureau().await;
    bureau.tell("one").await?;
    bureau.remind(carol.time_in(DAY), "ends with its object", true).await?;
    assert_says(carol.node.remove_peer("owner").await, "waiting (1)");
    bureau.tell("two").await?;
    network.heal();
    assert!(carol.node.remove_peer("owner").await?);
    dave.assert_notes(&["one", "two"]).await;
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_forced_removal_says_how_many_it_drops() -> Result<()> {
    let (network, carol, dave, _) = linked().await?;
    let bureau = carol.bureau().await;
    bureau.tell("delivered").await?;
    sleep(Duration::from_millis(100)).await;
    network.cut(&carol.node, &dave.node);
    bureau.tell_at(carol.time_in(DAY), "rent").await?;
    assert_says(carol.node.remove_peer("owner").await, "waiting (1)");
    bureau.remind(carol.time_in(2 * DAY), "own", true).await?;
    try_join_all(["one", "two"].map(|text| bureau.tell(text))).await?;

    let (mut listed, mut last) = (Vec::new(), None);
    while let Some(post) = carol.peer.waiting_posts(last.as_ref(), 1).await?.pop() {
        listed.push(last.insert(post).arguments[0].to::<String>()?);
    }
    assert_eq!(listed, ["rent", "own", "one", "two"]);
    assert_eq!(carol.node.remove_peer_dropping_posts("owner").await?, Some(3));
    assert_eq!(carol.node.remove_peer_dropping_posts("owner").await?, None);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_post_that_races_a_removal_arrives_if_it_was_confirmed() -> Result<()> {
    for head_start in 0..12 {
        let (network, carol, dave, _) = linked().await?;
        let bureau = carol.bureau().await;
        network.cut(&carol.node, &dave.node);
        let telling = async {
            for _ in 0..head_start {
                tokio::task::yield_now().await;
            }
            bureau.tell("one").await
        };
        let (told, removed) = tokio::join!(telling, carol.node.remove_peer("owner"));
        assert_ne!(told.is_ok(), removed.is_ok());
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn so_they_do_after_the_receiver_is_deleted() -> Result<()> {
    let (network, carol, dave, _) = linked().await?;
    lose_a_receipt(&carol, &dave).await?;
    dave.peer.delete::<Bureau>("bureau").await?;
    network.heal();
    carol.assert_notes(&["returned late"]).await;
    assert_eq!(carol.failures().await, []);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn one_whose_receipt_has_gone_is_listed_as_unknown_and_not_refunded() -> Result<()> {
    let (network, carol, dave, _) = linked().await?;
    lose_a_receipt(&carol, &dave).await?;
    dave.node.remove_peer("owner").await?;
    network.heal();
    carol.assert_notes(&["returned late"]).await;
    let failed = carol.peer.failed_posts(None, 10).await?;
    assert_eq!((failed.len(), failed[0].error.kind()), (1, ErrorKind::OutcomeUnknown));
    assert_eq!((&*failed[0].sender.key, failed[0].arguments[0].to::<String>()?), ("bureau", "ran".into()));
    assert!(carol.peer.failed_posts(failed.last(), 10).await?.is_empty());

    carol.skip(91 * DAY);
    eventually("it is forgotten", async || carol.failures().await.is_empty()).await;
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn one_that_fails_or_panics_blocks_no_other() -> Result<()> {
    let (_network, carol, dave, _) = linked().await?;
    let bureau = carol.bureau().await;
    try_join_all(["one", "fail", "panic", "two"].map(|text| bureau.tell(text))).await?;
    dave.assert_notes(&["one", "fail", "two"]).await;
    carol.assert_notes(&["returned panic"]).await;
    assert_eq!(carol.failures().await, [("note".into(), ErrorKind::Failed)]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn one_to_an_object_that_is_not_saved_comes_back() -> Result<()> {
    let (_network, carol, dave, _) = linked().await?;
    let slate = dave.peer.mint::<Slate>("slate").outright().await?;
    carol.bureau().await.link(carol.peer.open::<Bureau>(slate.ticket())).await?;
    carol.bureau().await.tell("one").await?;
    carol.assert_notes(&["returned one"]).await;
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_restored_sender_repeats_nothing_and_its_new_posts_pass_for_no_repeats() -> Result<()> {
    let (network, mut carol, dave, _) = linked().await?;
    network.cut(&carol.node, &dave.node);
    carol.bureau().await.tell("in the backup").await?;
    carol.restart(Site::copy_aside).await?;
    network.heal();
    carol.bureau().await.tell("after it").await?;
    dave.assert_notes(&["in the backup", "after it"]).await;

    carol.restart(Site::put_copy_back).await?;
    carol.bureau().await.tell("restored").await?;
    dave.assert_notes(&["in the backup", "after it", "restored"]).await;
    assert_eq!(carol.failures().await, []);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn nor_do_those_of_a_sender_that_is_put_back_to_a_snapshot_unawares() -> Result<()> {
    for restarts in [0, 6, 7] {
        let (network, mut carol, dave, _) = linked().await?;
        let share = carol.share().await?;
        network.cut(&carol.node, &dave.node);
        carol.bureau().await.tell("in the snapshot").await?;
        carol.restart(Site::take_snapshot).await?;
        carol.bureau().await.tell("after it").await?;
        for _ in 0..restarts {
            carol.restart(|_| {}).await?;
            carol.bureau().await.tell("after it").await?;
        }
        network.heal();
        let mut notes = [vec!["in the snapshot"], vec!["after it"; restarts + 1]].concat();
        dave.assert_notes(&notes).await;

        carol.restart(Site::put_snapshot_back).await?;
        // She would have closed this grant, had she noticed.
        let bureau = network.peer().await.open::<Bureau>(&share);
        try_join_all(["one", "panic", "two"].map(|text| bureau.tell(text))).await?;
        carol.restart(|_| {}).await?;
        carol.bureau().await.tell("three").await?;
        notes.extend(["one", "two", "three"]);
        dave.assert_notes(&notes).await;
        carol.assert_notes(&["returned panic"]).await;
        let forgotten = (restarts == 7).then(|| ("note".into(), ErrorKind::OutcomeUnknown));
        assert_eq!(carol.failures().await, forgotten.as_slice());
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn the_posts_of_many_restarts_are_not_forgotten_in_one_more() -> Result<()> {
    let (network, mut carol, dave, _) = linked().await?;
    network.cut(&carol.node, &dave.node);
    for _ in 0..12 {
        carol.bureau().await.tell("one").await?;
        carol.restart(|_| {}).await?;
    }
    network.heal();
    eventually("all arrive", async || dave.bureau().await.notes().await.unwrap().len() == 12).await;
    carol.restart(|_| {}).await?;
    dave.assert_notes(&["one"; 12]).await;
    assert_eq!(carol.failures().await, []);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_receivers_gap_is_listed_though_its_sender_has_restarted() -> Result<()> {
    let (_network, mut carol, mut dave, _) = linked().await?;
    carol.bureau().await.tell("kept").await?;
    dave.assert_notes(&["kept"]).await;
    dave.restart(Site::take_snapshot).await?;
    for _ in 0..2 {
        carol.bureau().await.tell("lost").await?;
        carol.restart(|_| {}).await?;
    }
    dave.assert_notes(&["kept", "lost", "lost"]).await;

    dave.restart(Site::put_snapshot_back).await?;
    carol.bureau().await.tell("next").await?;
    dave.assert_notes(&["kept", "next"]).await;
    let [gap] = &carol.peer.failed_posts(None, 10).await?[..] else { panic!("one gap is listed") };
    assert!(gap.error.message().contains("of 2 posts"), "{gap:?}");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_restored_receiver_takes_posts_once_it_is_reopened_and_its_gap_is_listed() -> Result<()> {
    let (_network, carol, mut dave, _) = linked().await?;
    carol.bureau().await.tell("kept").await?;
    dave.assert_notes(&["kept"]).await;
    dave.restart(Site::copy_aside).await?;
    carol.bureau().await.tell("lost").await?;
    dave.assert_notes(&["kept", "lost"]).await;

    dave.restart(Site::put_copy_back).await?;
    carol.bureau().await.tell("next").await?;
    dave.assert_notes(&["kept"]).await;
    dave.node.reopen_grants().await?;
    dave.assert_notes(&["kept", "next"]).await;
    assert_eq!(carol.failures().await, [(String::new(), ErrorKind::OutcomeUnknown)]);
    Ok(())
}

/// The numbers that are listed as lost, after several rounds of asking.
async fn listed_as_lost(sender: &Home) -> Result<Vec<u64>> {
    tokio::time::sleep(9 * A_WHILE).await;
    let count =
        |it: &grano::FailedPost| it.error.message().strip_suffix(" posts")?.rsplit(' ').next()?.parse().ok();
    Ok(sender.peer.failed_posts(None, 100).await?.iter().filter_map(count).collect())
}

#[tokio::test(start_paused = true)]
async fn a_gap_is_listed_once_with_no_further_post_and_though_its_sender_is_restored_too() -> Result<()> {
    for is_sender_restored in [false, true] {
        let (_network, mut carol, mut dave, _) = linked().await?;
        carol.bureau().await.tell("kept").await?;
        dave.assert_notes(&["kept"]).await;
        dave.restart(Site::copy_aside).await?;
        carol.bureau().await.tell("lost").await?;
        carol.bureau().await.tell("lost").await?;
        dave.assert_notes(&["kept", "lost", "lost"]).await;
        if is_sender_restored {
            carol.restart(Site::copy_aside).await?;
            carol.restart(Site::put_copy_back).await?;
            carol.bureau().await.tell("in a new stream").await?;
            dave.assert_notes(&["kept", "lost", "lost", "in a new stream"]).await;
        }

        dave.restart(Site::put_copy_back).await?;
        let listed = listed_as_lost(&carol).await?;
        assert_eq!(listed.iter().sum::<u64>(), if is_sender_restored { 3 } else { 2 });
        dave.node.reopen_grants().await?;
        carol.restart(|_| {}).await?;
        carol.bureau().await.tell("next").await?;
        dave.assert_notes(&["kept", "next"]).await;
        assert_eq!(listed_as_lost(&carol).await?, listed);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn so_is_that_of_a_saved_reference_which_is_newer_than_the_backup() -> Result<()> {
    let (_network, mut carol, mut dave, ticket) = linked().await?;
    dave.restart(Site::copy_aside).await?;
    let newer = grano::retry(|| carol.peer.open::<Bureau>(&ticket)).await?;
    carol.bureau().await.link(newer).await?;
    carol.bureau().await.tell("lost").await?;
    dave.assert_notes(&["lost"]).await;

    dave.restart(Site::put_copy_back).await?;
    // Her new term asks only after it has tried this one.
    carol.restart(|_| {}).await?;
    carol.bureau().await.tell("next").await?;
    carol.assert_notes(&["returned next"]).await;
    assert_eq!(listed_as_lost(&carol).await?, [1]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn however_old_that_is_and_without_a_post_that_came_back() -> Result<()> {
    for is_dropped in [false, true] {
        let (_network, mut carol, mut dave, ticket) = linked().await?;
        dave.restart(Site::copy_aside).await?;
        let bureau = carol.bureau().await;
        bureau.link(grano::retry(|| carol.peer.open::<Bureau>(&ticket)).await?).await?;
        try_join_all(["one", "panic", "two"].map(|text| bureau.tell(text))).await?;
        dave.assert_notes(&["one", "two"]).await;
        carol.assert_notes(&["returned panic"]).await;
        if is_dropped {
            bureau.unlink().await?;
            let holders = async || dave.peer.holders::<Bureau>("bureau").await.unwrap().len();
            crate::objects::eventually("it is released", async || holders().await == 1).await;
            tokio::time::sleep(A_WHILE).await;
        }
        drop(bureau);

        carol.restart(|_| {}).await?;
        carol.skip(40 * DAY);
        dave.restart(Site::put_copy_back).await?;
        assert_eq!(listed_as_lost(&carol).await?, [2]);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn receipts_that_a_receiver_had_forgotten_before_its_backup_are_no_gap() -> Result<()> {
    let (_network, carol, mut dave, ticket) = linked().await?;
    carol.bureau().await.tell("kept").await?;
    dave.assert_notes(&["kept"]).await;
    dave.peer.revoke(ticket.grant_id()).await?;
    // One sweep finds that the saved reference has ended, and the next deletes it.
    for days in [0, 40] {
        dave.restart(|_| {}).await?;
        [&carol, &dave].iter().for_each(|it| it.skip(days * DAY));
        tokio::time::sleep(DAY / 20).await;
    }
    dave.restart(Site::copy_aside).await?;
    dave.restart(Site::put_copy_back).await?;
    assert!(listed_as_lost(&carol).await?.is_empty());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn so_is_that_of_one_which_has_been_dropped_and_no_more() -> Result<()> {
    // The backup comes before the reference is made, between its two posts, or after its release.
    for (backup, lost) in [(0, &[2][..]), (1, &[1]), (2, &[])] {
        let (_network, carol, mut dave, ticket) = linked().await?;
        for step in 0..3 {
            if step == backup {
                dave.restart(Site::copy_aside).await?;
            }
            let bureau = carol.bureau().await;
            match step {
                0 => {
                    bureau.link(grano::retry(|| carol.peer.open::<Bureau>(&ticket)).await?).await?;
                    bureau.tell("one").await?;
                    dave.assert_notes(&["one"]).await;
                }
                1 => {
                    bureau.tell("two").await?;
                    bureau.unlink().await?;
                    dave.assert_notes(&["one", "two"]).await;
                    let holders = async || dave.peer.holders::<Bureau>("bureau").await.unwrap().len();
                    crate::objects::eventually("it is released", async || holders().await == 1).await;
                }
                _ => dave.restart(Site::put_copy_back).await?,
            }
        }
        assert_eq!(listed_as_lost(&carol).await?, lost);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn one_that_a_revocation_has_refunded_is_no_part_of_a_gap() -> Result<()> {
    let (_network, carol, mut dave, ticket) = linked().await?;
    dave.restart(Site::copy_aside).await?;
    carol.bureau().await.tell("lost").await?;
    dave.assert_notes(&["lost"]).await;
    dave.peer.revoke(ticket.grant_id()).await?;
    carol.bureau().await.tell("late").await?;
    carol.assert_notes(&["returned late"]).await;

    dave.restart(Site::put_copy_back).await?;
    assert_eq!(listed_as_lost(&carol).await?, [1]);
    dave.node.reopen_grants().await?;
    carol.bureau().await.tell("next").await?;
    dave.assert_notes(&["next"]).await;
    assert_eq!(listed_as_lost(&carol).await?, [1]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn nor_is_one_that_was_refunded_after_a_backup_that_has_the_revocation() -> Result<()> {
    let (_network, carol, mut dave, ticket) = linked().await?;
    carol.bureau().await.tell("kept").await?;
    dave.assert_notes(&["kept"]).await;
    dave.peer.revoke(ticket.grant_id()).await?;
    carol.bureau().await.tell("0").await?;
    carol.assert_notes(&["returned 0"]).await;
    dave.restart(Site::copy_aside).await?;

    let mut returned = vec!["returned 0"];
    for note in ["returned 1", "returned 2", "returned 3"] {
        carol.bureau().await.tell(note.trim_start_matches("returned ")).await?;
        returned.push(note);
        carol.assert_notes(&returned).await;
        dave.restart(Site::put_copy_back).await?;
        assert_eq!(listed_as_lost(&carol).await?, [0; 0]);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_second_gap_has_what_ran_after_a_revocation_was_undone_and_nothing_undelivered() -> Result<()> {
    let (_network, carol, mut dave, ticket) = linked().await?;
    dave.restart(Site::copy_aside).await?;
    dave.peer.revoke(ticket.grant_id()).await?;
    carol.bureau().await.tell("late").await?;
    carol.assert_notes(&["returned late"]).await;
    dave.restart(Site::put_copy_back).await?;
    dave.node.reopen_grants().await?;
    carol.bureau().await.tell_nonsense().await?;
    carol.bureau().await.tell("lost").await?;
    dave.assert_notes(&["lost"]).await;
    assert_eq!(listed_as_lost(&carol).await?, [0; 0]);

    dave.restart(Site::put_copy_back).await?;
    assert_eq!(listed_as_lost(&carol).await?, [1]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_gap_is_listed_once_if_the_backup_is_older_than_the_receivers_tenant() -> Result<()> {
    let (_network, mut carol, mut dave, _) = linked().await?;
    dave.restart(Site::copy_aside).await?;
    let erin = dave.node.peer("erin").await?;
    let bureau = erin.create("bureau", Bureau::default()).await?;
    let grant = erin.mint::<Bureau>("bureau").outright().await?;
    carol.bureau().await.link(grano::retry(|| carol.peer.open::<Bureau>(grant.ticket())).await?).await?;
    carol.bureau().await.tell("lost").await?;
    eventually("it arrives", async || bureau.notes().await.is_ok_and(|notes| notes == ["lost"])).await;
    dave.node.close().await;
    assert_eq!(listed_as_lost(&carol).await?, [0; 0], "silence shows nothing");

    dave.site.put_copy_back();
    dave.start().await?;
    assert_eq!(listed_as_lost(&carol).await?, [1]);
    carol.restart(|_| {}).await?;
    assert_eq!(listed_as_lost(&carol).await?, [1]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn so_it_is_if_its_saved_reference_is_old_and_past_the_quota() -> Result<()> {
    let (network, mut carol, mut dave, ticket) = linked().await?;
    let erin = Home::new(&network).await?;
    dave.restart(Site::copy_aside).await?;
    let bureau = carol.bureau().await;
    for ticket in [&ticket, &ticket, &erin.share().await?] {
        bureau.link(grano::retry(|| carol.peer.open::<Bureau>(ticket)).await?).await?;
        bureau.tell("paid").await?;
        bureau.unlink().await?;
        sleep(9 * A_WHILE).await;
    }
    dave.assert_notes(&["paid", "paid"]).await;

    carol.node.close().await;
    let quotas = grano::Quotas { saved_refs: 1, ..Default::default() };
    carol.node = network.node(carol.site.builder().quotas(quotas)).await?;
    carol.peer = carol.node.peer("owner").await?;
    carol.skip(40 * DAY);
    sleep(9 * A_WHILE).await;
    dave.restart(Site::put_copy_back).await?;
    sleep(DAY / 24).await;
    assert_eq!(listed_as_lost(&carol).await?, [1]);
    assert!(carol.peer.failed_posts(None, 1).await?[0].error.message().contains("at least"));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_waiting_post_keeps_the_guard_of_its_reference_and_a_third_nodes_gate() -> Result<()> {
    for is_guard in [true, false] {
        let (network, folder, dave, ticket) = linked().await?;
        let (mut carol, alice) = (Home::new(&network).await?, network.peer().await);
        let share = if is_guard { &carol } else { &folder }.share().await?;
        match is_guard {
            true => alice.open::<Bureau>(&share).lend(alice.open::<Bureau>(&ticket)).await?,
            false => carol.bureau().await.link(carol.peer.open::<Bureau>(&share).other()).await?,
        }
        carol.bureau().await.tell("shared").await?;
        dave.assert_notes(&["shared"]).await;
        network.cut(&carol.node, &dave.node);
        carol.bureau().await.tell("revoked").await?;
        carol.restart(|_| {}).await?;
        if is_guard { &carol } else { &folder }.peer.revoke(share.grant_id()).await?;
        network.heal();
        carol.assert_notes(&["returned revoked"]).await;
        dave.assert_notes(&["shared"]).await;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_posts_method_sees_its_grant_and_cannot_mint_for_a_share_that_it_does_not_know() -> Result<()> {
    let (network, carol, dave, ticket) = linked().await?;
    carol.bureau().await.tell("whose").await?;
    carol.bureau().await.tell("may mint").await?;
    network.peer().await.open::<Bureau>(&carol.share().await?).tell("may mint").await?;
    dave.assert_notes(&[&format!("{:?}", Some(ticket.grant_id())), "true", "false"]).await;
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn what_cannot_be_posted_is_refused_at_once() -> Result<()> {
    let (_network, carol, _dave, _) = linked().await?;
    let bureau = carol.bureau().await;
    assert_says(bureau.tell_as_a_reader().await, "`&mut self`");
    assert_says(bureau.tell("x".repeat(1 << 20)).await, "the most is");
    assert_says(bureau.post_by_name("note", vec![Value::from(bureau.clone())]).await, "only data");
    for method in ["returned", "$post", "$alarm"] {
        let call = bureau.clone().cast::<Any>().call(method, &[grano::Bytes::from(vec![0; 60]).into()]);
        assert!(call.await.unwrap_err().did_not_run());
    }
    assert!(grano::Ref::describe(&bureau).await?.methods.iter().all(|method| method.name != "returned"));
    assert_eq!(bureau.flood(500_000, false).await?, 4);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn only_so_many_wait() -> Result<()> {
    let (network, carol, dave, _) = linked().await?;
    network.cut(&carol.node, &dave.node);
    for is_timed in [false, true] {
        let mut waiting = 0;
        while let taken @ 1.. = carol.bureau().await.flood(0, is_timed).await? {
            waiting += taken;
        }
        assert_eq!(waiting, 100_000);
    }
    Ok(())
}

#[tokio::test]
async fn a_post_takes_no_write_but_its_two_turns() -> Result<()> {
    let (_network, carol, dave, _) = linked().await?;
    let writes = || [&carol, &dave].map(|home| home.node.ledger_status()[0].applied);
    let (before, began) = (writes(), tokio::time::Instant::now());
    for count in 1..=100 {
        carol.bureau().await.tell("one").await?;
        while dave.bureau().await.notes().await?.len() < count {}
    }
    let housekeeping = 2 + began.elapsed().as_secs() / 5;
    for (before, after) in before.into_iter().zip(writes()) {
        assert!(after - before <= 100 + housekeeping, "{} writes", after - before);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_timed_post_that_its_senders_deletion_cancels_is_listed() -> Result<()> {
    let (_network, carol, _dave, _) = linked().await?;
    carol.bureau().await.tell_at(carol.time_in(DAY), "rent").await?;
    carol.bureau().await.remind(carol.time_in(DAY), "its own", true).await?;
    carol.peer.delete::<Bureau>("bureau").await?;
    sleep(A_WHILE).await;
    let [failed] = &carol.peer.failed_posts(None, 10).await?[..] else { panic!("one is listed") };
    assert!(failed.error.did_not_run() && failed.arguments[0].to::<String>()? == "rent");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_gap_is_listed_after_a_third_nodes_restore_has_undone_a_revocation() -> Result<()> {
    let (network, mut folder, mut dave, _) = linked().await?;
    let (carol, share) = (Home::new(&network).await?, folder.share().await?);
    carol.bureau().await.link(carol.peer.open::<Bureau>(&share).other()).await?;
    folder.restart(Site::copy_aside).await?;
    folder.peer.revoke(share.grant_id()).await?;
    carol.bureau().await.tell("late").await?;
    carol.assert_notes(&["returned late"]).await;
    folder.restart(Site::put_copy_back).await?;
    folder.node.reopen_grants().await?;

    dave.restart(Site::copy_aside).await?;
    carol.bureau().await.tell("lost").await?;
    dave.assert_notes(&["lost"]).await;
    dave.restart(Site::put_copy_back).await?;
    assert_eq!(listed_as_lost(&carol).await?, [1]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn the_list_of_lost_posts_follows_the_receiver_from_one_backup_to_another() -> Result<()> {
    let (_network, carol, mut dave, _) = linked().await?;
    let tell = async |text: &str| {
        carol.bureau().await.tell(text).await?;
        sleep(A_WHILE).await;
        Result::<()>::Ok(())
    };
    let put_back = async |dave: &mut Home, meanwhile| {
        dave.restart(meanwhile).await?;
        dave.node.reopen_grants().await?;
        listed_as_lost(&carol).await
    };
    let put_other_back: fn(&Site) = |site| {
        site.swap_copies();
        site.put_copy_back();
    };
    tell("a").await?;
    dave.restart(Site::copy_aside).await?;
    tell("b").await?;
    dave.site.swap_copies();
    dave.restart(Site::copy_aside).await?;
    tell("c").await?;

    assert_eq!(put_back(&mut dave, put_other_back).await?, [2], "he has a");
    tell("d").await?;
    // This takes the place of the oldest backup.
    std::fs::remove_dir_all(dave.site.data().with_file_name("copy")).unwrap();
    dave.restart(Site::copy_aside).await?;
    assert_eq!(listed_as_lost(&carol).await?, [2], "he has a and d");
    assert_eq!(put_back(&mut dave, put_other_back).await?, [1, 1], "he has a and b");
    assert_eq!(put_back(&mut dave, put_other_back).await?, [1, 1], "he has a and d again");
    dave.assert_notes(&["a", "d"]).await;
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_backup_shows_a_loss_whose_verdict_its_sender_has_never_heard() -> Result<()> {
    let (network, carol, mut dave, _) = linked().await?;
    dave.restart(Site::copy_aside).await?;
    carol.bureau().await.tell("first").await?;
    dave.assert_notes(&["first"]).await;
    dave.site.swap_copies();
    dave.restart(Site::copy_aside).await?;

    dave.site.swap_copies();
    dave.restart(Site::put_copy_back).await?;
    dave.node.reopen_grants().await?;
    assert_eq!(listed_as_lost(&carol).await?, [1]);
    // This makes a link and opens the saved reference, which both outlast the cut for a while.
    let _opened = carol.bureau().await.other().await?;
    sleep(Duration::from_secs(1)).await;
    network.mute(&dave.node, &carol.node);
    carol.bureau().await.tell("second").await?;
    sleep(Duration::from_secs(2)).await;
    assert_eq!(dave.bureau().await.notes().await?, ["second"]);

    dave.restart(|site| {
        std::fs::remove_dir_all(site.data().with_file_name("copy")).unwrap();
        site.copy_aside();
        site.swap_copies();
        site.put_copy_back();
    })
    .await?;
    network.heal();
    dave.node.reopen_grants().await?;
    dave.assert_notes(&["first", "second"]).await;
    assert_eq!(listed_as_lost(&carol).await?, [0; 0]);

    dave.site.swap_copies();
    dave.restart(Site::put_copy_back).await?;
    dave.node.reopen_grants().await?;
    assert_eq!(listed_as_lost(&carol).await?, [1]);
    dave.assert_notes(&["second"]).await;
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn an_entry_goes_with_a_later_backup_though_its_sender_has_been_restored_since() -> Result<()> {
    let (_network, mut carol, mut dave, _) = linked().await?;
    dave.restart(Site::copy_aside).await?;
    carol.bureau().await.tell("paid").await?;
    dave.assert_notes(&["paid"]).await;
    dave.site.swap_copies();
    dave.restart(Site::copy_aside).await?;
    for expected in [&[1][..], &[]] {
        dave.site.swap_copies();
        dave.restart(Site::put_copy_back).await?;
        assert_eq!(listed_as_lost(&carol).await?, expected);
        if !expected.is_empty() {
            carol.restart(Site::copy_aside).await?;
            carol.restart(Site::put_copy_back).await?;
            carol.node.reopen_grants().await?;
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn posts_that_a_later_backup_brings_back_are_no_longer_listed() -> Result<()> {
    let (_network, carol, mut dave, _) = linked().await?;
    dave.restart(Site::copy_aside).await?;
    carol.bureau().await.tell("paid").await?;
    dave.assert_notes(&["paid"]).await;
    dave.site.swap_copies();
    dave.restart(Site::copy_aside).await?;
    for expected in [&[1][..], &[], &[1], &[]] {
        dave.site.swap_copies();
        dave.restart(Site::put_copy_back).await?;
        assert_eq!(listed_as_lost(&carol).await?, expected);
    }
    Ok(())
}
