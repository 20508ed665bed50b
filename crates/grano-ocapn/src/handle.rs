//! What the rest of the program knows of a session, and how it asks the session to act.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use grano_vat::{
    Cap, Error, ErrorKind, Passage, Payload, Reach, Resolver, Responder, Result, relay::Undecided,
};
use tokio::{
    runtime,
    sync::{OwnedSemaphorePermit, Semaphore, mpsc::UnboundedSender, oneshot, watch},
};
use tokio_util::sync::CancellationToken;

use crate::{
    Locator, Value,
    budget::{Budget, Charge},
    certificate::Give,
    gifts::refused,
    keys::{Id, KeyPair, PublicKey},
    op::{Position, Target},
    syrup::Syrup,
};

/// How many bytes of our calls may wait for the socket. Replies and releases never wait for this.
pub(crate) const CALL_WINDOW: usize = 1 << 20;
/// What a call takes of that window besides its payload.
const CALL_OVERHEAD: usize = 256;

/// A part of that window. An endpoint that is stopping sends without.
pub(crate) type Room = Option<OwnedSemaphorePermit>;

pub(crate) struct Handle {
    pub id: Id,
    pub key: KeyPair,
    pub their_key: PublicKey,
    pub locator: Locator,
    /// The locator exactly as their hello had it.
    pub location: Syrup,
    pub is_dialled: bool,
    /// How far inside the other side is. Its hand-offs lead no further.
    pub reach: Reach,
    /// Whether `locator` is more than the other side's claim.
    pub is_trusted: bool,
    /// Whether we dialled, or they have shown a Swiss number or a gift. `None` until that or the session's end.
    pub is_admitted: watch::Sender<Option<bool>>,
    pub budget: Arc<Budget>,
    pub sizes: TableSizes,
    pub window: Arc<Semaphore>,
    /// How much of that window all our calls have had.
    pub bytes_called: AtomicUsize,
    /// The session or the endpoint is ending, so calls should no longer wait for the window.
    pub flushing: CancellationToken,
    /// Why it is to end, once the accepted messages have gone.
    pub parting: OnceLock<String>,
    pub runtime: runtime::Handle,
    pub commands: UnboundedSender<Command>,
}

#[derive(Default)]
pub(crate) struct TableSizes {
    pub exports: AtomicUsize,
    pub imports: AtomicUsize,
    pub answers: AtomicUsize,
}

/// Who waits for the outcome of one of their operations.
pub(crate) struct Reply {
    /// Our promise in the answer table.
    pub answer: Option<(Position, Resolver)>,
    /// Their resolver. We hold one mention of it until it has been told.
    pub resolver: Option<Position>,
    pub asked: Asked,
    /// The call's target, if that may be a stream which it reads.
    pub stream: Option<grano_vat::Cap>,
    /// Our messages to their own objects in the outcome have been sent.
    pub is_flushed: bool,
    pub charge: Charge,
    pub unsent: Unsent,
}

/// Present for a large reply, which holds the peer's later calls back until it is written.
pub(crate) type Unsent = Option<Box<dyn Send + Sync>>;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Asked {
    /// With its number among their calls.
    Call(u64),
    Fetch,
    Withdrawal,
    Other,
}

impl Reply {
    pub fn is_unwanted(&self) -> bool {
        self.answer.is_none() && self.resolver.is_none()
    }
}

/// The queue of these needs no bound of its own: each holds window, budget or an import.
pub(crate) enum Command {
    Call {
        to: Target,
        args: Vec<Value>,
        responder: Responder,
        room: Room,
        passage: Option<Passage>,
        /// Present for a one-way message, whose sender counts it until the peer has read it.
        undecided: Option<Undecided>,
    },
    /// One of their calls has its outcome.
    Answered(Reply, Result<Payload>),
    /// Follows the refusal of one of their calls.
    ConfirmRefusal,
    /// Asks again for the result of one of our calls.
    Listen {
        answer: Position,
        responder: Responder,
    },
    /// Flushes, or one-way messages whose answer has come. They arrive once the peer has read all that is written.
    Decide(Vec<Undecided>),
    ProxyDropped(Target),
    /// `proxy` keeps the import from being released before the deposit is sent.
    Deposit {
        gift: Syrup,
        to: Target,
        proxy: Cap,
        charge: Charge,
    },
    /// `gifter` is the session that `give` came over.
    Withdraw {
        give: Box<Give>,
        gifter: Arc<Handle>,
        responder: Responder,
    },
    /// Asks for the references that the other side holds.
    ListHeld(oneshot::Sender<Vec<Cap>>),
    ListProxies(oneshot::Sender<Vec<Cap>>),
    /// Asks for word once all that the peer has sent so far has been read.
    CatchUp(oneshot::Sender<()>),
    /// The same, if the peer holds one of these. Otherwise the asker is dropped.
    CatchUpIfHolding(grano_vat::relay::Leaving, oneshot::Sender<()>),
    CloseIfIdle,
    /// Takes no more calls, and ends once the peer has read those before.
    Close(String),
    Abort(&'static str),
}

pub(crate) fn not_sent() -> Error {
    Error::new(ErrorKind::NotDelivered, "the OCapN session has ended")
}

impl Command {
    pub fn refuse(self) {
        match self {
            Self::Call { undecided: Some(undecided), .. } => undecided.unsent(&not_sent()),
            Self::Call { responder, .. }
            | Self::Listen { responder, .. }
            | Self::Withdraw { responder, .. } => responder.reply(Err(not_sent())),
            _ => {}
        }
    }
}

impl Handle {
    pub fn command(&self, command: Command) {
        if let Err(unsent) = self.commands.send(command) {
            unsent.0.refuse();
        }
    }

    pub fn abort(&self, reason: &'static str) {
        self.window.close();
        self.command(Command::Abort(reason));
    }

    pub fn is_ending(&self) -> bool {
        self.window.is_closed()
    }

    /// Waits until the connection has room for a call of that size.
    pub async fn room(&self, bytes: usize) -> Result<Room> {
        let size = (bytes + CALL_OVERHEAD).min(CALL_WINDOW);
        let room = tokio::select! {
            biased;
            room = self.window.clone().acquire_many_owned(size as u32) => room.map(Some).map_err(|_| not_sent()),
            () = self.flushing.cancelled() => Ok(None),
        };
        self.bytes_called.fetch_add(size, Relaxed);
        room
    }

    /// There are none once the session has ended.
    pub async fn proxies(&self) -> Vec<Cap> {
        let (asker, proxies) = oneshot::channel();
        self.command(Command::ListProxies(asker));
        proxies.await.unwrap_or_default()
    }

    /// Completes once all that the peer has sent so far has been read, or the session has ended.
    pub async fn catch_up(&self) {
        let (asker, word) = oneshot::channel();
        self.command(Command::CatchUp(asker));
        _ = word.await;
    }

    /// The first verdict stands.
    pub fn admit(&self, is_admitted: bool) {
        self.is_admitted
            .send_if_modified(|verdict| verdict.is_none() && verdict.replace(is_admitted).is_none());
    }

    /// Waits for the peer to prove that it is no stranger, as a fetch that it has pipelined on may yet do.
    pub async fn admitted(&self) -> Result<()> {
        match self.is_admitted.subscribe().wait_for(Option::is_some).await.map(|verdict| *verdict) {
            Ok(Some(true)) => Ok(()),
            _ => Err(refused("the gifter had fetched nothing here")),
        }
    }
}
