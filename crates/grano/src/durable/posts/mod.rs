//! Posts: messages that are saved with their turn, and take effect once.
//!
//! A post to another object is a *letter*. The letters of one object on one saved reference form a numbered *stream*.
//! A [courier] sends them until it has a verdict on each, and their receiver saves its [receipts] with its own turns.
//!
//! A post that has a time, or is for its own sender, is an [*alarm*](alarms). The turn that it causes deletes it, so it
//! needs no receipt. If it is for another object, all that this turn does is to write the letter.

mod alarms;
mod books;
mod courier;
mod drafts;
mod failures;
mod gaps;
pub(super) mod horizon;
mod keyed;
#[doc(hidden)]
mod keyed_answers;
mod losses;
mod office;
mod opening;
mod receipts;
mod restored;
mod rows;
mod salvage;
pub(super) mod spared;
mod tally;
#[cfg(test)]
mod tests;
mod waiting;

use std::time::{SystemTime, UNIX_EPOCH};

use grano_vat::{Error, ErrorKind};

pub(super) use self::books::{Books, Mail};
pub(super) use self::drafts::Desk;
pub(crate) use self::drafts::note_failure;
pub use self::drafts::post;
pub use self::failures::FailedPost;
pub(super) use self::office::{Office, Ringers, run, take_up};
pub(super) use self::opening::{method, method_name, open};
pub(super) use self::receipts::{outlasts_its_end, release};
pub(super) use self::rows::{note_release, uses_saved_ref};
pub use self::waiting::WaitingPost;
pub(super) use self::waiting::owed;

/// Milliseconds since 1970.
type Millis = u64;

const DAY: Millis = 86_400_000;

fn millis(time: SystemTime) -> Millis {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis().try_into().unwrap_or(Millis::MAX)
}

fn invalid(why: impl std::fmt::Display) -> Error {
    Error::new(ErrorKind::Invalid, why)
}
