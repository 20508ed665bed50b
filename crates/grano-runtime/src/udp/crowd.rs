//! Sockets of their own for heavy senders, while a shared one cannot hold what arrives.
//!
//! A full socket drops everyone's datagrams alike, and its queue is too short for senders to see. The kernel gives
//! a connected socket all that its one sender sends to the port. So that sender fills only its own buffer, and
//! sees a queue as the sockets are read in turn.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use grano_vat::Time;
use mio::{Registry, Token};
use socket2::Socket;

use super::bound::{Bound, Inbox};
use crate::port::FIRST_CROWD_TOKEN;
use crate::socket::{self, BUFFER_BYTES};

const MAX_SOCKETS: usize = 16_384;
/// Room for a few of the largest datagrams, and what a crowd is given before that is too much.
const AMPLE_BUFFER: usize = 192 << 10;
const CROWD_BYTES: usize = 64 << 20;
/// A node that never catches up cuts all the buffers to what it reads in a period, since heartbeats wait in them too. The
/// kernel doubles that, and takes one datagram of any size.
const LEAST_BUFFER: usize = 16 << 10;
/// A member that had no more than this when it was last read goes ahead of the others.
const LIGHT_BYTES: usize = 16 << 10;
/// What a read of empty datagrams counts as.
const LEAST_READ: usize = 1 << 10;
/// A member keeps its turn until this much has been read, so that small datagrams get as much as large ones.
const VISIT_BYTES: usize = 128 << 10;
/// A sender is heavy once so much has come in large datagrams, within the period. A light one's may be padded, and the
/// kernel compares each datagram for the shared socket with every socket here.
const HEAVY_BYTES: usize = 16 << 10;
const HEAVY_PERIOD: Duration = Duration::from_secs(1);
/// How long the sockets stay after the node last fell behind, and how long an unused one stays.
const CALM: Duration = Duration::from_secs(5);
/// The pause after a socket could not be made.
const RETRY: Duration = Duration::from_secs(1);

/// Later sockets get less, since each sender waits for all the others' buffers to be read.
fn buffer_bytes(nth: usize) -> usize {
    (BUFFER_BYTES / nth).max(AMPLE_BUFFER).min(CROWD_BYTES / nth)
}

struct Member {
    bound: Bound,
    sender: SocketAddr,
    /// The shared socket whose port it has.
    shared: usize,
    last_read: Time,
    /// What has been read in its present turn.
    visit: usize,
    is_light: bool,
    /// While the node keeps up.
    buffer: usize,
}

pub(super) struct Crowd {
    members: HashMap<Token, Member>,
    senders: HashSet<(SocketAddr, usize)>,
    /// What others have sent in this period, and when that ends.
    suspects: (HashMap<SocketAddr, usize>, Time),
    /// The members that may have input: the heavy, and the light. A caller who was behind for a moment may have
    /// been taken for a heavy sender, and would stay behind if he waited for all of those.
    ready: [VecDeque<Token>; 2],
    last_token: Token,
    most: usize,
    /// What has been read in this period, unless the node has been seen to catch up.
    read_behind: Option<usize>,
    /// A power of two.
    largest_buffer: usize,
    until: Time,
    next_try: Time,
}

impl Crowd {
    pub(super) fn new() -> Self {
        Self {
            members: HashMap::default(),
            senders: HashSet::default(),
            suspects: Default::default(),
            ready: Default::default(),
            last_token: FIRST_CROWD_TOKEN,
            most: MAX_SOCKETS.min(socket::descriptors() / 4),
            read_behind: None,
            largest_buffer: BUFFER_BYTES,
            until: Time(0),
            next_try: Time(0),
        }
    }

    pub(super) fn fell_behind(&mut self, now: Time) {
        self.until = now + CALM;
    }

    /// Notes `bytes` in large datagrams at a shared socket. Returns whether their sender should get its own.
    pub(super) fn wants(&mut self, now: Time, (sender, shared): (SocketAddr, usize), bytes: usize) -> bool {
        let has_room = (self.next_try..self.until).contains(&now) && self.members.len() < self.most;
        if !has_room || self.senders.contains(&(sender, shared)) {
            return false;
        }
        let sent = self.suspects.0.entry(sender).or_default();
        *sent += bytes;
        *sent >= HEAVY_BYTES
    }

    /// `socket` has the address to which `sender` sends.
    pub(super) fn add(
        &mut self,
        now: Time,
        (sender, shared): (SocketAddr, usize),
        socket: io::Result<Socket>,
        registry: &Registry,
    ) {
        self.last_token.0 += 1;
        let buffer = buffer_bytes(self.members.len() + 1);
        let bound = socket.and_then(|socket| {
            socket.connect(&sender.into())?;
            socket.set_recv_buffer_size(buffer.min(self.largest_buffer))?;
            Bound::new(socket, registry, self.last_token)
        });
        let Ok(bound) = bound else { return self.next_try = now + RETRY };
        self.members.insert(
            self.last_token,
            Member { bound, sender, shared, last_read: now, visit: 0, is_light: true, buffer },
        );
        self.senders.insert((sender, shared));
        self.ready[1].push_back(self.last_token);
    }

    pub(super) fn notice(&mut self, token: Token) {
        if let Some(member) = self.members.get_mut(&token)
            && !std::mem::replace(&mut member.bound.may_have_input, true)
        {
            self.ready[usize::from(member.is_light)].push_back(token);
        }
    }

    pub(super) fn has_input(&self) -> bool {
        self.ready.iter().any(|ready| !ready.is_empty())
    }

    /// Reads the socket whose turn it is. Returns the shared one that it stands in for, and the bytes that came.
    pub(super) fn read(&mut self, now: Time, inbox: &mut Inbox, is_first: bool) -> Option<(usize, usize)> {
        // The first read of each turn keeps the heavy from starving.
        let line = usize::from(self.ready[0].is_empty() || !is_first && !self.ready[1].is_empty());
        let token = self.ready[line].pop_front()?;
        let member = self.members.get_mut(&token).expect("a member with input stays");
        let bytes = member.bound.read(inbox);
        self.read_behind = self.read_behind.map(|read| read + bytes);
        (member.last_read, member.visit) = (now, member.visit + bytes.max(LEAST_READ));
        if member.bound.may_have_input && member.visit < VISIT_BYTES {
            self.ready[line].push_front(token);
        } else {
            member.is_light = std::mem::take(&mut member.visit) <= LIGHT_BYTES;
            self.ready[0].extend(member.bound.may_have_input.then_some(token));
        }
        Some((member.shared, bytes))
    }

    /// Gives up a sender's socket, if it has one.
    pub(super) fn remove(&mut self, sender: SocketAddr, shared: usize) -> Option<Bound> {
        self.senders.remove(&(sender, shared)).then_some(())?;
        let (token, member) =
            self.members.extract_if(|_, it| (it.sender, it.shared) == (sender, shared)).next()?;
        self.ready.iter_mut().for_each(|ready| ready.retain(|it| *it != token));
        Some(member.bound)
    }

    /// Ends a period that has lasted for `length`.
    fn fit_buffers(&mut self, length: Duration) {
        let fitting = match self.read_behind.replace(0) {
            Some(read) => (read as f32 * HEAVY_PERIOD.div_duration_f32(length)) as usize / self.members.len().max(1),
            None => 2 * self.largest_buffer,
        };
        let fitting = fitting.clamp(LEAST_BUFFER, BUFFER_BYTES).next_power_of_two();
        if std::mem::replace(&mut self.largest_buffer, fitting) != fitting {
            for Member { bound, buffer, .. } in self.members.values() {
                let _ = bound.socket.set_recv_buffer_size(fitting.min(*buffer));
            }
        }
    }

    /// Closes the sockets that are needed no more, and sizes the others.
    pub(super) fn tidy(&mut self, now: Time) {
        self.read_behind = self.read_behind.filter(|_| self.has_input());
        if self.suspects.1 <= now {
            self.fit_buffers(now - self.suspects.1 + HEAVY_PERIOD);
            self.suspects = (HashMap::default(), now + HEAVY_PERIOD);
        }
        let is_needless = |it: &Member| !it.bound.may_have_input && now > self.until.min(it.last_read + CALM);
        for (_, member) in self.members.extract_if(|_, member| is_needless(member)) {
            self.senders.remove(&(member.sender, member.shared));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use super::*;

    #[test]
    fn padded_probes_earn_no_socket_and_an_upload_does() {
        let (mut crowd, sender) = (Crowd::new(), (SocketAddr::from(([127, 0, 0, 1], 1)), 0));
        let mut earns = |start: Time, gap| {
            (0..100).map(|count| start + Duration::from_millis(gap) * count).any(|now| {
                crowd.fell_behind(now);
                crowd.tidy(now);
                crowd.wants(now, sender, 1200)
            })
        };
        assert!(!earns(Time(0), 100));
        assert!(earns(Time(0) + Duration::from_secs(10), 10));
    }

    #[test]
    fn small_datagrams_are_read_in_one_visit_and_their_sender_then_goes_first() -> io::Result<()> {
        let (poll, mut crowd, mut inbox) = (mio::Poll::new()?, Crowd::new(), Inbox::default());
        let mut join = |shared| {
            let (sender, socket) = (UdpSocket::bind("127.0.0.1:0")?, UdpSocket::bind("127.0.0.1:0")?);
            sender.connect(socket.local_addr()?)?;
            socket.set_nonblocking(true)?;
            crowd.add(Time(1), (sender.local_addr()?, shared), Ok(socket.into()), poll.registry());
            io::Result::Ok((sender, crowd.last_token))
        };
        let (caller, uploader) = (join(0)?, join(1)?);
        let mut reads = |sends: [(&(UdpSocket, Token), usize, usize); 2]| {
            for ((sender, token), count, size) in sends {
                (0..count).for_each(|_| _ = sender.send(&vec![0; size]).unwrap());
                crowd.notice(*token);
            }
            std::iter::from_fn(|| crowd.read(Time(2), &mut inbox, false)).collect::<Vec<_>>()
        };
        assert_eq!(
            reads([(&caller, 40, 100), (&uploader, 3, 9000)]),
            [(0, 1600), (0, 1600), (0, 800), (1, 27_000)]
        );
        assert_eq!(reads([(&uploader, 1, 9000), (&caller, 1, 100)]), [(0, 100), (1, 9000)]);
        Ok(())
    }
}
