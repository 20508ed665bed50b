//! A client's orderly end, a step in each turn.

use std::sync::Arc;
use std::time::Duration;

use grano_vat::{Drain, Error, ErrorKind, Progress, Result, Time, Vat};

/// How long connections get for their last acknowledgements.
const GRACE: Duration = Duration::from_secs(1);

pub enum Closing {
    /// It finishes the work that it has accepted.
    Draining(Box<Drain>),
    /// It delivers what it has sent.
    Leaving,
    /// It waits until nothing that it has sent can start any more.
    Closed(Time),
}

impl Closing {
    pub fn begin(vat: &Arc<Vat>) -> Self {
        Self::Draining(vat.begin_stop().into())
    }

    /// Returns the result once it is over.
    pub fn advance(&mut self, vat: &Arc<Vat>, connections: usize) -> Option<Result<()>> {
        match self {
            Self::Draining(drain) => {
                if drain.poll() != Progress::Working {
                    vat.leave();
                    *self = Self::Leaving;
                }
            }
            Self::Leaving if vat.has_left() => {
                vat.close();
                *self = Self::Closed(vat.now());
            }
            Self::Closed(since) if vat.is_fenced() && (connections == 0 || vat.now() > *since + GRACE) => {
                let unconfirmed: usize = vat.links().take_unconfirmed().values().sum();
                return Some(match unconfirmed + vat.take_lost().values().sum::<usize>() {
                    0 => Ok(()),
                    count => Err(Error::new(
                        ErrorKind::OutcomeUnknown,
                        format_args!(
                            "the client has closed, and {count} one-way messages may not have started"
                        ),
                    )),
                });
            }
            Self::Leaving | Self::Closed(_) => {}
        }
        None
    }
}
