//! Opening sessions: dialling, accepting and hellos.

use std::{io, pin::pin, sync::Arc, time::Duration};

use futures_util::FutureExt;
use grano_runtime::Scope;
use grano_vat::{Error, ErrorKind, Reach, Result};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::OwnedSemaphorePermit,
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use super::{Handshake, Session};
use crate::{
    Dialect, Locator,
    directory::{CROSSED, Dial},
    endpoint::Endpoint,
    handle::{Command, Handle},
    keys::KeyPair,
    netlayer::{Connection, problem, testing_tcp, websocket},
    op::{Hello, Op},
    value::clip,
};

const HANDSHAKE_TIME: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Netlayer {
    WebSocket,
    TestingTcp,
}

/// Why no session came of a connection.
enum Refusal {
    ByThem(String),
    ByUs(String),
}

async fn read_hello(connection: &mut Connection) -> Result<(Box<Hello>, Locator), Refusal> {
    let message = connection.receive().await.map_err(|error| Refusal::ByUs(error.to_string()))?;
    match Op::from_syrup(message.ok_or_else(|| Refusal::ByThem("it closed".into()))?) {
        Some(Op::Hello(hello)) => {
            let locator = hello.check().map_err(|why| Refusal::ByUs(why.into()))?;
            Ok((hello, locator))
        }
        Some(Op::Abort(reason)) => Err(Refusal::ByThem(format!("it aborted: {:?}", clip(&reason)))),
        _ => Err(Refusal::ByUs("a session starts with op:start-session".into())),
    }
}

impl Endpoint {
    /// Closes a connection that gave no session, and says why it did not.
    fn turn_away(&self, connection: Connection, slot: OwnedSemaphorePermit, refusal: Refusal) -> String {
        let (why, reason) = match refusal {
            Refusal::ByThem(why) => (why, None),
            Refusal::ByUs(why) => (why.clone(), Some(why)),
        };
        self.spawn(connection.close(reason).map(|()| drop(slot)));
        why
    }

    pub(crate) async fn listen(self: Arc<Self>, listener: TcpListener, netlayer: Netlayer) {
        while let Ok(slot) = self.inbound_slots.clone().acquire_owned().await {
            match listener.accept().await {
                Ok((stream, address)) => {
                    let answer = timeout(HANDSHAKE_TIME, self.clone().answer(stream, slot, netlayer));
                    self.spawn(async move {
                        if let Err(error) = answer.await.unwrap_or_else(|late| Err(late.into())) {
                            tracing::debug!(%address, %error, "an OCapN caller got no session");
                        }
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an OCapN connection");
                    sleep(RETRY_PAUSE).await;
                }
            }
        }
    }

    async fn answer(
        self: Arc<Self>,
        stream: TcpStream,
        slot: OwnedSemaphorePermit,
        via: Netlayer,
    ) -> io::Result<()> {
        stream.set_nodelay(true)?;
        let reach = Scope::reach(stream.peer_addr()?.ip());
        let (mut connection, ours) = match (via, &self.testing_tcp) {
            (Netlayer::TestingTcp, Some(tcp)) => (tcp.frame(stream), &tcp.locator),
            _ => self.websocket.accept(stream).await?,
        };
        let (hello, locator) = match read_hello(&mut connection).await {
            Ok(greeting) => greeting,
            Err(refusal) => return Err(problem(self.turn_away(connection, slot, refusal))),
        };
        // A WebSocket caller can claim any location. The testing netlayer believes claims by definition.
        let is_trusted = via == Netlayer::TestingTcp && locator.transport == testing_tcp::TRANSPORT;
        let key = KeyPair::generate().in_dialect(hello.key.dialect());
        let reply = Some(Hello::new(&key, ours));
        let mut directory = self.directory.lock();
        if is_trusted && let Err(why) = directory.admit(&locator, hello.key.id()) {
            return Err(problem(self.turn_away(connection, slot, Refusal::ByUs(why.into()))));
        }
        let handshake = Handshake { key, hello, locator, is_trusted, reach, reply };
        Session::start(&self, &mut directory, handshake, connection, slot);
        Ok(())
    }

    /// A session that is known to reach `peer`, dialled if need be, but no further inside than whoever has named it.
    pub(crate) async fn session_with(self: &Arc<Self>, peer: &Locator, reach: Reach) -> Result<Arc<Handle>> {
        let dial = {
            let mut directory = self.directory.lock();
            if let Some(session) = directory.trusted(peer) {
                return Ok(session);
            }
            directory
                .dials
                .entry((peer.to_string(), reach))
                .or_insert_with(|| self.start_dial(peer.clone(), reach))
                .clone()
        };
        dial.await
    }

    fn start_dial(self: &Arc<Self>, peer: Locator, reach: Reach) -> Dial {
        let endpoint = self.clone();
        let task = self.spawn(async move {
            let outcome = timeout(HANDSHAKE_TIME, endpoint.dial(&peer, reach)).await;
            let mut directory = endpoint.directory.lock();
            directory.dials.remove(&(peer.to_string(), reach));
            directory.hellos.remove(&peer.name());
            let outcome = outcome.unwrap_or_else(|_| Err(problem("it did not answer in time")));
            outcome.map_err(|error| format!("cannot reach {peer}: {error}"))
        });
        let outcome = task.map(|outcome| outcome.ok().flatten().unwrap_or(Err("OCapN has shut down".into())));
        outcome
            .map(|outcome| outcome.map_err(|why| Error::new(ErrorKind::NotDelivered, why)))
            .boxed()
            .shared()
    }

    /// A refusal usually means that the peer's own dial crossed ours, so look again before giving up. It may
    /// also mean that the peer speaks the other dialect.
    async fn dial(self: &Arc<Self>, peer: &Locator, reach: Reach) -> io::Result<Arc<Handle>> {
        let (mut refusal, usual) = (String::new(), self.config.dialect);
        let other = if usual == Dialect::Draft { Dialect::Current } else { Dialect::Draft };
        for (dialect, is_repeat) in [(usual, false), (usual, true), (usual, true), (other, false)] {
            let is_claimed = {
                let directory = self.directory.lock();
                if let Some(session) = directory.trusted(peer) {
                    return Ok(session);
                }
                directory.claiming(peer).next().is_some()
            };
            match self.greet((peer, reach), is_claimed || is_repeat, dialect).await? {
                Ok(session) => return Ok(session),
                Err(why) if dialect == usual => refusal = why,
                Err(_) => {}
            }
            sleep(RETRY_PAUSE).await;
        }
        Err(problem(refusal))
    }

    /// Idle sessions stay open for the next use, until their slots are needed.
    async fn outbound_slot(&self) -> io::Result<OwnedSemaphorePermit> {
        let slot = async {
            let mut slot = pin!(self.outbound_slots.clone().acquire_owned());
            loop {
                if let Some(slot) = slot.as_mut().now_or_never() {
                    return slot.ok();
                }
                // Again and again, since a session is idle only once its peer has read all.
                for session in self.directory.lock().sessions.values().filter(|session| session.is_dialled) {
                    session.command(Command::CloseIfIdle);
                }
                if let Ok(slot) = timeout(RETRY_PAUSE, slot.as_mut()).await {
                    return slot.ok();
                }
            }
        };
        let slot = timeout(HANDSHAKE_TIME / 2, slot).await;
        slot.ok().flatten().ok_or_else(|| problem("all of max_connections are in use"))
    }

    /// One connection and one hello. A peer that already has a session with us takes a second under our alias.
    async fn greet(
        self: &Arc<Self>,
        (peer, reach): (&Locator, Reach),
        as_alias: bool,
        dialect: Dialect,
    ) -> io::Result<Result<Arc<Handle>, String>> {
        let slot = self.outbound_slot().await?;
        let (key, lost) = (KeyPair::generate().in_dialect(dialect), CancellationToken::new());
        self.directory.lock().hellos.insert(peer.name(), (key.public().id(), lost.clone()));
        let ((mut connection, reach), ours) = match (peer.transport.as_str(), &self.testing_tcp) {
            (websocket::TRANSPORT, _) => {
                let ours = if as_alias { &self.websocket.alias } else { &self.websocket.locator };
                (self.websocket.dial(peer, reach).await?, ours)
            }
            (testing_tcp::TRANSPORT, Some(tcp)) => ((tcp.dial(peer).await?, Reach::Loopback), &tcp.locator),
            _ => return Err(problem("that netlayer is not enabled here")),
        };
        connection.send(Op::Hello(Hello::new(&key, ours).into())).await?;
        let greeting = lost.run_until_cancelled(read_hello(&mut connection)).await;
        let mut directory = self.directory.lock();
        directory.hellos.remove(&peer.name());
        let refusal = match greeting.filter(|_| !lost.is_cancelled()) {
            Some(Ok((hello, _))) if hello.key.dialect() != dialect => {
                Refusal::ByUs("the hello is in another dialect".into())
            }
            Some(Ok((hello, locator))) if locator.is_same_peer(peer) => {
                let handshake = Handshake { key, hello, locator, is_trusted: true, reach, reply: None };
                return Ok(Ok(Session::start(self, &mut directory, handshake, connection, slot)));
            }
            Some(Ok(_)) => Refusal::ByUs("the hello names another peer than the one dialled".into()),
            Some(Err(refusal)) => refusal,
            None => Refusal::ByUs(CROSSED.into()),
        };
        Ok(Err(self.turn_away(connection, slot, refusal)))
    }
}
