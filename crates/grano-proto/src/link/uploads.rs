//! Large messages, which travel in chunks so that others can pass.

use std::collections::VecDeque;

use grano_wire::{Payload, UPLOADS};

use crate::host::Host;
use crate::ids::Lane;
use crate::link::lanes::Outgoing;

/// Messages beyond this leave one upload free, so that they cannot hold up those that are merely large.
const HUGE: usize = 1 << 20;

pub enum Large<H: Host> {
    /// With its target, which it keeps from being released.
    Message(Outgoing<H>, H::Cap),
    Reply {
        question: u64,
        payload: Payload<H::Cap>,
    },
}

pub struct Upload<H: Host> {
    pub lane: Lane,
    pub large: Large<H>,
    /// How many bytes have gone.
    pub sent: usize,
}

impl<H: Host> Upload<H> {
    pub fn payload(&self) -> &Payload<H::Cap> {
        match &self.large {
            Large::Message(Outgoing { payload, .. }, _) | Large::Reply { payload, .. } => payload,
        }
    }
}

/// The chunks of one of their messages so far.
#[derive(Default)]
pub struct Download {
    pub len: usize,
    /// Shorter than `len` if the message was dropped for want of room.
    pub bytes: Vec<u8>,
}

pub struct Uploads<H: Host> {
    /// The merely large, and the huge.
    waiting: [VecDeque<Upload<H>>; 2],
    sending: [Option<Upload<H>>; UPLOADS],
    last: usize,
    /// The latest batch had no chunk, so the next one gets one.
    pub is_due: bool,
    pub receiving: [Download; UPLOADS],
}

impl<H: Host> Default for Uploads<H> {
    fn default() -> Self {
        let (waiting, sending, receiving) = Default::default();
        Uploads { waiting, sending, last: 0, is_due: false, receiving }
    }
}

impl<H: Host> Uploads<H> {
    pub fn is_empty(&self) -> bool {
        self.waiting.iter().all(VecDeque::is_empty) && self.sending.iter().all(Option::is_none)
    }

    pub fn push(&mut self, upload: Upload<H>) {
        self.waiting[usize::from(upload.payload().bytes.len() > HUGE)].push_back(upload);
    }

    /// The upload whose turn it is, with its index. If it is not finished, [`Self::put_back`] must follow.
    pub fn next(&mut self) -> Option<(u8, Upload<H>)> {
        (0..UPLOADS).find_map(|_| {
            self.last = (self.last + 1) % UPLOADS;
            let [large, huge] = &mut self.waiting;
            let upload = self.sending[self.last].take().or_else(|| match self.last {
                0 => large.pop_front(),
                _ => huge.pop_front().or_else(|| large.pop_front()),
            });
            Some((self.last as u8, upload?))
        })
    }

    pub fn put_back(&mut self, upload: Upload<H>) {
        self.sending[self.last] = Some(upload);
    }

    /// The indexes of the uploads that have begun and that `is_over`.
    pub fn begun(&self, is_over: impl Fn(&Upload<H>) -> bool) -> Vec<u8> {
        (0..)
            .zip(&self.sending)
            .filter(|(_, slot)| slot.as_ref().is_some_and(&is_over))
            .map(|(index, _)| index)
            .collect()
    }

    pub fn extract(&mut self, is_over: impl Fn(&Upload<H>) -> bool) -> Vec<Upload<H>> {
        let mut over: Vec<_> =
            self.sending.iter_mut().filter_map(|slot| slot.take_if(|up| is_over(up))).collect();
        for queue in &mut self.waiting {
            let (ended, rest): (VecDeque<_>, _) = queue.drain(..).partition(&is_over);
            over.extend(ended);
            *queue = rest;
        }
        over
    }
}
