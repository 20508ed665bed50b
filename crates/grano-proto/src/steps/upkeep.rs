//! What time does: heartbeats, expiries and sweeps.

use std::time::Duration;

use grano_wire::{Frame, Time};

use crate::accounts::Resource;
use crate::config::TICK;
use crate::endpoint::Endpoint;
use crate::host::Host;
use crate::link::log::Urgency;
use crate::rules::mark;

/// Ticks that a release and its like wait for a batch that is going anyway.
const LAZY_TICKS: u8 = 3;
/// While messages wait, the other side is asked to acknowledge every tick. A longer silence is an outage.
const OUTAGE: Duration = Duration::from_millis(500);
/// How long an ended link stays for the sake of its goodbye.
const FAREWELL: Duration = Duration::from_secs(1);
const SLOTS_PER_SWEEP: u32 = 2048;
/// A link is never ended for holding less than this.
const MODEST_ROWS: usize = 1 << 20;
const MODEST_OUTPUT: usize = 64 << 20;

impl<H: Host> Endpoint<H> {
    /// Call it every [`TICK`].
    pub fn tick(&mut self) {
        let now = self.host.now();
        let last = std::mem::replace(&mut self.last_tick, now);
        // Time in which this process stood still is not the other side's fault.
        let (elapsed, is_new_second) = ((now - last).min(2 * TICK), now.0 >> 30 != last.0 >> 30);
        if is_new_second {
            self.offers.retain(|_, (_, until)| now < *until);
        }
        for l in self.links.slots() {
            self.check_lease(l, now);
            self.expire(l, now);
            if self.links[l].is_open() {
                self.tidy(l, now, is_new_second);
                self.keep_alive(l, now, elapsed);
            } else {
                self.wind_up(l, now);
            }
            self.settle();
        }
    }

    fn expire(&mut self, l: u32, now: Time) {
        self.end_holds(l, now);
        self.expire_barriers(l, now);
        self.expire_gates(l, now);
        let (id, link) = (self.link_id(l), &mut self.links[l]);
        link.spent.expire(now);
        let is_due = |&s: &u32| self.sessions[s].exports > 0 && self.sessions[s].has_lingered(now);
        if link.sweep.is_none() && link.ended.iter().any(is_due) {
            link.sweep = Some(0);
            self.sweeps.push_back(id);
        }
        self.charge_link(l);
    }

    /// Drops the rows that nothing needs any more.
    fn tidy(&mut self, l: u32, now: Time, is_new_second: bool) {
        let (link, sessions) = (&mut self.links[l], &self.sessions);
        link.imports.ripen();
        link.warned.clear();
        link.exempt.retain(|lane, _| sessions.get(lane.session).is_some_and(|it| it.undelivered > 0));
        for ((s, _), _) in link.behind.extract_if(|_, until| *until <= now) {
            sessions.get(s).into_iter().for_each(|session| self.host.has_room(&session.shared));
        }
        for (parties, _) in link.recent_breaks.extract_if(|_, batch| *batch <= link.log.acknowledged) {
            link.names.let_go(parties, now);
        }
        if is_new_second && !link.promises.is_empty() {
            self.release_forgotten_promises(l);
        }
        if is_new_second {
            self.links[l].trim();
        }
        self.resume_choked(l);

        for s in std::mem::take(&mut self.links[l].idle) {
            let session = &mut self.sessions[s];
            session.is_listed = false;
            if session.rows == 0 && session.is_live() {
                self.pay(s, None);
                if self.sessions[s].outstanding == 0 {
                    mark("an empty session was dropped");
                    self.links[l].sessions.remove(&self.sessions[s].parties);
                    self.remove_session(s, now);
                }
            }
        }
        let is_over = |s: &mut u32| self.sessions[*s].rows == 0 && self.sessions[*s].reported().is_some();
        for s in self.links[l].ended.extract_if(.., is_over).collect::<Vec<_>>() {
            self.remove_session(s, now);
        }
        loop {
            let link = &mut self.links[l];
            let Some(name) = link.names.next_to_forget(now, link.log.open_number()) else { break };
            mark("a name was forgotten");
            self.write(l, &Frame::Forget { name }, false, None);
        }
    }

    fn remove_session(&mut self, s: u32, now: Time) {
        let session = self.sessions.remove(s);
        self.accounts.sub(session.peer, Resource::Sessions, 1);
        self.links[session.link].names.let_go(session.parties, now);
    }

    fn keep_alive(&mut self, l: u32, now: Time, elapsed: Duration) {
        let link = &mut self.links[l];
        if !link.is_idle() {
            link.empty_since = now;
        } else if now - link.empty_since > self.config.idle_link {
            return self.sever(l, "the link was idle");
        }
        let has_waiters = link.queues.values().any(|queue| queue.is_waiting());
        if has_waiters && now - link.lease.last_heard < OUTAGE {
            link.served += elapsed;
        }
        link.wants_prompt |= has_waiters;
        link.lazy_ticks =
            link.lazy_ticks.saturating_add((link.log.has_unsealed() || link.imports.ripe() > 0).into());
        let heartbeat = link.lease.next_heartbeat(link.heartbeat(self.config.lease));
        if has_waiters || link.lazy_ticks >= LAZY_TICKS || now >= heartbeat {
            self.want_flush(l, Urgency::Normal);
        }
        self.tick_leaving(l, now);
    }

    fn wind_up(&mut self, l: u32, now: Time) {
        let link = &self.links[l];
        let ending = link.ending.as_ref().expect("the link has ended");
        let is_swept = || link.ended.iter().all(|&s| self.sessions[s].exports == 0);
        let keeps_gates = !link.gates.kept.is_empty() || !link.gates.loans.rows.is_empty();
        match ending.reported {
            None if now >= ending.fence => self.report_link(l),
            Some(reported) if now - reported >= FAREWELL && is_swept() && !keeps_gates => self.remove_link(l),
            _ => {}
        }
    }

    /// Whether [`Self::sweep`] has anything to do.
    pub fn has_sweeps(&self) -> bool {
        !self.sweeps.is_empty()
    }

    /// Frees some of the exports that have finished lingering.
    pub fn sweep(&mut self) {
        let Some((id, l)) = self.sweeps.pop_front().and_then(|id| Some((id, self.links.find(id.0)?))) else {
            return;
        };
        let (now, link) = (self.host.now(), &self.links[l]);
        let (exports, next) = link.exports.scan(link.sweep.unwrap_or(0), SLOTS_PER_SWEEP);
        let over = exports.filter(|(_, export)| self.sessions[export.session()].has_lingered(now));
        for export in over.map(|(export, _)| export).collect::<Vec<_>>() {
            mark("a lingering export was swept");
            self.remove_export(l, export);
        }
        self.links[l].sweep = next;
        self.sweeps.extend(next.map(|_| id));
    }

    /// Brings a link's own account up to date, and ends the link if it has outgrown its share.
    pub(crate) fn charge_link(&mut self, l: u32) {
        let link = &mut self.links[l];
        let now = (link.names.bytes() + link.spent.bytes() + link.gates.bytes(), link.log.backlog);
        let (account, before) = (link.account, std::mem::replace(&mut link.charged, now));
        for (resource, now, before) in
            [(Resource::LinkRows, now.0, before.0), (Resource::LinkBytes, now.1, before.1)]
        {
            self.accounts.add(account, resource, now);
            self.accounts.sub(account, resource, before);
        }
        let is_over = |resource| self.accounts.admit(account, resource, 0).is_err();
        if link.names.bytes() > MODEST_ROWS && is_over(Resource::LinkRows) {
            self.sever(l, "the other node has named too many peers");
        } else if link.log.backlog > MODEST_OUTPUT && is_over(Resource::LinkBytes) {
            self.sever(l, "the other node is not reading");
        }
    }
}
