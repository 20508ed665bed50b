//! Posts: messages that are saved with their turn, and take effect once.
//!
//! A post to another object is a *letter*. The letters of one object on one saved reference form a numbered *stream*.
//! A [courier] sends them until it has a verdict on each, and their receiver saves its [receipts] with its own turns.
//!
//! A post that has a time, or is for its own sender, is an [*alarm*](alarms). The turn that it causes deletes it, so it
//! needs no receipt. If it is for another object, all that this turn does is to write the letter.
//!
//! # On the wire
//!
//! A stream has a random id, and numbers its letters from 0. A restored sender takes a new id for new posts.
//! Those that are written in one term form a *run*, named by when it began and a random number. A sender with an old
//! disk may use a number again, so the receiver counts each run apart.
//! It remembers a stream's 8 latest runs, and answers "forgotten" for an earlier one. A new run's next number is
//! that of the run before it, or `first` if that is lower.
//!
//! 1. The sender calls `$post` on the reopened reference. Its one argument is an *envelope* in postcard: the saved
//!    reference's secret, the stream, the run, `first`, the number, the call's bytes, its [lineage],
//!    whether it may have been sent before, and for whom it was written: its owner, an unknown share, or up to 16
//!    grants, each as in a voucher, with their expiry.
//!    `first` is the lowest number that it has no verdict on, and at most 255 below this one.
//! 2. The receiver runs only its next number, and saves the one after with that turn. It replies a *verdict*: ran,
//!    failed, invalid, withdrawn or repeated. A repeat gets the same verdict, and a later number gets none.
//!    It keeps each verdict other than "ran" until `first` has passed it, and then answers "forgotten" up to that
//!    number. If `first` is beyond its next number it has been restored, so it skips there, and the verdict says by
//!    how many.
//! 3. An error is no verdict. To give a post up, the sender shows the secret to `withdraw` on the host peer's root,
//!    and calls `$post` on the result. That works after a revocation, and runs nothing.
//!    It replies the post's verdict if there is one, and otherwise uses its number up as withdrawn.
//! 4. Now and then the sender shows the secret to `tally` on that root, and calls `tally` on the result with up to
//!    256 streams' ids. The reply has the next number of each and the runs of numbers that it has skipped, or says
//!    that the secret is unknown or the object not saved. Those numbers outlast a `release` by 30 days. With
//!    "unknown" comes the time of the latest letter whose number has been forgotten, so any later one was lost in a
//!    restore. If no node serves the receiver, the sender calls `lacks_tenant` on each member's own root, with the
//!    home's key and the receiver's. `true` says that the ledger was restored, and has no trace of that tenant.
//!    If the host has ever been restored, it also has a random number for its term. The sender compares all its
//!    streams when that changes.

mod alarms;
mod books;
mod courier;
mod drafts;
mod failures;
pub(super) mod fitness;
mod gaps;
pub(super) mod horizon;
mod keyed;
#[doc(hidden)]
mod keyed_answers;
mod lineage;
mod losses;
mod office;
mod opening;
#[doc(hidden)]
mod prints;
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
pub(super) use self::receipts::{has_ended, outlasts_its_end, release};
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
