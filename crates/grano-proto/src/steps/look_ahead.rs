//! Loads the rows of several frames at once, before the first of them takes effect.
//!
//! A frame's rows lead one to another, and few are in the cache. Taken frame by frame, each would be a wait of
//! its own. Nothing here changes or decides anything.

use grano_wire::{Frame, Target, prefetch};
use smallvec::SmallVec;

use crate::host::Host;
use crate::link::state::Link;

/// How many frames are looked at together.
pub(crate) const LOOK_AHEAD: usize = 12;

type Few<T> = SmallVec<[T; LOOK_AHEAD]>;

impl<H: Host> Link<H> {
    /// Each pass needs what the one before has asked for.
    #[inline]
    pub(crate) fn look_ahead(&self, frames: &[Frame<'_>]) {
        // One frame has no other to share its waits with.
        if frames.len() == 1 {
            return;
        }
        for frame in frames {
            match *frame {
                Frame::Call { session, number, target, asked, .. } => {
                    self.names.prefetch_pair(session);
                    if let Target::Export(export) = target {
                        self.exports.prefetch(export);
                    }
                    if asked.is_some() {
                        self.answers.prefetch(number);
                    }
                }
                Frame::Release { export, .. } => self.exports.prefetch(export),
                Frame::Return { question, .. } => self.questions.prefetch(question),
                _ => {}
            }
        }

        let (mut sessions, mut called, mut last) = (Few::new(), Few::new(), None);
        for frame in frames {
            match *frame {
                Frame::Call { session, target, .. } => {
                    // A train of messages needs its rows only once.
                    if last.replace(target) == Some(target) && target != Target::Redeem {
                        continue;
                    }
                    let parties = self.names.parties(session);
                    parties.iter().for_each(|parties| self.names.prefetch(parties.remote));
                    match target {
                        Target::Export(export) => called.extend(self.exports.get(export)),
                        Target::Redeem => {
                            sessions.extend(parties.ok().and_then(|it| self.sessions.between(it)))
                        }
                        Target::Answer(_) => {}
                    }
                }
                Frame::Release { export, .. } => {
                    if let Some(row) = self.exports.get(export) {
                        H::prefetch_target(row.target());
                        sessions.push(row.session());
                    }
                }
                Frame::Return { question, .. } => {
                    if let Some(question) = self.questions.get(question) {
                        H::prefetch_caller(&question.caller);
                        sessions.push(question.session);
                    }
                }
                _ => {}
            }
        }
        for row in &called {
            H::prefetch_target(row.target());
            sessions.push(row.session());
        }
        sessions.dedup();
        sessions.iter().for_each(|&s| self.sessions.prefetch(s));

        sessions.iter().for_each(|&s| self.accounts.prefetch(self.sessions[s].peer));
        for session in called.iter().map(|row| &self.sessions[row.session()]) {
            self.host.prefetch_mailbox(&session.shared, session.peer);
        }
        called.iter().for_each(|row| self.host.prefetch_beyond(row.target()));
        called.iter().for_each(|row| self.host.prefetch_behind_gates(row.target()));
        // Finding a state takes a lock, which would wait for the loads before it.
        let states: Few<_> = called.iter().filter_map(|row| H::state_of(row.target())).collect();
        states.into_iter().for_each(prefetch::line);
    }
}
