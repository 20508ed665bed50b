//! Seeds that have lost their disks.

use super::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lost_seeds_are_told_again_where_a_tenant_is_or_was_removed() -> Result<()> {
    let it = Scene::new().await?;
    // Her last home is no seed, so only a seed's notice leads to it.
    let (mut seeds, key) = (it.fleet.lock().seeds.clone(), it.ticket.as_ref().unwrap().host());
    *it.fleet.lock() = Fleet { nodes: vec![seeds.remove(DESTINATION)], seeds };
    (0..3).for_each(|index| it.node(index).set_fleet(it.fleet.lock().clone()));
    let ticket = it.mint().await?;
    it.send(SOURCE, DESTINATION).await?;
    for expected in [None, Some(ErrorKind::Refused)] {
        for index in [SOURCE, 2] {
            it.wipe(index).await;
        }
        let seed = it.node(2).durable().own.serving().await?;
        let kept = || crate::durable::fleet::seeds::announced_moves(&seed, &key).unwrap();
        eventually("a seed has her notice", async || kept().is_some()).await;
        let opened = it.network.peer().await.open::<Diary>(&ticket).await;
        assert_eq!(opened.err().map(|error| error.kind()), expected);
        it.node(DESTINATION).remove_peer("carol").await?;
    }
    Ok(())
}
