//! Whose an access is, and that it stays the same by every route, on a paused clock.

mod bookmarks;
mod claimed_keys;
mod impostors;
mod listeners;
mod listings;
mod namesakes;
mod page;
mod putting_back;
mod routes;
mod site;
mod strangers;

use std::time::Duration;

use grano::{ErrorKind, Result};

const MINUTE: Duration = Duration::from_secs(60);
const HOUR: Duration = Duration::from_secs(3600);

fn kind<T>(result: Result<T>) -> Option<ErrorKind> {
    result.err().map(|error| error.kind())
}

#[track_caller]
fn assert_says<T>(result: Result<T>, text: &str) {
    let error = result.err().expect("it must fail");
    assert!(error.message().contains(text), "{error}");
}

#[track_caller]
fn assert_ended<T>(result: Result<T>) {
    let kind = kind(result);
    assert!(matches!(kind, Some(ErrorKind::Revoked | ErrorKind::Refused)), "{kind:?}");
}
