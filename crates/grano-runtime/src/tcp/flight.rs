//! What a connection has sent and the other end has yet to acknowledge.
//!
//! The kernel would fill any queue on the path, and stamps and echoes wait there too. So behind a queue a connection
//! gives its socket no more than the path has lately carried.

use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use socket2::Socket;

use super::pauses::Pauses;
use crate::socket;

/// A shorter queue is left to the kernel.
const QUEUE: Duration = Duration::from_millis(200);
/// Batches go whole, so on the slowest paths a real queue is a second or two longer.
const LONGEST_QUEUE: Duration = Duration::from_millis(700);
/// With fewer segments in flight, a delayed acknowledgement could hold the connection up.
const LEAST_SEGMENTS: u32 = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Empty,
    InUse,
    Queueing,
    Full,
}

pub(super) struct Flight {
    state: State,
    /// The bytes acknowledged in all, those of about the last round trip and [`LONGEST_QUEUE`], and when they were counted.
    acknowledged: u64,
    recent: f32,
    counted: Instant,
    /// How many bytes it may have behind a queue.
    room: f32,
    /// Since when the kernel has been retrying in vain.
    pub(super) retrying_since: Option<Instant>,
    pauses: Pauses,
}

impl Default for Flight {
    fn default() -> Self {
        Self {
            state: State::InUse,
            acknowledged: 0,
            recent: 0.0,
            room: 0.0,
            counted: Instant::now(),
            retrying_since: None,
            pauses: Pauses::new(Instant::now()),
        }
    }
}

impl Flight {
    /// Whether the socket may be given more.
    pub(super) fn admit(&mut self, socket: &Socket) -> bool {
        match self.state {
            State::Empty | State::InUse => self.state = State::InUse,
            State::Queueing | State::Full => _ = self.look(socket, Instant::now()),
        }
        self.state != State::Full
    }

    /// The most to take from the link at once. A socket takes anything that its window has room for.
    pub(super) fn largest_portion(&self) -> usize {
        match self.state {
            State::Empty | State::InUse => (self.acknowledged / 4).try_into().unwrap_or(usize::MAX),
            State::Queueing | State::Full => self.room as usize / 4,
        }
    }

    /// Returns whether output may have been held back and can go now, which the socket does not report.
    pub(super) fn tick(&mut self, socket: &Socket, now: Instant) -> bool {
        let was_full = self.state == State::Full;
        if self.state != State::Empty && self.look(socket, now) && !was_full {
            self.state = State::Empty;
        }
        was_full && self.state != State::Full
    }

    /// Returns whether there is nothing to watch until the next write.
    fn look(&mut self, socket: &Socket, now: Instant) -> bool {
        let info = tcp_info(socket);
        let is_retrying = info.tcpi_retransmits > 0 || info.tcpi_probes > 0;
        self.retrying_since = is_retrying.then(|| self.retrying_since.unwrap_or(now));

        let least = Duration::from_micros(info.tcpi_min_rtt.into());
        let kept = (-(now - self.counted).div_duration_f32(least + LONGEST_QUEUE)).exp();
        self.recent = self.recent * kept + info.tcpi_bytes_acked.saturating_sub(self.acknowledged) as f32;
        (self.acknowledged, self.counted) = (info.tcpi_bytes_acked, now);

        let queue = Duration::from_micros(info.tcpi_rtt.into()).saturating_sub(least);
        // Acknowledgements that come in clumps overstate what was lately carried, and the more so the longer the queue.
        self.room = self.recent * (least + LONGEST_QUEUE).div_duration_f32(least + queue.max(LONGEST_QUEUE));
        let segments = info.tcpi_unacked + info.tcpi_notsent_bytes.div_ceil(info.tcpi_snd_mss.max(1));
        let is_full = segments >= LEAST_SEGMENTS && segments as f32 * info.tcpi_snd_mss as f32 > self.room;
        self.state = match (queue > QUEUE || is_retrying, is_full) {
            (false, _) => State::InUse,
            (true, false) => State::Queueing,
            (true, true) => State::Full,
        };
        if self.pauses.note(now, info.tcpi_notsent_bytes > 0 || self.state != State::InUse) && grano_vat::spin::knob!("K_BBR", 1) == 1 {
            socket::restart_bbr(socket);
        }
        segments == 0 && self.state == State::InUse
    }
}

fn tcp_info(socket: &Socket) -> libc::tcp_info {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: it is all integers, and the kernel writes at most `length` bytes. The rest stay zero.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (level, name) = (libc::IPPROTO_TCP, libc::TCP_INFO);
        libc::getsockopt(socket.as_raw_fd(), level, name, (&raw mut info).cast(), &mut length);
        info
    }
}
