//! A node retires only once no ledger needs it, and none takes it on afterwards.

use std::time::Duration;

use grano::{Fleet, Node, Result};
use tokio::time::sleep;

use super::SECOND;
use super::yard::Yard;
use crate::objects::{Shelf, eventually};

#[track_caller]
fn assert_needed(outcome: Result<()>) {
    let refusal = outcome.expect_err("it has retired");
    assert!(refusal.message().contains("cannot do without it"), "{refusal}");
}

async fn retire_first_keepers(it: &mut Yard) -> Result<()> {
    for (keeper, heir) in [(1, 3), (2, 4)] {
        it.retire(keeper, &[heir]).await?;
        it.lose(keeper).await;
    }
    assert_eq!(it.keepers(0), [3, 4].into());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_home_that_is_rebuilt_from_its_first_folder_lets_no_keeper_go() -> Result<()> {
    let mut it = Yard::running(1, 7).await;
    let first = it.files(0);
    retire_first_keepers(&mut it).await?;
    it.lose(0).await;
    it.edit(0, |files| *files = first);
    it.start(0).await;
    // It can neither catch up nor know that it has to.
    it.network.cut(it.node(0), it.node(4));
    sleep(5 * SECOND).await;
    assert_needed(it.retire(3, &[]).await);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_home_with_old_records_saves_no_old_keepers() -> Result<()> {
    let mut it = Yard::running(1, 6).await;
    it.copy_aside(0).await;
    eventually("it serves", async || it.is_whole(0)).await;
    retire_first_keepers(&mut it).await?;
    it.lose(0).await;
    it.put_back(0);
    it.kill(4).await;
    it.start(0).await;
    sleep(10 * SECOND).await;
    assert_eq!(it.indices(&it.files(0).keepers), [3, 4].into());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_home_outside_the_fleet_must_agree_too() -> Result<()> {
    let mut it = Yard::plan(1, 6).await;
    (1..6).for_each(|node| it.edit(node, |files| _ = files.fleet.seeds.remove(0)));
    it.edit(0, |files| files.fleet = Fleet::default());
    it.edit(3, |files| files.keeps_for.push(it.contact(0)));
    it.start_all().await;
    assert_needed(it.retire(1, &[]).await);
    it.node(0).replace_keeper(it.key(1), it.contact(3)).await?;
    it.kill(0).await;
    assert_needed(it.retire(1, &[]).await);
    it.start(0).await;
    eventually("it serves", async || it.is_whole(0)).await;
    it.retire(1, &[]).await
}

#[tokio::test(start_paused = true)]
async fn no_node_becomes_a_keeper_while_it_retires() -> Result<()> {
    for gap in [0, 2, 5, 10, 20, 50, 100] {
        let it = Yard::running(gap, 6).await;
        let later = async {
            sleep(Duration::from_millis(gap)).await;
            it.retire(3, &[]).await
        };
        let (_, retired) = tokio::join!(it.node(0).replace_keeper(it.key(1), it.contact(3)), later);
        assert!(retired.is_err() || !it.keepers(0).contains(&3), "after {gap} ms");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_retired_spare_does_not_step_in() -> Result<()> {
    let mut it = Yard::plan(1, 6).await;
    it.edit(0, |files| files.spares = it.contacts([3, 4]));
    it.start_all().await;
    it.retire(3, &[]).await?;
    it.kill(1).await;
    eventually("a spare steps in", async || !it.keepers(0).contains(&1)).await;
    assert_eq!(it.keepers(0), [2, 4].into());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_crash_in_a_change_of_keepers_leaves_two_saved() -> Result<()> {
    let mut it = Yard::running(1, 5).await;
    (0..5).for_each(|node| it.network.set_sync_time(it.node(node), SECOND / 3));
    let (leaving, key, heir) = (it.node(1).clone(), it.key(1), it.key(3));
    let first = tokio::spawn(async move { leaving.retire_node(key, &[heir]).await });
    eventually("the change has begun", async || it.keepers(0).len() == 3).await;
    sleep(SECOND / 2).await;
    it.kill(0).await;
    it.start(0).await;
    drop(first.await);
    eventually("it retires", async || it.retire(1, &[3]).await.is_ok()).await;
    eventually("they are saved", async || it.indices(&it.files(0).keepers) == [2, 3].into()).await;
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_repeated_retirement_waits_for_the_heirs_copy() -> Result<()> {
    let mut it = Yard::running(1, 5).await;
    it.furnish(0).await?;
    let (home, old, new) = (it.node(0).clone(), it.key(1), it.contact(3));
    it.node(0).engage_keeper(new.clone(), it.contact(0)).await?;
    sleep(2 * SECOND).await;
    let changing = tokio::spawn(async move { home.replace_keeper(old, new).await });
    while !it.keepers(0).contains(&3) {
        sleep(Duration::from_millis(1)).await;
    }
    it.network.cut(it.node(0), it.node(3));
    eventually("the others have agreed", async || it.keepers(0) == [2, 3].into()).await;
    changing.abort();
    it.kill(0).await;
    it.network.set_sync_time(it.node(3), Duration::MAX);
    it.start(0).await;
    eventually("it serves", async || it.node(0).ledger_status()[0].is_serving).await;
    let refusal = it.retire(1, &[]).await.expect_err("it has retired");
    assert!(refusal.message().contains("no full copy"), "{refusal}");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_home_comes_back_though_the_keeper_that_could_vouch_for_it_was_lost_and_retired() -> Result<()> {
    let mut it = Yard::running(1, 6).await;
    // No other ledger has both the nodes that will be down.
    it.node(5).replace_keeper(it.key(0), it.contact(3)).await?;
    let (ticket, alice) = (it.furnish(0).await?, it.network.peer().await);
    it.network.cut(it.node(0), it.node(2));
    assert_eq!(alice.open::<Shelf>(&ticket).bump().await?, 1);
    sleep(SECOND).await;
    // A stop leaves its word with the keeper that it has heard from last.
    it.nodes[0].take().unwrap().close().await;
    it.lose(1).await;
    let serves = |node: &&Node| {
        node.ledger_status().iter().any(|ledger| ledger.home == it.key(1) && ledger.is_serving)
    };
    let stand_in = || it.nodes.iter().flatten().find(serves);
    eventually("a keeper stands in", async || stand_in().is_some()).await;
    stand_in().unwrap().retire_node(it.key(1), &[]).await?;

    it.start(0).await;
    eventually("it has replaced that keeper", async || it.is_whole(0) && !it.keepers(0).contains(&1)).await;
    assert_eq!(alice.open::<Shelf>(&ticket).bump().await?, 2);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_rolled_back_home_does_not_go_on_beside_a_former_keeper_and_a_retired_one() -> Result<()> {
    let mut it = Yard::running(1, 7).await;
    let (ticket, alice, first) = (it.furnish(0).await?, it.network.peer().await, it.files(0));
    it.copy_aside(0).await;
    eventually("it serves", async || it.is_whole(0)).await;
    // It never hears that it has been replaced.
    it.kill(2).await;
    it.node(0).replace_keeper(it.key(2), it.contact(4)).await?;
    it.node(0).replace_keeper(it.key(1), it.contact(3)).await?;
    assert_eq!(alice.open::<Shelf>(&ticket).bump().await?, 1);
    eventually("it retires", async || it.retire(1, &[]).await.is_ok()).await;
    it.lose(1).await;
    it.lose(0).await;
    it.put_back(0);
    it.edit(0, |files| *files = first);
    for node in [0, 2] {
        it.start(node).await;
    }
    eventually("it serves", async || it.node(0).ledger_status()[0].is_serving).await;
    assert_eq!(it.keepers(0), [3, 4].into());
    assert_eq!(alice.open::<Shelf>(&ticket).bump().await?, 2);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_home_whose_folder_names_only_retired_keepers_catches_up() -> Result<()> {
    for has_old_records in [false, true] {
        let mut it = Yard::running(1, 6).await;
        let (ticket, alice, first) = (it.furnish(0).await?, it.network.peer().await, it.files(0));
        it.copy_aside(0).await;
        eventually("it serves", async || it.is_whole(0)).await;
        retire_first_keepers(&mut it).await?;
        assert_eq!(alice.open::<Shelf>(&ticket).bump().await?, 1);
        it.lose(0).await;
        if has_old_records {
            it.put_back(0);
        }
        it.edit(0, |files| *files = first);
        it.start(0).await;
        eventually("it serves", async || it.is_whole(0) && it.indices(&it.files(0).keepers) == [3, 4].into())
            .await;
        assert_eq!(alice.open::<Shelf>(&ticket).bump().await?, 2);
    }
    Ok(())
}
