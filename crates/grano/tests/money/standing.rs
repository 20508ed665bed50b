//! Orders that wait, or that recur, pay nobody again after a restore.

use std::cell::Cell;
use std::time::{Duration, SystemTime};

use grano::testing::Network;
use grano::{CallKey, Data, Node, Peer, Ref, Result, SavedRef, SecretKey, This, Ticket};
use tempfile::TempDir;
use tokio::time::{Instant, sleep};

const WAIT: Duration = Duration::from_secs(10);
/// A key is kept for longer than this, and for less than twice this.
const LONG_WAIT: Duration = Duration::from_secs(20 * 24 * 3600);

thread_local! {
    /// The nodes' date, and when it was read.
    static CLOCK: Cell<Option<(SystemTime, Instant)>> = const { Cell::new(None) };
}

#[derive(Default, Data)]
struct Purse {
    balance: i32,
    payee: Option<SavedRef<Purse>>,
}

#[grano::object]
impl Purse {
    pub async fn set_payee(this: &This<Self>, payee: Ref<Purse>) -> Result<()> {
        let payee = Ref::save(&Ref::outright(&payee)).await?;
        this.update(|purse| purse.payee = Some(payee)).await
    }

    pub fn deposit(&mut self) {
        self.balance += 1;
    }

    pub fn balance(&self) -> i32 {
        self.balance
    }

    pub fn pay_later(&mut self, times: u32) -> Result<()> {
        let (date, read) = CLOCK.get().unwrap();
        grano::post::<Self>().instalment(times - 1).at(date + read.elapsed() + WAIT).send()
    }

    #[post]
    fn instalment(&mut self, left: u32) -> Result<()> {
        self.pay()?;
        if left > 0 { self.pay_later(left) } else { Ok(()) }
    }

    pub fn pay_when_covered(&mut self, #[once] key: CallKey) -> Result<()> {
        self.look()
    }

    #[post]
    fn look(&mut self) -> Result<()> {
        if self.balance > 0 { self.pay() } else { grano::post::<Self>().look().after(WAIT).send() }
    }

    pub fn pay_twice(&mut self, #[once] key: CallKey) -> Result<()> {
        self.pay()?;
        grano::post::<Self>().instalment(0_u32).after(LONG_WAIT).send()
    }

    fn pay(&mut self) -> Result<()> {
        self.balance -= 1;
        self.payee.as_ref().unwrap().post().deposit().send()
    }
}

struct Town {
    network: Network,
    folder: TempDir,
    key: SecretKey,
    /// Alice's, which has been backed up, and Bob's.
    nodes: [Node; 2],
    tickets: Vec<Ticket>,
    client: Peer,
}

fn builder() -> grano::NodeBuilder {
    Node::builder().saved::<Purse>().allow_saved_refs::<Purse>()
}

impl Town {
    async fn new() -> Result<Self> {
        let (network, folder) = (Network::seeded(1), TempDir::new().unwrap());
        let (key, client, mut tickets) = (network.key(), network.peer().await, Vec::new());
        let hers = network.node(builder().key(key.clone()).data_dir(folder.path().join("data"))).await?;
        let nodes = [hers, network.node(builder().temporary()).await?];
        for node in &nodes {
            let owner = node.peer("owner").await?;
            owner.create("it", Purse::default()).await?;
            tickets.push(owner.mint::<Purse>("it").outright().await?.into_ticket());
        }
        CLOCK.set(Some((network.date(&nodes[0]), Instant::now())));
        let town = Self { network, folder, key, nodes, tickets, client };
        town.alice().set_payee(town.client.open::<Purse>(&town.tickets[1])).await?;
        Ok(town)
    }

    fn alice(&self) -> grano::Promise<Purse> {
        self.client.open(&self.tickets[0])
    }

    async fn back_up(&self) -> Result<()> {
        self.nodes[0].backup(self.folder.path().join("backup")).await
    }

    async fn restore(&mut self) -> Result<()> {
        let data = self.folder.path().join("data");
        self.nodes[0].close().await;
        std::fs::remove_dir_all(&data).unwrap();
        grano::restore_backup(self.folder.path().join("backup"), &data, grano::Purpose::Live)?;
        self.nodes[0] = self.network.node(builder().key(self.key.clone()).data_dir(data)).await?;
        self.nodes[0].reopen_grants().await.map(drop)
    }

    /// Alice's and Bob's, once all is paid.
    async fn balances(&self) -> Result<[i32; 2]> {
        sleep(10 * WAIT).await;
        Ok([self.alice().balance().await?, self.client.open::<Purse>(&self.tickets[1]).balance().await?])
    }
}

#[tokio::test(start_paused = true)]
async fn instalments_that_are_set_by_the_date_are_listed_and_not_paid_again() -> Result<()> {
    let mut town = Town::new().await?;
    town.alice().pay_later(3).await?;
    town.back_up().await?;
    assert_eq!(town.balances().await?, [-3, 3]);
    town.restore().await?;
    assert_eq!(town.balances().await?, [-3, 3]);
    assert_eq!(town.nodes[0].peer("owner").await?.failed_posts(None, 10).await?.len(), 3);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_keyed_order_is_known_again_however_long_it_waits() -> Result<()> {
    for [first, second] in [[3, 0], [0, 3], [40, 40]] {
        let mut town = Town::new().await?;
        town.back_up().await?;
        for looks in [first, second] {
            town.alice().pay_when_covered(CallKey::new("order")).await?;
            sleep(looks * WAIT + WAIT / 2).await;
            town.alice().deposit().await?;
            assert_eq!(town.balances().await?, [0, 1], "after {first} and {second} looks");
            town.restore().await?;
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_keyed_order_that_recurs_is_remembered_from_its_latest_payment() -> Result<()> {
    let mut town = Town::new().await?;
    town.back_up().await?;
    let start = town.network.date(&town.nodes[0]);
    for run in 0..2 {
        town.network.set_date(&town.nodes[0], start + run * LONG_WAIT);
        town.alice().pay_twice(CallKey::new("order")).await?;
        sleep(WAIT).await;
        // The payee's node forgets what is outdated before the second payment comes.
        town.network.set_date(&town.nodes[1], start + (run + 1) * LONG_WAIT);
        sleep(Duration::from_secs(200)).await;
        town.network.set_date(&town.nodes[0], start + (run + 1) * LONG_WAIT + WAIT);
        assert_eq!(town.balances().await?, [-2, 2]);
        town.restore().await?;
    }
    Ok(())
}
