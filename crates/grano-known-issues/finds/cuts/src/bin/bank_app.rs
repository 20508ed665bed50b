//! The `grano` command with a saved `bank`, whose references follow, and a `teller`, which is a facet of one.

use std::io::Write;
use std::sync::LazyLock;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use grano::{CallKey, Data, Error, Forward, Log, Peer, Position, Promise, Ref, Reply, Result, SavedRef, Stream, Table, This, Ticket, Trace};

/// What was done, the operation, and a detail.
type Entry = (String, u64, u64);

#[derive(Default, Data)]
struct Bank {
    journal: Log<Entry>,
    payees: Table<String, SavedRef<Bank>>,
}

fn millis() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64
}

/// Notes a start in a file, which outlasts a kill.
fn note(what: &str, op: u64) {
    static FILE: LazyLock<std::fs::File> =
        LazyLock::new(|| std::fs::File::options().create(true).append(true).open("starts").unwrap());
    let key = grano::key().unwrap_or_default();
    (&*FILE).write_all(format!("{what} {op} {key} {} {}\n", millis(), std::process::id()).as_bytes()).unwrap();
}

#[grano::object(roles(viewer < editor))]
impl Bank {
    fn enter(&mut self, what: &str, op: u64, detail: u64) -> u64 {
        note(what, op);
        self.journal.push((what.into(), op, detail))
    }

    fn payee(&self, name: &str) -> Result<&SavedRef<Bank>> {
        self.payees.get(name).ok_or(Error::failed("no such payee"))
    }

    #[role(editor)]
    pub fn write(&mut self, op: u64) -> u64 {
        self.enter("write", op, 0)
    }

    #[role(editor)]
    pub fn keyed(&mut self, #[once] key: CallKey, op: u64) -> (u64, String) {
        (self.enter("keyed", op, 0), key.to_string())
    }

    #[role(any)]
    pub fn whose(&self, key: CallKey) -> (String, Option<String>, Option<String>) {
        (key.to_string(), grano::grant().map(|it| it.to_string()), grano::access().ok().and_then(|it| it.user()))
    }

    /// Posts a deposit, which passes itself on `hops` times.
    #[role(editor)]
    pub fn pay(&mut self, #[once] _key: CallKey, op: u64, to: String, delay: u64, hops: u64) -> Result<u64> {
        let post = self.payee(&to)?.post().deposit(op, hops).if_undelivered(grano::post::<Self>().refund(op, hops));
        if delay > 0 { post.after(Duration::from_millis(delay)) } else { post }.send()?;
        Ok(self.enter("pay", op, millis() + delay))
    }

    #[role(editor)]
    pub fn deposit(&mut self, op: u64, hops: u64) {
        if op % 997 == 0 {
            std::panic::panic_any("as asked");
        }
        let next = self.payees.values().nth((op + hops) as usize % self.payees.len().max(1));
        match next.filter(|_| hops > 0) {
            Some(next) => {
                let refund = grano::post::<Self>().refund(op, hops - 1);
                let is_sent = next.post().deposit(op, hops - 1).if_undelivered(refund).send().is_ok();
                self.enter(if is_sent { "pass" } else { "unsent" }, op, hops)
            }
            None => self.enter("deposit", op, millis()),
        };
    }

    #[post]
    fn refund(&mut self, op: u64, hops: u64) {
        self.enter("refund", op, hops);
    }

    #[role(editor)]
    pub fn alarm(&mut self, #[once] _key: CallKey, op: u64, delay: u64) -> Result<u64> {
        let (post, due) = (grano::post::<Self>().ring(op), millis() + delay);
        post.after(Duration::from_millis(delay)).if_undelivered(grano::post::<Self>().refund(op, 0)).send()?;
        Ok(self.enter("alarm", op, due))
    }

    #[post]
    fn ring(&mut self, op: u64) {
        self.enter("ring", op, millis());
    }

    #[role(editor)]
    pub async fn link(this: &This<Self>, name: String, to: Ref<Bank>) -> Result<()> {
        let to = Ref::save(&Ref::outright(&to)).await?;
        this.update(|bank| _ = bank.payees.insert(name, to)).await
    }

    #[role(editor)]
    pub async fn slow(this: &This<Self>, op: u64, delay: u64) -> Result<u64> {
        note("slow", op);
        tokio::time::sleep(Duration::from_millis(delay)).await;
        this.update(|bank| bank.enter("slowed", op, 0)).await
    }

    #[role(any)]
    pub fn fetch(&self, name: String) -> Result<Promise<Bank>> {
        Ok(self.payee(&name)?.get())
    }

    #[role(any)]
    pub fn me(&self) -> Ref<Bank> {
        grano::this()
    }

    #[role(any)]
    pub fn sibling(&self, key: String) -> Reply<Ref<Bank>> {
        let me = Peer::current().unwrap();
        Reply::later(async move { me.load::<Bank>(&key).await })
    }

    #[role(any)]
    pub fn teller(&self, name: String) -> Result<Ref<Teller>> {
        Ok(Ref::new(Teller::Saved(self.payee(&name)?.clone())))
    }

    #[role(any)]
    pub fn share(&self) -> Result<Reply<Ticket>> {
        let mint = Peer::current().unwrap().mint::<Bank>(&grano::key().unwrap()).under(&grano::access()?);
        Ok(Reply::later(async move { Ok(mint.await?.into_ticket()) }))
    }

    #[role(any)]
    pub fn count(&self) -> u64 {
        self.journal.last_number()
    }

    #[role(any)]
    pub fn follow(&self, after: Position) -> Stream<(Position, Entry)> {
        self.journal.follow(after)
    }

    #[role(any)]
    pub fn dump(&self) -> Vec<Entry> {
        self.journal.iter().map(|it| it.1.clone()).collect()
    }
}

#[derive(Trace)]
enum Teller {
    Live(Ref<Bank>),
    Saved(#[trace(skip)] SavedRef<Bank>),
}

#[grano::object(roles(viewer < editor))]
impl Teller {
    fn target(&self) -> Ref<Bank> {
        match self {
            Self::Live(to) => to.clone(),
            Self::Saved(to) => to.get().into_ref(),
        }
    }

    #[role(editor)]
    pub fn write(&self, op: u64) -> Forward<u64> {
        self.target().forward().write(op)
    }

    #[role(editor)]
    pub fn keyed(&self, key: CallKey, op: u64) -> Forward<(u64, String)> {
        self.target().forward().keyed(key, op)
    }
}

fn main() -> std::process::ExitCode {
    let usual = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |it| if it.payload_as_str() != Some("as asked") { usual(it) }));
    grano_cli::App::new()
        .saved::<Bank>("bank")
        .follows("bank")
        .allow_saved_refs("bank")
        .restored("teller", |peer: Peer, key: String| async move { Ok(Teller::Live(peer.load::<Bank>(&key).await?)) })
        .run()
}
