//! Lets a long merge do other work between two records, or give up. lsm-tree's only hook there is its filter.

use std::{
    sync::Mutex,
    time::{Duration, Instant},
};

use lsm_tree::compaction::{CompactionFilter, Factory, ItemAccessor, Verdict, filter::Context};

const EVERY: Duration = Duration::from_millis(10);

/// Returns whether to go on.
pub(super) type Pause = Box<dyn FnMut() -> bool + Send>;

/// Holds the pause of the next merge.
#[derive(Default)]
pub(super) struct Pauses(Mutex<Option<Pause>>);

impl Pauses {
    pub(super) fn replace(&self, pause: Option<Pause>) -> Option<Pause> {
        std::mem::replace(&mut self.0.lock().expect("nothing panics under it"), pause)
    }
}

impl Factory for Pauses {
    fn name(&self) -> &str {
        "pauses"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        Box::new(Pausing { pause: self.replace(None), next: Instant::now() })
    }
}

struct Pausing {
    pause: Option<Pause>,
    next: Instant,
}

impl CompactionFilter for Pausing {
    fn filter_item(&mut self, _: ItemAccessor<'_>, _: &Context) -> lsm_tree::Result<Verdict> {
        if let Some(pause) = self.pause.as_mut().filter(|_| Instant::now() >= self.next) {
            if !pause() {
                return Err(std::io::Error::other("the merge was given up").into());
            }
            self.next = Instant::now() + EVERY;
        }
        Ok(Verdict::Keep)
    }
}
