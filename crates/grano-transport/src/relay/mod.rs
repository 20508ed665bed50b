//! Forwards datagrams for *guests*: nodes that nobody can dial. `docs/network.md` gives the rules.
//!
//! A guest is wherever its own link to the relay has proved it to be, so that link's heartbeats keep a NAT open, and
//! its challenges follow a change of address.

mod backlog;
mod guest;
mod limits;
mod path;
#[cfg(test)]
pub(crate) mod tests;

use std::net::SocketAddr;
use std::time::Duration;

use foldhash::HashMap;
use grano_vat::wire::crypto::equal;
use grano_vat::wire::encode;
use grano_vat::{Error, LinkId, PublicKey, Result, Time};

use self::backlog::{Backlog, Trip, Waiting};
pub use self::guest::Pass;
use self::guest::{Direction, Guest};
pub use self::limits::Limits;
use self::path::Path;
use crate::admission::host;
use crate::datagram::{BASE_SIZE, ConnectionId, Datagram, ENVELOPE, Mac, split};
use crate::noise::Identity;
use crate::scope::Scope;
use crate::secret::Secret;
use crate::socket::{Address, Socket, send_plain};
use crate::target::Label;

/// How long a guest stays once its link has ended. Its other links may still be saying goodbye.
const LINGER: Duration = Duration::from_secs(10);

/// What a relay has done since it started.
#[derive(Clone, Copy, Default)]
pub struct Totals {
    /// Those that are attached now.
    pub guests: usize,
    pub bytes: u64,
    /// Datagrams that it did not forward.
    pub dropped: u64,
}

/// A node's guests, and their paths. It forwards nothing until a guest has been attached.
pub struct Switchboard {
    secret: Secret,
    guests: HashMap<Label, Guest>,
    paths: HashMap<Label, Path>,
    /// The path that each of the relay's own handshakes is for.
    probes: HashMap<ConnectionId, Label>,
    guests_by_ticket: HashMap<String, u32>,
    /// Guests whose addresses the transport is to look up in its next turn.
    sought: Vec<Label>,
    backlog: Backlog,
    totals: Totals,
}

/// What forwarding needs of the transport.
pub(crate) struct Context<'a> {
    pub now: Time,
    pub socket: &'a mut dyn Socket,
    pub identity: &'a Identity,
    pub address_of: &'a dyn Fn(LinkId) -> Option<Address>,
}

impl Switchboard {
    pub(crate) fn new(random: [u8; 32]) -> Self {
        let secret = Secret::new(blake3::derive_key("grano relay", &random));
        let (guests, paths, probes, guests_by_ticket, backlog, totals) = Default::default();
        Self { secret, guests, paths, probes, guests_by_ticket, sought: Vec::new(), backlog, totals }
    }

    pub fn totals(&self) -> Totals {
        Totals { guests: self.guests.len(), ..self.totals }
    }

    /// Makes a guest of `node`, which is at the other end of `link`.
    pub fn attach(&mut self, now: Time, node: PublicKey, link: LinkId, pass: Pass) -> Result<()> {
        let label = Label::of_guest(node);
        let is_same = |(other, _): &(Pass, Time)| other.ticket == pass.ticket;
        if !self.guests.get(&label).is_some_and(|guest| guest.passes.iter().any(is_same)) {
            let count = self.guests_by_ticket.entry(pass.ticket.clone()).or_default();
            if *count >= pass.limits.guests.get() {
                return Err(Error::overloaded(format_args!(
                    "the relay's ticket is at its quota, guests={count}"
                )));
            }
            *count += 1;
        }
        let guest = self.guests.entry(label).or_insert_with(|| Guest::new(link));
        // It attaches again now and then, to learn whether its datagrams still come.
        (guest.link, guest.located_on) = (link, None);
        guest.passes.retain(|other| !is_same(other));
        guest.passes.push((pass, now + LINGER));
        Ok(())
    }

    /// Whether a guest's link is known to have proved an address. One that only TCP or another relay carries has not.
    ///
    /// If not, the transport looks in its next turn.
    pub fn is_located(&mut self, node: PublicKey) -> bool {
        let label = Label::of_guest(node);
        let is_located = self.guests.get(&label).is_some_and(|guest| guest.located_on == Some(guest.link));
        self.sought.extend((!is_located).then_some(label));
        is_located
    }

    pub(crate) fn locate(&mut self, address_of: impl Fn(LinkId) -> Option<Address>) {
        while let Some(label) = self.sought.pop() {
            if let Some(guest) = self.guests.get_mut(&label)
                && let Some(address) = address_of(guest.link)
            {
                (guest.address, guest.located_on) = (Some(address), Some(guest.link));
            }
        }
    }

    /// Gives `guest` a path to `node`, which opens once that node has proved to be at `remote`.
    ///
    /// The caller applies the dial policy.
    pub fn dial(
        &mut self,
        now: Time,
        guest: PublicKey,
        node: PublicKey,
        remote: SocketAddr,
    ) -> Result<Label> {
        let (name, address) = (Label::of_guest(guest), Address { remote, local: None });
        let label = self.label(name, address);
        let guest = self.guests.get_mut(&name).and_then(|guest| Some((guest.limits(now)?, guest)));
        let (limits, guest) =
            guest.ok_or_else(|| Error::refused("only a relay's guests may have it dial"))?;
        if !guest.may_dial(now, limits) {
            return Err(Error::overloaded("this guest is at its quota of dials"));
        } else if !self.paths.contains_key(&label) {
            if !guest.has_room(limits, None) {
                return Err(Error::overloaded("this guest is at its quota of paths"));
            }
            guest.add_path(host(remote));
        }
        let path = self.paths.entry(label).or_insert_with(|| Path::new(now, name, address));
        if !path.is_proved() {
            let id = self.secret.draw();
            path.dial(now, id, node);
            self.probes.insert(id, label);
        }
        Ok(label)
    }

    /// Only the guest ever sees it, so whoever names it may send on the path.
    fn label(&self, guest: Label, address: Address) -> Label {
        Label(self.secret.mac(&encode(&("path", guest, address.remote, address.is_websocket()))))
    }

    fn token(&self, path: Label) -> Mac {
        self.secret.mac(&encode(&("knock", path)))
    }

    /// Takes a [`Datagram::ToRelay`]. Returns its guest's link if it went along a proved path.
    pub(crate) fn forward(
        &mut self,
        context: &mut Context<'_>,
        from: Address,
        label: Label,
        envelope: &mut [u8],
    ) -> Option<LinkId> {
        let (name, direction, path) = match self.paths.get(&label) {
            Some(path) => (path.guest, Direction::FromGuest, label),
            None => (label, Direction::ToGuest, self.label(label, from)),
        };
        let now = context.now;
        let Some((limits, guest)) = self.guests.get_mut(&name).and_then(|it| Some((it.limits(now)?, it)))
        else {
            if let Direction::ToGuest = direction {
                turn_away(context.socket, from, &envelope[ENVELOPE..]);
            }
            self.totals.dropped += 1;
            return None;
        };
        let (link, trip) = (guest.link, Trip { from, guest: name, direction, path });
        match guest.charge(now, limits, direction, envelope.len(), self.backlog.has_room()) {
            Some(Duration::ZERO) => self.carry(context, trip, envelope),
            Some(wait) => self.backlog.push(now + wait, Waiting { trip, envelope: envelope.to_vec() }),
            None => self.totals.dropped += 1,
        }
        self.paths.get(&path)?.is_proved().then_some(link)
    }

    /// Forwards what has waited long enough.
    pub(crate) fn forward_due(&mut self, context: &mut Context<'_>) {
        while let Some(Waiting { trip, mut envelope }) = self.backlog.pop_due(context.now) {
            self.carry(context, trip, &mut envelope);
        }
    }

    pub(crate) fn deadline(&self) -> Time {
        self.backlog.deadline()
    }

    fn carry(&mut self, context: &mut Context<'_>, trip: Trip, envelope: &mut [u8]) {
        let carried = match trip.direction {
            Direction::FromGuest => self.carry_from_guest(context, trip.path, envelope),
            Direction::ToGuest => self.carry_to_guest(context, trip, envelope),
        };
        match carried {
            Some(()) => self.totals.bytes += envelope.len() as u64,
            None => self.totals.dropped += 1,
        }
    }

    fn carry_from_guest(
        &mut self,
        context: &mut Context<'_>,
        label: Label,
        envelope: &mut [u8],
    ) -> Option<()> {
        let (path, now) = (self.paths.get_mut(&label)?, context.now);
        self.guests.get(&path.guest)?.limits_to_carry(now)?;
        relabel(envelope, path.guest);
        let is_sent = path.send(context.socket, envelope);
        is_sent.then_some(()).or_else(|| path.probe(context.socket, context.identity, envelope))
    }

    fn carry_to_guest(&mut self, context: &mut Context<'_>, trip: Trip, envelope: &mut [u8]) -> Option<()> {
        let (Trip { from, guest: name, path: label, .. }, now) = (trip, context.now);
        let guest = self.guests.get_mut(&name)?;
        guest.address = (context.address_of)(guest.link).or(guest.address);
        let limits = guest.limits_to_carry(now)?;
        let Some(to) = guest.address else {
            turn_away(context.socket, from, &envelope[ENVELOPE..]);
            return None;
        };
        if !self.paths.contains_key(&label) {
            self.admit(label, Path::new(now, name, from), limits)?;
        }
        let token = (!self.paths[&label].is_proved()).then(|| self.token(label));
        let path = self.paths.get_mut(&label)?;
        path.hear(now, envelope.len());
        token.map(|token| path.send(context.socket, &encode(&Datagram::Knock { guest: name, token })));
        relabel(envelope, label);
        context.socket.send(to, envelope, envelope.len());
        Some(())
    }

    /// Adds a path from an address that may be forged, so such paths give way to each other.
    fn admit(&mut self, label: Label, path: Path, limits: Limits) -> Option<()> {
        let (guest, dialler) = (self.guests.get_mut(&path.guest)?, host(path.address.remote));
        let is_proxy =
            path.address.is_websocket() && Scope::of(path.address.remote.ip()) != Some(Scope::Public);
        while !guest.has_room(limits, Some((dialler, is_proxy))) {
            let oldest = guest.newcomers.pop_front()?;
            if self.paths.get(&oldest).is_some_and(|path| !path.is_proved()) {
                guest.remove_path(host(self.paths.remove(&oldest)?.address.remote));
            }
        }
        guest.add_path(dialler);
        guest.newcomers.push_back(label);
        self.paths.insert(label, path);
        Some(())
    }

    /// Takes a [`Datagram::Echo`].
    pub(crate) fn take_echo(
        &mut self,
        socket: &mut dyn Socket,
        now: Time,
        from: Address,
        guest: Label,
        token: Mac,
    ) {
        let label = self.label(guest, from);
        if equal(&token, &self.token(label))
            && let Some(path) = self.paths.get_mut(&label)
        {
            path.prove(socket, now);
        }
    }

    /// A guest's accomplice could answer from elsewhere, if it came to see the initiation.
    fn probed(&mut self, id: ConnectionId, from: Address) -> Option<&mut Path> {
        self.paths.get_mut(self.probes.get(&id)?).filter(|path| path.address.remote == from.remote)
    }

    pub(crate) fn take_cookie(&mut self, from: Address, id: ConnectionId, cookie: Mac) {
        self.probed(id, from).and_then(|path| path.take_cookie(cookie));
    }

    pub(crate) fn take_response(
        &mut self,
        socket: &mut dyn Socket,
        now: Time,
        from: Address,
        id: ConnectionId,
        noise: &[u8],
    ) {
        self.probed(id, from).and_then(|path| path.take_response(socket, now, noise));
    }

    /// After a proxy's restart, each of its pages needs a new path.
    pub(crate) fn expire_closed(&mut self, now: Time, socket: &dyn Socket) {
        let closed = self.paths.values_mut().filter(|path| socket.has_closed(path.address));
        closed.for_each(|path| path.expires = now);
    }

    /// Drops what has ended. Call it about once a second.
    pub(crate) fn tidy(&mut self, now: Time, is_open: impl Fn(LinkId) -> bool) {
        let Self { guests, paths, probes, guests_by_ticket, .. } = self;
        guests.retain(|_, Guest { link, passes, newcomers, .. }| {
            passes.retain_mut(|(pass, ends)| {
                if is_open(*link) && pass.host.upgrade().is_some_and(|host| !host.is_removed()) {
                    *ends = now + LINGER;
                }
                let stays = now < *ends && pass.gates.failure(now).is_none();
                *guests_by_ticket.get_mut(&pass.ticket).expect("the pass was counted") -= u32::from(!stays);
                stays
            });
            newcomers.retain(|label| paths.get(label).is_some_and(|path| !path.is_proved()));
            !passes.is_empty()
        });
        guests_by_ticket.retain(|_, count| *count > 0);
        paths.retain(|_, path| match guests.get_mut(&path.guest) {
            Some(guest) if now >= path.expires => {
                guest.remove_path(host(path.address.remote));
                false
            }
            guest => guest.is_some(),
        });
        probes.retain(|id, label| {
            paths.get(label).and_then(|it| it.probe.as_ref()).is_some_and(|it| it.id == *id)
        });
    }
}

fn relabel(envelope: &mut [u8], label: Label) {
    postcard::to_slice(&Datagram::FromRelay(label), envelope).expect("both envelopes have one size");
}

/// Tells a dialler that there is no such guest, so that it need not wait for a lease.
fn turn_away(socket: &mut dyn Socket, dialler: Address, datagram: &[u8]) {
    if let Some((Datagram::Initiation { from, .. }, _)) =
        split(datagram).filter(|_| datagram.len() == BASE_SIZE)
    {
        send_plain(socket, &dialler.into(), &Datagram::Absent { to: from }, 0);
    }
}
