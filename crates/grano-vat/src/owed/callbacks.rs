//! The objects that unfinished calls have passed as arguments. A hold still lets other nodes call those.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use grano_wire::ObjectId;
use grano_proto::dep::Mutex;

/// How many of its latest each call keeps.
const PER_CALL: usize = 1024;

/// How often each has been given.
#[derive(Default)]
pub(crate) struct Callbacks(Mutex<BTreeMap<ObjectId, usize>>);

/// One call's, which count until it is dropped.
#[derive(Default)]
pub(crate) struct Given(Option<Arc<Callbacks>>, VecDeque<ObjectId>);

impl Callbacks {
    pub fn has(&self, object: ObjectId) -> bool {
        self.0.lock().contains_key(&object)
    }

    fn remove(&self, object: ObjectId) {
        count_down(&mut self.0.lock(), object);
    }
}

impl Given {
    pub fn add(&mut self, all: &Arc<Callbacks>, object: ObjectId) {
        if self.1.back() == Some(&object) {
            return;
        }
        let all = self.0.get_or_insert_with(|| all.clone());
        *all.0.lock().entry(object).or_default() += 1;
        self.1.push_back(object);
        if self.1.len() > PER_CALL {
            self.1.pop_front().into_iter().for_each(|oldest| all.remove(oldest));
        }
    }
}

impl Drop for Given {
    fn drop(&mut self) {
        if let Some(all) = &self.0 {
            self.1.iter().for_each(|&object| all.remove(object));
        }
    }
}

/// Counts down, and returns whether that was the last.
pub(crate) fn count_down<K: Ord>(counts: &mut BTreeMap<K, usize>, key: K) -> bool {
    let count = counts.get_mut(&key).expect("it was counted up");
    *count -= 1;
    *count == 0 && counts.remove(&key).is_some()
}
