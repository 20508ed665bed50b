//! Threads that answer handshakes while a crowd arrives, so that the first worker is left for the links.

use std::sync::Arc;
use std::thread::Builder;

use crossbeam_channel::{Receiver, Sender};
use grano_transport::{Socket, Transport, Unanswered, Worked};
use grano_vat::Vat;

use crate::wakeup::Wakeup;

/// The first worker can take in no more new links than this many answer.
const MOST_THREADS: usize = 3;
/// What a thread is given at once, which lasts it for a long turn.
const HANDSHAKES_EACH: usize = 16;

pub(crate) struct Greeters {
    vat: Arc<Vat>,
    wakeup: Arc<Wakeup>,
    /// They are started when they are first needed, and end when this is dropped.
    threads: usize,
    most: usize,
    given: usize,
    work: (Sender<Unanswered>, Receiver<Unanswered>),
    results: (Sender<Worked>, Receiver<Worked>),
}

impl Greeters {
    /// For a node that may use so many `threads` in all.
    pub(crate) fn new(vat: Arc<Vat>, wakeup: Arc<Wakeup>, threads: usize) -> Self {
        let (work, results) = (crossbeam_channel::unbounded(), crossbeam_channel::unbounded());
        Self { vat, wakeup, threads: 0, most: MOST_THREADS.min(threads - 1), given: 0, work, results }
    }

    pub(crate) fn has_results(&self) -> bool {
        self.given > 0 && !self.results.1.is_empty()
    }

    /// Sends the answers that are ready, and gives out more.
    pub(crate) fn exchange(&mut self, transport: &mut Transport, socket: &mut dyn Socket) {
        while self.given > 0
            && let Ok(worked) = self.results.1.try_recv()
        {
            self.given -= 1;
            transport.take_worked(socket, self.vat.now(), worked);
        }
        while self.given < self.most * HANDSHAKES_EACH
            && let Some(handshake) = transport.spare_handshake()
        {
            if self.given >= self.threads * HANDSHAKES_EACH && !self.start() {
                return transport.take_worked(socket, self.vat.now(), handshake.answer(&self.vat));
            }
            self.given += 1;
            self.work.0.send(handshake).expect("this has a receiver itself");
        }
    }

    fn start(&mut self) -> bool {
        let (vat, wakeup) = (Arc::downgrade(&self.vat), self.wakeup.clone());
        let (work, results) = (self.work.1.clone(), self.results.0.clone());
        let greet = move || {
            for (handshake, vat) in work.iter().map_while(|it| Some((it, vat.upgrade()?))) {
                let _ = results.send(handshake.answer(&vat));
                wakeup.wake();
            }
        };
        let has_started = Builder::new().name("grano-greeter".into()).spawn(greet).is_ok();
        self.threads += usize::from(has_started);
        has_started
    }
}
