//! Breaking a promise on purpose, as a faulty runtime would, to show that the checker notices.
//!
//! P3's plant is in the probes (a certificate that passes for another's), and P5's in the desk (a
//! revocation that is acknowledged but not made).

use super::Run;
use super::objects::Request;
use crate::check::Promise;
use crate::clock::{SECOND, from_seconds};

impl Run {
    pub(super) async fn plant_violation(&'static self) {
        let Some(tenant) = self.residents().next() else { return };
        let take_slot = || {
            let mut holdings = tenant.holdings.lock();
            holdings.pick_slot().and_then(|place| holdings.take(place))
        };
        let (Some(mut held), Some(mut other)) = (take_slot(), take_slot()) else { return };
        match self.plant {
            // A message goes to the wrong object.
            Some(Promise::P1) => {
                _ = other.reference.call(Request::small(self.stamp(tenant.index, &mut held))).await
            }
            // A message is delivered twice.
            Some(Promise::P2) => {
                let request = Request::small(self.stamp(tenant.index, &mut held));
                _ = (held.reference.call(request).await, held.reference.call(request).await);
            }
            // An object is freed while its holder believes that it has it.
            Some(Promise::P4) => {
                other.reference = held.reference.clone();
                // Long enough for the release, and for any certificate that names the object.
                self.sleep(from_seconds(self.plan.workload.cert_ttl_s) + 5 * SECOND).await;
            }
            _ => {}
        }
        self.release(tenant.index, held);
        self.release(tenant.index, other);
    }
}
