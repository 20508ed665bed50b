//! A real thread that runs a node's jobs, and is held up wherever the simulator says.
//!
//! Only one thread of a world runs at any moment, so a seed still replays exactly.

use std::cell::{Cell, OnceCell, RefCell};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::sync::{Arc, Weak};
use std::task::Poll;
use std::thread::JoinHandle;
use std::time::Duration;

use grano_vat::interlude::{self, Interlude};
use grano_vat::{Error, Result, Time, WorkerId, probe, turn};
use parking_lot::Mutex;

/// How many of a node's threads are held up at once, at most.
pub const MOST_HELD: usize = 2;

/// What is held up on one node.
#[derive(Default)]
pub struct HeldUp {
    /// Each with when it goes on.
    pub threads: Vec<(Duration, Thread)>,
    /// When its errands do, if it has any.
    pub errands_until: Option<Duration>,
    /// The next hold-up is a fault, and lasts this long.
    pub next_span: Option<Duration>,
}

impl HeldUp {
    pub fn next_wake(&self) -> Option<Duration> {
        self.threads.iter().map(|(until, _)| *until).chain(self.errands_until).min()
    }
}

/// What a world's threads share.
pub trait Surroundings: Send + Sync {
    fn lock_holder(&self) -> &LockHolder;
    /// Whether one of the simulator's own locks is held.
    fn is_locked(&self) -> bool;
}

/// In real time. If the world does not come back within this, it waits for a lock that the thread holds.
const DEADLOCK: Duration = Duration::from_secs(120);
/// By how much [`grano_vat::last_check`] lets a ledger's lease have lapsed.
const LEASE_SLACK: Duration = Duration::from_millis(20);

/// It is empty once the thread has ended.
#[derive(Clone)]
pub struct Thread(Arc<Mutex<Option<Reins>>>);

struct Reins {
    resume: Sender<Stretch>,
    stopped: Receiver<Interlude>,
    handle: JoinHandle<()>,
}

/// The thread's own ends of those.
struct Leash {
    resume: Receiver<Stretch>,
    stopped: Sender<Interlude>,
}

/// How far a thread goes before its next stop.
#[derive(Clone, Copy)]
pub struct Stretch {
    pub interludes: usize,
    /// Those count too in which it has the lock of this worker, of this node.
    pub with_lock: Option<(usize, WorkerId)>,
}

/// The one thread of a world, if any, that has stopped with its worker's lock. It goes on when another needs that.
#[derive(Default)]
pub struct LockHolder(Mutex<Option<((usize, WorkerId), Thread)>>);

thread_local! {
    static WORLD: RefCell<Option<Weak<dyn Surroundings>>> = const { RefCell::new(None) };
    static LEASH: OnceCell<Leash> = const { OnceCell::new() };
    /// Absent on the world's own thread, and once the node has been killed.
    static TO_PASS: Cell<Option<Stretch>> = const { Cell::new(None) };
}

impl Stretch {
    pub fn unlocked(interludes: usize) -> Stretch {
        Stretch { interludes, with_lock: None }
    }
}

impl LockHolder {
    pub fn place(&self) -> Option<(usize, WorkerId)> {
        self.0.lock().as_ref().map(|(place, _)| *place)
    }

    /// Has the lock holder go on until it holds none.
    pub fn free_lock(&self) {
        let holder = self.0.lock().take();
        holder.into_iter().for_each(|(_, thread)| _ = thread.go_on(self, Stretch::unlocked(0)));
    }
}

/// Makes this thread one of the world's.
pub fn adopt_thread(world: Arc<dyn Surroundings>) {
    WORLD.set(Some(Arc::downgrade(&world)));
    interlude::set(pass);
}

fn world() -> Option<Arc<dyn Surroundings>> {
    WORLD.with_borrow(|world| world.as_ref()?.upgrade())
}

impl Thread {
    /// It does nothing until it is told to go on.
    pub fn new(shared: Arc<dyn Surroundings>, work: impl FnOnce() + Send + 'static) -> Thread {
        let ((resume, resumed), (stop, stopped)) = (channel(), channel());
        #[cfg(feature = "sabotage")]
        let removed = grano_vat::rules::Rule::ALL.iter().copied().find(|rule| !rule.holds());
        let handle = std::thread::spawn(move || {
            #[cfg(feature = "sabotage")]
            grano_vat::rules::remove(removed);
            TO_PASS.set(resumed.recv().ok());
            LEASH.with(|leash| _ = leash.set(Leash { resume: resumed, stopped: stop }));
            adopt_thread(shared.clone());
            work();
        });
        Thread(Arc::new(Mutex::new(Some(Reins { resume, stopped, handle }))))
    }

    /// Returns whether it has stopped before its end.
    pub fn go_on(&self, lock_holder: &LockHolder, stretch: Stretch) -> bool {
        lock_holder.0.lock().take_if(|(_, holder)| Arc::ptr_eq(&holder.0, &self.0));
        let with_lock = stretch.with_lock.filter(|_| lock_holder.place().is_none());
        let Some(reins) = self.0.lock().take() else { return false };
        reins.resume.send(Stretch { with_lock, ..stretch }).expect("it has waited for the world");
        let Ok(interlude) = reins.stopped.recv() else {
            join(reins.handle);
            return false;
        };
        *self.0.lock() = Some(reins);
        if interlude == Interlude::BeforeLink {
            *lock_holder.0.lock() = with_lock.map(|place| (place, self.clone()));
        }
        true
    }

    /// Its node has been killed, so it starts no more methods.
    pub fn kill(&self) {
        let handle = self.0.lock().take().map(|reins| reins.handle);
        handle.into_iter().for_each(join);
    }
}

fn join(handle: JoinHandle<()>) {
    handle.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
}

/// A moment in a method at which its thread may be held up.
pub fn pass_interlude() {
    pass(Interlude::Unlocked);
}

fn pass(interlude: Interlude) {
    match (interlude, TO_PASS.get()) {
        (Interlude::Blocked, _) => world().into_iter().for_each(|it| it.lock_holder().free_lock()),
        (_, None) => {}
        (Interlude::BeforeLink, Some(it)) if it.with_lock.is_none() || !probe::holds_one_lock() => {}
        (_, Some(Stretch { interludes: 0, .. })) => stop(interlude),
        (_, Some(it)) => TO_PASS.set(Some(Stretch { interludes: it.interludes - 1, ..it })),
    }
}

fn stop(interlude: Interlude) {
    let shared = world().expect("a thread keeps its world");
    LEASH.with(|leash| {
        let Leash { resume, stopped } = leash.get().expect("the world does not stop itself");
        if !shared.is_locked() {
            let _ = stopped.send(interlude);
            let resumed = resume.recv_timeout(DEADLOCK);
            TO_PASS.set(resumed.ok());
            assert_ne!(
                resumed.err(),
                Some(RecvTimeoutError::Timeout),
                "a lock was held through an interlude"
            );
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
            _ => stop(Interlude::Unlocked),
        }
    }
    Err(Error::not_delivered("the node was killed")).inspect_err(grano_vat::refuse_start)
}

/// The judges allow no lapse at all, so a thread waits out one that its node would excuse.
fn is_within_slack() -> bool {
    let Some((this, peer)) = turn::this().zip(turn::peer()) else { return false };
    let now = peer.vat().now();
    let lately = Time(now.0.saturating_sub(LEASE_SLACK.as_nanos() as u64));
    let mut tenures = this.gates().iter().flat_map(|gate| &gate.spec().tenure);
    tenures.any(|tenure| tenure.holds_at(lately) && !tenure.holds_at(now))
}
