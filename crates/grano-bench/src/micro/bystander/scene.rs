//! What a stress has to work with in the client's process.

use std::time::Duration;

use anyhow::Result;
use grano::{Node, Peer, Ref, Ticket};
use parking_lot::Mutex;

use super::Stress;
use crate::clock::{Nanos, monotonic, to_seconds};
use crate::micro::desk::Desk;
use crate::micro::party::Process;

/// The timing goes on for this long after a stress, for the work that the nodes put off.
const AFTERMATH: Duration = Duration::from_secs(2);

/// What Alice tells the client.
#[derive(grano::Data)]
pub struct Brief {
    pub name: String,
    pub size: usize,
    /// The desk of the host's tenant that is put under stress.
    pub tenant: Ticket,
    /// A desk on a node that is not.
    pub healthy: Ticket,
    pub host: Process,
}

/// The part of a stress that is timed, on the machine's monotonic clock.
#[derive(Clone, Copy, grano::Data)]
pub struct Window {
    pub start: Nanos,
    pub end: Nanos,
    /// The cores that the host and the client used.
    pub busy: Option<[f64; 2]>,
}

#[derive(grano::Data)]
pub struct Outcome {
    pub window: Option<Window>,
    pub failure: Option<String>,
}

pub struct Scene {
    pub brief: Brief,
    pub node: Node,
    /// The client's main peer, and its reference to the desk of the tenant under stress.
    pub peer: Peer,
    pub desk: Ref<Desk>,
    window: Mutex<Option<Window>>,
}

impl Scene {
    /// Runs the part of a stress during which the bystander's calls count.
    pub async fn timed(&self, stress: impl Future<Output = Result<()>>) -> Result<()> {
        let cpu = || Some([self.brief.host.cpu().ok()?, Process::this().cpu().ok()?]);
        let (start, before) = (monotonic(), cpu());
        let result = stress.await;
        tokio::time::sleep(AFTERMATH).await;
        let (end, used) = (monotonic(), before.zip(cpu()));
        let busy = used.map(|(before, after)| {
            [0, 1].map(|party| (after[party] - before[party]).as_secs_f64() / to_seconds(end - start))
        });
        *self.window.lock() = Some(Window { start, end, busy });
        result
    }

    /// The cores that the host and the client used in the timed part.
    pub fn busy(&self) -> Option<[f64; 2]> {
        self.window.lock().as_ref()?.busy
    }
}

pub async fn perform(node: Node, brief: Brief) -> Result<Outcome> {
    let (stress, peer) = (Stress::named(&brief.name)?, node.transient_peer());
    let desk = peer.open(&brief.tenant).await?;
    let scene = Scene { brief, node, peer, desk, window: Mutex::default() };
    let failure = (stress.run)(&scene).await.err().map(|error| format!("{error:#}"));
    Ok(Outcome { window: *scene.window.lock(), failure })
}
