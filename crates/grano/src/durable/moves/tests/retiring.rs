//! What a node must not take with it when it retires. These nodes cannot save a new fleet, so they go on listing it.

use super::*;

impl Scene {
    async fn retire(&self, index: usize) -> Result<()> {
        self.node(index).retire_node(self.node(index).key(), &[]).await.map(|_| self.crash(index))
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
