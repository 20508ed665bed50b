//! How much may wait in a link's unsealed batches.
//!
//! Little can pass what has been written there. So they are filled only as they empty, and a backlog on a slow path
//! waits in its own session, where it holds up no neighbour and no certificate grows old.

use grano_wire::{Frame, Target};

use crate::link::rounds::Rounds;

/// Even a link that has been quiet takes this much at once.
const LEAST_MESSAGES: usize = 64 << 10;
/// Replies get this many times the room of messages, since holding their calls back costs more.
const REPLY_FACTOR: usize = 4;

/// The bytes of calls on exports, and of replies. Other frames are never held back.
#[derive(Clone, Copy, Default)]
pub struct Load {
    pub messages: usize,
    pub replies: usize,
}

#[derive(Default)]
pub struct Pace {
    unsealed: Load,
    /// About what was sealed in the last four ticks.
    recent: usize,
    /// About how much credit the other node has given back in the last four ticks.
    pub credited: usize,
    /// Only sealing ends either of these, so that is when to look at what waits.
    pub is_full_of_messages: bool,
    pub is_full_of_replies: bool,
    /// For how many ticks in all it has been full of messages.
    pub full_ticks: u32,
    pub rounds: Rounds,
}

impl Pace {
    fn room(&self) -> usize {
        self.recent.max(LEAST_MESSAGES)
    }

    pub fn is_quiet(&self) -> bool {
        self.recent < LEAST_MESSAGES
    }

    /// Counts a frame of this many `bytes`, here and in its batch's `load`.
    #[inline(always)]
    pub fn add(&mut self, frame: &Frame<'_>, bytes: usize, load: &mut Load) {
        match frame {
            Frame::Call { target: Target::Export(_), .. } => {
                load.messages += bytes;
                self.unsealed.messages += bytes;
                self.is_full_of_messages |= self.unsealed.messages >= self.room();
            }
            Frame::Return { .. } => {
                load.replies += bytes;
                self.unsealed.replies += bytes;
                self.is_full_of_replies |= self.unsealed.replies >= REPLY_FACTOR * self.room();
            }
            _ => {}
        }
    }

    /// Keeps room for a message that waits for its certificates.
    pub fn reserve(&mut self, bytes: usize) {
        self.unsealed.messages += bytes;
        self.is_full_of_messages |= self.unsealed.messages >= self.room();
    }

    /// It is about to be written, or never will be. A link that has ended has forgotten it.
    pub fn unreserve(&mut self, bytes: usize) {
        self.unsealed.messages = self.unsealed.messages.saturating_sub(bytes);
    }

    /// A batch of this many `bytes` has been sealed.
    pub fn seal(&mut self, load: Load, bytes: usize) {
        self.recent += bytes;
        self.unsealed.messages -= load.messages;
        self.unsealed.replies -= load.replies;
        self.is_full_of_messages &= self.unsealed.messages >= self.room();
        self.is_full_of_replies &= self.unsealed.replies >= REPLY_FACTOR * self.room();
    }

    /// Whether ticks would change nothing that matters.
    pub fn is_at_rest(&self) -> bool {
        self.recent < LEAST_MESSAGES / 16 && !self.is_full_of_messages && self.rounds.is_at_rest()
    }

    pub fn tick(&mut self) {
        self.recent -= self.recent / 4;
        self.credited -= self.credited / 4;
        self.full_ticks = self.full_ticks.wrapping_add(self.is_full_of_messages.into());
    }
}
