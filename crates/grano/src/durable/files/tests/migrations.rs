//! Migrations that change the index of uses.

use std::sync::OnceLock;

use futures_util::future::try_join_all;

use crate::durable::leadership::group::Tenant;
use crate::durable::objects::turns::try_migrating;
use crate::durable::records::ObjectName;
use crate::testing::Network;
use crate::{Bytes, Node, Removed, Result, SavedFile, Stream, Table, This};

#[derive(crate::Data)]
struct Album {
    year: u16,
    photos: Table<usize, SavedFile>,
}

#[crate::object]
impl Album {
    pub async fn add(this: &This<Self>, count: usize) -> Result<()> {
        let files = files(count).await?;
        this.update(|it| files.into_iter().for_each(|file| _ = it.photos.insert(it.photos.len(), file))).await
    }
}

mod emptied {
    use super::*;

    #[derive(crate::Data)]
    #[data(version = 2, since = 1)]
    pub struct Album {
        year: u16,
        photos: Removed<Table<usize, SavedFile>>,
    }

    #[crate::object]
    impl Album {
        pub fn year(&self) -> u16 {
            self.year
        }
    }
}

mod covered {
    use super::*;

    pub static COVER: OnceLock<SavedFile> = OnceLock::new();

    fn cover() -> Option<SavedFile> {
        COVER.get().cloned()
    }

    #[derive(crate::Data)]
    #[data(version = 2, since = 1)]
    pub struct Album {
        year: u16,
        photos: Table<usize, SavedFile>,
        #[serde(default = "cover")]
        cover: Option<SavedFile>,
    }

    #[crate::object]
    impl Album {}
}

async fn files(count: usize) -> Result<Vec<SavedFile>> {
    let write = |_| SavedFile::write(Stream::iter([Bytes::from("x")]));
    try_join_all((0..count).map(write)).await
}

#[tokio::test(start_paused = true)]
async fn a_migration_drops_more_files_than_one_write_can_name() -> Result<()> {
    let (network, folder) = (Network::new(), tempfile::TempDir::new().unwrap());
    let builder = || Node::builder().data_dir(folder.path());
    let node = network.node(builder().saved::<Album>()).await?;
    // Each entry of the index has the key in it, so these take over 8 MiB.
    let (carol, key) = (node.peer("carol").await?, "k".repeat(1000));
    let album = carol.create(&key, Album { year: 1999, photos: Table::default() }).await?;
    for _ in 0..9 {
        album.add(1000).await?;
    }
    node.shutdown().await;

    let node = network.node(builder().saved::<emptied::Album>()).await?;
    let carol = node.peer("carol").await?;
    assert_eq!(carol.load::<emptied::Album>(&key).await?.year().await?, 1999);
    let tenant = Tenant::of(&carol)?;
    assert_eq!(tenant.serving().await?.keys_under(tenant.space.uses()).count(), 0);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_trial_fails_if_the_index_of_uses_would_refuse_the_save() -> Result<()> {
    let network = Network::new();
    let node = network.node(Node::builder().temporary().saved::<Album>()).await?;
    let (carol, dave) = (node.peer("carol").await?, node.peer("dave").await?);
    carol.create("it", Album { year: 1999, photos: Table::default() }).await?;
    let daves = dave.spawn(files(1)).await??.remove(0);
    covered::COVER.get_or_init(|| daves);

    let (tenant, name) = (Tenant::of(&carol)?, ObjectName::new("Album", "it")?);
    let error = try_migrating::<covered::Album>(tenant.serving().await?, tenant.space, &name).unwrap_err();
    assert!(error.message().contains("another peer's"), "{error}");
    Ok(())
}
