//! One CapTP session with a foreign peer.
//!
//! One task owns the session's tables and does all its encoding, so the order in which references are
//! counted is the order on the wire. Queueing, promises, gates and reclamation are the core's.

mod bootstrap;
mod connect;
mod inbound;
mod marshal;
mod outbound;
mod pipeline;
mod references;
mod releases;
mod writer;

use std::{
    collections::HashMap,
    pin::pin,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use futures_util::{
    FutureExt, StreamExt,
    future::{BoxFuture, Fuse, FusedFuture},
    stream::FuturesUnordered,
};
use grano_proto::{Exports, Imports};
use grano_vat::{Cap, Error, ErrorKind, Gate, GateSpec, Payload, Result, WeakCap};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    time::{Instant, sleep},
};

pub(crate) use self::connect::Netlayer;
use self::{bootstrap::UsedCounts, references::Exported, releases::Releases, writer::Writer};
use crate::{
    Locator,
    budget::{Budget, Charge},
    directory::Directory,
    endpoint::Endpoint,
    handle::{self, Command, Handle, Reply},
    keys::{KeyPair, session_id},
    netlayer::{Connection, Heard, Incoming},
    op::{Hello, Op, Position},
};

const COMMAND_BATCH: usize = 256;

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
    proxies: HashMap<Position, (WeakCap, Charge)>,
    answers: HashMap<Position, (Cap, Charge)>,
    /// Their calls and listens whose outcome is a promise that has not settled.
    waits: FuturesUnordered<BoxFuture<'static, (Reply, Result<Payload>)>>,
    releases: Releases,
    has_pings: bool,
    next_handoff: u64,
    their_handoffs: UsedCounts,
    /// Reading waits for this, so that a full inbox slows the sender down.
    pause: Fuse<BoxFuture<'static, bool>>,
    no_pause_until: Instant,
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
            gate: Gate::new(GateSpec::default()),
            budget: Budget::new(&endpoint.config, endpoint.bytes_used.clone()),
            sizes: Default::default(),
            window: Semaphore::new(handle::CALL_WINDOW).into(),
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
            answers: HashMap::new(),
            waits: FuturesUnordered::new(),
            releases: Releases::default(),
            has_pings,
            next_handoff: 0,
            their_handoffs: UsedCounts::default(),
            pause: Fuse::terminated(),
            no_pause_until: Instant::now(),
        };
        if let Some(hello) = reply {
            session.send(Op::Hello(hello.into()));
        }
        endpoint.tasks.spawn_on(session.run(incoming, queue).map(|()| drop(slot)), &endpoint.runtime);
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
        let broken = |kind| Error::new(kind, format!("the OCapN session has ended: {why}"));
        self.handle.gate.close(broken(ErrorKind::NotDelivered));
        for resolver in self.all_exported().filter_map(Exported::resolver) {
            resolver.finish(Err(broken(ErrorKind::OutcomeUnknown)));
        }
        queue.close();
        while let Some(command) = queue.recv().await {
            command.refuse();
        }
        let has_pings = self.has_pings;
        if let Some(outgoing) = self.into_writer().stop().await {
            Connection { incoming, outgoing, has_pings }.close(reason).await;
        }
    }

    /// Drops the tables, and with them everything that the other side held.
    fn into_writer(self) -> Writer {
        self.writer
    }

    async fn serve(&mut self, incoming: &mut Incoming, queue: &mut mpsc::UnboundedReceiver<Command>) -> End {
        let mut commands = Vec::new();
        let mut stop = pin!(self.endpoint.stop.clone().cancelled_owned());
        let mut timer_span = self.patience();
        let mut release_timer = pin!(sleep(timer_span));
        loop {
            let step = tokio::select! {
                message = incoming.next(), if self.pause.is_terminated() => match message {
                    Some(Ok(Heard::Message(message, size))) => match Op::from_syrup(message) {
                        Some(Op::Abort(reason)) => return End::ByThem(format!("the peer aborted: {reason:?}")),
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
                has_room = &mut self.pause => {
                    self.resume(has_room);
                    Ok(())
                }
                () = &mut release_timer => {
                    self.flush_releases();
                    timer_span = self.patience();
                    release_timer.set(sleep(timer_span));
                    Ok(())
                }
                () = &mut stop => Err("the endpoint is shutting down"),
            };
            if let Err(violation) = step {
                return End::ByUs(violation.into());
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
        self.writer.write(self.encode(op), None);
    }
}
