//! The errors of a ledger that waits for its keepers. Their texts must stay the same between releases.

use crate::{Error, ErrorKind};

pub(crate) const UNDONE: &str = "the change was undone, because it could not be saved: ";
pub(crate) const SAVE_WAITS: &str = "an earlier save still waits for the ledger: are its keepers up?";
pub(crate) const LEDGER_CHANGED: &str = "the ledger changed while it was being read";

/// Whether a host has failed a call only because its ledger has been waiting for its keepers.
pub fn is_from_waiting_home(error: &Error) -> bool {
    let text = error.message();
    let says = |cause: &&str| text == *cause || text.starts_with(UNDONE) && text.ends_with(cause);
    error.kind() == ErrorKind::Failed && [SAVE_WAITS, LEDGER_CHANGED].iter().any(says)
}
