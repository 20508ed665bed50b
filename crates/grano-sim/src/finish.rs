//! The end of a run: everything heals, and then must finish and be freed.

use std::time::Duration;

use grano_vat::{Config, TICK, Time};

use crate::machine::{Machine, Stage};
use crate::thing::Op;
use crate::world::World;

const NAME_BYTES: usize = 192;
const HEARTBEATS_BYTES: usize = 200;

impl World {
    /// Lets `span` pass while programs finish whatever they are asked.
    fn cooperate(&mut self, span: Duration) {
        let end = self.now() + span;
        while self.now() < end {
            self.wake_methods();
            let unanswered: Vec<_> = self.shared.hands.lock().unanswered.keys().copied().collect();
            unanswered.into_iter().for_each(|message| self.answer(message, None));
            self.keep_every_word();
            self.advance(TICK / 2);
        }
    }

    fn cooperate_until(&mut self, limit: Duration, done: impl Fn(&World) -> bool) {
        let end = self.now() + limit;
        while self.now() < end && !done(self) {
            self.cooperate(TICK * 3);
        }
    }

    fn living(&self) -> impl Iterator<Item = &Machine> {
        self.machines.iter().filter(|machine| machine.alive)
    }

    fn unfinished(&self) -> Option<String> {
        let (shadow, hands) = (self.shared.shadow.lock(), self.shared.hands.lock());
        let open = shadow.messages.iter().position(|m| m.awaited && m.outcome.is_none() && !m.abandoned);
        let pending = hands.handles.iter().find(|(_, cap)| cap.is_pending()).map(|(id, _)| format!("{id:?}"));
        let is_over = |id| shadow.is_revoked(id) || hands.handles[&id].failure().is_some();
        let unheard = hands.watches.iter().find(|(id, watch)| !watch.is_finished() && is_over(**id));
        let unheard = unheard.map(|(id, _)| format!("the watch on {id:?}"));
        let leaving =
            self.living().any(|machine| machine.stage != Stage::Serving).then(|| "a shutdown".into());
        let queued = self.living().flat_map(|machine| machine.vat.peers()).any(|peer| {
            let stats = peer.stats();
            stats.inbox_messages + stats.running_methods + stats.waiting_bytes + stats.questions > 0
        });
        open.map(|index| format!("MessageId({index})"))
            .or(pending)
            .or(unheard)
            .or(leaving)
            .or(queued.then(|| "a queue".into()))
    }

    fn leak(&self) -> Option<String> {
        let object =
            self.shared.shadow.lock().objects.iter().position(|o| o.accountable && !o.freed && !o.is_root);
        object.map(|id| format!("object {id}"))
    }

    fn leftover_rows(&self) -> Option<String> {
        self.living().find_map(|machine| {
            let (stats, links) = (machine.vat.stats(), machine.vat.link_stats());
            // An open link keeps its latest heartbeats, and idle names for a while.
            let allowed: usize = links.iter().map(|link| link.names * NAME_BYTES + HEARTBEATS_BYTES).sum();
            let is_empty = stats.table_entries == 0 && stats.budget_bytes <= allowed;
            (!is_empty).then(|| format!("{} bytes, with {links:?}", stats.budget_bytes))
        })
    }

    /// Ends every outage, lapse and throttle.
    pub(crate) fn heal(&mut self) {
        self.shared.shadow.lock().log(format_args!("HEAL"));
        self.network.paths().heal();
        self.tenures.iter().for_each(|tenure| tenure.extend(Time::NEVER));
        for machine in &mut self.machines {
            machine.paused_until = Duration::ZERO;
            machine.peers.iter().flatten().for_each(|peer| peer.throttle(None));
        }
        (0..self.machines.len()).for_each(|node| self.release_threads(node));
    }

    /// Heals everything, demands an end to every call and then the freeing of every object, and returns the
    /// promises that were broken at any time.
    pub fn finish(&mut self) -> Vec<String> {
        self.heal();
        let longest =
            |of: fn(&Config) -> Duration| self.setup.configs.iter().map(of).max().unwrap_or_default();
        let (lease, ttl) = (longest(|config| config.lease), longest(|config| config.cert_ttl));

        self.keep_every_word();

        // A last call on each reference shows any one-way message that was lost before it.
        self.handles().into_iter().for_each(|handle| _ = self.call(handle, Op::Echo, &[]));
        self.cooperate_until(Duration::from_secs(300), |world| world.unfinished().is_none());
        let stuck = self.unfinished();
        self.shared.shadow.lock().require(stuck.is_none(), "P3", format_args!("{stuck:?} never ended"));
        self.require_nothing_shut();

        // One-way messages may still be travelling, and bring more references.
        let end = self.now() + lease * 5 / 4 + ttl + Duration::from_secs(2);
        let mut deadline = end;
        while self.now() < deadline && (self.now() < end - ttl || self.leak().is_some()) {
            if !self.handles().is_empty() {
                deadline = self.now() + lease * 5 / 4 + ttl + Duration::from_secs(2);
            }
            self.empty_hands(|_| true);
            self.cooperate(TICK * 3);
        }
        let leak = self.leak();
        self.shared.shadow.lock().require(
            leak.is_none(),
            "P4",
            format_args!("{leak:?} was not freed in time"),
        );
        // A hostile node may have announced the longest lease there is.
        self.cooperate_until(Duration::from_secs(60), |world| world.leftover_rows().is_none());
        let rows = self.leftover_rows();
        self.shared.shadow.lock().require(
            rows.is_none(),
            "P4",
            format_args!("tables never emptied: {rows:?}"),
        );

        self.shared.shadow.lock().on_quiet();
        self.shared.shadow.lock().judge_fates();

        for machine in self.living() {
            let mut links = machine.vat.links();
            links.link_ids().into_iter().for_each(|link| links.abandon(link, "the run is over"));
        }
        let charged =
            |world: &World| world.living().map(|machine| machine.vat.stats().budget_bytes).sum::<usize>();
        self.cooperate_until(Duration::from_secs(60), |world| charged(world) == 0);
        let (bytes, mut shadow) = (charged(self), self.shared.shadow.lock());
        shadow.require(bytes == 0, "P4", format_args!("{bytes} bytes are charged with no link left"));
        let violation = self.network.violation();
        shadow.require(violation.is_none(), "network", format_args!("{violation:?}"));
        std::mem::take(&mut shadow.violations)
    }
}
