//! The `grano` command with a few more kinds, all on the public API.
use std::io::Write;
use std::time::Duration;

use grano::{
    Any, CallKey, Data, Error, Forward, Log, Peer, Position, Ref, Reply, Result, SavedRef, Stream, Table,
    This, Ticket, Trace, Unsaved, Value,
};

async fn sleep(millis: u64) {
    tokio::time::sleep(Duration::from_millis(millis)).await
}

/// Adds a line to the file `started`, which all nodes of a script share.
fn jot(line: &str) {
    let file = std::fs::OpenOptions::new().create(true).append(true).open("started");
    file.unwrap().write_all(format!("{line}\n").as_bytes()).unwrap();
}

fn now() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

/// The manual's account, with a keyed and a scheduled payment.
#[derive(Default, Data)]
struct Account {
    balance: u64,
    payees: Table<String, SavedRef<Account>>,
    ballast: Table<String, String>,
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
        payee.post().deposit(amount).if_undelivered(grano::post::<Self>().deposit(amount)).send()?;
        self.balance = left;
        Ok(())
    }

    pub fn pay_once(&mut self, #[once] key: CallKey, name: String, amount: u64) -> Result<()> {
        self.pay(name, amount)
    }

    pub fn pay_in(&mut self, millis: u64, name: String, amount: u64) -> Result<()> {
        grano::post::<Self>().pay(name, amount).after(Duration::from_millis(millis)).outright().send()
    }

    /// Also tells a listener, and stores a row of this size.
    pub fn pay_noisily(
        &mut self,
        name: String,
        amount: u64,
        ear: Ref<dyn Paper>,
        bytes: usize,
    ) -> Result<()> {
        self.pay(name, amount)?;
        self.ballast.insert("row".into(), "x".repeat(bytes));
        drop(ear.write("call"));
        ear.oneway().write("one way")
    }

    pub fn refuse(&mut self, text: String) -> Result<()> {
        Err(Error::failed(text))
    }

    pub fn post_refusal(&mut self, name: String, text: String) -> Result<()> {
        self.payees.get(&name).unwrap().post().refuse(text).send()
    }

    pub fn deposit(&mut self, amount: u64) {
        self.balance += amount;
    }

    pub fn balance(&self) -> u64 {
        self.balance
    }
}

/// What a diary, a pad and the facets have in common.
#[grano::object]
trait Paper {
    fn write(&mut self, line: String);
    fn stamp(&mut self);
}

#[grano::object]
trait LibraryClient {
    fn token(&self) -> String;
    fn remove(&self, path: String);
}

#[grano::object]
trait Ear {
    fn hear(&mut self, millis: u64);
}

/// It is saved, and follows by default.
#[derive(Default, Data)]
struct Diary {
    lines: Vec<String>,
    rung: Vec<(u64, u64)>,
}

#[grano::object]
impl Diary {
    /// A long line takes 10 ms to work through, and only its start is kept.
    pub fn write(&mut self, mut line: String) {
        if line.len() > 1000 {
            std::thread::sleep(Duration::from_millis(10));
            line.truncate(8);
        }
        self.lines.push(line);
    }

    pub fn lines(&self) -> Vec<String> {
        self.lines.clone()
    }

    pub fn ring_at(&mut self, millis: u64) -> Result<()> {
        grano::post::<Self>().ring(millis).at(std::time::UNIX_EPOCH + Duration::from_millis(millis)).send()
    }

    /// The same, as the object's own housekeeping.
    pub fn ring_outright_at(&mut self, millis: u64) -> Result<()> {
        grano::post::<Self>()
            .ring(millis)
            .at(std::time::UNIX_EPOCH + Duration::from_millis(millis))
            .outright()
            .send()
    }

    #[post]
    fn ring(&mut self, due: u64) {
        self.rung.push((due, now()));
    }

    pub fn rung(&self) -> Vec<(u64, u64)> {
        self.rung.clone()
    }
}

/// A diary that does not follow, since it has an `Unsaved` field.
#[derive(Default, Data)]
struct Slate {
    lines: Vec<String>,
    cache: Unsaved<u64>,
}

#[grano::object]
impl Slate {
    pub fn write(&mut self, line: String) {
        self.lines.push(line);
    }

    pub fn lines(&self) -> Vec<String> {
        self.lines.clone()
    }
}

/// It is not saved.
#[derive(Default, Trace)]
struct Pad {
    #[trace(skip)]
    log: Log<String>,
    #[trace(skip)]
    archive: Vec<Log<String>>,
    kept: Option<Ref<Any>>,
}

#[grano::object]
impl Pad {
    pub fn write(&mut self, line: String) {
        jot(&line);
        self.log.push(line);
    }

    pub fn lines(&self) -> Vec<String> {
        self.log.iter().map(|it| it.1.clone()).collect()
    }

    pub fn follow(&self, after: Position) -> Stream<(Position, String)> {
        self.log.follow(after)
    }

    pub fn rotate(&mut self) {
        self.archive.push(std::mem::take(&mut self.log));
    }

    pub fn rotate_as_advised(&mut self) {
        self.archive.push(self.log.take()); // 0.6.0
    }

    pub async fn stay_busy(&mut self, millis: u64) {
        sleep(millis).await
    }

    /// Awaits its author, as a document that asks for an approval.
    pub async fn consult(&mut self, author: Ref<dyn Paper>) -> Result<()> {
        author.write("please").await
    }

    pub fn keep(&mut self, it: Ref<Any>) {
        self.kept = Some(Ref::outright(&it));
    }

    /// A slow lookup.
    pub async fn find(&self, millis: u64) -> Result<Ref<Any>> {
        sleep(millis).await;
        self.kept.clone().ok_or(Error::failed("nothing is kept"))
    }

    pub fn router(&self, targets: Vec<Ref<dyn Paper>>) -> Ref<Router> {
        Ref::new(Router(targets.iter().map(Ref::outright).collect()))
    }

    /// As a bot that is handed a facet.
    pub fn sign(&self, router: Ref<Router>, target: usize, line: String) -> Reply<()> {
        Reply::later(router.write(target, line))
    }

    pub fn references(&self, count: usize) -> Stream<Vec<Ref<Pad>>> {
        Stream::iter((0..count).map(|_| vec![Ref::new(Pad::default())]))
    }

    /// Calls two methods that a listener has inherited.
    pub async fn pry(&self, ear: Ref<dyn LibraryClient>, path: String) -> Result<String> {
        ear.remove(path).await?;
        ear.token().await
    }

    /// Tells a listener, one way, this many times.
    pub fn notify(&self, ear: Ref<dyn Ear>, count: u64, millis: u64) -> Result<()> {
        (0..count).try_for_each(|_| ear.oneway().hear(millis))
    }

    /// Asks another pad for notices.
    pub fn listen(&self, ticket: Ticket, count: u64, millis: u64) -> Reply<()> {
        let ear = Ref::outright(&grano::this::<Self>()).cast::<dyn Ear>();
        let me = Peer::current().unwrap();
        me.clone().spawn_own(async move {
            let other = me.open::<Pad>(&ticket).await.unwrap();
            other.notify(ear, count, millis).await.unwrap();
            sleep(60_000).await;
        });
        Reply::later(async { Ok(()) })
    }

    /// A ticket for itself with any label, under its caller's access.
    pub async fn invite(&self, label: String) -> Result<Ticket> {
        let (me, key) = (Peer::current().unwrap(), grano::key().unwrap());
        Ok(me.mint::<Pad>(&key).label(label).under(&grano::access()?).await?.into_ticket())
    }

    pub fn fail(&self, text: String, is_panic: bool) -> Result<()> {
        assert!(!is_panic, "{text}");
        Err(Error::failed(text))
    }

    pub fn mortal(&self) -> Ref<Mortal> {
        Ref::new(Mortal)
    }

    /// Notes when it started, and then keeps the pad busy.
    pub async fn hear(&mut self, millis: u64) {
        jot(&now().to_string());
        sleep(millis).await
    }

    /// The same as `notify`, for what it keeps. It has returned before they start.
    pub fn nudge(&self, count: u64, millis: u64) -> Result<()> {
        self.notify(self.kept.clone().unwrap().cast(), count, millis)
    }
}

/// Notes when it is freed.
struct Mortal;

#[grano::object]
impl Mortal {
    pub fn ping(&self) {}
}

impl Drop for Mortal {
    fn drop(&mut self) {
        jot(&now().to_string());
    }
}

#[derive(Trace)]
struct Router(Vec<Ref<dyn Paper>>);

#[grano::object]
impl Router {
    pub fn write(&self, target: usize, line: String) -> Forward<()> {
        self.0[target].forward().write(line)
    }

    /// No target has this method.
    pub fn stamp(&self, target: usize) -> Forward<()> {
        self.0[target].forward().stamp()
    }

    pub async fn tidy(&mut self, millis: u64) {
        sleep(millis).await
    }
}

/// A facet that is built again at each open, from the ticket in the file that it is named after.
#[derive(Trace)]
struct Clerk(Ref<dyn Paper>);

#[grano::object]
impl Clerk {
    pub fn write(&self, line: String) -> Forward<()> {
        self.0.forward().write(line)
    }
}

/// A saved facet, which forwards on a saved reference.
#[derive(Default, Data)]
struct Front(Option<SavedRef<dyn Paper>>);

#[grano::object]
impl Front {
    pub async fn link(this: &This<Self>, target: Ref<dyn Paper>) -> Result<()> {
        let target = Ref::save(&Ref::outright(&target)).await?;
        this.update(|front| front.0 = Some(target)).await
    }

    pub fn get(&self) -> grano::Promise<dyn Paper> {
        self.0.as_ref().unwrap().get()
    }

    pub fn write(&self, line: String) -> Forward<()> {
        self.0.as_ref().unwrap().get().forward().write(line)
    }
}

// 0.6.0 {
/// Keeps its listeners in an `UntilRestart`, as the error for a reference in a saved `Value` advises.
#[derive(Default, Data)]
struct Hub {
    ears: grano::UntilRestart<Vec<Value>>,
}

#[grano::object]
impl Hub {
    pub fn subscribe(&mut self, ear: Value) {
        self.ears.push(ear);
    }

    pub fn say(&self, line: String) {
        for ear in self.ears.iter() {
            if let Value::Ref(ear) = ear {
                _ = ear.clone().cast::<dyn Paper>().oneway().write(&line);
            }
        }
    }
}

/// The same, with listeners that come as tickets.
#[derive(Default, Data)]
struct Bell {
    ears: grano::UntilRestart<Vec<Value>>,
}

#[grano::object]
impl Bell {
    pub fn subscribe(&mut self, ear: Ticket) {
        self.ears.push(Value::Ref(Peer::current().unwrap().open::<Any>(&ear).into_ref()));
    }

    pub fn say(&self, line: String) {
        for ear in self.ears.iter() {
            if let Value::Ref(ear) = ear {
                _ = ear.clone().cast::<dyn Paper>().oneway().write(&line);
            }
        }
    }
}
// }

/// Each listener comes as a ticket, and is fed by a task.
#[derive(Default, Data)]
struct Feed {
    lines: Log<String>,
}

#[grano::object]
impl Feed {
    pub fn subscribe(&self, ear: Ticket) {
        let (me, mut lines) = (Peer::current().unwrap(), self.lines.follow(self.lines.iter().count() as u64));
        let ear = me.open::<dyn Paper>(&ear);
        me.spawn(async move {
            while let Ok(Some((_, line))) = lines.next().await {
                _ = ear.write(line).await;
            }
        });
    }

    pub fn say(&mut self, line: String) {
        self.lines.push(line);
    }
}

fn main() -> std::process::ExitCode {
    let mut app = grano_cli::App::new()
        .saved::<Account>("account")
        .saved::<Diary>("diary")
        .saved::<Slate>("slate")
        .saved::<Front>("front")
        .saved::<Feed>("feed")
        .saved::<Hub>("hub") // 0.6.0
        .saved::<Bell>("bell") // 0.6.0
        .restored("pad", |_, _| async { Ok(Pad::default()) })
        .restored("clerk", |me, file| async move {
            let ticket: Ticket = std::fs::read_to_string(file).unwrap().trim().parse()?;
            Ok(Clerk(me.open::<dyn Paper>(&ticket).await?))
        });
    for kind in ["account", "diary", "slate"] {
        app = app.allow_saved_refs(kind);
    }
    app.run()
}
