//! One CapTP session with a foreign peer.
//!
//! One task owns the session's tables and does all its encoding, so the order in which references are
//! counted is the order on the wire. Queueing, promises, gates and reclamation are the core's.

mod answers;
mod bootstrap;
mod connect;
mod inbound;
mod marshal;
mod outbound;
mod pipeline;
mod pressure;
mod references;
mod releases;
mod serving;
mod writer;

use std::{
    collections::HashMap,
    future::poll_fn,
    pin::pin,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use grano_proto::{Exports, Imports};
use grano_vat::{Error, ErrorKind, Payload, Result, WeakCap};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch},
    time::sleep,
};

pub(crate) use self::connect::Netlayer;
use self::{
    answers::Answers,
    bootstrap::UsedCounts,
    pressure::Pressure,
    references::Exported,
    releases::Releases,
    serving::{Calls, Opened},
    writer::Writer,
};
use crate::{
    Locator,
    budget::{Budget, Charge},
    directory::Directory,
    endpoint::Endpoint,
    handle::{self, Command, Handle, Reply},
    keys::{KeyPair, session_id},
    netlayer::{Connection, Heard, Incoming},
    op::{Hello, Op, Position},
    origin::Origin,
    value::clip,
};

const COMMAND_BATCH: usize = 256;
const SHUTTING_DOWN: Violation = "the endpoint is shutting down";

/// A breach of the protocol, which ends the session. The text is sent in `op:abort`.
type Violation = &'static str;

/// The outcome of an exchange of hellos.
struct Handshake {
    pub key: KeyPair,
    pub hello: Box<Hello>,
    pub locator: Locator,
    pub is_trusted: bool,
    /// Our own hello, if we were called and so have not sent it yet.
    pub reply: Option<Hello>,
}

enum End {
    ByThem(String),
    ByUs(String),
}

struct Session {
    endpoint: Arc<Endpoint>,
    handle: Arc<Handle>,
    writer: Writer,
    exports: Exports<(Exported, Charge)>,
    imports: Imports,
    /// The imports that our program holds. The others are resolvers and promises, or wait to be released.
    proxies: HashMap<Position, (WeakCap, Arc<Origin>, Charge)>,
    answers: Answers,
    calls: Calls,
    opened: Opened,
    /// Their calls and listens whose outcome is a promise that has not settled.
    waits: FuturesUnordered<BoxFuture<'static, (Reply, Result<Payload>)>>,
    releases: Releases,
    has_pings: bool,
    next_handoff: u64,
    their_handoffs: UsedCounts,
    pressure: Pressure,
    /// Why it is to end, once the peer has read what it was sent.
    closing: Option<Violation>,
}

impl Session {
    fn start(
        endpoint: &Arc<Endpoint>,
        directory: &mut Directory,
        Handshake { key, hello, locator, is_trusted, reply }: Handshake,
        Connection { incoming, outgoing, has_pings }: Connection,
        slot: OwnedSemaphorePermit,
    ) -> Arc<Handle> {
        let (commands, queue) = mpsc::unbounded_channel();
        let handle = Arc::new(Handle {
            id: session_id(&key.public(), &hello.key),
            key,
            their_key: hello.key,
            locator,
            location: hello.location,
            is_dialled: reply.is_none(),
            is_trusted,
            is_admitted: watch::Sender::new(reply.is_none().then_some(true)),
            budget: Budget::new(&endpoint.config, endpoint.bytes_used.clone()),
            sizes: Default::default(),
            window: Semaphore::new(handle::CALL_WINDOW).into(),
            flushing: endpoint.flushing.clone(),
            runtime: endpoint.runtime.clone(),
            commands,
        });
        directory.sessions.insert(handle.id, handle.clone());
        endpoint.gifts.session_began(handle.id, handle.their_key, handle.locator.clone());
        let (exports, imports) = references::new_tables();
        let mut session = Self {
            endpoint: endpoint.clone(),
            handle: handle.clone(),
            writer: Writer::start(outgoing, handle.budget.clone(), &endpoint.runtime),
            exports,
            imports,
            proxies: HashMap::new(),
            answers: Answers::default(),
            calls: Calls::default(),
            opened: Opened::default(),
            waits: FuturesUnordered::new(),
            releases: Releases::default(),
            has_pings,
            next_handoff: 0,
            their_handoffs: UsedCounts::default(),
            pressure: Pressure::new(),
            closing: None,
        };
        if let Some(hello) = reply {
            session.send(Op::Hello(hello.into()));
        }
        // As no peer, it would pass for the node's own code, and fetch from third nodes under a sharer's key.
        let (peer, mut run) = (endpoint.peer.clone(), Box::pin(session.run(incoming, queue)));
        let run = poll_fn(move |cx| peer.enter(|| run.as_mut().poll(cx)));
        endpoint.sessions.spawn_on(run.map(|()| drop(slot)), &endpoint.runtime);
        handle
    }

    async fn run(mut self, mut incoming: Incoming, mut queue: mpsc::UnboundedReceiver<Command>) {
        let (why, reason) = match self.serve(&mut incoming, &mut queue).await {
            End::ByThem(why) => (why, None),
            End::ByUs(why) => (why.clone(), Some(why)),
        };
        let why = grano::internals::redact(&why);
        tracing::info!(peer = %self.handle.locator, by_us = reason.is_some(), ?why, "an OCapN session has ended");

        // Unregister first: whoever hears of the break may dial again at once.
        self.endpoint.directory.lock().sessions.remove(&self.handle.id);
        self.endpoint.gifts.session_ended(&self.handle.id);
        self.handle.window.close();
        self.handle.admit(false);
        let unknown =
            Error::new(ErrorKind::OutcomeUnknown, format_args!("the OCapN session has ended: {why}"));
        self.break_proxies(&unknown.for_unsent());
        for resolver in self.all_exported().filter_map(Exported::resolver) {
            resolver.finish(Err(unknown.clone()));
        }
        std::mem::take(&mut self.calls).abandon();
        queue.close();
        while let Some(command) = queue.recv().await {
            command.refuse();
        }
        let has_pings = self.has_pings;
        if let Some(outgoing) = self.into_writer().stop().await {
            Connection { incoming, outgoing, has_pings }.close(reason).await;
        }
    }

    fn break_proxies(&self, why: &Error) {
        self.proxies.values().for_each(|(_, origin, _)| origin.gate.close(why.clone()));
    }

    /// Drops the tables, and with them everything that the other side held.
    fn into_writer(self) -> Writer {
        self.writer
    }

    async fn serve(&mut self, incoming: &mut Incoming, queue: &mut mpsc::UnboundedReceiver<Command>) -> End {
        let mut commands = Vec::new();
        let mut stop = pin!(self.endpoint.stop.clone().cancelled_owned());
        let mut closing = pin!(self.endpoint.closing.clone().cancelled_owned().fuse());
        let mut timer_span = self.patience();
        let mut release_timer = pin!(sleep(timer_span));
        loop {
            let step = tokio::select! {
                message = incoming.next(), if !self.pressure.is_paused() || self.closing.is_some() => match message {
                    Some(Ok(Heard::Message(message, size))) => match Op::from_syrup(message) {
                        Some(Op::Abort(reason)) => return End::ByThem(format!("the peer aborted: {:?}", clip(&reason))),
                        Some(op) => self.receive(op, size),
                        None => Err("unknown or malformed operation"),
                    },
                    Some(Ok(Heard::Pong)) => {
                        self.ponged();
                        Ok(())
                    }
                    Some(Err(error)) => return End::ByUs(error.to_string()),
                    None => return End::ByThem("the peer closed the connection".into()),
                },
                // Every command is carried out even after a failure, so that none loses its responder.
                _ = queue.recv_many(&mut commands, COMMAND_BATCH) => {
                    commands.drain(..).map(|command| self.obey(command)).fold(Ok(()), Result::and)
                }
                Some((reply, outcome)) = self.waits.next() => self.answered(reply, outcome),
                () = self.pressure.eased() => Ok(()),
                () = self.opened.broken() => {
                    // A stop breaks them too, while messages still wait at proxies.
                    if !self.handle.flushing.is_cancelled() {
                        self.handle.command(Command::Close("an object has moved or restarted: fetch it again"));
                    }
                    Ok(())
                }
                // As a command, so that it follows the calls that are queued.
                () = &mut closing => {
                    self.handle.command(Command::Close(SHUTTING_DOWN));
                    Ok(())
                }
                () = &mut release_timer => {
                    self.flush_releases();
                    timer_span = self.patience();
                    release_timer.set(sleep(timer_span));
                    Ok(())
                }
                () = &mut stop => Err(SHUTTING_DOWN),
            };
            if let Err(violation) = step {
                return End::ByUs(violation.into());
            }
            if let Some(reason) = self.closing
                && self.confirm_sent()
            {
                return End::ByUs(reason.into());
            }
            if self.handle.budget.is_exceeded() {
                return End::ByUs("the session holds more memory than it is allowed".into());
            }
            if self.patience() < timer_span {
                timer_span = self.patience();
                release_timer.set(sleep(timer_span));
            }
            let sizes = &self.handle.sizes;
            sizes.exports.store(self.exports.len(), Relaxed);
            sizes.imports.store(self.proxies.len(), Relaxed);
            sizes.answers.store(self.answers.len(), Relaxed);
        }
    }

    fn encode(&self, op: Op) -> Vec<u8> {
        op.into_syrup(self.endpoint.config.dialect).to_bytes()
    }

    fn send(&mut self, op: Op) {
        self.writer.write(self.encode(op));
    }
}
