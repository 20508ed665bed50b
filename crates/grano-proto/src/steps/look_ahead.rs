//! Loads the rows of several frames at once, before the first of them takes effect.
//!
//! A frame's rows lead one to another, and few are in the cache. Taken frame by frame, each would be a wait of
//! its own. Nothing here changes or decides anything.

use grano_wire::{Frame, Target, prefetch};
use smallvec::SmallVec;

use crate::endpoint::Endpoint;
use crate::host::Host;

/// How many frames are looked at together.
pub(crate) const LOOK_AHEAD: usize = 12;

type Few<T> = SmallVec<[T; LOOK_AHEAD]>;

impl<H: Host> Endpoint<H> {
    /// Each pass needs what the one before has asked for.
    #[inline]
    pub(crate) fn look_ahead(&self, l: u32, frames: &[Frame<'_>]) {
        // One frame has no other to share its waits with.
        if frames.len() == 1 {
            return;
        }
        let link = &self.links[l];
        for frame in frames {
            if let Frame::Call { target: Target::Export(export), .. } | Frame::Release { export, .. } = *frame
            {
                link.exports.prefetch(export);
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
                    let parties = link.names.parties(session);
                    parties.iter().for_each(|parties| link.names.prefetch(parties.remote));
                    match target {
                        Target::Export(export) => called.extend(link.exports.get(export)),
                        Target::Redeem => {
                            sessions.extend(parties.ok().and_then(|it| link.sessions.get(&it).copied()))
                        }
                        Target::Answer(_) => {}
                    }
                }
                Frame::Release { export, .. } => {
                    if let Some(row) = link.exports.get(export) {
                        H::prefetch_target(row.target());
                        sessions.push(row.session());
                    }
                }
                Frame::Return { question, .. } => {
                    if let Some(question) = link.questions.get(question) {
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
        // Finding a state takes a lock, which would wait for the loads before it.
        let states: Few<_> = called.iter().filter_map(|row| H::state_of(row.target())).collect();
        states.into_iter().for_each(prefetch::line);
    }
}
