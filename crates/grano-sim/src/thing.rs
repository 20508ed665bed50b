//! The one kind of object in a simulation.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::task::{Poll, Waker};

use grano_vat::{
    BoxFuture, Call, Cap, Control, Method, Payload, Peer, Resolver, Responder, Servant, Task, Vat, WeakCap,
    turn,
};
use parking_lot::Mutex;

use crate::held_up;
use crate::shadow::{HandleId, Meaning, MessageId, Shadow, Tenant};

const FETCHED_BYTES: usize = 1_100_000;

/// What a message asks of its object. The object's peer keeps every reference in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Op {
    /// Replies with as many bytes as it got.
    Echo,
    /// Replies with more than a session's credit.
    Fetch,
    /// Returns a new object.
    Create,
    /// Returns the object itself, from a pointer that has no gates.
    This,
    /// Returns whatever [`World::answer`](crate::World::answer) is given later.
    Later,
    /// An async `&self` method that waits for [`World::wake_methods`](crate::World::wake_methods).
    Read,
    /// The same with `&mut self`.
    Write,
}

impl Op {
    pub(crate) const ALL: [Op; 7] =
        [Op::Echo, Op::Fetch, Op::Create, Op::This, Op::Later, Op::Read, Op::Write];
    const NAMES: [&str; 7] = ["echo", "fetch", "create", "this", "later", "read", "write"];

    pub(crate) fn returns_reference(self) -> bool {
        matches!(self, Op::Create | Op::This | Op::Later)
    }

    /// The length of its reply, if that repeats the message's number and padding.
    pub(crate) fn reply_padding(self, padding: usize) -> Option<usize> {
        match self {
            Op::Echo => Some(padding),
            Op::Fetch => Some(FETCHED_BYTES),
            _ => None,
        }
    }

    pub(crate) fn payload(self, message: u64, padding: usize) -> Payload {
        let mut payload = Payload::call(Op::NAMES[self as usize]);
        payload.bytes.extend(message.to_le_bytes());
        payload.bytes.resize(payload.bytes.len() + padding, message as u8);
        payload
    }
}

/// Whether these are the bytes that [`Op::payload`] pads a message with.
pub fn is_padding(bytes: &[u8], message: MessageId) -> bool {
    bytes.chunks(256).all(|chunk| *chunk == [message.0 as u8; 256][..chunk.len()])
}

/// What the simulated programs have in hand.
#[derive(Default)]
pub struct Hands {
    pub handles: BTreeMap<HandleId, Cap>,
    pub unanswered: BTreeMap<MessageId, (Tenant, Responder)>,
    /// Calls that can be cancelled, with their senders.
    pub controls: BTreeMap<MessageId, (Tenant, Arc<Control>)>,
    /// Promises that programs made, each with its maker and what it will turn out to be.
    pub promises: BTreeMap<HandleId, (Tenant, Resolver, Cap)>,
    /// Tasks that wait for a handle to break.
    pub watches: BTreeMap<HandleId, Task<()>>,
    pub sleeping: Vec<Waker>,
}

/// Neither lock is held while a vat is called.
#[derive(Default)]
pub struct Shared {
    pub shadow: Mutex<Shadow>,
    pub hands: Mutex<Hands>,
    pub lock_holder: held_up::LockHolder,
}

impl held_up::Surroundings for Shared {
    fn lock_holder(&self) -> &held_up::LockHolder {
        &self.lock_holder
    }

    fn is_locked(&self) -> bool {
        self.shadow.is_locked() || self.hands.is_locked()
    }
}

pub struct Thing {
    id: usize,
    host: Tenant,
    /// Made for a hostile node, whose messages the shadow does not follow.
    public: bool,
    itself: Arc<OnceLock<WeakCap>>,
    vat: Arc<Vat>,
    shared: Arc<Shared>,
}

impl Thing {
    pub fn host(
        peer: &Arc<Peer>,
        host: Tenant,
        is_root: bool,
        public: bool,
        shared: &Arc<Shared>,
    ) -> (usize, Cap) {
        let (id, itself) = (shared.shadow.lock().new_object(host, is_root), Arc::<OnceLock<_>>::default());
        let (vat, shared) = (peer.vat().clone(), shared.clone());
        let cap = peer.host(Box::new(Thing { id, host, public, itself: itself.clone(), vat, shared }));
        itself.get_or_init(|| cap.downgrade().expect("a local object"));
        (id, cap)
    }

    /// Judges a delivery, and returns its message unless a hostile node sent it.
    fn arrive(&self, payload: &mut Payload) -> Option<MessageId> {
        let mut shadow = self.shared.shadow.lock();
        if turn::caller().is_some_and(|caller| caller.node == crate::mallory::node_key().public()) {
            shadow.require(self.public, "P1", format_args!("a hostile node reached object {}", self.id));
            return None;
        }
        let (number, padding) = payload.split_call()?.1.split_first_chunk()?;
        let id = MessageId(u64::from_le_bytes(*number) as usize);
        shadow.on_delivery(id, self.id);
        let now = self.vat.now();
        let leased =
            turn::this()?.gates().iter().flat_map(|gate| &gate.spec().tenure).all(|t| t.holds_at(now));
        shadow.require(leased, "P5", format_args!("{id:?} was delivered without the ledger's lease"));
        let arguments = shadow.messages[id.0].arguments.clone();
        let intact = is_padding(padding, id) && arguments.len() == payload.caps.len();
        shadow.require(intact, "P2", format_args!("{id:?} was altered"));
        let handles = &mut self.shared.hands.lock().handles;
        for (passed, cap) in arguments.into_iter().zip(payload.caps.drain(..)) {
            handles.insert(shadow.new_handle(self.host, passed), cap);
        }
        Some(id)
    }

    async fn sleep(&self, mut call: Call) {
        if let Err(error) = held_up::last_check() {
            return call.responder.reply(Err(error));
        }
        self.arrive(&mut call.payload);
        held_up::pass_interlude();
        let mut slept = false;
        std::future::poll_fn(|cx| match std::mem::replace(&mut slept, true) {
            true => Poll::Ready(()),
            false => {
                self.shared.hands.lock().sleeping.push(cx.waker().clone());
                Poll::Pending
            }
        })
        .await;
        call.responder.reply(Ok(Payload::default()));
    }
}

impl Servant for Thing {
    fn method(&self, name: &str) -> Option<Method> {
        let index = Op::NAMES.iter().position(|known| *known == name)?;
        let op = Op::ALL[index];
        let (exclusive, is_async) =
            (matches!(op, Op::Write | Op::Create), matches!(op, Op::Read | Op::Write));
        Some(Method { index: index as u32, exclusive, is_async })
    }

    fn call(&self, Call { method, mut payload, responder }: Call) {
        if let Err(error) = held_up::last_check() {
            return responder.reply(Err(error));
        }
        let message = self.arrive(&mut payload);
        held_up::pass_interlude();
        let (meaning, cap) = match (Op::ALL[method as usize], message) {
            (Op::Create, _) => {
                let peer = turn::peer().expect("in a turn");
                let (id, cap) = Thing::host(&peer, self.host, false, message.is_none(), &self.shared);
                (Meaning::Object(id, Vec::new()), cap)
            }
            (Op::This, Some(message)) => {
                let shadow = self.shared.shadow.lock();
                let meaning = shadow.handles[shadow.messages[message.0].handle.0].passed.meaning.clone();
                (meaning, self.itself.get().and_then(WeakCap::upgrade).expect("alive in its own turn"))
            }
            (Op::Fetch, Some(message)) => {
                return responder.reply(Ok(Op::Fetch.payload(message.0 as u64, FETCHED_BYTES)));
            }
            (Op::Later, Some(message)) => {
                let _duplicate = self.shared.hands.lock().unanswered.insert(message, (self.host, responder));
                return;
            }
            _ => return responder.reply(Ok(payload)),
        };
        if let Some(message) = message {
            self.shared.shadow.lock().messages[message.0].result = Some(meaning.into());
        }
        responder.reply(Ok(Payload::of_cap(cap)));
    }

    fn call_async(&self, call: Call) -> BoxFuture<'_> {
        Box::pin(self.sleep(call))
    }
}

impl Drop for Thing {
    fn drop(&mut self) {
        self.shared.shadow.lock().on_free(self.id, self.vat.now());
    }
}
