//! Why a command failed, and the exit code that tells a script.

use std::fmt::{self, Display};
use std::path::Path;

use grano::ErrorKind;

/// The exit codes of a failed command. Those from 64 up follow `sysexits.h`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, grano::Data)]
pub(crate) enum Exit {
    /// The method, or the command itself, failed.
    Failed = 1,
    /// The command line is wrong.
    Usage = 2,
    /// A ticket is damaged, or a method or its arguments do not fit the object.
    BadInput = 65,
    /// The request was certainly not delivered, so it is safe to send again.
    NotDelivered = 69,
    /// A file, the ledger's disk or a port could not be used.
    Io = 74,
    /// The request may or may not have taken effect.
    OutcomeUnknown = 76,
    /// The ticket or the admin file was refused or revoked.
    Refused = 77,
    /// The configuration is wrong.
    Config = 78,
}

impl Exit {
    /// The `kind` of an error printed as JSON.
    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Failed => "failed",
            Self::Usage => "usage",
            Self::BadInput => "bad_input",
            Self::NotDelivered => "not_delivered",
            Self::Io => "io",
            Self::OutcomeUnknown => "outcome_unknown",
            Self::Refused => "refused",
            Self::Config => "config",
        }
    }
}

#[derive(Debug, grano::Data)]
pub(crate) struct Failure {
    pub exit: Exit,
    pub message: String,
}

pub(crate) type Outcome<T = ()> = Result<T, Failure>;

impl Failure {
    pub(crate) fn new(exit: Exit, message: impl Display) -> Self {
        Self { exit, message: message.to_string() }
    }

    /// For `map_err`: says what could not be done to which file.
    pub(crate) fn io(verb: &str, path: &Path) -> impl FnOnce(std::io::Error) -> Self {
        move |error| Self::new(Exit::Io, format_args!("cannot {verb} {}: {error}", path.display()))
    }

    /// Like [`grano::Error::for_started`]: its exit code never says that nothing was done.
    pub(crate) fn for_started(self) -> Self {
        let exit = match self.exit {
            Exit::NotDelivered => Exit::OutcomeUnknown,
            Exit::BadInput | Exit::Refused => Exit::Failed,
            exit => exit,
        };
        Self { exit, ..self }
    }

    /// Puts what was being attempted in front of the message.
    pub(crate) fn context(self, attempt: impl Display) -> Self {
        Self::new(self.exit, format_args!("{attempt}: {}", self.message))
    }
}

impl Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.message)
    }
}

impl From<grano::Error> for Failure {
    fn from(error: grano::Error) -> Self {
        let exit = match error.kind() {
            ErrorKind::NotDelivered | ErrorKind::Overloaded | ErrorKind::Cancelled => Exit::NotDelivered,
            ErrorKind::Revoked | ErrorKind::Refused => Exit::Refused,
            ErrorKind::Invalid => Exit::BadInput,
            ErrorKind::Failed => Exit::Failed,
            _ => Exit::OutcomeUnknown,
        };
        Self::new(exit, error)
    }
}

impl From<std::io::Error> for Failure {
    fn from(error: std::io::Error) -> Self {
        Self::new(Exit::Io, error)
    }
}
