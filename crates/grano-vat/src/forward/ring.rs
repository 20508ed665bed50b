//! Facets on several nodes that each hold the messages of the one before, until the next has room.
//!
//! A forward that waits for another node sends a probe there. If its session's messages are being held, the probe
//! goes on to where that forward waits, and so on. One that comes back has found a ring.
//!
//! So does one that waits for its caller's earlier forwards to start, since those may have to come round behind it.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use event_listener::Event;
use grano_proto::TICK;
use grano_proto::rules::mark;
use grano_wire::{ObjectId, Probe};

use crate::cap::{Cap, Kind};
use crate::mailbox::Sender;
use crate::peer::Peer;
use crate::wait::{either, notify_all, until};

/// A forward that waits, or a flush that waits for forwards. See `forward::ring`.
pub(crate) struct Stuck {
    pub route: Cap,
    pub is_in_ring: AtomicBool,
    pub found: Event,
}

/// Its caller and facet, and its label.
pub(crate) type StuckKey = ((Sender, ObjectId), u64);

/// The most facets in a ring. A probe from outside one would otherwise go round for ever.
const LONGEST_RING: u8 = 64;
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

impl Peer {
    /// Completes if a forward of this lane, which waits for room on `route`, is waiting for itself. So it is if a
    /// local target's message waits behind it.
    pub(super) async fn find_ring(&self, lane: (Sender, ObjectId), route: &Cap) {
        let is_awaited = || self.vat.lock_at(lane.1).host.tenant(self.id).mailbox.is_awaited(lane);
        let ask = |probe| {
            if route.object().is_none() {
                route.pass_probe(probe);
            }
            route.object().is_some() && is_awaited()
        };
        self.keep_asking_for_ring(lane, route, ask).await;
    }

    /// The same for one that waits for the flush of `route`.
    pub(super) async fn find_ring_of_flushes(&self, lane: (Sender, ObjectId), route: &Cap) {
        let ask = |probe| {
            route.pass_probe(probe);
            false
        };
        self.keep_asking_for_ring(lane, route, ask).await;
    }

    /// `ask` sends the probe, or returns that there is a ring.
    async fn keep_asking_for_ring(&self, lane: (Sender, ObjectId), route: &Cap, ask: impl Fn(Probe) -> bool) {
        let (label, stuck, _listed) = self.list_as_stuck(lane, route.clone());
        let ask = async {
            let mut pause = TICK;
            loop {
                self.vat.sleep_until(self.vat.now() + pause).await;
                pause = LONGEST_PAUSE.min(2 * pause);
                if ask(Probe { label, hops: 0 }) {
                    return;
                }
            }
        };
        either(until(&stuck.found, || stuck.is_in_ring.load(SeqCst)), ask).await;
        mark("a forward found that it was waiting for itself");
    }

    /// Has this lane's probes passed on to `route`, until the last of the results is dropped.
    pub(super) fn list_as_stuck(&self, lane: (Sender, ObjectId), route: Cap) -> (u64, Arc<Stuck>, impl Send) {
        let label = self.vat.env.random();
        let stuck = Arc::new(Stuck { route, is_in_ring: false.into(), found: Default::default() });
        self.stuck.lock().insert((lane, label), stuck.clone());
        (label, stuck, scopeguard::guard((), move |()| _ = self.stuck.lock().remove(&(lane, label))))
    }

    /// A probe has come from the sender of this lane.
    pub(crate) fn take_probe(&self, lane: (Sender, ObjectId), Probe { label, hops }: Probe) {
        let all = self.stuck.lock();
        let own = all.get(&(lane, label)).cloned();
        // Several may wait, at different targets, so each probe picks afresh.
        let first_from = |label| all.range((lane, label)..=(lane, u64::MAX)).next();
        let other =
            first_from(self.vat.env.random()).or_else(|| first_from(0)).map(|(_, it)| it.route.clone());
        drop(all);
        if let Some(own) = own {
            own.is_in_ring.store(true, SeqCst);
            notify_all(&own.found);
        } else if let Some(route) = other.filter(|_| hops < LONGEST_RING) {
            route.pass_probe(Probe { label, hops: hops + 1 });
        }
    }
}

impl Cap {
    fn pass_probe(&self, probe: Probe) {
        if let Kind::Remote(remote) = &self.end().0 {
            remote.session.vat.lock().say_stuck(remote.import(), probe);
        } else if let Some((object, host)) = self.hosted() {
            host.take_probe((Sender::Here, object.id()), probe);
        }
    }
}
