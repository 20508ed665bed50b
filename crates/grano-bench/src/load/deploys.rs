//! The faults that a node carries out itself: the stop of a `restart`, and a `move`.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use super::Run;
use crate::clock::{NEVER, from_seconds};
use crate::workload::FaultKind;

impl Run {
    /// Stops in good order at SIGTERM, as a deployed program does. Call it on the process's own runtime.
    pub fn stop_at_signal(&'static self) -> std::io::Result<()> {
        let is_signalled = Arc::new(AtomicBool::new(false));
        signal_hook::flag::register(signal_hook::consts::SIGTERM, is_signalled.clone())?;
        tokio::spawn(async move {
            self.wait_for(NEVER, || is_signalled.load(Relaxed)).await;
            self.close_pages().await;
            self.node.shutdown().await;
            std::process::exit(0);
        });
        Ok(())
    }

    /// Hands the node's ledgers over for the time of each `move`.
    pub fn schedule_moves(&'static self) {
        let moves = self.plan.workload.faults.iter().filter(|it| it.kind == FaultKind::Move);
        for fault in moves.filter(|it| it.nodes.contains(&self.index) && self.now() < from_seconds(it.at_s)) {
            tokio::spawn(async move {
                self.sleep_until(from_seconds(fault.at_s)).await;
                self.must("moving the node's tenants", self.node.drain().await);
                self.sleep_until(from_seconds(fault.end_s())).await;
                self.node.undrain();
            });
        }
    }
}
