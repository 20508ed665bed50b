//! The kernel's event sources: sockets, a doorbell for other threads, and alarms.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::time::Duration;

use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::event::{EventfdFlags, Timespec, eventfd};
use rustix::io::Errno;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime,
};

/// Names an event source. Never reused, so a late event cannot reach the wrong connection.
pub(crate) type Token = u64;

/// The doorbell and the timers' alarm. They only end a wait, so nothing needs to tell them apart.
pub(crate) const WAKE: Token = 0;
pub(crate) const LISTENER: Token = 1;
pub(crate) const FIRST_CONNECTION: Token = 2;

const ZERO: Timespec = Timespec { tv_sec: 0, tv_nsec: 0 };
const READ: EventFlags = EventFlags::IN.union(EventFlags::ET);
const READ_WRITE: EventFlags = READ.union(EventFlags::OUT).union(EventFlags::RDHUP);

#[derive(Clone, Copy)]
pub(crate) struct Event {
    pub(crate) token: Token,
    /// The other end has closed or failed, so reading must go on until it says how.
    pub(crate) hung_up: bool,
}

/// A worker's buffer for one wait's events.
pub(crate) struct Events {
    buffer: [epoll::Event; 64],
    len: usize,
    limit: usize,
}

impl Events {
    pub(crate) fn new() -> Self {
        Self {
            buffer: [epoll::Event { flags: EventFlags::empty(), data: EventData::new_u64(WAKE) }; 64],
            len: 0,
            limit: 64,
        }
    }

    /// From now on, leaves all but one ready socket to the other workers.
    pub(crate) fn take_few(&mut self) {
        self.limit = 1;
    }

    pub(crate) fn take_all(&mut self) {
        self.limit = self.buffer.len();
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub(crate) fn any_sockets(&self) -> bool {
        self.iter().any(|event| event.token >= FIRST_CONNECTION)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = Event> {
        self.buffer[..self.len].iter().map(|&epoll::Event { flags, data, .. }| Event {
            token: data.u64(),
            hung_up: flags.intersects(EventFlags::RDHUP | EventFlags::HUP | EventFlags::ERR),
        })
    }
}

/// One edge-triggered epoll set that all workers share.
pub(crate) struct Poller {
    epoll: OwnedFd,
    doorbell: OwnedFd,
}

impl Poller {
    pub(crate) fn new() -> io::Result<Self> {
        let poller = Self {
            epoll: epoll::create(epoll::CreateFlags::CLOEXEC)?,
            doorbell: eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?,
        };
        poller.watch_reads(&poller.doorbell, WAKE)?;
        Ok(poller)
    }

    pub(crate) fn watch_reads(&self, source: impl AsFd, token: Token) -> io::Result<()> {
        Ok(epoll::add(&self.epoll, source, EventData::new_u64(token), READ)?)
    }

    pub(crate) fn watch(&self, socket: impl AsFd, token: Token) -> io::Result<()> {
        Ok(epoll::add(&self.epoll, socket, EventData::new_u64(token), READ_WRITE)?)
    }

    /// Reports a socket again if it is still ready, behind the others that are.
    pub(crate) fn requeue(&self, socket: impl AsFd, token: Token) -> io::Result<()> {
        Ok(epoll::modify(&self.epoll, socket, EventData::new_u64(token), READ_WRITE)?)
    }

    /// Ends one wait, now or the next.
    pub(crate) fn ring(&self) {
        // Every write is an edge, so the counter is never read. It cannot overflow in a node's life.
        rustix::io::write(&self.doorbell, &1u64.to_ne_bytes()).expect("the doorbell is an open eventfd");
    }

    pub(crate) fn wait(&self, events: &mut Events, block: bool) {
        events.len =
            match epoll::wait(&self.epoll, &mut events.buffer[..events.limit], (!block).then_some(&ZERO)) {
                Ok(len) => len,
                Err(Errno::INTR) => 0,
                Err(error) => panic!("waiting on an open epoll set failed: {error}"),
            }
    }
}

/// A one-shot kernel timer. Unlike a wait's timeout it is precise, costs nothing on waits that end
/// early, and can be moved by any thread without waking the one that waits.
pub(crate) struct Alarm(OwnedFd);

impl Alarm {
    pub(crate) fn new() -> io::Result<Self> {
        Ok(Self(timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?))
    }

    pub(crate) fn set(&self, after: Duration) {
        // Zero would clear it.
        let after = after.clamp(Duration::from_nanos(1), Duration::from_secs(3600));
        self.program(Timespec { tv_sec: after.as_secs() as _, tv_nsec: after.subsec_nanos() as _ });
    }

    pub(crate) fn clear(&self) {
        self.program(ZERO);
    }

    fn program(&self, it_value: Timespec) {
        timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &Itimerspec { it_interval: ZERO, it_value })
            .expect("the alarm is an open timerfd");
    }

    /// Blocks until the alarm goes off.
    pub(crate) fn wait(&self) {
        rustix::io::retry_on_intr(|| rustix::io::read(&self.0, &mut [0; 8]))
            .expect("the alarm is an open timerfd");
    }
}

impl AsFd for Alarm {
    fn as_fd(&self) -> std::os::fd::BorrowedFd<'_> {
        self.0.as_fd()
    }
}
