//! Telling the holder of a gated export when one of its gates closes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use super::{Locked, Urgency};
use crate::wire::{Frame, Id};
use crate::{Gate, Time};

/// The exports that the other side has asked about. They are looked at only when a gate has changed.
#[derive(Default)]
pub(super) struct Watched {
    pub exports: BTreeSet<Id>,
    pub next_expiry: Option<Time>,
}

impl Watched {
    fn note_expiries(&mut self, gates: &[Arc<Gate>]) {
        self.next_expiry = gates.iter().filter_map(|gate| gate.spec().expires).chain(self.next_expiry).min();
    }
}

impl Locked<'_> {
    pub(super) fn on_watch(&mut self, id: Id) {
        let Some((export, _)) = self.state.exports.get(id).filter(|(export, _)| !export.gates().is_empty())
        else {
            return;
        };
        export.gates().iter().for_each(|gate| gate.raise_on_change(&self.link.rest.gate_changed));
        if self.still_works(id) {
            self.state.watched.exports.insert(id);
        }
    }

    /// Reports the export if it has gone.
    fn still_works(&mut self, id: Id) -> bool {
        let Some((export, _)) = self.state.exports.get(id) else { return false };
        let Some(error) = export.target().failure() else {
            self.state.watched.note_expiries(export.gates());
            return true;
        };
        self.write(Frame::Gone { export: id, error }, Urgency::Normal);
        false
    }

    pub(super) fn report_closed_gates(&mut self, now: Time) {
        let watched = &mut self.state.watched;
        if self.link.rest.gate_changed.swap(false, SeqCst)
            || watched.next_expiry.is_some_and(|expiry| now >= expiry)
        {
            watched.next_expiry = None;
            let mut exports = std::mem::take(&mut watched.exports);
            exports.retain(|&id| self.still_works(id));
            self.state.watched.exports = exports;
        }
    }
}
