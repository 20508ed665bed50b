//! What a binding's ids stand for, and the events that wait for its next turn.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use grano::Revoker;
use grano_vat::turn::Scope;
use grano_vat::{Cap, Control, Error, ErrorKind, Payload, Responder, Result, Task};
use parking_lot::Mutex;

use crate::seam::{Body, Event, Id, Outcome};

/// No row is dropped under a lock here, since that can free an object, which is an event.
#[derive(Default)]
pub struct Tables {
    rows: Mutex<BTreeMap<Id, Row>>,
    events: Mutex<Vec<Event>>,
    ids_given: AtomicI64,
}

pub enum Row {
    Reference(Cap),
    Revoker(Revoker),
    Asked { controls: Vec<Arc<Control>>, _timer: Option<Task<()>> },
    Waiting { _task: Task<()> },
    Serving(Responder, Option<Late>),
}

/// A call whose method has returned without an answer.
pub struct Late {
    pub scope: Arc<Scope>,
    pub _kept: Box<dyn Send>,
}

impl Tables {
    pub fn put(&self, id: Id, row: Row) {
        let _replaced = self.rows.lock().insert(id, row);
    }

    pub fn add(&self, row: Row) -> Id {
        let id = -1 - self.ids_given.fetch_add(1, Relaxed);
        self.put(id, row);
        id
    }

    /// Removes a row if it is of the kind that `is_wanted`.
    pub fn take(&self, id: Id, is_wanted: impl Fn(&Row) -> bool) -> Option<Row> {
        self.rows.lock().extract_if(id..=id, |_, row| is_wanted(row)).next().map(|(_, row)| row)
    }

    pub fn take_call(&self, id: Id) -> Result<(Responder, Option<Late>)> {
        match self.take(id, |row| matches!(row, Row::Serving(..))) {
            Some(Row::Serving(responder, late)) => Ok((responder, late)),
            _ => Err(unknown(id)),
        }
    }

    pub fn read<T>(&self, id: Id, read: impl FnOnce(&Row) -> Option<T>) -> Result<T> {
        self.rows.lock().get(&id).and_then(read).ok_or_else(|| unknown(id))
    }

    pub fn cap(&self, id: Id) -> Result<Cap> {
        self.read(id, |row| if let Row::Reference(cap) = row { Some(cap.clone()) } else { None })
    }

    pub fn clear(&self) {
        let _rows = std::mem::take(&mut *self.rows.lock());
    }

    /// Ends `payload` with a body from the binding.
    pub fn append(&self, mut payload: Payload, (bytes, ids): Body) -> Result<Payload> {
        payload.bytes.extend_from_slice(&bytes);
        payload.caps = ids.into_iter().map(|id| self.cap(id)).collect::<Result<_>>()?;
        Ok(payload)
    }

    /// Gives the binding a payload, and an id for each of its references.
    pub fn body(&self, Payload { bytes, caps }: Payload) -> Body {
        (bytes.into(), caps.into_iter().map(|cap| self.add(Row::Reference(cap))).collect())
    }

    pub fn outcome(&self, result: Result<Payload>) -> Outcome {
        result.map(|it| self.body(it)).map_err(|error| (error.kind(), error.message().into()))
    }

    pub fn finish(&self, wait: Id, result: Result<Payload>) {
        self.take(wait, |_| true);
        self.tell(Event::Done { wait, outcome: self.outcome(result) });
    }

    pub fn tell(&self, event: Event) {
        self.events.lock().push(event);
    }

    pub fn take_events(&self) -> Vec<Event> {
        std::mem::take(&mut self.events.lock())
    }
}

fn unknown(id: Id) -> Error {
    Error::new(ErrorKind::Invalid, format_args!("{id} has been dropped, or names something else"))
}
