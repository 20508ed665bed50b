//! A ledger's first start, and the time before its keepers have joined.

use grano::testing::give;
use grano::{Fleet, Result, Ticket};
use tokio::time::sleep;

use super::SECOND;
use super::yard::{Files, Yard};
use crate::objects::{Cabinet, Shelf, eventually};

/// The real keepers are silent at first, so only a wait for them can pass.
#[tokio::test(start_paused = true)]
async fn an_empty_home_founds_no_ledger_with_former_keepers_that_never_heard_of_their_successors()
-> Result<()> {
    let mut it = Yard::running(1, 5).await;
    let (alice, ticket, first) = (it.network.peer().await, it.furnish(0).await?, it.files(0));
    assert_eq!(alice.open::<Shelf>(&ticket).bump().await?, 1);
    for (old, new) in [(1, 3), (2, 4)] {
        it.lose(old).await;
        it.node(0).replace_keeper(it.key(old), it.contact(new)).await?;
    }
    it.lose(0).await;
    it.edit(0, |files| *files = first);
    for real in 3..5 {
        it.kill(real).await;
    }
    for node in 0..3 {
        it.start(node).await;
    }
    sleep(60 * SECOND).await;
    assert!(!it.node(0).ledger_status()[0].is_serving, "it has founded an empty ledger");

    for real in 3..5 {
        it.start(real).await;
    }
    eventually("it has caught up", async || it.is_whole(0)).await;
    assert_eq!(alice.open::<Shelf>(&ticket).bump().await?, 2);
    Ok(())
}

/// A fleet of three grows by two, which take the places of the first node's keepers. The three are then lost, with the
/// shelf at 1. Returns their first files too.
async fn renewed() -> Result<(Yard, Ticket, Vec<Files>)> {
    let mut it = Yard::running(1, 3).await;
    let (ticket, first) = (it.furnish(0).await?, Vec::from_iter((0..3).map(|node| it.files(node))));
    it.copy_aside(0).await;
    eventually("it serves", async || it.is_whole(0)).await;
    for _ in 0..2 {
        let new = it.plan_another(0, [0, 1]);
        it.node(0).add_node(it.contact(new)).await?;
        let fleet = it.files(0).fleet;
        it.edit(new, |files| files.fleet = fleet);
        it.start(new).await;
        eventually("it serves", async || it.is_whole(new)).await;
    }
    for (old, new) in [(1, 3), (2, 4)] {
        it.lose(old).await;
        it.node(0).replace_keeper(it.key(old), it.contact(new)).await?;
    }
    assert_eq!(it.network.peer().await.open::<Shelf>(&ticket).bump().await?, 1);
    it.lose(0).await;
    sleep(30 * SECOND).await;
    Ok((it, ticket, first))
}

#[tokio::test(start_paused = true)]
async fn no_force_deposes_keepers_that_the_homes_old_folder_does_not_list() -> Result<()> {
    for has_records in [false, true] {
        let (mut it, _, first) = renewed().await?;
        it.edit(0, |files| *files = first[0].clone());
        if has_records {
            it.put_back(0);
        }
        it.start(0).await;
        let refusal = it.node(0).force_ledger(it.key(0)).await.expect_err("it was forced");
        assert!(
            [3, 4].iter().all(|&node| refusal.message().contains(&it.key(node).to_string())),
            "{refusal}"
        );
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn nor_does_a_start_with_its_former_keepers() -> Result<()> {
    for has_records in [false, true] {
        let (mut it, ticket, first) = renewed().await?;
        if has_records {
            it.put_back(0);
        }
        for (node, first) in first.into_iter().enumerate() {
            it.edit(node, |files| *files = first);
            it.start(node).await;
        }
        eventually("it serves", async || it.is_whole(0)).await;
        assert_eq!(it.keepers(0), [3, 4].into());
        assert_eq!(it.network.peer().await.open::<Shelf>(&ticket).bump().await?, 2);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_home_with_no_fleet_file_does_not_take_that_for_an_answer() -> Result<()> {
    let (mut it, _, first) = renewed().await?;
    for real in 3..5 {
        it.kill(real).await;
    }
    for (node, first) in first.into_iter().enumerate() {
        it.edit(node, |files| *files = Files { lacks_fleet: node == 0, ..first });
        it.start(node).await;
    }
    sleep(60 * SECOND).await;
    let own = it.node(0).ledger_status().swap_remove(0);
    assert!(!own.is_serving && own.phase.contains("fleet file"), "{own:?}");
    let refusal = it.node(0).force_ledger(it.key(0)).await.expect_err("it was forced");
    assert!(refusal.message().contains("fleet file"), "{refusal}");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_new_fleet_serves_without_one_of_its_nodes_and_names_those_that_it_waits_for() {
    let mut it = Yard::plan(1, 5).await;
    for node in 0..3 {
        it.start(node).await;
    }
    sleep(10 * SECOND).await;
    let phase = it.node(0).ledger_status().swap_remove(0).phase;
    assert!([3, 4].iter().all(|&node| phase.contains(&it.key(node).to_string()[..8])), "{phase}");
    it.start(3).await;
    eventually("it serves", async || it.is_whole(0) && it.is_whole(1)).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_that_was_just_added_waits_for_no_dead_one() -> Result<()> {
    let mut it = Yard::running(1, 7).await;
    for dead in [3, 6] {
        it.kill(dead).await;
    }
    let new = it.plan_another(0, [0, 1]);
    it.node(0).add_node(it.contact(new)).await?;
    let fleet = it.files(0).fleet;
    it.edit(new, |files| files.fleet = fleet);
    for keeper in 0..2 {
        it.node(0).engage_keeper(it.contact(keeper), it.contact(new)).await?;
    }
    it.start(new).await;
    eventually("it serves", async || it.is_whole(new)).await;
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn an_object_in_hand_gets_no_plain_holders_while_its_keepers_have_yet_to_join() -> Result<()> {
    let mut it = Yard::plan(1, 3).await;
    let kept = it.files(0);
    it.edit(0, |files| (files.keepers, files.fleet) = (Vec::new(), Fleet::default()));
    it.start(0).await;
    it.node(0).peer("carol").await?;
    it.kill(0).await;
    it.edit(0, |files| *files = kept);
    for keeper in 1..3 {
        it.start(keeper).await;
        it.network.set_sync_time(it.node(keeper), 20 * SECOND);
    }
    it.start(0).await;

    let (alice, carol) = (it.network.peer().await, it.node(0).peer("carol").await?);
    assert_eq!(it.keepers(0), [].into());
    let cabinet = carol.host(Cabinet);
    let _held = give(&carol, &cabinet, &alice).await?;
    let refusal = carol.mint_for(&cabinet, "it").outright().await.unwrap_err();
    assert!(refusal.message().contains("two instances"), "{refusal}");
    Ok(())
}
