//! The slowest share of each second, for looking at what it waited for.

use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

use bytemuck::{Pod, Zeroable};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::clock::Nanos;

/// How many a summary and a report list.
const LISTED: usize = 40;
const WORDS: usize = size_of::<TimedShare>() / size_of::<i64>();

#[derive(Clone, Copy, Debug, Pod, Zeroable, Serialize, Deserialize)]
#[repr(C)]
pub struct TimedShare {
    pub scheduled: Nanos,
    /// The excess from Alice to Bob, and from there to his first reply.
    pub legs: [Nanos; 2],
    /// Alice's, Bob's and the host's.
    pub nodes: [u16; 3],
    /// 1 if Bob's node had not met the host's.
    pub new_link: u8,
    /// 1 if Alice wrote first.
    pub after_write: u8,
}

impl TimedShare {
    pub fn excess(&self) -> Nanos {
        self.legs[0] + self.legs[1]
    }

    /// The few that are listed, slowest first.
    pub fn slowest(shares: impl Iterator<Item = Self>) -> Vec<Self> {
        let mut shares: Vec<_> = shares.collect();
        shares.sort_by_key(|share| -share.excess());
        shares.truncate(LISTED);
        shares
    }
}

#[derive(Zeroable)]
#[repr(C)]
pub struct SlowestShare {
    excess: AtomicI64,
    share: [AtomicI64; WORDS],
}

impl SlowestShare {
    pub fn offer(&self, share: TimedShare) {
        // Not in the shared mapping, where a killed process would leave it locked.
        static WRITING: Mutex<()> = Mutex::new(());
        if share.excess() > self.excess.load(Relaxed) {
            let _writing = WRITING.lock();
            if share.excess() > self.excess.fetch_max(share.excess(), Relaxed) {
                let words: [i64; WORDS] = bytemuck::cast(share);
                self.share.iter().zip(words).for_each(|(cell, word)| cell.store(word, Relaxed));
            }
        }
    }

    pub fn read(&self) -> Option<TimedShare> {
        let share: TimedShare = bytemuck::cast(self.share.each_ref().map(|cell| cell.load(Relaxed)));
        (share.excess() > 0).then_some(share)
    }
}
