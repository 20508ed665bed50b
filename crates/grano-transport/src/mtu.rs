//! Finds the largest datagram that a path carries, by trying them as in RFC 8899.

use std::time::Duration;

use grano_vat::Time;

use crate::datagram::BASE_SIZE;

/// Common packet sizes, the likeliest first: Ethernet, jumbo frames, loopback, and tunnels.
const PACKET_SIZES: [usize; 6] = [1500, 9000, 59_000, 1450, 1400, 1340];
const TRIES: u8 = 3;
/// Large datagrams that are lost with none arriving after them, before the path is taken to have shrunk.
const BLACK_HOLE: u8 = 3;
/// A quiet link sends one probe for this many datagrams that a larger size might have merged.
const DATAGRAMS_FOR_PROBE: usize = 32;
const SEARCH_AGAIN: Duration = Duration::from_secs(600);

pub struct Mtu {
    /// The largest datagram known to pass.
    pub size: usize,
    /// The IP and UDP headers.
    overhead: usize,
    too_large: usize,
    tries: u8,
    is_probing: bool,
    /// The bytes of such datagrams since the last probe.
    wanted: usize,
    search_again: Time,
    last_large_arrived: u32,
    large_lost: u8,
}

impl Mtu {
    pub fn new(is_ipv4: bool) -> Self {
        Self {
            size: BASE_SIZE,
            overhead: if is_ipv4 { 28 } else { 48 },
            too_large: usize::MAX,
            tries: 0,
            is_probing: false,
            wanted: 0,
            search_again: Time(0),
            last_large_arrived: 0,
            large_lost: 0,
        }
    }

    /// The size of the probe to send now, if any, after a turn whose `bytes` did not fit one datagram.
    pub fn next_probe(&mut self, now: Time, bytes: usize, is_trickle: bool) -> Option<usize> {
        self.wanted = self.wanted.saturating_add(bytes);
        if self.is_probing || is_trickle && self.wanted < DATAGRAMS_FOR_PROBE * self.size {
            return None;
        } else if now >= self.search_again {
            (self.too_large, self.search_again) = (usize::MAX, now + SEARCH_AGAIN);
        }
        let mut sizes = PACKET_SIZES.iter().map(|packet| packet - self.overhead);
        let size = sizes.find(|&size| self.size < size && size < self.too_large)?;
        (self.is_probing, self.wanted) = (true, 0);
        Some(size)
    }

    pub fn probe_ended(&mut self, size: usize, has_arrived: bool) {
        self.is_probing = false;
        self.tries += 1;
        if has_arrived {
            (self.size, self.tries) = (self.size.max(size), 0);
        } else if self.tries == TRIES {
            (self.too_large, self.tries) = (size, 0);
        }
    }

    pub fn arrived(&mut self, number: u32, size: usize) {
        if size >= self.size && number > self.last_large_arrived {
            (self.last_large_arrived, self.large_lost) = (number, 0);
        }
    }

    pub fn lost(&mut self, number: u32, size: usize) {
        if BASE_SIZE < size && size <= self.size && number > self.last_large_arrived {
            self.large_lost += 1;
            if self.large_lost == BLACK_HOLE {
                self.restart();
            }
        }
    }

    pub fn restart(&mut self) {
        (self.size, self.large_lost, self.search_again) = (BASE_SIZE, 0, Time(0));
    }
}
