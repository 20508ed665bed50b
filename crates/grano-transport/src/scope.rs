//! Where a node can be reached from.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use grano_vat::Reach;

/// Why a node that has given no usable hint cannot be dialled.
pub const NO_ADDRESS: &str = "it has no address. If it only dials out, as a browser or a script does, it needs a relay for its objects to work beyond the nodes that it has dialled";

/// How far away an address can be reached from, nearest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Scope {
    Loopback,
    LinkLocal,
    Private,
    Public,
}

/// Why an address that the dial policy allows is not dialled.
pub const TOO_FAR_INSIDE: &str = "it is further inside than whoever named it";

impl Scope {
    /// What it takes to get to `ip`, and what a connection from there shows.
    pub fn reach(ip: IpAddr) -> Reach {
        match Self::of(ip) {
            Some(Self::Loopback) => Reach::Loopback,
            Some(Self::LinkLocal | Self::Private) => Reach::Private,
            Some(Self::Public) | None => Reach::Public,
        }
    }

    /// `None` if the address does not name one machine.
    pub fn of(ip: IpAddr) -> Option<Self> {
        match ip {
            IpAddr::V4(ip) => Self::of_v4(ip),
            IpAddr::V6(ip) => Self::of_v6(ip),
        }
    }

    fn of_v4(ip: Ipv4Addr) -> Option<Self> {
        Some(match ip.octets() {
            [0, ..] | [224..=255, ..] => return None,
            [127, ..] => Self::Loopback,
            [169, 254, ..] => Self::LinkLocal,
            [10, ..] | [172, 16..=31, ..] | [192, 168, ..] => Self::Private,
            // Carrier-grade NAT, protocol assignments and benchmarking: none is routed on the internet.
            [100, 64..=127, ..] | [192, 0, 0, _] | [198, 18..=19, ..] => Self::Private,
            _ => Self::Public,
        })
    }

    fn of_v6(ip: Ipv6Addr) -> Option<Self> {
        let embedded = |high: u16, low: u16| Self::of_v4((u32::from(high) << 16 | u32::from(low)).into());
        match ip.segments() {
            [0, 0, 0, 0, 0, 0, 0, 1] => Some(Self::Loopback),
            // Mapped, NAT64 and 6to4 addresses lead to the IPv4 address inside them.
            [0, 0, 0, 0, 0, 0xffff, high, low]
            | [0x64, 0xff9b, 0, 0, 0, 0, high, low]
            | [0x2002, high, low, ..] => embedded(high, low),
            [0x2000..=0x3fff, ..] => Some(Self::Public),
            [0xfe80..=0xfebf, ..] => Some(Self::LinkLocal),
            [0, ..] | [0xff00..=0xffff, ..] => None,
            _ => Some(Self::Private),
        }
    }
}
