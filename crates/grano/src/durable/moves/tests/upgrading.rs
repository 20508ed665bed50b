//! A destination that is upgraded while a whole copy waits there.

use super::*;
use crate::durable::versions::range::Versions;

mod second {
    #[derive(crate::Data)]
    #[data(version = 2, from = super::Diary)]
    pub struct Diary(pub Vec<u8>);

    #[crate::object]
    impl Diary {}
}

impl TryFrom<Diary> for second::Diary {
    type Error = crate::Error;

    fn try_from(first: Diary) -> Result<Self> {
        let lines = first.lines().into_iter().map(|line| u8::try_from(line).map_err(crate::Error::failed));
        lines.collect::<Result<_>>().map(Self)
    }
}

impl Scene {
    /// The source is left down. Also returns whether the destination serves the new version.
    async fn upgraded_with(line: u64) -> Result<(Self, bool)> {
        let it = Self::new().await?;
        it.write(line).await?;
        let (halt, moving) = it.move_until(ReadyHeard).await?;
        it.crash(DESTINATION);
        drop(halt);
        eventually("she has gone", async || it.node(SOURCE).moved_to("carol").await.unwrap().is_some()).await;
        moving.abort();
        it.crash(SOURCE);
        let (key, folder) = &it.sites[DESTINATION];
        let builder = Node::builder().key(key.clone()).data_dir(folder.path().join("data"));
        let builder = builder.fleet(it.fleet.lock().clone()).saved::<second::Diary>();
        let node = it.network.node(builder).await?;
        let is_served = node.peer("dave").await?.create("diary", second::Diary(Vec::new())).await.is_ok();
        it.nodes.lock()[DESTINATION] = Some(node);
        Ok((it, is_served))
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_that_cannot_be_migrated_leaves_the_way_back_open() -> Result<()> {
    let (it, is_served) = Scene::upgraded_with(700).await?;
    assert!(!is_served);
    it.crash(DESTINATION);
    join_all([SOURCE, DESTINATION].map(|index| it.start(index))).await;
    assert_eq!((it.settled_home().await, it.lines().await?), (DESTINATION, vec![700]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_migration_ends_only_once_a_copy_has_arrived() -> Result<()> {
    let (it, is_served) = Scene::upgraded_with(7).await?;
    let term = it.node(DESTINATION).durable().own.serving().await?;
    let versions = || term.read::<Versions>(&records::versions_key("Diary")).unwrap().unwrap().len();
    assert_eq!((is_served, versions()), (true, 2));
    it.start(SOURCE).await;
    eventually("it ends", async || versions() == 1).await;
    assert_eq!(it.homes(), [DESTINATION]);
    Ok(())
}
