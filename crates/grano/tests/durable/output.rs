//! Nothing that a saved object sends leaves before the save of all that it could have seen.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use grano::testing::Network;
use grano::{
    Bytes, Data, Error, ErrorKind, Node, Peer, Promise, Quotas, Ref, Reply, Resolver, Result, This, Trace,
    Unsaved,
};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio::time::timeout;

use crate::objects::eventually;
use crate::sites::Site;

#[derive(Default, Data)]
struct Account {
    balance: u32,
    notes: String,
    #[trace(skip)]
    changes: Unsaved<watch::Sender<u32>>,
    #[trace(skip)]
    payees: Unsaved<Vec<Resolver<Shop>>>,
}

#[grano::object]
impl Account {
    pub fn balance(&self) -> u32 {
        self.balance
    }

    pub fn deposit(&mut self, amount: u32) {
        self.balance += amount;
        self.changes.send_replace(self.balance);
        self.payees.drain(..).for_each(|payee| payee.resolve(Ok(Ref::new(Shop::default()))));
        assert!(amount < 1000, "as the test asked");
    }

    pub async fn deposit_and_ask(this: &This<Self>, amount: u32, shops: Vec<Ref<Shop>>) -> Result<()> {
        this.update(|account| account.deposit(amount)).await?;
        for shop in shops {
            shop.serve("asked").await?;
        }
        Ok(())
    }

    pub fn order(&mut self, shop: Ref<Shop>) -> Result<Reply<()>> {
        self.deposit(1);
        shop.oneway().note("order")?;
        Ok(Reply::later(async move {
            shop.oneway().note("payment")?;
            tokio::task::yield_now().await;
            shop.note("thanks").await
        }))
    }

    pub fn forward(&mut self, shop: Ref<Shop>) -> Reply<()> {
        self.deposit(1);
        Reply::later(shop.serve("forwarded"))
    }

    pub fn ask_later(&mut self, shop: Ref<Shop>) -> Reply<()> {
        self.deposit(1);
        Reply::later(async move { shop.serve("asked later").await })
    }

    /// A long poll, which also tells a shop.
    pub fn next_balance(&self, shop: Ref<Shop>) -> Reply<u32> {
        let mut changes = self.changes.subscribe();
        Reply::later(async move {
            changes.changed().await.map_err(|_| Error::failed("ask again"))?;
            let balance = *changes.borrow();
            shop.oneway().note(balance.to_string())?;
            Ok(balance)
        })
    }

    pub fn next_payee(&mut self) -> Promise<Shop> {
        let (promise, payee) = Promise::pending();
        self.payees.push(payee);
        promise
    }

    pub async fn note_when_told(this: &This<Self>, shop: Ref<Shop>) -> Result<()> {
        let _ = shop.serve("asked").await;
        this.update(|account| account.notes = "written too late".into()).await
    }

    pub fn outgrow(&mut self) {
        self.notes = "x".repeat(9 << 20);
    }

    pub async fn close(this: &This<Self>, heir: Ref<Shop>) -> Result<u32> {
        let balance = this.update(|account| std::mem::take(&mut account.balance)).await?;
        Peer::current().unwrap().delete::<Self>(&grano::key().unwrap()).await?;
        this.update(|account| account.notes = "closed".into()).await?;
        heir.oneway().note(balance.to_string())?;
        Ok(balance)
    }

    pub fn close_later(&mut self, heir: Ref<Shop>) -> Reply<()> {
        self.balance += 1;
        Reply::later(async move {
            Peer::current().unwrap().delete::<Self>(&grano::key().unwrap()).await?;
            heir.note("closed").await
        })
    }

    /// How many of these sends are accepted.
    pub fn flood(&mut self, shop: Ref<Shop>, times: usize) -> usize {
        self.balance += 1;
        let goods = Bytes::from(vec![7; 64 << 10]);
        (0..times).take_while(|_| shop.oneway().stock(&goods).is_ok()).count()
    }

    pub fn itself_after_a_change(&self) -> Reply<Ref<Account>> {
        let (mut changes, this) = (self.changes.subscribe(), grano::this());
        Reply::later(
            async move { changes.changed().await.map(|()| this).map_err(|_| Error::failed("ask again")) },
        )
    }

    /// Wakes the long polls, and gives them time to answer while it is still running.
    pub fn ring(&self) {
        self.changes.send_replace(self.balance);
        std::thread::sleep(Duration::from_millis(100));
    }

    pub fn grant(&self) -> Option<String> {
        grano::grant().map(|id| id.to_string())
    }
}

#[derive(Clone, Trace)]
struct Shop {
    #[trace(skip)]
    heard: Arc<Mutex<Vec<String>>>,
    #[trace(skip)]
    clerks: Arc<Semaphore>,
    #[trace(skip)]
    stocked: Arc<AtomicU32>,
}

impl Default for Shop {
    fn default() -> Self {
        Self { heard: Arc::default(), clerks: Arc::new(Semaphore::new(0)), stocked: Arc::default() }
    }
}

#[grano::object]
impl Shop {
    pub fn note(&self, line: String) {
        self.heard.lock().push(line);
    }

    /// Answers when the test has given it a clerk.
    pub async fn serve(&self, line: String) {
        self.note(line);
        self.clerks.acquire().await.unwrap().forget();
    }

    pub async fn stock(&mut self, _goods: Bytes) {
        self.clerks.acquire().await.unwrap().forget();
        self.stocked.fetch_add(1, SeqCst);
    }

    fn heard(&self) -> Vec<String> {
        self.heard.lock().clone()
    }

    async fn until_heard(&self, lines: usize) {
        eventually("the shop hears", async || self.heard().len() >= lines).await;
    }
}

/// An account whose saves the test can hold up, by cutting its home off from the keepers.
struct Bank {
    network: Network,
    nodes: Vec<Node>,
    _sites: [Site; 3],
    carol: Peer,
    account: Ref<Account>,
    changes: watch::Receiver<u32>,
    shop: Shop,
    till: Ref<Shop>,
}

impl Bank {
    async fn new() -> Result<Self> {
        Self::with_takeover(false).await
    }

    async fn with_takeover(takeover: bool) -> Result<Self> {
        let (network, sites, mut nodes) = (Network::new(), [(); 3].map(|()| Site::new()), Vec::new());
        for (index, site) in sites.iter().enumerate() {
            let builder = Node::builder().key(site.key()).data_dir(site.data()).takeover(takeover);
            let builder = match index {
                0 => builder.keepers(sites[1..].iter().map(Site::contact)),
                _ => builder.keeps_for([sites[0].contact()]),
            };
            let quotas = Quotas { waiting_bytes_per_session: 4 << 20, ..Quotas::default() };
            nodes.push(network.node(builder.quotas(quotas).saved::<Account>()).await?);
        }
        let (carol, account, shop) = (nodes[0].peer("carol").await?, Account::default(), Shop::default());
        let (changes, till) = (account.changes.subscribe(), carol.host(shop.clone()));
        let account = carol.create("savings", account).await?;
        Ok(Self { network, nodes, _sites: sites, carol, account, changes, shop, till })
    }

    fn hold_saves(&self) {
        self.nodes[1..].iter().for_each(|keeper| self.network.cut(&self.nodes[0], keeper));
    }

    async fn until_balance(&mut self, balance: u32) {
        self.changes.wait_for(|&it| it == balance).await.unwrap();
    }
}

async fn assert_waits<T>(answer: impl Future<Output = T>) {
    assert!(timeout(Duration::from_millis(200), answer).await.is_err(), "it came before the save");
}

#[tokio::test]
async fn a_late_answer_sends_after_the_save_and_behind_its_method() -> Result<()> {
    let mut bank = Bank::new().await?;
    bank.hold_saves();
    let mut ordered = bank.account.order(&bank.till);
    bank.until_balance(1).await;
    assert_waits(&mut ordered).await;
    assert!(bank.shop.heard().is_empty());
    bank.network.heal();
    ordered.await?;
    assert_eq!(bank.shop.heard(), ["order", "payment", "thanks"]);
    Ok(())
}

#[tokio::test]
async fn a_refusal_does_not_wait_for_a_save_while_later_calls_start() -> Result<()> {
    let mut bank = Bank::new().await?;
    bank.hold_saves();
    let _first = bank.account.deposit(1);
    let mut refused =
        grano_vat::untyped::AsCap::as_cap(&bank.account).call(grano_vat::Payload::call("deposit"));
    let _later = bank.account.deposit(1);
    bank.until_balance(2).await;
    let refusal = timeout(Duration::ZERO, &mut refused).await.expect("it is still held");
    assert_eq!(refusal.unwrap_err().kind(), ErrorKind::Invalid);
    Ok(())
}

#[tokio::test]
async fn a_promise_and_a_long_poll_wait_for_the_save() -> Result<()> {
    let mut bank = Bank::new().await?;
    let (payee, mut poll) = (bank.account.next_payee().into_ref(), bank.account.next_balance(&bank.till));
    bank.account.balance().await?;
    bank.hold_saves();
    let _deposited = bank.account.deposit(30);
    bank.until_balance(30).await;
    tokio::join!(assert_waits(Ref::identity(&payee)), assert_waits(&mut poll));
    assert!(bank.shop.heard().is_empty());
    bank.network.heal();
    payee.note("paid").await?;
    assert_eq!(poll.await?, 30);
    Ok(())
}

#[tokio::test]
async fn a_promise_and_a_long_poll_show_nothing_that_a_panic_undid() -> Result<()> {
    let bank = Bank::new().await?;
    let (payee, poll) = (bank.account.next_payee().into_ref(), bank.account.next_balance(&bank.till));
    let forwarded = bank.account.forward(bank.carol.host(bank.shop.clone()));
    assert_eq!(poll.await?, 1);
    payee.note("paid").await?;

    let (payee, poll) = (bank.account.next_payee().into_ref(), bank.account.next_balance(&bank.till));
    assert!(bank.account.deposit(1000).await.is_err());
    assert!(payee.note("paid").await.is_err());
    assert_eq!(poll.await.unwrap_err().kind(), ErrorKind::Failed);
    assert_eq!(bank.account.balance().await?, 1);
    bank.till.note("last").await?;
    assert!(!bank.shop.heard().contains(&"1001".to_owned()));

    // This answer is another object's, and can have seen nothing.
    bank.shop.clerks.add_permits(1);
    forwarded.await
}

#[tokio::test]
async fn a_long_poll_and_an_async_methods_call_wait_for_its_update_and_not_for_its_end() -> Result<()> {
    let mut bank = Bank::new().await?;
    let mut poll = bank.account.next_balance(&bank.till);
    bank.hold_saves();
    let _never_ends = bank.account.deposit_and_ask(5, vec![bank.till.clone()]);
    bank.until_balance(5).await;
    assert_waits(&mut poll).await;
    assert!(bank.shop.heard().is_empty());
    bank.network.heal();
    assert_eq!(poll.await?, 5);
    bank.shop.until_heard(2).await;
    Ok(())
}

#[tokio::test]
async fn only_the_maker_of_a_change_that_cannot_be_saved_is_told_that_it_was_undone() -> Result<()> {
    let bank = Bank::new().await?;
    let (forwarded, asked) = (bank.account.forward(&bank.till), bank.account.ask_later(&bank.till));
    bank.shop.until_heard(2).await;
    assert!(bank.account.outgrow().await.unwrap_err().message().contains("undone"));
    let error = asked.await.unwrap_err();
    assert!(error.kind() == ErrorKind::OutcomeUnknown && !error.message().contains("undone"), "{error}");
    bank.shop.clerks.add_permits(2);
    forwarded.await?;
    assert_eq!(bank.carol.load::<Account>("savings").await?.balance().await?, 2);
    Ok(())
}

#[tokio::test]
async fn an_object_that_changes_and_deletes_itself_answers_and_sends() -> Result<()> {
    let bank = Bank::new().await?;
    bank.account.deposit(100).await?;
    assert_eq!(bank.account.close(&bank.till).await?, 100);
    bank.shop.until_heard(1).await;
    assert_eq!(bank.shop.heard(), ["100"]);
    assert!(bank.carol.load::<Account>("savings").await.is_err());
    Ok(())
}

#[tokio::test]
async fn a_send_to_a_full_queue_is_refused_and_every_other_arrives() -> Result<()> {
    let bank = Bank::new().await?;
    let (dave, shop) = (bank.network.peer().await, Shop::default());
    let stuck = grano::testing::give(&dave, &dave.host(shop.clone()), &bank.carol).await?;
    // Both what is held for one save and what has left the object count.
    let mut accepted = bank.account.flood(&stuck, 1000).await?;
    assert!((1..=65).contains(&accepted), "{accepted}");
    while let more @ 1.. = bank.account.flood(&stuck, 10).await? {
        accepted += more;
        assert!(accepted < 500, "no send is ever refused");
    }
    shop.clerks.add_permits(accepted);
    eventually("they arrive", async || shop.stocked.load(SeqCst) as usize == accepted).await;
    Ok(())
}

#[tokio::test]
async fn an_object_that_owes_a_promise_stays_in_memory() -> Result<()> {
    let bank = Bank::new().await?;
    let ask = async |key| {
        let account = bank.carol.create(key, Account::default()).await?;
        let payee = account.next_payee();
        account.balance().await.map(|_| payee)
    };
    let payee = ask("owes").await?;
    drop(ask("owes nobody").await?);
    let is_loaded = |key| bank.carol.loaded_objects().iter().any(|(name, _)| name.key == key);
    eventually("an idle object leaves memory", async || !is_loaded("owes nobody")).await;
    bank.carol.load::<Account>("owes").await?.deposit(1).await?;
    payee.note("paid").await
}

#[tokio::test]
async fn a_reply_takes_no_gate_from_the_call_that_is_running_when_it_leaves() -> Result<()> {
    let node = Node::builder().threads(4).temporary().saved::<Account>().start().await?;
    let carol = node.peer("carol").await?;
    carol.create("joint", Account::default()).await?;
    let (alices, bobs) =
        (carol.mint::<Account>("joint").outright().await?, carol.mint::<Account>("joint").outright().await?);
    let alices_account = node.transient_peer().open::<Account>(alices.ticket()).await?;
    let found = alices_account.itself_after_a_change();
    alices_account.balance().await?;
    node.transient_peer().open::<Account>(bobs.ticket()).await?.oneway().ring()?;
    assert_eq!(found.grant().await?, Some(alices.id().to_string()));
    Ok(())
}

#[tokio::test]
async fn a_method_that_outlasts_its_peer_saves_nothing() -> Result<()> {
    let (site, shop) = (Site::new(), Shop::default());
    let node = Node::builder().threads(2).data_dir(site.data()).saved::<Account>().start().await?;
    let (carol, account) = (node.peer("carol").await?, Account::default());
    let mut changes = account.changes.subscribe();
    let account = carol.create("savings", account).await?;
    account.oneway().note_when_told(node.transient_peer().host(shop.clone()))?;
    shop.until_heard(1).await;
    node.remove_peer("carol").await?;
    shop.clerks.add_permits(1);
    drop(account);
    // The object is dropped once the method has ended, and this write commits after any of its own.
    while changes.changed().await.is_ok() {}
    node.peer("dave").await?;
    node.close().await;

    let holds_note =
        std::process::Command::new("grep").args(["-rq", "written too late"]).arg(site.data()).status();
    assert_eq!(holds_note.unwrap().code(), Some(1));
    Ok(())
}

#[tokio::test]
async fn a_long_poll_ends_when_its_object_is_deleted_or_unloaded_or_moves() -> Result<()> {
    let bank = Bank::with_takeover(true).await?;
    for fate in ["deleted", "unloaded", "moved"] {
        let account = bank.carol.create(fate, Account::default()).await?;
        let (poll, promise) = (account.next_balance(&bank.till), account.next_payee());
        account.balance().await?;
        match fate {
            "deleted" => assert!(bank.carol.delete::<Account>(fate).await?),
            "unloaded" => assert!(account.outgrow().await.is_err()),
            _ => eventually("a keeper takes over", async || bank.nodes[0].drain().await.is_ok()).await,
        }
        assert!(timeout(Duration::from_secs(30), poll).await.expect(fate).is_err());
        assert!(timeout(Duration::from_secs(30), promise).await.expect(fate).is_err());
    }
    Ok(())
}

#[tokio::test]
async fn a_late_answer_that_deletes_its_own_object_goes_on() -> Result<()> {
    let bank = Bank::new().await?;
    bank.account.close_later(&bank.till).await?;
    assert_eq!(bank.shop.heard(), ["closed"]);
    Ok(())
}
