//! What the nodes sent, by the counts that the kernel keeps for each namespace.

use std::fs::File;
use std::io::{self, Read, Seek};

use parking_lot::Mutex;
use serde::Serialize;

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Traffic {
    /// Packets of any protocol, bare acknowledgements included. A train that crosses whole is one.
    pub packets: f64,
    pub bytes: f64,
    pub tcp_segments: f64,
    /// A train is one, whether or not it crosses whole.
    pub udp_sends: f64,
    /// Datagrams that arrived at a full socket.
    pub udp_overflows: f64,
}

impl Traffic {
    pub(super) fn plus(self, other: Self) -> Self {
        self.combine(other, |a, b| a + b)
    }

    /// The rates since `earlier`, which was read `seconds` before.
    pub fn per_second(self, earlier: Self, seconds: f64) -> Self {
        self.combine(earlier, |now, then| ((now - then) / seconds * 10.0).round() / 10.0)
    }

    fn combine(self, other: Self, join: impl Fn(f64, f64) -> f64) -> Self {
        Self {
            packets: join(self.packets, other.packets),
            bytes: join(self.bytes, other.bytes),
            tcp_segments: join(self.tcp_segments, other.tcp_segments),
            udp_sends: join(self.udp_sends, other.udp_sends),
            udp_overflows: join(self.udp_overflows, other.udp_overflows),
        }
    }
}

pub struct KernelCounts {
    device: &'static str,
    devices: Table,
    protocols: Table,
}

impl KernelCounts {
    /// The counts of the calling thread's namespace, which it sends through `device`.
    pub fn open(device: &'static str) -> io::Result<Self> {
        Ok(Self { device, devices: Table::open("dev")?, protocols: Table::open("snmp")? })
    }

    pub fn traffic(&self) -> Traffic {
        let ([bytes, packets, ..], text) = (self.transmitted(), self.protocols.read());
        let count = |protocol: &str, name: &str| -> f64 {
            // One line has the names, and the next their values.
            let mut lines = text.lines().filter_map(|line| line.strip_prefix(protocol));
            let column = lines.next().and_then(|names| names.split(' ').position(|other| other == name));
            let value = column.and_then(|column| lines.next()?.split(' ').nth(column)?.parse().ok());
            value.expect("/proc/net/snmp has the standard counts")
        };
        Traffic {
            packets: packets as f64,
            bytes: bytes as f64,
            tcp_segments: count("Tcp:", "OutSegs") + count("Tcp:", "RetransSegs"),
            udp_sends: count("Udp:", "OutDatagrams"),
            udp_overflows: count("Udp:", "RcvbufErrors"),
        }
    }

    /// Packets that the kernel dropped because the device's queue was full.
    pub fn overflowed(&self) -> u64 {
        self.transmitted()[3]
    }

    /// The device's bytes, packets, errors and drops.
    fn transmitted(&self) -> [u64; 4] {
        const RECEIVE_COLUMNS: usize = 8;
        let text = self.devices.read();
        let row =
            text.lines().find_map(|line| line.trim_start().strip_prefix(self.device)?.strip_prefix(':'));
        let mut columns = row.unwrap_or_default().split_whitespace().skip(RECEIVE_COLUMNS);
        [(); 4].map(|()| columns.next().and_then(|n| n.parse().ok()).expect("/proc/net/dev lists the device"))
    }
}

/// A file of `/proc/net`. It goes on describing the namespace in which it was opened.
struct Table(Mutex<File>);

impl Table {
    fn open(name: &str) -> io::Result<Self> {
        Ok(Self(Mutex::new(File::open(format!("/proc/thread-self/net/{name}"))?)))
    }

    fn read(&self) -> String {
        let (mut file, mut text) = (self.0.lock(), String::new());
        file.rewind().and_then(|()| file.read_to_string(&mut text)).expect("an open table is readable");
        text
    }
}
