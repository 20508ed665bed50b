//! Restores that fork a tenant's history, so that its counts of moves tie or mislead.

use super::*;

impl Scene {
    pub(super) async fn wipe(&self, index: usize) {
        self.crash(index);
        std::fs::remove_dir_all(self.sites[index].1.path().join("data")).unwrap();
        std::fs::remove_file(self.sites[index].1.path().join("data.witness")).unwrap();
        self.start(index).await;
        self.node(index).peers().await.unwrap();
    }

    pub(super) async fn back_up_carol(&self) -> Result<Vec<u8>> {
        let backup = self.node(self.settled_home().await).peer("carol").await?.begin_backup().await?;
        Ok(backup.collect::<Result<Vec<_>>>()?.concat())
    }

    pub(super) async fn restore_carol(&self, index: usize, backup: &[u8]) -> Result<()> {
        self.node(index).restore_peer().append(backup).await?.finish().await?.reopen_all().await.map(drop)
    }

    /// That node has a copy which may be newer than what Carol's home has, so no word drops it. A force does.
    pub(super) async fn drop_kept_copy(&self, index: usize) -> Result<()> {
        try_join_all((0..3).map(async |index| self.node(index).peers().await)).await?;
        let copy = self.node(index).durable().own.serving().await?.ready_copies()?.pop().expect("it is kept");
        let source = copy.tail.offer.source.nodes[0].key;
        let source = (0..3).map(|index| self.node(index)).find(|node| node.key() == source).unwrap();
        let (groups, moves) = (&source.durable().groups, copy.tail.offer.moves);
        assert!(super::super::outcome(groups, source.key(), copy.attempt, moves).is_err());
        assert_eq!(self.node(index).force_arrival("carol").await.unwrap_err().kind(), ErrorKind::Invalid);
        Ok(())
    }

    /// Carol is restored on the second node, which is backed up and lost, and then from the same file on the third.
    async fn restored_twice() -> Result<Self> {
        let it = Self::new().await?;
        let backup = it.back_up_carol().await?;
        it.wipe(SOURCE).await;
        it.restore_carol(DESTINATION, &backup).await?;
        it.back_up(DESTINATION).await?;
        for index in [DESTINATION, SOURCE, 2] {
            it.wipe(index).await;
        }
        it.restore_carol(2, &backup).await?;
        it.write(7).await.map(|()| it)
    }

    /// The first node serves Carol from before her move to the second, whose backup is from after it.
    async fn restored_from_before_a_move() -> Result<Self> {
        let it = Self::new().await?;
        it.back_up(SOURCE).await?;
        it.send(SOURCE, DESTINATION).await?;
        it.back_up(DESTINATION).await?;
        for index in [DESTINATION, 2] {
            it.wipe(index).await;
        }
        it.restore(SOURCE).await?;
        it.node(SOURCE).reopen_grants().await?;
        it.write(7).await.map(|()| it)
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_that_is_restored_twice_leaves_one_home() -> Result<()> {
    let it = Scene::restored_twice().await?;
    it.restore(DESTINATION).await?;
    it.drop_kept_copy(DESTINATION).await?;
    assert_eq!((it.settled_home().await, it.lines().await?), (2, vec![7]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_later_of_two_restores_wins_when_both_ledgers_are_restored_at_once() -> Result<()> {
    let it = Scene::restored_twice().await?;
    it.back_up(2).await?;
    it.crash(SOURCE);
    it.restore(2).await?;
    it.restore(DESTINATION).await?;
    it.start(SOURCE).await;
    it.node(2).peers().await?;
    it.drop_kept_copy(DESTINATION).await?;
    assert_eq!(it.settled_home().await, 2);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_newer_copy_gives_way_to_a_home_and_is_kept_until_a_force() -> Result<()> {
    for home in [SOURCE, 2] {
        let it = Scene::restored_from_before_a_move().await?;
        if home != SOURCE {
            it.send(SOURCE, home).await?;
        }
        it.restore(DESTINATION).await?;
        it.drop_kept_copy(DESTINATION).await?;
        assert_eq!((it.settled_home().await, it.lines().await?), (home, vec![7]));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restored_removal_gives_way_to_a_home_with_fewer_moves() -> Result<()> {
    let it = Scene::new().await?;
    it.back_up(SOURCE).await?;
    it.send(SOURCE, DESTINATION).await?;
    it.node(DESTINATION).remove_peer("carol").await?;
    it.back_up(DESTINATION).await?;
    it.wipe(DESTINATION).await;
    it.restore(SOURCE).await?;
    it.node(SOURCE).reopen_grants().await?;
    it.restore(DESTINATION).await?;
    assert_eq!(it.settled_home().await, SOURCE);
    it.send(SOURCE, DESTINATION).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restored_source_takes_its_word_back_if_the_tenant_has_a_home() -> Result<()> {
    let it = Scene::new().await?;
    it.send(SOURCE, 2).await?;
    it.back_up(2).await?;
    it.send(2, SOURCE).await?;
    let (halt, moving) = it.move_until(ReadyHeard).await?;
    it.crash(DESTINATION);
    drop(halt);
    eventually("she has gone", async || it.node(SOURCE).durable().moved_to("carol").await.unwrap().is_some())
        .await;
    it.back_up(SOURCE).await?;
    moving.abort();
    it.wipe(SOURCE).await;
    it.start(DESTINATION).await;
    it.restore(2).await?;
    it.node(2).reopen_grants().await?;
    it.restore(SOURCE).await?;
    it.drop_kept_copy(DESTINATION).await?;
    assert_eq!(it.settled_home().await, 2);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_outranks_what_a_lost_home_has_told_the_seeds() -> Result<()> {
    let it = Scene::new().await?;
    let backup = it.back_up_carol().await?;
    for _ in 0..2 {
        it.node(SOURCE).withdraw_peer("carol").await?;
        it.restore_carol(SOURCE, &backup).await?;
    }
    let seed = it.node(2).durable().own.serving().await?;
    let await_seed = async |home: usize| {
        let carol = Tenant::of(&it.node(home).peer("carol").await.unwrap()).unwrap();
        let kept = || crate::durable::fleet::seeds::announced_moves(&seed, &carol.key).unwrap();
        eventually("a seed has her notice", async || kept() == Some(carol.moves)).await;
    };
    await_seed(SOURCE).await;
    it.wipe(SOURCE).await;
    it.restore_carol(DESTINATION, &backup).await?;
    await_seed(DESTINATION).await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_force_serves_a_newer_copy_once_the_older_has_been_removed() -> Result<()> {
    for is_for_good in [false, true] {
        let it = Scene::new().await?;
        let older = it.back_up_carol().await?;
        it.write(7).await?;
        it.back_up(SOURCE).await?;
        it.wipe(SOURCE).await;
        it.restore_carol(DESTINATION, &older).await?;
        it.restore(SOURCE).await?;
        it.node(SOURCE).peers().await?;
        it.node(DESTINATION).withdraw_peer("carol").await?;
        if is_for_good {
            it.node(DESTINATION).remove_peer("carol").await?;
        }
        assert!(it.node(SOURCE).force_arrival("carol").await?);
        it.node(SOURCE).reopen_grants().await?;
        // Only a ledger that has forgotten its removal takes her.
        it.send(SOURCE, DESTINATION).await?;
        assert_eq!(it.lines().await?, [7]);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_force_serves_no_copy_while_the_tenant_is_between_two_other_homes() -> Result<()> {
    let it = Scene::new().await?;
    let older = it.back_up_carol().await?;
    it.send(SOURCE, 2).await?;
    it.back_up(2).await?;
    it.wipe(2).await;
    it.restore_carol(SOURCE, &older).await?;
    it.restore(2).await?;
    it.node(2).peers().await?;
    let (halt, _moving) = it.move_until(ReadyHeard).await?;
    it.network.cut(&it.node(SOURCE), &it.node(DESTINATION));
    drop(halt);
    eventually("she has gone", async || it.node(SOURCE).moved_to("carol").await.unwrap().is_some()).await;
    assert_eq!(it.node(2).force_arrival("carol").await.unwrap_err().kind(), ErrorKind::Invalid);
    it.network.heal();
    eventually("she arrives", async || it.homes().contains(&DESTINATION)).await;
    assert_eq!(it.homes(), [DESTINATION]);
    Ok(())
}
