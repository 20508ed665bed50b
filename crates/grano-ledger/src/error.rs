use std::io;

/// Why the ledger could not do something.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The leadership is over. A write that fails this way may or may not have been saved.
    #[error("this node no longer serves the ledger: {0}")]
    Ended(String),
    /// The disk failed. A write that fails this way may or may not have been saved.
    #[error("the ledger's storage failed: {0}")]
    Storage(String),
    /// A data folder or a backup cannot be used.
    #[error("{0}")]
    Folder(String),
    /// The configuration or the operator's request makes no sense.
    #[error("{0}")]
    Config(String),
    /// A key or a batch is over its limit. Nothing was written.
    #[error("{0}")]
    TooLarge(String),
    /// Too many writes are waiting. Nothing was written.
    #[error("too many writes are waiting for the ledger")]
    Busy,
    /// The members that an operation needs did not answer.
    #[error("{0}")]
    Unavailable(String),
}

/// The result of a ledger operation.
pub type Result<T, E = Error> = std::result::Result<T, E>;

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        Self::Storage(error.to_string())
    }
}

impl Error {
    pub(crate) fn shut_down() -> Self {
        Self::Ended("it has shut down".into())
    }
}
