//! Rolling one tenant back: the try that comes first, and the time between its withdrawal and its restore.

use std::time::Duration;

use grano::testing::Network;
use grano::{Data, Error, ErrorKind, Node, Peer, Result, Table};
use tokio::time::sleep;

use crate::rehoming::Estate;
use crate::restores::{back_up, drawer_with_paper, paper_in, tenant};
use crate::saved_refs::{Drawer, Paper};
use crate::sites::Site;

async fn restore(node: &Node, backup: &[u8]) -> Result<Peer> {
    node.restore_peer().append(backup).await?.finish().await
}

#[tokio::test(start_paused = true)]
async fn nothing_ends_while_a_tenant_waits_for_its_restore_though_its_neighbour_leaves() -> Result<()> {
    let it = Estate::new(2).await?;
    let node = &it.nodes[0];
    let (carol, dave) = (node.peer("carol").await?, tenant(node, "dave").await?.0);
    let [carols, _] = drawer_with_paper(&carol, &dave).await?;
    let (share, backup) = (paper_in(&it.alice, &carols).share().await?, back_up(&carol).await?);
    let kept_open = it.alice.keep_open::<Drawer>(&carols);
    it.alice.open::<Paper>(&share).edit().await?;

    assert_eq!(node.withdraw_peer("carol").await?, Some(0));
    let assert_waiting = async |dave: &Peer| {
        for ticket in [&carols, &share] {
            assert_eq!(
                it.alice.open::<grano::Any>(ticket).await.unwrap_err().kind(),
                ErrorKind::NotDelivered
            );
        }
        // A sweep deletes the grants that no listing has.
        assert!(dave.grant(share.grant_id()).await.unwrap().is_some());
    };
    assert_waiting(&dave).await;
    assert_waiting(&it.send(&dave, 1).await?).await;

    restore(node, &backup).await?.reopen_all().await?;
    assert_eq!(it.alice.open::<Paper>(&share).edit().await?, 2);
    assert_eq!(kept_open.get().await?.edit("paper").await?, 3);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_backup_from_during_a_rollback_keeps_the_reshares_of_a_tenant_that_has_since_moved() -> Result<()> {
    let mut it = Estate::new(2).await?;
    let node = &it.nodes[0];
    let (carol, dave) = (node.peer("carol").await?, tenant(node, "dave").await?.0);
    let [carols, _] = drawer_with_paper(&carol, &dave).await?;
    let (share, backup) = (paper_in(&it.alice, &carols).share().await?, back_up(&carol).await?);
    node.withdraw_peer("carol").await?;
    it.back_up(0).await?;
    let carol = restore(node, &backup).await?;
    it.send(&carol, 1).await?.reopen_all().await?;

    it.restore(0).await?;
    it.nodes[0].reopen_grants().await?;
    it.alice.open::<Paper>(&share).edit().await.map(drop)
}

#[derive(Data)]
struct Texts(Table<u8, String>);

/// Three releases of one program.
mod first {
    #[derive(grano::Data)]
    pub struct Sum(pub grano::Table<u8, String>);

    #[grano::object]
    impl Sum {}
}

mod second {
    #[derive(grano::Data)]
    #[data(version = 2, from = super::Texts)]
    pub struct Sum(pub u32);

    #[grano::object]
    impl Sum {
        pub fn total(&self) -> u32 {
            self.0
        }
    }
}

mod third {
    #[derive(grano::Data)]
    #[data(version = 2)]
    pub struct Sum(u32);

    #[grano::object]
    impl Sum {}
}

impl TryFrom<Texts> for second::Sum {
    type Error = Error;

    fn try_from(Texts(rows): Texts) -> Result<Self> {
        rows.values()
            .map(|text| text.parse::<u32>().map_err(|_| Error::failed("no number")))
            .sum::<Result<_>>()
            .map(Self)
    }
}

#[tokio::test(start_paused = true)]
async fn the_try_before_a_rollback_refuses_what_the_restore_would() -> Result<()> {
    let (network, site) = (Network::new(), Site::new());
    let node = network.node(site.builder().saved::<first::Sum>()).await?;
    let carol = node.peer("carol").await?;
    carol.create("good", first::Sum([(0, "7".to_owned())].into_iter().collect())).await?;
    let good = back_up(&carol).await?;
    carol.create("bad", first::Sum([(0, "seven".to_owned())].into_iter().collect())).await?;
    let bad = back_up(&carol).await?;
    carol.delete::<first::Sum>("bad").await?;
    node.close().await;
    let assert_refused = async |node: &Node, backup: &[u8], saying: &str| {
        let refusal = restore(node, backup).await.unwrap_err();
        assert!(refusal.message().contains(saying), "{refusal}");
    };

    let node = network.node(site.builder().saved::<second::Sum>()).await?;
    assert_refused(&node, &bad, "no number").await;
    assert_refused(&node, &good, "remove it first").await;
    node.remove_peer("carol").await?;
    assert_refused(&node, &bad, "no number").await;
    assert_eq!(restore(&node, &good).await?.load::<second::Sum>("good").await?.total().await?, 7);
    // The clock moves only once the migration has ended.
    sleep(Duration::from_secs(60)).await;
    node.close().await;

    assert_refused(&network.node(site.builder().saved::<third::Sum>()).await?, &good, "version 1").await;
    Ok(())
}
