//! Objects from the manual, put together.
use std::time::Duration;

use grano::{CallKey, Error, Log, Peer, Ref, Result, SavedRef, Table, This};

/// From persistence.md. Only `deposit` differs: it sets an alarm, as that page's next section shows.
#[derive(Default, grano::Data)]
struct Account {
    balance: u64,
    receipts: u64,
    payees: Table<String, SavedRef<Account>>,
}

#[grano::object]
impl Account {
    pub async fn add_payee(this: &This<Self>, name: String, payee: Ref<Account>) -> Result<()> {
        let payee = Ref::save(&Ref::outright(&payee)).await?;
        this.update(|account| _ = account.payees.insert(name, payee)).await
    }

    pub fn pay(&mut self, name: String, amount: u64) -> Result<()> {
        let payee = self.payees.get(&name).ok_or(Error::failed("no such payee"))?;
        let left = self.balance.checked_sub(amount).ok_or(Error::failed("not enough"))?;
        let refund = grano::post::<Self>().refund(amount);
        payee.post().deposit(amount).if_undelivered(refund).send()?; // This can refuse, so it comes first.
        self.balance = left;
        Ok(())
    }

    pub fn deposit(&mut self, amount: u64) -> Result<()> {
        grano::post::<Self>().receipt().after(Duration::from_secs(1)).send()?; // This can refuse, so it comes first.
        self.balance += amount;
        Ok(())
    }

    #[post]
    fn refund(&mut self, amount: u64) {
        self.balance += amount;
    }

    #[post]
    fn receipt(&mut self) {
        self.receipts += 1;
    }

    pub fn balance(&self) -> u64 {
        self.balance
    }
}

/// From users.md.
#[derive(Default, grano::Data)]
struct Notes {
    lines: Vec<String>,
}

#[grano::object(roles(viewer < editor))]
impl Notes {
    #[role(viewer)]
    pub fn read(&self) -> &[String] {
        &self.lines
    }

    #[role(editor)]
    pub fn write(&mut self, line: String) -> Result<()> {
        let user = grano::access()?.user().unwrap_or("a guest".into());
        self.lines.push(format!("{user}: {line}"));
        Ok(())
    }
}

#[grano::object]
trait Listener {
    fn submitted(&self, id: String);
}

/// It tells listeners of each request. Snoozing one sets an alarm.
#[derive(Default, grano::Data)]
struct Requests {
    reminders: Vec<String>,
    listeners: grano::UntilRestart<Vec<Ref<dyn Listener>>>,
}

#[grano::object]
impl Requests {
    pub fn subscribe(&mut self, listener: Ref<dyn Listener>) {
        self.listeners.push(listener);
    }

    pub fn submit(&self, id: String) {
        self.listeners.iter().for_each(|listener| _ = listener.oneway().submitted(id.clone()));
    }

    pub fn snooze(&mut self, id: String) -> Result<()> {
        grano::post::<Self>().remind(id).after(Duration::from_secs(1)).send()
    }

    #[post]
    fn remind(&mut self, id: String) {
        self.reminders.push(id);
    }

    pub fn reminders(&self) -> &[String] {
        &self.reminders
    }
}

/// From the tutorial.
#[derive(Default, grano::Data)]
struct Reviewer {}

#[grano::object]
impl Reviewer {
    pub async fn review(_: &This<Self>, doc: Ref<Notes>) -> Result<()> {
        let lines = doc.read().await?;
        doc.write(format!("Approved {} line(s).", lines.len())).await
    }
}

/// A till with keyed calls, and a desk that passes them on.
#[derive(Default, grano::Data)]
struct Till {
    sales: Log<u64>,
}

#[grano::object]
impl Till {
    pub fn order(&mut self, #[once] _key: CallKey, items: std::collections::HashMap<String, u64>) -> u64 {
        self.sales.push(items.values().sum())
    }
    pub async fn order_for(
        _: &This<Self>,
        till: String,
        key: CallKey,
        items: std::collections::HashMap<String, u64>,
    ) -> Result<u64> {
        Peer::current().unwrap().load::<Till>(&till).await?.order(key, items).await
    }
    pub fn count(&self) -> u64 {
        self.sales.last_number()
    }
}

fn main() -> std::process::ExitCode {
    let app = grano_cli::App::new().saved::<Account>("account").allow_saved_refs("account");
    app.saved::<Notes>("notes")
        .saved::<Reviewer>("reviewer")
        .saved::<Till>("till")
        .saved::<Requests>("requests")
        .run()
}
