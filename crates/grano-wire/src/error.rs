//! Errors that say what is known about a message.

use std::fmt::{self, Write};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// The result of anything that crosses a reference.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// What happened to a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[non_exhaustive]
pub enum ErrorKind {
    /// The reference is broken. The message was not delivered, and never will be.
    NotDelivered,
    /// The reference is broken. The message may have been delivered already, but will not be from now on.
    OutcomeUnknown,
    /// The host revoked the reference. The message was not delivered.
    Revoked,
    /// The host does not honour this identifier, ticket or certificate.
    Refused,
    /// A queue or quota is full. The message was not delivered, and may be sent again.
    Overloaded,
    /// There is no such method, the arguments do not fit it, or the message is too large.
    Invalid,
    /// The method ran, and returned an error or panicked.
    Failed,
    /// The call was cancelled, or its deadline passed, before it started. It did not run, and never will.
    Cancelled,
    /// The caller stopped waiting at its timeout. The call may have run, or may still. The reference works.
    TimedOut,
    /// The call was running when its host moved, so it may have done all, part or none of its work. The reference follows.
    Interrupted,
}

impl ErrorKind {
    /// Every kind, in the order of its code on the wire.
    pub const ALL: [ErrorKind; 10] = {
        use ErrorKind::*;
        [
            NotDelivered,
            OutcomeUnknown,
            Revoked,
            Refused,
            Overloaded,
            Invalid,
            Failed,
            Cancelled,
            TimedOut,
            Interrupted,
        ]
    };
}

/// How many of a reference's one-way messages are not known to have started. See [`Error::lost`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lost {
    /// These have not started, and never will.
    pub not_started: u64,
    /// These may or may not have.
    pub unconfirmed: u64,
}

impl Lost {
    /// Those of both kinds.
    pub fn total(self) -> u64 {
        self.not_started.saturating_add(self.unconfirmed)
    }
}

impl std::ops::AddAssign for Lost {
    fn add_assign(&mut self, other: Lost) {
        self.not_started = self.not_started.saturating_add(other.not_started);
        self.unconfirmed = self.unconfirmed.saturating_add(other.unconfirmed);
    }
}

impl fmt::Display for Lost {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let noun = |count| if count == 1 { "one-way message" } else { "one-way messages" };
        match (self.not_started, self.unconfirmed) {
            (sure, 0) => write!(f, "{sure} {} did not start", noun(sure)),
            (0, unsure) => write!(f, "{unsure} {} may not have started", noun(unsure)),
            (sure, unsure) => {
                write!(f, "{sure} {} did not start, and {unsure} more may not have", noun(sure))
            }
        }
    }
}

/// A kind and an explanation. Cheap to clone.
#[derive(Clone, PartialEq, Eq)]
pub struct Error(Arc<Details>);

#[derive(Eq)]
struct Details {
    kind: ErrorKind,
    is_lost_forward: bool,
    message: Box<str>,
    lost: Lost,
    follows_all_starts: bool,
}

/// How an error has come makes it no other.
impl PartialEq for Details {
    fn eq(&self, other: &Self) -> bool {
        let Details { kind, is_lost_forward, message, lost, follows_all_starts: _ } = self;
        (kind, is_lost_forward, message, lost)
            == (&other.kind, &other.is_lost_forward, &other.message, &other.lost)
    }
}

impl Error {
    /// An error of any kind.
    pub fn new(kind: ErrorKind, message: impl fmt::Display) -> Error {
        let message = message.to_string().into();
        Error(Arc::new(Details {
            kind,
            is_lost_forward: false,
            message,
            lost: Lost::default(),
            follows_all_starts: false,
        }))
    }

    /// See [`Error::is_lost_forward`].
    #[doc(hidden)]
    pub fn lost_forward(message: impl fmt::Display) -> Error {
        let message = message.to_string().into();
        Error(Arc::new(Details {
            kind: ErrorKind::Failed,
            is_lost_forward: true,
            message,
            lost: Lost::default(),
            follows_all_starts: false,
        }))
    }

    /// An error for a method to return.
    pub fn failed(message: impl fmt::Display) -> Error {
        Error::new(ErrorKind::Failed, message)
    }

    /// What happened to the message.
    pub fn kind(&self) -> ErrorKind {
        self.0.kind
    }

    /// The explanation as it was written, perhaps by another node. `Display` escapes its control characters.
    pub fn message(&self) -> &str {
        &self.0.message
    }

    /// The one-way messages that the reference has accepted and lost, in an error from its `broken`, its `flush`, or a
    /// one-way send after its break. All its others have started. Any other error has zeros.
    ///
    /// The counts are totals for the reference and its clones, so of two errors take the later, and do not add them.
    pub fn lost(&self) -> Lost {
        self.0.lost
    }

    /// See [`Error::lost`].
    #[doc(hidden)]
    pub fn with_lost(self, lost: Lost) -> Error {
        if lost == self.lost() && !self.follows_all_starts() {
            return self;
        }
        Error(Arc::new(Details {
            lost,
            follows_all_starts: false,
            message: self.0.message.clone(),
            ..*self.0
        }))
    }

    /// Whether this is a host's word of a reference's break, which it gave after naming each one-way message that had
    /// started. The others never will.
    #[doc(hidden)]
    pub fn follows_all_starts(&self) -> bool {
        self.0.follows_all_starts
    }

    /// See [`Error::follows_all_starts`].
    #[doc(hidden)]
    pub fn after_all_starts(self) -> Error {
        Error(Arc::new(Details { follows_all_starts: true, message: self.0.message.clone(), ..*self.0 }))
    }

    /// Whether both are copies of one error, and do not merely say the same.
    pub fn is_copy_of(&self, other: &Error) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// Whether the path to the object is gone for good.
    pub fn is_broken(&self) -> bool {
        matches!(self.kind(), ErrorKind::NotDelivered | ErrorKind::OutcomeUnknown)
    }

    /// Whether this [`ErrorKind::Failed`] says that a facet has forwarded the call on a reference that broke.
    ///
    /// The target's method may have run. The caller's own reference still works, and another attempt may fare better.
    pub fn is_lost_forward(&self) -> bool {
        self.0.is_lost_forward
    }

    /// Whether the call's method has not started, and never will. A refund is then safe.
    pub fn did_not_run(&self) -> bool {
        use ErrorKind::*;
        matches!(self.kind(), NotDelivered | Revoked | Refused | Overloaded | Invalid | Cancelled)
    }

    /// Whether the call was turned away though its reference works, and its caller could not have foreseen that.
    #[doc(hidden)]
    pub fn is_refusal(&self) -> bool {
        matches!(self.kind(), ErrorKind::Overloaded | ErrorKind::Invalid)
    }

    /// An error of kind [`ErrorKind::NotDelivered`].
    pub fn not_delivered(message: impl fmt::Display) -> Error {
        Error::new(ErrorKind::NotDelivered, message)
    }

    /// An error of kind [`ErrorKind::Refused`].
    pub fn refused(message: impl fmt::Display) -> Error {
        Error::new(ErrorKind::Refused, message)
    }

    /// An error of kind [`ErrorKind::Overloaded`].
    pub fn overloaded(message: impl fmt::Display) -> Error {
        Error::new(ErrorKind::Overloaded, message)
    }

    /// This error as it applies to work that has begun. Its kind never says that nothing was done.
    pub fn for_started(&self) -> Error {
        use ErrorKind::*;
        match self.kind() {
            OutcomeUnknown | TimedOut | Interrupted | Failed => self.clone(),
            NotDelivered => Error::new(OutcomeUnknown, self.message()),
            Revoked | Refused | Overloaded | Invalid | Cancelled => Error::failed(self.message()),
        }
    }

    /// This error as it applies to a message that never left.
    pub fn for_unsent(&self) -> Error {
        match self.kind() {
            ErrorKind::OutcomeUnknown => Error::not_delivered(self.message()),
            _ => self.clone(),
        }
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self.kind() {
            ErrorKind::NotDelivered => "broken reference, not delivered: ",
            ErrorKind::OutcomeUnknown => "broken reference, outcome unknown: ",
            ErrorKind::Refused => "refused: ",
            ErrorKind::Overloaded => "overloaded: ",
            ErrorKind::Cancelled => "cancelled: ",
            ErrorKind::TimedOut => "timed out: ",
            ErrorKind::Interrupted => "interrupted: ",
            ErrorKind::Revoked | ErrorKind::Invalid | ErrorKind::Failed => "",
        })?;
        self.message().chars().try_for_each(|c| {
            if c.is_control() { write!(f, "{}", c.escape_default()) } else { f.write_char(c) }
        })?;
        if self.lost().total() > 0 { write!(f, " ({})", self.lost()) } else { Ok(()) }
    }
}

impl fmt::Debug for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}({:?})", self.kind(), self.message())?;
        if self.lost().total() > 0 { write!(f, " ({})", self.lost()) } else { Ok(()) }
    }
}

impl std::error::Error for Error {}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Error {
        Error::failed(error)
    }
}
