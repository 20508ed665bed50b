//! A program that knows fewer roles than the one that minted a ticket allows less, and never more.

use grano::testing::Network;
use grano::{ErrorKind, Node, Result};
use tempfile::TempDir;

use crate::{MINUTE, assert_forbidden, kind};

mod earlier {
    pub struct Page;

    #[grano::object]
    impl Page {
        pub fn read(&self) {}

        pub fn edit(&self) {}
    }
}

mod later {
    pub struct Page;

    #[grano::object(roles(viewer))]
    impl Page {
        #[role(viewer)]
        pub fn read(&self) {}

        pub fn edit(&self) {}
    }
}

#[tokio::test(start_paused = true)]
async fn a_program_with_no_roles_allows_nothing_to_a_viewer_or_her_login() -> Result<()> {
    let (network, folder) = (Network::new(), TempDir::new().unwrap());
    let (alice, builder) = (network.peer().await, || Node::builder().data_dir(folder.path()));
    let node = network.node(builder().restore(|_| Ok(later::Page))).await?;
    let carol = node.peer("carol").await?;
    let owners = carol.mint::<later::Page>("page").outright().await?;
    let viewers = carol.mint::<later::Page>("page").role(later::Page::VIEWER).outright().await?;
    let login = carol.log_in(viewers.id(), MINUTE * 60).await?;
    alice.open::<later::Page>(login.ticket()).read().await?;
    node.shutdown().await;
    drop((carol, node));

    let _node = network.node(builder().restore(|_| Ok(earlier::Page))).await?;
    alice.open::<earlier::Page>(owners.ticket()).edit().await?;
    for grant in [viewers, login] {
        let page = alice.open::<earlier::Page>(grant.ticket());
        assert_forbidden(page.read().await);
        assert_forbidden(page.edit().await);
    }
    Ok(())
}

/// 0.5.0 knows no roles, and takes a tenant's backup whose header ends in 5 or 6.
#[tokio::test(start_paused = true)]
async fn a_tenants_backup_has_the_format_of_its_folder_and_a_later_one_is_refused() -> Result<()> {
    let (network, folder) = (Network::new(), TempDir::new().unwrap());
    let node = network.node(Node::builder().data_dir(folder.path())).await?;
    let backup = node.peer("carol").await?.begin_backup().await?.collect::<Result<Vec<_>>>()?.concat();
    let (at, format) = (b"grano tenant\0\0\0".len(), std::fs::read_to_string(folder.path().join("FORMAT")));
    assert_eq!(format.unwrap().trim(), format!("grano data folder, format {}", backup[at]));

    node.remove_peer("carol").await?;
    let mut later = backup.clone();
    later[at] += 1;
    assert_eq!(kind(node.restore_peer().append(&later).await), Some(ErrorKind::Invalid));
    node.restore_peer().append(&backup).await?.finish().await.map(drop)
}
