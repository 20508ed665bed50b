//! Answering initiations on other threads, while many wait. Most of a handshake is arithmetic, and an offer changes no link.

use grano_vat::Vat;

use super::{Answer, Handshakes};
use crate::admission::Initiation;
use crate::connection::Context;
use crate::datagram::{ConnectionId, Header};
use crate::noise::{Greeted, Identity};

/// An initiation that any thread may answer.
pub struct Unanswered {
    id: ConnectionId,
    initiation: Initiation,
    identity: Identity,
}

/// What that has come to, for the transport that gave it out.
pub struct Worked {
    id: ConnectionId,
    initiation: Initiation,
    answer: Option<Answer>,
    /// That opens a connection at once, which only the transport can do.
    has_flight: bool,
}

impl Unanswered {
    pub fn answer(self, vat: &Vat) -> Worked {
        let (Self { id, initiation, identity }, mut has_flight) = (self, false);
        let read = identity.read(initiation.from, &initiation.noise, |_| {
            has_flight = true;
            None
        });
        let connection = (initiation.way, Header { to: initiation.from, from: id, number: 0 });
        let answer = read.filter(|_| !has_flight).and_then(|(responder, Greeted { remote, hello, .. })| {
            Answer::offer(vat, vat.now(), connection, responder, (remote, hello))
        });
        Worked { id, initiation, answer, has_flight }
    }
}

impl Handshakes {
    /// The next new initiation, to be answered as `id`. Its copies are ignored meanwhile.
    pub fn give_out(&mut self, id: ConnectionId) -> Option<Unanswered> {
        let name = |it: &Initiation| (it.mac, it.way.target());
        let initiation = self.admission.next_spare(|it| !self.answered.contains_key(&name(it)))?;
        self.answered.insert(name(&initiation), id);
        Some(Unanswered { id, initiation, identity: self.identity.clone() })
    }

    pub fn take_back(
        &mut self,
        context: &mut Context<'_>,
        Worked { id, initiation, answer, has_flight }: Worked,
    ) {
        let name = (initiation.mac, initiation.way.target());
        self.answered.remove(&name);
        self.admission.note_answer(context.now);
        match answer {
            Some(answer) => {
                answer.send(context, &initiation);
                self.answers.insert(id, answer);
                self.answered.insert(name, id);
            }
            None if has_flight => self.admission.put_back(initiation),
            None => self.failed += 1,
        }
    }
}
