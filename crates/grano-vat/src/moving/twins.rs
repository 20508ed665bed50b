//! One session's messages to one object start in order, whichever of its references they were sent on. So the
//! successors of such references keep theirs in one queue.

use std::collections::VecDeque;
use std::sync::Arc;

use grano_proto::dep::Mutex;

use crate::call::Message;
use crate::cap::Cap;

#[derive(Default)]
pub(crate) struct Twins(Mutex<Queue>);

#[derive(Default)]
struct Queue {
    /// Each with the place of its reference.
    messages: VecDeque<(usize, Message)>,
    /// Set only once every message has gone ahead.
    targets: Option<Vec<Cap>>,
}

/// One successor's place among them.
pub(crate) struct Twin {
    pub twins: Arc<Twins>,
    pub place: usize,
}

impl Twin {
    /// Gives the message back with its target, if it need not wait any more.
    pub fn park(&self, message: Message) -> Option<(Cap, Message)> {
        let mut queue = self.twins.0.lock();
        match &queue.targets {
            Some(targets) => return Some((targets[self.place].clone(), message)),
            None => queue.messages.push_back((self.place, message)),
        }
        None
    }
}

impl Twins {
    /// For messages that are older than any that wait.
    pub fn take_back(&self, messages: Vec<(usize, Message)>) {
        let mut queue = self.0.lock();
        messages.into_iter().rev().for_each(|it| queue.messages.push_front(it));
    }

    pub fn open(&self, targets: &[Cap]) {
        loop {
            let mut queue = self.0.lock();
            let messages = std::mem::take(&mut queue.messages);
            if messages.is_empty() {
                return queue.targets = Some(targets.to_vec());
            }
            drop(queue);
            for (place, message) in messages {
                message.send_on(&Default::default(), |it| targets[place].dispatch(it));
            }
        }
    }
}
