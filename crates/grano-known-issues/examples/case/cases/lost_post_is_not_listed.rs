//! A post that its receiver has lost is listed, in whatever order its backups are tried.
//!
//! The second payment runs behind the loss of the first, and a backup is taken before Carol has heard so.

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

    /// Makes a link, which will outlast the cut for a while.
    pub fn reach_payee(&self) {
        self.payee.iter().for_each(|payee| drop(payee.get().payments()));
    }
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let start = |folder| {
        network.node(Node::builder().data_dir(folder).saved::<Account>().allow_saved_refs::<Account>())
    };
    let restore = async |node: Node, backup: &str| -> Fallible<Node> {
        node.shutdown().await;
        network.heal();
        shell("rm -r payee payee.witness");
        grano::restore_backup(backup, "payee", Purpose::Live)?;
        let node = start("payee").await?;
        node.reopen_grants().await?;
        pause(7_200_000).await;
        Ok(node)
    };
    let payments = async |node: &Node| node.peer("dave").await?.load::<Account>("it").await?.payments().await;
    let (payers, payees) = (start("payer").await?, start("payee").await?);
    let (carol, dave) = (payers.peer("carol").await?, payees.peer("dave").await?);
    dave.create("it", Account::default()).await?;
    let grant = dave.mint::<Account>("it").outright().await?;
    let payee = Some(Ref::save(&carol.open::<Account>(grant.ticket())).await?);
    payees.backup("neither").await?;
    let payer = carol.create("it", Account { payee, payments: 0 }).await?;
    payer.pay().await?;
    pause(20_000).await;
    payees.backup("first").await?;

    let payees = restore(payees, "neither").await?;
    payer.reach_payee().await?;
    pause(1_000).await;
    if !is_control() {
        network.mute(&payees, &payers);
    }
    payer.pay().await?;
    pause(2_000).await;
    assert_eq!(payments(&payees).await?, 1);
    payees.backup("second").await?;

    let payees = restore(restore(payees, "first").await?, "second").await?;
    assert_eq!(payments(&payees).await?, 1);
    check!(!carol.failed_posts(None, 1).await?.is_empty(), "one of two posts is lost, and is not listed");
    Ok(())
}
