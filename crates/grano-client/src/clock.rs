//! The binding's clock, as the vat needs it.

use std::sync::Arc;

use grano_vat::{Env, Instant, Time};

use crate::seam::Host;

pub struct Clock {
    host: Arc<dyn Host>,
    /// Deadlines count from here by the binding's clock, since the system's may stand still in a sleep.
    origin: Instant,
}

impl Clock {
    pub fn new(host: Arc<dyn Host>) -> Self {
        #[cfg(target_family = "wasm")]
        let origin = Time(0);
        #[cfg(not(target_family = "wasm"))]
        let origin = Instant::now();
        Self { host, origin }
    }
}

impl Env for Clock {
    fn now(&self) -> Time {
        Time(1 + (self.host.now() * 1e6) as u64)
    }

    fn instant(&self) -> Instant {
        self.origin + (self.now() - Time(0))
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    /// Nothing happens but in a command, and a turn follows each.
    fn wake(&self) {}
}
