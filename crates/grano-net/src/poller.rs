//! The kernel's event sources: sockets, a doorbell for other threads, and alarms.

use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::Duration;

use foldhash::HashMap;
use io_uring::types::{BufRingEntry, Fd};
use io_uring::{IoUring, cqueue, opcode, squeue};
use parking_lot::Mutex;
use rustix::event::{EventfdFlags, Timespec, eventfd};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime,
};
use socket2::Socket;

/// Names an event source. Never reused, so a late event cannot reach the wrong connection.
pub(crate) type Token = u64;

/// The doorbell and the timers' alarm. They only end a wait, so nothing needs to tell them apart.
pub(crate) const WAKE: Token = 0;
pub(crate) const LISTENER: Token = 1;
pub(crate) const FIRST_CONNECTION: Token = 2;

const ZERO: Timespec = Timespec { tv_sec: 0, tv_nsec: 0 };
const BUFFERS: u16 = 256;
const BUFFER_SIZE: usize = 16 * 1024;
/// Set in the user data of a send, and of a poll. That of a receive is the bare token.
const SEND: u64 = 1 << 63;
const POLL: u64 = 1 << 62;

#[derive(Clone, Copy)]
pub(crate) struct Event {
    pub(crate) token: Token,
    pub(crate) hung_up: bool,
}

/// A worker's buffer for one wait's events.
pub(crate) struct Events(Vec<Event>);

impl Events {
    pub(crate) fn new() -> Self {
        Self(Vec::new())
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = Event> {
        self.0.iter().copied()
    }
}

#[repr(C, align(4096))]
struct BufferRing([BufRingEntry; BUFFERS as usize]);

struct Channel {
    socket: Arc<Socket>,
    received: Vec<u8>,
    /// The error that ended it, or 0 for the end of the stream.
    ended: Option<i32>,
    sending: Vec<u8>,
    has_sent: bool,
    writer_waits: bool,
    released: bool,
}

struct State {
    channels: HashMap<Token, Channel>,
    ring: Box<BufferRing>,
    buffers: Vec<u8>,
    tail: u16,
    unsubmitted: bool,
}

/// One io_uring that all workers share: multishot receives into provided buffers, and batched sends.
pub(crate) struct Poller {
    ring: IoUring,
    doorbell: OwnedFd,
    /// Also guards both queues.
    state: Mutex<State>,
}

impl State {
    fn provide(&mut self, id: u16) {
        let entry = &mut self.ring.0[usize::from(self.tail % BUFFERS)];
        entry.set_addr(self.buffers[usize::from(id) * BUFFER_SIZE..].as_mut_ptr() as u64);
        entry.set_len(BUFFER_SIZE as u32);
        entry.set_bid(id);
        self.tail = self.tail.wrapping_add(1);
        // SAFETY: the tail lies in the ring's first entry, and the kernel only reads it.
        let tail = unsafe { AtomicU16::from_ptr(BufRingEntry::tail(self.ring.0.as_mut_ptr()).cast_mut()) };
        tail.store(self.tail, Ordering::Release);
    }
}

impl Poller {
    pub(crate) fn new() -> io::Result<Self> {
        let ring = IoUring::builder().setup_coop_taskrun().setup_taskrun_flag().build(4096)?;
        // SAFETY: the entries are plain integers.
        let entries = Box::new(unsafe { std::mem::zeroed() });
        let buffers = vec![0; usize::from(BUFFERS) * BUFFER_SIZE];
        let mut state =
            State { channels: HashMap::default(), ring: entries, buffers, tail: 0, unsubmitted: false };
        // SAFETY: the entries and their buffers are dropped after the ring.
        unsafe {
            ring.submitter().register_buf_ring_with_flags(state.ring.0.as_ptr() as u64, BUFFERS, 0, 0)
        }?;
        (0..BUFFERS).for_each(|id| state.provide(id));
        let doorbell = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        let poller = Self { ring, doorbell, state: Mutex::new(state) };
        poller.watch_reads(&poller.doorbell, WAKE)?;
        Ok(poller)
    }

    fn push(&self, state: &mut State, entry: squeue::Entry) {
        state.unsubmitted = true;
        // SAFETY: `state` proves that the queue is ours, and it owns whatever the entry points to.
        while unsafe { self.ring.submission_shared().push(&entry) }.is_err() {
            let _ = self.ring.submit();
        }
    }

    fn start_poll(&self, state: &mut State, fd: i32, token: Token) {
        let poll = opcode::PollAdd::new(Fd(fd), libc::POLLIN as u32).multi(true);
        self.push(state, poll.build().user_data(POLL | (fd as u64) << 8 | token));
    }

    fn start_receive(&self, state: &mut State, token: Token) {
        let fd = Fd(state.channels[&token].socket.as_raw_fd());
        self.push(state, opcode::RecvMulti::new(fd, 0).build().user_data(token));
    }

    fn start_send(&self, state: &mut State, token: Token) {
        let Channel { socket, sending, .. } = &state.channels[&token];
        let send = opcode::Send::new(Fd(socket.as_raw_fd()), sending.as_ptr(), sending.len() as u32);
        self.push(state, send.flags(libc::MSG_NOSIGNAL).build().user_data(SEND | token));
    }

    pub(crate) fn watch_reads(&self, source: impl AsFd, token: Token) -> io::Result<()> {
        self.start_poll(&mut self.state.lock(), source.as_fd().as_raw_fd(), token);
        Ok(())
    }

    pub(crate) fn watch(&self, socket: &Arc<Socket>, token: Token) -> io::Result<()> {
        let (received, ended, sending, has_sent, writer_waits, released) = Default::default();
        let channel =
            Channel { socket: socket.clone(), received, ended, sending, has_sent, writer_waits, released };
        let mut state = self.state.lock();
        state.channels.insert(token, channel);
        self.start_receive(&mut state, token);
        drop(state);
        self.requeue(socket, token)?;
        self.ring();
        Ok(())
    }

    pub(crate) fn release(&self, token: Token) {
        let channels = &mut self.state.lock().channels;
        let Some(channel) = channels.get_mut(&token) else { return };
        let _ = channel.socket.shutdown(std::net::Shutdown::Both);
        channel.released = true;
        if channel.sending.is_empty() && channel.ended.is_some() {
            channels.remove(&token);
        }
    }

    /// Reports a socket again, behind the others that are ready.
    pub(crate) fn requeue(&self, _socket: &Socket, token: Token) -> io::Result<()> {
        self.push(&mut self.state.lock(), opcode::Nop::new().build().user_data(POLL | SEND | token));
        Ok(())
    }

    pub(crate) fn read(&self, token: Token, into: &mut [u8]) -> io::Result<usize> {
        let mut state = self.state.lock();
        let channel = state.channels.get_mut(&token).ok_or(io::ErrorKind::WouldBlock)?;
        let length = channel.received.len().min(into.len());
        into[..length].copy_from_slice(channel.received.drain(..length).as_slice());
        match (length, channel.ended) {
            (0, None) => Err(io::ErrorKind::WouldBlock.into()),
            (0, Some(code @ 1..)) => Err(io::Error::from_raw_os_error(code)),
            _ => Ok(length),
        }
    }

    /// Takes all of `pieces`, unless an earlier send has not completed.
    pub(crate) fn write(&self, token: Token, pieces: &[io::IoSlice<'_>]) -> io::Result<usize> {
        let mut state = self.state.lock();
        let channel = state.channels.get_mut(&token).ok_or(io::ErrorKind::WouldBlock)?;
        if !channel.sending.is_empty() {
            channel.writer_waits = true;
            return Err(io::ErrorKind::WouldBlock.into());
        }
        pieces.iter().for_each(|piece| channel.sending.extend_from_slice(piece));
        let length = channel.sending.len();
        self.start_send(&mut state, token);
        Ok(length)
    }

    pub(crate) fn has_sent(&self, token: Token) -> bool {
        self.state.lock().channels.get(&token).is_some_and(|channel| channel.has_sent)
    }

    /// Ends one wait, now or the next.
    pub(crate) fn ring(&self) {
        rustix::io::write(&self.doorbell, &1u64.to_ne_bytes()).expect("the doorbell is an open eventfd");
    }

    /// Hands the queued sends to the kernel, in one call.
    pub(crate) fn submit(&self) {
        if std::mem::take(&mut self.state.lock().unsubmitted) {
            let _ = self.ring.submit();
        }
    }

    pub(crate) fn wait(&self, events: &mut Events, block: bool) {
        events.0.clear();
        self.submit();
        self.reap(events);
        if events.0.is_empty() {
            self.submit();
            // SAFETY: this passes no argument. The flag runs the kernel's deferred work.
            let _ = unsafe { self.ring.submitter().enter::<()>(0, block.into(), 1, None) };
            self.reap(events);
        }
    }

    fn reap(&self, events: &mut Events) {
        let state = &mut *self.state.lock();
        // SAFETY: the lock makes the queue ours.
        for entry in unsafe { self.ring.completion_shared() } {
            let (data, result, more) = (entry.user_data(), entry.result(), cqueue::more(entry.flags()));
            let token = data & !(SEND | POLL);
            let event = match data & (SEND | POLL) {
                0 => self.received(state, token, &entry),
                SEND => self.sent(state, token, result),
                POLL => {
                    if !more && result != -libc::EBADF {
                        self.start_poll(state, (token >> 8) as i32, token & 0xff);
                    }
                    Some(token & 0xff)
                }
                _ => Some(token),
            };
            let channel = state.channels.get(&token);
            let hung_up = channel.is_some_and(|channel| channel.ended.is_some());
            if hung_up && channel.is_some_and(|channel| channel.released && channel.sending.is_empty()) {
                state.channels.remove(&token);
            }
            events.0.extend(event.map(|token| Event { token, hung_up }));
        }
    }

    fn received(&self, state: &mut State, token: Token, entry: &cqueue::Entry) -> Option<Token> {
        let (channel, result) = (state.channels.get_mut(&token)?, entry.result());
        let ended = result <= 0 && result != -libc::ENOBUFS && result != -libc::ECANCELED;
        channel.ended = ended.then_some(-result);
        if let Some(id) = cqueue::buffer_select(entry.flags()) {
            let bytes = &state.buffers[usize::from(id) * BUFFER_SIZE..][..result.max(0) as usize];
            channel.received.extend_from_slice(bytes);
            state.provide(id);
        }
        if !ended && !cqueue::more(entry.flags()) {
            self.start_receive(state, token);
        }
        Some(token)
    }

    fn sent(&self, state: &mut State, token: Token, result: i32) -> Option<Token> {
        let channel = state.channels.get_mut(&token)?;
        // A failure also ends the receive, which reports it.
        channel.sending.drain(..usize::try_from(result).unwrap_or(channel.sending.len()));
        channel.has_sent |= result > 0;
        if channel.sending.is_empty() {
            return std::mem::take(&mut channel.writer_waits).then_some(token);
        }
        self.start_send(state, token);
        None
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
