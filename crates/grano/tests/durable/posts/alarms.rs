//! Posts that have a time.

use std::time::Duration;

use futures_util::future::try_join_all;
use grano::{CallKey, ErrorKind, Result};
use tokio::time::sleep;

use super::{A_WHILE, Bureau, DAY, assert_says, linked};
use crate::objects::eventually;
use crate::sites::{Cluster, Site};

#[tokio::test(start_paused = true)]
async fn alarms_ring_in_order_of_time_though_nobody_opens_their_object() -> Result<()> {
    let (_network, mut carol, dave, _) = linked().await?;
    let (bureau, now) = (carol.bureau().await, carol.time_in(Duration::ZERO));
    for (days, text) in [(9, "fourth"), (2, "second"), (2, "third"), (1, "first")] {
        bureau.tell_at(now + days * DAY, text).await?;
    }
    bureau.unlink().await?;
    carol.restart(|_| {}).await?;
    dave.assert_notes(&[]).await;
    carol.skip(3 * DAY);
    dave.assert_notes(&["first", "second", "third"]).await;
    carol.skip(7 * DAY);
    dave.assert_notes(&["first", "second", "third", "fourth"]).await;
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn an_alarm_is_never_early_and_hardly_late() -> Result<()> {
    let (_network, carol, ..) = linked().await?;
    let bureau = carol.bureau().await;
    bureau.remind(carol.time_in(DAY), "later", false).await?;
    bureau.remind(carol.time_in(Duration::from_secs(10)), "now", false).await?;
    sleep(Duration::from_secs(9)).await;
    assert!(bureau.notes().await?.is_empty());
    sleep(Duration::from_secs(2)).await;
    assert_eq!(bureau.notes().await?, ["now"]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn an_alarm_ends_with_its_callers_access_in_any_ledger_unless_it_is_outright() -> Result<()> {
    for is_through_a_folder in [false, true] {
        let (network, mut carol, mut dave, _) = linked().await?;
        let (alice, share) =
            (network.peer().await, if is_through_a_folder { &carol } else { &dave }.share().await?);
        let bureau = alice.open::<Bureau>(&share);
        let bureau = if is_through_a_folder { bureau.other() } else { bureau };
        bureau.tick().await?;
        bureau.remind(dave.time_in(5 * DAY), "hers", false).await?;
        bureau.remind(dave.time_in(6 * DAY), "outright", true).await?;
        carol.restart(|_| {}).await?;
        dave.restart(|_| {}).await?;
        dave.skip(DAY + A_WHILE);
        dave.assert_notes(&["tick", "tick"]).await;

        if is_through_a_folder { &carol } else { &dave }.peer.revoke(share.grant_id()).await?;
        dave.skip(2 * DAY);
        dave.assert_notes(&["tick", "tick", "returned tick"]).await;
        dave.skip(2 * DAY);
        dave.assert_notes(&["tick", "tick", "returned tick", "returned hers"]).await;
        dave.skip(2 * DAY);
        dave.assert_notes(&["tick", "tick", "returned tick", "returned hers", "outright"]).await;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn so_does_a_timed_post_to_another_object() -> Result<()> {
    let (network, carol, dave, _) = linked().await?;
    let share = carol.share().await?;
    network.peer().await.open::<Bureau>(&share).tell_at(carol.time_in(DAY), "rent").await?;
    carol.peer.revoke(share.grant_id()).await?;
    carol.skip(2 * DAY);
    carol.assert_notes(&["returned rent"]).await;
    dave.assert_notes(&[]).await;

    let (in_memory, _revoker) = carol.bureau().await.revocable()?;
    assert_says(in_memory.tell_at(carol.time_in(DAY), "rent").await, "only in memory");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_revoked_guests_alarms_make_room_and_no_others_do() -> Result<()> {
    let (network, carol, ..) = linked().await?;
    let (guest, shares) = (network.peer().await, [carol.share().await?, carol.share().await?]);
    for (share, text) in shares.iter().zip(["revoked", "standing"]) {
        guest.open::<Bureau>(share).remind(carol.time_in(9999 * DAY), text, false).await?;
    }
    while carol.bureau().await.flood(0, true).await? > 0 {}
    let remind = async || carol.bureau().await.remind(carol.time_in(DAY), "own", true).await;
    assert_says(remind().await, "such posts waiting");

    carol.peer.revoke(shares[0].grant_id()).await?;
    eventually("there is room", async || remind().await.is_ok()).await;
    carol.assert_notes(&["returned revoked"]).await;
    assert_says(remind().await, "such posts waiting");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn one_whose_sharer_is_away_waits_and_so_do_later_ones() -> Result<()> {
    let (network, carol, dave, _) = linked().await?;
    let bureau = network.peer().await.open::<Bureau>(&carol.share().await?).other();
    bureau.remind(dave.time_in(DAY), "shared", false).await?;
    bureau.remind(dave.time_in(2 * DAY), "outright", true).await?;
    network.cut(&carol.node, &dave.node);
    sleep(A_WHILE).await;
    dave.skip(3 * DAY);
    sleep(Duration::from_secs(3)).await;
    sleep(3 * A_WHILE).await;
    assert_eq!(dave.bureau().await.notes().await?, [""; 0]);
    network.heal();
    dave.assert_notes(&["shared", "outright"]).await;
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn one_that_is_set_while_its_sharer_is_silent_lasts_as_long_as_her_share() -> Result<()> {
    for is_revoked in [false, true] {
        let (network, mut carol, dave, _) = linked().await?;
        let share = carol.share().await?;
        let bureau = network.peer().await.open::<Bureau>(&share).other();
        bureau.notes().await?;
        network.cut(&carol.node, &dave.node);
        bureau.remind(dave.time_in(DAY), "shared", false).await?;
        sleep(A_WHILE).await;
        // She forgets what she had called the gate.
        carol.restart(|_| {}).await?;
        if is_revoked {
            carol.peer.revoke(share.grant_id()).await?;
        }
        network.heal();
        dave.skip(2 * DAY);
        dave.assert_notes(&[if is_revoked { "returned shared" } else { "shared" }]).await;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_keys_alarm_rings_once_though_its_sharer_is_silent() -> Result<()> {
    // The ballast makes a save of several writes.
    for (is_away, ballast) in [(false, 0u32), (true, 0), (true, 3)] {
        let (network, carol, mut dave, _) = linked().await?;
        let (alice, share) = (network.peer().await, carol.share().await?);
        let (key, time) = (CallKey::new("reminder"), dave.time_in(DAY));
        let bureau = alice.open::<Bureau>(&share).other();
        bureau.notes().await?;
        if is_away {
            network.cut(&carol.node, &dave.node);
        }
        let remind = || bureau.remind_once(&key, time, ballast);
        tokio::try_join!(remind(), remind())?;
        network.heal();
        remind().await?;

        dave.restart(|_| {}).await?;
        sleep(A_WHILE).await;
        alice.open::<Bureau>(&share).other().remind_once(&key, time, ballast).await?;
        assert_eq!(dave.peer.waiting_posts(None, 9).await?.len(), 1);
        dave.skip(2 * DAY);
        eventually("it rings", async || dave.peer.waiting_posts(None, 9).await.unwrap().is_empty()).await;
        assert_eq!(dave.bureau().await.notes().await?[ballast as usize..], ["once"]);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn one_whose_change_cannot_be_saved_blocks_no_other() -> Result<()> {
    let (_network, carol, ..) = linked().await?;
    let (bureau, time) = (carol.bureau().await, carol.time_in(DAY));
    try_join_all(["one", "too large", "two"].map(|text| bureau.remind(time, text, false))).await?;
    carol.skip(2 * DAY);
    sleep(A_WHILE).await;
    let mut notes = carol.bureau().await.notes().await?;
    notes.sort();
    assert_eq!(notes, ["one", "returned too large", "two"]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn one_that_fails_panics_or_is_invalid_blocks_no_other() -> Result<()> {
    let (_network, carol, ..) = linked().await?;
    let (bureau, time) = (carol.bureau().await, carol.time_in(DAY));
    try_join_all(["one", "fail", "panic", "two"].map(|text| bureau.remind(time, text, false))).await?;
    bureau.post_by_name("remind_once", vec!["".into(), grano::Value::of(&time)?, 0.into()]).await?;
    carol.skip(2 * DAY);
    sleep(A_WHILE).await;
    let (returned, rung): (Vec<_>, Vec<_>) =
        bureau.notes().await?.into_iter().partition(|it| it.contains(' '));
    assert_eq!((returned.join(", "), rung.join(", ")), ("returned panic".into(), "one, fail, two".into()));
    assert_eq!(
        carol.failures().await,
        [("remind_once".into(), ErrorKind::Invalid), ("note".into(), ErrorKind::Failed)]
    );
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn deleting_a_sender_cancels_its_alarms_and_not_what_it_has_sent() -> Result<()> {
    let (network, carol, dave, _) = linked().await?;
    network.cut(&carol.node, &dave.node);
    carol.bureau().await.tell("sent").await?;
    carol.bureau().await.tell_at(carol.time_in(DAY), "cancelled").await?;
    carol.peer.delete::<Bureau>("bureau").await?;
    carol.skip(2 * DAY);
    network.heal();
    dave.assert_notes(&["sent"]).await;
    Ok(())
}

#[tokio::test]
async fn an_endless_chain_of_posts_to_itself_keeps_no_alarm_from_ringing() -> Result<()> {
    let (_network, carol, ..) = linked().await?;
    let bureau = carol.bureau().await;
    try_join_all((0..300).map(|_| bureau.spin())).await?;
    bureau.remind(carol.time_in(Duration::from_millis(500)), "rung", false).await?;
    eventually("it rings", async || bureau.notes().await.unwrap() == ["rung"]).await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn alarms_ring_once_while_their_ledger_moves_away_and_back() -> Result<()> {
    let cluster = Cluster::in_memory(true).await;
    let carol = cluster.carol().await;
    let (bureau, now) = (carol.create("bureau", Bureau::default()).await?, cluster.network().date(&carol));
    let ticket = carol.mint::<Bureau>("bureau").outright().await?.into_ticket();
    let remind =
        |number: u32| bureau.remind(now + number * Duration::from_millis(30), number.to_string(), false);
    try_join_all((0..300).map(remind)).await?;
    let notes = async || cluster.alice.open::<Bureau>(&ticket).notes().await.unwrap_or_default();

    eventually("some ring at home", async || notes().await.len() >= 30).await;
    cluster.node(0).drain().await?;
    eventually("some ring at the keeper", async || notes().await.len() >= 150).await;
    cluster.node(0).undrain();
    cluster.await_home().await;
    eventually("all have rung", async || notes().await.last().is_some_and(|it| it == "299")).await;
    assert_eq!(notes().await, Vec::from_iter((0..300).map(|number| number.to_string())));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn none_of_its_callers_passes_one_whose_sharer_is_silent() -> Result<()> {
    for outage in [A_WHILE, 3 * A_WHILE] {
        let (network, carol, dave, _) = linked().await?;
        let time = dave.time_in(DAY);
        network.peer().await.open::<Bureau>(&carol.share().await?).other().book(time).await?;
        dave.bureau().await.remind(time + Duration::from_secs(2), "other", true).await?;
        network.cut(&carol.node, &dave.node);
        sleep(A_WHILE).await;
        network.set_date(&dave.node, time);
        sleep(outage).await;
        network.heal();
        dave.assert_notes(&["other", "unlock", "lock"]).await;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_hosts_revocation_ends_the_wait_for_a_silent_sharer() -> Result<()> {
    let (network, carol, dave, carols) = linked().await?;
    network.peer().await.open::<Bureau>(&carol.share().await?).other().book(dave.time_in(DAY)).await?;
    network.cut(&carol.node, &dave.node);
    sleep(A_WHILE).await;
    dave.skip(2 * DAY);
    dave.assert_notes(&[]).await;
    dave.peer.revoke(carols.grant_id()).await?;
    sleep(3 * A_WHILE).await;
    let mut notes = dave.bureau().await.notes().await?;
    notes.sort();
    assert_eq!(notes, ["lock", "returned unlock"]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_timed_post_that_waits_for_its_receiver_still_ends_with_its_callers_access() -> Result<()> {
    let (network, mut carol, dave, _) = linked().await?;
    let (guest, shares) = (network.peer().await, [carol.share().await?, carol.share().await?]);
    for (share, text) in shares.iter().zip(["revoked", "standing"]) {
        guest.open::<Bureau>(share).tell_at(carol.time_in(DAY), text).await?;
    }
    network.cut(&carol.node, &dave.node);
    carol.skip(2 * DAY);
    let are_due =
        async || carol.peer.waiting_posts(None, 9).await.unwrap().iter().all(|it| it.time.is_none());
    eventually("both are due", are_due).await;
    carol.bureau().await.tell("own").await?;
    carol.restart(|_| {}).await?;
    carol.peer.revoke(shares[0].grant_id()).await?;
    network.heal();
    dave.assert_notes(&["standing", "own"]).await;
    carol.assert_notes(&["returned revoked"]).await;
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn one_rings_though_its_sharer_has_moved_before_its_host_could_ask_her_anything() -> Result<()> {
    let (network, carol, dave, _) = linked().await?;
    let new_home = network.node(super::register(grano::Node::builder().temporary())).await?;
    let nodes = [&carol.node, &new_home];
    let fleet = grano::Fleet { seeds: nodes.map(grano::Node::contact).into(), nodes: Vec::new() };
    nodes.iter().for_each(|node| node.set_fleet(fleet.clone()));
    let bureau = network.peer().await.open::<Bureau>(&carol.share().await?).other();
    bureau.notes().await?;

    network.cut(&carol.node, &dave.node);
    let setting = bureau.remind(dave.time_in(DAY), "shared", false);
    tokio::try_join!(setting, carol.node.move_peer(&carol.peer, new_home.key()))?;
    network.heal();
    dave.skip(2 * DAY);
    dave.assert_notes(&["shared"]).await;
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_grant_that_is_left_closed_holds_up_no_other_alarms_or_posts() -> Result<()> {
    let (network, mut carol, dave, _) = linked().await?;
    let guests = network.peer().await.open::<Bureau>(&carol.share().await?).await?;
    guests.tell_at(carol.time_in(DAY), "closed").await?;
    guests.remind(carol.time_in(3 * DAY), "never", false).await?;
    guests.remind(carol.time_in(4 * DAY), "outright", true).await?;
    network.cut(&carol.node, &dave.node);
    carol.skip(2 * DAY);
    let is_due = async || carol.peer.waiting_posts(None, 9).await.unwrap().iter().any(|it| it.time.is_none());
    eventually("the post is due", is_due).await;
    carol.restart(Site::copy_aside).await?;
    carol.share().await?;
    carol.restart(Site::put_copy_back).await?;
    network.heal();

    carol.share().await?;
    carol.bureau().await.tell("own").await?;
    sleep(3 * A_WHILE).await;
    dave.assert_notes(&["own"]).await;
    carol.skip(5 * DAY);
    sleep(3 * A_WHILE).await;
    carol.assert_notes(&["returned closed", "outright", "returned never"]).await;
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_due_post_outlasts_its_senders_deletion_unless_its_caller_is_revoked_or_expires() -> Result<()> {
    for restarts in [false, true] {
        let (network, mut carol, dave, _) = linked().await?;
        let brief = carol.peer.mint::<Bureau>("bureau").outright().expires_in(3 * DAY).await?.into_ticket();
        let shares = [carol.share().await?, carol.share().await?, brief, carol.share().await?];
        let guest = network.peer().await;
        for (share, text) in shares.iter().zip(["before", "after", "expired", "standing"]) {
            guest.open::<Bureau>(share).tell_at(carol.time_in(DAY), text).await?;
        }
        network.cut(&carol.node, &dave.node);
        carol.skip(2 * DAY);
        let are_due =
            async || carol.peer.waiting_posts(None, 9).await.unwrap().iter().all(|it| it.time.is_none());
        eventually("all are due", are_due).await;
        carol.peer.revoke(shares[0].grant_id()).await?;
        carol.peer.delete::<Bureau>("bureau").await?;
        carol.peer.revoke(shares[1].grant_id()).await?;
        if restarts {
            carol.restart(|_| {}).await?;
        }
        carol.skip(4 * DAY);
        // Long enough for a sweep of dead grants.
        sleep(DAY / 20).await;
        network.heal();
        sleep(3 * A_WHILE).await;
        dave.assert_notes(&["standing"]).await;
        assert_eq!(carol.failures().await.len(), 3);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn so_does_one_that_is_on_its_way_at_the_deletion() -> Result<()> {
    let (network, carol, dave, _) = linked().await?;
    let guests = network.peer().await.open::<Bureau>(&carol.share().await?).await?;
    guests.tell("first").await?;
    guests.tell_at(carol.time_in(Duration::from_secs(1)), "due").await?;
    sleep(Duration::from_millis(500)).await;
    network.cut(&carol.node, &dave.node);
    sleep(Duration::from_secs(1)).await;
    let healing = async {
        sleep(Duration::from_secs(1)).await;
        network.heal();
    };
    tokio::join!(carol.peer.delete::<Bureau>("bureau"), healing).0?;
    dave.assert_notes(&["first", "due"]).await;
    assert_eq!(carol.failures().await, []);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn one_that_a_later_alarm_has_passed_comes_back_and_does_not_ring_when_it_is_reopened() -> Result<()> {
    let (network, mut carol, _dave, _) = linked().await?;
    let (hers, his, guest) = (carol.share().await?, carol.share().await?, network.peer().await);
    guest.open::<Bureau>(&hers).remind(carol.time_in(DAY), "first", false).await?;
    guest.open::<Bureau>(&hers).remind(carol.time_in(2 * DAY), "second", true).await?;
    guest.open::<Bureau>(&his).remind(carol.time_in(2 * DAY), "his", false).await?;
    guest.open::<Bureau>(&hers).remind(carol.time_in(3 * DAY), "third", false).await?;
    carol.restart(Site::copy_aside).await?;
    carol.share().await?;
    carol.restart(Site::put_copy_back).await?;
    carol.skip(4 * DAY);

    carol.peer.reopen(his.grant_id()).await?;
    sleep(6 * A_WHILE).await;
    carol.peer.reopen(hers.grant_id()).await?;
    carol.assert_notes(&["his", "second", "returned first", "third"]).await;
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_timed_post_that_was_due_before_its_senders_restore_is_neither_repeated_nor_refunded() -> Result<()>
{
    for is_revoked in [false, true] {
        let (_network, mut carol, dave, ticket) = linked().await?;
        carol.bureau().await.tell_at(carol.time_in(10 * A_WHILE), "rent").await?;
        carol.bureau().await.tell_at(carol.time_in(30 * A_WHILE), "next rent").await?;
        carol.restart(Site::copy_aside).await?;
        sleep(10 * A_WHILE).await;
        dave.assert_notes(&["rent"]).await;
        if is_revoked {
            dave.peer.revoke(ticket.grant_id()).await?;
        }

        carol.restart(Site::put_copy_back).await?;
        carol.node.reopen_grants().await?;
        carol.bureau().await.tell_at(std::time::UNIX_EPOCH, "overdue").await?;
        sleep(A_WHILE).await;
        // The next falls due while she is down, which is no reason for doubt.
        carol.node.close().await;
        sleep(20 * A_WHILE).await;
        carol.start().await?;
        if is_revoked {
            carol.assert_notes(&["returned overdue", "returned next rent"]).await;
        } else {
            dave.assert_notes(&["rent", "overdue", "next rent"]).await;
        }
        assert_eq!(carol.failures().await, [("note".to_owned(), ErrorKind::OutcomeUnknown)]);
    }
    Ok(())
}
