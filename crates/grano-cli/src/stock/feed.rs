//! Tells a document's subscribers of its lines, each at its own pace and within bounded memory.
//!
//! A subscriber that keeps up is told in the turn that appends. Any other has a place in one shared chain of
//! lines, and its task sends it the next when there is room.

use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use futures_util::FutureExt;
use grano::{Any, Error, ErrorKind, Peer, PublicKey, Ref, Result, Trace};
use grano_ocapn::SessionId;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{sleep, timeout};

const MAX_SUBSCRIBERS: usize = 10_000;

/// What a message is charged besides its length.
const NOTICE_OVERHEAD: usize = 256;
/// Notices that turns have made, and that wait for their lines to be saved.
const UNSAVED_BYTES: usize = 16 << 20;
/// Notices that tasks have sent and that have yet to leave the node: in one pool, and for one subscribing peer.
const LEAVING_BYTES: usize = 32 << 20;
const LEAVING_BYTES_PER_HOST: usize = 4 << 20;
/// A notice that has not left by then is overdue, and stops holding others up.
const PATIENCE: Duration = Duration::from_millis(250);
/// Each such amount of overdue notices doubles the patience, so that they do not pile up before a slow network.
const OVERDUE_BYTES: usize = 32 << 20;

/// Is told of the lines appended to a document.
#[grano::object]
pub trait Subscriber {
    /// Lines count from 1. They come in order and with no gap, however far behind the subscriber falls.
    fn appended(&mut self, number: u64, line: String);
}

pub(super) struct Feed {
    state: Arc<Mutex<State>>,
    publisher: Ref<Publisher>,
}

struct State {
    subscriptions: BTreeMap<u64, Subscription>,
    next_id: u64,
    unsaved_bytes: usize,
    /// The latest line that is saved, if anybody has yet to be told of it.
    latest: Weak<Line>,
    /// For the hosts that have no notice overdue, and for those that have, who must not hold the others up.
    pools: Arc<[Pool; 2]>,
    hosts: HashMap<Host, Weak<Pool>>,
}

/// A peer, and for the one that stands for all foreign peers, which of those.
type Host = (Option<PublicKey>, Option<SessionId>);

/// Room for notices that have yet to leave.
struct Pool {
    room: Semaphore,
    overdue_bytes: AtomicUsize,
}

impl Pool {
    fn new(bytes: usize) -> Self {
        Self { room: Semaphore::new(bytes), overdue_bytes: AtomicUsize::new(0) }
    }
}

struct Subscription {
    route: Route,
    /// The first line that it has not been sent, unless its task is at work.
    awaits: Option<u64>,
    task: mpsc::UnboundedSender<Arc<Line>>,
}

#[derive(Clone)]
struct Route {
    subscriber: Ref<dyn Subscriber>,
    /// The reference that the subscriber came through. Even one for first contact ends its subscriptions.
    access: Ref<Any>,
}

struct Line {
    number: u64,
    text: String,
    next: OnceLock<Arc<Line>>,
}

/// Hears of each line once it is saved, because a saved object's messages wait for that.
#[derive(Trace)]
struct Publisher(#[trace(skip)] Arc<Mutex<State>>);

fn notice_bytes(text: &str) -> usize {
    text.len() + NOTICE_OVERHEAD
}

impl Feed {
    pub fn new() -> Self {
        let state = Arc::new(Mutex::new(State {
            subscriptions: BTreeMap::new(),
            next_id: 0,
            unsaved_bytes: 0,
            latest: Weak::new(),
            pools: Arc::new([(); 2].map(|()| Pool::new(LEAVING_BYTES))),
            hosts: HashMap::new(),
        }));
        Self { publisher: Ref::new(Publisher(state.clone())), state }
    }

    /// The subscription holds `access`, and so keeps the document in memory for just as long as it lasts.
    pub fn subscribe(
        &self,
        subscriber: Ref<dyn Subscriber>,
        access: Ref<Any>,
        first_line: u64,
    ) -> Result<()> {
        let mut state = self.state.lock();
        if state.subscriptions.len() >= MAX_SUBSCRIBERS {
            return Err(Error::failed(format!("the document already has {MAX_SUBSCRIBERS} subscribers")));
        }
        let (id, route, (task, lines)) =
            (state.next_id, Route { subscriber, access }, mpsc::unbounded_channel());
        state.next_id += 1;
        state.subscriptions.insert(id, Subscription { route: route.clone(), awaits: Some(first_line), task });
        drop(state);
        let follower = Follower { state: self.state.clone(), id, route };
        Peer::current().expect("methods run as a peer").spawn(follower.run(lines));
        Ok(())
    }

    /// Call it in the turn that saves the line.
    pub fn append(&self, number: u64, text: &str) -> Result<()> {
        let mut state = self.state.lock();
        if state.subscriptions.is_empty() {
            return Ok(());
        }
        let bytes = notice_bytes(text) * state.subscriptions.len();
        let bytes = if state.unsaved_bytes + bytes <= UNSAVED_BYTES { bytes } else { 0 };
        self.publisher.oneway().publish(number, text, bytes)?;
        if bytes > 0 {
            state.unsaved_bytes += bytes;
            for Subscription { route, awaits, .. } in state.subscriptions.values_mut() {
                let has_room = || route.subscriber.ready().now_or_never().is_some();
                if *awaits == Some(number) && has_room() && route.tell(number, text).is_ok() {
                    *awaits = Some(number + 1);
                }
            }
        }
        Ok(())
    }
}

#[grano::object]
impl Publisher {
    /// Hands a line to the tasks of those who were not told in its turn.
    pub fn publish(&self, number: u64, text: String, bytes_in_turn: usize) {
        let (mut state, line) = (self.0.lock(), Arc::new(Line { number, text, next: OnceLock::new() }));
        state.unsaved_bytes -= bytes_in_turn;
        if let Some(previous) = std::mem::replace(&mut state.latest, Arc::downgrade(&line)).upgrade() {
            previous.next.get_or_init(|| line.clone());
        }
        for subscription in state.subscriptions.values_mut() {
            if subscription.awaits.take_if(|awaits| *awaits == number).is_some() {
                // It fails only as the subscription ends.
                let _ = subscription.task.send(line.clone());
            }
        }
    }
}

impl Route {
    fn tell(&self, number: u64, text: &str) -> Result<()> {
        match Ref::failure(&self.access) {
            Some(revoked) => Err(revoked),
            None => self.subscriber.oneway().appended(number, text),
        }
    }
}

/// The task of one subscription, which ends with it.
struct Follower {
    state: Arc<Mutex<State>>,
    id: u64,
    route: Route,
}

impl Follower {
    async fn run(self, mut lines: mpsc::UnboundedReceiver<Arc<Line>>) {
        let follow = async {
            while let Some(line) = lines.recv().await {
                Box::pin(self.catch_up(line)).await?;
            }
            Result::<()>::Ok(())
        };
        tokio::select! {
            _ = self.route.access.broken() => {}
            _ = self.route.subscriber.broken() => {}
            _ = follow => {}
        }
    }

    async fn catch_up(&self, mut line: Arc<Line>) -> Result<()> {
        let subscriber = &self.route.subscriber;
        let host = (Ref::host(subscriber), grano_ocapn::session_of(subscriber));
        let (pools, host) = self.state.lock().limits_for(host);
        loop {
            self.route.subscriber.ready().await;
            let bytes = notice_bytes(&line.text);
            let room_at_host = host.room.acquire_many(bytes.min(LEAVING_BYTES_PER_HOST) as u32).await;
            let pool = &pools[usize::from(host.overdue_bytes.load(Relaxed) > 0)];
            let room = pool.room.acquire_many(bytes.min(LEAVING_BYTES) as u32).await;
            match self.route.tell(line.number, &line.text) {
                Ok(()) => self.until_gone(bytes, [pool, &host], (room, room_at_host)).await,
                Err(error) if error.kind() == ErrorKind::Overloaded => {
                    // Its peer's other subscribers would be refused too, so only they wait.
                    drop(room);
                    sleep(PATIENCE).await;
                    continue;
                }
                Err(error) => return Err(error),
            }
            let mut state = self.state.lock();
            let Some(next) = line.next.get().cloned() else {
                state.subscriptions.entry(self.id).and_modify(|it| it.awaits = Some(line.number + 1));
                return Ok(());
            };
            line = next;
        }
    }

    /// Waits for a notice to leave the node, and keeps its `room` until it has or is overdue.
    async fn until_gone(&self, bytes: usize, pools: [&Pool; 2], room: impl Send) {
        let doublings = (pools[0].overdue_bytes.load(Relaxed) / OVERDUE_BYTES).min(16);
        if timeout(PATIENCE * (1 << doublings), self.route.subscriber.ready()).await.is_err() {
            pools.iter().for_each(|pool| _ = pool.overdue_bytes.fetch_add(bytes, Relaxed));
            scopeguard::defer!(
                pools.iter().for_each(|pool| _ = pool.overdue_bytes.fetch_sub(bytes, Relaxed))
            );
            drop(room);
            self.route.subscriber.ready().await;
        }
    }
}

impl State {
    fn limits_for(&mut self, host: Host) -> (Arc<[Pool; 2]>, Arc<Pool>) {
        if self.hosts.len() > 2 * self.subscriptions.len() {
            self.hosts.retain(|_, limit| limit.strong_count() > 0);
        }
        let entry = self.hosts.entry(host).or_default();
        let limit = entry.upgrade().unwrap_or_else(|| Arc::new(Pool::new(LEAVING_BYTES_PER_HOST)));
        *entry = Arc::downgrade(&limit);
        (self.pools.clone(), limit)
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        let _dropped_once_unlocked = self.state.lock().subscriptions.remove(&self.id);
    }
}

impl Drop for Line {
    /// In a loop, because a long chain would overflow the stack.
    fn drop(&mut self) {
        let mut next = self.next.take();
        while let Some(mut line) = next.and_then(Arc::into_inner) {
            next = line.next.take();
        }
    }
}
