//! The shares that the running code works for, and the gates that it closes itself.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use grano_proto::rules::{Rule, mark};
use grano_wire::{Error, ErrorKind, Result};

use super::context::{Serving, gates, is_for_share, with_call, with_peer};
use super::tally::{Inheritance, Undecided};
use crate::call::Promise;
use crate::cap::Cap;
use crate::gate::{Excused, Gate, Gates};
use crate::membrane::Membrane;

/// Why nothing can be minted for a share by code that is not told its gates.
pub fn out_of_reach() -> Error {
    mark("a mint would have outlasted a share");
    let why = "this call works for a caller who came through a share that is unknown here: take `grano::access()` in \
               the shared method itself, or mint with `outright`";
    Error::new(ErrorKind::Invalid, why)
}

/// The membranes that whatever the running code mints must depend on: those of its call, and of the method that
/// made that. It fails if they are not all known here.
pub fn membranes() -> Result<Gates> {
    known_membranes()
        .unwrap_or_else(|| if is_for_share() { Err(out_of_reach()) } else { Ok(Gates::default()) })
}

fn known_membranes() -> Option<Result<Gates>> {
    with_call(|Serving { gates, tally, .. }| match tally.inherited().and_then(|it| it.membranes.as_ref()) {
        Some(inherited) => Some(inherited.clone().and_then(|inherited| gates.membranes().union(&inherited))),
        None if tally.came.is_for_share && Rule::FlagSharedCalls.holds() => None,
        None => Some(Ok(gates.membranes().clone())),
    })?
}

/// The tag of this peer's grant that the call being served came through, or that of the method which made it.
#[inline]
pub fn callers_grant() -> Option<u128> {
    with_call(|Serving { gates, tally, .. }| {
        let is_ours =
            |gate: &&Arc<Gate>| with_peer(|peer| peer.is_some_and(|it| !gate.is_of_another_than(&it.key())));
        let own = || Some(gates.tags().find(is_ours)?.spec().tag);
        tally.inherited().and_then(|it| it.grant).or_else(own)
    })?
}

/// What a call of the running method inherits.
#[inline]
pub(super) fn bequest(is_for_share: bool) -> Option<Inheritance> {
    let (membranes, grant) = (is_for_share.then(known_membranes).flatten(), callers_grant());
    (membranes.is_some() || grant.is_some()).then_some(Inheritance { membranes, grant })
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
