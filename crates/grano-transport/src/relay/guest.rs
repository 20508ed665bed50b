//! A node that a relay carries, and its paths to other nodes.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::sync::Weak;
use std::time::Duration;

use foldhash::HashMap;
use grano_vat::{Gates, LinkId, Peer, Time};

use super::limits::{Bucket, Limits, time_for};
use crate::socket::Address;
use crate::target::Label;

/// A small datagram costs the relay nearly as much as a large one.
const LEAST_CHARGE: usize = 256;
/// So long's worth of the quota may pass at once.
const BURST: Duration = Duration::from_secs(1);
/// What may wait for the quota each way. That is two of the largest datagrams.
const WAITING_BYTES: usize = 128 << 10;
const LONGEST_WAIT: Duration = Duration::from_secs(1);
const DIAL_BURST: Duration = Duration::from_secs(10);
/// A proxy's pages can have 1,000 of 1,024 paths, and leave the rest to nodes.
const HOSTS_OF_PROXY: u32 = 64;

/// The right by which a guest is attached.
pub struct Pass {
    /// Names the ticket, whose guests are counted together.
    pub ticket: String,
    pub limits: Limits,
    /// Nothing is forwarded once one of these has closed.
    pub gates: Gates,
    /// The tenant that minted the ticket.
    pub host: Weak<Peer>,
}

#[derive(Clone, Copy)]
pub enum Direction {
    ToGuest,
    FromGuest,
}

pub struct Guest {
    pub link: LinkId,
    /// Where that link's connection last proved it to be.
    pub address: Option<Address>,
    /// The last link on which it was found by [`super::Switchboard::is_located`].
    pub located_on: Option<LinkId>,
    /// Each with when it runs out. A pass is renewed while its link and its host last.
    pub passes: Vec<(Pass, Time)>,
    bytes: [Bucket; 2],
    dials: Bucket,
    paths: u32,
    paths_by_host: HashMap<IpAddr, u32>,
    /// Paths that others have begun, oldest first. Those that have not been proved since make room for new ones.
    pub newcomers: VecDeque<Label>,
}

impl Guest {
    pub fn new(link: LinkId) -> Self {
        let (address, passes, bytes, dials, paths, paths_by_host, newcomers) = Default::default();
        Self { link, address, located_on: None, passes, bytes, dials, paths, paths_by_host, newcomers }
    }

    /// There are none once its tickets have been revoked.
    pub fn limits(&self, now: Time) -> Option<Limits> {
        self.passes.iter().find(|(pass, _)| pass.gates.failure(now).is_none()).map(|(pass, _)| pass.limits)
    }

    /// Nor does a ticket carry a datagram while its ledger lacks its lease, since a keeper may have revoked it.
    pub fn limits_to_carry(&self, now: Time) -> Option<Limits> {
        let stands = |gates: &Gates| !gates.awaits_lease(now) && gates.failure(now).is_none();
        self.passes.iter().find(|(pass, _)| stands(&pass.gates)).map(|(pass, _)| pass.limits)
    }

    /// Counts a datagram against the quota, and returns how long it must wait. One that would wait too long is refused.
    pub fn charge(
        &mut self,
        now: Time,
        limits: Limits,
        direction: Direction,
        bytes: usize,
        may_wait: bool,
    ) -> Option<Duration> {
        let rate = limits.bytes_per_second;
        let longest_wait =
            if may_wait { time_for(WAITING_BYTES, rate).min(LONGEST_WAIT) } else { Duration::ZERO };
        let ahead =
            self.bytes[direction as usize].take(now, bytes.max(LEAST_CHARGE), rate, BURST + longest_wait)?;
        Some(ahead.saturating_sub(BURST))
    }

    pub fn may_dial(&mut self, now: Time, limits: Limits) -> bool {
        self.dials.take(now, 1, limits.dials_per_second, DIAL_BURST).is_some()
    }

    /// A host that dials in gets another path only while it has fewer than are still free. It comes with
    /// whether it is a proxy, which stands for many.
    pub fn has_room(&self, limits: Limits, dialler: Option<(IpAddr, bool)>) -> bool {
        let held = dialler.map_or(0, |(host, is_proxy)| {
            self.paths_by_host.get(&host).unwrap_or(&0) / if is_proxy { HOSTS_OF_PROXY } else { 1 }
        });
        held < limits.paths.get().saturating_sub(self.paths)
    }

    pub fn add_path(&mut self, host: IpAddr) {
        self.paths += 1;
        *self.paths_by_host.entry(host).or_default() += 1;
    }

    pub fn remove_path(&mut self, host: IpAddr) {
        self.paths -= 1;
        let held = self.paths_by_host.remove(&host).expect("the path was counted") - 1;
        self.paths_by_host.extend((held > 0).then_some((host, held)));
    }
}
