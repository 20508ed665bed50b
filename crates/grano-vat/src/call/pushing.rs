//! Parts of a result that go ahead of it, from one node to another. They hold no references.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Waker};

use grano_wire::PART_COST;
use parking_lot::Mutex;

use crate::call::{Control, Payload, Recipient, Responder, Stage, held};

/// What the parts of one call may take at its caller.
const CREDIT: u16 = 16 << 10;

/// The parts that have come for a call. All are here before its result is.
#[derive(Clone, Default)]
pub struct Pushed(Arc<Mutex<Queue>>);

#[derive(Default)]
struct Queue {
    parts: VecDeque<Vec<u8>>,
    spent: usize,
    reader: Option<Waker>,
}

impl Pushed {
    /// The next part, if it has come. If not, that will wake the task.
    pub fn take(&self, context: &Context<'_>) -> Option<Payload> {
        let mut queue = self.0.lock();
        let part = queue.parts.pop_front();
        let _earlier = part.is_none().then(|| queue.reader.replace(context.waker().clone()));
        drop(queue);
        part.map(Payload::of_bytes)
    }

    /// Returns whom to wake, or `None` if it is beyond the credit.
    pub(crate) fn add(&self, bytes: &[u8]) -> Option<Option<Waker>> {
        let mut queue = self.0.lock();
        queue.spent += bytes.len() + PART_COST;
        (queue.spent <= CREDIT.into()).then(|| {
            queue.parts.push_back(bytes.to_vec());
            queue.reader.take()
        })
    }
}

impl Control {
    /// Lets the method [push](Responder::push), if the call has left for another node.
    pub fn listen(&self) -> Pushed {
        let pushed = self.pushed.get_or_init(Pushed::default).clone();
        let sent = Stage::question(&self.state.lock().stage);
        if let Some((session, number)) = sent {
            session.vat.lock().listen(session.id, number, CREDIT);
        }
        pushed
    }
}

impl Responder {
    /// Sends a part ahead of the result, if the caller [listens](Control::listen) and has room, and if a result could
    /// leave just now. Returns whether it has.
    pub fn push(&self, bytes: &[u8]) -> bool {
        match &self.0 {
            _ if held::is_holding() => false,
            Recipient::Outside(exit) => exit.lets_out_now() && exit.responder.push(bytes),
            Recipient::Shared(caller) => caller.lock().push(bytes),
            Recipient::Remote(session, question) => {
                let mut links = session.vat.lock();
                links.await_link(session.id);
                links.push_part(session.id, *question, bytes)
            }
            _ => false,
        }
    }
}
