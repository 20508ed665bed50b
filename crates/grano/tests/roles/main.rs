//! Roles and expiries, as a program would use them, on a paused clock.

mod facets;
mod lasting;
mod live;
mod logins;
mod posts;
mod ring;
mod rollbacks;
mod saved;
mod wandering;
mod writes;

use std::time::Duration;

use grano::{ErrorKind, Result};

const MINUTE: Duration = Duration::from_secs(60);

fn kind<T>(result: Result<T>) -> Option<ErrorKind> {
    result.err().map(|error| error.kind())
}

#[track_caller]
fn assert_forbidden<T>(result: Result<T>) {
    let error = result.err().expect("its role forbids it");
    assert!(error.kind() == ErrorKind::Invalid && error.message().contains("does not allow"), "{error}");
}
