//! After a restore an alarm rings again, and sets a payment for the start of the next period. Nobody is paid twice.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use grano::testing::Network;
use grano::{Fallible, Node, Ref, Result, SavedRef, This};
use tokio::time::sleep;

use crate::stage::{check, is_control};

/// What a calendar would say.
static SECONDS_TO_NEXT_PERIOD: AtomicU64 = AtomicU64::new(1);

#[derive(Default, grano::Data)]
struct Purse {
    deposits: u32,
    payee: Option<SavedRef<Purse>>,
}

#[grano::object]
impl Purse {
    pub async fn order(this: &This<Self>, payee: Ref<Purse>) -> Result<()> {
        let payee = Ref::save(&Ref::outright(&payee)).await?;
        this.update(|purse| {
            purse.payee = Some(payee);
            grano::post::<Self>().plan().after(Duration::from_secs(10)).send()
        })
        .await?
    }

    #[post]
    fn plan(&mut self) -> Result<()> {
        grano::post::<Self>().pay().after(Duration::from_secs(SECONDS_TO_NEXT_PERIOD.load(SeqCst))).send()
    }

    #[post]
    fn pay(&mut self) -> Result<()> {
        self.payee.iter().try_for_each(|payee| payee.post().deposit().send())
    }

    pub fn deposit(&mut self) {
        self.deposits += 1;
    }

    pub fn deposits(&self) -> u32 {
        self.deposits
    }
}

pub async fn run() -> Fallible<()> {
    let (network, mut purses) = (Network::seeded(1), Vec::new());
    let (key, client) = (network.key(), network.peer().await);
    let builder = || Node::builder().saved::<Purse>().allow_saved_refs::<Purse>();
    let start = || network.node(builder().key(key.clone()).data_dir("data"));
    let (hers, his) = (start().await?, network.node(builder().temporary()).await?);
    for node in [&hers, &his] {
        let owner = node.peer("owner").await?;
        owner.create("it", Purse::default()).await?;
        purses.push(client.open::<Purse>(owner.mint::<Purse>("it").outright().await?.ticket()).await?);
    }
    purses[0].order(&purses[1]).await?;
    hers.backup("backup").await?;
    sleep(Duration::from_secs(30)).await;
    hers.close().await;
    std::fs::remove_dir_all("data")?;
    grano::restore_backup("backup", "data", grano::Purpose::Live)?;
    SECONDS_TO_NEXT_PERIOD.store(if is_control() { 1 } else { 60 }, SeqCst);
    let hers = start().await?;
    hers.reopen_grants().await?;
    sleep(Duration::from_secs(120)).await;
    check!(purses[1].deposits().await? == 1, "the payee was paid twice");
    Ok(())
}
