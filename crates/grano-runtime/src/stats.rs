//! Counters of what the driver has done.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use grano_transport::{Census, PacketCause, Totals};

use crate::toll::Toll;

#[derive(Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    pub(crate) fn add(&self, amount: usize) {
        self.0.fetch_add(amount as u64, Relaxed);
    }

    pub(crate) fn set(&self, value: usize) {
        self.0.store(value as u64, Relaxed);
    }

    pub(crate) fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

macro_rules! counters {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// What a node's driver has done since it started.
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
        #[non_exhaustive]
        pub struct NetStats {
            $($(#[$doc])* pub $name: u64,)*
            sealed: Census<u64>,
        }

        #[derive(Default)]
        pub(crate) struct Counters {
            pub(crate) toll: Toll,
            $(pub(crate) $name: Counter,)*
            /// The transport's own count.
            pub(crate) sealed: Census<Counter>,
        }

        impl NetStats {
            /// Adds another worker's.
            pub(crate) fn plus(self, other: NetStats) -> NetStats {
                let sealed = std::array::from_fn(|cause| self.sealed[cause] + other.sealed[cause]);
                NetStats { $($name: self.$name + other.$name,)* sealed }
            }
        }

        impl Counters {
            pub(crate) fn snapshot(&self) -> NetStats {
                NetStats { $($name: self.$name.get(),)* sealed: self.sealed.each_ref().map(Counter::get) }
            }
        }
    };
}

impl NetStats {
    /// The part of [`packets_sent`](Self::packets_sent) that has this cause.
    pub fn packets_sent_for(&self, cause: PacketCause) -> u64 {
        match cause {
            PacketCause::Connection => self.packets_sent.saturating_sub(self.sealed.iter().sum()),
            _ => self.sealed[cause as usize],
        }
    }
}

counters! {
    /// Connections that are open now, and those over TCP that are being set up.
    connections,
    /// Those of them that are over TCP, because datagrams did not get through.
    tcp_connections,
    /// Datagrams sent, and writes to TCP sockets.
    packets_sent,
    /// Datagrams received, and reads from TCP sockets that returned data.
    packets_received,
    /// Bytes written to sockets, encryption included.
    bytes_sent,
    /// Bytes read from sockets, encryption included.
    bytes_received,
    /// Datagrams that were lost on the way, outages apart.
    packets_lost,
    /// Datagrams of parity, from which a lost one can be rebuilt.
    repeats,
    /// Tenths of a second in which the node had more packets than it could carry, and told others so.
    ticks_behind,
    /// Outgoing connections started.
    dials,
    /// Connections, either way, that came to carry a link.
    handshakes,
    /// Connections, either way, that failed before they carried a link.
    handshakes_failed,
    /// Addresses that the dial policy refused.
    hints_refused,
    /// Nodes for which this one is a relay now.
    relay_guests,
    /// Bytes that it has forwarded for them.
    relay_bytes,
    /// Datagrams that it has not forwarded, as for a quota or a revoked ticket.
    relay_drops,
    /// Times that a worker slept for want of work.
    wakeups,
    /// Times that a slow method made another thread take the sockets over.
    takeovers,
    /// Times that a link was given to a further worker, because another was nearly full or it is one of a crowd's.
    links_moved,
}

impl Counters {
    /// Takes over a transport's totals, of which `reported` has been counted already.
    pub(crate) fn report(&self, new: Totals, reported: &mut Totals, tcp_connections: usize) {
        self.connections.set(new.connections + tcp_connections);
        self.tcp_connections.set(tcp_connections);
        let old = std::mem::replace(reported, new);
        if new != old {
            self.dials.add((new.dials - old.dials) as usize);
            self.handshakes.add((new.handshakes - old.handshakes) as usize);
            self.handshakes_failed.add((new.handshakes_failed - old.handshakes_failed) as usize);
            self.packets_lost.set(new.lost as usize);
            self.repeats.set(new.sent[PacketCause::Parity as usize] as usize);
            self.sealed.iter().zip(new.sent).for_each(|(counter, sent)| counter.set(sent as usize));
        }
    }

    pub(crate) fn sent(&self, packets: usize, bytes: usize) {
        self.packets_sent.add(packets);
        self.bytes_sent.add(bytes);
        self.toll.pay(packets);
    }

    pub(crate) fn received(&self, packets: usize, bytes: usize) {
        self.packets_received.add(packets);
        self.bytes_received.add(bytes);
        self.toll.pay(packets);
    }
}
