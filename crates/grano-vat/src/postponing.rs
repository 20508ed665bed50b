//! The stages of a planned move, which is put off while accepted messages wait for somebody else.
//!
//! They may be at another node behind one of the ledger's gates, wait on a promise or behind a long method, or be held
//! for another ledger's save. The ledger serves nobody while it waits, so after a while it opens again, and starts
//! afresh once they have gone. Each try costs that wait, so it refuses meanwhile what would put it off again.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use grano_proto::{GatedSends, LONGEST_FLUSH, SessionId};
use grano_wire::{ObjectId, Time};

use crate::errands::Awaited;
use crate::model::{Peer, Vat};
use crate::stopping::{FOR_SAVES, LAST_SAVES};
use crate::tenure::{Intake, Tenure};

enum Stage {
    Working(Box<dyn FnMut() -> bool + Send>),
    /// These two end by that time.
    Saving(Time),
    Flushing(GatedSends, Time),
    Postponed(Arrears),
}

/// What a move has been put off for.
struct Arrears {
    gated: GatedSends,
    /// The removal of a peer ends the wait for its promises.
    promises: Vec<(Arc<Peer>, Awaited)>,
    held: Awaited,
    /// These objects' queues had stalled. A try would stall again while they have any one-way message, old or new.
    stalled: BTreeSet<ObjectId>,
}

struct Move<P> {
    vat: Arc<Vat>,
    tenure: Arc<Tenure>,
    peers: P,
    /// It is not put off beyond this.
    limit: Time,
    /// Those that were too far behind take no new one-way message until the end, or they might never catch up.
    laggards: BTreeSet<SessionId>,
}

impl<P: Fn() -> Vec<Arc<Peer>>> Move<P> {
    fn begin_work(&self) -> Stage {
        let (tenure, peers) = (self.tenure.clone(), (self.peers)());
        Stage::Working(Box::new(self.vat.finish_work_under(tenure, peers, self.vat.now() < self.limit)))
    }

    fn postpone(&mut self, sends: GatedSends) -> Stage {
        self.laggards.extend(sends.sessions());
        let promises = (self.peers)().into_iter().map(|peer| (peer.clone(), Awaited::of([&*peer.unsent])));
        let (promises, held) = (promises.collect(), Awaited::of([&self.tenure.held]));
        let mut state = self.vat.lock();
        let stalled = state.host.sends_under(&self.tenure).collect();
        self.tenure.set_intake(Intake::Open);
        state.host.end_cuts();
        Stage::Postponed(Arrears { gated: sends, promises, held, stalled })
    }

    /// Returns whether the ledger may be handed over.
    fn advance(&mut self, stage: &mut Stage) -> bool {
        let (vat, now) = (self.vat.clone(), self.vat.now());
        // A stop does the same work.
        if vat.has_stopped_work() {
            self.tenure.set_intake(Intake::Nothing);
            return vat.stopping.has_flushed_gates.load(SeqCst);
        }
        self.laggards.retain(|&session| vat.lock().hold_back(session));
        loop {
            *stage = match stage {
                Stage::Working(is_over) => match is_over() {
                    false => return false,
                    true if self.tenure.has_stopped_work() => Stage::Saving(now + LAST_SAVES),
                    true => {
                        self.tenure.refuses_promises.store(true, SeqCst);
                        self.postpone(GatedSends::default())
                    }
                },
                Stage::Saving(end) if now < *end && self.tenure.has_errands() => return false,
                Stage::Saving(_) => Stage::Flushing(vat.lock().gated_sends(), now + FOR_SAVES),
                Stage::Flushing(sends, end) => {
                    if vat.lock().have_started(sends) {
                        return true;
                    } else if now < *end {
                        return false;
                    }
                    // Another try helps only if more can be refused: a new session's sends, or else those on promises.
                    let may_help = sends.sessions().any(|session| !self.laggards.contains(&session))
                        || !self.tenure.refuses_promises.swap(true, SeqCst);
                    if now >= self.limit || !may_help {
                        return true;
                    }
                    self.postpone(std::mem::take(sends))
                }
                Stage::Postponed(Arrears { gated, promises, held, stalled }) => {
                    promises.retain_mut(|(peer, awaited)| !peer.is_removed() && !awaited.are_over());
                    let have_gone = vat.lock().have_started(gated)
                        && promises.is_empty()
                        && held.are_over()
                        && !vat.lock().host.sends_under(&self.tenure).any(|it| stalled.contains(&it));
                    if !have_gone && now < self.limit {
                        return false;
                    }
                    self.begin_work()
                }
            };
        }
    }
}

impl Vat {
    /// Like [`Vat::finish_work`] and the steps after it, for the objects that end with `tenure`, which serves `peers`.
    pub fn prepare_move<P: Fn() -> Vec<Arc<Peer>> + Send>(
        self: &Arc<Self>,
        tenure: Arc<Tenure>,
        peers: P,
    ) -> impl FnMut() -> bool + Send + use<P> {
        self.lock().host.moves.push(tenure.clone());
        let limit = self.now() + LONGEST_FLUSH;
        let mut plan = Move { vat: self.clone(), tenure, peers, limit, laggards: BTreeSet::new() };
        let mut stage = plan.begin_work();
        move || plan.advance(&mut stage)
    }
}
