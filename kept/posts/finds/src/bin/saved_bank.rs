//! The manual's Account, with standing orders, keyed calls and posts that cannot succeed.
use std::collections::{BTreeSet, HashSet, LinkedList, VecDeque};
use std::time::{Duration, SystemTime};

use grano::{CallKey, Error, Ref, Result, SavedRef, Table, This};

#[derive(Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Labels {
    labels: BTreeSet<String>,
}

#[derive(Default, grano::Data)]
struct Account {
    balance: i64,
    refunds: u64,
    calls: u64,
    rung: u64,
    memo: String,
    payees: Table<String, SavedRef<Account>>,
}

#[grano::object]
impl Account {
    pub async fn add_payee(this: &This<Self>, name: String, payee: Ref<Account>) -> Result<()> {
        let payee = Ref::save(&Ref::outright(&payee)).await?;
        this.update(|account| _ = account.payees.insert(name, payee)).await
    }

    pub fn payee(&self, name: String) -> Option<grano::Promise<Account>> {
        self.payees.get(&name).map(|it| it.get())
    }

    pub async fn payee_later(this: &This<Self>, name: String, ms: u64) -> Result<Ref<Account>> {
        let payee = this.read(|it| it.payee(name)).await?.ok_or(Error::failed("no such payee"))?.await?;
        tokio::time::sleep(Duration::from_millis(ms)).await;
        Ok(payee)
    }

    pub fn pay(&mut self, name: String, amount: i64) -> Result<()> {
        let payee = self.payees.get(&name).ok_or(Error::failed("no such payee"))?;
        payee.post().deposit(amount).if_undelivered(grano::post::<Self>().refund(amount)).send()?;
        self.balance -= amount;
        Ok(())
    }

    pub fn pay_once(&mut self, #[once] _key: CallKey, name: String, amount: i64) -> Result<()> {
        self.pay(name, amount)
    }

    /// The payee passes it on to its own payee `next`.
    pub fn pay_via_once(&mut self, #[once] _key: CallKey, name: String, next: String, amount: i64) -> Result<()> {
        let payee = self.payees.get(&name).ok_or(Error::failed("no such payee"))?;
        payee.post().pass_on(next, amount).if_undelivered(grano::post::<Self>().refund(amount)).send()?;
        self.balance -= amount;
        Ok(())
    }

    /// Pays as soon as there is enough, and looks again each second until then.
    pub fn pay_when_covered(&mut self, #[once] _key: CallKey, name: String, amount: i64) -> Result<()> {
        self.try_paying(name, amount)
    }

    #[post]
    fn try_paying(&mut self, name: String, amount: i64) -> Result<()> {
        if self.balance >= amount {
            return self.pay(name, amount);
        }
        grano::post::<Self>().try_paying(name, amount).after(Duration::from_secs(1)).send()
    }

    pub fn deposit_once(&mut self, #[once] _key: CallKey, amount: i64) {
        self.balance += amount;
    }

    pub fn pass_on(&mut self, next: String, amount: i64) -> Result<()> {
        self.balance += amount;
        self.pay(next, amount)
    }

    pub fn deposit(&mut self, amount: i64) {
        self.balance += amount;
    }

    #[post]
    fn refund(&mut self, amount: i64) {
        self.balance += amount;
        self.refunds += 1;
    }

    /// Pays `left` instalments, `ms` apart. The next one's time is given with `at` or with `after`.
    pub fn order(&mut self, name: String, amount: i64, left: u64, ms: u64, uses_at: bool) -> Result<()> {
        let (next, wait) = (grano::post::<Self>().instalment(name, amount, left, ms, uses_at), Duration::from_millis(ms));
        if uses_at { next.at(SystemTime::now() + wait) } else { next.after(wait) }.send()
    }

    #[post]
    fn instalment(&mut self, name: String, amount: i64, left: u64, ms: u64, uses_at: bool) -> Result<()> {
        self.pay(name.clone(), amount)?;
        if left > 1 { self.order(name, amount, left - 1, ms, uses_at) } else { Ok(()) }
    }

    /// Posts memos of that many bytes. Over 8 MiB cannot be saved, and 0 panics.
    pub fn send_memos(&mut self, name: String, bytes: usize, count: u64) -> Result<()> {
        let payee = self.payees.get(&name).ok_or(Error::failed("no such payee"))?;
        (0..count).try_for_each(|_| payee.post().memo(bytes).send())
    }

    pub fn memo(&mut self, bytes: usize) {
        self.memo = "x".repeat(bytes.max(1));
        assert!(bytes > 0);
    }

    pub fn set_alarms(&mut self, count: u64, ms: u64) -> Result<()> {
        (0..count).try_for_each(|n| grano::post::<Self>().ring().after(Duration::from_millis(n * ms)).send())
    }

    #[post]
    fn ring(&mut self) {
        self.rung += 1;
    }

    pub fn route_queue(&mut self, #[once] _key: CallKey, stops: VecDeque<String>) -> String {
        self.count(stops)
    }

    pub fn route_linked(&mut self, #[once] _key: CallKey, stops: LinkedList<String>) -> String {
        self.count(stops)
    }

    pub fn route_vec(&mut self, #[once] _key: CallKey, stops: Vec<String>) -> String {
        self.count(stops)
    }

    pub fn label(&mut self, #[once] _key: CallKey, labels: HashSet<String>) -> String {
        self.count(BTreeSet::from_iter(labels))
    }

    pub fn label_serde(&mut self, #[once] _key: CallKey, #[data(serde)] with: Labels) -> String {
        self.count(with.labels)
    }

    fn count(&mut self, all: impl IntoIterator<Item = String>) -> String {
        self.calls += 1;
        format!("call {}: {}", self.calls, Vec::from_iter(all).join(" > "))
    }

    /// Calls an account that it is handed, and deposits 1 there by a one-way message. Says whether that was accepted.
    pub async fn visit(_: &This<Self>, other: Ref<Account>, calls: u32) -> (bool, String) {
        (0..calls).for_each(|_| drop(other.state()));
        match other.oneway().deposit(1) {
            Ok(()) => (true, Ref::flush(&other).await.err().map_or(String::new(), |error| format!("{error}: {:?}", error.lost()))),
            Err(error) => (false, error.to_string()),
        }
    }

    /// Sends on a ticket that is being opened, with a flush behind the first `early`. Returns what that flush counts.
    pub async fn probe(_: &This<Self>, ticket: String, early: u32, late: u32) -> Result<(u64, u64)> {
        let other = grano::Peer::current().unwrap().open::<Account>(&ticket.parse::<grano::Ticket>()?);
        (0..early).try_for_each(|_| other.oneway().deposit(1))?;
        let flush = tokio::spawn(Ref::flush(&other));
        (0..late).try_for_each(|_| other.oneway().deposit(1))?;
        let lost = flush.await.unwrap().unwrap_err().lost();
        Ok((lost.not_started as u64, lost.unconfirmed as u64))
    }

    pub fn share(&self) -> Result<grano::Reply<grano::Ticket>> {
        let mint = grano::Peer::current().unwrap().mint::<Account>("main").under(&grano::access()?);
        Ok(grano::Reply::later(async move { Ok(mint.await?.ticket().clone()) }))
    }

    pub async fn wait(_: &This<Self>, ms: u64) {
        tokio::time::sleep(Duration::from_millis(ms)).await;
    }

    /// Its balance, refunds and rung alarms.
    pub fn state(&self) -> (i64, u64, u64) {
        (self.balance, self.refunds, self.rung)
    }
}

fn main() -> std::process::ExitCode {
    grano_cli::App::new().saved::<Account>("account").allow_saved_refs("account").run()
}
