//! Sending messages.

use grano_wire::{Contact, Error, GuardId, PartyId, Payload, Probe, PublicKey, Result, Time};

use crate::Reach;
use crate::allowance::{Claim, Room};
use crate::duty::Duty;
use crate::errors::link_ended;
use crate::host::{Host, Message};
use crate::ids::{Import, Lane, LinkId, PeerId, SessionId};
use crate::link::notices::Dropped;
use crate::node::endpoint::Endpoint;

impl<H: Host> Endpoint<H> {
    /// A handle to the root object of peer `host` on `node`, which is dialled if need be.
    pub fn root_of(&mut self, peer: PeerId, node: &Contact, host: PublicKey) -> Result<H::Cap> {
        let (reach, hints) = Reach::of_contact(node);
        let hints = Vec::from_iter(hints).join(" ");
        self.with_node(node.key, &hints, (None, reach), |link| link?.root_of(peer, host))
    }

    /// Asks to be told once none of a guard's messages can start. Returns whether all have been written. Unless it
    /// `drops` them, it asks nothing until then.
    pub fn recall(&mut self, session: SessionId, guard: GuardId, drops: Option<Dropped>) -> bool {
        self.on(session.link, |link| link.recall(session, guard, drops)).unwrap_or(true)
    }

    /// Lets a guard's messages start until then. Returns `false` if that cannot be said yet.
    pub fn give_warrant(&mut self, session: SessionId, guard: GuardId, until: Time) -> bool {
        self.on(session.link, |link| link.give_warrant(guard, until)).unwrap_or(true)
    }

    /// Whether that has been answered, or the session's break has been reported.
    pub fn has_recalled(&self, session: SessionId, guard: GuardId) -> bool {
        self.peek(session.link, |link| link.has_recalled(session, guard)).unwrap_or(true)
    }

    /// Sends a message to an import, of which `target` is a handle. Returns its number, or gives it back.
    #[inline(always)]
    pub fn send(
        &mut self,
        import: Import,
        target: &H::Cap,
        message: Message<H>,
    ) -> Result<u64, (Message<H>, Error)> {
        let mut unsent = Some(message);
        match self.send_in_place(import, target, &mut unsent) {
            Ok(number) => {
                // It is empty, which the compiler cannot see.
                std::mem::forget(unsent);
                Ok(number)
            }
            Err(error) => Err((unsent.expect("one that is refused is left"), error)),
        }
    }

    #[inline(never)]
    fn send_in_place(
        &mut self,
        import: Import,
        target: &H::Cap,
        unsent: &mut Option<Message<H>>,
    ) -> Result<u64> {
        self.with(
            import.session.link,
            #[inline(always)]
            |link| link.ok_or_else(link_ended)?.send(import, target, unsent),
        )
    }

    /// Sends a message to the answer of a question. It is given back if it must wait for that answer instead.
    pub fn pipe(
        &mut self,
        session: SessionId,
        question: u64,
        message: Message<H>,
    ) -> Result<u64, Message<H>> {
        let (mut message, mut certified) = (Some(message), None);
        loop {
            match self.on(session.link, |link| link.pipe(session, question, &mut message, certified)) {
                Some(Ok(number)) => return Ok(number),
                Some(Err(Some((mut references, recipient)))) => {
                    self.certify(session.link, recipient, &mut references, false);
                    certified = Some(references);
                }
                Some(Err(None)) | None => return Err(message.expect("it has not been taken")),
            }
        }
    }

    /// Whether a pipelined question has been answered, or a call that was piped on it. That one's answer can come first.
    pub fn is_heard_from(&mut self, session: SessionId, question: u64) -> bool {
        self.on(session.link, |link| link.is_heard_from(question)).unwrap_or_default()
    }

    /// Whether to accept a message that will be sent later, when `held` bytes of others wait for that too.
    pub fn admit_held(
        &mut self,
        import: Import,
        payload: &Payload<H::Cap>,
        duty: Duty,
        held: usize,
    ) -> Result<()> {
        self.on(import.session.link, |link| link.admit_held(import, payload, duty, held)).unwrap_or(Ok(()))
    }

    /// Has a call's method told that its caller has gone. A cancellation would keep it from starting, and leave a gap.
    pub fn orphan(&mut self, session: SessionId, number: u64) {
        self.on(session.link, |link| link.orphan(session, number));
    }

    /// Lets a call's method push parts of its result.
    pub fn listen(&mut self, session: SessionId, number: u64, credit: u16) {
        self.on(session.link, |link| link.listen(session, number, credit));
    }

    /// Asks that a call not run. Its answer says whether that was in time.
    pub fn cancel(&mut self, session: SessionId, number: u64) {
        self.on(session.link, |link| link.cancel(session, number));
    }

    /// Forgets a call that has been cancelled and whose caller has stopped waiting, since its host may never answer.
    ///
    /// Only the host can say whether the calls piped on it ran, so it stays for as long as one of those waits.
    pub fn give_up(&mut self, session: SessionId, number: u64) {
        self.on(session.link, |link| link.give_up(session, number));
    }

    /// The bytes that wait for an import's session, if as many again would be refused.
    pub fn waiting_if_half_full(&mut self, import: Import) -> Option<usize> {
        self.on(import.session.link, |link| link.waiting_if_half_full(import))?
    }

    /// Whether a message that is sent now would not join a queue, or the reference has broken.
    pub fn has_room(&mut self, import: Import) -> bool {
        self.on(import.session.link, |link| link.has_room(import)).unwrap_or(true)
    }

    /// The same for the path, and for what all the peer's sessions share. The host is not told when this changes.
    pub fn has_shared_room(&mut self, import: Import) -> bool {
        self.on(import.session.link, |link| link.has_shared_room(import)).unwrap_or(true)
    }

    /// Whether the next message on this import is within its ration. If so, it keeps its place there.
    pub fn promise_ration(&mut self, import: Import, claim: &mut Claim) -> Room {
        self.on(import.session.link, |link| link.promise_ration(import, claim)).unwrap_or(Room::Promised)
    }

    /// Whether an import's host is behind with its session's messages.
    pub fn has_ration(&mut self, Import { session, object, .. }: Import) -> bool {
        let is_behind = self.on(session.link, |link| {
            let s = link.sessions.live(session)?;
            Some(link.allowance_key(Lane { session: s, object }).is_some() || link.has_standing_queue(s))
        });
        is_behind.flatten().unwrap_or_default()
    }

    /// The party whose call this was has heard that it failed, or will never listen again and wants the rest to run.
    pub fn say_heard(&mut self, link: LinkId, question: u64) {
        self.on(link.key, |link| link.say_heard(question));
    }

    /// Nothing more that this party has sent is to start at the other end of the link.
    pub fn cut_party(&mut self, link: LinkId, party: PartyId) {
        self.on(link.key, |link| link.cut_party(party));
    }

    /// Tells an import's host that a forward waits for room there.
    pub fn say_stuck(&mut self, import: Import, probe: Probe) {
        self.on(import.session.link, |link| link.say_stuck(import, probe));
    }
}
