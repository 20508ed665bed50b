//! Changing a reference's gates as it is passed on. The giver names them, and the host puts them on.

use std::time::Duration;

use grano_wire::{
    Crossing, Error, Limit, MAX_MAKER_HINTS, MAX_NAMED_GATES, MAX_NOTED_BYTES, MAX_ROLE_BYTES, MAX_ROLES,
    NamedGate, PublicKey, Result, each, put,
};

use crate::accounts::Resource;
use crate::config::drift;
use crate::gatekeeper::{Arrival, Change, Named, Outward};
use crate::host::Host;
use crate::ids::{Import, LinkKey, SessionSlot};
use crate::link::gates::Kept;
use crate::link::state::Link;
use crate::rules::Rule;
use crate::shared::Shared;

/// Room for a certificate with all the gates and limits that it can name, its note, its signature and its path.
pub(crate) const MAX_REDEMPTION_BYTES: usize =
    1024 + MAX_NAMED_GATES * (MAX_MAKER_HINTS + 64) + MAX_NOTED_BYTES + MAX_LIMITS * (MAX_ROLE_BYTES + 2);
/// Every role, and the earliest expiry.
const MAX_LIMITS: usize = MAX_ROLES + 1;

/// As many whole hints as fit.
fn some_hints(hints: &str) -> &str {
    let ends = hints.match_indices(' ').map(|(end, _)| end).chain([hints.len()]);
    &hints[..ends.take_while(|&end| end <= MAX_MAKER_HINTS).last().unwrap_or(0)]
}

/// The node at the end of link `reader` needs no hints for itself.
pub(crate) fn write_gates<G>(node: &Shared, gates: &Named<G>, reader: Option<LinkKey>, run: &mut Vec<u8>) {
    for &(name, _) in gates {
        let directory = (name.maker != node.key).then(|| node.directory.lock());
        let third =
            directory.as_ref().and_then(|it| it.open_to(&name.maker)).filter(|it| Some(it.link) != reader);
        put(&NamedGate { name, hints: third.map_or("", |it| some_hints(&it.hints)) }, run);
    }
}

fn read_limits(run: &[u8]) -> Result<Box<[Limit]>> {
    let limits: Box<[Limit]> = each(run).take(MAX_LIMITS + 1).collect::<Result<_, _>>()?;
    if limits.len() > MAX_LIMITS {
        Err(Error::refused("a hand-off names too many limits"))
    } else {
        Ok(limits)
    }
}

impl<H: Host> Link<H> {
    /// Whether the local peer of session `s` may name this many more gates in it.
    pub(crate) fn admit_crossings(&self, s: SessionSlot, count: usize) -> Result<()> {
        let session = &self.sessions[s];
        let named = Resource::Crossings.bytes(session.crossings as usize);
        self.accounts.admit_many(session.peer, Resource::Crossings, count, named)
    }

    /// What asks the remote peer of session `s` for `change`, with its gates written into `run`.
    pub(crate) fn write_crossing<'a>(
        &mut self,
        s: SessionSlot,
        change: Option<&Change<H::Gate>>,
        run: &'a mut Vec<u8>,
    ) -> Crossing<'a> {
        let Outward { gates, note, is_echo, limits, token } = match change {
            None => return Crossing::None,
            Some(Change::Back) => return Crossing::Back,
            Some(Change::Out(outward)) => outward,
        };
        let is_shut = self.gains_shut_gate(change);
        self.name_gates(s, gates, !is_shut, run);
        let named = run.len();
        limits.iter().for_each(|&limit| put(&self.as_theirs(limit), run));
        let (gates, limits) = run.split_at(named);
        Crossing::Out {
            gates: gates.into(),
            note: note.clone(),
            is_echo: *is_echo,
            limits: limits.into(),
            token: *token,
            is_shut,
        }
    }

    /// An expiry goes by the least that the host's clock can show now, so no delay on its way can put it off.
    fn as_theirs(&self, limit: Limit) -> Limit {
        match limit {
            Limit::Until(end) if Rule::ExpiryOnHostsClock.holds() => {
                let now = self.host.now();
                Limit::Until(self.lease.their_clock(now) + (end - now))
            }
            _ => limit,
        }
    }

    /// Names gates to the remote peer of session `s`, and keeps them until its node has had time to ask about them.
    /// See [`Kept::opens`].
    pub(crate) fn name_gates(
        &mut self,
        s: SessionSlot,
        gates: &Named<H::Gate>,
        opens: bool,
        run: &mut Vec<u8>,
    ) {
        write_gates(&self.node, gates, Some(self.id.key), run);
        self.keep_gates(s, gates, opens);
    }

    /// For a hand-off that must wait, and will name them. Its recipient has a promise for it meanwhile.
    pub(crate) fn keep_gained_gates(&mut self, s: SessionSlot, change: Option<&Change<H::Gate>>) {
        if let Some(Change::Out(outward)) = change {
            self.keep_gates(s, &outward.gates, !self.gains_shut_gate(change));
        }
    }

    fn keep_gates(&mut self, session: SessionSlot, gates: &Named<H::Gate>, opens: bool) {
        let until = self.host.now() + self.keeps_gates_for();
        for (_, gate) in gates.iter().filter(|_| Rule::KeepNamedGates.holds()) {
            self.gates.kept.push_back(Kept { until, gate: gate.clone(), session, opens });
            self.add_row(session, Resource::Crossings);
        }
    }

    pub(crate) fn keeps_gates_for(&self) -> Duration {
        let lifetime = self.terms.map_or(self.node.config.cert_ttl, |terms| terms.cert_ttl);
        lifetime + drift(lifetime)
    }

    pub(crate) fn noted_guards(&mut self, import: Import, run: &[u8]) -> Result<Named<H::Gate>> {
        let session = &self.sessions[self.lane_of(import)?.session];
        self.read_gates(*self.names.key(session.parties.local), run)
    }

    /// What the remote peer of session `giver` asks for. The makers of its gates are asked about them meanwhile.
    pub(crate) fn read_crossing(
        &mut self,
        giver: SessionSlot,
        crossing: Crossing<'_>,
        is_for_host: bool,
    ) -> Result<Option<Box<Arrival<H::Gate>>>> {
        let remote = self.sessions[giver].parties.remote;
        let is_shut = matches!(crossing, Crossing::Out { is_shut: true, .. });
        let change = match crossing {
            Crossing::None => return Ok(None),
            Crossing::Back => Change::Back,
            Crossing::Out { is_echo: true, .. }
                if is_for_host && self.host.takes_echoes(&self.sessions[giver].shared) =>
            {
                return Ok(None);
            }
            Crossing::Out { note: Some(note), .. } if note.gate_bytes() > MAX_NOTED_BYTES => {
                return Err(Error::refused("a hand-off's note is too long"));
            }
            Crossing::Out { gates, note, is_echo, limits, token, .. } => Change::Out(Outward {
                limits: read_limits(limits)?,
                gates: self.read_gates(*self.names.key(remote), gates)?,
                note,
                is_echo,
                token,
            }),
        };
        let giver = *self.names.key(remote);
        let (giver_node, tab) = (self.remote, self.gates.tabs.of(giver));
        Ok(Some(Box::new(Arrival { change, giver, giver_node, tab, is_shut, on_its_way: None })))
    }

    pub(crate) fn read_gates(&mut self, sharer: PublicKey, run: &[u8]) -> Result<Named<H::Gate>> {
        let named: Vec<NamedGate<'_>> = each(run).take(MAX_NAMED_GATES + 1).collect::<Result<_, _>>()?;
        if named.len() > MAX_NAMED_GATES {
            return Err(Error::refused("a hand-off names too many gates"));
        }
        self.count_link();
        self.admit_gate(sharer)?;
        named.into_iter().map(|named| Ok((named.name, self.named_gate(sharer, named)?))).collect()
    }
}
