//! Whether a set of gates lets a message pass.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use event_listener::{Event, EventListener};
use grano_proto::rules::Rule;
use grano_wire::{Error, Result, Time};

use super::model::{Gate, Gates, Row, expired};
use crate::gate::tenure::Tenure;
use crate::gate::term::Term;

/// The closed gates that a late result may cross.
pub(crate) enum Excused {
    /// Its own call closed them, with copies of these errors.
    ClosedWith(Vec<Error>),
    /// They were still open at the [`moment`] when it was made.
    ClosedSince(u64),
}

impl Excused {
    fn covers(&self, gate: &Gate) -> bool {
        let Some((why, closed_at)) = gate.closing.get() else { return false };
        match self {
            Excused::ClosedWith(own) => {
                own.iter().any(|own| own.is_copy_of(why) || !Rule::ExcuseOwnGateOnly.holds())
            }
            Excused::ClosedSince(made_at) => closed_at >= made_at,
        }
    }
}

impl Gates {
    /// Why no message may pass, if one of the gates has closed, expired, lapsed or lost its ledger.
    /// The first reason that is found stands, so what has broken does not later say that it was revoked.
    #[inline]
    pub fn failure(&self, now: Time) -> Option<Error> {
        let row = self.row()?;
        let has_ended = |tenure: &Arc<Tenure>| tenure.is_ended() || !row.other_tenures.is_empty();
        let may_fail = row.is_closed()
            || row.expires.has_passed(now)
            || row.tenure.as_ref().is_some_and(has_ended)
            || !row.terms.is_empty();
        if may_fail { row.failure(now) } else { None }
    }

    /// That failure, if one of the gates has been closed.
    pub fn closing(&self) -> Option<Error> {
        self.row().filter(|row| row.is_closed())?.reason.get().cloned()
    }

    /// Whether any of its gates gives access that can be taken back, as opposed to keeping an object in order.
    #[inline]
    pub(crate) fn is_revocable(&self) -> bool {
        self.row().is_some_and(|row| row.has_membrane || row.has_tag || row.held > 0)
    }

    /// Those gates, unless they are excused.
    fn revocable<'a>(&'a self, excused: &'a Excused) -> impl Iterator<Item = &'a Arc<Gate>> {
        self.iter().filter(|gate| (gate.spec.is_membrane || gate.is_first_contact()) && !excused.covers(gate))
    }

    /// All of those, with their ancestors.
    pub(crate) fn revocable_part(&self) -> Result<Gates> {
        Ok(self.part(self.revocable(&Excused::ClosedWith(Vec::new()))))
    }

    /// The failure, if one of those gates is to blame.
    pub(crate) fn loss_of_access(&self, now: Time, excused: &Excused) -> Option<Error> {
        self.failure(now).filter(|_| self.revocable(excused).any(|gate| gate.has_failed(now)))
    }

    /// The failure, whichever gate is to blame. One that keeps a saved object in order may be.
    pub(crate) fn loss(&self, now: Time, excused: &Excused) -> Option<Error> {
        self.failure(now).filter(|_| self.iter().any(|gate| gate.has_failed(now) && !excused.covers(gate)))
    }

    /// Whether a keeper may have revoked one of those gates, because its ledger lacks its lease.
    pub(crate) fn is_in_doubt(&self, now: Time, excused: &Excused) -> bool {
        let has_lapsed = |tenure: &Arc<Tenure>| !tenure.holds_at(now);
        self.tenures().any(has_lapsed)
            && self.revocable(excused).filter_map(|gate| gate.spec.tenure.as_ref()).any(has_lapsed)
    }

    /// The failure that holders may be told of. A break waits for the turns that are starting, because
    /// nothing may begin after it. Meanwhile new messages queue behind those turns, and fail there.
    #[inline]
    pub(crate) fn visible_failure(&self, now: Time) -> Option<Error> {
        self.failure(now).filter(|error| !error.is_broken() || self.row().is_some_and(Row::is_quiet))
    }

    /// When this was first asked and there was such a failure.
    pub(crate) fn found_dead(&self, now: Time) -> Option<Time> {
        self.visible_failure(now)?;
        Some(*self.row()?.found_dead.get_or_init(|| now))
    }

    /// Whether a revocation may have returned. For a turn that is starting, that is because it took too long.
    #[inline]
    pub(crate) fn is_quiet(&self) -> bool {
        self.row().is_some_and(|row| row.quiet.load(SeqCst))
    }

    /// Whether something may have found it open, and be on its way through.
    pub(crate) fn is_entered(&self) -> bool {
        self.row().is_some_and(|row| !row.is_quiet() && row.starting.load(SeqCst) > 0)
    }

    /// Whether its messages must wait, because a ledger's lease has lapsed.
    #[inline]
    pub fn awaits_lease(&self, now: Time) -> bool {
        self.row()
            .is_some_and(|row| row.tenure.is_some() && row.tenures().any(|tenure| !tenure.holds_at(now)))
            && self.failure(now).is_none()
    }

    /// The same for a message on a reference that these guard, of which a ledger's next leader must know too, or for
    /// one that brings such a reference in.
    #[inline]
    pub(crate) fn awaits_ledger(&self, now: Time) -> bool {
        self.tenures().any(|tenure| !tenure.holds_at(now) || tenure.keeps_notice_waiting())
            && self.failure(now).is_none()
    }

    #[inline]
    pub(crate) fn needs_lease(&self) -> bool {
        self.row().is_some_and(|row| row.tenure.is_some())
    }

    /// That of a held gate may yet be put off a little.
    pub(crate) fn expiry(&self) -> Time {
        let Some(row) = self.row() else { return Time::NEVER };
        let held = self.iter().filter_map(|gate| gate.held.as_ref()).take(row.held.into());
        held.map(|held| held.term.until()).fold(row.expires.time(), Time::min)
    }

    /// Those of the gates that other nodes made.
    pub(crate) fn terms(&self) -> &[Arc<Term>] {
        self.row().map_or(&[], |row| &row.terms)
    }

    pub(crate) fn tenures(&self) -> impl Iterator<Item = &Arc<Tenure>> {
        self.row().into_iter().flat_map(Row::tenures)
    }

    /// What may bring a failure, other than its expiry.
    pub(crate) fn changes(&self) -> impl Iterator<Item = EventListener> {
        self.row().into_iter().flat_map(|row| {
            let leases =
                row.tenures().map(|it| &it.changed).chain(row.terms.iter().flat_map(|it| it.events()));
            leases.chain([&row.changed]).map(Event::listen)
        })
    }
}

impl Row {
    #[inline(never)]
    fn failure(&self, now: Time) -> Option<Error> {
        let why = if self.is_closed() {
            return self.reason.get().cloned();
        } else if self.expires.has_passed(now) {
            expired()
        } else {
            let lapse = || self.terms.iter().find_map(|term| term.failure(now));
            self.tenures().find_map(|tenure| tenure.failure()).or_else(lapse)?
        };
        Some(self.reason.get_or_init(|| why).clone())
    }
}
