//! The program of `owed.tar.gz`: accounts that post to each other, set alarms and take keyed calls.

use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use grano::testing::Network;
use grano::{CallKey, Data, Node, Promise, Ref, Result, SavedRef, SecretKey, Table, This, Value};

pub const HOUR: Duration = Duration::from_secs(3600);

/// When the fixture was written. That is far ahead, so that no alarm rings and no key is forgotten until a test says so.
pub fn written() -> SystemTime {
    UNIX_EPOCH + Duration::from_secs(7_000_000_000)
}

/// The node of Alice and Carol is `payer`, and Bob's is `payee`.
pub async fn start(network: &Network, folder: &Path, name: &str) -> Result<Node> {
    let key = SecretKey::from_seed([if name == "payer" { 11 } else { 12 }; 32]);
    let builder = Node::builder().key(key).saved::<Account>().allow_saved_refs::<Account>();
    let node = network.node(builder.data_dir(folder.join(name))).await?;
    network.set_date(&node, written());
    node.peers().await.map(|_| node)
}

#[derive(Default, Data)]
pub struct Account {
    payees: Table<String, SavedRef<Account>>,
    lines: Vec<String>,
}

#[grano::object(roles(viewer < editor))]
impl Account {
    #[role(viewer)]
    pub fn lines(&self) -> &[String] {
        &self.lines
    }

    #[role(editor)]
    pub fn write(&mut self, line: String) {
        self.lines.push(line);
    }

    /// Returns the line's number.
    pub fn write_once(&mut self, #[once] key: CallKey, line: String, _details: Value) -> usize {
        self.lines.push(line);
        self.lines.len()
    }

    pub async fn add_payee(this: &This<Self>, name: String, payee: Ref<Account>) -> Result<()> {
        let payee = Ref::save(&Ref::outright(&payee)).await?;
        this.update(|account| _ = account.payees.insert(name, payee)).await
    }

    pub fn payee(&self, name: &str) -> Promise<Account> {
        self.payees[name].get()
    }

    #[role(editor)]
    pub fn pay(&mut self, name: String, line: String, is_timed: bool) -> Result<()> {
        let refund = grano::post::<Self>().write(format!("refund of {line}"));
        let post = self.payees[&name].post().write(line).if_undelivered(refund);
        if is_timed { post.after(HOUR).send() } else { post.send() }
    }

    #[role(editor)]
    pub fn remind(&mut self, line: String, hours: u32) -> Result<()> {
        let refund = grano::post::<Self>().write(format!("refund of {line}"));
        grano::post::<Self>().ring(line).after(HOUR * hours).if_undelivered(refund).send()
    }

    #[post]
    fn ring(&mut self, line: String) {
        self.lines.push(line);
    }
}

/// A map whose keys are in no order, with another inside.
pub fn details() -> Value {
    let entry = |key: &str, value| (Value::Text(key.into()), value);
    let inner = Value::Map(vec![entry("z", Value::Int(1)), entry("a", Value::Float(2.0))]);
    Value::Map(vec![entry("to", inner), entry("by", Value::Null), entry("from", Value::Bool(true))])
}
