//! Saved accounts pay each other under steady calls while their node stops or their ledger moves. No money is lost.

use std::cell::Cell;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use grano::testing::{Network, give};
use grano::{Node, Peer, Promise, Ref, Result, This, Ticket, Trace};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use crate::objects::{eventually, stay_busy};
use crate::sites::Site;

#[derive(Clone, Copy, Debug, grano::Data)]
enum Manner {
    OneWay,
    DroppedReply,
}

/// How an account comes by its payee.
#[derive(Clone, Copy, Debug)]
enum Route {
    /// The other account is in its state.
    Saved,
    /// Each call brings the other account.
    Passed,
    /// It pays on a directory's answer, which is the other account.
    Returned,
    /// The same, for a till on a further node.
    Piped,
    /// Each call brings the till, as it came out of one of the bank's tickets.
    Gated,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Stop,
    Drain,
    HandBack,
}

#[derive(Default, grano::Data, Trace)]
struct Account {
    balance: i64,
    payee: grano::UntilRestart<Option<Ref<Account>>>,
    is_slow: bool,
}

#[grano::object]
impl Account {
    pub fn set_payee(&mut self, payee: Ref<Account>) {
        self.payee.0 = Some(payee);
    }

    pub fn payee(&self) -> Option<Ref<Account>> {
        self.payee.0.clone()
    }

    pub fn pay(
        &mut self,
        manner: Manner,
        payee: Option<Ref<Account>>,
        directory: Option<Ref<Directory>>,
    ) -> Result<()> {
        let payee = payee.or_else(|| self.payee.0.clone()).expect("it has a payee");
        let payee: Promise<Account> = match directory {
            Some(directory) => directory.find(payee),
            None => payee.into(),
        };
        match manner {
            Manner::OneWay => payee.oneway().credit()?,
            Manner::DroppedReply => drop(payee.credit()),
        }
        self.balance -= 1;
        Ok(())
    }

    pub async fn credit(this: &This<Self>) -> Result<()> {
        let is_slow = this
            .update(|account| {
                account.balance += 1;
                account.is_slow
            })
            .await?;
        if is_slow {
            let _busy = stay_busy();
            sleep(Duration::from_millis(3)).await;
        }
        Ok(())
    }

    pub fn balance(&self) -> i64 {
        self.balance
    }
}

struct Directory;

#[grano::object]
impl Directory {
    pub async fn find(&self, account: Ref<Account>) -> Ref<Account> {
        sleep(Duration::from_millis(300)).await;
        account
    }
}

/// A home and its keepers, whose peer has two accounts and a third that holds a shop's till.
struct Bank {
    nodes: Vec<Node>,
    accounts: Vec<Ticket>,
    share: Ticket,
    till: Ref<Account>,
    shop: Peer,
    network: Network,
    _sites: [Site; 3],
}

impl Bank {
    async fn new() -> Result<Self> {
        let (network, sites, mut nodes) = (Network::new(), [(); 3].map(|()| Site::new()), Vec::new());
        for (index, site) in sites.iter().enumerate() {
            let builder = Node::builder().key(site.key()).data_dir(site.data()).saved::<Account>();
            let builder = match index {
                0 => builder.keepers(sites[1..].iter().map(Site::contact)),
                _ => builder.keeps_for([sites[0].contact()]),
            };
            nodes.push(network.node(builder).await?);
        }
        let (carol, mut accounts) = (nodes[0].peer("carol").await?, Vec::new());
        for name in ["one", "other"] {
            carol.create(name, Account::default()).await?;
            accounts.push(carol.mint::<Account>(name).first_contact().outright().await?.into_ticket());
        }
        carol.create("office", Account::default()).await?;
        let share = carol.mint::<Account>("office").outright().await?.into_ticket();
        let is_in_step = |node: &Node| node.ledger_status().iter().all(|it| it.is_in_step);
        eventually("the members are in step", async || nodes.iter().all(is_in_step)).await;
        let shop = network.peer().await;
        let till = shop.host(Account { is_slow: true, ..Account::default() });
        Ok(Self { nodes, accounts, share, till, shop, network, _sites: sites })
    }

    async fn total(&self, auditor: &Peer) -> Result<i64> {
        let mut total = self.till.balance().await?;
        for ticket in &self.accounts {
            total += auditor.open::<Account>(ticket).balance().await?;
        }
        Ok(total)
    }
}

async fn pay_through(event: Event, route: Route, manner: Manner, random: &mut StdRng) -> Result<()> {
    let (bank, what) = (Bank::new().await?, format!("{event:?}, {route:?}, {manner:?}"));
    let (home, alice, dave) = (&bank.nodes[0], bank.network.peer().await, bank.network.peer().await);
    if event == Event::HandBack {
        home.drain().await?;
    }
    let directory = give(&dave, &dave.host(Directory), &alice).await?;
    let till = give(&bank.shop, &bank.till, &alice).await?;
    let accounts = join_all(bank.accounts.iter().map(async |it| alice.open::<Account>(it).await)).await;
    let accounts = accounts.into_iter().collect::<Result<Vec<_>>>()?;
    accounts[0].set_payee(&accounts[1]).await?;
    accounts[1].set_payee(&accounts[0]).await?;
    let office = alice.open::<Account>(&bank.share).await?;
    office.set_payee(&till).await?;
    let gated = alice.open::<Account>(&bank.share).payee().await?;

    // The slow till would get a backlog as long as this machine is fast.
    let most = if matches!(route, Route::Piped | Route::Gated) { 600 } else { u32::MAX };
    let paid = Cell::new(0);
    let paying = join_all([0, 1].map(async |payer: usize| {
        let (payee, directory) = match route {
            Route::Saved => (None, None),
            Route::Passed => (Some(accounts[1 - payer].clone()), None),
            Route::Returned => (None, Some(directory.clone())),
            Route::Piped => (Some(till.clone()), Some(directory.clone())),
            Route::Gated => (gated.clone(), None),
        };
        let pay = || accounts[payer].pay(manner, payee.clone(), directory.clone());
        // Each caller asks again at once, so that some call always waits.
        join_all((0..16).map(async |_| {
            while paid.get() < most && pay().await.is_ok() {
                paid.set(paid.get() + 1);
            }
        }))
        .await
    }));
    let moving = async {
        eventually("payments are made", async || paid.get() > 100).await;
        sleep(Duration::from_millis(random.random_range(0..50))).await;
        let began = Instant::now();
        match event {
            Event::Stop => assert_eq!(home.shutdown().await, []),
            Event::Drain => home.drain().await.expect("a keeper takes over"),
            Event::HandBack => {
                home.undrain();
                eventually("the home serves", async || home.ledger_status()[0].is_serving).await;
            }
        }
        began.elapsed()
    };
    let (_, took) = tokio::join!(paying, moving);
    assert!(took < Duration::from_secs(30), "{what}: it went on serving for {took:?}");

    // After a hand-back the till may still be far behind.
    let began = Instant::now();
    while bank.total(&alice).await != Ok(0) && began.elapsed() < Duration::from_secs(20) {
        sleep(Duration::from_millis(20)).await;
    }
    assert_eq!(bank.total(&alice).await?, 0, "{what}");
    Ok(())
}

async fn pay_in_every_way(event: Event) -> Result<()> {
    let mut random = StdRng::seed_from_u64(event as u64);
    for route in [Route::Saved, Route::Passed, Route::Returned, Route::Piped, Route::Gated] {
        for manner in [Manner::OneWay, Manner::DroppedReply] {
            pay_through(event, route, manner, &mut random).await?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_stop_under_load_loses_no_payment() -> Result<()> {
    pay_in_every_way(Event::Stop).await
}

#[tokio::test]
async fn a_drain_under_load_loses_no_payment() -> Result<()> {
    pay_in_every_way(Event::Drain).await
}

#[tokio::test]
async fn a_hand_back_under_load_loses_no_payment() -> Result<()> {
    pay_in_every_way(Event::HandBack).await
}
