//! The one kind of object in these runs, and what their programs have in hand.

use std::collections::BTreeMap;
use std::sync::Arc;

use grano_vat::{Call, Cap, Method, Payload, Peer, Responder, Servant, turn};
use parking_lot::Mutex;

use super::model::{Handle, Model, Origin};
use crate::shadow::Tenant;
use crate::thing::Shared;

/// What a message asks of its object. The object's peer keeps every reference in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Op {
    Keep,
    KeepOutright,
    /// Returns a new object.
    Create,
    CreateOutright,
    /// Returns whatever its peer's program chooses later.
    Later,
}

impl Op {
    pub const ALL: [Op; 5] = [Op::Keep, Op::KeepOutright, Op::Create, Op::CreateOutright, Op::Later];

    pub fn payload(self, message: usize, padding: usize) -> Payload {
        let mut payload = Payload::call("share");
        payload.bytes.push(self as u8);
        payload.bytes.extend(message.to_le_bytes());
        payload.bytes.resize(payload.bytes.len() + padding, 0);
        payload
    }
}

type Unanswered = (Tenant, Arc<Peer>, Responder);

/// No lock is held while a vat is called, and the model's is taken before the shadow's.
pub struct Books {
    pub world: Arc<Shared>,
    pub model: Mutex<Model>,
    /// By handle, with the life of the peer that holds each.
    pub held: Mutex<BTreeMap<usize, (Arc<Peer>, Cap)>>,
    /// By message.
    pub unanswered: Mutex<BTreeMap<usize, Unanswered>>,
}

impl Books {
    pub fn log(&self, event: std::fmt::Arguments<'_>) {
        self.world.shadow.lock().log(event);
    }

    pub fn hold(&self, holder: Tenant, peer: &Arc<Peer>, origin: Origin, cap: Cap) -> usize {
        let mut model = self.model.lock();
        let handle = model.handles.len();
        model.handles.push(Handle { holder, origin, path: None, sent: Vec::new() });
        self.log(format_args!("{holder:?} gets handle {handle} = {origin:?}"));
        self.held.lock().insert(handle, (peer.clone(), cap));
        handle
    }

    pub fn host(self: &Arc<Self>, host: Tenant, peer: &Arc<Peer>, is_root: bool) -> (usize, Cap) {
        let id = self.world.shadow.lock().new_object(host, is_root);
        let cap = peer.host(Box::new(Party { id, host, books: self.clone() }));
        (self.hold(host, peer, Origin::Object(id, host), cap.clone()), cap)
    }

    pub fn answer(&self, message: usize, (handle, cap): (usize, Cap), is_outright: bool, to: Responder) {
        self.log(format_args!("message {message} is answered with {handle}, outright: {is_outright}"));
        let mut model = self.model.lock();
        model.messages[message].result = Some(model.give(handle, is_outright));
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
        let (op, number) = payload.split_call().and_then(|(_, rest)| rest.split_first()).expect("an op");
        let (op, id) =
            (Op::ALL[*op as usize], usize::from_le_bytes(*number.first_chunk().expect("a number")));
        let mut model = books.model.lock();
        model.on_delivery(id, self.id, &mut books.world.shadow.lock());
        // What a peer sends to itself may be behind this same guard already.
        let is_kept = op == Op::KeepOutright
            && model.messages[id].on.is_some_and(|on| model.handles[on].holder != self.host);
        drop(model);
        for (place, cap) in payload.caps.into_iter().enumerate() {
            let cap = if is_kept { cap.outright() } else { cap };
            books.hold(self.host, &peer, Origin::Argument(id, place, is_kept), cap);
        }
        match op {
            Op::Keep | Op::KeepOutright => responder.reply(Ok(Payload::default())),
            Op::Create | Op::CreateOutright => {
                books.answer(id, books.host(self.host, &peer, false), op == Op::CreateOutright, responder);
            }
            Op::Later => _ = books.unanswered.lock().insert(id, (self.host, peer, responder)),
        }
    }
}

impl Drop for Party {
    fn drop(&mut self) {
        self.books.world.shadow.lock().on_free(self.id, Default::default());
    }
}
