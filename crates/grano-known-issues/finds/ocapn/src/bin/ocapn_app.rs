//! The `grano` command with one more kind of object.

use std::collections::BTreeMap;
use std::time::Duration;

use grano::{Any, Bytes, Data, Error, Peer, Ref, Reply, Result, This, Ticket, Unsaved, UntilRestart, Value};

#[grano::object]
trait Listener {
    fn note(&self, number: u64, padding: Bytes);
}

#[derive(Default, Data)]
struct Board {
    lines: Vec<String>,
    page: u64,
    #[trace(skip)]
    drawers: Unsaved<BTreeMap<String, Ref<Any>>>,
    listeners: UntilRestart<Vec<Ref<dyn Listener>>>,
}

#[grano::object(roles(viewer < editor))]
impl Board {
    #[role(editor)]
    pub fn append(&mut self, line: String) {
        self.lines.push(line);
    }

    #[role(viewer)]
    pub fn read(&self) -> Vec<String> {
        self.lines.clone()
    }

    /// The next three lines.
    #[role(viewer)]
    pub fn next(&mut self) -> Vec<String> {
        self.more()
    }

    /// The same under another name.
    #[role(viewer)]
    pub fn more(&mut self) -> Vec<String> {
        self.page += 1;
        self.lines.chunks(3).nth(self.page as usize - 1).unwrap_or_default().to_vec()
    }

    pub fn put(&mut self, name: String, item: Ref<Any>) {
        self.drawers.insert(name, Ref::outright(&item));
    }

    #[role(editor)]
    pub fn lend(&mut self, name: String, item: Ref<Any>) {
        self.drawers.insert(name, Ref::while_shared(&item));
    }

    #[role(viewer)]
    pub fn get(&self, name: String) -> Result<Ref<Any>> {
        self.drawers.get(&name).cloned().ok_or_else(|| Error::failed("the drawer is empty"))
    }

    #[role(viewer)]
    pub fn get_for(&self, name: String, ms: u64) -> Result<Ref<Any>> {
        Ok(self.get(name)?.expires_in(Duration::from_millis(ms)))
    }

    #[role(viewer)]
    pub fn get_all(&self) -> Vec<Ref<Any>> {
        self.drawers.values().cloned().collect()
    }

    #[role(viewer)]
    pub fn ask(&self, name: String, method: String, arguments: Vec<Value>) -> Result<Reply<Value>> {
        let reply = self.get(name)?.call(&method, &arguments);
        Ok(Reply::later(async { reply.await }))
    }

    #[role(viewer)]
    pub fn pass(&self, name: String, method: String, item: String) -> Result<Reply<Value>> {
        self.ask(name, method, vec![Value::Ref(self.get(item)?)])
    }

    #[role(viewer)]
    pub fn echo(&self, value: Value) -> Value {
        value
    }

    #[role(viewer)]
    pub async fn nap(this: &This<Self>, ms: u64) -> Result<Vec<String>> {
        tokio::time::sleep(Duration::from_millis(ms)).await;
        this.update(|it| it.lines.clone()).await
    }

    #[role(viewer)]
    pub fn user(&self) -> Result<Option<String>> {
        Ok(grano::access()?.user())
    }

    #[role(viewer)]
    pub async fn share(_: &This<Self>) -> Result<Ticket> {
        let mint = Peer::current().unwrap().mint::<Board>(&grano::key().unwrap());
        Ok(mint.under(&grano::access()?).await?.into_ticket())
    }

    #[role(viewer)]
    pub fn watch(&mut self, listener: Ref<dyn Listener>) {
        self.listeners.0.push(listener);
    }

    /// Returns how many notices were accepted.
    pub fn announce(&self, count: u64, bytes: usize) -> usize {
        let send = |it: &Ref<dyn Listener>| (0..count).filter(|&n| it.oneway().note(n, Bytes::from(vec![0; bytes])).is_ok()).count();
        self.listeners.0.iter().map(send).sum()
    }
}

fn main() -> std::process::ExitCode {
    grano_cli::App::new().saved::<Board>("board").allow_saved_refs("board").run()
}
