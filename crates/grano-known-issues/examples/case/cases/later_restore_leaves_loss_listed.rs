//! A post that its receiver has is not listed as lost, also if an older backup was tried first.

use grano::testing::Network;
use grano::{Fallible, Node, Purpose, Ref, Result, SavedRef};

use crate::stage::{check, is_control, pause, shell};

#[derive(Default, grano::Data)]
struct Account {
    payee: Option<SavedRef<Account>>,
    payments: u32,
}

#[grano::object]
impl Account {
    pub fn pay(&mut self) -> Result<()> {
        self.payments += 1;
        self.payee.iter().try_for_each(|payee| payee.post().pay().send())
    }

    pub fn payments(&self) -> u32 {
        self.payments
    }
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let start = |folder| {
        network.node(Node::builder().data_dir(folder).saved::<Account>().allow_saved_refs::<Account>())
    };
    let (payers, mut payees) = (start("payer").await?, start("payee").await?);
    let (carol, dave) = (payers.peer("carol").await?, payees.peer("dave").await?);
    dave.create("it", Account::default()).await?;
    let grant = dave.mint::<Account>("it").outright().await?;
    let payee = Some(Ref::save(&carol.open::<Account>(grant.ticket())).await?);
    payees.backup("older").await?;
    carol.create("it", Account { payee, payments: 0 }).await?.pay().await?;
    pause(20_000).await;
    payees.backup("newer").await?;

    for backup in ["older", "newer"].into_iter().skip(is_control().into()) {
        payees.shutdown().await;
        shell("rm -r payee payee.witness");
        grano::restore_backup(backup, "payee", Purpose::Live)?;
        payees = start("payee").await?;
        payees.reopen_grants().await?;
        pause(7_200_000).await;
    }
    assert_eq!(payees.peer("dave").await?.load::<Account>("it").await?.payments().await?, 1);
    check!(carol.failed_posts(None, 1).await?.is_empty(), "a post that its receiver has is listed as lost");
    Ok(())
}
