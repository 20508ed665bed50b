//! Writing down a revocation, however it ends.

use crate::record::{Event, Id, log};

pub struct Closing {
    gate: Id,
    is_acknowledged: bool,
}

impl Closing {
    pub fn begin(gate: Id) -> Self {
        log(Event::Closing { gate });
        Self { gate, is_acknowledged: false }
    }

    pub fn acknowledge(mut self) {
        self.is_acknowledged = true;
    }
}

impl Drop for Closing {
    fn drop(&mut self) {
        let gate = self.gate;
        log(if self.is_acknowledged { Event::Closed { gate } } else { Event::Unclosed { gate } });
    }
}
