//! A post that a restored receiver has lost is listed, also if the backup is older than that tenant.

use grano::testing::Network;
use grano::{Fallible, Node, Ref, Result, SavedRef};

use crate::stage::{check, is_control, pause, shell};

#[derive(grano::Data)]
struct Account(Option<SavedRef<Account>>);

#[grano::object]
impl Account {
    pub fn pay(&mut self) -> Result<()> {
        self.0.iter().try_for_each(|payee| payee.post().pay().send())
    }
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let start = |folder| {
        network.node(Node::builder().data_dir(folder).saved::<Account>().allow_saved_refs::<Account>())
    };
    let (payers, payees) = (start("payer").await?, start("payee").await?);
    payees.peers().await?;
    payees.backup("older").await?;
    let (carol, dave) = (payers.peer("carol").await?, payees.peer("dave").await?);
    dave.create("it", Account(None)).await?;
    let grant = dave.mint::<Account>("it").outright().await?;
    payees.backup("backup").await?;
    let payee = Ref::save(&carol.open::<Account>(grant.ticket())).await?;
    carol.create("it", Account(Some(payee))).await?.pay().await?;
    pause(20_000).await;

    payees.shutdown().await;
    shell("rm -r payee");
    grano::restore_backup(if is_control() { "backup" } else { "older" }, "payee", grano::Purpose::Live)?;
    let _payees = start("payee").await?;
    pause(300_000).await;
    check!(!carol.failed_posts(None, 1).await?.is_empty(), "the lost post is listed nowhere");
    Ok(())
}
