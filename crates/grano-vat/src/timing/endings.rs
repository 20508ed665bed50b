//! Counting the messages that do not end well. None of these is sampled.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use grano_wire::{Error, ErrorKind};
use grano_proto::dep::Mutex;

use super::{LATEST, MethodStats};
use crate::turn;

#[derive(Default)]
pub(crate) struct Endings {
    pub(super) methods: Mutex<BTreeMap<String, MethodStats>>,
    /// In the order of [`ErrorKind::ALL`].
    pub(super) refused: [AtomicU64; ErrorKind::ALL.len()],
}

impl Endings {
    /// For a message that has reached its mailbox, and will not reach its method.
    pub fn note_refusal(&self, why: &Error) {
        let place = ErrorKind::ALL.iter().position(|kind| *kind == why.kind());
        place.into_iter().for_each(|place| _ = self.refused[place].fetch_add(1, Relaxed));
    }
}

fn count(method: &str, counter: fn(&mut MethodStats) -> &mut u64) {
    turn::with_turn(|turn| turn.span.as_ref().map(|span| span.has_failed.store(true, Relaxed)));
    let Some(peer) = turn::peer() else { return };
    let mut methods = peer.vat.common.endings.methods.lock();
    match methods.get_mut(method) {
        Some(stats) => *counter(stats) += 1,
        None => *counter(methods.entry(method.into()).or_default()) += 1,
    }
}

/// Says that a method of the running peer, named as `Type.method`, ends with this error.
#[cold]
pub fn note_error(method: &'static str, error: &Error) {
    match error.kind() {
        ErrorKind::Invalid => count(method, |stats| &mut stats.invalid),
        _ => count(method, |stats| &mut stats.failed),
    }
}

/// Says that the running method has panicked, for a servant that catches that itself.
#[cold]
pub fn note_panic() {
    if let Some(method) = LATEST.get().and_then(|named| named.name()) {
        count(&method, |stats| &mut stats.panicked);
    }
}

/// Runs a part of a method.
#[inline(always)]
pub(crate) fn noting_panic<R>(work: impl FnOnce() -> R) -> R {
    let on_unwind = scopeguard::guard((), |()| note_panic());
    let result = work();
    scopeguard::ScopeGuard::into_inner(on_unwind);
    result
}
