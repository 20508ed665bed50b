//! An async method of a saved object holds no turn, and each of its updates is saved whole or not at all.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::{join_all, try_join_all};
use grano::{
    CallOptions, Data, Error, ErrorKind, Node, Peer, Ref, Reply, Result, Table, This, Trace, Unsaved, Watch,
};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc, watch};

use crate::objects::eventually;
use crate::sites::Site;

#[derive(Default, Data)]
struct Account {
    balance: u64,
    history: Table<u64, i64>,
    news: Watch<u64>,
    /// Plain data, which tells no method anything.
    changed: Unsaved<HashMap<String, Instant>>,
}

impl Account {
    fn with(balance: u64) -> Self {
        Self { balance, ..Self::default() }
    }

    fn add(&mut self, amount: i64) {
        self.history.insert(self.history.len() as u64, amount);
        self.changed.insert("balance".into(), Instant::now());
        self.news.set(self.balance.wrapping_add_signed(amount));
        self.balance = self.balance.checked_add_signed(amount).expect("it is covered");
    }
}

#[grano::object]
impl Account {
    pub async fn transfer(this: &This<Self>, to: Ref<Account>, amount: i64) -> Result<()> {
        this.update(|account| account.add(-amount)).await?;
        to.deposit_slowly(amount).await
    }

    /// Its answer is slow, as on a bad path.
    pub fn deposit_slowly(&mut self, amount: i64) -> Reply<()> {
        self.add(amount);
        Reply::later(async {
            tokio::time::sleep(Duration::from_secs(20)).await;
            Ok(())
        })
    }

    pub fn deposit(&mut self, amount: i64) {
        self.add(amount);
    }

    /// Takes the money back if the door says no.
    pub async fn pay(this: &This<Self>, door: Ref<Door>, amount: i64) -> Result<()> {
        this.update(|account| account.add(-amount)).await?;
        if door.pass().await != Ok(true) {
            this.update(|account| account.add(amount)).await?;
        }
        Ok(())
    }

    /// The manual's transfer, with a door between its steps.
    pub async fn transfer_or_refund(this: &This<Self>, door: Ref<Door>, to: Ref<Account>) -> Result<()> {
        this.update(|account| account.add(-30)).await?;
        let _ = door.pass().await;
        let deposited = to.deposit(30i64).await;
        if deposited.as_ref().is_err_and(Error::did_not_run) {
            this.update(|account| account.add(30)).await?;
        }
        deposited
    }

    pub async fn deposit_later(this: &This<Self>, amount: i64) -> Result<()> {
        tokio::task::yield_now().await;
        this.update(|account| account.add(amount)).await
    }

    pub async fn deposit_and_panic(this: &This<Self>, amount: i64) -> Result<()> {
        this.update(|account| account.add(amount)).await?;
        panic!("as the test asked");
    }

    pub async fn tell(this: &This<Self>, log: Ref<Log>) -> Result<()> {
        log.oneway().note("before")?;
        let tell = |account: &mut Self| {
            account.add(1);
            log.oneway().note("within")
        };
        this.update(tell).await??;
        log.oneway().note("after")
    }

    pub async fn next_balance(this: &This<Self>, log: Ref<Log>) -> Result<u64> {
        let mut news = this.read(|account| account.news.watch()).await?;
        log.oneway().note("listening")?;
        news.changed().await.map_err(Error::failed)
    }

    pub async fn latest_news(this: &This<Self>) -> Result<u64> {
        this.read(|account| account.news.watch()).await?.latest().await
    }

    pub fn balance(&self) -> u64 {
        self.balance
    }

    pub fn entry(&self, number: u64) -> i64 {
        self.history[&number]
    }

    pub fn history(&self) -> Vec<i64> {
        self.history.values().copied().collect()
    }
}

/// Keeps a method waiting until the test gives its answer.
#[derive(Trace)]
struct Door(#[trace(skip)] Arc<Semaphore>, #[trace(skip)] mpsc::Receiver<bool>);

#[grano::object]
impl Door {
    pub async fn pass(&mut self) -> bool {
        self.0.add_permits(1);
        self.1.recv().await.unwrap_or(false)
    }
}

/// Makes a call, and returns when it has reached its door.
async fn at_door<R>(host: &Peer, call: impl FnOnce(Ref<Door>) -> R) -> (R, mpsc::Sender<bool>) {
    let (knocks, (opener, opened)) = (Arc::new(Semaphore::new(0)), mpsc::channel(1));
    let reply = call(host.host(Door(knocks.clone(), opened)));
    knocks.acquire().await.unwrap().forget();
    (reply, opener)
}

#[derive(Clone, Default, Trace)]
struct Log(#[trace(skip)] Arc<Mutex<Vec<String>>>);

#[grano::object]
impl Log {
    pub fn note(&self, line: String) {
        self.0.lock().push(line);
    }
}

async fn start(site: &Site) -> Result<(Node, Peer)> {
    let node =
        Node::builder().threads(4).data_dir(site.data()).saved::<Account>().listen("127.0.0.1:0").await?;
    let carol = node.peer("carol").await?;
    Ok((node, carol))
}

async fn history_after_a_crash(node: Node, site: &Site) -> Result<Vec<i64>> {
    node.close().await;
    let (_node, carol) = start(site).await?;
    carol.load::<Account>("cash").await?.history().await
}

#[tokio::test]
async fn a_stop_in_the_middle_of_a_transfer_makes_no_money() -> Result<()> {
    let (here, there) = (Site::new(), Site::new());
    let ((node, alice), (_other, bob)) = (start(&here).await?, start(&there).await?);
    let (from, to) =
        (alice.create("cash", Account::with(100)).await?, bob.create("cash", Account::with(0)).await?);
    let payee = alice.open::<Account>(bob.mint::<Account>("cash").outright().await?.ticket()).await?;

    let _unanswered = from.transfer(&payee, 30i64);
    eventually("the money arrives", async || to.balance().await == Ok(30)).await;
    node.shutdown().await;

    let (_node, alice) = start(&here).await?;
    assert_eq!(alice.load::<Account>("cash").await?.balance().await?, 70);
    Ok(())
}

#[tokio::test]
async fn a_transfer_is_refunded_if_either_ticket_is_revoked_in_its_middle() -> Result<()> {
    for revoked in 0..2 {
        let site = Site::new();
        let (node, carol) = start(&site).await?;
        let (client, mut grants, mut accounts) = (node.transient_peer(), Vec::new(), Vec::new());
        for key in ["cash", "payee"] {
            carol.create(key, Account::with(100)).await?;
            let grant = carol.mint::<Account>(key).outright().await?;
            accounts.push(client.open::<Account>(grant.ticket()).await?);
            grants.push(grant.id());
        }
        let (reply, door) = at_door(&client, |door| accounts[0].transfer_or_refund(door, &accounts[1])).await;
        carol.revoke(grants[revoked]).await?;
        drop(door);
        assert!(!reply.await.unwrap_err().did_not_run());
        let history = async |key| carol.load::<Account>(key).await?.history().await;
        eventually("the refund is made", async || history("cash").await == Ok(vec![-30, 30])).await;
        assert!(history("payee").await?.is_empty());
    }
    Ok(())
}

#[tokio::test]
async fn other_methods_run_and_are_saved_while_one_waits() -> Result<()> {
    let site = Site::new();
    let (node, carol) = start(&site).await?;
    let account = carol.create("cash", Account::with(100)).await?;
    let _waiting = at_door(&carol, |door| account.pay(door, 30i64)).await;
    account.deposit(5i64).await?;
    assert_eq!(account.balance().await?, 75);
    assert_eq!(history_after_a_crash(node, &site).await?, [-30, 5]);
    Ok(())
}

#[tokio::test]
async fn a_first_update_comes_before_the_next_call() -> Result<()> {
    let site = Site::new();
    let (_node, carol) = start(&site).await?;
    for account in [carol.create("cash", Account::with(0)).await?, carol.host(Account::with(0))] {
        let calls = Vec::from_iter((0..200).map(|_| (account.deposit_and_panic(1i64), account.balance())));
        for (count, (panics, balance)) in (1..).zip(calls) {
            assert!(panics.await.unwrap_err().message().contains("panicked"));
            assert_eq!(balance.await?, count);
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_refund_passes_a_revocation_a_cancellation_and_a_paused_queue() -> Result<()> {
    let site = Site::new();
    let (node, carol) = start(&site).await?;
    let account = carol.create("cash", Account::with(100)).await?;
    let grant = carol.mint::<Account>("cash").outright().await?;
    let shared = node.transient_peer().open::<Account>(grant.ticket()).await?;
    let news = account.next_balance(carol.host(Log::default()));
    let call = |door| CallOptions::new().cancellable(|| shared.pay(door, 30i64));
    let ((_reply, canceller), door) = at_door(&carol, call).await;
    assert_eq!(news.await?, 70);

    let log = Log::default();
    let refunded = account.next_balance(carol.host(log.clone()));
    eventually("it listens", async || !log.0.lock().is_empty()).await;
    let _paused = grano_vat::untyped::AsCap::as_cap(&account).pause();
    canceller.cancel();
    carol.revoke(grant.id()).await?;
    drop(door);
    assert_eq!(refunded.await?, 100);
    assert_eq!(history_after_a_crash(node, &site).await?, [-30, 30]);
    Ok(())
}

#[tokio::test]
async fn a_readers_panic_fails_only_its_own_call() -> Result<()> {
    let site = Site::new();
    let (_node, carol) = start(&site).await?;
    let account = carol.create("cash", Account::with(100)).await?;
    let (paying, door) = at_door(&carol, |door| account.pay(door, 30i64)).await;
    assert!(account.entry(3u64).await.unwrap_err().message().contains("panicked"));
    door.send(true).await.unwrap();
    paying.await
}

#[tokio::test]
async fn a_writers_panic_stops_no_refund_and_no_answer_shows_its_change() -> Result<()> {
    let site = Site::new();
    let (node, carol) = start(&site).await?;
    let (account, log) = (carol.create("cash", Account::with(100)).await?, Log::default());
    let (paying, door) = at_door(&carol, |door| account.pay(door, 30i64)).await;
    let poll = account.next_balance(carol.host(log.clone()));
    eventually("it listens", async || !log.0.lock().is_empty()).await;
    assert!(account.deposit(-1000i64).await.is_err());
    drop(door);
    assert_eq!(poll.await.unwrap_err().kind(), ErrorKind::Failed);
    assert_eq!(paying.await.unwrap_err().kind(), ErrorKind::Failed);
    assert_eq!(history_after_a_crash(node, &site).await?, [-30, 30]);
    Ok(())
}

#[tokio::test]
async fn a_withheld_answer_says_that_its_method_ran_and_is_no_break() -> Result<()> {
    let site = Site::new();
    let (node, carol) = start(&site).await?;
    let account = carol.create("cash", Account::with(100)).await?;
    let grant = carol.mint::<Account>("cash").outright().await?;
    let alices = node.transient_peer().open::<Account>(grant.ticket()).await?;
    let (paying, door) = at_door(&carol, |door| alices.pay(door, 30i64)).await;
    assert!(account.deposit(-1000i64).await.is_err());
    door.send(true).await.unwrap();

    let error = paying.await.unwrap_err();
    assert_eq!(alices.balance().await?, 70, "her reference works, and the payment stands");
    assert_eq!(error.kind(), ErrorKind::Failed, "{error}");
    assert!(error.message().contains("its changes stand"), "{error}");
    Ok(())
}

#[tokio::test]
async fn messages_before_within_and_after_an_update_keep_their_order() -> Result<()> {
    let site = Site::new();
    let (_node, carol) = start(&site).await?;
    let (account, heard) = (carol.create("cash", Account::with(0)).await?, Log::default());
    let log = carol.host(heard.clone());
    account.tell(&log).await?;
    log.note("last").await?;
    assert_eq!(*heard.0.lock(), ["before", "within", "after", "last"]);
    Ok(())
}

#[tokio::test]
async fn updates_that_panic_among_other_calls_lose_none_and_leave_no_trace() -> Result<()> {
    let site = Site::new();
    let (node, carol) = start(&site).await?;
    let account = carol.create("cash", Account::with(0)).await?;
    for _ in 0..50 {
        let (mut updates, mut deposits) = (Vec::new(), Vec::new());
        for amount in [1, -1_000_000, 1, 1, -1_000_000, 1i64] {
            updates.push(account.deposit_later(amount));
            account.oneway().deposit(1i64)?;
            deposits.push(account.deposit(1i64));
        }
        join_all(updates).await;
        try_join_all(deposits).await?;
    }
    assert_eq!(account.balance().await?, 50 * 16);
    assert_eq!(history_after_a_crash(node, &site).await?, [1; 50 * 16]);
    Ok(())
}

#[grano::object]
trait Jar {
    async fn fill(this: &This<Self>, coins: u64) -> Result<u64>;
}

#[grano::object]
impl Jar for Pot {
    async fn fill(this: &This<Self>, coins: u64) -> Result<u64> {
        this.update(|pot| pot.0 += coins).await?;
        this.read(|pot| pot.0).await
    }
}

#[derive(grano::Data)]
struct Pot(u64);

#[tokio::test]
async fn a_trait_can_have_such_methods() -> Result<()> {
    let node = Node::builder().temporary().saved::<Pot>().start().await?;
    assert_eq!(node.peer("carol").await?.create("pot", Pot(1)).await?.fill(2u64).await?, 3);
    Ok(())
}

#[derive(Default, Data)]
struct Meter {
    sampled: u32,
    wire: Wire,
}

#[derive(Default, Data)]
struct Wire {
    #[trace(skip)]
    news: Unsaved<watch::Sender<u32>>,
}

#[grano::object]
impl Meter {
    pub fn set_and_panic(&mut self) {
        self.wire.news.send_replace(101);
        panic!("as the test asked");
    }

    pub async fn sample(this: &This<Self>, door: Ref<Door>) -> Result<()> {
        let news = this.read(|meter| meter.wire.news.subscribe()).await?;
        door.pass().await?;
        this.update(|meter| meter.sampled = *news.borrow()).await
    }

    pub fn sampled(&self) -> u32 {
        self.sampled
    }
}

#[tokio::test]
async fn a_method_that_no_step_has_woken_saves_nothing_that_a_panic_left_in_a_channel() -> Result<()> {
    let node = Node::builder().temporary().saved::<Meter>().start().await?;
    let carol = node.peer("carol").await?;
    let meter = carol.create("meter", Meter::default()).await?;
    let (sampling, door) = at_door(&carol, |door| meter.sample(door)).await;
    assert!(meter.set_and_panic().await.is_err());
    drop(door);
    let error = sampling.await.unwrap_err();
    assert_eq!(meter.sampled().await?, 0);
    assert!(error.message().contains("`grano::Watch`"), "{error}");
    Ok(())
}

#[tokio::test]
async fn a_watcher_gets_each_saved_value_and_none_that_is_undone() -> Result<()> {
    let site = Site::new();
    let ((node, carol), account) = (start(&site).await?, Account::with(0));
    let mut news = account.news.watch();
    let account = carol.create("cash", account).await?;
    assert_eq!(news.latest().await?, 0);
    account.deposit(5i64).await?;
    assert_eq!((news.changed().await?, news.latest().await?), (5, 5));
    let (undone, _) = tokio::join!(news.changed(), account.deposit(-1000i64));
    assert_eq!(undone.unwrap_err().kind(), ErrorKind::NotDelivered);
    assert_eq!(news.latest().await.unwrap_err().kind(), ErrorKind::NotDelivered);

    node.close().await;
    let (_node, carol) = start(&site).await?;
    assert_eq!(carol.load::<Account>("cash").await?.latest_news().await?, 5);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_method_that_watches_fails_when_its_object_is_unloaded_or_deleted() -> Result<()> {
    #[derive(Default, Data)]
    struct Tank {
        contents: Watch<String>,
    }
    #[grano::object]
    impl Tank {
        pub fn fill(&mut self, bytes: usize) {
            self.contents.set("x".repeat(bytes));
        }

        pub async fn next(this: &This<Self>) -> Result<String> {
            this.read(|tank| tank.contents.watch()).await?.changed().await
        }
    }

    for is_deleted in [false, true] {
        let network = grano::testing::Network::new();
        let node = network.node(Node::builder().temporary().saved::<Tank>()).await?;
        let carol = node.peer("carol").await?;
        carol.create("tank", Tank::default()).await?;
        let grant = carol.mint::<Tank>("tank").outright().await?;
        let tank = network.peer().await.open::<Tank>(grant.ticket()).await?;
        let mut poll = tank.next();
        let patience = Duration::from_secs(100);
        assert!(tokio::time::timeout(patience, &mut poll).await.is_err(), "nothing has changed");
        if is_deleted {
            carol.delete::<Tank>("tank").await?;
        } else {
            assert!(tank.fill(9usize << 20).await.is_err());
        }
        assert!(tokio::time::timeout(patience, poll).await.expect("it ends").is_err());
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_wait_on_an_unsaved_channel_ends_when_its_object_is_unloaded_or_deleted() -> Result<()> {
    #[derive(Default, Data)]
    struct Tank {
        contents: String,
        channel: grano::Unsaved<tokio::sync::watch::Sender<u32>>,
    }
    #[grano::object]
    impl Tank {
        pub fn fill(&mut self, bytes: usize) {
            self.contents = "x".repeat(bytes);
        }

        pub async fn next(this: &This<Self>) -> Result<()> {
            this.read(|tank| tank.channel.subscribe()).await?.changed().await.map_err(grano::Error::failed)
        }

        pub fn next_later(&self) -> grano::Reply<()> {
            let mut changes = self.channel.subscribe();
            grano::Reply::later(async move { changes.changed().await.map_err(grano::Error::failed) })
        }
    }

    for (is_deleted, is_async) in [(true, true), (true, false), (false, true), (false, false)] {
        let network = grano::testing::Network::new();
        let node = network.node(Node::builder().temporary().saved::<Tank>()).await?;
        let carol = node.peer("carol").await?;
        carol.create("tank", Tank::default()).await?;
        let grant = carol.mint::<Tank>("tank").outright().await?;
        let tank = network.peer().await.open::<Tank>(grant.ticket()).await?;
        let mut poll = if is_async { tank.next() } else { tank.next_later() };
        assert!(
            tokio::time::timeout(Duration::from_secs(100), &mut poll).await.is_err(),
            "nothing has changed"
        );
        if is_deleted {
            carol.delete::<Tank>("tank").await?;
        } else {
            assert!(tank.fill(9usize << 20).await.is_err());
        }
        assert!(tokio::time::timeout(Duration::from_secs(10), poll).await.expect("it ends").is_err());
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_reference_in_a_value_is_saved_only_where_it_may_come_back_broken() -> Result<()> {
    use grano::{Table, UntilRestart, Value};

    #[derive(Default, Data)]
    struct Drawer {
        kept: Vec<Value>,
        passing: UntilRestart<Table<u32, Value>>,
    }
    #[grano::object]
    impl Drawer {
        pub fn put(&mut self, value: Value, is_kept: bool) {
            if is_kept { self.kept.push(value) } else { _ = self.passing.insert(0, value) }
        }

        pub fn count(&self) -> (usize, usize) {
            (self.kept.len(), self.passing.len())
        }
    }

    let network = grano::testing::Network::new();
    let node = network.node(Node::builder().temporary().saved::<Drawer>()).await?;
    let carol = node.peer("carol").await?;
    let (inner, revoker) = carol.create("inner", Drawer::default()).await?.revocable()?;
    let value = Value::List(vec![Value::Ref(inner.cast())]);
    let refusal = carol.create("never", Drawer { kept: vec![value.clone()], ..Drawer::default() }).await;
    assert!(refusal.unwrap_err().message().contains("UntilRestart"));

    let drawer = carol.create("outer", Drawer::default()).await?;
    drawer.put(&value, false).await?;
    assert!(drawer.put(&value, true).await.unwrap_err().message().contains("UntilRestart"));
    // As is one that an earlier release has saved.
    revoker.revoke().await;
    let drawer = carol.load::<Drawer>("outer").await?;
    drawer.put(&value, true).await?;
    assert_eq!(drawer.count().await?, (1, 1));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn nor_is_it_saved_in_a_table_a_log_a_watch_or_a_post() -> Result<()> {
    use grano::{Log, Table, Value, Watch};

    #[derive(Default, Data)]
    struct Shelf {
        table: Table<u32, Value>,
        log: Log<Value>,
        watch: Watch<Option<Value>>,
        next: Option<grano::SavedRef<Shelf>>,
    }
    #[grano::object]
    impl Shelf {
        pub fn put(&mut self, value: Value, place: u8) -> Result<()> {
            match place {
                0 => _ = self.table.insert(0, value),
                1 => _ = self.log.push(value),
                2 => self.watch.set(Some(value)),
                _ => self.next.as_ref().expect("it has one").post().put(value, 0u8).send()?,
            }
            Ok(())
        }
    }

    let network = grano::testing::Network::new();
    let node = network.node(Node::builder().temporary().saved::<Shelf>().allow_saved_refs::<Shelf>()).await?;
    let carol = node.peer("carol").await?;
    let inner = carol.create("inner", Shelf::default()).await?;
    carol.create("outer", Shelf { next: Some(grano::Ref::save(&inner).await?), ..Shelf::default() }).await?;
    for place in 0..4u8 {
        let shelf = carol.load::<Shelf>("outer").await?;
        shelf.put(Value::List(Vec::new()), place).await?;
        let refusal = shelf.put(Value::Ref(inner.clone().cast()), place).await.unwrap_err();
        assert!(refusal.message().contains("a restart"), "{place}: {refusal}");
    }
    Ok(())
}
