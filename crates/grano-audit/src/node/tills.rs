//! Saved objects that answer late, resolve promises, overlap and panic, and nodes that stop while one is busy.
//!
//! A till only ever adds to its tape. So whatever it shows, by any way, must be the start of each later reading.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures_util::future::join_all;
use grano::{Data, Error, Node, Peer, Promise, Ref, Reply, Resolver, Result, This, Ticket, Trace, Unsaved};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::client::{self, millis_below, roll};
use super::{Phase, Spec};
use crate::record::{Event, Id, Outlet, Tape, TillEvent, log, new_id, now};

/// How many tills a process goes on reading.
const REMEMBERED: usize = 40;

#[derive(Default, Data)]
pub struct Till {
    #[trace(skip)]
    entries: Vec<Id>,
    #[trace(skip)]
    news: Unsaved<watch::Sender<Tape>>,
    #[trace(skip)]
    promised: Unsaved<Vec<Resolver<Receipt>>>,
}

#[grano::object]
impl Till {
    fn add(&mut self, entry: Id) -> Tape {
        self.entries.push(entry);
        self.news.send_replace(self.tape());
        self.tape()
    }

    pub fn entries(&self) -> Vec<Id> {
        self.entries.clone()
    }

    pub fn tape(&self) -> Tape {
        let entries = self.entries();
        Tape { length: entries.len(), last: entries.last().copied() }
    }

    pub fn ring(&mut self, entry: Id, witness: Ref<Witness>) -> Tape {
        let tape = self.add(entry);
        self.promised.drain(..).for_each(|promise| promise.resolve(Ok(Ref::new(Receipt(tape)))));
        // No entry stays without its message.
        witness.oneway().hear(tape, Outlet::Message).unwrap_or_else(|_| give_up());
        tape
    }

    pub fn ring_and_tell_later(&mut self, entry: Id, witness: Ref<Witness>) -> Reply<Tape> {
        let tape = self.add(entry);
        Reply::later(async move { witness.hear(tape, Outlet::LateMessage).await.map(|()| tape) })
    }

    /// Other methods run while it waits. Its entry stays, even if it then panics.
    pub async fn ring_beside_others(this: &This<Self>, entry: Id, panics: bool) -> Result<Tape> {
        let tape = this.update(|till| till.add(entry)).await?;
        sleep(millis_below(20)).await;
        if panics { give_up() } else { Ok(tape) }
    }

    pub async fn ring_slowly(
        this: &This<Self>,
        entry: Id,
        panics: bool,
        witness: Ref<Witness>,
    ) -> Result<Tape> {
        sleep(millis_below(20)).await;
        this.update(|till| if panics { till.jam(entry, witness) } else { till.add(entry) }).await
    }

    pub fn jam(&mut self, entry: Id, witness: Ref<Witness>) -> Tape {
        self.ring(entry, witness);
        give_up()
    }

    pub fn next_tape(&self) -> Reply<Tape> {
        let mut news = self.news.subscribe();
        Reply::later(async move {
            let changed = timeout(Duration::from_millis(200), news.changed()).await;
            changed.ok().and_then(Result::ok).map(|()| *news.borrow()).ok_or_else(|| Error::failed("no news"))
        })
    }

    pub fn next_receipt(&mut self) -> Promise<Receipt> {
        let (promise, resolver) = Promise::pending();
        self.promised.push(resolver);
        promise
    }
}

/// Panics, but not by way of the hook, which ends the process.
fn give_up() -> ! {
    std::panic::resume_unwind(Box::new("on purpose"))
}

pub struct Receipt(Tape);

#[grano::object]
impl Receipt {
    pub fn tape(&self) -> Tape {
        self.0
    }
}

#[derive(Clone, Trace)]
pub struct Witness {
    till: Id,
    #[trace(skip)]
    heard: Arc<AtomicUsize>,
}

#[grano::object]
impl Witness {
    pub fn hear(&self, tape: Tape, outlet: Outlet) {
        self.heard.fetch_add(1, SeqCst);
        log(Event::Till(self.till, TillEvent::Shown { tape, outlet }));
    }
}

pub async fn install(host: &Peer, till: Id) -> Result<Ticket> {
    host.create(&till.to_string(), Till::default()).await?;
    Ok(host.mint::<Till>(&till.to_string()).first_contact().outright().await?.into_ticket())
}

/// Any call here may fail. Only what is shown is judged, and that a break lasts.
pub async fn run(spec: &Spec) {
    spec.folder.reached(Phase::Load).await;
    let mut known: Vec<(Id, Ticket)> = Vec::new();
    while !client::is_resting() {
        sleep(millis_below(400)).await;
        let (till, Some(counter)) = (new_id(), client::any_counter()) else { continue };
        let Ok(ticket) = counter.desk.install_till(till).await else { continue };
        use_till(till, &client::me().open::<Till>(&ticket).into_ref()).await;
        read(client::me(), till, &ticket).await;
        known.insert(0, (till, ticket));
        known.truncate(REMEMBERED);
        let (till, ticket) = &known[roll(known.len() as u64) as usize];
        read(client::me(), *till, ticket).await;
    }
    join_all(known.iter().map(|(till, ticket)| read(client::me(), *till, ticket))).await;
}

async fn use_till(id: Id, till: &Ref<Till>) {
    let witness = client::me().host(Witness { till: id, heard: Arc::default() });
    let mut answers = Vec::new();
    for _ in 0..12 {
        let entry = new_id();
        let (outlet, reply) = match roll(10) {
            0 => (Outlet::Reply, till.tape()),
            1 => (Outlet::Reply, till.ring_beside_others(entry, roll(2) == 0)),
            2 => (Outlet::Reply, till.ring_slowly(entry, roll(3) == 0, &witness)),
            3 => (Outlet::Reply, till.jam(entry, &witness)),
            4 => (Outlet::LateAnswer, till.ring_and_tell_later(entry, &witness)),
            5 | 6 => (Outlet::LateAnswer, till.next_tape()),
            7 => (Outlet::Resolution, till.next_receipt().tape()),
            _ => (Outlet::Reply, till.ring(entry, &witness)),
        };
        answers.push(tokio::spawn(async move {
            let outcome = reply.await;
            match &outcome {
                &Ok(tape) => log(Event::Till(id, TillEvent::Shown { tape, outlet })),
                Err(error) if error.message().contains("undone") => {
                    log(Event::Till(id, TillEvent::Undone { entry }))
                }
                Err(_) => {}
            }
            // A receipt is another reference.
            outcome.err().filter(|_| !matches!(outlet, Outlet::Resolution))
        }));
        sleep(millis_below(10)).await;
    }
    // It settles the last promises.
    let _ = till.ring(new_id(), &witness).await;
    let errors = join_all(answers).await.into_iter().flatten().flatten();
    if till.tape().await.is_ok() {
        errors.for_each(|error| log(Event::Till(id, TillEvent::AnsweredAfter(error.into()))));
    }
}

async fn read(me: &Peer, till: Id, ticket: &Ticket) {
    let asked = now();
    if let Ok(entries) = me.open::<Till>(ticket).entries().await {
        log(Event::Till(till, TillEvent::Read { asked, entries }));
    }
}

/// Runs a node with a till and no keepers, and shuts it down under load, over and over.
pub async fn stop_under_load(spec: &Spec) -> anyhow::Result<()> {
    spec.folder.reached(Phase::Load).await;
    let folder = spec.folder.0.join(format!("{}.{}.shop", spec.process.node, spec.process.life));
    // A loopback address of its own, so that nothing takes its port while it is down.
    let ip = Ipv4Addr::new(127, rand::random_range(64..255), rand::random(), rand::random_range(1..255));
    let start = || Node::builder().threads(2).data_dir(&folder).saved::<Till>().listen((ip, 0));
    let (mut shop, customers) = (start().await?, Node::builder().threads(2).start().await?);
    while !client::is_resting() {
        let (till, began) = (new_id(), now());
        let witness = Witness { till, heard: Arc::default() };
        let customer = if roll(2) == 0 { &customers } else { &shop }.transient_peer();
        let opening = async { customer.open::<Till>(&install(&shop.peer("shop").await?, till).await?).await };
        // A pause of this process can make that fail.
        let Ok(open) = opening.await else { continue };
        let (open, listener) = (&open, &customer.host(witness.clone()));
        let ringing = (0..4).map(|_| async move { while open.ring(new_id(), listener).await.is_ok() {} });
        let stopping = async {
            sleep(millis_below(50)).await;
            shop.shutdown().await;
        };
        // A customer on the same node would otherwise keep it busy for a second.
        let _ = tokio::join!(timeout(Duration::from_millis(100), join_all(ringing)), stopping);

        shop = start().await?;
        let reading =
            async { shop.peer("shop").await?.load::<Till>(&till.to_string()).await?.entries().await };
        if let (asked, Ok(entries)) = (now(), reading.await) {
            let (saved, heard) = (entries.len(), witness.heard.load(SeqCst));
            log(Event::Till(till, TillEvent::Read { asked, entries }));
            log(Event::Till(till, TillEvent::Stopped { began, saved, heard }));
        }
        sleep(Duration::from_secs(2) + millis_below(2000)).await;
    }
    Ok(())
}
