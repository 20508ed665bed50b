//! Open loops of messages. Every arrival is sent, however late, and is timed from when it was due.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::try_join_all;
use grano::{Error, ErrorKind, Node, Peer, Ref, Ticket};
use parking_lot::Mutex;

use crate::micro::desk::{Desk, Worker};
use crate::workload::Weighted;

#[derive(Clone, Copy)]
pub enum Manner {
    Call,
    /// It counts as delivered once it has been accepted.
    Send,
    /// Bob gets the object, calls it, and answers.
    Share,
}

/// Who sends, and to what.
#[derive(Clone, Copy)]
pub struct Shape {
    pub manner: Manner,
    pub peers: usize,
    /// Tenant n gets 1/n of what the first does.
    pub tenants: usize,
    /// Each peer has this many of her own at each tenant.
    pub objects: usize,
}

/// One message. Times are in seconds from the start.
pub struct Record {
    pub due: f64,
    pub ended: f64,
    pub failure: Option<ErrorKind>,
}

struct Sender {
    _peer: Peer,
    bob: Ref<Desk>,
    /// By tenant.
    workers: Vec<Vec<Ref<Worker>>>,
}

pub struct Group {
    manner: Manner,
    senders: Vec<Sender>,
    tenants: Weighted,
    pub records: Arc<Mutex<Vec<Record>>>,
}

impl Group {
    pub async fn new(node: &Node, shape: Shape, tenants: &[Ticket], bob: &Ticket) -> Result<Group> {
        let (tenants, mut senders) = (&tenants[..shape.tenants], Vec::new());
        for peer in (0..shape.peers).map(|_| node.transient_peer()) {
            let workers = tenants.iter().map(|it| peer.open::<Desk>(it).workers(shape.objects));
            let (workers, bob) = (try_join_all(workers).await?, peer.open::<Desk>(bob).await?);
            senders.push(Sender { _peer: peer, bob, workers });
        }
        let tenants = Weighted::new((1..=tenants.len()).map(|n| 1.0 / n as f64));
        Ok(Group { manner: shape.manner, senders, tenants, records: Arc::default() })
    }

    /// Blocks while it offers each step's messages a second, for its seconds. Returns how many that was.
    pub fn offer(&self, start: Instant, steps: &[(f64, f64)]) -> usize {
        let (mut random, mut end, mut issued) = (fastrand::Rng::new(), 0.0, 0);
        for &(seconds, rate) in steps {
            let mut due = end;
            end += seconds;
            loop {
                due -= (1.0 - random.f64()).ln() / rate;
                if due >= end {
                    break;
                }
                let early = Duration::from_secs_f64(due).saturating_sub(start.elapsed());
                if !early.is_zero() {
                    std::thread::sleep(early.max(Duration::from_micros(200)));
                }
                self.issue(start, due, &mut random);
                issued += 1;
            }
        }
        issued
    }

    fn issue(&self, start: Instant, due: f64, random: &mut fastrand::Rng) {
        let sender = &self.senders[random.usize(..self.senders.len())];
        let workers = &sender.workers[self.tenants.draw(random)];
        let (worker, records) = (&workers[random.usize(..workers.len())], self.records.clone());
        let record = move |result: grano::Result<()>| {
            let (ended, failure) = (start.elapsed().as_secs_f64(), result.err().map(|it| it.kind()));
            records.lock().push(Record { due, ended, failure });
        };
        match self.manner {
            Manner::Call => worker.work().on_reply(record),
            Manner::Send => record(worker.oneway().work()),
            Manner::Share => sender.bob.employ(worker).on_reply(move |result| {
                record(
                    result
                        .and_then(|has_run| has_run.then_some(()).ok_or_else(|| Error::overloaded("at Bob"))),
                )
            }),
        }
    }

    pub fn broken_references(&self) -> usize {
        let workers = self.senders.iter().flat_map(|sender| sender.workers.iter().flatten());
        workers.filter(|worker| Ref::failure(worker).is_some()).count()
    }
}
