//! Where tenants and ledgers were at each time, and which gates their moves can have ended.

use grano::ErrorKind;

use super::SLACK;
use super::history::{History, Holder};
use crate::record::{Authority, Failure, Id, Lodging, Process, SECOND, Time};

/// How long after its cut a move hands its ledger over.
const LAST_COMMIT: Time = 8 * SECOND;

/// One try at moving a tenant.
pub struct Move {
    pub by: Process,
    pub to: usize,
    pub began: Time,
    pub ended: Option<(Time, Result<(), Failure>)>,
}

/// One try at handing a ledger to another member.
pub struct HandOver {
    pub by: Process,
    pub home: usize,
    pub began: Time,
    /// When it was given up, or another member served.
    pub ended: Option<Time>,
}

/// What keeps a gate or a guard open: a revocable reference's maker, or a grant's ledger.
enum Gatekeeper {
    Node(usize),
    Ledger(usize),
}

impl History {
    /// A home and its two keepers.
    pub fn members(&self, home: usize) -> [usize; 3] {
        [0, 1, 2].map(|step| (home + step) % self.nodes)
    }

    /// Whether a fault or a move can have ended one of its gates or guards at `at`.
    pub fn may_have_lost_a_gate(&self, authority: &Authority, at: Time) -> bool {
        let since = at.saturating_sub(self.time_to_break());
        let may_have_failed = |keeper| match keeper {
            Gatekeeper::Node(node) => self.was_disturbed(&[node], at),
            Gatekeeper::Ledger(home) => self.may_have_lost_a_term(home, at) || self.was_handed_back(home, at),
        };
        authority.makers().any(|maker| self.may_have_been_cut(maker, since, at))
            || self.gatekeepers(authority, at).into_iter().any(may_have_failed)
    }

    /// Whether a reference's holder, or an object's host, was still on that node at `at`, for all that is recorded.
    pub fn has_stayed(&self, peer: &Holder, at: Time) -> bool {
        let Some(Lodging { home, tenant }) = peer.lodging else { return peer.is_settled };
        let may_have_left = |tenant| {
            self.gates.get(&tenant).and_then(|it| it.closing).is_some_and(|removal| removal <= at)
                || self.may_have_been_cut(tenant, peer.since, at)
                || self.homes_of(tenant, peer.since, peer.since).iter().any(|&its| its != home)
        };
        // A keeper's peers end with its term.
        let may_have_ended = || {
            self.was_disturbed_between(&self.members(home), peer.since, at)
                || self.was_handing_over(home, peer.since.saturating_sub(self.time_to_break()), at)
        };
        !tenant.is_some_and(may_have_left) && (peer.process.node == home || !may_have_ended())
    }

    /// Whether nothing can have ended the term of this tenant's saved objects lately.
    pub fn has_kept_its_term(&self, tenant: Id, at: Time) -> bool {
        let since = at.saturating_sub(self.time_to_break());
        let homes = self.homes_of(tenant, since, at);
        let may_have_ended =
            |&home: &usize| self.may_have_lost_a_term(home, at) || self.was_handed_back(home, at);
        !(homes.is_empty() || homes.iter().any(may_have_ended) || self.may_have_been_cut(tenant, since, at))
    }

    /// Whether neither this tenant nor its ledger has been changing places lately.
    pub fn is_in_place(&self, tenant: Id, at: Time) -> bool {
        let since = at.saturating_sub(self.time_to_break());
        let is_moving = |home| self.was_handing_over(home, since, at) || self.was_handed_back(home, at);
        self.tries(tenant, since, at).next().is_none()
            && !self.homes_of(tenant, since, at).into_iter().any(is_moving)
    }

    /// Whether faults can have ended a term of that ledger at `at`. Those of one keeper that does not serve cannot.
    pub fn may_have_lost_a_term(&self, home: usize, at: Time) -> bool {
        let (members, since) = (self.members(home), at.saturating_sub(self.time_to_break()));
        let terms = || self.servings.iter().filter(|&&(began, _, ledger)| ledger == home && began <= at);
        let first = terms().rfind(|(began, ..)| *began <= since).map_or(0, |(began, ..)| *began);
        let has_served = |node| terms().any(|&(began, by, _)| began >= first && by.node == node);
        let faulty: Vec<_> =
            members.into_iter().filter(|&node| self.was_disturbed_between(&[node], at, at)).collect();
        let is_idle_keeper = matches!(faulty[..], [node] if node != home && !has_served(node));
        self.was_disturbed(&members, at) && !is_idle_keeper
    }

    /// Whether a move can have cut the tenant off between these times. One that has given up can only if it met a fault.
    pub fn may_have_been_cut(&self, tenant: Id, from: Time, until: Time) -> bool {
        self.tries(tenant, from, until).any(|it| match &it.ended {
            Some((end, Err(failure))) if failure.kind != ErrorKind::OutcomeUnknown => {
                let mut homes = self.homes_of(tenant, it.began, *end).into_iter();
                homes.any(|home| self.was_disturbed_between(&self.members(home), it.began, *end))
            }
            _ => true,
        })
    }

    /// Whether a try at moving its holder, its host or the maker of one of its gates can have had a one-way message
    /// refused at `at`. Its sender may take a lease to hear that the try is over.
    pub fn may_be_shut(&self, authority: &Authority, holder: Option<&Holder>, at: Time) -> bool {
        let since = at.saturating_sub(self.lease);
        let is_going_back =
            |keeper| matches!(keeper, Gatekeeper::Ledger(home) if self.was_handing_over(home, since, at));
        let ends = holder.and_then(|it| it.lodging?.tenant).into_iter().chain([authority.tenant]);
        authority.makers().chain(ends).any(|maker| self.tries(maker, since, at).next().is_some())
            || self
                .gatekeepers(&Authority { guards: Vec::new(), ..authority.clone() }, at)
                .into_iter()
                .any(is_going_back)
    }

    fn was_handing_over(&self, home: usize, from: Time, until: Time) -> bool {
        let mut begun = self.hand_overs.iter().filter(|it| it.home == home && it.began <= until);
        begun.any(|it| it.ended.into_iter().chain(self.death(it.by)).all(|end| from < end))
    }

    /// The tries at moving a tenant that were under way between these times.
    pub fn tries(&self, tenant: Id, from: Time, until: Time) -> impl Iterator<Item = &Move> {
        let all = self.moves.get(&tenant).into_iter().flatten();
        all.filter(move |it| it.began <= until && self.end_of(it).is_none_or(|end| from < end))
    }

    fn end_of(&self, attempt: &Move) -> Option<Time> {
        attempt.ended.as_ref().map(|(end, _)| *end).or_else(|| self.death(attempt.by))
    }

    /// Whether a keeper's hand-back of that ledger can have ended its gates at `at`.
    pub fn was_handed_back(&self, home: usize, at: Time) -> bool {
        let servers = self.servings.iter().filter(|&&(.., ledger)| ledger == home);
        servers.clone().zip(servers.skip(1)).any(|(&(_, keeper, _), &(back, next, _))| {
            (keeper.node != home && next.node == home)
                && (back.saturating_sub(LAST_COMMIT + SLACK)..back + self.time_to_break()).contains(&at)
        })
    }

    /// Where each try at moving a tenant led, and until when, up to `at`. One that fails may have cut it off, or moved it.
    pub fn moves_of(&self, tenant: Id, at: Time) -> impl Iterator<Item = (usize, Time)> {
        let begun = self.moves.get(&tenant).into_iter().flatten().filter(move |it| it.began <= at);
        begun.map(move |it| (it.to, self.end_of(it).unwrap_or(at).min(at)))
    }

    /// The homes that a tenant may have had between these times.
    pub fn homes_of(&self, tenant: Id, from: Time, until: Time) -> Vec<usize> {
        let moves = self.moves.get(&tenant).map_or(&[][..], Vec::as_slice);
        let is_done = |it: &Move| matches!(it.ended, Some((end, Ok(()))) if end <= from);
        let last_done = moves.iter().rposition(is_done);
        let first = self.homes.get(&tenant).copied().filter(|_| last_done.is_none());
        let later = moves[last_done.unwrap_or(0)..].iter().filter(|it| it.began <= until);
        first.into_iter().chain(later.map(|it| it.to)).collect()
    }

    fn gatekeepers(&self, authority: &Authority, at: Time) -> Vec<Gatekeeper> {
        let mut keepers = Vec::new();
        for gate in authority.gates.iter().chain(&authority.guards) {
            let Some(fate) = self.gates.get(&gate.id) else { continue };
            for home in self.homes_of(gate.maker, at.saturating_sub(self.time_to_break()), at) {
                keepers.push(match fate.lender {
                    Some(lender) if lender.node == home => Gatekeeper::Node(home),
                    _ => Gatekeeper::Ledger(home),
                });
            }
        }
        keepers
    }
}
