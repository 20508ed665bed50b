//! Showing passes at the next home of a host that has moved, so that its references go on working.
//!
//! A pass works once, so any attempt may be repeated: one that follows a lost answer is refused.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{BoxFuture, Shared, join_all};
use grano_vat::{Cap, Error, ErrorKind, MovedLane, Payload, PublicKey, Result, Time};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::address::Address;
use super::requests::{BIND, BINDER, is_unserved, request};
use super::ticket::Secret;
use super::{Routes, Ticket};
use crate::Peer;
use grano_vat::turn::Caller;

/// For how long a holder's messages wait for a node that serves their host.
pub(crate) const PATIENCE: Duration = Duration::from_secs(15);
/// For how long after its cut a pass is honoured.
pub(crate) const HONOURED_FOR: Duration = Duration::from_secs(600);
const RETRY_AFTER: Duration = Duration::from_millis(100);

/// A node's turns for the references on which no message waits. Each has its next home load an object.
pub(crate) struct Background(Semaphore);

impl Default for Background {
    fn default() -> Self {
        Background(Semaphore::new(256))
    }
}

struct Rebinding {
    holder: Peer,
    host: Ticket,
    routes: Arc<Routes>,
    /// Present if its whole ledger is changing hands.
    succession: Option<Shared<BoxFuture<'static, ()>>>,
    /// What takes passes at the node that serves the host.
    binder: Mutex<Option<Cap>>,
    began: Time,
    /// Since when no lane has found a node that serves it, unless the last has.
    unserved_since: Mutex<Option<Time>>,
}

/// What Moved says: the host's address, and the node that is handing its ledger over, unless it moves alone.
pub(crate) type Forwarding = (Address, Option<PublicKey>);

/// See [`grano_vat::Follow`].
pub(super) fn follow(
    holder: Arc<grano_vat::Peer>,
    Caller { node, peer: host }: Caller,
    address: &[u8],
    lanes: Vec<MovedLane>,
) {
    let Ok((address, leaving)) = postcard::from_bytes::<Forwarding>(address) else { return };
    let address = address.confined(holder.vat().links().reach_of_node(node));
    let (routes, host) = (Routes::of(holder.vat()), Ticket::at(address, host, Secret([0; 32])));
    let peer = Peer::from_raw(holder.clone());
    let succession = leaving.map(|leaving| routes.succession(&peer, &host, leaving));
    let (binder, began) = (Mutex::default(), holder.vat().now());
    let unserved_since = Mutex::new(Some(began));
    let rebinding =
        Arc::new(Rebinding { holder: peer, host, routes, succession, binder, began, unserved_since });
    for lane in lanes {
        holder.spawn(rebinding.clone().rebind(lane)).detach();
    }
}

impl Rebinding {
    async fn rebind(self: Arc<Self>, lane: MovedLane) {
        if let Some(succession) = self.succession.clone() {
            succession.await;
        }
        let _turn = tokio::select! {
            biased;
            () = lane.wanted() => None,
            turn = self.routes.background.0.acquire() => turn.ok(),
        };
        if !lane.is_forgotten() {
            let targets = self.show(&lane).await;
            let broken = |error| vec![Cap::broken(as_break(error)); lane.passes.len()];
            let targets = targets.unwrap_or_else(broken);
            lane.resolve(targets);
        }
    }

    fn now(&self) -> Time {
        self.holder.raw().vat().now()
    }

    async fn show(&self, lane: &MovedLane) -> Result<Vec<Cap>> {
        let call = request(BIND, &Vec::from_iter(lane.passes.iter().map(Vec::as_slice)));
        loop {
            let binder =
                self.binder.lock().get_or_insert_with(|| self.holder.ask_host(&self.host, BINDER)).clone();
            let shown = async { binder.settled().await?.call(call.clone()).await };
            let (asked, outcome) = (self.now(), shown.await);
            let is_busy = outcome.as_ref().is_err_and(|it| it.kind() == ErrorKind::Overloaded);
            if outcome.is_ok() || is_busy {
                *self.unserved_since.lock() = None;
            }
            let error = match outcome {
                Ok(Payload { caps, .. }) => {
                    return Ok(join_all(caps.into_iter().map(|it| checked(it, lane))).await);
                }
                Err(error) if !is_busy && !is_unserved(&error) => return Err(error),
                Err(error) => error,
            };
            let end = if is_busy {
                self.began + HONOURED_FOR
            } else {
                let end = *self.unserved_since.lock().get_or_insert(asked) + PATIENCE;
                // A search that has given no binder has had its own time.
                if binder.identity().is_some() { end + PATIENCE } else { end }
            };
            if self.now() >= end {
                return Err(error);
            } else if !is_busy || binder.failure().is_some() {
                self.binder.lock().take_if(|it| it.address() == binder.address());
            }
            self.holder.sleep(RETRY_AFTER).await;
        }
    }
}

/// A reference keeps its identity, so it follows to no other object.
async fn checked(target: Cap, lane: &MovedLane) -> Cap {
    // It comes as a promise if it must wait behind its host's own messages.
    let target = target.settled().await.unwrap_or_else(Cap::broken);
    match target.lasting_identity() == Some(lane.identity) {
        true => target,
        false => {
            Cap::broken(as_break(target.failure().unwrap_or_else(|| Error::failed("it is another object"))))
        }
    }
}

fn as_break(why: Error) -> Error {
    match why.kind() {
        ErrorKind::Revoked => why,
        _ => Error::not_delivered(format_args!(
            "its host has moved, and it could not follow: {}",
            why.message()
        )),
    }
}
