//! Certificates that programs keep, delay and misuse, as no honest runtime would.

use std::time::Duration;

use grano_vat::wire::{Certificate, Redemption, decode, encode};
use grano_vat::{PublicKey, Time, probe};

use crate::machine::key;
use crate::shadow::{HandleId, Meaning, Passed, Tenant};
use crate::world::World;

/// A certificate that a program keeps, to redeem when and how it likes.
#[derive(Clone)]
pub struct Note {
    bytes: Vec<u8>,
    gifter: Tenant,
    recipient: Tenant,
    passed: Passed,
    /// On the host's clock.
    expiry: Time,
    host: usize,
    redeemed: Vec<HandleId>,
}

impl Note {
    pub(crate) fn stays_on_node(&self) -> bool {
        self.gifter.0 == self.recipient.0
    }
}

/// A way to misuse a certificate.
#[derive(Clone, Copy, Debug)]
pub enum Fraud {
    /// Present it as another peer.
    Steal(Tenant),
    /// Change its gift identifier, so that it looks unspent.
    Alter,
}

/// What [`probe::certify`] made, with its certificate changed and its signature not.
fn edit_certificate(bytes: &[u8], edit: impl FnOnce(&mut Certificate)) -> Vec<u8> {
    let (place, redemption): ((PublicKey, &str, PublicKey), Vec<u8>) = decode(bytes).expect("a place first");
    let redemption: Redemption<'_> = decode(&redemption).expect("a redemption");
    let mut certificate = decode(redemption.certificate).expect("a certificate");
    edit(&mut certificate);
    let certificate = encode(&certificate);
    encode(&(place, encode(&Redemption { certificate: certificate[..].into(), ..redemption })))
}

impl World {
    /// A certificate for a handle, if it is a settled reference to another node.
    pub fn certify(&mut self, handle: HandleId, recipient: Tenant) -> Option<Note> {
        // A reference goes to its host's own node with no certificate.
        let identity = self.cap(handle).identity()?;
        (identity.node != self.machines[recipient.0].contact.key).then_some(())?;
        let bytes = probe::certify(&self.cap(handle), key(recipient.0, Some(recipient.1)).public()).ok()?;
        let mut expiry = Time(0);
        edit_certificate(&bytes, |certificate| expiry = certificate.expiry);
        let mut shadow = self.shared.shadow.lock();
        shadow.log(format_args!("{handle:?} is certified for {recipient:?}"));
        let (gifter, passed) = (shadow.handles[handle.0].holder, shadow.pass(handle));
        let object = shadow.object_of(handle)?;
        // A reference that has been revoked already keeps nothing, and nor does its certificate.
        let keeps_until = if shadow.is_revoked(handle) { Time(0) } else { expiry };
        let object = &mut shadow.objects[object];
        object.certified_until = object.certified_until.max(keeps_until);
        Some(Note { bytes, gifter, recipient, passed, expiry, host: object.host.0, redeemed: Vec::new() })
    }

    /// Presents a certificate, honestly or not. At most one honest try may work, and none after the expiry.
    pub fn redeem(&mut self, note: &mut Note, fraud: Option<Fraud>) -> Option<HandleId> {
        let (mut bytes, mut holder) = (note.bytes.clone(), note.recipient);
        match fraud {
            Some(Fraud::Steal(thief)) => holder = thief,
            Some(Fraud::Alter) => bytes = edit_certificate(&bytes, |certificate| certificate.gift ^= 1),
            None => {}
        }
        let peer = self.peer(holder)?;
        let mut shadow = self.shared.shadow.lock();
        shadow.log(format_args!("{holder:?} redeems a certificate, fraud: {fraud:?}"));
        let honest = holder == note.recipient && bytes == note.bytes;
        let spent = note.redeemed.iter().any(|h| shadow.handles[h.0].settled && !shadow.handles[h.0].failed);
        let in_time = self.machines[note.host].vat.now() < note.expiry;
        // Whether a second try should work is known only once the first has.
        if honest && in_time && !spent && !note.redeemed.is_empty() {
            return None;
        }
        let valid = honest && in_time && !spent;
        shadow.late_redemptions |=
            valid && note.expiry - self.machines[note.host].vat.now() < Duration::from_secs(2);
        let passed = if valid { note.passed.clone() } else { Meaning::Nothing.into() };
        drop(shadow);
        let handle = self.keep(holder, passed, probe::redeem(&peer, &bytes));
        note.redeemed.extend(valid.then_some(handle));
        Some(handle)
    }
}
