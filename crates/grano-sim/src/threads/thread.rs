//! A real thread that runs a node's jobs, and is held up wherever the simulator says.
//!
//! Only one thread of a world runs at any moment, so a seed still replays exactly.

use std::cell::{Cell, OnceCell};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::task::Poll;
use std::thread::JoinHandle;
use std::time::Duration;

use grano_vat::{Error, Result, Time, interlude, turn};

use crate::thing::Shared;

/// In real time. If the world does not come back within this, it waits for a lock that the thread holds.
const DEADLOCK: Duration = Duration::from_secs(120);
/// By how much [`grano_vat::last_check`] lets a ledger's lease have lapsed.
const LEASE_SLACK: Duration = Duration::from_millis(20);

pub struct Thread {
    /// How many interludes to pass before the next stop.
    resume: Sender<usize>,
    stopped: Receiver<()>,
    handle: JoinHandle<()>,
}

/// The thread's own ends of those.
struct Leash {
    resume: Receiver<usize>,
    stopped: Sender<()>,
    shared: Arc<Shared>,
}

thread_local! {
    static LEASH: OnceCell<Leash> = const { OnceCell::new() };
    /// Absent once its node has been killed.
    static TO_PASS: Cell<Option<usize>> = const { Cell::new(None) };
}

impl Thread {
    /// Runs `work` past that many interludes. Returns the thread unless it has ended by then.
    pub fn start(
        shared: Arc<Shared>,
        interludes: usize,
        work: impl FnOnce() + Send + 'static,
    ) -> Option<Thread> {
        let ((resume, resumed), (stop, stopped)) = (channel(), channel());
        #[cfg(feature = "sabotage")]
        let removed = grano_vat::rules::Rule::ALL.iter().copied().find(|rule| !rule.holds());
        let handle = std::thread::spawn(move || {
            #[cfg(feature = "sabotage")]
            grano_vat::rules::remove(removed);
            LEASH.with(|leash| _ = leash.set(Leash { resume: resumed, stopped: stop, shared }));
            TO_PASS.set(Some(interludes));
            interlude::set(pass_interlude);
            work();
        });
        Thread { resume, stopped, handle }.wait()
    }

    /// The same from where it has stopped.
    pub fn go_on(self, interludes: usize) -> Option<Thread> {
        self.resume.send(interludes).expect("it was held up with a lock that the world needed");
        self.wait()
    }

    /// Its node has been killed, so it starts no more methods.
    pub fn kill(mut self) {
        self.resume = channel().0;
        self.wait();
    }

    fn wait(self) -> Option<Thread> {
        if self.stopped.recv().is_ok() {
            return Some(self);
        }
        self.handle.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        None
    }
}

/// A moment at which this thread may be held up. The world's own never is.
pub fn pass_interlude() {
    match TO_PASS.get() {
        Some(0) => stop(),
        Some(more) => TO_PASS.set(Some(more - 1)),
        None => {}
    }
}

fn stop() {
    LEASH.with(|leash| {
        let Leash { resume, stopped, shared } = leash.get().expect("the world does not stop itself");
        if !shared.shadow.is_locked() && !shared.hands.is_locked() && stopped.send(()).is_ok() {
            let resumed = resume.recv_timeout(DEADLOCK);
            TO_PASS.set(resumed.ok());
            assert_ne!(resumed, Err(RecvTimeoutError::Timeout), "a lock was held through an interlude");
        }
    });
}

/// What generated code does before a method's first line. Only a thread that can be held up needs it.
///
/// The message counts as delivered at the moment of this check, so no interlude follows that.
pub fn last_check() -> Result<()> {
    if LEASH.with(|leash| leash.get().is_none()) {
        return Ok(());
    }
    pass_interlude();
    while let Some(to_pass) = TO_PASS.take() {
        let verdict = grano_vat::last_check();
        TO_PASS.set(Some(to_pass));
        match verdict {
            Poll::Ready(verdict) if verdict.is_err() || !is_within_slack() => return verdict,
            _ => stop(),
        }
    }
    Err(Error::not_delivered("the node was killed"))
}

/// The judges allow no lapse at all, so a thread waits out one that its node would excuse.
fn is_within_slack() -> bool {
    let Some((this, peer)) = turn::this().zip(turn::peer()) else { return false };
    let now = peer.vat().now();
    let lately = Time(now.0.saturating_sub(LEASE_SLACK.as_nanos() as u64));
    let mut tenures = this.gates().iter().flat_map(|gate| &gate.spec().tenure);
    tenures.any(|tenure| tenure.holds_at(lately) && !tenure.holds_at(now))
}
