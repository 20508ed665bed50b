//! Evidence by which to tell a busy machine from a fault in grano.

use std::collections::HashMap;
use std::time::Duration;

use procfs::process::Process;

use crate::record::{Event, SECOND, Time, log};

/// Writes down each second in which a thread of this process waited for a core for over a quarter of the time.
pub fn watch() {
    std::thread::spawn(|| {
        let mut before = waits();
        loop {
            std::thread::sleep(Duration::from_secs(1));
            let after = waits();
            let each =
                after.iter().map(|(thread, wait)| wait.saturating_sub(*before.get(thread).unwrap_or(&0)));
            if let Some(wait) = each.max().filter(|&wait| wait > SECOND / 4) {
                log(Event::Starved { wait });
            }
            before = after;
        }
    });
}

/// Each thread's time on a run queue so far.
fn waits() -> HashMap<i32, Time> {
    let threads = Process::myself().and_then(|process| process.tasks()).into_iter().flatten().flatten();
    threads.filter_map(|thread| Some((thread.tid, thread.schedstat().ok()?.run_delay))).collect()
}
