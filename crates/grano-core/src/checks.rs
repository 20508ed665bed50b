//! Signature checks that a driver has offered to run on a thread of their own.
//!
//! A check reads three small values and touches no table, so it is the one job that loses nothing by moving.

use std::collections::VecDeque;

use parking_lot::Mutex;

use crate::certificate::{Digest, verify};
use crate::peer::Counter;
use crate::{Core, PublicKey, Signature};

/// With more than this waiting, the thread is behind, and workers do their own.
const MAX_WAITING: usize = 32;

pub(crate) struct Check {
    pub gifter: PublicKey,
    pub root: Digest,
    pub signature: Signature,
}

impl Check {
    pub fn passes(&self) -> bool {
        verify(&self.gifter, &self.root, &self.signature)
    }
}

type Then = Box<dyn FnOnce(bool) + Send>;

#[derive(Default)]
pub(crate) struct Checks {
    /// `None` while no thread is on duty.
    waiting: Mutex<Option<VecDeque<(Check, Then)>>>,
    total: Counter,
}

impl Checks {
    /// Calls `then` with the outcome, now or in a later job.
    pub fn run(&self, check: Check, then: impl FnOnce(bool) + Send + 'static) {
        self.total.add(1);
        if let Some(waiting) = self.waiting.lock().as_mut().filter(|waiting| waiting.len() < MAX_WAITING) {
            return waiting.push_back((check, Box::new(then)));
        }
        then(check.passes());
    }
}

impl Core {
    /// How many checks [`Core::take_checks`] could have taken so far.
    pub fn movable_checks(&self) -> usize {
        self.checks.total.get()
    }

    /// Runs the signature checks that wait for the calling thread. Later ones wait for its next call if it
    /// will be `back`, and otherwise stay with the workers.
    pub fn take_checks(&self, back: bool) {
        loop {
            let mut waiting = self.checks.waiting.lock();
            let Some((check, then)) = waiting.get_or_insert_default().pop_front() else {
                return drop(waiting.take_if(|_| !back));
            };
            drop(waiting);
            let passed = check.passes();
            self.scheduler.chore(move || then(passed));
        }
    }
}
