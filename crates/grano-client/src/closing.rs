//! A client's orderly end, a step in each turn.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use grano_vat::{Cap, Drain, Error, ErrorKind, Progress, Result, Time, Vat};

use crate::seam::Id;

/// How long connections get for their last acknowledgements.
const GRACE: Duration = Duration::from_secs(1);

/// The promises that have one-way messages on them. If one breaks, the vat counts no loss.
#[derive(Default)]
pub struct Promised(BTreeMap<Id, Cap>);

impl Promised {
    pub fn note(&mut self, id: Id, target: Cap) {
        if target.is_pending() {
            self.0.insert(id, target);
        }
    }

    /// They would keep their objects alive.
    pub fn forget_settled(&mut self) {
        self.0.retain(|_, target| target.is_pending());
    }

    pub fn is_any_pending(&self) -> bool {
        self.0.values().any(Cap::is_pending)
    }

    fn have_all_arrived(&self) -> bool {
        self.0.values().all(|target| !target.is_pending() && target.failure().is_none())
    }
}

pub struct Closing {
    step: Step,
    has_lost: bool,
}

enum Step {
    /// It finishes the work that it has accepted.
    Draining(Box<Drain>),
    /// It delivers what it has sent.
    Leaving,
    /// It waits until nothing that it has sent can start any more.
    Closed(Time),
}

impl Closing {
    pub fn begin(vat: &Arc<Vat>, promised: &mut Promised) -> Self {
        promised.forget_settled();
        Self { step: Step::Draining(vat.begin_stop().into()), has_lost: false }
    }

    /// Returns the result once it is over.
    pub fn advance(&mut self, vat: &Arc<Vat>, promised: &Promised, connections: usize) -> Option<Result<()>> {
        match &mut self.step {
            Step::Draining(drain) => {
                if drain.poll() != Progress::Working {
                    self.has_lost =
                        !promised.have_all_arrived() || drain.behind().iter().any(|it| it.messages > 0);
                    vat.leave();
                    self.step = Step::Leaving;
                }
            }
            Step::Leaving if vat.has_left() => {
                vat.close();
                self.step = Step::Closed(vat.now());
            }
            Step::Closed(since) if vat.is_fenced() && (connections == 0 || vat.now() > *since + GRACE) => {
                let unconfirmed: usize = vat.take_unconfirmed().values().sum();
                if self.has_lost || unconfirmed + vat.take_lost().values().sum::<usize>() > 0 {
                    let why = "the client has closed, and some one-way messages may not have started";
                    return Some(Err(Error::new(ErrorKind::OutcomeUnknown, why)));
                }
                return Some(Ok(()));
            }
            Step::Leaving | Step::Closed(_) => {}
        }
        None
    }
}
