//! One CapTP session with a foreign peer.
//!
//! One task owns the session's tables and does all its encoding, so the order in which references are
//! counted is the order on the wire. Queueing, promises, gates and reclamation are the core's.

mod answers;
mod bootstrap;
mod connect;
mod inbound;
mod losses;
mod marshal;
mod outbound;
mod parting;
mod party;
mod piped_sends;
mod pipeline;
mod pressure;
mod references;
mod refusals;
mod releases;
mod serving;
mod streams;
mod watches;
mod writer;

use std::collections::HashMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::future::OptionFuture;
use futures_util::{FutureExt, StreamExt};
use grano_proto::{Exports, Imports};
use grano_vat::{Error, ErrorKind, Result, WeakCap};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio::time::sleep;

use self::answers::Answers;
use self::bootstrap::UsedCounts;
pub(crate) use self::connect::Netlayer;
use self::losses::Losses;
use self::party::Party;
use self::piped_sends::PipedSends;
use self::pressure::Pressure;
use self::references::Exported;
use self::refusals::Refusals;
use self::releases::Releases;
use self::serving::{Calls, Waits};
use self::streams::Streams;
use self::watches::Watches;
use self::writer::Writer;
use crate::Locator;
use crate::budget::{Budget, Charge};
use crate::directory::Directory;
use crate::endpoint::Endpoint;
use crate::handle::{self, Command, Handle};
use crate::keys::{KeyPair, session_id};
use crate::netlayer::{Connection, Heard, Incoming};
use crate::op::{Hello, Op, Position};
use crate::origin::Origin;
use crate::syrup::Syrup;
use crate::value::clip;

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
    pub reach: grano_vat::Reach,
    /// Our own hello, if we were called and so have not sent it yet.
    pub reply: Option<Hello>,
}

enum End {
    /// The peer has said goodbye, with `op:abort` or by closing in good order.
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
    losses: Losses,
    refusals: Refusals,
    watches: Watches,
    piped_sends: PipedSends,
    streams: Streams,
    waits: Waits,
    releases: Releases,
    has_pings: bool,
    next_handoff: u64,
    their_handoffs: UsedCounts,
    pressure: Pressure,
    /// Why it is to end, once the peer has read what it was sent.
    closing: Option<String>,
}

impl Session {
    fn start(
        endpoint: &Arc<Endpoint>,
        directory: &mut Directory,
        Handshake { key, hello, locator, is_trusted, reach, reply }: Handshake,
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
            reach,
            is_admitted: watch::Sender::new(reply.is_none().then_some(true)),
            budget: Budget::new(&endpoint.config, endpoint.bytes_used.clone()),
            sizes: Default::default(),
            window: Semaphore::new(handle::CALL_WINDOW).into(),
            bytes_called: Default::default(),
            flushing: endpoint.flushing.child_token(),
            parting: Default::default(),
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
            calls: Calls::of(if has_pings {
                Party::that_confirms(endpoint.peer.vat())
            } else {
                Arc::default()
            }),
            losses: Losses::default(),
            refusals: Refusals::default(),
            watches: Watches::default(),
            piped_sends: PipedSends::default(),
            streams: Streams::default(),
            waits: Waits::new(),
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
        // First, so that nothing starts once anyone has heard of the end.
        if reason.is_none() && self.take_last_words().is_ok() {
            self.calls.party.leave()
        } else {
            self.calls.party.cut_off()
        }
        // A clean close would tell it that all its one-way messages start.
        let chosen = self.closing.take().or(self.handle.parting.get().cloned());
        let gap = self.calls.party.gap().now_or_never().or(chosen).filter(|_| reason.is_none());
        let (why, reason) = gap.map_or((why, reason), |gap| (gap.clone(), Some(gap)));
        let why = grano::internals::redact(&why);
        tracing::info!(peer = %self.handle.locator, by_us = reason.is_some(), ?why, "an OCapN session has ended");
        if let unconfirmed @ 1.. = self.unconfirmed_sends() {
            tracing::warn!(peer = %self.handle.locator, unconfirmed, "an OCapN peer may have missed its last one-way messages");
            self.endpoint.peer.note_unconfirmed(unconfirmed);
        }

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
        self.wind_up(queue);
        let piped_sends = reason.is_none().then(|| std::mem::take(&mut self.piped_sends));
        let (has_pings, losses) = (self.has_pings, std::mem::take(&mut self.losses));
        let locator = self.handle.locator.clone();
        if let Some(outgoing) = self.into_writer().stop().await {
            let reason = match piped_sends {
                Some(sends) => {
                    let (piped, others) = tokio::join!(sends.last_word(), losses.last_word());
                    let word = piped.or(others);
                    // It may be gone, and a WebSocket that has closed carries no abort.
                    word.inspect(
                        |why| tracing::warn!(peer = %locator, ?why, "an OCapN peer's goodbye was not clean"),
                    )
                }
                None => reason,
            };
            let reason = OptionFuture::from(reason.map(|reason| losses.add_to(reason))).await;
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
        let lease = self.endpoint.peer.vat().config().lease;
        let (party, lag) = (self.calls.party.clone(), lease * 5 / 4);
        let mut burial_timer = pin!(sleep(lease / 2));
        let mut gap = pin!(party.gap().fuse());
        let mut timer_span = self.patience();
        let mut release_timer = pin!(sleep(timer_span));
        loop {
            let step = tokio::select! {
                message = incoming.next(), if !self.pressure.is_paused() || self.awaits_pong() => match message {
                    Some(Ok(Heard::Message(message, size))) => {
                        let kept = self.refusals.is_holding().then(|| size + message.parts() * size_of::<Syrup>());
                        match (Op::from_syrup(message), kept) {
                            (Some(Op::Abort(reason)), _) => {
                                return End::ByThem(format!("the peer aborted: {:?}", clip(&reason)));
                            }
                            (Some(op), Some(kept)) => {
                                self.hold_back(op, size, kept);
                                Ok(())
                            }
                            (Some(op), None) => self.receive(op, size),
                            (None, _) => Err("unknown or malformed operation"),
                        }
                    }
                    Some(Ok(Heard::Pong)) => {
                        self.ponged();
                        self.resume().inspect(|()| self.tell_if_caught_up())
                    }
                    Some(Err(error)) => return End::ByUs(error.to_string()),
                    // Only a netlayer with pings has a close of its own, which a killed peer does not send.
                    None if !self.has_pings => return End::ByUs("the connection was lost".into()),
                    None => return End::ByThem("the peer closed the connection".into()),
                },
                // Every command is carried out even after a failure, so that none loses its responder.
                _ = queue.recv_many(&mut commands, COMMAND_BATCH) => {
                    commands.drain(..).map(|command| self.obey(command)).fold(Ok(()), Result::and)
                }
                Some((reply, outcome)) = self.waits.next() => self.answered(reply, outcome),
                replies = self.streams.released() => replies.into_iter().try_for_each(|it| self.resolve(it)),
                Some(()) = self.calls.passed.next() => Ok(()),
                () = self.pressure.eased() => Ok(()),
                why = &mut gap => self.close_for(why),
                why = self.piped_sends.lost() => self.close_for(why),
                () = self.watches.broken(lag, &self.handle.budget) => {
                    self.close_for("an object has moved or restarted: fetch it again".into())
                }
                // As a command, so that it follows the calls that are queued.
                () = &mut closing => {
                    self.handle.command(Command::Close(SHUTTING_DOWN.into()));
                    Ok(())
                }
                () = &mut release_timer => {
                    self.flush_releases();
                    timer_span = self.patience();
                    release_timer.set(sleep(timer_span));
                    Ok(())
                }
                () = &mut burial_timer => {
                    self.bury_dead();
                    burial_timer.set(sleep(lease / 2));
                    Ok(())
                }
                () = &mut stop => Err(SHUTTING_DOWN),
            };
            if let Err(violation) = step {
                return End::ByUs(violation.into());
            }
            if self.closing.is_some() && self.confirm_sent() {
                return End::ByUs(self.closing.take().expect("just seen"));
            }
            if self.handle.budget.is_half_used() {
                self.answers.trim(self.handle.budget.spare());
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

    /// A pong comes behind the peer's other input, so reading cannot pause meanwhile.
    fn awaits_pong(&self) -> bool {
        self.closing.is_some() || self.refusals.is_holding()
    }

    fn encode(&self, op: Op) -> Vec<u8> {
        op.into_syrup(self.handle.their_key.dialect()).to_bytes()
    }

    fn send(&mut self, op: Op) {
        self.writer.write(self.encode(op), None);
    }
}
