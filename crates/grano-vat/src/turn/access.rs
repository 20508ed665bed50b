//! The shares that the running code works for, and the gates that it closes itself.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use grano_proto::rules::{Rule, mark};
use grano_wire::{Error, ErrorKind, ForShare, Result};

use super::context::{Serving, gates, is_for_share, peer, with_call};
use super::tally::Undecided;
use crate::call::Promise;
use crate::cap::Cap;
use crate::gate::{Excused, Gate, Gates};
use crate::membrane::Membrane;

/// Why nothing can be minted for a share by code that is not told its gates.
pub fn out_of_reach() -> Error {
    mark("a mint would have outlasted a share");
    let why = "this call may work for a caller whose share is unknown here: take `grano::access()` in the shared method \
               itself, or mint with `outright`. If a plain task or thread made it for no caller, make it in `peer.spawn_own`";
    Error::new(ErrorKind::Invalid, why)
}

/// The membranes that whatever the running code mints must depend on: those of its call, and of the method that
/// made that. It fails if they are not all known here.
pub fn membranes() -> Result<Gates> {
    known_membranes()
        .unwrap_or_else(|| if is_for_share() { Err(out_of_reach()) } else { Ok(Gates::default()) })
}

/// Whether the running code may work for a caller whose share is not among its own gates, nor known here.
pub fn is_for_unknown_share() -> bool {
    is_for_share() && known_membranes().is_none()
}

/// That share, if this node has lately served it and the call's message has named it. Its gates only restrict.
pub fn share_of_caller() -> Option<Gates> {
    Some(peer()?.vat.served.find(with_call(|call| call.tally.came.share)?)?.claimed())
}

pub(super) fn known_membranes() -> Option<Result<Gates>> {
    with_call(|Serving { gates, tally, .. }| match tally.inherited() {
        Some(inherited) => Some(inherited.clone().and_then(|inherited| gates.membranes().union(&inherited))),
        None if tally.came.share != ForShare::NONE && Rule::FlagSharedCalls.holds() => None,
        None => Some(Ok(gates.membranes().clone())),
    })?
}

/// Says that the call being served closes gates with copies of this very error. It may still answer through those.
pub fn close_own_gates(why: &Error) {
    with_call(|call| call.tally.rare().lock().closings.push(why.clone()));
}

/// Does that if `gate`, which the running code is about to close, is one that the call came through.
pub fn note_closing(gate: &Arc<Gate>, why: &Error) {
    if !gate.is_closed() && gates().iter().any(|own| Arc::ptr_eq(own, gate)) {
        close_own_gates(why);
    }
}

/// The gates that that call has closed itself, if it is being served.
pub(crate) fn excused(call: u64) -> Excused {
    let own = |Serving { tally, .. }: Serving<'_>| {
        tally
            .rare
            .get()
            .filter(|_| tally.number.load(Relaxed) == call)
            .map(|rare| rare.lock().closings.clone())
    };
    Excused::ClosedWith(with_call(own).flatten().unwrap_or_default())
}

/// If the call being served was given this promise in place of an argument, that argument and its membrane.
pub(crate) fn undecided_argument(promise: &Arc<Promise>) -> Option<(Membrane, Cap)> {
    with_call(|call| {
        let rare = call.tally.rare.get()?.lock();
        let Undecided { membrane, arguments } = rare.undecided.as_ref()?;
        Some((membrane.clone(), arguments.get(&Arc::as_ptr(promise).addr())?.1.clone()))
    })?
}
