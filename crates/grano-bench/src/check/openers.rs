//! Who held the object behind a token, and when.
//!
//! An opener cannot know which instance of the object it holds. Only one lives at a time, so the times say.

use std::collections::HashMap;

use super::Claim;
use crate::clock::{NEVER, Nanos};

struct Hold {
    node: usize,
    from: Nanos,
    /// `None` if the opener never said that it let go.
    until: Option<Nanos>,
}

/// The holds on each object, by its short name.
#[derive(Default)]
pub struct Openers(HashMap<u32, Vec<Hold>>);

impl Openers {
    pub fn open(&mut self, node: usize, claim: Claim) {
        self.0.entry(claim.subject).or_default().push(Hold { node, from: claim.at(), until: None });
    }

    /// Ends the node's newest hold, so that one which was lost in a kill is never taken for it.
    pub fn close(&mut self, node: usize, claim: Claim) {
        let holds = self.0.get_mut(&claim.subject).into_iter().flatten();
        if let Some(hold) = holds.rev().find(|hold| hold.node == node && hold.until.is_none()) {
            hold.until = Some(claim.at());
        }
    }

    /// When the last opener let go of an instance that lived until `time`.
    pub fn last_release(&self, name: u32, time: Nanos) -> Nanos {
        self.begun(name, time).filter_map(|hold| hold.until).max().unwrap_or(-NEVER)
    }

    /// Whether an opener that can have held that instance never said that it let go.
    pub fn lost_one(&self, name: u32, time: Nanos) -> bool {
        self.begun(name, time).any(|hold| hold.until.is_none())
    }

    fn begun(&self, name: u32, time: Nanos) -> impl Iterator<Item = &Hold> {
        self.0.get(&name).into_iter().flatten().filter(move |hold| hold.from <= time)
    }
}
