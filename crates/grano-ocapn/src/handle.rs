//! What the rest of the program knows of a session, and how it asks the session to act.

use std::sync::{Arc, atomic::AtomicUsize};

use grano_vat::{Cap, Error, ErrorKind, Gate, Payload, Resolver, Responder, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc::UnboundedSender, oneshot};

use crate::{
    Locator,
    budget::{Budget, Charge},
    certificate::Give,
    keys::{Id, KeyPair, PublicKey},
    op::{Position, Target},
    syrup::Syrup,
};

/// How many bytes of our calls may wait for the socket. Replies and releases never wait for this.
pub(crate) const CALL_WINDOW: usize = 1 << 20;
/// What a call takes of that window besides its payload.
const CALL_OVERHEAD: usize = 256;

pub(crate) struct Handle {
    pub id: Id,
    pub key: KeyPair,
    pub their_key: PublicKey,
    pub locator: Locator,
    /// The locator exactly as their hello had it.
    pub location: Syrup,
    pub is_dialled: bool,
    /// Whether `locator` is more than the other side's claim.
    pub is_trusted: bool,
    /// Every proxy is reached through this gate, so closing it breaks them all at once.
    pub gate: Arc<Gate>,
    pub budget: Arc<Budget>,
    pub sizes: TableSizes,
    pub window: Arc<Semaphore>,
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
    pub answer: Option<Resolver>,
    /// Their resolver. We hold one mention of it until it has been told.
    pub resolver: Option<Position>,
    /// Our messages to the outcome, if that is their own object, have been sent.
    pub is_flushed: bool,
    pub charge: Charge,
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
        payload: Payload,
        responder: Responder,
        room: OwnedSemaphorePermit,
    },
    /// One of their calls has its outcome.
    Answered(Reply, Result<Payload>),
    /// Asks again for the result of one of our calls.
    Listen {
        answer: Position,
        responder: Responder,
    },
    ProxyDropped(Target),
    /// `proxy` keeps the import from being released before the deposit is sent.
    Deposit {
        gift: Syrup,
        position: Position,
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
    CloseIfIdle,
    Abort(&'static str),
}

pub(crate) fn not_sent() -> Error {
    Error::new(ErrorKind::NotDelivered, "the OCapN session has ended")
}

impl Command {
    pub fn refuse(self) {
        if let Self::Call { responder, .. }
        | Self::Listen { responder, .. }
        | Self::Withdraw { responder, .. } = self
        {
            responder.reply(Err(not_sent()));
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

    /// Queues a call to one of their exports or answers, once the connection has room for it.
    pub async fn call(&self, to: Target, payload: Payload, responder: Responder) {
        let size = (payload.bytes.len() + CALL_OVERHEAD).min(CALL_WINDOW);
        match self.window.clone().acquire_many_owned(size as u32).await {
            Ok(room) => self.command(Command::Call { to, payload, responder, room }),
            Err(_) => responder.reply(Err(not_sent())),
        }
    }
}
