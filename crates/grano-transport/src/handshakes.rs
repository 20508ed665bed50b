//! Connections that are being made.
//!
//! An initiation may be a replay, so answering one changes no link. The first sealed datagram proves that the
//! dialler is live and at its address, and can already carry frames.

use std::net::SocketAddr;
use std::time::Duration;

use foldhash::HashMap;
use grano_vat::{Cursor, LinkId, PublicKey, SecretKey, Time, Vat};
use smallvec::SmallVec;

use crate::admission::{Admission, Initiation};
use crate::connection::{Connection, Context};
use crate::datagram::{BASE_SIZE, ConnectionId, Datagram, Header, Mac};
use crate::noise::{Identity, Initiator, Keys};
use crate::secret::mac;
use crate::socket::{Address, send_plain};

/// A dial that is repeated after this long starts afresh, so that the clock in its hello is recent.
const STALE: Duration = Duration::from_millis(500);
/// How long either end waits for the other's next step.
const DEADLINE: Duration = Duration::from_secs(5);

struct Dial {
    link: LinkId,
    address: Address,
    initiator: Initiator,
    noise: Vec<u8>,
    mac: Mac,
    cookie: Mac,
    started: Time,
}

struct Answer {
    address: Address,
    header: Header,
    keys: Keys,
    remote: PublicKey,
    hello: Vec<u8>,
    reply: Vec<u8>,
    noise: Vec<u8>,
    started: Time,
}

/// A connection that has just come to carry a link.
pub struct Opened {
    pub link: LinkId,
    pub cursor: Cursor,
    pub connection: Connection,
}

pub struct Handshakes {
    identity: Identity,
    key: PublicKey,
    dials: HashMap<ConnectionId, Dial>,
    dials_of: HashMap<LinkId, SmallVec<[ConnectionId; 2]>>,
    pub admission: Admission,
    answers: HashMap<ConnectionId, Answer>,
    /// The answer to each initiation, for its copies. One from another address gets its own keys, or else a
    /// proof from either address would count for the first.
    answered: HashMap<(Mac, SocketAddr), ConnectionId>,
    pub dialled: u64,
    pub failed: u64,
}

fn initiation_mac(responder: PublicKey, from: ConnectionId, noise: &[u8]) -> Mac {
    mac(&responder.0, &[&from, noise].concat())
}

impl Dial {
    fn send(&self, context: &mut Context<'_>, from: ConnectionId) {
        let Self { cookie, mac, .. } = *self;
        let initiation = Datagram::Initiation { from, cookie, mac, noise: self.noise[..].into() };
        send_plain(context.socket, self.address, &initiation, BASE_SIZE);
    }
}

impl Handshakes {
    pub fn new(secret: &SecretKey) -> Self {
        Self {
            identity: Identity::new(secret),
            key: secret.public(),
            dials: HashMap::default(),
            dials_of: HashMap::default(),
            admission: Admission::default(),
            answers: HashMap::default(),
            answered: HashMap::default(),
            dialled: 0,
            failed: 0,
        }
    }

    pub fn has(&self, id: ConnectionId) -> bool {
        self.dials.contains_key(&id) || self.answers.contains_key(&id)
    }

    /// Sends an initiation, or repeats a recent one. `id` is for a new one.
    pub fn dial(
        &mut self,
        vat: &Vat,
        context: &mut Context<'_>,
        id: ConnectionId,
        link: LinkId,
        address: Address,
    ) {
        let mut earlier = self.dials_of.get(&link).into_iter().flatten().map(|id| (*id, &self.dials[id]));
        let last = earlier.rfind(|(_, dial)| dial.address == address);
        if let Some((id, dial)) = last.filter(|(_, dial)| context.now < dial.started + STALE) {
            return dial.send(context, id);
        }
        let cookie = last.map_or(Mac::default(), |(_, dial)| dial.cookie);
        let mut links = vat.links();
        let (Some(status), Some(hello)) = (links.status(link), links.hello(link)) else { return };
        drop(links);
        let Some((initiator, noise)) = self.identity.initiate(status.remote, id, &hello) else { return };
        let mac = initiation_mac(status.remote, id, &noise);
        let dial = Dial { link, address, initiator, noise, mac, cookie, started: context.now };
        dial.send(context, id);
        if last.is_none() {
            // A first meeting cannot wait to find out that it was lost.
            dial.send(context, id);
        }
        self.dials.insert(id, dial);
        self.dials_of.entry(link).or_default().push(id);
        self.dialled += 1;
    }

    pub fn busy_at(&self, link: LinkId) -> Option<SocketAddr> {
        let mut dials = self.dials_of.get(&link)?.iter().map(|id| &self.dials[id]);
        dials.rfind(|dial| dial.cookie != Mac::default()).map(|dial| dial.address.remote)
    }

    pub fn stop_dialling(&mut self, link: LinkId) {
        self.dials_of.remove(&link).into_iter().flatten().for_each(|id| _ = self.dials.remove(&id));
    }

    pub fn take_cookie(&mut self, context: &mut Context<'_>, id: ConnectionId, cookie: Mac) {
        let Some(dial) = self.dials.get_mut(&id) else { return };
        // Later cookies wait for the next repeat, so forged ones cannot make us send more.
        if std::mem::replace(&mut dial.cookie, cookie) == Mac::default() && cookie != Mac::default() {
            dial.send(context, id);
        }
    }

    pub fn take_response(&mut self, vat: &Vat, now: Time, id: ConnectionId, noise: &[u8]) -> Option<Opened> {
        let dial = self.dials.get_mut(&id)?;
        let (keys, to, reply) = dial.initiator.finish(noise)?;
        let Dial { link, address, started, .. } = *dial;
        self.stop_dialling(link);
        let cursor = vat.links().confirm(link, &reply).inspect_err(|_| self.failed += 1).ok()?;
        let connection =
            Connection::new(keys, Header { to, from: id, number: 0 }, address, now - started, now);
        Some(Opened { link, cursor, connection })
    }

    pub fn take_initiation(&mut self, context: &mut Context<'_>, initiation: Initiation, cookie: Mac) {
        let Initiation { address, from, .. } = initiation;
        if initiation.mac == initiation_mac(self.key, from, &initiation.noise)
            && let Some(cookie) =
                self.admission.admit(context.now, &context.shared.secret, initiation, cookie)
        {
            send_plain(context.socket, address, &Datagram::Cookie { to: from, cookie }, 0);
        }
    }

    /// Answers one new initiation, as `id`, and the copies of those that have been answered.
    pub fn answer(&mut self, vat: &Vat, context: &mut Context<'_>, id: ConnectionId) {
        let (mut has_worked, name) = (false, |it: &Initiation| (it.mac, it.address.remote));
        while let Some(initiation) =
            self.admission.next(context.now, !has_worked, |it| self.answered.contains_key(&name(it)))
        {
            if !self.answered.contains_key(&name(&initiation)) {
                has_worked = true;
                let Some(answer) = self.make_answer(vat, context.now, id, &initiation) else {
                    self.failed += 1;
                    continue;
                };
                self.answers.insert(id, answer);
                self.answered.insert(name(&initiation), id);
            }
            if let Some(answer) = self.answers.get(&self.answered[&name(&initiation)]) {
                let response = Datagram::Response { to: initiation.from, noise: answer.noise[..].into() };
                // So a connection opens only if full datagrams pass both ways.
                send_plain(context.socket, initiation.address, &response, BASE_SIZE);
            }
        }
    }

    fn make_answer(&self, vat: &Vat, now: Time, id: ConnectionId, initiation: &Initiation) -> Option<Answer> {
        let (responder, remote, hello) = self.identity.read(initiation.from, &initiation.noise)?;
        let reply = vat.links().offer(remote, &hello);
        let (keys, noise) = responder.respond(id, &reply)?;
        let header = Header { to: initiation.from, from: id, number: 0 };
        Some(Answer { address: initiation.address, header, keys, remote, hello, reply, noise, started: now })
    }

    /// Takes the first sealed datagram of a connection that was answered, and leaves it as it came.
    pub fn take_proof(&mut self, vat: &Vat, now: Time, id: ConnectionId, datagram: &[u8]) -> Option<Opened> {
        self.answers.get(&id)?.keys.opening.open(&mut datagram.to_vec())?;
        let Answer { address, header, keys, remote, hello, reply, started, .. } = self.answers.remove(&id)?;
        let accepted = vat.links().accept_offer(remote, &hello, &reply);
        self.failed += u64::from(accepted.is_none());
        let (link, cursor) = accepted?;
        Some(Opened { link, cursor, connection: Connection::new(keys, header, address, now - started, now) })
    }

    pub fn expire(&mut self, now: Time) {
        self.failed += self.dials.extract_if(|_, dial| now > dial.started + DEADLINE).count() as u64;
        self.dials_of.retain(|_, ids| {
            ids.retain(|id| self.dials.contains_key(id));
            !ids.is_empty()
        });
        self.failed += self.answers.extract_if(|_, answer| now > answer.started + DEADLINE).count() as u64;
        self.answered.retain(|_, id| self.answers.contains_key(id));
    }
}
