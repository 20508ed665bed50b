//! Which links the next tick is for, and when each of the others is due.

use std::collections::{BTreeSet, VecDeque};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use grano_wire::Time;
use crate::dep::Mutex;

use crate::ids::LinkKey;

/// Until when a link needs no tick. With `None` it gets every one.
pub type Rest = Option<Time>;

#[derive(Default)]
pub struct Rota {
    last_tick: AtomicU64,
    lists: Mutex<Lists>,
}

#[derive(Default)]
struct Lists {
    awake: Vec<LinkKey>,
    resting: BTreeSet<(Time, LinkKey)>,
}

impl Rota {
    pub fn last_tick(&self) -> Time {
        Time(self.last_tick.load(Relaxed))
    }

    /// A link that was awake must have been [taken](Self::take_due).
    pub fn list(&self, link: LinkKey, old: Rest, new: Rest) {
        let mut lists = self.lists.lock();
        old.map(|until| lists.resting.remove(&(until, link)));
        match new {
            Some(until) => _ = lists.resting.insert((until, link)),
            None => lists.awake.push(link),
        }
    }

    pub fn first_due(&self) -> Time {
        let lists = self.lists.lock();
        if lists.awake.is_empty() { lists.resting.first().map_or(Time::NEVER, |it| it.0) } else { Time(0) }
    }

    /// Begins a tick. Each link comes with how it was listed.
    pub fn take_due(&self, now: Time, due: &mut VecDeque<(LinkKey, Rest)>) {
        self.last_tick.fetch_max(now.0, Relaxed);
        let mut lists = self.lists.lock();
        due.extend(lists.awake.drain(..).map(|link| (link, None)));
        while let Some(&(until, link)) = lists.resting.first().filter(|(until, _)| *until <= now) {
            lists.resting.pop_first();
            due.push_back((link, Some(until)));
        }
    }
}
