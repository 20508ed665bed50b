//! An account that pays others by posts.

use std::collections::BTreeSet;

use futures_util::stream::poll_fn;
use grano::{Forward, Peer, Ref, Result, SavedRef, Stream, This, Ticket, Unsaved};
use tokio::sync::mpsc;

#[derive(Default, grano::Data)]
pub struct Account {
    balance: u64,
    payee: Option<SavedRef<Account>>,
    billed: Unsaved<BTreeSet<String>>,
    #[trace(skip)]
    watchers: Unsaved<Vec<mpsc::Sender<Result<u64>>>>,
}

#[grano::object]
impl Account {
    pub fn balance(&self) -> u64 {
        self.balance
    }

    pub fn deposit(&mut self, amount: u64) {
        self.balance += amount;
        self.watchers.retain(|watcher| watcher.try_send(Ok(self.balance)).is_ok());
    }

    /// Each new balance.
    pub fn watch(&mut self) -> Stream<u64> {
        let (sender, mut receiver) = mpsc::channel(100);
        self.watchers.push(sender);
        Stream::new(poll_fn(move |context| receiver.poll_recv(context)))
    }

    /// Takes an order's first instalment, once. It panics if there are none.
    pub fn bill(&mut self, order: String, amount: u64, instalments: u64) {
        if self.billed.insert(order) {
            self.deposit(amount / instalments);
        }
    }

    pub async fn set_payee(this: &This<Self>, payee: Ref<Account>) -> Result<()> {
        let payee = Ref::save(&Ref::outright(&payee)).await?;
        this.update(|account| account.payee = Some(payee)).await
    }

    fn payee(&self) -> &SavedRef<Account> {
        self.payee.as_ref().expect("a payee has been set")
    }

    pub fn pay(&mut self, amount: u64) -> Result<()> {
        self.payee().post().deposit(amount).send()
    }

    /// A ticket that ends with the caller's access.
    pub async fn share(_: &This<Self>) -> Result<Ticket> {
        let (host, key) = (Peer::current().expect("a method has a peer"), grano::key().expect("it is saved"));
        Ok(host.mint::<Self>(&key).under(&grano::access()?).await?.into_ticket())
    }

    pub fn share_payee(&self) -> Forward<Ticket> {
        self.payee().get().forward().share()
    }
}
