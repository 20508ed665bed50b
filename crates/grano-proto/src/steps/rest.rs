//! When a link next needs a tick.
//!
//! A link *rests* while a tick would do nothing to it. Its deadline is worked out from its tables alone, after each
//! tick and after each step during its rest, so no other code has a timer to set. Whatever [`Link::tick`] attends to
//! must show here. The simulator [checks](Link::is_idle_tick) that.

use grano_wire::Time;

use crate::host::Host;
use crate::link::state::{FAREWELL, Link};
use crate::rules::Rule;
use crate::shared::room::Crowding;
use crate::shared::rota::Rest;
use crate::steps::upkeep::{MANY_RELEASES, MODEST_OUTPUT, MODEST_ROWS, next_second};

impl<H: Host> Link<H> {
    /// Ticks, unless the link has been listed anew since it was found to be due.
    pub(crate) fn tick_if_listed(&mut self, listed: Rest, crowding: Crowding) {
        if self.ticks.rest != listed {
            return;
        }
        self.note_crowding(crowding);
        // Read here, since the stamps of a link's batches must never fall.
        self.tick(self.host.now());
        if listed.is_some() {
            // It has had no traffic since the last.
            self.log.free_buffers();
            self.arrivals.free_buffers();
            self.arrears.shrink_to_fit();
            self.errands.shrink_to_fit();
            self.later.shrink_to_fit();
        }
        self.ticks.rest = self.next_rest();
        self.node.rota.list(self.id.key, listed, self.ticks.rest);
    }

    /// Before a step on a link that rests: does what little the ticks that it has missed would have done.
    #[inline(never)]
    pub(crate) fn catch_up_on_ticks(&mut self) {
        self.last_tick = self.last_tick.max(self.node.rota.last_tick());
        if !self.is_idle() {
            self.idleness.note_busy(self.last_tick);
        }
    }

    /// After such a step.
    #[inline(never)]
    pub(crate) fn review_rest(&mut self) {
        let rest = self.next_rest();
        if rest != self.ticks.rest && Rule::StepsReviewRest.holds() {
            self.node.rota.list(self.id.key, std::mem::replace(&mut self.ticks.rest, rest), rest);
        }
    }

    fn next_rest(&mut self) -> Rest {
        if self.needs_every_tick() {
            return None;
        }
        self.count_link();
        let gates = &self.gates;
        let times = [
            if self.is_open() { self.deadline_while_open() } else { self.deadline_once_ended() },
            self.certificates.pins.first_expiry().filter(|_| Rule::RestEndsWithPins.holds()),
            self.certificates.spent.first_expiry(),
            self.sweeps.deadline(),
            gates.holds.term.as_ref().map(H::end_of_term),
            gates.loans.closing.front().map(|it| it.0),
            (!gates.loans.rows.is_empty()).then_some(gates.loans.all_end),
            gates.named.front().map(|it| it.0),
            gates.kept.front().map(|it| it.until),
        ];
        Some(times.into_iter().flatten().fold(Time::NEVER, Time::min))
    }

    /// Whether it has anything that counts ticks, or that waits for what no step tells it of.
    fn needs_every_tick(&self) -> bool {
        self.is_open() && self.has_live_work()
            || self.chores.is_tidying
            || self.is_dismantled
            || self.meeting.flight.is_some()
            || !self.mandates.is_at_rest()
    }

    fn has_live_work(&self) -> bool {
        let has_lazy_output = self.log.has_unsealed() || self.imports.ripe() > 0;
        let is_worth_a_packet = self.ticks.crowding == Crowding::Few || self.imports.ripe() >= MANY_RELEASES;
        has_lazy_output && (is_worth_a_packet || !self.cadence.has_waited_enough())
            || self.imports.has_young()
            || self.sessions.has_idle()
            || !self.log.pace.is_at_rest()
            || self.breaks.has_any_through(self.log.acknowledged)
            || !self.replies.is_at_rest()
            || !self.warnings.is_empty()
            || !self.shutters.is_at_rest()
            || !self.suspensions.is_empty()
            || !self.allowances.is_empty()
            || !self.intake.is_at_rest()
            || !self.outlet.is_at_rest()
            || !self.space.is_at_rest()
            || !self.grants.is_at_rest()
            || !self.refusals.is_empty()
            || !self.relayed.is_at_rest()
            || !self.loans.rows.is_empty()
            || self.leaving.has_begun()
            || self.draining.is_awaited()
            || self.imposed_bytes() > MODEST_ROWS
            || self.log.backlog > MODEST_OUTPUT
    }

    fn deadline_while_open(&self) -> Option<Time> {
        let (lease, period) = (self.node.config.lease, self.heartbeat(self.node.config.lease));
        let times = [
            Some(self.lease.deliver_until),
            // A batch that has been asked for is sealed in a step.
            self.cadence.urgency().is_none().then(|| self.lease.next_heartbeat(period)),
            self.lease.next_question(lease, period).filter(|_| !self.is_patient),
            (self.is_idle() && self.is_at_rest()).then(|| self.end_of_idleness()),
            (self.promises.len() > 0).then(|| next_second(self.ticks.last_own)),
            self.parked.first_barrier().map(|expiry| expiry.max(self.barrier_expiry(self.lease.last_bulk))),
            self.names.next_forgetting(),
            self.notices.warrants.next_end(),
        ];
        times.into_iter().flatten().min()
    }

    fn deadline_once_ended(&self) -> Option<Time> {
        let ending = self.ending.as_ref()?;
        match ending.reported {
            None => Some(ending.fence),
            Some(reported) if self.certificates.pins.len() > 0 => Some(reported),
            Some(reported) => self.is_over(Time::NEVER).then_some(reported + FAREWELL),
        }
    }

    /// Gives a link that rests a tick all the same. Returns whether that has changed nothing, as it should.
    pub(crate) fn is_idle_tick(&mut self) -> bool {
        let now = self.host.now();
        if self.ticks.rest.is_none_or(|until| until <= now) {
            return true;
        }
        let sum_up = |link: &Self| {
            let output = (link.log.open_number(), link.log.open_len(), link.cadence.urgency());
            let left = (link.errands.len(), link.later.len(), link.lines.len(), link.chores.promise_search);
            let gates = (link.gates.kept.len(), link.gates.named.len(), link.gates.holds.term.is_some());
            let rows = (link.imposed_bytes(), link.imports.ripe(), link.allowances.len());
            (format!("{:?}", link.stats(now)), link.is_fenced(), output, left, gates, rows)
        };
        let before = sum_up(self);
        self.tick(now);
        before == sum_up(self)
    }
}
