//! The one kind of object in these runs, and what their programs have in hand.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use grano_vat::{Call, Cap, Error, Method, Payload, Peer, Responder, Servant, Task, turn};
use parking_lot::Mutex;

use super::model::{Model, Origin};
use crate::held_up;
use crate::shadow::{GateId, HandleId, MessageId, Shadow, Tenant};
use crate::thing::Shared;

/// What a message asks of its object. The object's peer keeps every reference in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ask {
    /// Nothing more.
    Keep,
    /// The peer keeps them whatever becomes of the message's gates.
    KeepOutright,
    /// Returns a new object.
    Create,
    /// The same, as an outright gift.
    CreateOutright,
    /// Returns its first reference, or else a new object.
    Echo,
    /// Returns whatever [`Sharing::answer`](super::Sharing::answer) is given later.
    Later,
}

impl Ask {
    pub(super) const ALL: [Ask; 6] =
        [Ask::Keep, Ask::KeepOutright, Ask::Create, Ask::CreateOutright, Ask::Echo, Ask::Later];

    pub(super) fn payload(self, message: MessageId, padding: usize) -> Payload {
        let mut payload = Payload::call("share");
        payload.bytes.push(self as u8);
        payload.bytes.extend(message.0.to_le_bytes());
        payload.bytes.resize(payload.bytes.len() + padding, 0);
        payload
    }
}

/// A reference, and the life of the peer that holds it.
#[derive(Clone)]
pub struct Held {
    pub peer: Arc<Peer>,
    pub cap: Cap,
}

pub struct Unanswered {
    pub host: Tenant,
    pub peer: Arc<Peer>,
    pub responder: Responder,
    pub caller_gone: Task<Error>,
    /// When its caller was first seen to have lost access.
    pub lost_at: Option<Duration>,
}

/// No lock is held while a vat is called. The model's is taken before the shadow's.
#[derive(Default)]
pub struct Books {
    pub world: Arc<Shared>,
    pub model: Mutex<Model>,
    pub held: Mutex<BTreeMap<HandleId, Held>>,
    pub unanswered: Mutex<BTreeMap<MessageId, Unanswered>>,
    /// The run is over, so programs keep nothing more.
    pub is_closed: AtomicBool,
}

impl Books {
    pub fn log(&self, event: std::fmt::Arguments<'_>) {
        self.world.shadow.lock().log(event);
    }

    pub fn judge<R>(&self, judge: impl FnOnce(&mut Model, &mut Shadow) -> R) -> R {
        let mut model = self.model.lock();
        judge(&mut model, &mut self.world.shadow.lock())
    }

    pub fn acknowledge(&self, gate: GateId) {
        self.log(format_args!("the end of {gate:?} is acknowledged"));
        self.model.lock()[gate].is_acknowledged = true;
    }

    pub fn hold(&self, holder: Tenant, peer: &Arc<Peer>, origin: Origin, cap: Cap) -> HandleId {
        let handle = self.model.lock().new_handle(holder, origin);
        self.log(format_args!("{holder:?} gets {handle:?} = {origin:?}"));
        if !self.is_closed.load(Relaxed) {
            self.held.lock().insert(handle, Held { peer: peer.clone(), cap });
        }
        handle
    }

    pub fn release(&self, handle: HandleId) {
        self.log(format_args!("{handle:?} is dropped"));
        let _held = { self.held.lock().remove(&handle) };
    }

    pub fn host(self: &Arc<Self>, host: Tenant, peer: &Arc<Peer>, is_root: bool) -> (HandleId, Cap) {
        let id = self.world.shadow.lock().new_object(host, is_root);
        let cap = peer.host(Box::new(Party { id, host, books: self.clone() }));
        (self.hold(host, peer, Origin::Object(id, host), cap.clone()), cap)
    }

    pub fn answer(
        &self,
        message: MessageId,
        (handle, cap): (HandleId, Cap),
        is_outright: bool,
        to: Responder,
    ) {
        self.log(format_args!("{message:?} is answered with {handle:?}, outright: {is_outright}"));
        let mut model = self.model.lock();
        model[message].result = Some(model.give(handle, is_outright, cap.is_pending()));
        drop(model);
        to.reply(Ok(Payload::of_cap(if is_outright { cap.outright() } else { cap })));
    }
}

struct Party {
    id: usize,
    host: Tenant,
    books: Arc<Books>,
}

impl Servant for Party {
    fn method(&self, name: &str) -> Option<Method> {
        (name == "share").then_some(Method { index: 0, exclusive: false, is_async: false })
    }

    fn call(&self, Call { payload, responder, .. }: Call) {
        let (books, peer) = (&self.books, turn::peer().expect("in a turn"));
        let (ask, number) = payload.split_call().and_then(|(_, rest)| rest.split_first()).expect("an ask");
        let ask = Ask::ALL[*ask as usize];
        let id = MessageId(usize::from_le_bytes(*number.first_chunk().expect("a number")));
        let itself = turn::this().and_then(|this| this.identity()).map(|identity| identity.object);
        if let Err(error) = held_up::last_check() {
            return responder.reply(Err(error));
        }
        let is_kept = books.judge(|model, shadow| {
            model[id].to = itself;
            model.on_delivery(id, self.id, shadow);
            // What a peer sends to itself may be behind this same guard already.
            ask == Ask::KeepOutright && model[id].on.is_some_and(|on| model[on].holder != self.host)
        });
        let keep = |(place, cap): (usize, Cap)| {
            cap.keep_while_shared();
            let cap = if is_kept { cap.outright() } else { cap };
            (books.hold(self.host, &peer, Origin::Argument(id, place, is_kept), cap.clone()), cap)
        };
        let arguments: Vec<_> = payload.caps.into_iter().enumerate().map(keep).collect();
        match ask {
            Ask::Keep | Ask::KeepOutright => responder.reply(Ok(Payload::default())),
            Ask::Later if !books.is_closed.load(Relaxed) => {
                let caller_gone = peer.spawn(turn::caller_gone());
                books
                    .unanswered
                    .lock()
                    .insert(id, Unanswered { host: self.host, peer, responder, caller_gone, lost_at: None });
            }
            _ => {
                let echoed = arguments.into_iter().next().filter(|_| ask == Ask::Echo);
                let result = echoed.unwrap_or_else(|| books.host(self.host, &peer, false));
                books.answer(id, result, ask == Ask::CreateOutright, responder);
            }
        }
    }
}

impl Drop for Party {
    fn drop(&mut self) {
        let held: Vec<_> = self.books.held.lock().keys().copied().collect();
        self.books.judge(|model, shadow| {
            shadow.on_free(self.id, Default::default());
            let holder = held.into_iter().find(|&handle| model.still_holds(handle, self.id, shadow));
            shadow.require(
                holder.is_none(),
                "P4",
                format_args!("object {} was freed under {holder:?}", self.id),
            );
        });
    }
}
