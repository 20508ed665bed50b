//! Large messages, which travel in chunks so that others can pass.

use grano_wire::{Payload, UPLOADS};

use crate::effort::{Sorted, SortedSet};
use crate::host::Host;
use crate::ids::{Lane, SessionSlot};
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
    /// The merely large, and the huge, by a serial number.
    waiting: [Sorted<u64, Upload<H>>; 2],
    /// The same ones, by session.
    of_sessions: SortedSet<(SessionSlot, u64)>,
    serial: u64,
    /// Boxed, since most links never have one.
    sending: [Option<Box<Upload<H>>>; UPLOADS],
    /// Their last chunks have gone, and the frames that use them wait for certificates.
    is_kept: [bool; UPLOADS],
    last: usize,
    /// The latest batch had no chunk, so the next one gets one.
    pub is_due: bool,
    pub receiving: [Download; UPLOADS],
}

impl<H: Host> Default for Uploads<H> {
    fn default() -> Self {
        let (waiting, of_sessions, sending, is_kept, receiving) = Default::default();
        Uploads { waiting, of_sessions, serial: 0, sending, is_kept, last: 0, is_due: false, receiving }
    }
}

impl<H: Host> Uploads<H> {
    pub fn is_empty(&self) -> bool {
        self.of_sessions.is_empty() && self.sending.iter().all(Option::is_none)
    }

    /// Whether [`Self::next`] has one.
    pub fn has_next(&self) -> bool {
        let [large, huge] = &self.waiting;
        let has_one = |index: usize| {
            self.sending[index].is_some() || !large.is_empty() || index > 0 && !huge.is_empty()
        };
        !self.is_empty() && (0..UPLOADS).any(|index| !self.is_kept[index] && has_one(index))
    }

    /// Keeps the next upload from taking an index, or lets it again.
    pub fn set_kept(&mut self, index: Option<u8>, is_kept: bool) {
        if let Some(index) = index {
            self.is_kept[usize::from(index)] = is_kept;
        }
    }

    pub fn push(&mut self, upload: Upload<H>) {
        self.serial += 1;
        self.of_sessions.insert((upload.lane.session, self.serial));
        self.waiting[usize::from(upload.payload().bytes.len() > HUGE)].insert(self.serial, upload);
    }

    /// The upload whose turn it is, with its index. If it is not finished, [`Self::put_back`] must follow.
    pub fn next(&mut self) -> Option<(u8, Upload<H>)> {
        (0..UPLOADS).find_map(|_| {
            self.last = (self.last + 1) % UPLOADS;
            if self.is_kept[self.last] {
                return None;
            }
            let [large, huge] = &mut self.waiting;
            let upload = self.sending[self.last].take().map(|upload| *upload).or_else(|| {
                let huge = if self.last == 0 { None } else { huge.pop_first() };
                let (serial, upload) = huge.or_else(|| large.pop_first())?;
                self.of_sessions.remove(&(upload.lane.session, serial));
                Some(upload)
            });
            Some((self.last as u8, upload?))
        })
    }

    pub fn put_back(&mut self, upload: Upload<H>) {
        self.sending[self.last] = Some(upload.into());
    }

    /// Takes those of a session's uploads that are meant, each with its index if it has begun.
    pub fn take_all_of(
        &mut self,
        session: SessionSlot,
        is_meant: impl Fn(&Upload<H>) -> bool,
    ) -> Vec<(Option<u8>, Upload<H>)> {
        let mut taken = Vec::from_iter((0..).zip(&mut self.sending).filter_map(|(index, slot)| {
            slot.take_if(|it| it.lane.session == session && is_meant(it)).map(|it| (Some(index), *it))
        }));
        let waiting = self.of_sessions.extract_if((session, 0)..=(session, u64::MAX), |(_, serial)| {
            self.waiting.iter().any(|it| it.get(serial).is_some_and(&is_meant))
        });
        for (_, serial) in Vec::from_iter(waiting) {
            taken.extend(self.waiting.iter_mut().find_map(|it| it.remove(&serial)).map(|it| (None, it)));
        }
        taken
    }

    /// Takes one of a session's uploads, with its index if it has begun.
    pub fn take_of(&mut self, session: SessionSlot) -> Option<(Option<u8>, Upload<H>)> {
        let begun = (0..).zip(&mut self.sending).find_map(|(index, slot)| {
            slot.take_if(|upload| upload.lane.session == session).map(|upload| (Some(index), *upload))
        });
        begun.or_else(|| {
            let (_, serial) =
                self.of_sessions.extract_if((session, 0)..=(session, u64::MAX), |_| true).next()?;
            self.waiting.iter_mut().find_map(|waiting| waiting.remove(&serial)).map(|upload| (None, upload))
        })
    }
}
