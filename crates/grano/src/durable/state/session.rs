//! The work on a saved object that this thread is doing.
//!
//! serde passes no context to the values that it visits, so a [`Table`](crate::Table) finds it in a
//! thread-local. It takes it out while it works on its own rows, which makes a table inside a row an
//! ordinary map.

use std::cell::Cell;
use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use scopeguard::guard;

use super::loading::Loading;
use super::record::{Depth, Record};
use super::saving::Saving;
use crate::durable::records::TableId;

thread_local! {
    static CURRENT: Cell<Option<Session>> = const { Cell::new(None) };
}

pub enum Session {
    Loading(Loading),
    Saving(Saving),
    Probing(Probing),
    Trial(Trial),
}

/// A look at whether anything has changed.
pub struct Probing {
    /// Whether some method may still hold rows that it has borrowed.
    pub rows_are_out: bool,
    /// A hash of the rows that have changed since they were saved, if any have.
    pub changed_rows: Option<u64>,
}

/// A check that the state would load again, which gives the copy's tables only so many rows.
pub struct Trial {
    pub most_rows: usize,
    pub depth: Depth,
    /// It has an entry for each of the object's tables.
    pub rows: HashMap<TableId, Vec<Record>>,
    /// Set once anything looks at a table of the copy.
    pub were_seen: Arc<AtomicBool>,
}

/// Runs `work` with one kind of session as this thread's, and gives it back with the result.
macro_rules! during {
    ($kind:ident($session:expr), $work:expr) => {
        match $crate::durable::state::session::replace(Some(Session::$kind($session)), $work) {
            (result, Some(Session::$kind(session))) => (result, session),
            _ => unreachable!("whoever takes the session puts it back"),
        }
    };
}
pub(super) use during;

pub fn replace<R>(session: Option<Session>, work: impl FnOnce() -> R) -> (R, Option<Session>) {
    let _outer = guard(CURRENT.replace(session), |outer| CURRENT.set(outer));
    (work(), CURRENT.take())
}

/// Runs `work` with the session taken out, if there is one.
pub fn with<R>(work: impl FnOnce(Option<&mut Session>) -> R) -> R {
    let mut session = guard(CURRENT.take(), |session| CURRENT.set(session));
    work(session.as_mut())
}
