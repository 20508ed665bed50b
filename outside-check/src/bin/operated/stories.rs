//! What holders do. Clients run these stories, and so do tenants on the nodes that are handed a reference.

use std::io::{BufRead, BufReader, Write};
use std::sync::atomic::{AtomicI64, Ordering::SeqCst};
use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;

use grano::{Bytes, CallOptions, Connection, Data, Node, Peer, Position, Ref, Reply, Result, Stream, Ticket};
use grano_cli::stock::{Document, Reader, Share};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::objects::*;
use crate::{FOLDER, append, customers, fresh, log, now};

/// A line of the file of tickets, which everybody reads and adds to.
#[derive(Clone, Serialize, Deserialize)]
pub struct Entry {
    pub ticket: String,
    pub g: String,
    pub kind: String,
    pub obj: String,
    /// Nobody revokes it, though its object or tenant may go.
    root: bool,
}

/// What a reference should lead to, and the grants that must end it.
#[derive(Clone, Serialize, Deserialize, Data)]
#[data(ignore_serde)]
pub struct Origin {
    pub obj: String,
    pub gates: Vec<String>,
    /// The handle that it was copied from, and how many messages that had sent by then.
    pub after: Option<(u64, u64)>,
    /// How many tellers forward its messages.
    pub facets: u8,
}

impl Origin {
    pub fn of(entry: &Entry) -> Self {
        let facets = u8::from(entry.kind == "teller");
        Self { obj: entry.obj.clone(), gates: vec![entry.g.clone()], after: None, facets }
    }
}

pub static PENDING: AtomicI64 = AtomicI64::new(0);

pub fn setting(name: &str, default: f64) -> f64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

pub fn chance(share: f64) -> bool {
    fastrand::f64() < share
}

pub fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// A deadline both for the start and for the answer.
fn within(micros: u64) -> CallOptions {
    let limit = Duration::from_micros(micros);
    CallOptions::new().start_by(std::time::Instant::now() + limit).timeout(limit)
}

pub fn is_stopping() -> bool {
    std::path::Path::new(&format!("{}/stop", *FOLDER)).exists()
}

/// Mostly a recent ticket or a root.
pub fn pick(kinds: &[&str], must_be_root: bool) -> Option<Entry> {
    type Pool = (BufReader<std::fs::File>, String, Vec<Entry>);
    static POOL: LazyLock<Mutex<Pool>> = LazyLock::new(|| {
        let file = std::fs::File::open(format!("{}/tickets", *FOLDER)).unwrap();
        Mutex::new((BufReader::new(file), String::new(), Vec::new()))
    });
    let (file, line, entries) = &mut *POOL.lock().unwrap();
    while file.read_line(line).unwrap() > 0 && line.ends_with('\n') {
        entries.push(serde_json::from_str(&std::mem::take(line)).unwrap());
    }
    let root = must_be_root || chance(0.35);
    let fits = |it: &&Entry| kinds.contains(&&*it.kind);
    let mut fit: Vec<_> = entries.iter().filter(fits).filter(|it| it.root == root).collect();
    if fit.is_empty() {
        fit = entries.iter().filter(fits).collect();
    }
    let from = if root || chance(0.1) { 0 } else { fit.len().saturating_sub(16) };
    fastrand::choice(&fit[from..]).map(|it| (*it).clone())
}

pub fn publish(ticket: &Ticket, kind: &str, obj: &str, root: bool) {
    let entry = Entry {
        ticket: ticket.to_string(),
        g: ticket.grant_id().to_string(),
        kind: kind.into(),
        obj: obj.into(),
        root,
    };
    append("tickets").write_all((serde_json::to_string(&entry).unwrap() + "\n").as_bytes()).unwrap();
}

pub fn returned<T>(op: u64, result: &Result<T>, show: impl FnOnce(&T) -> serde_json::Value) {
    match result {
        Ok(value) => log!("ret", op = op, ok = show(value)),
        Err(error) => log!("ret", op = op, err = format!("{:?}", error.kind()), why = error.message()),
    }
}

pub fn plain<T: Serialize>(value: &T) -> serde_json::Value {
    serde_json::to_value(value).unwrap()
}

pub fn nothing<T>(_: &T) -> serde_json::Value {
    true.into()
}

/// Records the outcome whenever it comes.
pub fn follow<T: Send + 'static>(
    op: u64,
    answer: impl Future<Output = Result<T>> + Send + 'static,
    show: fn(&T) -> serde_json::Value,
) {
    PENDING.fetch_add(1, SeqCst);
    tokio::spawn(async move {
        returned(op, &answer.await, show);
        PENDING.fetch_sub(1, SeqCst);
    });
}

/// One reference, and the count of its messages.
pub struct Handle<T: ?Sized + 'static> {
    id: u64,
    sent: u64,
    pub to: Ref<T>,
    pub origin: Origin,
    watcher: tokio::task::AbortHandle,
    runtime: tokio::runtime::Handle,
    has_sent_one_way: bool,
    /// Whether it asks for its counts when it is dropped. If not, its node must count what it loses.
    asks_at_end: bool,
}

/// Records what the handle's holder was told of its first `upto` messages, or of all.
fn counted(h: u64, upto: Option<u64>, by: &str, error: Option<&grano::Error>) {
    let lost = error.map(|it| it.lost()).unwrap_or_default();
    let (err, why) = (error.map(|it| format!("{:?}", it.kind())), error.map(|it| it.message()));
    let (not_started, unconfirmed) = (lost.not_started, lost.unconfirmed);
    log!(
        "count",
        h = h,
        upto = upto,
        by = by,
        err = err,
        why = why,
        not_started = not_started,
        unconfirmed = unconfirmed
    );
}

impl<T: ?Sized + 'static> Drop for Handle<T> {
    fn drop(&mut self) {
        self.watcher.abort();
        if self.has_sent_one_way && self.asks_at_end {
            let (id, sent, to) = (self.id, self.sent, self.to.clone());
            PENDING.fetch_add(1, SeqCst);
            log!("asking", h = id);
            self.runtime.spawn(async move {
                counted(id, Some(sent), "last flush", Ref::flush(&to).await.err().as_ref());
                PENDING.fetch_sub(1, SeqCst);
            });
        }
        log!("dropped", h = self.id);
    }
}

impl<T: ?Sized + 'static> Handle<T> {
    /// `by` is the operation whose result it is, or is promised to be.
    pub fn new(peer: &Peer, to: Ref<T>, origin: Origin, how: &str, by: u64) -> Self {
        let (id, broken) = (fresh(), to.broken());
        let holder = &peer.key().to_string()[..8];
        log!("handle", h = id, origin = origin, how = how, by = by, peer = holder, tenant = peer.name());
        let watcher = tokio::spawn(async move {
            let why = broken.await;
            log!("broken", h = id, err = format!("{:?}", why.kind()), why = why.message());
            counted(id, None, "broken", Some(&why));
        });
        let (watcher, runtime) = (watcher.abort_handle(), tokio::runtime::Handle::current());
        Self {
            id,
            sent: 0,
            to,
            origin,
            watcher,
            runtime,
            has_sent_one_way: false,
            asks_at_end: fastrand::bool(),
        }
    }

    pub async fn open(peer: &Peer, entry: &Entry, piped: bool) -> Option<Self> {
        let op = fresh();
        log!("open", op = op, g = entry.g, obj = entry.obj, piped = piped);
        let promise = peer.open::<T>(&entry.ticket.parse().unwrap());
        let to = if piped {
            let to = Ref::clone(&promise);
            follow(op, promise.into_future(), nothing);
            to
        } else {
            let opened = promise.await;
            returned(op, &opened, nothing);
            opened.ok()?
        };
        Some(Self::new(peer, to, Origin::of(entry), if piped { "piped open" } else { "open" }, op))
    }

    pub fn send(&mut self, method: &str, how: u8, style: &str, deadline: Option<i64>) -> u64 {
        let op = fresh();
        self.sent += 1;
        log!(
            "send",
            op = op,
            h = self.id,
            n = self.sent,
            m = method,
            how = how,
            style = style,
            deadline = deadline
        );
        op
    }

    /// A plain call whose answer the story waits for.
    pub async fn ask<R, F: IntoFuture<Output = Result<R>>>(
        &mut self,
        method: &str,
        call: impl FnOnce(&Ref<T>, u64) -> F,
        show: fn(&R) -> serde_json::Value,
    ) -> Result<(u64, R)> {
        let op = self.send(method, 0, "call", None);
        let result = call(&self.to, op).await;
        returned(op, &result, show);
        Ok((op, result?))
    }

    /// Any call, at times with a deadline, a cancellation or a trace.
    fn call(&mut self, method: &str, how: u8, call: impl FnOnce(&Ref<T>, u64) -> Reply<Seen>) {
        let reply = match fastrand::u8(..20) {
            0 | 1 if setting("OPTIONS", 1.0) > 0.0 => {
                let limit = 200 << fastrand::u32(..15);
                let options = within(limit);
                let op = self.send(method, how, "deadline", Some(now() + limit as i64));
                (op, options.apply(|| call(&self.to, op)))
            }
            2 if setting("OPTIONS", 1.0) > 0.0 => {
                let op = self.send(method, how, "cancel", None);
                let (reply, canceller) = CallOptions::new().cancellable(|| call(&self.to, op));
                match fastrand::bool() {
                    true => canceller.cancel(),
                    false => drop(tokio::spawn(async move {
                        sleep(ms(1 << fastrand::u32(..11))).await;
                        canceller.cancel();
                    })),
                }
                (op, reply)
            }
            3 => {
                let op = self.send(method, how, "trace", None);
                let trace = format!("00-{op:032x}-00000000000000aa-01").parse().unwrap();
                (op, CallOptions::new().trace(trace).apply(|| call(&self.to, op)))
            }
            _ => {
                let op = self.send(method, how, "call", None);
                (op, call(&self.to, op))
            }
        };
        follow(reply.0, reply.1, plain);
    }

    pub fn oneway(&mut self, method: &str, send: impl FnOnce(&Ref<T>, u64) -> Result<()>) {
        let op = self.send(method, 0, "oneway", None);
        self.has_sent_one_way = true;
        if let Err(error) = send(&self.to, op) {
            returned(op, &Err::<(), _>(error.clone()), nothing);
            if !matches!(error.kind(), grano::ErrorKind::Overloaded | grano::ErrorKind::Invalid) {
                counted(self.id, Some(self.sent), "send", Some(&error));
            }
        }
    }

    pub fn flush(&mut self) {
        let op = self.send("flush", 0, "call", None);
        let (id, sent, flush) = (self.id, self.sent, Ref::flush(&self.to));
        let flush = async move {
            let result = flush.await;
            counted(id, Some(sent), "flush", result.as_ref().err());
            result
        };
        follow(op, flush, nothing);
    }

    pub fn is_broken(&self) -> bool {
        Ref::failure(&self.to).is_some()
    }

    pub fn copied(&self) -> Origin {
        Origin { after: Some((self.id, self.sent)), ..self.origin.clone() }
    }
}

fn outcome() -> u8 {
    match fastrand::f64() {
        draw if draw < 0.02 => FAIL,
        draw if draw < 0.02 + setting("PANICS", 0.004) => PANIC,
        _ => 0,
    }
}

fn pad() -> Bytes {
    let size = match fastrand::f64() {
        draw if draw < setting("LARGE", 0.0003) => (1 << 20) + 1,
        draw if draw < 0.01 => 200_000,
        draw if draw < 0.05 => 5000,
        _ => 0,
    };
    vec![7; size].into()
}

fn act(log: &mut Handle<Log>) {
    let (how, wait) = (outcome(), fastrand::u64(..1 << fastrand::u32(..6)));
    match fastrand::u8(..100) {
        0..25 => {
            let how = if chance(setting("UNSAVABLE", 0.0)) { TOO_LARGE } else { how };
            log.call("put", how, |to, op| to.put(op, how, pad()));
        }
        25..45 => log.oneway("put", |to, op| to.oneway().put(op, 0, pad())),
        45..48 => log.call("put_slowly", how, |to, op| to.put_slowly(op, how, wait)),
        48..56 => log.call("mark", how, |to, op| to.mark(op, how)),
        56..62 => log.call("mark_slowly", how, |to, op| to.mark_slowly(op, how, wait)),
        62..64 => log.oneway("mark_slowly", |to, op| to.oneway().mark_slowly(op, 0, wait)),
        64..68 => log.call("read_slowly", 0, |to, op| to.read_slowly(op, wait)),
        71..75 => log.call("put_on", 0, |to, op| to.put_on(op)),
        75 => log.call("linger", 0, |to, op| to.linger(op)),
        68..71 => log.call("next", 0, |to, op| to.next(op)),
        _ => log.call("read", 0, |to, op| to.read(op, 0)),
    }
}

/// Uses a reference for a while, and a little beyond its break.
fn work(peer: Peer, mut log: Handle<Log>, depth: u8) -> std::pin::Pin<Box<dyn Future<Output = ()> + Send>> {
    Box::pin(async move {
        let (end, mut after_break) = (now() + (300_000 << fastrand::u32(..7 - u32::from(depth.min(3)))), 2);
        while now() < end && after_break > 0 && !is_stopping() {
            (0..1 << fastrand::u32(..4)).for_each(|_| act(&mut log));
            after_break -= u8::from(log.is_broken());
            if depth < 3 {
                branch(&peer, &mut log, depth + 1).await;
            }
            sleep(ms(fastrand::u64(..400))).await;
        }
    })
}

/// Now and then, makes another reference out of this one.
async fn branch(peer: &Peer, log: &mut Handle<Log>, depth: u8) {
    let go = |handle| drop(peer.spawn(work(peer.clone(), handle, depth)));
    match fastrand::u8(..200) {
        0..4 => {
            let (writes, how) = (fastrand::bool(), if chance(0.2) { fastrand::u8(1..3) } else { 0 });
            let limit = chance(0.3 * setting("OPTIONS", 1.0)).then(|| 200 << fastrand::u32(..15));
            let options = limit.map_or(CallOptions::new(), within);
            let (style, deadline) =
                (if limit.is_some() { "deadline" } else { "call" }, limit.map(|it| now() + it as i64));
            let op =
                log.send(if writes { "put_then" } else { "me" }, how * u8::from(writes), style, deadline);
            let promise = options.apply(|| if writes { log.to.put_then(op, how) } else { log.to.me(op) });
            let mut piped = Handle::new(peer, Ref::clone(&promise), log.copied(), "piped", op);
            follow(op, promise.into_future(), nothing);
            (0..4).for_each(|_| act(&mut piped));
            go(piped);
        }
        4..8 => {
            let Some(entry) = pick(&["worker"], true) else { return };
            let worker = peer.open::<Worker>(&entry.ticket.parse().unwrap());
            let Ok(Ok(worker)) = timeout(ms(500), worker).await else { return };
            (0..fastrand::u8(..20)).for_each(|_| act(log));
            let _ = worker.oneway().take(log.copied(), &log.to, depth);
        }
        8..10 => {
            let Ok((_, (origin, other))) = fetch(log).await else { return };
            let gates = [origin.gates, log.origin.gates.clone()].concat();
            go(Handle::new(peer, other, Origin { gates, ..origin }, "fetched", log.id));
        }
        10 | 17 | 25..28 if log.origin.gates.len() == 1 => {
            let Some(entry) = pick(&["log"], false).filter(|it| it.obj != log.origin.obj) else { return };
            let Some(mut keeper) = Handle::<Log>::open(peer, &entry, true).await else { return };
            let origin = Origin { after: None, ..log.origin.clone() };
            keeper.call("keep", 0, |to, op| to.keep(op, origin, &log.to));
        }
        11..13 => log.call("listen", 0, |to, op| to.listen(op, peer.host(Ear))),
        13..15 => {
            let op = log.send("role", 0, "call", None);
            let promise = log.to.role(op);
            let role = Handle::new(peer, Ref::clone(&promise), log.copied(), "piped role", op);
            follow(op, promise.into_future(), nothing);
            drop(peer.spawn(use_role(peer.clone(), role)));
        }
        15..17 => {
            let Ok((op, cell)) = log.ask("cell", |to, op| to.cell(op), nothing).await else { return };
            drop(peer.spawn(async move {
                sleep(ms(100 << fastrand::u32(..8))).await;
                let (began, touched) = (now(), cell.touch().await);
                log!("let go", cell = op, began = began, got = touched.ok());
            }));
        }
        18 => log.call("put_and_tell", 0, |to, op| to.put_and_tell(op, peer.host(Ear))),
        19..22 => {
            let after = fastrand::u64(..3000);
            let Ok((op, gated)) = log.ask("revocable", |to, op| to.lend(op, after), nothing).await else {
                return;
            };
            let gates = [log.origin.gates.clone(), vec![op.to_string()]].concat();
            go(Handle::new(peer, gated, Origin { gates, ..log.copied() }, "revocable", op));
        }
        22 if setting("OPTIONS", 1.0) > 0.0 => {
            let limit = 100 << fastrand::u32(..8);
            let (options, deadline) = (within(limit), Some(now() + limit as i64));
            let op = log.send("me", 0, "deadline", deadline);
            let mut replies = Vec::new();
            let promise = options.apply(|| {
                let promise = log.to.me(op);
                let mut piped = Handle::new(peer, Ref::clone(&promise), log.copied(), "piped", op);
                for _ in 0..30 {
                    let op = piped.send("put", 0, "deadline", deadline);
                    replies.push((op, piped.to.put(op, 0, Bytes::new())));
                }
                promise
            });
            follow(op, promise.into_future(), nothing);
            replies.into_iter().for_each(|(op, reply)| follow(op, reply, plain));
        }
        23 | 24 => {
            if let Ok(Ok(identity)) = timeout(ms(1000), Ref::identity(&log.to)).await {
                log!("identity", h = log.id, identity = serde_json::to_string(&identity).unwrap());
            }
        }
        _ => {}
    }
}

async fn fetch(log: &mut Handle<Log>) -> Result<(u64, (Origin, Ref<Log>))> {
    let (op, other) = log.ask("other", |to, op| to.other(op), nothing).await?;
    Ok((op, other.ok_or_else(|| grano::Error::failed("none"))?))
}

async fn use_role(peer: Peer, mut role: Handle<Role>) {
    if chance(0.3) {
        role.call("listen", 0, |to, op| to.listen(op, peer.host(Ear)));
    }
    for _ in 0..fastrand::u8(1..30) {
        for _ in 0..1 << fastrand::u32(..4) {
            match fastrand::u8(..3) {
                0 => role.call("read", 0, |to, op| to.read(op, 0)),
                1 => role.oneway("put", |to, op| to.oneway().put(op, 0, pad())),
                _ => role.call("put", 0, |to, op| to.put(op, 0, pad())),
            }
        }
        if role.is_broken() || is_stopping() {
            return;
        }
        sleep(ms(fastrand::u64(..400))).await;
    }
}

pub struct Worker;

#[grano::object]
impl Worker {
    pub fn clog(&self, origin: Origin, cell: Ref<Cell>) {
        let peer = Peer::current().unwrap();
        drop(peer.spawn(clog(Handle::new(&peer, cell, origin, "handed", 0))));
    }

    pub fn take(&self, origin: Origin, log: Ref<Log>, depth: u8) {
        let peer = Peer::current().unwrap();
        let mut handle = Handle::new(&peer, log, origin, "handed", 0);
        act(&mut handle);
        drop(peer.spawn(work(peer.clone(), handle, depth)));
    }
}

pub struct Ear;

#[grano::object]
impl Ear {
    pub fn note(&self, op: u64, part: u8) {
        log!("noted", op = op, part = part);
    }

    pub fn hear(&self, sub: u64, from: u64, to: u64, op: u64) {
        let trace = grano::trace_context().map(|it| it.to_string()[3..35].to_owned());
        log!("heard", sub = sub, from = from, to = to, op = op, trace = trace);
    }
}

/// Reads a document, and then records each later line for as long as its stream lasts.
async fn subscribe<T: 'static>(
    doc: &mut Handle<T>,
    read: fn(&Ref<T>) -> Reply<String>,
    follow: fn(&Ref<T>, Position) -> Reply<Stream<(Position, String)>>,
) -> Option<()> {
    let (sub, text) = doc.ask("subscribe", |to, _| read(to), text_seen).await.ok()?;
    let lines = follow(&doc.to, (text.lines().count() as u64).into());
    drop(Peer::current().unwrap().spawn(async move {
        let Ok(mut lines) = lines.await else { return };
        while let Ok(Some((at, line))) = lines.next().await {
            log!("heard", sub = sub, from = at.number() - 1, to = at.number(), op = number_in(&line));
        }
    }));
    Some(())
}

fn number_in(line: &str) -> u64 {
    line.split(' ').next().and_then(|it| it.parse().ok()).unwrap_or(0)
}

fn text_seen(text: &String) -> serde_json::Value {
    plain(&(text.lines().count(), text.lines().last().map_or(0, number_in), 0, 0))
}

/// Mints a child, and mostly revokes it later.
async fn share(peer: Peer) -> Option<()> {
    let entry = pick(&["log"], false)?;
    let mut log = Handle::<Log>::open(&peer, &entry, fastrand::bool()).await?;
    let life = if chance(0.4) { fastrand::u64(500..12_000) } else { 0 };
    let shown = |ticket: &Ticket| ticket.grant_id().to_string().into();
    let (_, ticket) = log.ask("share", |to, op| to.share(op, life), shown).await.ok()?;
    publish(&ticket, "log", &entry.obj, false);
    if life > 0 || chance(0.2) {
        return None;
    }
    sleep(ms(fastrand::u64(500..15_000))).await;
    for _ in 0..3 {
        let mut log = Handle::<Log>::open(&peer, &entry, false).await?;
        log.ask("revoke", |to, op| to.revoke(op, ticket.grant_id()), plain).await.err()?;
        sleep(ms(1000)).await;
    }
    None
}

async fn keep_open(peer: Peer) -> Option<()> {
    let (entry, id) = (pick(&["log"], false)?, fresh());
    let mut kept = peer.keep_open::<Log>(&entry.ticket.parse().unwrap());
    log!("kept", k = id, what = "began", g = entry.g, obj = entry.obj);
    let end = tokio::time::Instant::now() + ms(40_000);
    while tokio::time::Instant::now() < end && !is_stopping() {
        match timeout(ms(500), kept.next()).await {
            Err(_) => {}
            Ok(Ok(Connection::Opened(_))) => log!("kept", k = id, what = "opened"),
            Ok(Ok(Connection::Broke(why))) => {
                log!("kept", k = id, what = "broke", err = format!("{:?}", why.kind()))
            }
            Ok(Err(why)) => {
                log!(
                    "kept",
                    k = id,
                    what = "gave up",
                    err = format!("{:?}", why.kind()),
                    why = why.message()
                );
                return None;
            }
        }
    }
    log!("kept", k = id, what = "ended");
    None
}

async fn document(peer: Peer) -> Option<()> {
    let entry = pick(&["document", "reader"], false)?;
    if entry.kind == "reader" {
        let mut reader = Handle::<Reader>::open(&peer, &entry, fastrand::bool()).await?;
        subscribe(&mut reader, |to| to.read(), |to, after| to.follow(Some(after))).await?;
        for _ in 0..fastrand::u8(..10) {
            sleep(ms(1000)).await;
            reader.ask("read text", |to, _| to.read(), text_seen).await.ok()?;
        }
        return None;
    }
    let mut doc = Handle::<Document>::open(&peer, &entry, fastrand::bool()).await?;
    if chance(0.1) {
        subscribe(&mut doc, |to| to.read(), |to, after| to.follow(Some(after))).await;
    }
    for _ in 0..fastrand::u8(1..30) {
        for _ in 0..1 << fastrand::u32(..3) {
            if chance(0.3) {
                doc.oneway("append", |to, op| to.oneway().append(op.to_string()));
            } else {
                let op = doc.send("append", 0, "call", None);
                let appending = doc.to.append(op.to_string());
                follow(op, async move { Ok((appending.await?, op, 0, 0)) }, plain);
            }
        }
        if chance(0.1) {
            doc.ask("read text", |to, _| to.read(), text_seen).await.ok()?;
        }
        if doc.is_broken() || is_stopping() {
            return None;
        }
        sleep(ms(fastrand::u64(..400))).await;
    }
    None
}

/// One writer's file, in a share or a folder of one. It is opened again after a break.
async fn file(peer: Peer) -> Option<()> {
    let (entry, path) = (pick(&["share", "folder"], false)?, fresh().to_string());
    let content = |op: u64| Bytes::from(format!("{op} {}", " ".repeat(1 << fastrand::u32(..17))));
    let number = |content: &Bytes| number_in(&String::from_utf8_lossy(content)).into();
    for _ in 0..3 {
        // The two kinds have the same methods.
        let mut share = Handle::<Share>::open(&peer, &entry, false).await?;
        log!("file", h = share.id, path = path);
        for _ in 0..10 {
            let op = share.send("put file", 0, "call", None);
            follow(op, share.to.put(&path, content(op)), nothing);
            if fastrand::bool() {
                sleep(ms(fastrand::u64(..300))).await;
            }
            if share.ask("get file", |to, _| to.get(&path), number).await.is_err() || is_stopping() {
                break;
            }
        }
        sleep(ms(500)).await;
        let Some(mut share) = Handle::<Share>::open(&peer, &entry, false).await else { continue };
        log!("file", h = share.id, path = path);
        let _ = share.ask("get file", |to, _| to.get(&path), number).await;
    }
    None
}

/// A node that sends a burst and shuts down, or a peer that is removed behind its burst.
async fn visit(home: Node) -> Option<()> {
    let (entry, has_own_node) = (pick(&["log"], true)?, fastrand::bool());
    let node = if has_own_node { Node::builder().threads(1).start().await.ok()? } else { home };
    let peer = node.transient_peer();
    let mut log = Handle::<Log>::open(&peer, &entry, false).await?;
    log.ask("listen", |to, op| to.listen(op, peer.host(Ear)), plain).await.ok()?;
    for _ in 0..1 << fastrand::u32(..8) {
        log.oneway("put", |to, op| to.oneway().put(op, 0, pad()));
    }
    // A node that has shut down has no counts to read.
    log.asks_at_end |= has_own_node;
    log!("leaving", h = log.id, shutdown = has_own_node);
    match has_own_node {
        true => _ = node.shutdown().await,
        false => node.remove_transient_peer(&peer).await.unwrap(),
    }
    log!("left", h = log.id);
    None
}

/// More than the host can take.
async fn flood(peer: Peer) -> Option<()> {
    let mut log = Handle::<Log>::open(&peer, &pick(&["log"], false)?, false).await?;
    log!("flood", h = log.id);
    for _ in 0..40 {
        for _ in 0..100 {
            match fastrand::u8(..4) {
                0 => log.oneway("read", |to, op| to.oneway().read(op, 1500)),
                1 => log.call("read", 0, |to, op| to.read(op, 1500)),
                2 => log.oneway("put", |to, op| to.oneway().put(op, 0, pad())),
                _ => log.call("put", 0, |to, op| to.put(op, 0, pad())),
            }
        }
        sleep(ms(50)).await;
    }
    None
}

/// Under `LOAD=backlogs`: has a live object made, and keeps a backlog at it, or has a tenant do so.
async fn backlog(peer: Peer) -> Option<()> {
    let mut log = Handle::<Log>::open(&peer, &pick(&["log"], true)?, false).await?;
    let op = log.send("cell", 0, "call", None);
    let (promise, origin) = (log.to.cell(op), Origin { obj: op.to_string(), ..log.origin.clone() });
    let cell = if fastrand::bool() { promise.into_ref() } else { promise.await.ok()? };
    if chance(0.4) {
        let worker = peer.open::<Worker>(&pick(&["worker"], true)?.ticket.parse().unwrap());
        return worker.clog(origin, &cell).await.ok();
    }
    clog(Handle::new(&peer, cell, origin, "cell", op)).await;
    None
}

/// Sends a little faster than the object works.
async fn clog(mut cell: Handle<Cell>) {
    let (end, gap, mut after_break) = (now() + (500_000 << fastrand::u32(..5)), 4 << fastrand::u32(..6), 2);
    while now() < end && after_break > 0 && !is_stopping() {
        cell.oneway("doze", |to, op| to.oneway().doze(op, fastrand::u64(..4 * gap), pad()));
        if chance(0.02) {
            cell.flush();
        }
        after_break -= u8::from(cell.is_broken());
        sleep(ms(gap)).await;
    }
}

#[tokio::main(worker_threads = 2)]
pub async fn client(address: &str) {
    let node = Node::builder().temporary().threads(2).listen(address).await.unwrap();
    let counting = node.clone();
    tokio::spawn(async move {
        loop {
            let lost = counting.stats().one_way_lost;
            log!("untold", not_started = lost.not_started, unconfirmed = lost.unconfirmed);
            sleep(ms(500)).await;
        }
    });
    let owner = node.peer("client").await.unwrap();
    let worker = owner.host(Worker);
    publish(
        owner.mint_for(&worker, "worker").first_contact().outright().await.unwrap().ticket(),
        "worker",
        "",
        true,
    );
    let desk = owner.host(customers::Desk);
    publish(
        owner.mint_for(&desk, "desk").first_contact().outright().await.unwrap().ticket(),
        "desk",
        "",
        true,
    );
    let has_accounts = std::env::var("LOAD").is_ok_and(|it| it == "accounts");
    let has_backlogs = std::env::var("LOAD").is_ok_and(|it| it == "backlogs");
    let peers = [owner, node.transient_peer(), node.transient_peer()];
    let (rate, floods) = (setting("RATE", 4.0), setting("FLOODS", 0.0));
    while !is_stopping() {
        let (peer, node) = (peers[fastrand::usize(..3)].clone(), node.clone());
        PENDING.fetch_add(1, SeqCst);
        drop(peer.clone().spawn(async move {
            match fastrand::u8(..100) {
                _ if has_accounts => _ = customers::story(peer).await,
                _ if has_backlogs => _ = backlog(peer).await,
                _ if chance(floods) => _ = flood(peer).await,
                0..20 => _ = share(peer).await,
                20..25 => _ = keep_open(peer).await,
                25..37 => _ = document(peer).await,
                37..43 => _ = file(peer).await,
                43..47 => _ = tokio::spawn(visit(node)).await,
                47..53 => {
                    if let Some(entry) = pick(&["role"], false)
                        && let Some(role) = Handle::open(&peer, &entry, fastrand::bool()).await
                    {
                        use_role(peer, role).await;
                    }
                }
                _ => {
                    if let Some(entry) = pick(&["log"], false)
                        && let Some(log) = Handle::open(&peer, &entry, fastrand::bool()).await
                    {
                        work(peer, log, 0).await;
                    }
                }
            }
            PENDING.fetch_sub(1, SeqCst);
        }));
        sleep(Duration::from_secs_f64(fastrand::f64() * 2.0 / rate)).await;
    }
    while PENDING.load(SeqCst) > 0 {
        sleep(ms(100)).await;
    }
    log!("idle");
    append(&format!("idle-{}", std::env::var("WHO").unwrap()));
    std::future::pending().await
}

/// A stranger tries every ticket in a file, and reads each object that a root opens.
#[tokio::main(worker_threads = 2)]
pub async fn read_all(file: &str) {
    let node = Node::builder().threads(1).start().await.unwrap();
    let (peer, room) = (node.transient_peer(), Arc::new(tokio::sync::Semaphore::new(32)));
    for line in std::fs::read_to_string(file).unwrap().lines() {
        let (entry, peer): (Entry, _) = (serde_json::from_str(line).unwrap(), peer.clone());
        let place = room.clone().acquire_owned().await.unwrap();
        tokio::spawn(async move {
            let _place = place;
            let Some(handle) = Handle::<Log>::open(&peer, &entry, false).await else { return };
            let (began, numbers) =
                (now(), |text: String| (text.lines().map(number_in).collect(), Vec::new()));
            let lists = match &*entry.kind {
                "log" if entry.root => handle.to.dump().await,
                "document" if entry.root => handle.to.clone().cast::<Document>().read().await.map(numbers),
                "account" if entry.root => {
                    return drop(customers::read(handle.to.clone().cast(), &entry.obj).await);
                }
                _ => return,
            };
            if let Ok((rows, marks)) = lists {
                log!("dump", obj = entry.obj, rows = rows, marks = marks, began = began);
            }
        });
    }
    let _all = room.acquire_many(32).await;
    node.shutdown().await;
}
