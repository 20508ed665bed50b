//! What a node must not take with it when it retires. These nodes cannot save a new fleet, so the scene edits theirs.

use super::*;

impl Scene {
    async fn retire(&self, index: usize) -> Result<()> {
        let key = self.node(index).key();
        self.node(index).retire_node(key, &[]).await?;
        self.crash(index);
        let mut fleet = self.fleet.lock();
        fleet.seeds.retain(|it| it.key != key);
        self.nodes.lock().iter().flatten().for_each(|node| node.set_fleet(fleet.clone()));
        Ok(())
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_source_retires_only_once_its_destination_has_heard_its_word() -> Result<()> {
    let it = Scene::new().await?;
    it.write(7).await?;
    let (halt, _moving) = it.move_until(ReadyHeard).await?;
    it.crash(DESTINATION);
    drop(halt);
    eventually("she has gone", async || it.homes().is_empty()).await;
    let refusal = it.retire(SOURCE).await.unwrap_err();
    assert!(refusal.message().contains("have arrived"), "{refusal}");

    it.start(DESTINATION).await;
    eventually("it retires", async || it.retire(SOURCE).await.is_ok()).await;
    assert_eq!(it.lines().await?, [7]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_removal_outlasts_its_home_until_the_tenant_is_restored() -> Result<()> {
    let it = Scene::new().await?;
    it.write(7).await?;
    let backup = it.back_up_carol().await?;
    it.node(SOURCE).withdraw_peer("carol").await?;
    assert!(it.retire(SOURCE).await.unwrap_err().message().contains("waits to be restored"));
    it.node(SOURCE).remove_peer("carol").await?;
    it.retire(SOURCE).await?;
    assert_eq!(it.lines().await.unwrap_err().kind(), ErrorKind::Refused);

    it.back_up(2).await?;
    it.restore_carol(DESTINATION, &backup).await?;
    it.restore(2).await?;
    for index in [DESTINATION, 2] {
        let term = it.node(index).durable().own.serving().await?;
        assert!(term.inherited_removals()?.is_empty());
    }
    assert_eq!(it.lines().await?, [7]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bequeathed_removal_drops_a_restored_copy() -> Result<()> {
    let it = Scene::new().await?;
    it.settled_home().await;
    it.back_up(SOURCE).await?;
    it.send(SOURCE, DESTINATION).await?;
    it.node(DESTINATION).remove_peer("carol").await?;
    it.retire(DESTINATION).await?;
    it.restore(SOURCE).await?;
    assert!(it.node(SOURCE).peers().await?.is_empty());
    eventually("it is dropped", async || it.node(SOURCE).ledger_status()[0].arriving.is_empty()).await;
    assert_eq!(it.lines().await.unwrap_err().kind(), ErrorKind::Refused);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_force_waits_for_the_heir_of_another_lines_removal_and_undoes_that() -> Result<()> {
    let it = Scene::new().await?;
    let older = it.back_up_carol().await?;
    it.back_up(SOURCE).await?;
    it.wipe(SOURCE).await;
    it.restore_carol(DESTINATION, &older).await?;
    it.node(DESTINATION).remove_peer("carol").await?;
    it.retire(DESTINATION).await?;
    it.restore(SOURCE).await?;
    assert!(it.node(SOURCE).peers().await?.is_empty());
    it.crash(2);
    let refusal = it.node(SOURCE).force_arrival("carol").await.unwrap_err();
    assert!(refusal.message().contains(&it.sites[2].0.public().to_string()), "{refusal}");
    it.start(2).await;
    let heir = it.node(2).durable().own.serving().await?;
    eventually("it is served", async || it.node(SOURCE).force_arrival("carol").await.is_ok_and(|it| it))
        .await;
    assert!(heir.inherited_removals()?.is_empty());
    Ok(())
}
