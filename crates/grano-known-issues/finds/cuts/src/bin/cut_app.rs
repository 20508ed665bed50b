//! The `grano` command with a saved `diary` that follows, a restored `account`, and a `desk` that makes plain `Till`s.
use std::io::Write;
use std::sync::Mutex;
use std::time::Duration;

use grano::{Data, Log, Peer, Ref, Reply, Result, This, Ticket, Watch};

async fn sleep(millis: u64) {
    tokio::time::sleep(Duration::from_millis(millis)).await
}
fn jot(line: &str) {
    let file = std::fs::File::options().create(true).append(true).open("notes");
    file.unwrap().write_all(format!("{line} {}\n", std::process::id()).as_bytes()).unwrap();
}
fn number(file: &str) -> u64 {
    std::fs::read_to_string(file).map_or(0, |it| it.parse().unwrap_or(0))
}

#[derive(Default, Data)]
struct Diary {
    lines: Log<String>,
    version: Watch<u64>,
}

#[grano::object]
impl Diary {
    pub fn write(&mut self, line: String) {
        self.lines.push(line);
    }
    pub fn lines(&self) -> Vec<String> {
        self.lines.iter().map(|it| it.1.clone()).collect()
    }
    pub fn compute(&self, millis: u64) {
        std::thread::sleep(Duration::from_millis(millis));
    }
    pub async fn wait_and_compute(_this: &This<Self>, wait: u64, millis: u64) {
        sleep(wait).await;
        std::thread::sleep(Duration::from_millis(millis));
    }
    pub fn later(&self, millis: u64) -> Reply<()> {
        Reply::later(async move { Ok((sleep(millis).await, jot("later")).0) })
    }
    pub async fn nested(_this: &This<Self>, millis: u64) -> Reply<()> {
        sleep(10).await;
        Reply::later(async move { Ok((sleep(millis).await, jot("nested")).0) })
    }
    pub async fn write_later(this: &This<Self>, line: String, millis: u64) -> Result<()> {
        sleep(millis).await;
        this.update(|diary| _ = diary.lines.push(line)).await
    }
    pub async fn relay(_this: &This<Self>, to: Ref<Diary>, line: String, millis: u64) -> Result<()> {
        to.write_later(line, millis).await
    }
    pub fn pass_on(&self, to: Ref<Diary>, line: String, millis: u64) -> Reply<()> {
        Reply::later(to.write_later(line, millis))
    }
    pub fn poller(&self) -> Ref<Poller> {
        Ref::new(Poller)
    }
}

struct Poller;

#[grano::object]
impl Poller {
    pub async fn wait(&self) {
        std::future::pending().await
    }
}

/// It is read from a database of its own, which is a file, and written back at each change and when it is dropped.
struct Account(u64);

#[grano::object]
impl Account {
    pub fn deposit(&mut self, amount: u64) -> u64 {
        self.0 += amount;
        std::fs::write("balance", self.0.to_string()).unwrap();
        self.0
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        std::thread::sleep(Duration::from_millis(number("drop_ms")));
        std::fs::write("balance", self.0.to_string()).unwrap();
        jot("dropped");
    }
}

async fn fetch_account(_: Peer, _name: String) -> Result<Account> {
    let balance = number("balance");
    jot("restoring");
    sleep(number("restore_ms")).await;
    jot("made");
    Ok(Account(balance))
}

/// It lives only in memory.
struct Till([i64; 2]);

#[grano::object]
impl Till {
    pub async fn transfer(&mut self, amount: i64, millis: u64) {
        self.0[0] -= amount;
        sleep(millis).await;
        self.0[1] += amount;
    }
    pub fn drawers(&self) -> Vec<i64> {
        self.0.to_vec()
    }
}

struct Desk;
static TILL: Mutex<Option<Ref<Till>>> = Mutex::new(None);

#[grano::object]
impl Desk {
    /// The program makes a till, keeps it, and mints a ticket for it.
    pub fn open_till(&self) -> Reply<Ticket> {
        let me = Peer::current().unwrap();
        let (tell, told) = tokio::sync::oneshot::channel();
        me.clone().spawn_own(async move {
            let till = me.host(Till([100, 0]));
            *TILL.lock().unwrap() = Some(till.clone());
            let _ = tell.send(me.mint_for(&till, "till").outright().await.map(|it| it.into_ticket()));
            loop {
                std::fs::write("till.new", format!("{:?}", till.drawers().await)).unwrap();
                std::fs::rename("till.new", "till").unwrap();
                sleep(200).await;
            }
        });
        Reply::later(async move { told.await.unwrap() })
    }
}

fn main() -> std::process::ExitCode {
    grano_cli::App::new()
        .saved::<Diary>("diary")
        .follows("diary")
        .restored("account", fetch_account)
        .restored("till", |_, _| async { Ok(Till([100, 0])) })
        .restored("desk", |_, _| async { Ok(Desk) })
        .run()
}
