//! What time does: heartbeats, expiries and sweeps.

use grano_wire::{ExportId, Frame, Time};

use crate::accounts::Resource;
use crate::endpoint::{Chore, Endpoint};
use crate::host::Host;
use crate::ids::LinkId;
use crate::link::burials::Burials;
use crate::link::log::Urgency;
use crate::rules::mark;
use crate::steps::chores::{Slice, Unfinished};

/// Ticks that a release and its like wait for a batch that is going anyway.
const LAZY_TICKS: u8 = 3;
/// With more links than this they wait for a heartbeat, unless they would fill a packet.
const FEW_LINKS: usize = 16;
const MANY_RELEASES: usize = 256;
const SLOTS_PER_SWEEP: u32 = 2048;
/// A link is never ended for holding less than this.
const MODEST_ROWS: usize = 1 << 20;
const MODEST_OUTPUT: usize = 64 << 20;

impl<H: Host> Endpoint<H> {
    /// Call it every [`TICK`](crate::TICK).
    pub fn tick(&mut self) {
        let now = self.host.now();
        let last = std::mem::replace(&mut self.last_tick, now);
        let is_new_second = now.0 >> 30 != last.0 >> 30;
        if last.0 > 0 && (now - last).as_millis() > 700 { eprintln!("YGAP {:?} {:?}", self.key, now - last); }
        if is_new_second {
 if std::env::var_os("XSTAT").is_some() { eprintln!("ZP {} {} redemptions {} backlogs {:?} waiters {} undelivered {}", std::process::id(), (now.0 >> 30) % 1000, self.redemptions.len(), self.links.iter().map(|it| it.1.log.backlog >> 10).collect::<Vec<_>>(), self.links.iter().map(|it| it.1.waiters).sum::<usize>(), self.links.iter().map(|it| it.1.undelivered).sum::<usize>()); }
            self.offers.retain(|_, (_, until)| now < *until);
            self.beacons.forget_older(now, self.config.lease / 2);
        }
        self.expire_flushes(now);
        for l in self.links.slots() {
            { let k = &self.links[l]; if is_new_second && k.is_open() && k.terms.is_some() && k.lease.deliver_until - now < std::time::Duration::from_secs(7) && now - k.lease.last_heard < std::time::Duration::from_secs(2) && !k.is_idle() { eprintln!("YSLACK {:?}->{:?} left {:?} heard {:?} latest {:?} backlog {}", self.key, k.remote, k.lease.deliver_until - now, now - k.lease.last_heard, now - k.lease.latest.at, k.log.backlog); } }
            self.check_lease(l, now);
            self.expire(l, now);
            self.tick_flight(l);
            match &self.links[l].ending {
                None => {
                    self.review_link(l, now, is_new_second);
                    self.keep_alive(l, now);
                }
                Some(ending) if now >= ending.fence => self.report_link(l),
                Some(_) => {}
            }
            self.tidy(l);
            if self.links[l].is_over(now) && !std::mem::replace(&mut self.links[l].is_tidying, true) {
                self.add_chore(Chore::Tidy(self.link_id(l)));
            }
            self.settle();
        }
    }

    fn expire(&mut self, l: u32, now: Time) {
        self.check_term(l, now);
        let (id, link) = (self.link_id(l), &mut self.links[l]);
        link.spent.expire(now);
        let mut may_bury = link.burials.due.is_some_and(|due| due <= now);
        if may_bury && link.burials.are_needless(|set| H::is_dead(set, now)) {
            (may_bury, link.burials.due) = (false, Some(now + self.config.burial_pause()));
        }
        if link.sweep.is_none() && (may_bury || link.lingering.first().is_some_and(|&until| until <= now)) {
            link.burials = Burials::new();
            link.lingering.extract_if(..=now, |_| true).for_each(drop);
            link.sweep = Some(0);
            self.add_chore(Chore::Sweep(id));
        }
        self.charge_link(l);
    }

    /// Looks at an open link's small tables.
    fn review_link(&mut self, l: u32, now: Time, is_new_second: bool) {
        let (link, sessions) = (&mut self.links[l], &self.sessions);
        link.imports.ripen();
        link.log.tick();
        link.wants_prompt |= link.log.pace.rounds.tick(link.log.acknowledged);
        link.exempt.retain(|lane, _| sessions.get(lane.session).is_some_and(|it| it.undelivered > 0));
        for s in link.warnings.expire(now) {
            sessions.get(s).into_iter().for_each(|session| self.host.has_room(&session.shared));
        }
        if is_new_second {
            link.promise_search = link.promise_search.or((link.promises.len() > 0).then_some(0));
            link.trim();
        }
        self.end_old_rations(l, now);
        self.review_parties(l);
        self.resume_choked(l);
    }

    /// Drops one slice of the rows that nothing needs any more, and leaves the rest to a chore.
    pub(crate) fn tidy(&mut self, l: u32) {
        let is_done = self.tidy_slice(l, &mut Slice::new()).is_ok();
        if !is_done && !std::mem::replace(&mut self.links[l].is_tidying, true) {
            self.add_chore(Chore::Tidy(self.link_id(l)));
        }
    }

    pub(crate) fn go_on_tidying(&mut self, link: LinkId, slice: &mut Slice) -> Result<(), Unfinished> {
        let Some(l) = self.links.find(link.0) else { return Ok(()) };
        self.tidy_slice(l, slice)?;
        if self.links[l].is_over(self.last_tick) {
            return self.remove_link(l, slice);
        }
        self.links[l].is_tidying = false;
        Ok(())
    }

    fn tidy_slice(&mut self, l: u32, slice: &mut Slice) -> Result<(), Unfinished> {
        self.expire_gates(l, self.last_tick, slice)?;
        let (now, link) = (self.last_tick, &self.links[l]);
        if !link.is_open() {
            let holds_end = if link.is_fenced() { Time::NEVER } else { now };
            self.end_sessions(l, slice)?;
            return self.end_holds(l, holds_end, slice);
        }
        self.end_holds(l, now, slice)?;
        // What a barrier waits for may be anywhere in the giver's backlog, and a slow path only delays.
        if now >= self.barrier_expiry(self.links[l].lease.last_bulk) {
            self.expire_barriers(l, now, slice)?;
        }
        self.forget_breaks(l, now, slice)?;
        self.drop_empty_sessions(l, now, slice)?;
        self.release_forgotten_promises(l, slice)?;
        loop {
            slice.row()?;
            let link = &mut self.links[l];
            let Some(name) = link.names.next_to_forget(now, link.log.open_number()) else { return Ok(()) };
            mark("a name was forgotten");
            self.write(l, &Frame::Forget { name }, false, None);
        }
    }

    fn forget_breaks(&mut self, l: u32, now: Time, slice: &mut Slice) -> Result<(), Unfinished> {
        let link = &mut self.links[l];
        while let Some(&(batch, parties)) =
            link.break_order.front().filter(|it| it.0 <= link.log.acknowledged)
        {
            slice.row()?;
            link.break_order.pop_front();
            if link.recent_breaks.get(&parties) == Some(&batch) {
                link.recent_breaks.remove(&parties);
                link.names.let_go(parties, now);
            }
        }
        Ok(())
    }

    fn drop_empty_sessions(&mut self, l: u32, now: Time, slice: &mut Slice) -> Result<(), Unfinished> {
        while let Some(&s) = self.links[l].idle.front() {
            slice.row()?;
            self.links[l].idle.pop_front();
            let session = &mut self.sessions[s];
            session.is_listed = false;
            if session.rows > 0 {
                continue;
            } else if session.is_live() {
                self.pay(s, None);
                if self.sessions[s].outstanding > 0 {
                    continue;
                } else if self.sessions[s].has_sent_one_way {
                    // Its credit comes back when a message is set aside. A break or a goodbye must still find it.
                    self.ask_for_flush(s, None);
                    continue;
                }
                mark("an empty session was dropped");
                self.unlist_session(s);
            } else if session.reported().is_some() {
                self.links[l].ended.remove(&s);
            } else {
                continue;
            }
            let session = self.sessions.remove(s);
            self.accounts.sub(session.peer, Resource::Sessions, 1);
            self.links[l].names.let_go(session.parties, now);
        }
        Ok(())
    }

    fn keep_alive(&mut self, l: u32, now: Time) {
        self.part_if_idle(l, now);
        let (has_few_links, link) = (self.links.len() <= FEW_LINKS, &mut self.links[l]);
        link.lazy_ticks =
            link.lazy_ticks.saturating_add((link.log.has_unsealed() || link.imports.ripe() > 0).into());
        let heartbeat = link.lease.next_heartbeat(link.heartbeat(self.config.lease));
        let is_worth_a_packet = has_few_links || link.imports.ripe() >= MANY_RELEASES;
        if link.lazy_ticks >= LAZY_TICKS && is_worth_a_packet || now >= heartbeat {
            self.want_flush(l, Urgency::Upkeep);
        }
        self.tick_leaving(l, now);
    }

    /// Frees some of the exports that have finished lingering, and the objects of those that are dead.
    pub(crate) fn sweep(&mut self, link: LinkId) -> Result<(), Unfinished> {
        let Some(l) = self.links.find(link.0) else { return Ok(()) };
        let (now, link) = (self.host.now(), &self.links[l]);
        let (exports, next) = link.exports.scan(link.sweep.unwrap_or(0), SLOTS_PER_SWEEP);
        let due = exports.filter_map(|(id, export)| {
            let is_over = self.sessions[export.session()].has_lingered(now);
            (is_over || H::may_die(export.target())).then_some((id, is_over))
        });
        for (export, is_over) in due.collect::<Vec<_>>() {
            if is_over {
                mark("a lingering export was swept");
                self.remove_export(l, export);
            } else {
                self.bury_if_dead(l, export, now);
            }
        }
        self.links[l].sweep = next;
        next.map_or(Ok(()), |_| Err(Unfinished))
    }

    /// A dead export stays for as long as its holder likes, but must not keep its object.
    fn bury_if_dead(&mut self, l: u32, id: ExportId, now: Time) {
        let exports = &mut self.links[l].exports;
        let export = exports.get(id).expect("just scanned");
        let Some(tombstone) = H::tombstone(export.target(), now, self.config.lease + self.config.cert_ttl)
        else {
            let target = H::unpack(export.target());
            return self.plan_burial(l, &target);
        };
        if !export.is_indexed() {
            H::set_export_slot(&H::unpack(export.target()), None);
        }
        exports.replace(id, H::pack(tombstone));
    }

    #[inline]
    pub(crate) fn plan_burial(&mut self, l: u32, target: &H::Cap) {
        if let Some(set) = H::gate_set(target) {
            let burials = &mut self.links[l].burials;
            burials.due.get_or_insert_with(|| self.last_tick + self.config.burial_pause());
            burials.note(set, || H::weak_gates(target));
        }
    }

    /// Brings a link's own account up to date.
    pub(crate) fn count_link(&mut self, l: u32) {
        let link = &mut self.links[l];
        let now = [link.imposed_bytes() + link.spent.bytes(), link.gates.tabs.bytes(), link.log.backlog];
        let before = std::mem::replace(&mut link.charged, now);
        for (index, resource) in
            [Resource::LinkRows, Resource::LinkGates, Resource::LinkOutput].into_iter().enumerate()
        {
            self.accounts.add(link.account, resource, now[index]);
            self.accounts.sub(link.account, resource, before[index]);
        }
        link.output_room = link.output_room.min(self.accounts.output_room());
    }

    /// Does that, and ends the link if what cannot be refused has outgrown its share.
    pub(crate) fn charge_link(&mut self, l: u32) {
        self.count_link(l);
        let link = &self.links[l];
        let is_over =
            |resource, bytes, modest| bytes > modest && self.accounts.outweighs_what_is_free(resource, bytes);
        if is_over(Resource::LinkRows, link.imposed_bytes(), MODEST_ROWS) {
            self.sever(l, "the other node has named too many peers or sessions");
        } else if is_over(Resource::LinkOutput, link.log.backlog, MODEST_OUTPUT) {
            self.sever(l, "the other node is not reading");
        }
    }
}
