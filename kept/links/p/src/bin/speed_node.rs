//! The `grano` command with more kinds of object, and (`agent N COUNT`) a client that writes and hands references on.

use std::io::Write;
use std::sync::{Arc, LazyLock, Mutex};
use std::time::{Duration, SystemTime};

use grano::{CallKey, Data, ErrorKind, Node, Peer, Ref, Reply, Result, SavedRef, This, Ticket};
use tokio::time::sleep;

fn note(line: String) {
    static FILE: LazyLock<std::fs::File> =
        LazyLock::new(|| std::fs::OpenOptions::new().create(true).append(true).open("record").unwrap());
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    (&*FILE).write_all(format!("{now:.3} {line}\n").as_bytes()).unwrap();
}

fn knob(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

#[derive(Default, Data)]
struct Pad(u64);

#[grano::object]
impl Pad {
    pub fn put(&mut self, stream: String, seq: u64) {
        self.0 += 1;
        note(format!("ran {stream} {seq} {}", std::process::id()));
    }
    pub fn count(&self) -> u64 {
        self.0
    }
}

#[derive(Default, Data)]
struct Slate(u64);

#[grano::object]
impl Slate {
    pub fn put(&mut self, stream: String, seq: u64) {
        self.0 += 1;
        note(format!("ran {stream} {seq} {}", std::process::id()));
    }
    pub fn count(&self) -> u64 {
        self.0
    }
}

#[derive(Default, Data)]
struct Purse {
    balance: u64,
    other: Option<SavedRef<Purse>>,
    payee: Option<SavedRef<Purse>>,
}

#[grano::object]
impl Purse {
    pub async fn link(this: &This<Self>, other: Ticket, payee: Ticket) -> Result<()> {
        let me = Peer::current().unwrap();
        let (other, payee) = (me.open::<Purse>(&other).await?, me.open::<Purse>(&payee).await?);
        let (other, payee) = (Ref::save(&Ref::outright(&other)).await?, Ref::save(&Ref::outright(&payee)).await?);
        this.update(|it| (it.other, it.payee) = (Some(other), Some(payee))).await
    }
    /// At the order book: has the account pay, as soon as it can.
    pub fn order(&mut self, #[once] _key: CallKey, amount: u64) -> Result<()> {
        self.ask(amount)
    }
    #[post]
    fn ask(&mut self, amount: u64) -> Result<()> {
        self.other.as_ref().unwrap().post().debit(amount).send()
    }
    pub fn declined(&mut self, amount: u64) -> Result<()> {
        grano::post::<Self>().ask(amount).after(Duration::from_secs(1)).send()
    }
    /// At the account.
    pub fn debit(&mut self, amount: u64) -> Result<()> {
        if self.balance < amount {
            return self.other.as_ref().unwrap().post().declined(amount).send();
        }
        self.payee.as_ref().unwrap().post().deposit(amount).send()?;
        self.balance -= amount;
        Ok(())
    }
    pub fn fund(&mut self, #[once] _key: CallKey, amount: u64) {
        self.balance += amount;
    }
    pub fn deposit(&mut self, amount: u64) {
        self.balance += amount;
    }
    pub fn balance(&self) -> u64 {
        self.balance
    }
}

/// Has a pad reviewed, or passes that on.
struct Clerk(#[allow(dead_code)] u64);

#[grano::object]
impl Clerk {
    /// Sends `job` one way to `desk` every `gap` ms.
    pub async fn feed(&self, desk: Ticket, pad: Ticket, first: Ticket, second: Option<Ticket>, gap: u64, think: u64) -> Result<()> {
        let chain = Vec::from_iter(second.into_iter().chain([first]));
        let me = Peer::current().unwrap();
        drop(me.clone().spawn_own(async move {
            loop {
                let Ok(desk) = me.open::<Clerk>(&desk).await else { continue };
                while Ref::failure(&desk).is_none() {
                    match desk.oneway().job(pad.clone(), chain.clone(), think) {
                        Ok(()) => note("sent".into()),
                        Err(why) => note(format!("refused {why}")),
                    }
                    sleep(Duration::from_millis(gap)).await;
                }
            }
        }));
        Ok(())
    }
    pub async fn job(&self, pad: Ticket, chain: Vec<Ticket>, think: u64) -> Result<()> {
        let (me, began) = (Peer::current().unwrap(), std::time::Instant::now());
        let outcome = async { self.review(me.open::<Pad>(&pad).await?, chain, think).await }.await;
        note(format!("done {} {outcome:?}", began.elapsed().as_millis()));
        Ok(())
    }
    pub async fn review(&self, pad: Ref<Pad>, mut chain: Vec<Ticket>, think: u64) -> Result<u64> {
        sleep(Duration::from_millis(think)).await;
        let Some(next) = chain.pop() else { return pad.count().await };
        Peer::current().unwrap().open::<Clerk>(&next).await?.review(Ref::outright(&pad), chain, think).await
    }
}

#[derive(Default, Data)]
struct Heap {
    slots: grano::Table<u64, grano::Bytes>,
    count: u64,
}

#[grano::object]
impl Heap {
    pub async fn fill(this: &This<Self>, count: u64, size: usize) -> Result<u64> {
        for _ in 0..count {
            let bytes = Vec::from_iter((0..size / 8).flat_map(|_| fastrand::u64(..).to_le_bytes()));
            this.update(|it| {
                it.count += 1;
                it.slots.insert(it.count % 8, bytes.into());
            })
            .await?;
        }
        this.read(|it| it.count).await
    }
}

type Friends = Arc<Mutex<Vec<Option<Ref<Agent>>>>>;
#[derive(grano::Trace)]
struct Agent(#[trace(skip)] Friends, #[trace(skip)] u64);

#[grano::object]
impl Agent {
    pub fn go_on(&self, it: Ref<Pad>, stream: String, seq: u64, left: u64) -> Reply<()> {
        Reply::later(Peer::current().unwrap().spawn(leg(self.0.clone(), self.1, it, stream, seq, left)))
    }
    pub fn ignore(&self, _it: Ref<Pad>) {}
}

async fn leg(friends: Friends, me: u64, it: Ref<Pad>, stream: String, mut seq: u64, left: u64) {
    let is_promise = Ref::host(&it).is_none();
    for _ in 0..fastrand::u64(1..5) {
        seq += 1;
        match it.oneway().put(stream.clone(), seq) {
            Ok(()) => note(format!("sent {stream} {seq} {me} {is_promise}")),
            Err(why) => note(format!("refused {stream} {seq} {me} {:?} {why}", why.kind())),
        }
        if fastrand::u8(..4) == 0 {
            sleep(Duration::from_millis(fastrand::u64(..30))).await;
        }
    }
    let count = friends.lock().unwrap().len();
    let pick = |n: usize| friends.lock().unwrap()[n].clone();
    // The last agent never reaches the hosts.
    if let Some(lost) = pick(count - 1).filter(|_| fastrand::u64(..1000) < knob("LOST", 0)) {
        drop(lost.ignore(&it));
    }
    let onward = pick(fastrand::usize(..count - 1)).filter(|_| left > 0).map(|next| next.go_on(&it, stream.clone(), seq, left - 1));
    match tokio::time::timeout(Duration::from_secs(40), Ref::flush(&it)).await {
        Ok(Ok(())) => note(format!("flushed {stream} {seq} {me}")),
        Ok(Err(why)) => note(format!("broke {stream} {seq} {me} {:?} {:?} {why}", why.kind(), why.lost())),
        Err(_) => note(format!("hung {stream} {seq} {me}")),
    }
    if let Some(reply) = onward && let Err(why) = reply.await && why.kind() != ErrorKind::Overloaded {
        note(format!("handfail {stream} {seq} {me} {why}"));
    }
}

async fn agent(me: u64, count: u64) -> grano::Fallible<()> {
    let node = Node::builder().temporary().threads(2).listen(format!("127.0.0.1:{}", 27500 + me)).await?;
    let (peer, friends) = (node.peer("a").await?, Friends::new(Mutex::new(vec![None; count as usize])));
    let own = peer.host(Agent(friends.clone(), me));
    let grant = peer.mint_for(&own, "agent").first_contact().outright().await?;
    std::fs::write(format!("{me}.new"), grant.ticket().to_string())?;
    std::fs::rename(format!("{me}.new"), format!("{me}.agent"))?;
    for n in 0..count as usize {
        let (peer, friends) = (peer.clone(), friends.clone());
        peer.clone().spawn(async move {
            loop {
                if let Ok(text) = std::fs::read_to_string(format!("{n}.agent"))
                    && let Ok(it) = peer.open::<Agent>(&text.parse::<Ticket>().unwrap()).await
                {
                    friends.lock().unwrap()[n] = Some(it.clone());
                    it.broken().await;
                    friends.lock().unwrap()[n] = None;
                }
                sleep(Duration::from_millis(200)).await;
            }
        });
    }
    let tickets = std::fs::read_to_string("tickets")?;
    for line in tickets.lines().filter(|_| me < count - 1) {
        let (name, ticket) = line.split_once(' ').unwrap();
        let (name, ticket, friends, node) = (name.to_owned(), ticket.parse::<Ticket>()?, friends.clone(), node.clone());
        let peer = peer.clone();
        peer.clone().spawn(async move {
            let (mut n, _node) = (0, node);
            loop {
                let Ok(it) = peer.open::<Pad>(&ticket).await else { sleep(Duration::from_millis(200)).await; continue };
                let life = fastrand::u64(1..knob("LIFE", 400));
                for _ in 0..life {
                    if Ref::failure(&it).is_some() || std::path::Path::new("stop").exists() {
                        break;
                    }
                    n += 1;
                    let stream = format!("{name}/{}/{n}", std::process::id());
                    drop(peer.spawn(leg(friends.clone(), me, it.clone(), stream, 0, fastrand::u64(..4))));
                    sleep(Duration::from_millis(fastrand::u64(..knob("GAP", 100)))).await;
                }
                if let Some(why) = Ref::failure(&it) {
                    note(format!("reopen {name} 0 {me} {why}"));
                }
                if std::path::Path::new("stop").exists() {
                    std::future::pending::<()>().await;
                }
            }
        });
    }
    std::future::pending().await
}

fn main() -> std::process::ExitCode {
    let words = Vec::from_iter(std::env::args());
    if words.get(1).is_some_and(|it| it == "agent") {
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap()
            .block_on(agent(words[2].parse().unwrap(), words[3].parse().unwrap())).unwrap();
    }
    grano_cli::App::new().saved::<Pad>("pad").follows("pad").saved::<Slate>("slate").breaks_at_moves("slate")
        .restored("clerk", |_, _| async { Ok(Clerk(0)) }).saved::<Heap>("heap").saved::<Purse>("purse").allow_saved_refs("purse").run()
}
