//! What a revocation waits for: turns that are starting, and other nodes.

use std::sync::atomic::Ordering::SeqCst;

use super::model::Gates;
use crate::flat;
use crate::wait::notify_all;

/// A turn's place in its target's gates, from before they are checked until its synchronous part has run.
/// So either the turn sees a closing, or the closer sees the turn.
#[derive(Default)]
pub(crate) struct Entered(Gates);

impl Entered {
    #[inline]
    pub fn new(gates: &Gates) -> Entered {
        gates.row().into_iter().for_each(|row| _ = row.starting.fetch_add(1, SeqCst));
        Entered(gates.clone())
    }
}

impl Drop for Entered {
    #[inline]
    fn drop(&mut self) {
        if let Some(row) = self.0.row()
            && row.starting.fetch_sub(1, SeqCst) == 1
            && row.is_quiet()
        {
            notify_all(&row.changed);
        }
    }
}

/// A holder's message that has yet to start. Its references do not show a break until none is left.
#[derive(Default)]
pub(crate) struct OnItsWay(pub Entered);

impl Drop for OnItsWay {
    #[inline]
    fn drop(&mut self) {
        // It may go under the lock, and wakes the watchers.
        if !self.0.0.is_empty() {
            let entered = std::mem::take(&mut self.0);
            flat::run(move || drop(entered));
        }
    }
}

/// Another node's place in a gate, from before that is checked until the node can start nothing through it.
pub(crate) struct Lent(Gates);

impl Lent {
    pub fn new(gates: &Gates) -> Lent {
        gates.row().into_iter().for_each(|row| _ = row.lent.fetch_add(1, SeqCst));
        Lent(gates.clone())
    }
}

impl Drop for Lent {
    fn drop(&mut self) {
        if let Some(row) = self.0.row()
            && row.lent.fetch_sub(1, SeqCst) == 1
            && row.is_closed()
        {
            notify_all(&row.changed);
        }
    }
}
