//! Payments by posts, alarms and keyed calls, through tickets, facets and bots, beside every kind of fault.
//!
//! Each is paid once or refunded once. Only a restore may leave one in doubt, and then it is listed.

mod standing;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use grano::testing::Network;
use grano::{
    CallKey, Contact, Data, ErrorKind, Fleet, Forward, Node, Peer, Ref, Result, SavedRef, SecretKey, Table,
    This, Ticket, Trace,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Deserializer, Serialize};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

/// While this is set, the nodes stand for a release that cannot read a [`Slip`].
static IS_BAD_RELEASE: AtomicBool = AtomicBool::new(false);

#[derive(Debug, PartialEq, Data, Serialize)]
#[data(serde)]
struct Slip(u32);

impl<'de> Deserialize<'de> for Slip {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let number = u32::deserialize(from)?;
        if IS_BAD_RELEASE.load(SeqCst) {
            Err(serde::de::Error::custom("unreadable"))
        } else {
            Ok(Self(number))
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Data)]
enum Line {
    Ordered,
    Paid,
    Refunded,
}

#[derive(Clone, Copy, Debug, Data)]
enum Way {
    AtOnce,
    Timed,
    ByAlarm,
    /// By an alarm that another has set.
    ByChain,
    /// By a neighbour's account, which posts it on.
    ByRelay,
}

#[derive(Default, Data)]
struct Account {
    payees: BTreeMap<String, SavedRef<Account>>,
    /// With the payments' numbers.
    book: Table<usize, (u32, Line)>,
}

#[grano::object]
impl Account {
    pub async fn add_payee(this: &This<Self>, name: String, payee: Ref<Account>) -> Result<()> {
        let payee = Ref::save(&Ref::outright(&payee)).await?;
        this.update(|account| _ = account.payees.insert(name, payee)).await
    }

    pub fn order(&mut self, key: Option<CallKey>, number: u32, to: String, way: Way) -> Result<()> {
        let (own, wait) = (grano::post::<Self>(), Duration::from_secs(u64::from(number % 40)));
        match way {
            Way::AtOnce => self.payment(number, &to).send(),
            Way::Timed => self.payment(number, &to).after(wait).send(),
            Way::ByAlarm | Way::ByChain => {
                let alarm = own.carry_out(Slip(number), to, matches!(way, Way::ByChain));
                alarm.after(wait).if_undelivered(own.refund(number)).send()
            }
            Way::ByRelay => {
                self.payees["relay"].post().pass_on(number, to).if_undelivered(own.refund(number)).send()
            }
        }?;
        drop(key);
        self.write(number, Line::Ordered);
        Ok(())
    }

    pub fn order_once(&mut self, #[once] key: CallKey, number: u32, to: String, way: Way) -> Result<()> {
        self.order(Some(key), number, to, way)
    }

    #[post]
    fn carry_out(&mut self, slip: Slip, to: String, is_early: bool) -> Result<()> {
        let (own, number) = (grano::post::<Self>(), slip.0);
        match is_early {
            true => own
                .carry_out(slip, to, false)
                .after(Duration::from_secs(5))
                .if_undelivered(own.refund(number)),
            false => self.payment(number, &to),
        }
        .send()
    }

    pub fn pass_on(&mut self, number: u32, to: String) -> Result<()> {
        self.payment(number, &to).send()
    }

    fn payment(&self, number: u32, to: &str) -> grano::Post {
        self.payees[to].post().deposit(number).if_undelivered(grano::post::<Self>().refund(number))
    }

    pub fn deposit(&mut self, number: u32) -> Result<()> {
        grano::post::<Self>().thank().after(Duration::from_secs(1)).send()?;
        self.write(number, Line::Paid);
        Ok(())
    }

    #[post]
    fn refund(&mut self, number: u32) -> Result<()> {
        grano::post::<Self>().thank().send()?;
        self.write(number, Line::Refunded);
        Ok(())
    }

    #[post]
    fn thank(&mut self) {}

    fn write(&mut self, number: u32, line: Line) {
        self.book.insert(self.book.len(), (number, line));
    }

    pub fn book(&self) -> Vec<(u32, Line)> {
        self.book.values().copied().collect()
    }

    /// As a bot.
    pub async fn order_from(
        _: &This<Self>,
        payer: Ref<Account>,
        number: u32,
        to: String,
        way: Way,
    ) -> Result<()> {
        payer.order(None::<CallKey>, number, to, way).await
    }
}

#[derive(Trace)]
struct Counter(Ref<Account>);

#[grano::object]
impl Counter {
    async fn load(peer: Peer, key: String) -> Result<Self> {
        peer.load(&key).await.map(Self)
    }

    pub fn order_once(&self, key: CallKey, number: u32, to: String, way: Way) -> Forward<()> {
        self.0.forward().order_once(key, number, to, way)
    }
}

/// The payer and the relay stay on node 0, which is the one that is restored. The payees move between the others.
const TENANTS: [(&str, usize); 4] = [("payer", 0), ("relay", 0), ("bob", 1), ("carol", 2)];

struct Banks {
    network: Network,
    keys: [SecretKey; 3],
    folder: TempDir,
    nodes: Vec<Node>,
    client: Peer,
    tickets: BTreeMap<&'static str, Ticket>,
    /// Those through which Carol is paid.
    revocable: Vec<Ticket>,
}

impl Banks {
    async fn open(seed: u64) -> Result<Self> {
        let (network, folder) = (Network::seeded(seed), TempDir::new().unwrap());
        let keys = [(); 3].map(|()| network.key());
        let (client, (nodes, tickets, revocable)) = (network.peer().await, Default::default());
        let mut it = Self { network, keys, folder, nodes, client, tickets, revocable };
        for index in 0..3 {
            it.nodes.push(it.start(index).await?);
        }
        for (name, index) in TENANTS {
            let tenant = it.nodes[index].peer(name).await?;
            tenant.create("it", Account::default()).await?;
            it.tickets.insert(name, tenant.mint::<Account>("it").outright().await?.into_ticket());
        }
        let counter = it.tenant("payer").mint::<Counter>("it").outright().await?;
        it.tickets.insert("counter", counter.into_ticket());
        for from in ["payer", "relay"] {
            let carols = it.tenant("carol").mint::<Account>("it").outright().await?.into_ticket();
            for (to, ticket) in
                [("bob", &it.tickets["bob"]), ("relay", &it.tickets["relay"]), ("carol", &carols)]
            {
                if to != from {
                    it.account(from).add_payee(to, it.client.open::<Account>(ticket)).await?;
                }
            }
            it.revocable.push(carols);
        }
        Ok(it)
    }

    async fn start(&self, index: usize) -> Result<Node> {
        let contact = |key: &SecretKey| Contact { key: key.public(), hints: vec!["bank.invalid:1".into()] };
        let fleet = Fleet { seeds: self.keys.iter().map(contact).collect(), nodes: Vec::new() };
        let builder = Node::builder()
            .key(self.keys[index].clone())
            .data_dir(self.folder.path().join(index.to_string()));
        let builder = builder.fleet(fleet).saved::<Account>().allow_saved_refs::<Account>();
        let node = self.network.node(builder.restore_with(Counter::load)).await?;
        node.peers().await.map(|_| node)
    }

    async fn restart(&mut self, index: usize) -> Result<()> {
        self.nodes[index].close().await;
        self.nodes[index] = self.start(index).await?;
        Ok(())
    }

    async fn back_up(&self) -> Result<()> {
        self.nodes[0].backup(self.folder.path().join("backup")).await
    }

    async fn restore(&mut self) -> Result<()> {
        let (backup, data) = (self.folder.path().join("backup"), self.folder.path().join("0"));
        self.nodes[0].close().await;
        std::fs::remove_dir_all(&data).unwrap();
        grano::restore_backup(backup, data, grano::Purpose::Live)?;
        self.nodes[0] = self.start(0).await?;
        self.nodes[0].reopen_grants().await.map(drop)
    }

    fn tenant(&self, name: &str) -> Peer {
        self.nodes.iter().flat_map(Node::hosted_peers).find(|it| it.name() == Some(name)).expect(name)
    }

    fn account(&self, name: &str) -> grano::Promise<Account> {
        self.client.open(&self.tickets[name])
    }

    /// Returns whether it was confirmed.
    async fn place(&self, order: Order) -> bool {
        let (Order { number, to, way, route }, key) = (order, CallKey::new(order.number.to_string()));
        let reply = match route {
            Route::Ticket => self.account("payer").order(None::<CallKey>, number, to, way),
            Route::Bot => self.account("bob").order_from(self.account("payer"), number, to, way),
            Route::Key => self.account("payer").order_once(key, number, to, way),
            Route::Facet => {
                self.client.open::<Counter>(&self.tickets["counter"]).order_once(key, number, to, way)
            }
        };
        matches!(timeout(Duration::from_secs(2), reply).await, Ok(Ok(())))
    }

    /// Every line of every book, and how often it stands there.
    async fn lines(&self) -> Result<BTreeMap<(u32, Line), usize>> {
        let mut lines = BTreeMap::new();
        for (name, _) in TENANTS {
            self.account(name)
                .book()
                .await?
                .into_iter()
                .for_each(|line| *lines.entry(line).or_default() += 1);
        }
        Ok(lines)
    }

    /// Once nothing waits.
    async fn listed(&self) -> Result<BTreeSet<u32>> {
        sleep(Duration::from_secs(180)).await;
        let mut listed = BTreeSet::new();
        for (name, _) in TENANTS {
            assert_eq!(self.tenant(name).waiting_posts(None, 1).await?.len(), 0, "{name}");
            for post in self.tenant(name).failed_posts(None, usize::MAX).await? {
                if post.method != "thank" {
                    assert_eq!(post.error.kind(), ErrorKind::OutcomeUnknown, "{post:?}");
                    listed.extend(post.arguments.first().map(|number| number.to::<u32>().unwrap()));
                }
            }
        }
        Ok(listed)
    }
}

#[derive(Clone, Copy, Debug)]
struct Order {
    number: u32,
    to: &'static str,
    way: Way,
    route: Route,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Route {
    Ticket,
    Bot,
    Key,
    Facet,
}

const WAYS: [Way; 5] = [Way::AtOnce, Way::Timed, Way::ByAlarm, Way::ByChain, Way::ByRelay];

struct Customer {
    random: StdRng,
    orders: Vec<Order>,
    confirmed: BTreeSet<u32>,
}

impl Customer {
    async fn shop(&mut self, banks: &Banks, seconds: u64) {
        let end = tokio::time::Instant::now() + Duration::from_secs(seconds);
        while tokio::time::Instant::now() < end {
            let order = Order {
                number: self.orders.len() as u32,
                to: ["bob", "carol"][self.random.random_range(..2usize)],
                way: WAYS[self.random.random_range(..WAYS.len())],
                route: [Route::Ticket, Route::Bot, Route::Key, Route::Facet]
                    [self.random.random_range(..4usize)],
            };
            self.orders.push(order);
            self.confirmed.extend(banks.place(order).await.then_some(order.number));
            sleep(Duration::from_millis(self.random.random_range(..1500))).await;
        }
    }

    /// Repeats each call that has a key, whether or not it was confirmed.
    async fn repeat(&mut self, banks: &Banks, from: usize) {
        for &order in self.orders[from..].iter().filter(|it| [Route::Key, Route::Facet].contains(&it.route)) {
            self.confirmed.extend(banks.place(order).await.then_some(order.number));
        }
    }
}

async fn run(seed: u64) -> Result<()> {
    let (mut banks, has_restores) = (Banks::open(seed).await?, seed % 2 == 1);
    let (mut random, mut faults) = (StdRng::seed_from_u64(seed), Vec::from_iter(0..7));
    let (orders, confirmed) = Default::default();
    let mut customer = Customer { random: StdRng::seed_from_u64(!seed), orders, confirmed };
    while !faults.is_empty() {
        customer.shop(&banks, 10).await;
        let (victim, first) = (random.random_range(..3usize), customer.orders.len());
        match faults.swap_remove(random.random_range(..faults.len())) {
            0 => {
                banks.network.set_sync_time(&banks.nodes[victim], Duration::MAX);
                customer.shop(&banks, 70).await;
                banks.network.set_sync_time(&banks.nodes[victim], Duration::from_millis(1));
            }
            1 => {
                banks.network.isolate(&banks.nodes[victim]);
                customer.shop(&banks, 30).await;
                banks.network.heal();
            }
            2 => banks.restart(victim).await?,
            3 => {
                let bob = banks.tenant("bob");
                let (moved, ()) = tokio::join!(
                    banks.nodes[1].move_peer(&bob, banks.nodes[2].key()),
                    customer.shop(&banks, 10)
                );
                moved?;
            }
            4 => {
                IS_BAD_RELEASE.store(true, SeqCst);
                banks.restart(0).await?;
                customer.shop(&banks, 20).await;
                IS_BAD_RELEASE.store(false, SeqCst);
                banks.restart(0).await?;
            }
            5 => _ = banks.tenant("carol").revoke(banks.revocable[victim % 2].grant_id()).await?,
            _ if has_restores => {
                banks.back_up().await?;
                customer.shop(&banks, 25).await;
                banks.tenant("carol").revoke(banks.revocable[victim % 2].grant_id()).await?;
                banks.restore().await?;
                customer.confirmed.retain(|&number| number < first as u32);
            }
            _ => {}
        }
        sleep(Duration::from_secs(10)).await;
        customer.repeat(&banks, first).await;
    }

    let (listed, lines) = (banks.listed().await?, banks.lines().await?);
    assert!(has_restores || listed.is_empty(), "seed {seed} lists {listed:?}");
    assert!(customer.confirmed.len() > 80, "seed {seed} confirms {}", customer.confirmed.len());
    for order in &customer.orders {
        let count = |line| lines.get(&(order.number, line)).copied().unwrap_or(0);
        let [ordered, paid, refunded] = [Line::Ordered, Line::Paid, Line::Refunded].map(count);
        let what =
            format!("seed {seed}: {order:?} is ordered {ordered}, paid {paid} and refunded {refunded} times");
        assert!(ordered <= 1 && paid + refunded <= 1, "{what}");
        assert!(ordered == 1 || !customer.confirmed.contains(&order.number), "{what}");
        assert!(paid + refunded >= ordered || listed.contains(&order.number), "{what}");
        assert!(paid + refunded <= ordered || has_restores, "{what}");
    }
    Ok(())
}

/// `MONEY_SEEDS` runs more. No other test may use a [`Slip`].
#[tokio::test(start_paused = true)]
async fn each_payment_is_paid_once_or_refunded_once_unless_a_restore_lists_it() -> Result<()> {
    for seed in 0..std::env::var("MONEY_SEEDS").map_or(4, |count| count.parse().unwrap()) {
        run(seed).await?;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn after_a_restore_a_repeated_key_pays_nobody_again_and_a_new_one_pays() -> Result<()> {
    let mut banks = Banks::open(0).await?;
    let order = |number, way| Order { number, to: "bob", way, route: Route::Key };
    let ways = [(0, Way::AtOnce), (1, Way::Timed), (2, Way::ByRelay)];
    banks.back_up().await?;
    for _ in 0..3 {
        for (number, way) in ways {
            assert!(banks.place(order(number, way)).await);
        }
        assert_eq!(banks.listed().await?, [].into());
        banks.restore().await?;
    }
    assert!(banks.place(order(3, Way::AtOnce)).await);
    assert_eq!(banks.listed().await?, [].into());
    let paid = Vec::from_iter(banks.lines().await?.into_iter().filter(|((_, line), _)| *line == Line::Paid));
    assert_eq!(paid, [0, 1, 2, 3].map(|number| ((number, Line::Paid), 1)));
    Ok(())
}
