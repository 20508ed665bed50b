//! A NAT in front of one node. It translates UDP ports, and forwards those that the node listens on.

use std::collections::HashMap;
use std::ops::Range;

use super::packet::Ports;

/// Below the ports that Linux gives to sockets, so that none is also one of the node's own.
const MAPPED_PORTS: Range<u16> = 10_000..32_000;

/// A node, and its port.
type Remote = (usize, u16);

#[derive(Default)]
pub struct Translator {
    /// Mappings last until this changes.
    epoch: u64,
    ports_used: usize,
    /// For each of the node's ports and each remote one, the port that the remote sees.
    outer: HashMap<(u16, Remote), u16>,
    inner: HashMap<(u16, Remote), u16>,
}

impl Translator {
    pub fn advance(&mut self, epoch: u64) {
        if epoch > self.epoch {
            *self = Self { epoch, ports_used: self.ports_used, ..Self::default() };
        }
    }

    pub fn outbound(&mut self, to: usize, ports: Ports) -> Ports {
        let remote = (to, ports.destination);
        let source = *self.outer.entry((ports.source, remote)).or_insert_with(|| {
            self.ports_used += 1;
            let fresh = MAPPED_PORTS.start + (self.ports_used % MAPPED_PORTS.len()) as u16;
            self.inner.insert((fresh, remote), ports.source);
            fresh
        });
        Ports { source, ..ports }
    }

    /// `None` for a mapping that was forgotten, or made for another remote.
    pub fn inbound(&mut self, from: usize, ports: Ports) -> Option<Ports> {
        let remote = (from, ports.source);
        if MAPPED_PORTS.contains(&ports.destination) {
            return Some(Ports { destination: *self.inner.get(&(ports.destination, remote))?, ..ports });
        }
        // Answers to a forwarded port come from that port.
        self.outer.insert((ports.destination, remote), ports.destination);
        Some(ports)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mapping_serves_one_remote_for_one_epoch() {
        let mut nat = Translator::default();
        let send =
            |nat: &mut Translator| nat.outbound(1, Ports { source: 40_000, destination: 50_000 }).source;
        let receive = |nat: &mut Translator, from, destination| {
            nat.inbound(from, Ports { source: 50_000, destination }).map(|ports| ports.destination)
        };
        let first = send(&mut nat);
        assert!(first != 40_000 && send(&mut nat) == first);
        assert_eq!([receive(&mut nat, 1, first), receive(&mut nat, 2, first)], [Some(40_000), None]);
        nat.advance(1);
        let second = send(&mut nat);
        assert_eq!([receive(&mut nat, 1, first), receive(&mut nat, 1, second)], [None, Some(40_000)]);
        assert_eq!(receive(&mut nat, 1, 40_000), Some(40_000));
        assert_eq!(send(&mut nat), 40_000);
    }
}
