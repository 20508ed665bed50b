//! A reference that ended with a revocation says so, however late it is first used.
//!
//! Dave's folder is behind Carol's gate. Through it he fetches Eve's document, and leaves that unused for a minute.

use std::time::Duration;

use grano::{ErrorKind, Fallible};
use grano_sim::{Ask, Grant, HandleId, Manner, Setup, Sharing, Tenant, Wants};

use crate::stage::{check, is_control};

const CAROL: Tenant = Tenant(0, 0);
const DAVE: Tenant = Tenant(1, 0);
const EVE: Tenant = Tenant(2, 0);
const SECOND: Duration = Duration::from_secs(1);

/// What the holder of `on` gets when its host returns `handle`.
fn fetch(s: &mut Sharing, on: HandleId, handle: HandleId) -> HandleId {
    let (call, promise) = s.post(on, Ask::Later, &[], Manner { wants: Wants::Promise, ..Manner::default() });
    s.wait(SECOND);
    s.answer(call, Some(handle.into()));
    s.wait(SECOND);
    promise.expect("one was wanted")
}

pub fn run() -> Fallible<()> {
    let s = &mut Sharing::new(Setup::default());
    let (own, desk) = (s.host(CAROL), s.open(DAVE, CAROL));
    let (daves, eves) = (s.open(CAROL, DAVE), s.open(DAVE, EVE));
    let (gate, gated) =
        s.grant(own, Grant { parent: None, is_leased: false, is_first_contact: false, lifetime: None });
    let share = fetch(s, desk, gated);
    let folder = fetch(s, share, daves);
    let document = fetch(s, folder, eves);

    s.revoke(gate);
    s.wait(SECOND);
    [gated, share, folder].into_iter().for_each(|handle| s.release(handle));
    s.forget(gate);
    s.wait(if is_control() { SECOND } else { 60 * SECOND });
    let (call, _) = s.post(document, Ask::Keep, &[], Manner::default());
    s.wait(SECOND);
    let outcome = s.outcome(call);
    check!(outcome == Some(Err(ErrorKind::Revoked)), "the revoked reference gave {outcome:?}");
    Ok(())
}
