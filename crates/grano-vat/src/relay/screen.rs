//! What a peer needs that relays for parties on another wire.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use grano_proto::Resource;
use grano_wire::{Error, ErrorKind, Result};

use crate::call::{Control, Message, Payload, Responder, Stage};
use crate::cap::{Cap, Kind};
use crate::flat::Section;
use crate::gate::{Gates, Lent};
use crate::mailbox::{Delivery, Source};
use crate::peer::Peer;
use crate::turn::{self, Context};

impl Peer {
    /// Says that its objects stand for other parties' objects, so that it has no right to them of its own. What it
    /// sends outside any method is those parties' too, and has this peer as its [caller](crate::turn::caller).
    pub fn set_relay(&self) {
        self.is_relay.store(true, SeqCst);
    }

    /// Runs `work` on this thread, as a task of this peer.
    pub fn enter<R>(self: &Arc<Self>, work: impl FnOnce() -> R) -> R {
        Context::Task(self.clone(), None).enter(work)
    }

    /// A neighbour's import as this peer's own, so that messages on it go under this peer's key.
    ///
    /// What has a guard, or may come to have one, stays as it is, since only its holder checks that.
    pub fn receive(self: &Arc<Self>, cap: Cap) -> Cap {
        if cap.may_become_guarded() || cap.is_guarded() || cap.object().is_some() {
            return cap;
        }
        let mut payload = Payload::of_cap(cap);
        self.take_over(&mut payload, None);
        payload.caps.remove(0)
    }
}

/// A [keepsake](Cap::keep_until_dropped) of a relay's object, which says what its wire cannot carry.
#[derive(Clone, Copy)]
pub struct Screen(pub fn(&Payload) -> Result<()>);

/// A message that has passed its gates at a relay, and has yet to reach its object. A revocation waits for it.
pub struct Passage {
    peer: Arc<Peer>,
    gates: Gates,
    _lent: Lent,
}

impl Passage {
    /// For the message whose method is starting, if its sender's access can be taken back.
    pub fn of_turn() -> Option<Passage> {
        let (peer, gates) = (turn::peer()?, turn::gates());
        gates.is_revocable().then(|| Passage { peer, _lent: Lent::new(&gates), gates })
    }

    /// Those gates.
    pub fn gates(&self) -> &Gates {
        &self.gates
    }

    /// Completes when one of them closes.
    pub async fn closed(&self) -> Error {
        self.peer.when_closed(self.gates.clone()).await
    }
}

impl Cap {
    /// Every gate that this node checks for it: its own, and its guard's.
    pub fn gates_here(&self) -> [Gates; 2] {
        [self.gates().clone(), self.guard_gates()]
    }

    /// Refuses a one-way message that its object's [`Screen`] would not let by, while that harms only its sender.
    #[inline]
    pub(crate) fn screen(&self, message: &Message) -> Result<()> {
        if message.responder.wants_reply() {
            return Ok(());
        }
        let verdict = self.screen_payload(&message.payload);
        verdict.inspect_err(|why| message.slip.iter().for_each(|slip| slip.party.leave_gap(slip.number, why)))
    }

    #[inline]
    fn screen_payload(&self, payload: &Payload) -> Result<()> {
        let is_relayed = self.hosted().is_some_and(|(_, host)| host.is_relay.load(SeqCst));
        is_relayed.then(|| self.keepsake()).flatten().map_or(Ok(()), |Screen(check)| check(payload))
    }

    /// The same for a message that is about to be held back. If this is a promise, it breaks rather than settle on
    /// an object that could not take the message, for as long as the result is kept.
    pub(crate) fn screen_held(&self, message: &Message) -> Result<Option<Arc<Payload>>> {
        if message.responder.wants_reply() || !self.is_pending() {
            return self.screen(message).map(|()| None);
        }
        let copy = Arc::new(message.payload.clone());
        self.screen_copy(&copy).map(|()| Some(copy))
    }

    pub(crate) fn screen_copy(&self, copy: &Arc<Payload>) -> Result<()> {
        loop {
            let end = self.end();
            let Kind::Promise(promise) = &end.0 else { return end.screen_payload(copy) };
            let (_section, mut pending) = (Section::locked(), promise.pending.lock());
            if promise.resolution().is_none() {
                let held = &mut pending.rare.get_or_insert_default().held;
                if held.len() == held.capacity() {
                    held.retain(|it| it.strong_count() > 0);
                }
                held.push(Arc::downgrade(copy));
                return Ok(());
            }
        }
    }

    /// The bytes that a message sent now would wait behind, if the object is on this node.
    pub fn bytes_ahead(&self) -> Option<usize> {
        let (object, host) = self.hosted()?;
        Some(host.vat.lock_at(object.id()).host.tenant(host.id).mailbox.bytes_ahead(object.id()))
    }

    /// The same for any object, if half of the room in which its messages wait on this node has been taken.
    pub fn bytes_ahead_if_half_full(&self) -> Option<usize> {
        if let Kind::Remote(remote) = &self.end().0 {
            return remote.session.vat.lock().waiting_if_half_full(remote.import());
        }
        let (_, host) = self.hosted()?;
        let is_half_full = host.vat.lock().accounts.is_half_full(host.id, Resource::InboxBytes);
        self.bytes_ahead().filter(|_| is_half_full)
    }
}

impl Delivery {
    /// A relay's wire carries no time, and can delay a message without bound.
    #[inline]
    pub(crate) fn screen_deadline(&self) -> Result<()> {
        let is_binding = match &self.source {
            Source::Remote(_, receipt) => {
                receipt.options.as_ref().and_then(|it| it.deadline).is_some_and(|it| it.is_binding)
            }
            Source::Local { responder, .. } => responder.control().is_some_and(|it| it.is_binding),
        };
        if is_binding && self.target.keepsake::<Screen>().is_some() {
            let why =
                "an OCapN host cannot be held to a time by which a call must start: give it only a timeout";
            return Err(Error::new(ErrorKind::Invalid, why));
        }
        Ok(())
    }
}

impl Responder {
    /// Whether messages wait on the caller's promise, and have not [gone ahead](Responder::pipeline).
    pub fn has_parked(&self) -> bool {
        self.promise().is_some_and(|promise| {
            let _section = Section::locked();
            !promise.pending.lock().parked.is_empty()
        })
    }
}

impl Control {
    /// Whether the call has left for another node.
    pub fn is_sent(&self) -> bool {
        matches!(self.state.lock().stage, Stage::Sent(..))
    }
}
