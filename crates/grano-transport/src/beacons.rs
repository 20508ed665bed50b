//! The secret halves of a node's beacons. Once one is dropped, nothing can read the flights that it sealed.

use grano_vat::wire::Beacon;
use grano_vat::{TICK, Time, Vat};

use crate::x25519::{Scalar, generate};

#[derive(Default)]
pub struct Beacons {
    secrets: Vec<(Beacon, Scalar)>,
    next_review: Time,
}

impl Beacons {
    pub fn secret(&self, beacon: Beacon) -> Option<&Scalar> {
        self.secrets.iter().find(|(it, _)| *it == beacon).map(|(_, secret)| secret)
    }

    /// Drops those that are too old, and has the next one ready.
    pub fn review(&mut self, vat: &Vat, now: Time) {
        if now < self.next_review {
            return;
        }
        self.next_review = now + TICK;
        let links = vat.links();
        self.secrets.retain(|(beacon, _)| links.has_beacon(*beacon));
        let is_needed = links.needs_beacon();
        drop(links);
        if is_needed {
            // Not from the transport's own secret, which would bring every old one back if it leaked.
            let (public, secret) = generate();
            self.secrets.push((Beacon(public), secret));
            vat.links().add_beacon(Beacon(public));
        }
    }
}
